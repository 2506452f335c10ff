//! Times each operation on each copy, to find the one that the others wait for.
//!
//! Invariant: only the last copy to make an operation durable can be late, and only by the time that
//! the group would have saved without it. So when all copies are slow, none is late.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use holdfast_block::{DriveId, Time};

use crate::context::{Context, Measurement};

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

impl Stopwatch {
    /// For the next operation.
    pub fn start(&mut self, sent: Time, blocks: u64, copies: usize) {
        let blocks = blocks as u32;
        self.running.push_back(Timed { sent, blocks, copies_left: copies, last_durable: None });
    }

    /// These operations have become durable on one of the copies that they are timed on.
    pub fn stop(
        &mut self,
        cx: &mut Context,
        sequences: RangeInclusive<u64>,
        drive: DriveId,
        drive_time: Duration,
    ) {
        let now = cx.now();
        self.strike_off(sequences, |timed| {
            let others_done = timed.last_durable.replace(now).filter(|_| timed.copies_left == 0);
            let has_doubled_the_wait = |&done: &Time| now - done >= done - timed.sent;
            let late_by = others_done.filter(has_doubled_the_wait).map(|done| now - done);
            let (blocks, took) = (timed.blocks, now - timed.sent);
            cx.shared.timings.note(now, drive, Measurement { blocks, took, drive_time, late_by });
        });
    }

    /// One of the copies will never answer for these.
    pub fn cancel(&mut self, sequences: RangeInclusive<u64>) {
        self.strike_off(sequences, |_| {});
    }

    fn strike_off(&mut self, sequences: RangeInclusive<u64>, mut each: impl FnMut(&mut Timed)) {
        for sequence in sequences {
            assert!(sequence > self.finished, "a copy is timed only once for each operation");
            let timed = &mut self.running[(sequence - self.finished - 1) as usize];
            timed.copies_left -= 1;
            each(timed);
        }
        while self.running.pop_front_if(|timed| timed.copies_left == 0).is_some() {
            self.finished += 1;
        }
    }
}
