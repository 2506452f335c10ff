//! Which blocks of the data area are free.
//!
//! Invariant: a block becomes free only through [`Allocator::release_some`], which runs once the
//! checkpoint that dropped it is durable and every read that could know of it has finished.
//!
//! ```text
//! free ─allocate─▶ held ─claim─▶ referenced ─retire─▶ retired ─release─▶ free
//! ```
//!
//! A checkpoint saves only the referenced blocks: those that its index names. Replay holds the rest
//! again, so no crash can leak a block.

mod changes;
mod holes;
mod placement;
mod segment_set;
mod sparse_bits;
mod survey;

use std::ops::Range;

pub use changes::{BitmapChanges, Unsaved};
use holdfast_block::BLOCK_BYTES;
use holes::{EMPTY, Holes, Pool, class_that_fits, first_run, runs_of};
use placement::{Choice, Kept, STREAMS};
pub use placement::{LONG_BLOCKS, Stream};
use segment_set::SegmentSet;
use sparse_bits::SparseBits;
use survey::survey;

use crate::disk::layout::{Layout, SEGMENT_BLOCKS, WORDS_PER_PAGE};

const ALL_FREE: u32 = SEGMENT_BLOCKS as u32;
/// Damage comes in clusters, so a node's copies are kept an eighth of the drive apart if they can be.
const LEAST_SHARE_APART: usize = 8;

/// Some blocks of one segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Blocks {
    pub segment: usize,
    pub mask: u64,
}

impl Blocks {
    pub fn one(address: u64) -> Self {
        Self { segment: (address / SEGMENT_BLOCKS) as usize, mask: 1 << (address % SEGMENT_BLOCKS) }
    }

    /// Ascending.
    pub fn addresses(self) -> impl Iterator<Item = u64> {
        let mut mask = self.mask;
        std::iter::from_fn(move || {
            let bit = (mask != 0).then(|| mask.trailing_zeros())?;
            mask &= mask - 1;
            Some(self.segment as u64 * SEGMENT_BLOCKS + u64::from(bit))
        })
    }
}

/// Where a stream is writing.
#[derive(Clone, Copy, Default)]
struct Cursor {
    /// The holes that it chose in its segment, which is not listed in [`Holes`] meanwhile.
    filling: Option<Blocks>,
    /// The search for a segment goes round the drive, so each has had the longest time to empty.
    search_from: usize,
}

pub struct Allocator {
    /// One word for each segment of the drive. A bit is set unless the block is free.
    busy: Vec<u64>,
    held: SparseBits,
    retired: SparseBits,
    segments: Range<usize>,
    free: u64,
    /// How many segments have each number of free blocks.
    by_free: [u64; ALL_FREE as usize + 1],
    holes: Holes,
    kept: Kept,
    cursors: [Cursor; STREAMS],
    /// Empty segments that the drive has been told of, and those that it is being told of. The
    /// latter count as free, but are not listed in [`Holes`].
    discarded: SegmentSet,
    discarding: Range<usize>,
    emptied: u64,
    pub changes: BitmapChanges,
    /// Blocks on which the index and the bitmap were found to disagree.
    pub contradictions: u64,
}

impl Allocator {
    /// `referenced` has a word for every segment that the bitmap pages describe, as they have it.
    pub fn new(layout: &Layout, mut referenced: Vec<u64>, changes: BitmapChanges) -> Self {
        let segment_at = |address| (address / SEGMENT_BLOCKS) as usize;
        let segments = segment_at(layout.data.start)..segment_at(layout.data.end);
        let pages = layout.bitmap_pages.len();
        let (by_free, holes) = survey(&mut referenced, &changes, &segments);
        Self {
            busy: referenced,
            held: SparseBits::new(pages),
            retired: SparseBits::new(pages),
            kept: Kept::new(layout.data.end - layout.data.start),
            segments,
            free: (0..).zip(by_free).map(|(free, segments)| free * segments).sum(),
            by_free,
            holes,
            cursors: Default::default(),
            discarded: SegmentSet::new(pages * WORDS_PER_PAGE),
            discarding: 0..0,
            emptied: by_free[ALL_FREE as usize],
            changes,
            contradictions: 0,
        }
    }

    pub fn free(&self) -> u64 {
        self.free
    }

    pub fn segments(&self) -> Range<usize> {
        self.segments.clone()
    }

    pub fn empty_segments(&self) -> u64 {
        self.by_free[ALL_FREE as usize]
    }

    /// How many segments are neither empty nor have fewer than `free` free blocks.
    pub fn partial_segments(&self, free: u32) -> u64 {
        self.by_free[free as usize..ALL_FREE as usize].iter().sum()
    }

    /// The most free blocks that at least `count` partial segments have.
    pub fn free_in_emptiest(&self, count: u64) -> u32 {
        let mut seen = 0;
        let enough = |free: &u32| {
            seen += self.by_free[*free as usize];
            seen >= count
        };
        (1..ALL_FREE).rev().find(enough).unwrap_or(1)
    }

    pub fn free_in(&self, segment: usize) -> u32 {
        self.busy[segment].count_zeros()
    }

