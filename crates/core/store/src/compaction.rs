//! Turns scattered free blocks into empty segments, so that a batch stays one write.
//!
//! A round copies the referenced blocks out of the emptiest segments into the smallest holes,
//! without knowing whose they are. Checkpoints then sweep the index and forward each address that
//! they find in those segments, and when the sweep ends the segments are free.
//!
//! Invariant: compaction changes an address in the index and never a version, and it leaves the
//! overlays alone, so it cannot replace newer data. It journals nothing: a crash forgets the round,
//! and each block is then wherever the last checkpoint's index says.

use holdfast_block::BLOCK_BYTES;
use holdfast_drive::Buffer;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::Stats;
use crate::disk::entry::{ALL_KEYS, Key};
use crate::disk::layout::{SEGMENT_BLOCKS, Tuning};
use crate::io::{Finished, Io, Purpose};
use crate::space::{Allocator, Blocks, Stream};

/// A fuller segment has long extents left, which copying it into holes would break up.
const LEAST_FREE: u32 = 12;
/// Segments looked at in one step.
const SCAN_SEGMENTS: usize = 16 << 10;
/// A sweep visits every node, so a round must take on a segment for every so many of them.
const NODES_PER_VICTIM: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// A round may start. Only a checkpoint leads back here, so fruitless rounds cannot spin.
    Ready,
    Copying {
        wanted: usize,
        least_free: u32,
        unscanned: usize,
    },
    /// No more segments are taken on, but copies may be in flight.
    Copied,
    /// No part of the index below the key `from` refers to a victim.
    Sweeping {
        from: Key,
    },
    /// Nothing in the index refers to a victim.
    Swept,
    Resting,
}

/// A segment being emptied.
struct Victim {
    segment: usize,
    /// The blocks that were copied.
    copied: u64,
    /// Those whose copies are still held by the round.
    unclaimed: u64,
    /// Where the copies are, in the order of `copied`.
    copies: SmallVec<[Blocks; 2]>,
    requests_in_flight: usize,
    /// It could not be read, so its blocks stay where they are.
    failed: bool,
}

impl Victim {
    /// Hands over the copy of `block`, once.
    fn take_copy(&mut self, block: Blocks) -> Option<u64> {
        if self.unclaimed & block.mask == 0 || self.requests_in_flight > 0 {
            return None;
        }
        self.unclaimed &= !block.mask;
        let rank = (self.copied & (block.mask - 1)).count_ones();
        self.copies.iter().flat_map(|copies| copies.addresses()).nth(rank as usize)
    }
}

pub struct Compactor {
    tuning: Tuning,
    phase: Phase,
    victims: Vec<Victim>,
    by_segment: FxHashMap<usize, usize>,
    victims_in_flight: usize,
    scan_from: usize,
    /// Hundredths of a block that background work may still write, as of `counted`.
    allowance: i64,
    /// All that had been earned by then, less all that had been spent.
    counted: i64,
}

