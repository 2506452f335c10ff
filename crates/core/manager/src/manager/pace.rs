//! The one rate that all [elective](crate::mirror::is_elective) changes of groups share.
//!
//! Invariant: every manager pays for every such change that the map shows, so the rate is the fleet's. It never falls
//! to nothing, so whatever waits has its turn.

use std::time::Duration;

use holdfast_block::Time;

/// Enough to put five servers of twelve drives on probation at once.
const BURST: f64 = 2048.0;
/// Each group may change about once in so many seconds.
const SECONDS_FOR_ALL: f64 = 200.0;
const LEAST_EACH_SECOND: f64 = 100.0;
/// While most machines are late, the rate and the burst are smaller by this factor.
const CONGESTED: f64 = 20.0;
/// The map shows a suggestion within this, if it ever does. Until then the other managers may take as many.
const SHOWN_WITHIN: Duration = Duration::from_millis(100);
const MANAGERS: f64 = 3.0;

pub struct Pace {
    /// Below zero after a batch that was larger than what was left.
    left: f64,
    most: f64,
    counted_at: Time,
    /// How many suggestions have been taken since when.
    taken: (f64, Time),
}

impl Pace {
    pub fn new(now: Time) -> Self {
        Self { left: BURST, most: BURST, counted_at: now, taken: (0.0, now) }
    }

    pub fn advance(&mut self, now: Time, groups: usize, is_congested: bool) {
        let share = if is_congested { 1.0 / CONGESTED } else { 1.0 };
        let rate = (groups as f64 / SECONDS_FOR_ALL).max(LEAST_EACH_SECOND) * share;
        self.most = BURST * share;
        self.left = (self.left + rate * (now - self.counted_at).as_secs_f64()).min(self.most);
        self.counted_at = now;
    }

    /// The debt is bounded, since a map that is read again can show any number.
    pub fn pay(&mut self, changes: usize) {
        self.left = (self.left - changes as f64).max(-self.most);
    }

    /// How many may be planned for the sake of a limp.
    pub fn room(&self) -> usize {
        self.left as usize
    }

    /// They leave half, as balancing does. Otherwise a server that flaps would use up what its probation needs.
    pub fn takes_a_suggestion(&mut self, now: Time) -> bool {
        if now - self.taken.1 >= SHOWN_WITHIN {
            self.taken = (0.0, now);
        }
        let has_room = self.left - self.taken.0 * MANAGERS >= self.most / 2.0;
        self.taken.0 += f64::from(has_room);
        has_room
    }

    /// Balancing leaves half for limps, which guests feel.
    pub fn allows_tidying(&self) -> bool {
        self.left >= self.most / 2.0
    }
}
