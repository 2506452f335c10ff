//! What makes a run more like a real site, where data lies untouched and trouble lasts.
//!
//! Invariant: they mostly come together. A guest that keeps rewriting a few blocks mends a wrong one
//! before anyone reads it, and a catch-up that takes a millisecond is never hit by the next fault.
//! So a bug of that kind shows only in a run that has neither.

// All are off unless the seed draws them, as a quarter of the stormy seeds do, so that the others
// stay as they were. Before them, 21,513 seeds passed while a dozen ways to lose saved data were
// present. The gain of each alone was not measured. Turn them on together, in a profile that hunts
// such bugs. See journal/simulating-a-real-site.md.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hardships {
    /// Guests' writes move on through many objects, and seldom come back.
    pub cold_blocks: bool,
    /// While a storm lasts, many of the questions of a sync or a repair are lost.
    pub slow_catch_ups: bool,
    /// A third of the faults last for seconds, and most of them overlap.
    pub long_outages: bool,
    /// Managers place and balance groups by copysets, as they do in a large cluster.
    pub copysets: bool,
    /// Somebody does what `status` says as soon as it says so.
    pub eager_operator: bool,
    /// Commands are given two at a time, and tries of them arrive long after they have succeeded.
    pub racing_commands: bool,
}
