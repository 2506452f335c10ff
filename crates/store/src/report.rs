//! What a store says about itself.
//!
//! Invariant: nothing in the store's behaviour depends on whether anyone asks.

use holdfast_block::{GroupId, ObjectKey};
use serde::Serialize;

/// Counts since the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Stats {
    /// Data blocks accepted from the caller.
    pub guest_blocks: u64,
    /// Those of them that came in writes of 128 KiB or more.
    pub large_write_blocks: u64,
    /// Those of them that have been sent to the drive.
    pub data_blocks: u64,
    pub journal_blocks: u64,
    pub map_blocks: u64,
    /// Pages and superblocks.
    pub checkpoint_blocks: u64,
    pub compaction_blocks: u64,
    /// Reads accepted from the caller.
    pub reads: u64,
    pub read_blocks: u64,
    pub write_requests: u64,
    pub barriers: u64,
    pub checkpoints: u64,
    pub journal_wraps: u64,
}

impl Stats {
    /// Every block written to the drive.
    pub fn device_blocks(&self) -> u64 {
        self.data_blocks + self.journal_blocks + self.background_blocks()
    }

    pub(crate) fn background_blocks(&self) -> u64 {
        self.map_blocks + self.checkpoint_blocks + self.compaction_blocks
    }
}

/// What the store is in the middle of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Activity {
    pub barrier: bool,
    pub checkpoint: bool,
    pub compaction: bool,
    /// Objects whose data compaction has moved, in a checkpoint that is not yet durable.
    pub objects_rewriting: u64,
    /// May count an object twice while changes to it are being folded.
    pub objects: u64,
    /// Whether journal blocks that are not yet durable reach across the end of the ring.
    pub journal_wrapping: bool,
}

/// The result of comparing every map with the free-space bitmap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Audit {
    pub objects: u64,
    pub data_blocks: u64,
    pub map_blocks: u64,
    /// Allocated blocks that nothing refers to, beyond what lost maps explain.
    pub leaked: u64,
    /// Allocated blocks that only a lost map can have referred to. A running store frees them
    /// once they could come to a thousandth of its data.
    pub stranded: u64,
    /// Blocks referred to more than once.
    pub doubly_used: u64,
    /// Blocks that are referred to, yet free.
    pub unallocated: u64,
    /// Copies of the checkpoint's pages that are wrong or unreadable. The other copy still serves.
    pub damaged_page_copies: u64,
    /// Objects with a lost block or map.
    pub damaged: Vec<(GroupId, ObjectKey)>,
}

impl Audit {
    /// Whether the store's own bookkeeping is right. Damage is the drive's doing and does not count.
    pub fn is_sound(&self) -> bool {
        self.leaked == 0 && self.doubly_used == 0 && self.unallocated == 0
    }

    pub fn is_intact(&self) -> bool {
        self.damaged.is_empty() && self.damaged_page_copies == 0
    }
}
