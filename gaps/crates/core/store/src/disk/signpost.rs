//! The last block of a drive that has grown since its format. It says where the store ends, and so where
//! the spare superblocks are.
//!
//! Invariant: it only says where to look. It is no superblock, so no release takes it for one.

use holdfast_block::{BLOCK_BYTES, ChecksumKey};

use super::layout::MIN_BLOCKS;

pub fn encode(store_blocks: u64) -> [u8; BLOCK_BYTES] {
    let mut block = [0; BLOCK_BYTES];
    block[..8].copy_from_slice(b"HFENDSAT");
    block[8..16].copy_from_slice(&store_blocks.to_le_bytes());
    let checksum = ChecksumKey::new([0; 32]).of_bytes(&block[..16]).0;
    block[16..24].copy_from_slice(&checksum.to_le_bytes());
    block
}

pub fn decode(block: &[u8]) -> Option<u64> {
    let store_blocks = u64::from_le_bytes(*block.as_chunks().0.get(1)?);
    (store_blocks >= MIN_BLOCKS && block == encode(store_blocks)).then_some(store_blocks)
}
