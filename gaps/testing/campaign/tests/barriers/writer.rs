//! Keeps a drive's queue full of writes, syncs them, and checks what a power cut would leave.
//!
//! Invariant: every write that the drive has called durable is in the image. That is checked as
//! each sync succeeds, and once more after a real cut. No block is written twice.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use holdfast_block::{BLOCK_BYTES, Time};
use holdfast_drive::{Buffer, Drive, DriveError, Operation, Request, blocking};

use crate::medium::Stack;

/// Syncs that must succeed before the power is cut.
const SYNCS: u64 = 10;
/// The ring gives a barrier to the flusher if no more requests than this came since the last.
const FEW_WRITES: usize = 4;
/// The tags of barriers. A write's tag is its block.
const CHECKED_BARRIER: u64 = u64::MAX;
const OTHER_BARRIER: u64 = u64::MAX - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pattern {
    /// A barrier after many writes.
    RareBarriers,
    /// A barrier after a few.
    FrequentBarriers,
    /// FUA on every write, and no barrier.
    Fua,
}

pub struct Writer<'a> {
    drive: &'a mut dyn Drive,
    pattern: Pattern,
    depth: usize,
    now: Time,
    next_block: u64,
    in_flight: usize,
    writes_in_flight: usize,
    writes_since_barrier: usize,
    /// Writes that have completed, and that no barrier has been submitted for.
    unflushed: Vec<u64>,
    /// The writes that the barrier in flight is for.
    flushing: Option<Vec<u64>>,
    saved: BTreeSet<u64>,
    syncs: u64,
    /// The most writes that were in flight when a sync was submitted.
    deepest: usize,
}

impl<'a> Writer<'a> {
    pub fn new(drive: &'a mut dyn Drive, pattern: Pattern, depth: usize) -> Self {
        Self {
            drive,
            pattern,
            depth,
            now: Time(0),
            next_block: 0,
            in_flight: 0,
            writes_in_flight: 0,
            writes_since_barrier: 0,
            unflushed: Vec::new(),
            flushing: None,
            saved: BTreeSet::new(),
            syncs: 0,
            deepest: 0,
        }
    }

    /// Returns how many syncs succeeded, and were checked.
    pub fn write_through_a_cut(mut self, stack: &mut Stack) -> Result<u64> {
        self.write(false);
        self.complete_one()?;
        ensure!(survivors(stack)?.is_empty(), "the cache is not volatile");
        self.sync_under_load(stack).context("with the power on")?;
        self.cut_before_a_sync(stack).context("in the cut")?;
        Ok(self.syncs)
    }

    fn sync_under_load(&mut self, stack: &Stack) -> Result<()> {
        self.fill_queue();
        while self.syncs < SYNCS {
            self.refill_queue();
            self.flush_if_due();
            let saved = self.saved.len();
            self.complete_one()?;
            if self.saved.len() > saved {
                self.check(stack)?;
            }
        }
        ensure!(self.deepest == self.depth, "the queue was never {} deep", self.depth);
        Ok(())
    }

    /// The last barrier has writes to save and no drive to save them to, so it must fail. Those
    /// writes begin after the barrier before it has ended, which could otherwise save them too.
    fn cut_before_a_sync(&mut self, stack: &mut Stack) -> Result<()> {
        self.barrier(OTHER_BARRIER);
        while self.in_flight > 0 {
            self.complete_one()?;
        }
        self.unflushed.clear();
        self.refill_queue();
        while self.pattern != Pattern::Fua && !self.is_barrier_due() {
            self.complete_one()?;
            self.refill_queue();
        }
        self.drive.kick();
        stack.cut_power();
        self.flush_if_due();
        while self.in_flight > 0 {
            let _may_fail = self.complete_one();
        }
        self.check(stack)
    }