    /// Holds between one and `most` blocks. It takes holes if no segment is empty, so a write never
    /// waits for compaction.
    pub fn allocate(&mut self, stream: Stream, most: u64) -> Blocks {
        assert!(self.free > 0, "space was promised that does not exist");
        let Blocks { segment, mask: free } = self.blocks_for(stream, stream.wanted_run(most));
        let mut left = free;
        for _ in 0..most.min(SEGMENT_BLOCKS) {
            left &= left.wrapping_sub(1);
        }
        let blocks = Blocks { segment, mask: free & !left };
        self.hold(blocks);
        self.kept.count(stream, blocks.mask.count_ones().into());
        blocks
    }

    pub fn allocate_one(&mut self, stream: Stream) -> u64 {
        self.allocate(stream, 1).addresses().next().expect("an allocation is never empty")
    }

    /// Holds a block that the journal names. False if it is not free.
    pub fn allocate_at(&mut self, address: u64) -> bool {
        let block = Blocks::one(address);
        let is_free = self.busy.get(block.segment).is_some_and(|word| word & block.mask == 0);
        if is_free {
            self.hold(block);
        }
        is_free
    }

    /// Notes that the index now names a held block.
    pub fn claim(&mut self, address: u64) {
        let block = Blocks::one(address);
        assert!(self.held.remove(block) != 0, "block {address} was claimed without being held");
        self.changes.flip(block);
    }

    /// Notes that the index no longer names a referenced block, and holds it.
    pub fn unclaim(&mut self, block: Blocks) {
        assert!(self.is_referenced(block), "{block:?} was given up without being referenced");
        self.held.insert(block);
        self.changes.flip(block);
    }

    /// Gives up a referenced block.
    pub fn retire(&mut self, block: Blocks) {
        assert!(self.is_referenced(block), "{block:?} was retired without being referenced");
        self.retired.insert(block);
        self.changes.flip(block);
    }

    /// Gives up those of `blocks` that are held.
    pub fn retire_held(&mut self, blocks: Blocks) {
        let mask = self.held.remove(blocks);
        self.retired.insert(Blocks { mask, ..blocks });
    }

    pub fn is_referenced(&self, blocks: Blocks) -> bool {
        self.referenced(blocks.segment) & blocks.mask == blocks.mask
    }

    /// The blocks of a segment that the index names.
    pub fn referenced(&self, segment: usize) -> u64 {
        if !self.segments.contains(&segment) {
            return 0;
        }
        self.busy[segment] & !self.held.get(segment) & !self.retired.get(segment)
    }

    /// Holds all of a segment but its referenced blocks, so that nothing else is put there. Refuses
    /// one with held blocks, whose writes may be in flight. It also refuses one that has nothing to
    /// copy, or whose holes serve medium writes as they are.
    pub fn fence_off(&mut self, segment: usize) -> bool {
        if self.holes.pool_of(segment) == Pool::Medium
            || self.held.get(segment) != 0
            || self.referenced(segment) == 0
        {
            return false;
        }
        let retired = self.retired.remove(Blocks { segment, mask: u64::MAX });
        self.hold(Blocks { segment, mask: !self.busy[segment] | retired });
        true
    }

    /// Frees the retired blocks of about `segments` segments. True if there may be more.
    pub fn release_some(&mut self, segments: usize) -> bool {
        let mut done = 0;
        while done < segments
            && let Some(page) = self.retired.pop_page()
        {
            done += page.len();
            for Blocks { segment, mask } in page {
                self.set_busy(segment, self.busy[segment] & !mask);
            }
        }
        done >= segments
    }

    /// A page of the bitmap as a checkpoint saves it.
    pub fn encode_page(&self, page: u32) -> Vec<u8> {
        let first = page as usize * WORDS_PER_PAGE;
        let mut words = self.busy[first..first + WORDS_PER_PAGE].to_vec();
        for blocks in self.held.in_page(page).iter().chain(self.retired.in_page(page)) {
            words[blocks.segment - first] &= !blocks.mask;
        }
        let mut bytes = Vec::with_capacity(BLOCK_BYTES);
        bytes.extend(words.into_iter().flat_map(u64::to_le_bytes));
        bytes
    }

    /// The blocks of a segment that are not free.
    pub fn busy(&self, segment: usize) -> u64 {
        self.busy[segment]
    }

    /// How many times a segment has become empty, counting those that were at the start.
    pub fn emptied(&self) -> u64 {
        self.emptied
    }

    /// Whether a segment is empty, and the drive has yet to hear of that.
    pub fn needs_discard(&self, segment: usize) -> bool {
        self.busy[segment] == 0 && !self.discarded.contains(segment) && self.is_listed(segment)
    }

    /// Keeps every write out of these segments, until [`Self::end_discard`].
    pub fn begin_discard(&mut self, segments: Range<usize>) {
        assert!(self.discarding.is_empty(), "one discard runs at a time");
        for segment in segments.clone() {
            assert!(self.needs_discard(segment), "segment {segment} must not be discarded");
            self.discarded.set(segment, true);
        }
        segments.clone().for_each(|segment| self.holes.unlist(segment, !self.busy[segment]));
        self.discarding = segments;
    }

