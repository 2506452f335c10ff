//! Where things are on a drive.
//!
//! Invariant: the layout is a function of the drive's size and its [`Tuning`] alone, and its regions
//! do not overlap. Changing that function changes the format.
//!
//! ```text
//! superblocks | pages, copy 0 | journal ring | data area | pages, copy 1 | superblocks
//! ```

use std::ops::Range;

use holdfast_block::BLOCK_BYTES;
use serde::Serialize;

use super::map::MAP_SLOTS;
use super::rows::{NoteRow, ObjectRow, Row};
use crate::OpenError;

/// The unit of compaction: the blocks that one word of the bitmap describes.
pub const SEGMENT_BLOCKS: u64 = 64;
pub const WORDS_PER_PAGE: usize = BLOCK_BYTES / 8;
/// Superblock slots at each end of the drive.
pub const SUPERBLOCK_SLOTS: u64 = 2;
/// 4 MiB.
pub const MIN_BLOCKS: u64 = 1024;
/// 256 TiB. It keeps page numbers within 32 bits, and addresses within 40.
const MAX_BLOCKS: u64 = 1 << 36;
/// Below 64 MiB a drive serves tests, which want to see all background work all the time.
const TEST_DRIVE_BLOCKS: u64 = 16 << 10;

/// Sizes that the format chooses and records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Tuning {
    pub journal_blocks: u64,
    /// A checkpoint starts once this many blocks have changed.
    pub checkpoint_blocks: u64,
    /// Space that only compaction may use. It bounds what one round takes on.
    pub compaction_blocks: u64,
    /// Compaction runs while wholly free segments hold fewer blocks than this.
    pub free_run_blocks: u64,
    /// Compaction runs only while all background writes stay within this share of guests' writes.
    pub compaction_allowance_percent: u64,
}

impl Tuning {
    pub fn for_drive(blocks: u64) -> Self {
        let checkpoint_blocks = (blocks / 50).clamp(32, (512 << 10) + blocks / 16384);
        let compaction_segments = (blocks / 20 / SEGMENT_BLOCKS).clamp(2, 1 << 20);
        let compaction_blocks = compaction_segments * SEGMENT_BLOCKS;
        Self {
            // The upper bound keeps replay within the start budget.
            journal_blocks: (blocks / 64).clamp(48, 256 << 10),
            checkpoint_blocks,
            compaction_blocks,
            free_run_blocks: 3 * compaction_blocks + checkpoint_blocks,
            compaction_allowance_percent: if blocks < TEST_DRIVE_BLOCKS { 1000 } else { 220 },
        }
    }
}

/// The regions of one drive and the limits that follow from them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Layout {
    pub blocks: u64,
    pub tuning: Tuning,
    pub journal: Range<u64>,
    /// Whole segments.
    pub data: Range<u64>,
    /// The directory is held in memory, and this keeps it within the RAM budget.
    pub max_objects: u64,
    /// Notes and heads together.
    pub max_notes: u64,
    pub(crate) bitmap_pages: Range<u32>,
    pub(crate) object_pages: Range<u32>,
    pub(crate) note_pages: Range<u32>,
    /// The page tree from the bottom up: the three kinds above, then index pages, then the root.
    pub(crate) levels: Vec<Range<u32>>,
}

