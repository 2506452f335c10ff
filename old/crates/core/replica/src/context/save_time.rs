//! How long a drive has lately taken to make an operation durable.
//!
//! Invariant: it only decides whether "held" is worth a report of its own. A report never says more
//! than is so, whatever this says.

use std::time::Duration;

/// The longest that a write's answer is meant to wait, in order to spare three messages.
const QUICK: Duration = Duration::from_micros(50);
/// One hiccup does not make a quick drive slow, and a few in a row do.
const LONGEST_COUNTED: Duration = QUICK.saturating_mul(4);
const SAVES_AVERAGED: u32 = 8;

pub struct SaveTime {
    mean: Duration,
}

impl Default for SaveTime {
    /// A drive is slow until it has shown otherwise.
    fn default() -> Self {
        Self { mean: LONGEST_COUNTED }
    }
}

impl SaveTime {
    pub fn note(&mut self, took: Duration) {
        self.mean = (self.mean * (SAVES_AVERAGED - 1) + took.min(LONGEST_COUNTED)) / SAVES_AVERAGED;
    }

    /// Whether an operation that has been on the drive for `waited` should be durable in a moment.
    pub fn is_nearly_over(&self, waited: Duration) -> bool {
        self.mean.max(waited) < QUICK
    }
}
