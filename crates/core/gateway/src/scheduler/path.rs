//! Whether the way to a shard has a standing queue.
//!
//! Invariant: one quick answer ends the suspicion. A busy machine delays many answers, but only a
//! queue delays them all. A delay that sending less has not shortened is no reason to send less.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_share::Baseline;

/// The queue that an overloaded path is held to, if the path is short.
const STANDING_QUEUE: Duration = Duration::from_millis(4);
/// What any other may have on average. It is far less than any peer's patience.
const PASSING_QUEUE: Duration = Duration::from_millis(25);
/// No path in a data centre is longer. So a queue that never drains is not taken for distance.
const LONGEST: Duration = Duration::from_millis(30);
/// A queue stands when it has delayed so many answers in a row, for so long.
const ANSWERS_IN_A_ROW: u32 = 8;
const STANDS_AFTER: Duration = Duration::from_millis(100);
const OVERLOAD_LASTS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Path {
    baseline: Baseline,
    /// How many answers in a row have been delayed, and when the first of them came.
    delayed: Option<(u32, Time)>,
    overloaded_until: Time,
}

impl Path {
    pub fn note_answer(&mut self, now: Time, took: Duration) {
        self.baseline.note(now, took);
        let (count, since) = self.delayed.take().unwrap_or((0, now));
        if took > self.distance() + self.standing_queue() * 5 / 8 {
            self.delayed = Some((count.saturating_add(1), since));
            if count >= ANSWERS_IN_A_ROW && now - since >= STANDS_AFTER {
                self.overloaded_until = now + OVERLOAD_LASTS;
            }
        }
    }

    /// What an answer may take with no queue: as far above the usual time as the quickest is below it.
    pub fn distance(&self) -> Duration {
        (self.baseline.quickest() + self.baseline.spread().unwrap_or_default() * 2).min(LONGEST)
    }

    fn standing_queue(&self) -> Duration {
        (self.distance() * 2).clamp(STANDING_QUEUE, PASSING_QUEUE)
    }

    /// It is overloaded, or seems about to be.
    pub fn is_congested(&self, now: Time) -> bool {
        now < self.overloaded_until || self.delayed.is_some_and(|it| it.0 >= ANSWERS_IN_A_ROW)
    }

    /// Floods alone may have the longer one, in which their requests make larger batches.
    pub fn allowed_queue(&self, now: Time, is_crowded: bool) -> Duration {
        let may_drain = self.baseline.lasting() < self.distance() + self.standing_queue() * 2;
        match is_crowded && self.is_congested(now) && may_drain {
            true => self.standing_queue(),
            false => PASSING_QUEUE,
        }
    }
}
