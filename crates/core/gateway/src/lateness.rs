//! How long the lane's writes usually take, and so when an answer counts as late.
//!
//! Invariant: the slower everything is, the longer the lane waits before it adds traffic of its
//! own, by asking who leads or by sending its writes again.

use std::time::Duration;

use holdfast_block::Time;

use crate::Timing;

/// Enough that one stalled group among many does not move the mean far.
const WRITES_AVERAGED: u32 = 32;
/// A write is late when it has taken this many times the mean.
const MARGIN: u32 = 4;
/// About what a stream's first opening costs its lane and its three servers.
const PER_OPENING: Duration = Duration::from_micros(40);
/// So many first openings go at once. The rest are spread out, so that the volumes in use can pass them.
const OPENINGS_AT_ONCE: u32 = 256;
const PER_SPREAD_OPENING: Duration = Duration::from_micros(60);
/// They go in batches, which share their packets.
const BATCH_EVERY: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Lateness {
    mean: Duration,
    /// When all the first openings so far should have had their turns.
    openings_until: Time,
    /// The same, had none of them been hurried.
    spread_until: Time,
}

impl Lateness {
    pub fn note_durable(&mut self, took: Duration) {
        self.mean = self.mean - self.mean / WRITES_AVERAGED + took / WRITES_AVERAGED;
    }

    /// When to open a new stream, unless its volume is used first.
    pub fn spread_opening(&mut self, now: Time) -> Time {
        let turn = self.spread_until.max(now);
        self.spread_until = turn + PER_SPREAD_OPENING;
        let wait = (turn - now).saturating_sub(PER_SPREAD_OPENING * OPENINGS_AT_ONCE);
        now + BATCH_EVERY * (wait.as_nanos() / BATCH_EVERY.as_nanos()) as u32
    }

    /// When a new stream's answer should come. A lane that starts opens many streams at once, and would
    /// otherwise spend most of its time on asking after those that only wait in line.
    pub fn queue_opening(&mut self, now: Time) -> Time {
        let turn = self.openings_until.max(now);
        self.openings_until = turn + PER_OPENING;
        turn
    }

    /// A stream that owes an answer for this long asks its group's other copies who leads. That is
    /// also what makes them check on their primary, so it is the first part of every failover.
    pub fn search_after(&self, timing: &Timing) -> Duration {
        (self.mean * MARGIN).clamp(timing.doubt / 3, timing.doubt * 2)
    }

    /// A stream whose oldest request is this old is started afresh.
    pub fn give_up_after(&self, timing: &Timing) -> Duration {
        (self.mean * MARGIN).max(timing.give_up)
    }
}
