//! One window for all that a sender has on its way, to however many receivers.
//!
//! Queues serve in order of arrival. So once a message has been answered, none that left before it is still in
//! a queue which they all pass. It is **overtaken**: it waits for something of its own, such as a slow receiver.
//!
//! Invariant: what is overtaken holds no place and steers nothing. So only a delay of every answer makes the
//! funnel narrow, and receivers that are slow or dead hold up nobody else.

use std::collections::VecDeque;
use std::time::Duration;

use holdfast_block::Time;

use crate::distance::{Distance, Finding};
use crate::{Quickest, Terms, Turn, Window};

/// A full funnel from which nothing returns lets one more message out after twice the last delay, and at least this.
const SOONEST_SCOUT: Duration = Duration::from_micros(500);
const FORGET_AFTER: Duration = Duration::from_secs(1);
/// It steers by the quickest of so many answers, if they came within so long. A queue delays them all, and jitter does not.
const LATEST_ANSWERS: usize = 16;
const LATEST_WITHIN: Duration = Duration::from_millis(500);

/// A message's place in the order of leaving. Give it to [`Funnel::finish`], [`Funnel::pass`] or [`Funnel::cancel`].
#[must_use]
pub struct Rank {
    number: u64,
    taken_at: Time,
    cost: u32,
}

pub struct Funnel {
    window: Window,
    /// Of the latest messages, oldest first. The last has the number `taken`.
    turns: VecDeque<Option<Turn>>,
    taken: u64,
    /// The highest number that has been answered.
    answered: u64,
    quickest: Quickest,
    distance: Distance,
    /// When the latest answers came, overtaken or not, and what they took.
    latest: VecDeque<(Time, Duration)>,
    /// The mean of the last few answers that were not overtaken.
    delay: Duration,
    /// The same over about a second, and when that was last reckoned.
    lasting: (Duration, Time),
    /// What was on its way when a message last left.
    used: u32,
    /// When a message last left or was answered, and how long after that a full funnel lets the next out.
    moved_at: Time,
    patience: Duration,
}

impl Rank {
    /// It has turned out to cost only this much.
    pub fn refund(&mut self, cost: u32) {
        self.cost = self.cost.min(cost);
    }
}

impl Funnel {
    pub fn new(size: u32) -> Self {
        Self {
            window: Window::new(size),
            turns: VecDeque::new(),
            taken: 0,
            answered: 0,
            quickest: Quickest::default(),
            distance: Distance::default(),
            latest: VecDeque::new(),
            delay: Duration::ZERO,
            lasting: (Duration::ZERO, Time(0)),
            used: 0,
            moved_at: Time(0),
            patience: SOONEST_SCOUT,
        }
    }

    pub fn window(&self) -> &Window {
        &self.window
    }

    /// What even the quickest answers take at present.
    pub fn delay(&self, now: Time) -> Duration {
        if now - self.moved_at < FORGET_AFTER { self.delay } else { Duration::ZERO }
    }

    /// What they have taken for about a second. A new queue does not show in it.
    pub fn lasting_delay(&self, now: Time) -> Duration {
        if now - self.moved_at < FORGET_AFTER { self.lasting.0 } else { Duration::ZERO }
    }

    /// What answers may take, if that delay is the path's own and no queue. With less it would be slow to widen.
    pub fn far(&self) -> Option<Duration> {
        self.distance.known().map(|it| it * 2)
    }

    /// It grows ahead of the need, so it would otherwise take several round trips to hold anything back.
    pub fn halve_what_is_used(&mut self) {
        self.window.narrow_to(self.window.in_flight() / 2);
    }

    /// All that it holds may be waiting for one dead receiver, and only a later message can show that.
    pub fn opens_at(&self) -> Time {
        match self.window.is_full() {
            true => self
                .window
                .opens_at()
                .min(self.moved_at + self.patience)
                .max(self.window.rests_until()),
            false => self.window.opens_at(),
        }
    }

    pub fn take(&mut self, now: Time, cost: u32) -> Rank {
        if self.window.is_full() {
            self.patience = (self.patience * 2).min(Duration::from_secs(1));
            while self.window.is_full() {
                self.release_oldest(now);
            }
        }
        self.turns.push_back(Some(self.window.take(now, cost)));
        // It grows ahead of the need, so that while answers are quick it is seldom in the way.
        if self.window.in_flight() > self.window.size() / 4 {
            self.window.let_grow();
        }
        (self.taken, self.moved_at, self.used) = (self.taken + 1, now, self.window.in_flight());
        Rank { number: self.taken, taken_at: now, cost }
    }

    fn release_oldest(&mut self, now: Time) {
        let oldest = self.turns.pop_front().expect("what is in the window has a turn");
        oldest.into_iter().for_each(|turn| self.window.cancel(now, turn));
    }

    /// It will not be answered.
    pub fn cancel(&mut self, now: Time, rank: Rank) {
        let position = (self.turns.len() as u64).checked_sub(self.taken - rank.number + 1);
        if let Some(turn) = position.and_then(|it| self.turns[it as usize].take()) {
            self.window.cancel(now, turn);
        }
        while self.turns.pop_front_if(|it| it.is_none()).is_some() {}
    }

    /// It has been answered, after a time that says nothing of any queue. Returns whether no later one has been.
    pub fn pass(&mut self, now: Time, rank: Rank) -> bool {
        if rank.number < self.answered {
            return false;
        }
        (self.answered, self.moved_at) = (rank.number, now);
        self.patience = ((now - rank.taken_at) * 2).max(SOONEST_SCOUT);
        while self.turns.len() as u64 > self.taken - rank.number {
            self.release_oldest(now);
        }
        true
    }

