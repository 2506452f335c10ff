//! Times each operation on each copy, to find the one that the others wait for.
//!
//! Invariant: only the last copy to make an operation durable can be late, and only by the time that
//! the group would have saved without it. So when all copies are slow, none is late. A copy that
//! is sent each operation only after the others is timed as if it had been sent it with them.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use holdfast_block::{DriveId, Time};

use super::host::PrimaryHost;
use crate::context::Measurement;

#[derive(Default)]
pub struct Stopwatch {
    /// Operations up to here have been timed on every copy.
    finished: u64,
    /// Those after `finished`.
    running: VecDeque<Timed>,
}

struct Timed {
    sent: Time,
    blocks: u32,
    copies_left: usize,
    /// When it last became durable on a copy.
    last_durable: Option<Time>,
}

/// The operations that are being timed on a copy that writes do not wait for.
#[derive(Default)]
pub struct Latecomer(VecDeque<Saved>);

pub struct Saved {
    pub sequence: u64,
    pub blocks: u32,
    pub at: Time,
    pub others_took: Duration,
    /// A copy that is catching up is slowed by that. Within this time, it counts as no slower than the others.
    pub leeway: Duration,
}

impl Latecomer {
    pub fn start(&mut self, saved: Saved) {
        self.0.push_back(saved);
    }

    /// The copy has made the operations up to `durable` durable.
    pub fn stop(
        &mut self,
        cx: &mut impl PrimaryHost,
        durable: u64,
        drive: DriveId,
        drive_time: Duration,
    ) {
        let now = cx.now();
        while let Some(it) = self.0.pop_front_if(|it| it.sequence <= durable) {
            let (blocks, took) = (it.blocks, now - it.at);
            let took = if took < it.leeway { took.min(it.others_took) } else { took };
            let late_by = (took >= it.others_took * 2).then(|| took - it.others_took);
            cx.note_timing(drive, Measurement { blocks, took, drive_time, late_by });
        }
    }
}

impl Stopwatch {
    pub fn prefetch(&self) {
        holdfast_block::prefetch_front(&self.running);
    }

    /// For the next operation.
    pub fn start(&mut self, sent: Time, blocks: u32, copies: usize) {
        self.running.push_back(Timed { sent, blocks, copies_left: copies, last_durable: None });
    }

    /// These operations have become durable on one of the drives that writes wait for.
    pub fn stop(
        &mut self,
        cx: &mut impl PrimaryHost,
        sequences: RangeInclusive<u64>,
        drive: DriveId,
        drive_time: Duration,
    ) {
        let now = cx.now();
        for sequence in sequences {
            assert!(sequence > self.finished, "a copy is timed only once for each operation");
            let timed = &mut self.running[(sequence - self.finished - 1) as usize];
            timed.copies_left -= 1;
            let others_done = timed.last_durable.replace(now).filter(|_| timed.copies_left == 0);
            let has_doubled_the_wait = |&done: &Time| now - done >= done - timed.sent;
            let late_by = others_done.filter(has_doubled_the_wait).map(|done| now - done);
            let (blocks, took) = (timed.blocks, now - timed.sent);
            cx.note_timing(drive, Measurement { blocks, took, drive_time, late_by });
        }
        while self.running.pop_front_if(|timed| timed.copies_left == 0).is_some() {
            self.finished += 1;
        }
    }
}
