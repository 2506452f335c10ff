//! How the referenced blocks differ from the bitmap pages on the drive, and so what a checkpoint
//! has to write.
//!
//! Invariant: for each bitmap page, either the page on the drive with its flips applied is the
//! present, or the page is stale and will be written before its flip page is.

use std::ops::Range;

use super::Blocks;
use crate::disk::flips::{self, BITS_PER_PAGE, PAGES_PER_FLIP_PAGE};
use crate::disk::layout::Layout;
use crate::pages::PageSet;

/// A page for a checkpoint to write, counted from the first of its kind.
pub enum Unsaved {
    Bitmap(u32),
    Flips(u32, Vec<u8>),
}

pub struct BitmapChanges {
    /// For each bitmap page, or `None` if it is stale.
    flips: Vec<Option<Vec<u16>>>,
    capacity: usize,
    dirty_flip_pages: PageSet,
    stale_pages: u64,
}

impl BitmapChanges {
    pub fn new(layout: &Layout) -> Self {
        Self {
            flips: vec![Some(Vec::new()); layout.bitmap_pages.len()],
            capacity: layout.tuning.flips_per_page as usize,
            dirty_flip_pages: PageSet::default(),
            stale_pages: 0,
        }
    }

    /// Takes in a saved flip page, unless it is malformed.
    pub fn load(&mut self, flip_page: u32, bytes: &[u8]) -> Option<()> {
        let pages = self.pages_of(flip_page);
        pages.zip(flips::decode(bytes)?).for_each(|(page, flips)| self.flips[page] = Some(flips));
        Some(())
    }

    /// Turns the `words` of a page as it was written into that page of the saved bitmap.
    pub fn apply_to(&self, page: usize, words: &mut [u64]) {
        for position in self.flips[page].iter().flatten() {
            let block = Blocks::one((*position).into());
            words[block.segment] ^= block.mask;
        }
    }

    /// Notes that these blocks have become referenced, or have ceased to be.
    pub fn flip(&mut self, blocks: Blocks) {
        for address in blocks.addresses().map(|address| address as usize) {
            let page = address / BITS_PER_PAGE;
            let Some(flips) = &mut self.flips[page] else { return };
            flips.push((address % BITS_PER_PAGE) as u16);
            if flips.len() > self.capacity / 4 {
                return self.rewrite_bitmap_page(page as u32);
            }
            self.dirty_flip_pages.insert((page / PAGES_PER_FLIP_PAGE) as u32);
        }
    }

    pub fn rewrite_bitmap_page(&mut self, page: u32) {
        self.stale_pages += u64::from(self.flips[page as usize].take().is_some());
        self.rewrite_flip_page(page / PAGES_PER_FLIP_PAGE as u32);
    }

    pub fn rewrite_flip_page(&mut self, flip_page: u32) {
        self.dirty_flip_pages.insert(flip_page);
    }

    /// About how many pages are to be written. Under scattered changes, about every other flip
    /// page overflows by a bitmap page.
    pub fn unsaved_pages(&self) -> u64 {
        self.stale_pages + (3 * self.dirty_flip_pages.len()).div_ceil(2)
    }

    /// The next page to write, which from then on counts as saved. A flip page that would overflow
    /// makes room by having the bitmap page with the most flips written.
    pub fn pop_unsaved(&mut self) -> Option<Unsaved> {
        let flip_page = self.dirty_flip_pages.pop_first()?;
        let pages = self.pages_of(flip_page);
        let listed = |page: &usize| self.flips[*page].as_ref().map(Vec::len);
        let overflows = pages.clone().filter_map(|it| listed(&it)).sum::<usize>() > self.capacity;
        let stale = pages.clone().find(|page| listed(page).is_none());
        let Some(page) = stale.or_else(|| pages.clone().max_by_key(listed).filter(|_| overflows))
        else {
            let lists = self.flips[pages].iter().flatten().map(Vec::as_slice);
            return Some(Unsaved::Flips(flip_page, flips::encode(lists)));
        };
        self.stale_pages -= u64::from(self.flips[page].replace(Vec::new()).is_none());
        self.dirty_flip_pages.insert(flip_page);
        Some(Unsaved::Bitmap(page as u32))
    }

    fn pages_of(&self, flip_page: u32) -> Range<usize> {
        let first = flip_page as usize * PAGES_PER_FLIP_PAGE;
        first..self.flips.len().min(first + PAGES_PER_FLIP_PAGE)
    }
}
