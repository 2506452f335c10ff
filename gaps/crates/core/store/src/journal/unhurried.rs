//! How often the journal is written for nothing but unhurried records.
//!
//! Invariant: once in each [`PERIOD`], and unused turns are kept for [`SAVED_FOR`]. So a lone record is
//! written at once, and the next turn is never more than a period after the last.

use std::time::Duration;

use holdfast_block::Time;

const PERIOD: Duration = Duration::from_millis(100);
const SAVED_FOR: Duration = Duration::from_millis(900);

#[derive(Default)]
pub struct UnhurriedPace {
    next_turn: Time,
}

impl UnhurriedPace {
    pub fn next_turn(&self) -> Time {
        self.next_turn
    }

    pub fn take_turn(&mut self, now: Time) {
        let oldest_saved = Time(now.0.saturating_sub(SAVED_FOR.as_nanos() as u64));
        self.next_turn = self.next_turn.max(oldest_saved) + PERIOD;
    }
}
