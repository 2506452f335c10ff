//! Invariant: a [`Buffer`] is a whole number of blocks, aligned as O_DIRECT requires.

use std::ops::{Deref, DerefMut};

use holdfast_block::BLOCK_BYTES;
use zerocopy::{FromBytes, Immutable, IntoBytes};

#[derive(Clone, FromBytes, IntoBytes, Immutable)]
#[repr(C, align(4096))]
struct Page([u8; BLOCK_BYTES]);

/// Memory for one drive request. The drive owns it from submission to completion.
#[derive(Clone, Default)]
pub struct Buffer(Vec<Page>);

impl Buffer {
    pub fn zeroed(blocks: usize) -> Self {
        Self(vec![Page([0; BLOCK_BYTES]); blocks])
    }

    /// Empty, with room to grow to `blocks` without moving.
    pub fn with_capacity(blocks: usize) -> Self {
        Self(Vec::with_capacity(blocks))
    }

    /// A copy of `bytes`, padded with zeros to a whole block.
    pub fn copy_of(bytes: &[u8]) -> Self {
        let mut buffer = Self::with_capacity(bytes.len().div_ceil(BLOCK_BYTES));
        buffer.append(bytes);
        buffer
    }

    /// Adds a copy of `bytes`, padded with zeros to a whole block. Nothing is written twice.
    pub fn append(&mut self, bytes: &[u8]) {
        let (whole, rest) = bytes.as_chunks::<BLOCK_BYTES>();
        self.0.extend(whole.iter().map(|block| Page(*block)));
        if !rest.is_empty() {
            let mut last = Page([0; BLOCK_BYTES]);
            last.0[..rest.len()].copy_from_slice(rest);
            self.0.push(last);
        }
    }

    /// Keeps the memory for reuse. Only blocks that are added get zeroed.
    pub fn resize(&mut self, blocks: usize) {
        self.0.resize_with(blocks, || Page([0; BLOCK_BYTES]));
    }

    pub fn blocks(&self) -> usize {
        self.0.len()
    }

    pub fn capacity(&self) -> usize {
        self.0.capacity()
    }

    pub fn block(&self, index: usize) -> &[u8; BLOCK_BYTES] {
        &self.0[index].0
    }

    pub fn block_mut(&mut self, index: usize) -> &mut [u8; BLOCK_BYTES] {
        &mut self.0[index].0
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.0.as_mut_bytes()
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl std::fmt::Debug for Buffer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Buffer({} blocks)", self.blocks())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_is_whole_aligned_blocks() {
        let mut buffer = Buffer::copy_of(&[7; BLOCK_BYTES + 1]);
        assert_eq!(format!("{buffer:?}"), "Buffer(2 blocks)");
        assert!(buffer.as_ptr().addr().is_multiple_of(BLOCK_BYTES));
        assert_eq!(buffer.block(1)[..2], [7, 0]);
        buffer.block_mut(1)[1] = 9;
        assert_eq!(buffer.as_ref()[BLOCK_BYTES..][..3], [7, 9, 0]);
        buffer.resize(1);
        buffer.resize(3);
        assert_eq!((buffer.blocks(), buffer.block(0)[0], buffer.block(1)[0]), (3, 7, 0));
        assert!(Buffer::with_capacity(5).capacity() >= 5);
    }
}
