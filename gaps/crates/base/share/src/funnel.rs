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

use crate::{Quickest, Terms, Turn, Window};

/// A full funnel from which nothing returns lets one more message out after twice the last delay, and at least this.
const SOONEST_SCOUT: Duration = Duration::from_micros(500);
/// No path in a data centre is longer. So a queue that never drains is not taken for distance.
pub const LONGEST_PATH: Duration = Duration::from_millis(20);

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
    distance: Quickest,
    /// When a message last left or was answered, and how long after that a full funnel lets the next out.
    moved_at: Time,
    patience: Duration,
}

impl Funnel {
    pub fn new(size: u32) -> Self {
        Self {
            window: Window::new(size),
            turns: VecDeque::new(),
            taken: 0,
            answered: 0,
            distance: Quickest::default(),
            moved_at: Time(0),
            patience: SOONEST_SCOUT,
        }
    }

    pub fn window(&self) -> &Window {
        &self.window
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
        (self.taken, self.moved_at) = (self.taken + 1, now);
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

    /// It `took` so long on its way there and back. The terms allow a delay beyond the path's own.
    pub fn finish(&mut self, now: Time, rank: Rank, took: Duration, terms: Terms) {
        let sent = (rank.taken_at, rank.cost);
        if self.pass(now, rank) {
            let allowed = terms.allowed + self.distance.note(now, took).min(LONGEST_PATH);
            self.window.learn(now, sent, took, Terms { allowed, ..terms });
        }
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
            ranks.into_iter().for_each(|it| funnel.finish(now, it, MS * 900, TERMS));
        }
    }

    #[test]
    fn it_narrows_when_every_answer_is_late() {
        let (mut funnel, mut now) = (Funnel::new(32), Time(0));
        for _ in 0..20 {
            let ranks = fill(&mut funnel, now);
            now = now + MS * 400;
            ranks.into_iter().for_each(|it| funnel.finish(now, it, MS * 400, TERMS));
        }
        assert_eq!(fill(&mut funnel, now).len(), 2);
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