impl Layout {
    pub(crate) fn new(blocks: u64, tuning: Tuning) -> Result<Self, OpenError> {
        let too_small = |needed| OpenError::TooSmall { found: blocks, needed };
        if blocks < MIN_BLOCKS {
            return Err(too_small(MIN_BLOCKS));
        }
        let reserves = tuning.journal_blocks.saturating_add(tuning.compaction_blocks);
        let sensible = blocks <= MAX_BLOCKS
            && reserves <= blocks
            && tuning.journal_blocks >= 4
            && (1..=blocks).contains(&tuning.checkpoint_blocks)
            && tuning.compaction_allowance_percent <= 1 << 20;
        if !sensible {
            return Err(OpenError::Unsupported { blocks });
        }

        let fewest_rows = (blocks / 4).min(2560);
        let max_objects = (blocks / 16).clamp(fewest_rows, (512 << 10) + blocks / 256);
        let max_notes = (blocks / 8).clamp(fewest_rows, (blocks / 32).clamp(72 << 10, 256 << 10));
        let after = |previous: &Range<u32>, count: u64| previous.end..previous.end + count as u32;
        let bitmap_pages = 0..blocks.div_ceil(BLOCK_BYTES as u64 * 8) as u32;
        let object_pages = after(&bitmap_pages, ObjectRow::pages_for(max_objects));
        let note_pages = after(&object_pages, NoteRow::pages_for(max_notes));
        let mut level = 0..note_pages.end;
        let mut levels = vec![level.clone()];
        while level.len() > 1 {
            level = after(&level, level.len().div_ceil(WORDS_PER_PAGE) as u64);
            levels.push(level.clone());
        }

        let edge = SUPERBLOCK_SLOTS + 2 * u64::from(level.end);
        let journal = edge..edge + tuning.journal_blocks;
        let data_end = blocks.saturating_sub(edge) / SEGMENT_BLOCKS * SEGMENT_BLOCKS;
        let data = journal.end.next_multiple_of(SEGMENT_BLOCKS)..data_end;
        let layout = Self {
            blocks,
            tuning,
            journal,
            data,
            max_objects,
            max_notes,
            bitmap_pages,
            object_pages,
            note_pages,
            levels,
        };
        let least_end = layout.data.start + layout.reserved_blocks() + SEGMENT_BLOCKS;
        if data_end < least_end {
            return Err(too_small(blocks + least_end - data_end));
        }
        Ok(layout)
    }

    /// The data that an empty store can take. Each map is counted twice: a checkpoint writes its
    /// new copy before the old one is free.
    pub fn capacity(&self) -> u64 {
        let room = self.data.end - self.data.start - self.reserved_blocks();
        room * MAP_SLOTS as u64 / (MAP_SLOTS as u64 + 2)
    }

    pub(crate) fn reserved_blocks(&self) -> u64 {
        self.tuning.compaction_blocks + self.spare_blocks()
    }

    /// Blocks that only changes without data may use, for their maps.
    pub(crate) fn spare_blocks(&self) -> u64 {
        (self.blocks / 256).clamp(32, 64 << 10)
    }

    /// What large writes need in order to live on the segments that they free: those that one
    /// checkpoint is freeing, and those that fill meanwhile.
    pub(crate) fn kept_segments(&self) -> u64 {
        2 * self.tuning.checkpoint_blocks / SEGMENT_BLOCKS
    }

    pub(crate) fn serves_tests(&self) -> bool {
        self.blocks < TEST_DRIVE_BLOCKS
    }

    /// Directory rows that only changes without data may use.
    pub(crate) fn spare_objects(&self) -> u64 {
        (self.max_objects / 8).min(64 << 10)
    }

    /// Enough for every map of a dense drive, up to 64 MiB.
    pub(crate) fn cached_maps(&self) -> usize {
        (self.blocks / 100).min(16 << 10) as usize
    }

    pub(crate) fn pages(&self) -> u32 {
        self.levels.last().expect("the tree has a root").end
    }

    /// A page has two copies, at opposite ends of the drive, and each copy has two sides that
    /// checkpoints write in turn.
    pub(crate) fn page_address(&self, copy: u64, side: u64, page: u32) -> u64 {
        let pages = u64::from(self.pages());
        let base = match copy {
            0 => SUPERBLOCK_SLOTS,
            _ => self.blocks - SUPERBLOCK_SLOTS - 2 * pages,
        };
        base + side * pages + u64::from(page)
    }

    pub(crate) fn journal_address(&self, sequence: u64) -> u64 {
        self.journal.start + sequence % self.tuning.journal_blocks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn regions_stay_apart_from_the_smallest_drive_to_the_largest() {
        for blocks in (10..=36).flat_map(|power| [1u64 << power, (1 << power) + 77]) {
            let blocks = blocks.min(MAX_BLOCKS);
            let layout = Layout::new(blocks, Tuning::for_drive(blocks)).unwrap();
            let last_page = layout.pages() - 1;
            assert!(layout.page_address(0, 1, last_page) < layout.journal.start);
            assert!(layout.journal.end <= layout.data.start);
            assert!(layout.data.end <= layout.page_address(1, 0, 0));
            assert!(layout.page_address(1, 1, last_page) < blocks - SUPERBLOCK_SLOTS);
            let least_percent = if blocks >= 512 << 10 { 87 } else { 55 };
            assert!(layout.capacity() * 100 >= blocks * least_percent, "{layout:?}");
        }
    }
}
