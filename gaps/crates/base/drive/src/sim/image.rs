//! Invariant: an [`Image`] never changes because a clone of it did, and runs of zeros take no
//! memory.

use std::sync::{Arc, OnceLock};

use holdfast_block::BLOCK_BYTES;
use rustc_hash::FxHashMap;

pub(super) type BlockBytes = [u8; BLOCK_BYTES];

static ZEROS: BlockBytes = [0; BLOCK_BYTES];
const CHUNK_BLOCKS: u64 = 32;
const PIECE_BYTES: usize = BLOCK_BYTES / u64::BITS as usize;

/// One block's contents, shared between images.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Page(Option<Arc<Packed>>);

/// A block without its runs of zeros. Most of what a simulated fleet writes is journal blocks that
/// hold one short entry each.
struct Packed {
    /// A bit for each piece of the block that is not all zeros.
    present: u64,
    pieces: Box<[[u8; PIECE_BYTES]]>,
    /// Made only if someone borrows the whole block.
    unpacked: OnceLock<Box<BlockBytes>>,
}

impl PartialEq for Packed {
    fn eq(&self, other: &Self) -> bool {
        (self.present, &self.pieces) == (other.present, &other.pieces)
    }
}

impl Eq for Packed {}

fn positions(present: u64) -> impl Iterator<Item = usize> {
    (0..u64::BITS as usize).filter(move |position| present >> position & 1 == 1)
}

impl Page {
    pub(super) fn new(bytes: &BlockBytes) -> Self {
        let all = bytes.as_chunks::<PIECE_BYTES>().0;
        let present =
            all.iter().rfold(0, |bits, piece| bits << 1 | u64::from(*piece != [0; PIECE_BYTES]));
        Self((present != 0).then(|| {
            let mut pieces = Vec::with_capacity(present.count_ones() as usize);
            pieces.extend(positions(present).map(|position| all[position]));
            Arc::new(Packed { present, pieces: pieces.into(), unpacked: OnceLock::new() })
        }))
    }

    pub(super) fn copy_to(&self, bytes: &mut BlockBytes) {
        bytes.fill(0);
        let (Some(packed), all) = (&self.0, bytes.as_chunks_mut().0) else { return };
        positions(packed.present).zip(&packed.pieces).for_each(|(at, piece)| all[at] = *piece);
    }

    pub(super) fn bytes(&self) -> &BlockBytes {
        let Some(packed) = &self.0 else { return &ZEROS };
        let unpack = || {
            let mut bytes = Box::new(ZEROS);
            self.copy_to(&mut bytes);
            bytes
        };
        packed
            .pieces
            .as_flattened()
            .try_into()
            .unwrap_or_else(|_| &**packed.unpacked.get_or_init(unpack))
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