    /// It `took` so long on its way there and back. The terms allow nothing for the path: senders that
    /// measured it differently would get very different shares.
    /// Returns whether no later one has been answered.
    pub fn finish(&mut self, now: Time, rank: Rank, took: Duration, terms: Terms) -> bool {
        let (sent, was_full) = ((rank.taken_at, rank.cost), self.window.is_full());
        self.distance.note_answer(took);
        self.note_latest(now, took);
        if !self.pass(now, rank) {
            return false;
        }
        self.delay = if self.delay.is_zero() { took } else { (self.delay * 3 + took) / 4 };
        let weight = (now - self.lasting.1).div_duration_f32(FORGET_AFTER).min(0.125);
        self.lasting = (self.lasting.0.mul_f32(1.0 - weight) + took.mul_f32(weight), now);
        let (quickest, width) = (self.quickest.note(now, took), self.window.size());
        let allowed = terms.allowed;
        let (delay, is_narrow) = (self.delay, self.window.is_narrow());
        self.distance
            .consider(now, Finding { delay, quickest, allowed, width, is_narrow, was_full });
        let allowed = self.far().unwrap_or(allowed);
        let queue = self.latest.iter().map(|it| it.1).fold(took, Duration::min);
        if queue > allowed && !was_full {
            // It has grown ahead of the need, and would take many long round trips to bind.
            self.window.narrow_to(self.used);
        }
        self.window.learn(now, sent, queue, Terms { allowed, ..terms });
        true
    }

    fn note_latest(&mut self, now: Time, took: Duration) {
        if self.latest.len() == LATEST_ANSWERS {
            self.latest.pop_front();
        }
        while self.latest.pop_front_if(|it| now - it.0 >= LATEST_WITHIN).is_some() {}
        self.latest.push_back((now, took));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const TERMS: Terms = Terms { allowed: Duration::from_millis(50), least: 4.0, most: 1e6 };

    fn fill(funnel: &mut Funnel, now: Time) -> Vec<Rank> {
        std::iter::from_fn(|| (funnel.opens_at() <= now).then(|| funnel.take(now, 4))).collect()
    }

    #[test]
    fn what_is_overtaken_frees_its_place_and_narrows_nothing() {
        let (mut funnel, mut now) = (Funnel::new(32), Time(0));
        for _ in 0..20 {
            let mut ranks = fill(&mut funnel, now);
            assert!(ranks.len() >= 8);
            funnel.finish(now + MS, ranks.pop().unwrap(), MS * 50, TERMS);
            assert_eq!(funnel.window().in_flight(), 0);
            now = now + MS * 900;
            ranks.into_iter().for_each(|it| _ = funnel.finish(now, it, MS * 900, TERMS));
        }
    }

    /// How many messages it lets out in each round, if so many take so long. The first answer is quick.
    fn widths(rounds: usize, delay: impl Fn(usize) -> Duration) -> Vec<usize> {
        let (mut funnel, mut now) = (Funnel::new(32), Time(0));
        let rank = funnel.take(now, 4);
        funnel.finish(now, rank, MS, TERMS);
        let round = |_| {
            let ranks = fill(&mut funnel, now);
            let (count, took) = (ranks.len(), delay(ranks.len()));
            now = now + took;
            ranks.into_iter().for_each(|it| _ = funnel.finish(now, it, took, TERMS));
            count
        };
        (0..rounds).map(round).collect()
    }

    #[test]
    fn it_narrows_when_every_answer_is_late_and_seldom_tries_more() {
        let widths = widths(1000, |count| MS * 200 * count as u32);
        assert_eq!(widths[5], 2);
        assert!(widths.iter().sum::<usize>() < 2200 && widths.iter().all(|&it| it <= 8));
    }

    #[test]
    fn answers_that_are_late_only_on_average_do_not_narrow_it() {
        let (mut funnel, mut now) = (Funnel::new(32), Time(0));
        let mut delays = [20, 200, 60, 300].map(|it| MS * it).into_iter().cycle();
        for _ in 0..30 {
            let ranks = fill(&mut funnel, now);
            now = now + MS * 300;
            for (rank, took) in ranks.into_iter().zip(&mut delays) {
                funnel.finish(now, rank, took, Terms { most: 1000.0, ..TERMS });
            }
        }
        assert_eq!(funnel.window().size(), 1000);
    }

    #[test]
    fn it_widens_again_if_narrowing_has_not_shortened_the_delay() {
        assert!(widths(40, |_| MS * 150)[39] > 100);
    }

    #[test]
    fn one_from_which_nothing_returns_lets_out_scouts_ever_more_slowly() {
        let mut funnel = Funnel::new(32);
        let stuck = fill(&mut funnel, Time(0));
        let mut scout = || {
            let at = funnel.opens_at();
            ((at - Time(0)).as_micros(), funnel.take(at, 4))
        };
        let [(first, _), (second, _), (third, last)] = [(); 3].map(|()| scout());
        assert_eq!([first, second, third], [500, 1500, 3500]);
        let now = Time(0) + MS * 4;
        stuck.into_iter().for_each(|it| funnel.cancel(now, it));
        assert_eq!(funnel.window().in_flight(), 12);
        funnel.pass(now, last);
        assert_eq!(fill(&mut funnel, now).len(), 8);
    }
}
