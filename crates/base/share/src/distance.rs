//! Whether a long delay of every answer is the path's own, so that sending less would not shorten it.
//!
//! One sender among hundreds cannot see what it adds to a queue. But all that meet in one narrow together,
//! so a queue's delay falls as they do, or else it is full and some answers are very late.
//!
//! Invariant: a delay is taken for distance only until the sender makes it longer. So senders that are
//! wrong do not lengthen a queue by turns.

use std::time::Duration;

use holdfast_block::Time;

/// For so long, and so many answers, the delay must have stayed the same.
const STEADY_FOR: Duration = Duration::from_millis(600);
const FEWEST_ANSWERS: u32 = 12;
/// Of so many answers, one may take twice as long. More are a sign of lost packets.
const FOR_EACH_STRAGGLER: u32 = 12;
/// A window that is wider may just be finding its share of a full network.
const NARROWEST: u32 = crate::cost_of(1) * 5 / 2;
/// After a mistake it waits so long, and twice as long after each further one.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(64);

#[derive(Default)]
pub struct Distance {
    state: State,
    pause: Duration,
    doubts_until: Time,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Near,
    /// The delay has been about the same since the window was so wide.
    Trying {
        delay: Duration,
        since: Time,
        width: u32,
        answers: u32,
        stragglers: u32,
    },
    Far(Duration),
}

/// What a funnel has found at an answer that nothing overtook.
#[derive(Clone, Copy)]
pub struct Finding {
    /// Of the latest such answers, and of the quickest in a long while.
    pub delay: Duration,
    pub quickest: Duration,
    /// What it would allow on a short path.
    pub allowed: Duration,
    pub width: u32,
    /// It is no wider than it began.
    pub is_narrow: bool,
    pub was_full: bool,
}

fn with_margin(delay: Duration) -> Duration {
    delay * 5 / 4
}

impl Distance {
    /// The delay, if it is no queue.
    pub fn known(&self) -> Option<Duration> {
        if let State::Far(delay) = self.state { Some(delay) } else { None }
    }

    /// Any answer, overtaken or not.
    pub fn note_answer(&mut self, took: Duration) {
        if let State::Trying { delay, answers, stragglers, .. } = &mut self.state {
            (*answers, *stragglers) = (*answers + 1, *stragglers + u32::from(took > *delay * 2));
        }
    }

    pub fn consider(&mut self, now: Time, it: Finding) {
        let Finding { delay: latest, width, .. } = it;
        let is_like = |delay| latest <= with_margin(delay) && delay <= with_margin(latest);
        self.state = match self.state {
            _ if latest <= it.allowed => State::Near,
            State::Far(delay) if latest > with_margin(delay) && it.was_full => {
                self.pause = (self.pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE);
                self.doubts_until = now + self.pause;
                State::Near
            }
            State::Far(delay) => State::Far(delay.min(with_margin(latest))),
            State::Trying { delay, since, width: first, answers, stragglers } if is_like(delay) => {
                let has_shown_it =
                    (width * 2 <= first && width <= NARROWEST) || is_like(it.quickest);
                let is_steady = now - since >= STEADY_FOR
                    && answers >= FEWEST_ANSWERS
                    && stragglers * FOR_EACH_STRAGGLER <= answers;
                match has_shown_it && is_steady && it.is_narrow && now >= self.doubts_until {
                    true => State::Far(delay.max(latest)),
                    false => self.state,
                }
            }
            _ => State::Trying { delay: latest, since: now, width, answers: 0, stragglers: 0 },
        };
    }
}
