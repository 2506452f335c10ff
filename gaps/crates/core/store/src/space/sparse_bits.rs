//! A set of blocks whose memory follows its contents, not the drive's size.
//!
//! Invariant: each page's list is sorted by segment and has no empty mask. No operation touches
//! more than one page, so none takes long.

use super::Blocks;
use crate::disk::layout::WORDS_PER_PAGE;
use crate::pages::PageSet;

pub struct SparseBits {
    pages: Vec<Vec<Blocks>>,
    /// Includes every page that is not empty.
    touched: PageSet,
}

impl SparseBits {
    pub fn new(pages: usize) -> Self {
        Self { pages: vec![Vec::new(); pages], touched: PageSet::default() }
    }

    pub fn get(&self, segment: usize) -> u64 {
        let page = &self.pages[segment / WORDS_PER_PAGE];
        find(page, segment).map_or(0, |at| page[at].mask)
    }

    pub fn insert(&mut self, blocks: Blocks) {
        let number = blocks.segment / WORDS_PER_PAGE;
        let page = &mut self.pages[number];
        match find(page, blocks.segment) {
            Ok(at) => page[at].mask |= blocks.mask,
            Err(_) if blocks.mask == 0 => {}
            Err(at) => {
                page.insert(at, blocks);
                self.touched.insert(number as u32);
            }
        }
    }

    /// Returns the mask of those that were in the set.
    pub fn remove(&mut self, blocks: Blocks) -> u64 {
        let page = &mut self.pages[blocks.segment / WORDS_PER_PAGE];
        let Ok(at) = find(page, blocks.segment) else { return 0 };
        let removed = page[at].mask & blocks.mask;
        page[at].mask &= !removed;
        if page[at].mask == 0 {
            page.remove(at);
            if page.is_empty() {
                *page = Vec::new();
            }
        }
        removed
    }

    pub fn in_page(&self, page: u32) -> &[Blocks] {
        &self.pages[page as usize]
    }

    /// Takes out one page's blocks.
    pub fn pop_page(&mut self) -> Option<Vec<Blocks>> {
        std::iter::from_fn(|| self.touched.pop_first())
            .map(|page| std::mem::take(&mut self.pages[page as usize]))
            .find(|page| !page.is_empty())
    }
}

fn find(page: &[Blocks], segment: usize) -> Result<usize, usize> {
    page.binary_search_by_key(&segment, |blocks| blocks.segment)
}
