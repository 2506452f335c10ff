//! How much work may be under way without making a queue.
//!
//! Invariant: it grows beyond its first size only while it is full, and it settles where the work that is queued beyond
//! the allowed delay costs [`Terms::least`]. So senders that meet in one queue share it in
//! proportion to their `least`, with no word between them. Work that never ends cannot close it for good.

use std::time::Duration;

use holdfast_block::Time;

/// A full window from which nothing has returned for this long forgets what is in it.
const STUCK_AFTER: Duration = Duration::from_millis(500);
/// One that is unused for this long starts again.
const FORGET_AFTER: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// What a window is steered towards.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    /// An answer may take this long before it counts as having queued.
    pub allowed: Duration,
    /// The window's guaranteed size, however long answers take.
    pub least: f32,
    pub most: f32,
}

/// A place in a window. Give it to [`Window::finish`] or [`Window::cancel`].
#[must_use]
pub struct Turn {
    taken_at: Time,
    cost: u32,
    /// What it turned out to cost, which decides how long the window rests after it.
    spent: u32,
    era: u32,
}

impl Turn {
    pub fn refund(&mut self, cost: u32) {
        self.spent = self.spent.min(cost);
    }
}

pub struct Window {
    size: f32,
    /// It starts at this size, and returns to it whenever there is no queue.
    first: f32,
    in_flight: u32,
    /// Turns of earlier eras have been forgotten.
    era: u32,
    /// When a turn was last taken or given back.
    moved_at: Time,
    /// A window that is smaller than one turn rests after each.
    paused_until: Time,
    round: Round,
}

/// It ends with the first answer to something that was sent in it.
#[derive(Default)]
struct Round {
    began: Time,
    answers: u32,
    took: Duration,
    was_full: bool,
}

impl Window {
    pub fn new(size: u32) -> Self {
        Self {
            size: size as f32,
            first: size as f32,
            in_flight: 0,
            era: 0,
            moved_at: Time(0),
            paused_until: Time(0),
            round: Round::default(),
        }
    }

    pub fn size(&self) -> u32 {
        self.size as u32
    }

    pub fn in_flight(&self) -> u32 {
        self.in_flight
    }

    /// As if it had been full in this round.
    pub(crate) fn let_grow(&mut self) {
        self.round.was_full = true;
    }

    pub(crate) fn rests_until(&self) -> Time {
        self.paused_until
    }

    pub(crate) fn narrow_to(&mut self, size: u32) {
        self.size = self.size.min(size.max(1) as f32);
    }

    pub(crate) fn is_narrow(&self) -> bool {
        self.size <= self.first
    }

    pub(crate) fn is_full(&self) -> bool {
        holdfast_block::trial::knob(1) == 0 && self.in_flight > 0 && self.in_flight as f32 >= self.size
    }

    /// From when the next turn may be taken, if no answer comes first. That turn may be of any cost.
    pub fn opens_at(&self) -> Time {
        if self.is_full() { self.moved_at + STUCK_AFTER } else { self.paused_until }
    }

    pub fn take(&mut self, now: Time, cost: u32) -> Turn {
        assert!(self.opens_at() <= now, "a turn was taken from a closed window");
        if self.is_full() {
            (self.in_flight, self.era) = (0, self.era.wrapping_add(1));
        }
        if now - std::mem::replace(&mut self.moved_at, now) > FORGET_AFTER {
            self.size = self.first;
        }
        self.in_flight += cost;
        self.round.was_full |= self.is_full();
        Turn { taken_at: now, cost, spent: cost, era: self.era }
    }

    /// Ends a turn whose time says nothing of any queue.
    pub fn cancel(&mut self, now: Time, turn: Turn) {
        if turn.era == self.era {
            self.in_flight -= turn.cost;
            self.moved_at = now;
        }
    }

    /// Ends a turn that `took` so long in whatever this window guards.
    pub fn finish(&mut self, now: Time, turn: Turn, took: Duration, terms: Terms) {
        let sent = (turn.taken_at, turn.spent);
        self.cancel(now, turn);
        self.learn(now, sent, took, terms);
    }

