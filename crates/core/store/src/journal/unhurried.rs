//! How often the journal is written for nothing but unhurried records.
//!
//! Invariant: once in each [`PERIOD`], and unused turns are kept for [`SAVED_FOR`]. Those are only for records that
//! somebody waits for. So a lone record is written at once, and an awaited one at most a period after the last.

use std::time::Duration;

use holdfast_block::Time;

const PERIOD: Duration = Duration::from_millis(100);
const SAVED_FOR: Duration = Duration::from_millis(900);

#[derive(Default)]
pub struct UnhurriedPace {
    /// When it will have all its turns again.
    full_at: Time,
    pub is_awaited: bool,
}

impl UnhurriedPace {
    pub fn next_turn(&self) -> Time {
        let saved = if self.is_awaited { SAVED_FOR } else { Duration::ZERO };
        Time(self.full_at.0.saturating_sub(saved.as_nanos() as u64))
    }

    pub fn take_turn(&mut self, now: Time) {
        (self.full_at, self.is_awaited) = (self.full_at.max(now) + PERIOD, false);
    }
}
