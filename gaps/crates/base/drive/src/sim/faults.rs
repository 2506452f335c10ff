//! Invariant: [`Counters`] count what really happened to a request, never what was only asked for,
//! so a test can prove that its faults were delivered.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::CutReport;

/// How a drive misbehaves. Each `f64` is the chance, from 0 to 1, for one request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Faults {
    /// A read fails, though it might work next time.
    pub read_error: f64,
    /// A write fails, after any number of its blocks were written. So does a discard.
    pub write_error: f64,
    /// A barrier fails and loses part of the cache. The next one may succeed all the same.
    pub barrier_error: f64,
    /// A read finds that one bit of what it covers has flipped for good.
    pub bit_rot: f64,
    /// A write succeeds and changes nothing.
    pub lost_write: f64,
    /// A write succeeds somewhere else.
    pub misdirected_write: f64,
    /// A barrier, or a write's FUA, succeeds and makes nothing durable.
    pub ignored_barrier: f64,
    /// Added to each request's latency.
    pub delay_micros: u64,
    /// Added to each barrier's latency besides, which keeps writes in the cache for that long.
    pub barrier_delay_micros: u64,
    /// The most that it starts in a second. The rest wait their turn.
    pub requests_per_second: Option<NonZeroU32>,
    /// Nothing completes until this is cleared.
    pub hung: bool,
}

impl Faults {
    pub fn hung() -> Self {
        Self { hung: true, ..Self::default() }
    }

    pub fn slow(delay: std::time::Duration) -> Self {
        Self { delay_micros: delay.as_micros().try_into().unwrap_or(u64::MAX), ..Self::default() }
    }

    /// Every request fails.
    pub fn dead() -> Self {
        Self { read_error: 1.0, write_error: 1.0, barrier_error: 1.0, ..Self::default() }
    }
}

/// What a drive has done so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub reads: u64,
    pub writes: u64,
    /// Those among the writes that had FUA.
    pub fua_writes: u64,
    pub barriers: u64,
    pub discards: u64,
    pub blocks_read: u64,
    pub blocks_written: u64,
    /// Blocks whose contents a discard changed.
    pub blocks_erased: u64,
    /// Requests that a later one overtook.
    pub reordered: u64,
    pub delayed: u64,
    pub read_errors: u64,
    pub write_errors: u64,
    pub barrier_errors: u64,
    pub rotted_blocks: u64,
    pub lost_writes: u64,
    pub misdirected_writes: u64,
    pub ignored_barriers: u64,
    pub power_cuts: u64,
    pub kills: u64,
    pub landed_after_kill: u64,
    /// Summed over power cuts and failed barriers.
    pub volatile_writes: CutReport,
}
