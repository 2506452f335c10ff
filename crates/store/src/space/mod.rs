//! Which blocks of the data area are free.
//!
//! Invariant: a block becomes free only through [`Allocator::release_some`], which runs once the
//! checkpoint that dropped it is durable and every read that could know of it has finished.
//!
//! ```text
//! free ─allocate─▶ held ─claim─▶ referenced ─retire─▶ retired ─release─▶ free
//! ```
//!
//! A checkpoint saves only the referenced blocks: those that its maps name. Replay holds the rest
//! again, so no crash can leak a block.

mod sparse_bits;

use holdfast_block::BLOCK_BYTES;
use sparse_bits::SparseBits;

use crate::disk::layout::{Layout, SEGMENT_BLOCKS, WORDS_PER_PAGE};
use crate::index::PageSet;

const ALL_FREE: u32 = SEGMENT_BLOCKS as u32;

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

/// Blocks that die at different ages go to different segments, so that segments empty by
/// themselves.
#[derive(Clone, Copy)]
pub enum Stream {
    Guest,
    Maps,
    Moved,
}

pub struct Allocator {
    /// One word for each segment of the drive. A bit is set unless the block is free.
    busy: Vec<u64>,
    held: SparseBits,
    retired: SparseBits,
    segments: std::ops::Range<usize>,
    free: u64,
    /// How many segments have each number of free blocks.
    by_free: [u64; ALL_FREE as usize + 1],
    /// For each bitmap page, no segment in it has more free blocks than this.
    emptiest: Vec<u8>,
    /// The segment that each stream is filling.
    filling: [usize; 3],
    /// The search for a segment goes round the drive, so each has had the longest time to empty.
    search_from: usize,
    /// Bitmap pages whose referenced blocks have changed.
    pub dirty: PageSet,
    /// Blocks that a map named although they were not allocated.
    pub contradictions: u64,
}

impl Allocator {
    /// `referenced` has a word for every segment that the bitmap pages describe.
    pub fn new(layout: &Layout, mut referenced: Vec<u64>) -> Self {
        let segment_at = |address| (address / SEGMENT_BLOCKS) as usize;
        let segments = segment_at(layout.data.start)..segment_at(layout.data.end);
        referenced[..segments.start].fill(u64::MAX);
        referenced[segments.end..].fill(u64::MAX);
        let mut by_free = [0; _];
        for word in &referenced[segments.clone()] {
            by_free[word.count_zeros() as usize] += 1;
        }
        let pages = layout.bitmap_pages.len();
        Self {
            busy: referenced,
            held: SparseBits::new(pages),
            retired: SparseBits::new(pages),
            search_from: segments.start,
            segments,
            free: (0..).zip(by_free).map(|(free, segments)| free * segments).sum(),
            by_free,
            emptiest: vec![ALL_FREE as u8; pages],
            filling: [0; _],
            dirty: PageSet::default(),
            contradictions: 0,
        }
    }

    pub fn free(&self) -> u64 {
        self.free
    }

    pub fn segments(&self) -> std::ops::Range<usize> {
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
        let mut segment = self.filling[stream as usize];
        if self.busy[segment] == u64::MAX {
            segment = self.find_segment();
            self.filling[stream as usize] = segment;
        }
        let free = !self.busy[segment];
        let mut left = free;
        for _ in 0..most.min(SEGMENT_BLOCKS) {
            left &= left.wrapping_sub(1);
        }
        let blocks = Blocks { segment, mask: free & !left };
        self.hold(blocks);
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

    /// Notes that a map now names a held block.
    pub fn claim(&mut self, address: u64) {
        let block = Blocks::one(address);
        assert!(self.held.remove(block) != 0, "block {address} was claimed without being held");
        self.dirty.insert((block.segment / WORDS_PER_PAGE) as u32);
    }

    /// Notes that no map names these blocks any longer, and holds them.
    pub fn unclaim(&mut self, blocks: Blocks) {
        self.held.insert(blocks);
        self.dirty.insert((blocks.segment / WORDS_PER_PAGE) as u32);
    }

    /// Gives up a referenced block.
    pub fn retire(&mut self, block: Blocks) {
        self.retired.insert(block);
        self.dirty.insert((block.segment / WORDS_PER_PAGE) as u32);
    }

    /// Gives up those of `blocks` that are held.
    pub fn retire_held(&mut self, blocks: Blocks) {
        let mask = self.held.remove(blocks);
        self.retired.insert(Blocks { mask, ..blocks });
    }

    /// The blocks of a segment that maps name.
    pub fn referenced(&self, segment: usize) -> u64 {
        if !self.segments.contains(&segment) {
            return 0;
        }
        self.busy[segment] & !self.held.get(segment) & !self.retired.get(segment)
    }

    /// Holds all of a segment but its referenced blocks, so that nothing else is put there. Refuses
    /// one with held blocks, whose writes may be in flight.
    pub fn fence_off(&mut self, segment: usize) -> bool {
        if self.held.get(segment) != 0 {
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

    fn hold(&mut self, blocks: Blocks) {
        self.set_busy(blocks.segment, self.busy[blocks.segment] | blocks.mask);
        self.held.insert(blocks);
    }

    fn set_busy(&mut self, segment: usize, word: u64) {
        let (before, after) = (self.free_in(segment), word.count_zeros());
        self.busy[segment] = word;
        self.by_free[before as usize] -= 1;
        self.by_free[after as usize] += 1;
        self.free = self.free + u64::from(after) - u64::from(before);
        let emptiest = &mut self.emptiest[segment / WORDS_PER_PAGE];
        *emptiest = (*emptiest).max(after as u8);
    }

    /// The next empty segment, or else the next of the emptiest thirty-second of the drive.
    fn find_segment(&mut self) -> usize {
        let least_free = match self.empty_segments() {
            0 => self.free_in_emptiest((self.segments.len() as u64).div_ceil(32)),
            _ => ALL_FREE,
        };
        loop {
            let page = self.search_from / WORDS_PER_PAGE;
            let (start, end) = (page * WORDS_PER_PAGE, (page + 1) * WORDS_PER_PAGE);
            if u32::from(self.emptiest[page]) >= least_free {
                let found = (self.search_from..end).find(|at| self.free_in(*at) >= least_free);
                if let Some(segment) = found {
                    self.search_from = (segment + 1) % self.busy.len();
                    return segment;
                }
                if self.search_from == start {
                    self.emptiest[page] = least_free as u8 - 1;
                }
            }
            self.search_from = end % self.busy.len();
        }
    }
}
