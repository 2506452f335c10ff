//! When simulated requests complete, and which of them go wrong.
//!
//! Invariant: a write reaches the cache when its completion is polled, and a barrier covers only
//! what was in the cache when it was submitted. Breaking the rule against overlaps is a bug in the
//! caller, and panics.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::time::Duration;

use holdfast_block::{BLOCK_BYTES, Time};
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;

use super::cut::{self, Cut, CutReport, Sector, UNREADABLE};
use super::{Counters, Faults, Latency, Medium, Memory, Random};
use crate::{Buffer, Completion, Drive, DriveError, Operation, Request, SyncMethod};

#[derive(Clone, Copy, Debug, Default)]
pub struct SimConfig {
    pub seed: u64,
    pub sector: Sector,
    pub cut: Cut,
    pub latency: Latency,
    /// A power cut spares the cache, and harms only writes in flight.
    // Models a drive whose cache survives; there is no gain to measure. No reason for the default
    // is recorded, but with it a cut cannot expose a missing flush. Turn it on to test such drives.
    // No journal entry covers it; see docs/design/drives.md.
    pub power_loss_protection: bool,
}

struct Pending {
    request: Request,
    /// The writes that had completed at submission.
    mark: u64,
}

/// Sorts by time, then at random, then by submission.
type Due = (Time, u32, u64);

/// Stands for a write in the count of requests at a block.
const WRITING: u32 = u32::MAX;
/// A discard takes as long as so many writes, one after another.
const DISCARD_IN_WRITES: u32 = 20;
/// The blocks that one discard can change.
const MOST_ERASED: u64 = 128;

/// A drive with a volatile cache, which completes requests out of order and fails on request.
pub struct SimDrive<M = Memory> {
    pub(super) medium: M,
    pub(super) config: SimConfig,
    pub(super) random: Random,
    pub(super) counters: Counters,
    pub(super) unreadable: BTreeSet<u64>,
    faults: Faults,
    pending: BTreeMap<Due, Pending>,
    busy: FxHashMap<u64, u32>,
    /// Discards in flight, which are too long to list block by block.
    discarding: Vec<Range<u64>>,
    submitted: u64,
    latest_completed: u64,
    /// When the last barrier that was scheduled starts and ends.
    flushing: (Time, Time),
    /// The writes that had completed when it was scheduled.
    flushing_mark: u64,
    /// When the next request may start, while their rate is limited.
    next_turn: Time,
}

impl<M: Medium> SimDrive<M> {
    pub(super) fn over(medium: M, config: SimConfig) -> Self {
        Self {
            medium,
            config,
            random: Random::seed_from_u64(config.seed),
            counters: Counters::default(),
            unreadable: BTreeSet::new(),
            faults: Faults::default(),
            pending: BTreeMap::new(),
            busy: FxHashMap::default(),
            discarding: Vec::new(),
            submitted: 0,
            latest_completed: 0,
            flushing: Default::default(),
            flushing_mark: 0,
            next_turn: Time::default(),
        }
    }

    pub fn faults(&self) -> Faults {
        self.faults
    }

    /// Holds until the next call. A delay applies to requests submitted from now on.
    pub fn set_faults(&mut self, faults: Faults) {
        self.faults = faults;
    }

    /// Reads that touch `block` fail until it is written again. Unlike a cut, this spares what the
    /// block holds, so that a test can take the fault back.
    pub fn make_unreadable(&mut self, block: u64) {
        self.unreadable.insert(block);
    }

    pub fn make_all_readable(&mut self) {
        self.unreadable.clear();
    }

    pub fn unreadable(&self) -> impl Iterator<Item = u64> {
        self.unreadable.iter().copied()
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }

    pub fn in_flight(&self) -> impl Iterator<Item = &Operation> {
        self.pending.values().map(|pending| &pending.request.operation)
    }

    pub(super) fn abandon_requests(&mut self) -> Vec<Operation> {
        self.busy.clear();
        self.discarding.clear();
        (self.flushing, self.next_turn) = Default::default();
        let operations = std::mem::take(&mut self.pending).into_values();
        let operations = operations.map(|pending| pending.request.operation);
        operations.filter(|operation| self.holds(operation)).collect()
    }

    pub(super) fn cut_power(&mut self) -> io::Result<CutReport> {
        let report = cut::cut_power(&mut self.medium, self.config, &mut self.random)?;
        self.counters.volatile_writes += report;
        Ok(report)
    }

    pub(super) fn flip_bit(&mut self, block: u64) -> io::Result<()> {
        let mut bytes = [0; BLOCK_BYTES];
        self.medium.read(block, &mut bytes)?;
        bytes[self.random.random_range(0..BLOCK_BYTES)] ^= 1 << self.random.random_range(0..8);
        self.counters.rotted_blocks += 1;
        self.medium.overwrite(block, &bytes)
    }