    pub(crate) fn learn(&mut self, now: Time, sent: (Time, u32), took: Duration, terms: Terms) {
        let (taken_at, cost) = (sent.0, sent.1 as f32);
        self.round.answers += 1;
        self.round.took += took;
        if taken_at >= self.round.began {
            self.end_round(now, terms);
        }
        if holdfast_block::trial::knob(1) == 0 && self.size < self.first && cost > self.size {
            let pause = took.min(LONGEST_PAUSE).mul_f32(cost / self.size - 1.0);
            self.paused_until = now + pause.min(LONGEST_PAUSE);
        }
    }

    fn end_round(&mut self, now: Time, Terms { allowed, least, most }: Terms) {
        let round = std::mem::replace(&mut self.round, Round { began: now, ..Round::default() });
        let delay = round.took / round.answers;
        // Delay grows at worst in proportion to the window. Going half way keeps it from swinging.
        let ratio = allowed.div_duration_f32(delay.max(Duration::from_nanos(1)));
        // One that a queue has made small has many like it, which all hear the same good news.
        let ratio = ratio.min(if self.size < self.first { 1.25 } else { 3.0 });
        let next = (self.size * (1.0 + ratio) + least) / 2.0;
        self.size = if round.was_full { next } else { next.min(self.size.max(self.first)) }
            .min(most)
            .max(least);
        self.round.was_full = self.is_full();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const TERMS: Terms = Terms { allowed: Duration::from_millis(2), least: 8.0, most: 1e6 };

    /// Greedy senders share a server that does one unit in 10 µs, and is 1 ms away. Returns what
    /// each got done in the last of two seconds, and the longest delay in it.
    fn compete(senders: &[(u32, Terms)], cost: u32) -> (Vec<u32>, Duration) {
        let mut windows: Vec<_> = senders.iter().map(|it| Window::new(it.0)).collect();
        let (mut done, mut longest) = (vec![0; senders.len()], Duration::ZERO);
        let (mut queue, mut free_at) = (VecDeque::<(Time, usize, Turn)>::new(), Time(0));
        for now in (0..200_000).map(|step| Time(step * 10_000)) {
            while let Some((_, sender, turn)) = queue.pop_front_if(|it| it.0 <= now) {
                let took = now - turn.taken_at;
                windows[sender].finish(now, turn, took, senders[sender].1);
                if now.0 >= 1_000_000_000 {
                    (done[sender], longest) = (done[sender] + cost, longest.max(took));
                }
            }
            for (sender, window) in windows.iter_mut().enumerate() {
                while window.opens_at() <= now {
                    free_at = free_at.max(now) + Duration::from_micros(10) * cost;
                    queue.push_back((free_at + MS, sender, window.take(now, cost)));
                }
            }
        }
        (done, longest)
    }

    #[test]
    fn it_keeps_the_server_busy_and_the_queue_short_from_any_start() {
        for first in [1, 10_000] {
            let (done, longest) = compete(&[(first, TERMS)], 4);
            assert!(done[0] > 99_000 && longest < MS * 5 / 2, "{done:?} {longest:?}");
        }
    }

    #[test]
    fn senders_share_by_their_least_whoever_came_first() {
        let (done, _) = compete(&[(200, TERMS), (1, Terms { least: 24.0, ..TERMS })], 1);
        assert!((27..=33).contains(&(10 * done[1] / done[0])), "{done:?}");
    }

    #[test]
    fn more_senders_than_fit_rest_between_their_turns() {
        let (done, longest) = compete(&[(64, Terms { least: 2.0, ..TERMS }); 40], 64);
        assert!(longest < MS * 13, "one turn each would make it 26 ms, and it is {longest:?}");
        assert!(
            done.iter().sum::<u32>() > 80_000 && done.iter().all(|&it| it > 2500 / 3),
            "{done:?}"
        );
    }

    #[test]
    fn it_does_not_grow_unless_it_is_full() {
        let mut window = Window::new(16);
        for now in (1..100).map(Time) {
            let turn = window.take(now, 4);
            window.finish(now, turn, MS, TERMS);
        }
        assert_eq!(window.size(), 16);
    }

    #[test]
    fn work_that_never_ends_is_forgotten() {
        let mut window = Window::new(4);
        let stuck = window.take(Time(0), 4);
        let later = window.opens_at();
        let next = window.take(later, 4);
        window.cancel(later, stuck);
        assert_eq!((later, window.in_flight()), (Time(0) + STUCK_AFTER, 4));
        window.cancel(later, next);
        assert!(window.opens_at() <= later);
    }
}
