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
    /// Those of them that have been sent to the drive.
    pub data_blocks: u64,
    /// Requests that medium and large writes would not have needed if they had found long runs.
    pub extra_medium_pieces: u64,
    pub extra_large_pieces: u64,
    pub journal_blocks: u64,
    /// Shadows too.
    pub seal_blocks: u64,
    pub index_blocks: u64,
    /// Pages and superblocks.
    pub checkpoint_blocks: u64,
    pub compaction_blocks: u64,
    pub discarded_blocks: u64,
    /// Reads accepted from the caller.
    pub reads: u64,
    pub read_blocks: u64,
    pub read_requests: u64,
    pub write_requests: u64,
    pub barriers: u64,
    pub checkpoints: u64,
    pub journal_wraps: u64,
    pub node_splits: u64,
    pub node_merges: u64,
}

impl Stats {
    /// Every block written to the drive.
    pub fn device_blocks(&self) -> u64 {
        self.data_blocks + self.journal_blocks + self.seal_blocks + self.background_blocks()
    }

    pub(crate) fn background_blocks(&self) -> u64 {
        self.index_blocks + self.checkpoint_blocks + self.compaction_blocks
    }
}

/// What the store is in the middle of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Activity {
    pub barrier: bool,
    pub checkpoint: bool,
    pub compaction: bool,
    pub discard: bool,
    /// Objects whose data compaction has moved, in a checkpoint that is not yet durable.
    pub objects_rewriting: u64,
    /// An estimate. It counts an object twice while changes to it wait for a checkpoint.
    pub objects: u64,
    pub reading_index: bool,
    pub writing_index: bool,
    pub index_nodes: u64,
    pub index_levels: u8,
    /// Whether journal blocks that are not yet durable reach across the end of the ring.
    pub journal_wrapping: bool,
}

/// The result of comparing the whole index with the free-space bitmap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Audit {
    pub objects: u64,
    pub data_blocks: u64,
    /// Data that has been overwritten, by entries that have yet to meet it in the index.
    pub replaced_blocks: u64,
    pub index_blocks: u64,
    /// Allocated blocks that nothing refers to.
    pub leaked: u64,
    /// Saved sums, of the index or of one volume, that differ from what the index holds.
    pub wrong_sums: u64,
    /// Blocks referred to more than once.
    pub doubly_used: u64,
    /// Blocks that are referred to, yet free.
    pub unallocated: u64,
    /// Copies of pages and index nodes that are wrong or unreadable. The other copy still serves.
    pub damaged_copies: u64,
    /// Index nodes of which both copies are bad. The store fails when it needs one.
    pub lost_nodes: u64,
    /// Objects with a lost block.
    pub damaged: Vec<(GroupId, ObjectKey)>,
}

impl Audit {
    /// Whether the store's own bookkeeping is right. Damage is the drive's doing and does not count.
    pub fn is_sound(&self) -> bool {
        self.leaked == 0 && self.doubly_used == 0 && self.unallocated == 0 && self.wrong_sums == 0
    }

    pub fn is_intact(&self) -> bool {
        self.damaged.is_empty() && self.damaged_copies == 0 && self.lost_nodes == 0
    }
}