    fn holds(&self, operation: &Operation) -> bool {
        operation.range().end <= self.medium.blocks()
    }

    fn happens(&mut self, chance: f64) -> bool {
        chance > 0.0 && self.random.random_bool(chance.min(1.0))
    }

    fn claim(&mut self, operation: &Operation) {
        let range = operation.range();
        let overlaps = |other: &Range<u64>| other.start < range.end && range.start < other.end;
        assert!(
            !self.discarding.iter().any(overlaps),
            "{operation:?} overlaps a request in flight"
        );
        if let Operation::Discard { .. } = operation {
            let is_busy = self.busy.keys().any(|block| range.contains(block));
            assert!(!is_busy, "{operation:?} overlaps a request in flight");
            return self.discarding.push(range);
        }
        let writing = matches!(operation, Operation::Write { .. });
        for block in operation.range() {
            let users = self.busy.entry(block).or_default();
            assert!(
                *users == 0 || !(writing || *users == WRITING),
                "{operation:?} overlaps a request in flight at block {block}"
            );
            *users = if writing { WRITING } else { *users + 1 };
        }
    }

    fn release(&mut self, operation: &Operation) {
        if let Operation::Discard { .. } = operation {
            return self.discarding.retain(|range| *range != operation.range());
        }
        for block in operation.range() {
            if let Some(readers) = self.busy.remove(&block).filter(|n| (2..WRITING).contains(n)) {
                self.busy.insert(block, readers - 1);
            }
        }
    }

    fn take_turn(&mut self, now: Time) -> Time {
        let Some(rate) = self.faults.requests_per_second else { return now };
        let turn = self.next_turn.max(now);
        self.next_turn = turn + Duration::from_secs(1) / rate.get();
        self.counters.delayed += u64::from(turn > now);
        turn
    }

    fn completion_time(&mut self, now: Time, operation: &Operation) -> Time {
        let now = self.take_turn(now);
        let latency = self.config.latency;
        let is_fua = matches!(operation, Operation::Write { fua: true, .. });
        let is_barrier = matches!(operation, Operation::Barrier);
        let random = &mut self.random;
        let mut span = match operation {
            Operation::Read { .. } => latency.read.draw(random),
            Operation::Write { fua, .. } if !fua || latency.is_harsh => latency.write.draw(random),
            Operation::Write { .. } => latency.write.draw(random) + latency.barrier.draw(random),
            Operation::Discard { .. } => latency.write.draw(random) * DISCARD_IN_WRITES,
            Operation::Barrier => {
                latency.barrier.draw(random)
                    + Duration::from_micros(self.faults.barrier_delay_micros)
            }
        };
        if latency.straggler_one_in > 0 && random.random_ratio(1, latency.straggler_one_in) {
            span *= Latency::STRAGGLE;
        }
        let mut due = now + span;
        if latency.barriers_queue && is_barrier {
            due = self.queue_flush(now, span);
        } else if latency.is_harsh {
            let (start, end) = self.flushing;
            due = if now < start { start } else { end.max(now) } + span;
            if is_fua {
                let span = latency.barrier.draw(&mut self.random);
                due = if start == due && end > due { end } else { self.queue_flush(due, span) };
            }
        }
        self.counters.delayed += u64::from(self.faults.delay_micros > 0);
        due + Duration::from_micros(self.faults.delay_micros)
    }

    /// When a flush that is asked for `at` that time ends. It shares one that has yet to start.
    fn queue_flush(&mut self, at: Time, mut span: Duration) -> Time {
        let (start, end) = self.flushing;
        if start <= at {
            let mark = self.medium.mark();
            let dirty = mark.saturating_sub(std::mem::replace(&mut self.flushing_mark, mark));
            if self.config.latency.is_harsh {
                span += Latency::PER_DIRTY_BLOCK * dirty as u32;
            }
            self.flushing = (end.max(at), end.max(at) + span);
        }
        self.flushing.1
    }

    fn read(&mut self, block: u64, buffer: &mut Buffer) -> Result<(), DriveError> {
        let range = block..block + buffer.blocks() as u64;
        self.counters.reads += 1;
        self.counters.blocks_read += buffer.blocks() as u64;
        self.medium.read(block, buffer)?;
        let is_ruined = buffer.as_chunks().0.contains(&UNREADABLE)
            || self.unreadable.range(range.clone()).count() > 0;
        if self.happens(self.faults.read_error) || is_ruined {
            self.counters.read_errors += 1;
            // A failed read promises nothing about the buffer.
            buffer.fill(0xEE);
            return Err(DriveError::IO);
        }
        if !range.is_empty() && self.happens(self.faults.bit_rot) {
            let victim = self.random.random_range(range);
            self.flip_bit(victim)?;
            self.medium.read(block, buffer)?;
        }
        Ok(())
    }

