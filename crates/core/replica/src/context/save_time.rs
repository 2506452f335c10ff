//! How long a drive has lately taken to make an operation durable.
//!
//! Invariant: it only decides whether "held" is worth a report of its own. A report never says more
//! than is so, whatever this says.

use std::time::Duration;

/// The longest that a write's answer is meant to wait, in order to spare three messages.
const QUICK: Duration = Duration::from_micros(50);
/// Or this part of a round trip, if that is longer. The answer takes two anyway.
const ROUND_TRIP_DIVISOR: u32 = 2;
/// In units of what is quick. One hiccup does not make a quick drive slow, and a few in a row do.
const LONGEST_COUNTED: u32 = 4;
const SAVES_AVERAGED: u32 = 8;

pub struct SaveTime {
    mean: Duration,
    quick: Duration,
}

impl Default for SaveTime {
    /// A drive is slow until it has shown otherwise.
    fn default() -> Self {
        Self { mean: QUICK * LONGEST_COUNTED, quick: QUICK }
    }
}

impl SaveTime {
    pub fn note_round_trip(&mut self, usual: Duration) {
        self.quick = QUICK.max(usual / ROUND_TRIP_DIVISOR);
    }

    pub fn note(&mut self, took: Duration) {
        let counted = took.min(self.quick * LONGEST_COUNTED);
        self.mean = (self.mean * (SAVES_AVERAGED - 1) + counted) / SAVES_AVERAGED;
    }

    /// Whether an operation that has been on the drive for `waited` should be durable in a moment.
    pub fn is_nearly_over(&self, waited: Duration) -> bool {
        self.mean.max(waited) < self.quick
    }
}
