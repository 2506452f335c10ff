//! Turns scattered free blocks into empty segments, so that a batch stays one write.
//!
//! A round copies the referenced blocks out of the emptiest segments into the smallest holes,
//! without knowing whose they are. Checkpoints then sweep the index and forward each address that
//! they find in those segments, and when the sweep ends the segments are free.
//!
//! Only the index has those blocks' checksums. So a segment is read again while it is copied, and the copies
//! are used only if both readings agree. Lasting damage moves with its block, and is found as it would have been.
//!
//! Invariant: compaction changes an address in the index and never a version, and it leaves the
//! overlays alone, so it cannot replace newer data. It journals nothing: a crash forgets the round,
//! and each block is then wherever the last checkpoint's index says.

use holdfast_drive::Buffer;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::Stats;
use crate::disk::entry::{ALL_KEYS, Key};
use crate::disk::layout::{SEGMENT_BLOCKS, Tuning};
use crate::io::{Finished, Io, Purpose, runs};
use crate::space::{Allocator, Blocks, Stream};

/// A fuller segment has long extents left, which copying it into holes would break up.
const LEAST_FREE: u32 = 12;
/// Segments looked at in one step.
const SCAN_SEGMENTS: usize = 16 << 10;
/// A sweep visits every node, so a round must take on a segment for every so many of them.
const NODES_PER_VICTIM: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// A search for victims may start. Only a checkpoint leads back here, so it cannot spin.
    Ready,
    Copying {
        wanted: usize,
        least_free: u32,
        unscanned: usize,
    },
    /// No part of the index below the key `from` refers to a victim.
    Sweeping {
        from: Key,
    },
    /// Nothing in the index refers to a victim.
    Swept,
    /// No more segments are taken on before the next checkpoint ends, but a copy may be in flight.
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
    /// It could not be read twice alike, so its blocks stay where they are.
    failed: bool,
}

impl Victim {
    /// The requests that put the blocks of `segment` where their copies belong.
    fn writes(&self, segment: &Buffer) -> Vec<(u64, Buffer)> {
        let sources = Blocks { segment: 0, mask: self.copied }.addresses();
        let targets = self.copies.iter().flat_map(|copies| copies.addresses());
        let blocks: Vec<_> = targets.zip(sources.map(|n| segment.block(n as usize))).collect();
        runs(&blocks).collect()
    }

