//! The tree of checksums over the pages that a checkpoint saves.
//!
//! Invariant: a checkpoint writes each page at most once, to the side that the last durable
//! checkpoint does not use. Until a superblock names the new pages, the old tree is whole.

use holdfast_block::{BLOCK_BYTES, ChecksumKey};

use super::PageSet;
use crate::disk::layout::{Layout, WORDS_PER_PAGE};

/// A page's checksum, with its side in the lowest bit. Zero for a page that holds nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PageRef(pub u64);

impl PageRef {
    fn new(key: &ChecksumKey, bytes: &[u8], side: u64) -> Self {
        Self(key.of_bytes(bytes).0 & !1 | 2 | side)
    }

    /// `None` for an empty page, which is on neither side.
    pub fn side(self) -> Option<u64> {
        (self.0 != 0).then_some(self.0 & 1)
    }

    pub fn matches(self, key: &ChecksumKey, bytes: &[u8]) -> bool {
        Self::new(key, bytes, self.0 & 1) == self
    }
}

pub struct PageTree {
    refs: Vec<PageRef>,
    /// Pages of checksums. Their numbers rise with their level, so children come out before parents.
    pub dirty: PageSet,
}

impl PageTree {
    pub fn new(layout: &Layout, root_pages: &[u64]) -> Self {
        let mut refs = vec![PageRef::default(); layout.root_pages().start as usize];
        refs.extend(root_pages.iter().copied().map(PageRef));
        Self { refs, dirty: PageSet::default() }
    }

    /// What a superblock holds of the tree.
    pub fn root_pages(&self, layout: &Layout) -> Vec<u64> {
        self.refs[layout.root_pages().start as usize..].iter().map(|page| page.0).collect()
    }

    pub fn get(&self, page: u32) -> PageRef {
        self.refs[page as usize]
    }

    /// Records a page's new contents, and returns the side to write them to unless they are empty.
    pub fn replace(
        &mut self,
        layout: &Layout,
        key: &ChecksumKey,
        page: u32,
        bytes: &[u8],
    ) -> Option<u64> {
        let side = self.get(page).side().map_or(0, |side| 1 - side);
        let is_empty = bytes == [0; BLOCK_BYTES];
        let new = if is_empty { PageRef::default() } else { PageRef::new(key, bytes, side) };
        self.refs[page as usize] = new;
        if let Some([level, above]) = layout.levels.array_windows().find(|[l, _]| l.contains(&page))
        {
            self.dirty.insert(above.start + (page - level.start) / WORDS_PER_PAGE as u32);
        }
        new.side()
    }

    pub fn encode_checksums(&self, layout: &Layout, page: u32) -> Vec<u8> {
        let refs = &self.refs[children(layout, page)];
        let mut bytes: Vec<u8> = refs.iter().flat_map(|child| child.0.to_le_bytes()).collect();
        bytes.resize(BLOCK_BYTES, 0);
        bytes
    }

    pub fn load_checksums(&mut self, layout: &Layout, page: u32, bytes: &[u8]) {
        for (child, word) in self.refs[children(layout, page)].iter_mut().zip(bytes.as_chunks().0) {
            *child = PageRef(u64::from_le_bytes(*word));
        }
    }
}

fn children(layout: &Layout, page: u32) -> std::ops::Range<usize> {
    let mut pairs = layout.levels.array_windows();
    let [below, level] =
        pairs.find(|[_, level]| level.contains(&page)).expect("a page of checksums");
    let first = below.start as usize + (page - level.start) as usize * WORDS_PER_PAGE;
    first..(first + WORDS_PER_PAGE).min(below.end as usize)
}
