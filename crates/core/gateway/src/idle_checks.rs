//! Which streams may ask for word on behalf of flushes that have nothing to save.
//!
//! Invariant: only a few such checks are under way at once, however many volumes flush, so they cannot
//! fill a network that commits need. On a quick network nobody waits. No turn is kept for long.

use std::collections::VecDeque;
use std::time::Duration;

use holdfast_block::Time;

use crate::timers::StreamKey;

/// At a round trip of 200 µs, that is 80,000 checks a second.
const MOST_TURNS: usize = 16;
/// So that volumes whose groups have stalled hold up no others.
const LONGEST_TURN: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct IdleChecks {
    /// Oldest first, each with when it runs out.
    turns: VecDeque<(StreamKey, Time)>,
    line: VecDeque<StreamKey>,
}

impl IdleChecks {
    /// A stream that is refused will be named by [`Self::call_next`], and must not ask meanwhile.
    pub fn try_take(&mut self, now: Time, stream: StreamKey) -> bool {
        self.line.push_back(stream);
        self.line.len() == 1 && self.call_next(now).is_some()
    }

    /// The stream that is named has a turn.
    pub fn call_next(&mut self, now: Time) -> Option<StreamKey> {
        self.wake_at(now).filter(|&at| at <= now)?;
        if self.turns.len() == MOST_TURNS {
            self.turns.pop_front();
        }
        self.line.pop_front().inspect(|&it| self.turns.push_back((it, now + LONGEST_TURN)))
    }

    pub fn give_back(&mut self, stream: StreamKey) {
        self.turns.retain(|&(it, _)| it != stream);
    }

    pub fn wake_at(&self, now: Time) -> Option<Time> {
        self.line.front()?;
        Some(if self.turns.len() < MOST_TURNS { now } else { self.turns[0].1.max(now) })
    }
}