    fn write(&mut self, mut block: u64, buffer: &Buffer, mut fua: bool) -> Result<(), DriveError> {
        let blocks = buffer.blocks() as u64;
        self.counters.writes += 1;
        self.counters.fua_writes += u64::from(fua);
        self.counters.blocks_written += blocks;
        if self.happens(self.faults.write_error) {
            self.counters.write_errors += 1;
            let landed = self.random.random_range(0..=buffer.blocks());
            self.medium.write(block, &buffer[..landed * BLOCK_BYTES], false)?;
            return Err(DriveError::IO);
        }
        if self.happens(self.faults.lost_write) {
            self.counters.lost_writes += 1;
            return Ok(());
        }
        if self.happens(self.faults.misdirected_write) {
            // Mostly near by, where the victim is likely to be of the same kind.
            let last = self.medium.blocks() - blocks;
            let reach = if self.random.random_ratio(3, 4) { 64 } else { last };
            let near = block.saturating_sub(reach)..=last.min(block + reach);
            let wrong = self.random.random_range(near);
            self.counters.misdirected_writes += u64::from(wrong != block);
            block = wrong;
        }
        if fua && self.happens(self.faults.ignored_barrier) {
            self.counters.ignored_barriers += 1;
            fua = false;
        }
        self.unreadable.retain(|bad| !(block..block + blocks).contains(bad));
        Ok(self.medium.write(block, buffer, fua)?)
    }

    fn discard(&mut self, blocks: Range<u64>) -> Result<(), DriveError> {
        self.counters.discards += 1;
        self.erase(blocks)?;
        if self.happens(self.faults.write_error) { Err(DriveError::IO) } else { Ok(()) }
    }

    /// What a discard does. It goes through the cache as a write of zeros or of ones, to all, some
    /// or none of the blocks, so a power cut can undo or tear it. Blank blocks stay blank, and of a
    /// long range only evenly spaced blocks change, which keeps large drives cheap to simulate.
    pub(super) fn erase(&mut self, blocks: Range<u64>) -> io::Result<()> {
        let filling = [if self.random.random() { 0 } else { 0xFF }; BLOCK_BYTES];
        let share = [0.0, 0.5, 1.0, 1.0][self.random.random_range(0..4)];
        let mut before = [0; BLOCK_BYTES];
        let spacing = (blocks.end - blocks.start).div_ceil(MOST_ERASED).max(1);
        let first = blocks.start + self.random.random_range(0..spacing);
        for block in (first..blocks.end).step_by(spacing as usize) {
            self.medium.read(block, &mut before)?;
            if before != [0; BLOCK_BYTES] && before != filling && self.happens(share) {
                self.counters.blocks_erased += 1;
                self.medium.write(block, &filling, false)?;
            }
        }
        Ok(())
    }

    fn barrier(&mut self, mark: u64) -> Result<(), DriveError> {
        self.counters.barriers += 1;
        if self.happens(self.faults.barrier_error) {
            self.counters.barrier_errors += 1;
            self.counters.volatile_writes +=
                cut::lose_cache(&mut self.medium, self.config, &mut self.random)?;
            return Err(DriveError::IO);
        }
        if self.happens(self.faults.ignored_barrier) {
            self.counters.ignored_barriers += 1;
            return Ok(());
        }
        Ok(self.medium.flush(mark)?)
    }
}

impl<M: Medium> Drive for SimDrive<M> {
    fn blocks(&self) -> u64 {
        self.medium.blocks()
    }

    fn sync_methods(&self) -> &'static [SyncMethod] {
        &[SyncMethod::Barrier, SyncMethod::Fua]
    }

    fn submit(&mut self, now: Time, request: Request) {
        self.claim(&request.operation);
        self.submitted += 1;
        let due =
            (self.completion_time(now, &request.operation), self.random.random(), self.submitted);
        self.pending.insert(due, Pending { request, mark: self.medium.mark() });
    }

    fn poll(&mut self, now: Time) -> Option<Completion> {
        self.wake_at().filter(|due| *due <= now)?;
        let ((.., number), Pending { mut request, mark }) = self.pending.pop_first()?;
        self.counters.reordered += u64::from(number < self.latest_completed);
        self.latest_completed = self.latest_completed.max(number);
        self.release(&request.operation);
        let result = match &mut request.operation {
            operation if !self.holds(operation) => Err(DriveError::OutOfRange),
            Operation::Read { block, buffer } => self.read(*block, buffer),
            Operation::Write { block, buffer, fua } => self.write(*block, buffer, *fua),
            Operation::Barrier => self.barrier(mark),
            discard @ Operation::Discard { .. } => self.discard(discard.range()),
        };
        Some(request.complete(result))
    }

    fn wake_at(&self) -> Option<Time> {
        self.pending.first_key_value().filter(|_| !self.faults.hung).map(|((due, ..), _)| *due)
    }
}