    fn is_alike_in(&self, one: &Buffer, other: &Buffer) -> bool {
        let mut copied = Blocks { segment: 0, mask: self.copied }.addresses();
        copied.all(|n| one.block(n as usize) == other.block(n as usize))
    }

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
    /// The last victim's writes that wait for their turn, and how many may be in flight.
    unsent: Vec<(u64, Buffer)>,
    most_writes: usize,
    /// What those were made from, until the segment has been read again.
    first_reading: Option<Buffer>,
    scan_from: usize,
    /// Segments' worth of the reserve that the round has used. They are free again only when the
    /// checkpoint that retires its victims has ended.
    reserve_used: u64,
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
            unsent: Vec::new(),
            most_writes: 1,
            first_reading: None,
            scan_from: 0,
            reserve_used: 0,
            allowance: 0,
            counted: 0,
        }
    }

    /// Blocks that the round holds, out of compaction's reserve: each victim's holes and copies.
    pub fn borrowed(&self) -> u64 {
        self.victims.len() as u64 * SEGMENT_BLOCKS
    }

    /// What is left of the reserve, which discards borrow from too.
    pub fn spare_segments(&self, space: &Allocator) -> u64 {
        let reserve = self.tuning.compaction_blocks / SEGMENT_BLOCKS;
        reserve.saturating_sub(self.reserve_used + space.discarding_segments())
    }

    pub fn is_active(&self) -> bool {
        !self.victims.is_empty()
    }

    pub fn is_copying(&self) -> bool {
        self.victims.last().is_some_and(|victim| victim.requests_in_flight > 0)
    }

    /// Whether there are segments to copy, and an allowance to do it with.
    pub fn has_work(&mut self, stats: &Stats, space: &Allocator, nodes: u64) -> bool {
        self.count_allowance(stats);
        self.allowance > 0
            && match self.phase {
                Phase::Ready => self.victims_wanted(space, nodes).is_some(),
                Phase::Copying { .. } => self.spare_segments(space) > 0,
                _ => false,
            }
    }

    /// Looks for the next victim, and starts to copy it with at most so many writes in flight. Only
    /// while there is work and no copying.
    pub fn step(&mut self, io: &mut Io, space: &mut Allocator, nodes: u64, most_writes: usize) {
        assert!(!self.is_copying(), "segments are copied one at a time");
        self.most_writes = most_writes;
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
        let Phase::Copying { wanted, mut least_free, mut unscanned } = self.phase else { return };
        let segments = space.segments();
        for _ in 0..unscanned.min(SCAN_SEGMENTS) {
            let segment = segments.start + self.scan_from;
            self.scan_from = (self.scan_from + 1) % segments.len();
            unscanned -= 1;
            if space.free_in(segment) >= least_free && space.fence_off(segment) {
                self.start_copy(io, space, segment);
                break;
            }
        }
        // Writers like the emptiest segments too, and may be in all of them. Fuller ones must do.
        if unscanned == 0 && least_free > LEAST_FREE {
            (least_free, unscanned) = ((least_free * 3 / 4).max(LEAST_FREE), segments.len());
        }
        self.phase = match self.victims.len() < wanted && unscanned > 0 {
            true => Phase::Copying { wanted, least_free, unscanned },
            false => Phase::Resting,
        };
    }

    /// Takes in one of the last victim's reads or writes, and sends the next.
    pub fn finish(&mut self, io: &mut Io, Finished { purpose, buffer, .. }: Finished) {
        let victim = self.victims.last_mut().expect("a victim is being copied");
        victim.requests_in_flight -= 1;
        if purpose == Purpose::ReadToMove {
            match self.first_reading.take() {
                _ if buffer.is_empty() => victim.failed = true,
                Some(first) => victim.failed = !victim.is_alike_in(&first, &buffer),
                None => {
                    (self.unsent, self.first_reading) = (victim.writes(&buffer), Some(buffer));
                    read_segment(io, victim.segment);
                    victim.requests_in_flight += 1;
                }
            }
        }
        let reads = usize::from(self.first_reading.is_some());
        while victim.requests_in_flight < self.most_writes + reads
            && let Some((address, buffer)) = self.unsent.pop()
        {
            io.write(Purpose::WriteMoved, 0, address, buffer);
            victim.requests_in_flight += 1;
        }
    }

    /// Tells of a new checkpoint, which sweeps if the round has enough to show or must end anyway.
    pub fn begin_checkpoint(&mut self, nodes: u64, must_end: bool) {
        let has_enough = self.victims.len() as u64 * NODES_PER_VICTIM >= nodes
            || 2 * self.borrowed() >= self.tuning.compaction_blocks;
        let has_begun = matches!(self.phase, Phase::Sweeping { .. } | Phase::Swept);
        if self.is_active() && !has_begun && (has_enough || must_end) {
            // It reads every node, however few of them it has to rewrite.
            self.allowance -= nodes as i64 * 100;
            self.phase = Phase::Sweeping { from: ALL_KEYS.start };
        }
    }

    pub fn has_swept(&self) -> bool {
        self.phase == Phase::Swept
    }

    pub fn end_checkpoint(&mut self) {
        if self.phase == Phase::Resting {
            (self.phase, self.reserve_used) = (Phase::Ready, self.victims.len() as u64);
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

    /// How many victims the round should have, if more are called for.
    fn victims_wanted(&self, space: &Allocator, nodes: u64) -> Option<u64> {
        let in_empty_segments = space.empty_segments() * SEGMENT_BLOCKS;
        if in_empty_segments >= self.tuning.free_run_blocks {
            return None;
        }
        // Each takes a segment's worth of holes: its own, and those that its blocks go to.
        let in_holes = (space.free() - in_empty_segments).div_ceil(SEGMENT_BLOCKS);
        let more = self.spare_segments(space).min(space.partial_segments(LEAST_FREE)).min(in_holes);
        let wanted = self.victims.len() as u64 + more;
        (more > 0 && wanted * NODES_PER_VICTIM >= nodes).then_some(wanted)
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
        read_segment(io, segment);
        self.by_segment.insert(segment, number);
        self.reserve_used += 1;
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

fn read_segment(io: &mut Io, segment: usize) {
    let first = segment as u64 * SEGMENT_BLOCKS;
    io.read(Purpose::ReadToMove, 0, first, Buffer::zeroed(SEGMENT_BLOCKS as usize));
}
