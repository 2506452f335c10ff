//! Invariant: a [`Buffer`] is a whole number of blocks, aligned as O_DIRECT requires.

use std::cell::RefCell;
use std::mem;
use std::ops::{Deref, DerefMut};

use holdfast_block::BLOCK_BYTES;
use zerocopy::{FromBytes, Immutable, IntoBytes};

#[derive(Clone, FromBytes, IntoBytes, Immutable)]
#[repr(C, align(4096))]
struct Page([u8; BLOCK_BYTES]);

/// Memory for one drive request. The drive owns it from submission to completion.
#[derive(Clone, Default)]
pub struct Buffer(Vec<Page>);

/// Enough for the lone writes that a thread's drives have under way.
const MOST_SPARE: usize = 64;

thread_local! {
    /// Empty, each with room for one block, as a commit needs three times on each drive. Allocators are
    /// slow to align memory, and the last that was freed is still in the cache.
    static SPARE: RefCell<Vec<Vec<Page>>> = const { RefCell::new(Vec::new()) };
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if self.0.capacity() == 1 {
            self.0.clear();
            // It fails only as the thread ends.
            _ = SPARE.try_with(|spare| {
                let mut spare = spare.borrow_mut();
                if spare.len() < MOST_SPARE {
                    spare.push(mem::take(&mut self.0));
                }
            });
        }
    }
}

impl Buffer {
    pub fn zeroed(blocks: usize) -> Self {
        let mut buffer = Self::with_capacity(blocks);
        buffer.resize(blocks);
        buffer
    }

    /// Empty, with room to grow to `blocks` without moving.
    pub fn with_capacity(blocks: usize) -> Self {
        let spare = (blocks == 1).then(|| SPARE.with_borrow_mut(Vec::pop)).flatten();
        Self(spare.unwrap_or_else(|| Vec::with_capacity(blocks)))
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
        self.append_blocks(whole);
        if !rest.is_empty() {
            let last = self.blocks();
            self.resize(last + 1);
            self.block_mut(last)[..rest.len()].copy_from_slice(rest);
        }
    }

    /// In one copy. Pushing a page would first copy it to an aligned place on the stack.
    #[allow(unsafe_code)]
    fn append_blocks(&mut self, blocks: &[[u8; BLOCK_BYTES]]) {
        self.0.reserve(blocks.len());
        let end = self.0.spare_capacity_mut().as_mut_ptr().cast::<[u8; BLOCK_BYTES]>();
        // SAFETY: the room has just been reserved, `blocks` cannot lie in it, and any bytes are a page.
        unsafe {
            end.copy_from_nonoverlapping(blocks.as_ptr(), blocks.len());
            self.0.set_len(self.0.len() + blocks.len());
        }
    }

    /// Keeps the memory for reuse. Only blocks that are added get zeroed.
    pub fn resize(&mut self, blocks: usize) {
        self.0.truncate(blocks);
        self.0.reserve(blocks - self.blocks());
        while self.blocks() < blocks {
            self.append_blocks(&[[0; BLOCK_BYTES]]);
        }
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

    #[test]
    fn a_block_that_is_used_again_shows_nothing_of_its_past() {
        let place = Buffer::copy_of(&[7; BLOCK_BYTES]).as_ptr();
        let again = Buffer::copy_of(&[9]);
        assert_eq!((again.as_ptr(), &again[..2], again[BLOCK_BYTES - 1]), (place, &[9, 0][..], 0));
        drop(again);
        assert_eq!(Buffer::zeroed(1)[..], [0; BLOCK_BYTES]);
        drop(vec![Buffer::zeroed(1); 2 * MOST_SPARE]);
        assert_eq!(SPARE.with_borrow(Vec::len), MOST_SPARE);
    }
}
