//! Writes the pages that have changed since the last checkpoint, twice each.
//!
//! Invariant: a page of checksums is written after all of its children, so it has their new checksums.

use crate::io::Purpose;
use crate::space::Unsaved;
use crate::store::State;

/// Checkpoints that it takes to refresh every page once, on a drive with at least so many pages.
const REFRESH_CHECKPOINTS: u32 = 1024;

/// Has the next checkpoint write a page even if it has not changed.
pub fn rewrite_page(state: &mut State, page: u32) {
    let layout = &state.superblock.layout;
    if layout.bitmap_pages.contains(&page) {
        state.space.changes.rewrite_bitmap_page(page - layout.bitmap_pages.start);
    } else if layout.flip_pages.contains(&page) {
        state.space.changes.rewrite_flip_page(page - layout.flip_pages.start);
    } else if layout.volume_pages.contains(&page) {
        state.index.volumes.saved.dirty.insert(page - layout.volume_pages.start);
    } else if layout.metadata_pages.contains(&page) {
        state.index.metadata.saved.dirty.insert(page - layout.metadata_pages.start);
    } else {
        state.pages.dirty.insert(page);
    }
}

/// Rewrites a few pages in rotation. A running store reads no pages, so a copy could otherwise lie
/// rotten for years, until the other one went too.
pub fn refresh_some(state: &mut State) {
    let pages = u64::from(state.superblock.layout.pages());
    let count = pages.div_ceil(REFRESH_CHECKPOINTS.into());
    let first = state.superblock.generation % pages * count;
    for page in (first..first + count).map(|page| (page % pages) as u32) {
        if state.pages.get(page).side().is_some() {
            rewrite_page(state, page);
        }
    }
}

/// About how many pages have yet to be written.
pub fn unsaved(state: &State) -> u64 {
    let tables = state.index.volumes.saved.dirty.len() + state.index.metadata.saved.dirty.len();
    state.space.changes.unsaved_pages() + tables + state.pages.dirty.len()
}

/// Starts writing up to `most` pages. Returns the number of requests, or `None` if all are saved.
pub fn write_some(state: &mut State, most: u64) -> Option<usize> {
    let mut any = false;
    let mut pages = Vec::new();
    for _ in 0..most {
        let Some((page, bytes)) = next_dirty(state) else { break };
        let side = state.pages.replace(&state.superblock.layout, &state.identity.key, page, &bytes);
        pages.extend(side.map(|side| (side, page, bytes)));
        any = true;
    }
    let layout = &state.superblock.layout;
    let copy_of_all = |copy| {
        pages
            .iter()
            .map(move |(side, page, bytes)| (layout.page_address(copy, *side, *page), bytes))
    };
    let mut blocks: Vec<_> = (0..2).flat_map(copy_of_all).collect();
    blocks.sort_unstable_by_key(|(address, _)| *address);
    any.then(|| state.io.write_blocks(Purpose::WritePages, 0, &blocks))
}

fn next_dirty(state: &mut State) -> Option<(u32, Vec<u8>)> {
    let State { superblock, space, index, pages, .. } = state;
    let layout = &superblock.layout;
    if let Some(unsaved) = space.changes.pop_unsaved() {
        Some(match unsaved {
            Unsaved::Bitmap(page) => (layout.bitmap_pages.start + page, space.encode_page(page)),
            Unsaved::Flips(page, bytes) => (layout.flip_pages.start + page, bytes),
        })
    } else if let Some(page) = index.volumes.saved.dirty.pop_first() {
        Some((layout.volume_pages.start + page, index.volumes.saved.encode_page(page)))
    } else if let Some(page) = index.metadata.saved.dirty.pop_first() {
        Some((layout.metadata_pages.start + page, index.metadata.saved.encode_page(page)))
    } else {
        pages.dirty.pop_first().map(|page| (page, pages.encode_checksums(layout, page)))
    }
}