    pub fn end_discard(&mut self) {
        for segment in std::mem::take(&mut self.discarding) {
            self.holes.list(segment, !self.busy[segment]);
        }
    }

    pub fn discarding_segments(&self) -> u64 {
        self.discarding.len() as u64
    }

    fn hold(&mut self, blocks: Blocks) {
        self.set_busy(blocks.segment, self.busy[blocks.segment] | blocks.mask);
        self.held.insert(blocks);
    }

    fn set_busy(&mut self, segment: usize, word: u64) {
        let (before, after) = (self.free_in(segment), word.count_zeros());
        if self.is_listed(segment) {
            self.holes.unlist(segment, !self.busy[segment]);
            self.holes.list(segment, !word);
        }
        self.busy[segment] = word;
        self.discarded.set(segment, false);
        self.emptied += u64::from(word == 0);
        self.by_free[before as usize] -= 1;
        self.by_free[after as usize] += 1;
        self.free = self.free + u64::from(after) - u64::from(before);
    }

    /// Whether [`Holes`] offers the segment's free blocks to streams.
    fn is_listed(&self, segment: usize) -> bool {
        let fills_it = |cursor: &Cursor| cursor.filling.is_some_and(|it| it.segment == segment);
        !self.cursors.iter().any(fills_it) && !self.discarding.contains(&segment)
    }

    /// What is still free of the holes that a stream chose.
    fn left_to(&self, stream: Stream) -> Option<Blocks> {
        let Blocks { segment, mask } = self.cursors[stream as usize].filling?;
        Some(Blocks { segment, mask: mask & !self.busy[segment] }).filter(|left| left.mask != 0)
    }

    fn leave_segment(&mut self, stream: usize) {
        if let Some(Blocks { segment, .. }) = self.cursors[stream].filling.take() {
            self.holes.list(segment, !self.busy[segment]);
        }
    }

    fn listed_free(&self, segment: usize) -> u64 {
        if self.is_listed(segment) { !self.busy[segment] } else { 0 }
    }

    fn find(&self, from: usize, choice: &Choice) -> usize {
        self.holes.next(from, choice.pool, choice.classes.clone(), |at| self.listed_free(at))
    }

    /// Another segment and its kind, if `segment` is too near to where the stream's twin writes.
    fn away_from_twin(
        &self,
        stream: Stream,
        segment: usize,
        choice: &Choice,
    ) -> Option<(usize, Choice)> {
        let twin = self.cursors[stream.twin()? as usize].search_from;
        let is_near = |at: usize| at.abs_diff(twin) < self.segments.len() / LEAST_SHARE_APART;
        let opposite = (twin + self.segments.len() / 2) % self.segments.end;
        let others =
            [0..=EMPTY - 1, EMPTY..=EMPTY].map(|classes| Choice { pool: Pool::Common, classes });
        std::iter::once(choice.clone())
            .chain(others)
            .filter(|it| is_near(segment) && self.holes.count(it.pool, it.classes.clone()) > 0)
            .map(|it| (self.find(opposite, &it), it))
            .find(|(segment, _)| !is_near(*segment))
    }

    fn choose(&self, stream: Stream, run: u64) -> Option<Choice> {
        placement::choose(stream, run, &self.holes, self.kept.segments(self.free))
    }

    /// The blocks that a stream should fill next: a whole `run` of them if one is to be had.
    fn blocks_for(&mut self, stream: Stream, run: u64) -> Blocks {
        let with_run = |left: Blocks| match first_run(left.mask, run) {
            0 => None,
            mask => Some(if run > 1 { Blocks { mask, ..left } } else { left }),
        };
        let left = self.left_to(stream);
        if let Some(blocks) = left.and_then(with_run) {
            return blocks;
        }
        let is_better = |choice: Choice| *choice.classes.start() >= class_that_fits(run);
        left.filter(|_| !self.choose(stream, run).is_some_and(is_better)).unwrap_or_else(|| {
            let chosen = self.move_on(stream, run);
            with_run(chosen).unwrap_or(chosen)
        })
    }

    /// Gives a stream new holes to fill.
    fn move_on(&mut self, stream: Stream, run: u64) -> Blocks {
        self.leave_segment(stream as usize);
        let choice = self.choose(stream, run).unwrap_or_else(|| {
            (0..STREAMS).for_each(|other| self.leave_segment(other));
            self.choose(stream, run).expect("some block is free")
        });
        let segment = self.find(self.cursors[stream as usize].search_from, &choice);
        let (segment, choice) =
            self.away_from_twin(stream, segment, &choice).unwrap_or((segment, choice));
        let least = stream.least_class(*choice.classes.start());
        let chosen = Blocks { segment, mask: runs_of(!self.busy[segment], least) };
        self.holes.unlist(segment, !self.busy[segment]);
        self.holes.set_pool(segment, stream.pool_for(&choice));
        self.cursors[stream as usize] = Cursor { filling: Some(chosen), search_from: segment + 1 };
        chosen
    }
}