    fn writes_between_barriers(&self) -> RangeInclusive<usize> {
        match self.pattern {
            Pattern::RareBarriers => FEW_WRITES + 1..=self.depth + 2 * FEW_WRITES,
            Pattern::FrequentBarriers => 0..=FEW_WRITES,
            Pattern::Fua => 0..=usize::MAX,
        }
    }

    /// A deep queue cannot be filled with a few writes. So where barriers are to be frequent, one
    /// that vouches for nothing follows the burst, and the count starts again.
    fn fill_queue(&mut self) {
        (0..self.depth).for_each(|_| self.write(self.pattern == Pattern::Fua));
        if self.writes_since_barrier > *self.writes_between_barriers().end() {
            self.barrier(OTHER_BARRIER);
        }
    }

    fn refill_queue(&mut self) {
        while self.writes_in_flight < self.depth
            && self.writes_since_barrier < *self.writes_between_barriers().end()
        {
            self.write(self.pattern == Pattern::Fua);
        }
    }

    fn is_barrier_due(&self) -> bool {
        self.pattern != Pattern::Fua
            && self.flushing.is_none()
            && !self.unflushed.is_empty()
            && self.writes_between_barriers().contains(&self.writes_since_barrier)
    }

    fn flush_if_due(&mut self) {
        if self.is_barrier_due() {
            self.flushing = Some(std::mem::take(&mut self.unflushed));
            self.deepest = self.deepest.max(self.writes_in_flight);
            self.barrier(CHECKED_BARRIER);
        }
    }

    fn write(&mut self, fua: bool) {
        let block = self.next_block;
        self.next_block += 1;
        self.writes_in_flight += 1;
        self.writes_since_barrier += 1;
        if fua {
            self.deepest = self.deepest.max(self.writes_in_flight);
        }
        self.submit(block, Operation::Write { block, buffer: Buffer::copy_of(&stamp(block)), fua });
    }

    fn barrier(&mut self, tag: u64) {
        self.writes_since_barrier = 0;
        self.submit(tag, Operation::Barrier);
    }

    fn submit(&mut self, tag: u64, operation: Operation) {
        self.in_flight += 1;
        self.drive.submit(self.now, Request { tag, operation });
    }

    fn complete_one(&mut self) -> Result<(), DriveError> {
        assert!(self.in_flight > 0, "the writer waits for nothing");
        let completion = blocking::wait(self.drive, &mut self.now).expect("a real drive answers");
        self.in_flight -= 1;
        self.writes_in_flight -= usize::from(completion.tag < OTHER_BARRIER);
        completion.result?;
        let saved = match completion.tag {
            OTHER_BARRIER => return Ok(()),
            CHECKED_BARRIER => self.flushing.take().expect("a barrier was in flight"),
            // The first write only shows that the cache is volatile, so it never has FUA.
            block @ 1.. if self.pattern == Pattern::Fua => vec![block],
            block => {
                self.unflushed.push(block);
                return Ok(());
            }
        };
        self.saved.extend(saved);
        self.syncs += 1;
        Ok(())
    }

    fn check(&self, stack: &Stack) -> Result<()> {
        let lost: Vec<_> = self.saved.difference(&survivors(stack)?).copied().collect();
        ensure!(lost.is_empty(), "a cut loses the saved blocks {lost:?}");
        Ok(())
    }
}

const LABEL: [u8; 8] = *b"stamp no";

fn stamp(block: u64) -> Vec<u8> {
    [LABEL, block.to_le_bytes()].as_flattened().repeat(BLOCK_BYTES / 16)
}

/// The blocks whose stamps are whole in the image. A file system may have put them anywhere.
fn survivors(stack: &Stack) -> Result<BTreeSet<u64>> {
    let number = |bytes: &[u8]| {
        let block = u64::from_le_bytes(*bytes.strip_prefix(&LABEL)?.first_chunk()?);
        (bytes == stamp(block)).then_some(block)
    };
    Ok(std::fs::read(stack.image())?.chunks(BLOCK_BYTES).filter_map(number).collect())
}
