//! How much more the drive can take.
//!
//! Invariant: whatever has been accepted can be folded. Room is kept for the largest tree that all
//! accepted changes could make, twice over, so a checkpoint never runs out of space. Only accepting
//! a change takes room away.

use super::State;
use crate::disk::entry::{MAX_GROWTH_BYTES, MIN_DATA_BYTES};
use crate::disk::layout::Layout;
use crate::disk::rows::Usage;
use crate::index::Index;

/// Room is counted in these parts of a block, since an entry takes a fraction of one.
const PARTS: i64 = 1 << 16;

/// What a change takes.
#[derive(Clone, Copy)]
pub struct Cost {
    pub data_blocks: u64,
    /// The most that it can add to the tree's leaves.
    pub growth_bytes: u64,
}

pub struct Room {
    /// Left for data and its entries. Changes without data may take it below zero.
    parts: i64,
    parts_per_byte: i64,
    used: u64,
    /// The layout's, which takes several divisions to work out.
    pub capacity: u64,
    /// Rows that were removed count until a durable checkpoint has passed, as they would in a replay.
    pub volumes_left: u64,
}

impl Room {
    /// Only between checkpoints, when nothing is retired.
    pub fn measure(state: &State) -> Self {
        let (layout, nodes) = (&state.superblock.layout, state.index.tree.totals.nodes);
        let free = state.space.free() + state.compactor.borrowed();
        let for_shadows = state.superblock.blocks_for_shadows();
        let without_data = free + for_shadows + 2 * nodes;
        Self {
            parts: (blocks_to_spare(layout, &state.index, free) * PARTS as f64) as i64,
            parts_per_byte: (layout.index_blocks(1) * PARTS as f64).ceil() as i64,
            used: (layout.data.end - layout.data.start).saturating_sub(without_data),
            capacity: layout.capacity() - for_shadows,
            volumes_left: layout.max_metadata.saturating_sub(state.index.volumes.count()),
        }
    }

    /// After a checkpoint. Both the old count and the new are safe, and the new one can be a little
    /// lower where entries have divided each other on their way down, so the greater stands.
    pub fn measure_again(&mut self, state: &State) {
        let measured = Self::measure(state);
        *self = Self { parts: self.parts.max(measured.parts), ..measured };
    }

    pub fn used(&self) -> u64 {
        self.used
    }

    /// At worst each block is alone in its object and layer.
    pub fn writable(&self) -> u64 {
        (self.parts / self.parts_for_lone_blocks(1)).max(0) as u64
    }

    /// Whether writers may soon wait for the space that overwritten blocks still take.
    pub fn is_short(&self, state: &State) -> bool {
        // Callers promise room to their writers in advance, so they run short well above zero.
        let low_water = (self.capacity / 32).clamp(96, 112 << 10);
        let until_reclaimed = state.index.active.weight * 3 / 2;
        self.parts < self.parts_for_lone_blocks(low_water + until_reclaimed)
    }

    /// Promised data is never refused: the entries for any markers beside it come from the spares.
    pub fn fits(&self, state: &State, cost: Cost) -> bool {
        let may_use_spares = cost.data_blocks <= self.writable();
        let spares = if may_use_spares { state.superblock.layout.spare_blocks() as i64 } else { 0 };
        self.parts_for(cost) <= (self.parts + spares * PARTS).max(0)
    }

    pub fn take(&mut self, cost: Cost) {
        self.parts -= self.parts_for(cost);
        self.used += cost.data_blocks;
    }

    fn parts_for(&self, cost: Cost) -> i64 {
        cost.data_blocks as i64 * PARTS + cost.growth_bytes as i64 * self.parts_per_byte
    }

    fn parts_for_lone_blocks(&self, blocks: u64) -> i64 {
        self.parts_for(Cost { data_blocks: blocks, growth_bytes: blocks * MAX_GROWTH_BYTES as u64 })
    }
}

/// How many of the `free` blocks neither the index nor any reserve may need.
pub fn blocks_to_spare(layout: &Layout, index: &Index, free: u64) -> f64 {
    let nodes = index.tree.totals.nodes;
    let for_index = layout.index_blocks(most_leaf_bytes(layout, index)).max(4.0 * nodes as f64);
    let for_others = layout.reserved_blocks() as f64 + for_index;
    (free + 2 * nodes) as f64 - for_others
}

/// In blocks of dense data. Its leaves are taken to be as full as the drive's others.
pub fn taken_by(state: &State, usage: Usage) -> u64 {
    let (layout, totals) = (&state.superblock.layout, state.index.tree.totals);
    // A leaf counts as at least half full, and is joined to another below a quarter.
    let slack = totals.leaf_bytes as f64 / state.index.volumes.entry_bytes.max(1) as f64;
    let index_blocks =
        layout.index_blocks((usage.entry_bytes as f64 * slack.clamp(1.0, 2.0)) as u64);
    let dense_block = 1.0 + layout.index_blocks(MIN_DATA_BYTES as u64);
    (((usage.data_blocks as f64 + index_blocks) / dense_block) as u64).max(usage.data_blocks)
}

/// The most nodes that the tree can have once all that was accepted has reached the leaves.
pub fn most_nodes(state: &State) -> u64 {
    let layout = &state.superblock.layout;
    let most = layout.node_size.most_nodes(most_leaf_bytes(layout, &state.index));
    (most as u64).max(state.index.tree.totals.nodes)
}

fn most_leaf_bytes(layout: &Layout, index: &Index) -> u64 {
    let first_leaf = layout.node_size.half_leaf_bytes();
    let buffered = index.tree.totals.buffered * MAX_GROWTH_BYTES as u64;
    let unsettled = index.tails.growth_bytes();
    index.tree.totals.leaf_bytes.max(first_leaf) + buffered + index.active.growth_bytes + unsettled
}