impl Compactor {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            phase: Phase::Ready,
            victims: Vec::new(),
            by_segment: FxHashMap::default(),
            victims_in_flight: 0,
            scan_from: 0,
            allowance: 0,
            counted: 0,
        }
    }

    /// Blocks that the round holds, out of compaction's reserve: each victim's holes and copies.
    pub fn borrowed(&self) -> u64 {
        self.victims.len() as u64 * SEGMENT_BLOCKS
    }

    pub fn is_active(&self) -> bool {
        !self.victims.is_empty()
    }

    pub fn is_copying(&self) -> bool {
        self.victims_in_flight > 0
    }

    /// Whether there are segments to copy, and an allowance to do it with.
    pub fn has_work(&mut self, stats: &Stats, space: &Allocator, nodes: u64) -> bool {
        self.count_allowance(stats);
        self.allowance > 0
            && match self.phase {
                Phase::Ready => self.victims_wanted(space, nodes).is_some(),
                phase => matches!(phase, Phase::Copying { .. }),
            }
    }

    /// Starts copying, until `most` segments are in flight. Returns how many it started, or
    /// `None` if it has to wait.
    pub fn step(
        &mut self,
        io: &mut Io,
        space: &mut Allocator,
        nodes: u64,
        most: usize,
    ) -> Option<usize> {
        if self.victims_in_flight >= most {
            return None;
        }
        if self.phase == Phase::Ready
            && let Some(wanted) = self.victims_wanted(space, nodes)
        {
            self.by_segment.reserve(wanted as usize);
            self.phase = Phase::Copying {
                wanted: wanted as usize,
                least_free: space.free_in_emptiest(wanted),
                unscanned: space.segments().len(),
            };
        }
        let Phase::Copying { wanted, least_free, mut unscanned } = self.phase else { return None };
        let (segments, before) = (space.segments(), self.victims.len());
        for _ in 0..unscanned.min(SCAN_SEGMENTS) {
            if self.victims.len() == wanted || self.victims_in_flight >= most {
                break;
            }
            let segment = segments.start + self.scan_from;
            self.scan_from = (self.scan_from + 1) % segments.len();
            unscanned -= 1;
            let is_worth_it = (least_free..SEGMENT_BLOCKS as u32).contains(&space.free_in(segment));
            if is_worth_it && space.referenced(segment) != 0 && space.fence_off(segment) {
                self.start_copy(io, space, segment);
            }
        }
        self.phase = match self.victims.len() {
            taken if taken < wanted && unscanned > 0 => {
                Phase::Copying { wanted, least_free, unscanned }
            }
            0 => Phase::Resting,
            _ => Phase::Copied,
        };
        Some(self.victims.len() - before)
    }

    pub fn finish(&mut self, io: &mut Io, finished: Finished) {
        let victim = &mut self.victims[finished.id as usize];
        victim.requests_in_flight -= 1;
        if finished.purpose == Purpose::ReadToMove {
            victim.failed = finished.buffer.is_empty();
            if !victim.failed {
                let sources = Blocks { segment: 0, mask: victim.copied }.addresses();
                let sources = sources.map(|n| &finished.buffer[n as usize * BLOCK_BYTES..]);
                let targets = victim.copies.iter().flat_map(|copies| copies.addresses());
                let blocks: Vec<_> = targets.zip(sources.map(|at| &at[..BLOCK_BYTES])).collect();
                victim.requests_in_flight +=
                    io.write_blocks(Purpose::WriteMoved, finished.id, &blocks);
            }
        }
        self.victims_in_flight -= usize::from(victim.requests_in_flight == 0);
    }

    /// Tells of a new checkpoint, which sweeps if the round has enough to show or must end anyway.
    pub fn begin_checkpoint(&mut self, nodes: u64, must_end: bool) {
        let is_worth_it = self.victims.len() as u64 * NODES_PER_VICTIM >= nodes;
        let sweeps = match self.phase {
            Phase::Copying { .. } => self.is_active() && (is_worth_it || must_end),
            phase => phase == Phase::Copied,
        };
        if sweeps {
            self.phase = Phase::Sweeping { from: ALL_KEYS.start };
        }
    }

    pub fn has_swept(&self) -> bool {
        self.phase == Phase::Swept
    }

    pub fn end_checkpoint(&mut self) {
        if self.phase == Phase::Resting {
            self.phase = Phase::Ready;
        }
    }

    /// How far the sweep has come, if there is one. It may go on only once nothing is copying.
    pub fn sweep(&self) -> Option<Key> {
        match self.phase {
            Phase::Sweeping { from } => Some(from),
            _ => None,
        }
    }

    pub fn swept_to(&mut self, from: Key) {
        self.phase = if from < ALL_KEYS.end { Phase::Sweeping { from } } else { Phase::Swept };
    }

    /// Whether the sweep has to move the block at `address`.
    pub fn is_vacating(&self, address: u64) -> bool {
        self.sweep().is_some()
            && self
                .by_segment
                .get(&Blocks::one(address).segment)
                .is_some_and(|victim| !self.victims[*victim].failed)
    }

    /// If the referenced block at `address` has been copied, makes the copy the referenced one.
    pub fn forward(&mut self, space: &mut Allocator, address: u64) -> Option<u64> {
        if !self.is_vacating(address) {
            return None;
        }
        let block = Blocks::one(address);
        let victim = &mut self.victims[self.by_segment[&block.segment]];
        let copy = space.is_referenced(block).then(|| victim.take_copy(block))??;
        space.unclaim(block);
        space.claim(copy);
        Some(copy)
    }

    /// Gives up a referenced block, and its copy if it has one.
    pub fn give_up(&mut self, space: &mut Allocator, address: u64) {
        let block = Blocks::one(address);
        if !space.is_referenced(block) {
            space.contradictions += 1;
        } else if let Some(victim) = self.by_segment.get(&block.segment) {
            space.unclaim(block);
            if let Some(copy) = self.victims[*victim].take_copy(block) {
                space.retire_held(Blocks::one(copy));
            }
        } else {
            space.retire(block);
        }
    }

    /// After the sweep, retires up to `most` victims. True if there are more.
    pub fn retire_victims(&mut self, space: &mut Allocator, most: usize) -> bool {
        if !self.has_swept() {
            return false;
        }
        for mut victim in self.victims.drain(self.victims.len().saturating_sub(most)..) {
            let segment = victim.segment;
            // The sweep met every node, so nothing names what is still referenced here.
            if !victim.failed {
                space.contradictions += u64::from(space.referenced(segment).count_ones());
            }
            space.retire_held(Blocks { segment, mask: u64::MAX });
            for address in (Blocks { segment, mask: victim.unclaimed }).addresses() {
                let copy = victim.take_copy(Blocks::one(address)).expect("it is unclaimed");
                space.retire_held(Blocks::one(copy));
            }
        }
        if self.victims.is_empty() {
            (self.victims, self.by_segment) = Default::default();
            self.phase = Phase::Resting;
        }
        self.is_active()
    }

    fn count_allowance(&mut self, stats: &Stats) {
        let earned = stats.guest_blocks * self.tuning.compaction_allowance_percent;
        let balance = earned as i64 - stats.background_blocks() as i64 * 100;
        let limit = self.tuning.compaction_blocks as i64 * 400;
        self.allowance = (self.allowance + balance - self.counted).clamp(-limit, limit);
        self.counted = balance;
    }

    /// How many segments a new round should take on, if one is called for.
    fn victims_wanted(&self, space: &Allocator, nodes: u64) -> Option<u64> {
        let in_empty_segments = space.empty_segments() * SEGMENT_BLOCKS;
        if in_empty_segments >= self.tuning.free_run_blocks {
            return None;
        }
        let reserve = self.tuning.compaction_blocks / SEGMENT_BLOCKS;
        // Each takes a segment's worth of holes: its own, and those that its blocks go to.
        let in_holes = (space.free() - in_empty_segments).div_ceil(SEGMENT_BLOCKS);
        let wanted = reserve.min(space.partial_segments(LEAST_FREE)).min(in_holes);
        (wanted > 0 && wanted * NODES_PER_VICTIM >= nodes).then_some(wanted)
    }

    fn start_copy(&mut self, io: &mut Io, space: &mut Allocator, segment: usize) {
        let copied = space.referenced(segment);
        let mut copies = SmallVec::new();
        let mut missing = copied.count_ones();
        while missing > 0 {
            let blocks = space.allocate(Stream::Moved, missing.into());
            missing -= blocks.mask.count_ones();
            copies.push(blocks);
        }
        let number = self.victims.len();
        let first = segment as u64 * SEGMENT_BLOCKS;
        io.read(Purpose::ReadToMove, number as u64, first, Buffer::zeroed(SEGMENT_BLOCKS as usize));
        self.by_segment.insert(segment, number);
        self.victims_in_flight += 1;
        self.victims.push(Victim {
            segment,
            copied,
            unclaimed: copied,
            copies,
            requests_in_flight: 1,
            failed: false,
        });
    }
}
