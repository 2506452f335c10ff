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

    pub fn blocks(&self) -> usize {
        self.0.len()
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
