//! The **spill**: the tails for which a checkpoint found too few free rows, as a chain of blocks in
//! the data area.
//!
//! Invariant: like a node, each block has two copies, and whatever points to it holds its checksum.

use holdfast_block::BLOCK_BYTES;

use super::append;
use super::node::NodeRef;

/// The rest of a block is enough for the pointer to the next, and for the length of its part.
pub const PART_BYTES: usize = BLOCK_BYTES - 24;

pub fn encode(next: Option<NodeRef>, part: &[u8]) -> Vec<u8> {
    let mut block = Vec::with_capacity(BLOCK_BYTES);
    append(&(next, part), &mut block);
    assert!(block.len() <= BLOCK_BYTES, "a part of the spill fits a block");
    block.resize(BLOCK_BYTES, 0);
    block
}

pub fn decode(block: &[u8]) -> Option<(Option<NodeRef>, &[u8])> {
    Some(super::take(block)?.0)
}
