//! Writes the pages that have changed since the last checkpoint, twice each.
//!
//! Invariant: an index page is written after all of its children, so it has their new checksums.

use crate::io::Purpose;
use crate::store::State;

/// Starts writing up to `most` pages. Returns the number of requests, or `None` if all are saved.
pub fn write_some(state: &mut State, most: usize) -> Option<usize> {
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
    if let Some(page) = space.dirty.pop_first() {
        Some((layout.bitmap_pages.start + page, space.encode_page(page)))
    } else if let Some(page) = index.directory.dirty.pop_first() {
        Some((layout.object_pages.start + page, index.directory.encode_page(page)))
    } else if let Some(page) = index.notes.saved.dirty.pop_first() {
        Some((layout.note_pages.start + page, index.notes.saved.encode_page(page)))
    } else {
        pages.dirty.pop_first().map(|page| (page, pages.encode_index(layout, page)))
    }
}
