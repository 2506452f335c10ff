//! Invariant: an [`Image`] never changes because a clone of it did, and blocks of zeros take no
//! memory.

use std::sync::Arc;

use holdfast_block::BLOCK_BYTES;
use rustc_hash::FxHashMap;

pub(super) type BlockBytes = [u8; BLOCK_BYTES];

static ZEROS: BlockBytes = [0; BLOCK_BYTES];
const CHUNK_BLOCKS: u64 = 32;

/// One block's contents, shared between images.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Page(Option<Arc<BlockBytes>>);

impl Page {
    pub(super) fn new(bytes: &BlockBytes) -> Self {
        let copy = || Arc::<[u8]>::from(&bytes[..]).try_into().expect("one block long");
        Self((*bytes != ZEROS).then(copy))
    }

    pub(super) fn bytes(&self) -> &BlockBytes {
        self.0.as_deref().unwrap_or(&ZEROS)
    }
}

/// The contents of a whole drive, of any size. A clone shares all of its data.
#[derive(Clone)]
pub struct Image {
    blocks: u64,
    chunks: FxHashMap<u64, Arc<[Page; CHUNK_BLOCKS as usize]>>,
}

impl Image {
    pub fn blank(blocks: u64) -> Self {
        Self { blocks, chunks: FxHashMap::default() }
    }

    pub fn blocks(&self) -> u64 {
        self.blocks
    }

    pub fn block(&self, block: u64) -> &[u8; BLOCK_BYTES] {
        self.slot(block).map_or(&ZEROS, Page::bytes)
    }

    pub fn set_block(&mut self, block: u64, bytes: &[u8; BLOCK_BYTES]) {
        self.replace(block, Page::new(bytes));
    }

    /// The blocks that hold anything but zeros, ascending.
    pub fn written(&self) -> Vec<u64> {
        let mut written = Vec::new();
        for (chunk, pages) in &self.chunks {
            let numbered = (chunk * CHUNK_BLOCKS..).zip(pages.iter());
            written.extend(numbered.filter(|(_, page)| page.0.is_some()).map(|(block, _)| block));
        }
        written.sort_unstable();
        written
    }

    pub(super) fn page(&self, block: u64) -> Page {
        self.slot(block).cloned().unwrap_or_default()
    }

    /// Returns what was there.
    pub(super) fn replace(&mut self, block: u64, page: Page) -> Page {
        assert!(block < self.blocks);
        if page.0.is_none() && self.slot(block).is_none() {
            return page;
        }
        let chunk = Arc::make_mut(self.chunks.entry(block / CHUNK_BLOCKS).or_default());
        std::mem::replace(&mut chunk[(block % CHUNK_BLOCKS) as usize], page)
    }

    fn slot(&self, block: u64) -> Option<&Page> {
        Some(&self.chunks.get(&(block / CHUNK_BLOCKS))?[(block % CHUNK_BLOCKS) as usize])
    }
}

impl PartialEq for Image {
    fn eq(&self, other: &Self) -> bool {
        let written = self.written();
        self.blocks == other.blocks
            && written == other.written()
            && written.iter().all(|&block| self.slot(block) == other.slot(block))
    }
}

impl std::fmt::Debug for Image {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Image({} of {} blocks written)", self.written().len(), self.blocks)
    }
}
