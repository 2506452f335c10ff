//! Turns the saved pages of the bitmap into the allocator's bitmap and counts, at a start.
//!
//! Invariant: it goes through the bitmap once, and finishes each page while that is in the
//! processor's cache. A drive of 15 TB has 57 million words, and its server is waiting.

use std::ops::Range;

use super::holes::Holes;
use super::{ALL_FREE, BitmapChanges};
use crate::disk::layout::WORDS_PER_PAGE;

/// Applies the listed changes to `bitmap`, and marks all but `segments` as busy. Returns how many
/// of `segments` have each number of free blocks, and where their holes are.
#[multiversion::multiversion(targets("x86_64+avx2+popcnt"))]
pub fn survey(
    bitmap: &mut [u64],
    changes: &BitmapChanges,
    segments: &Range<usize>,
) -> ([u64; ALL_FREE as usize + 1], Holes) {
    let (mut by_free, mut holes) = ([0; _], Holes::new(bitmap.len() / WORDS_PER_PAGE));
    for (page, words) in bitmap.chunks_mut(WORDS_PER_PAGE).enumerate() {
        changes.apply_to(page, words);
        let position = |at: usize| at.saturating_sub(page * WORDS_PER_PAGE).min(WORDS_PER_PAGE);
        let (start, end) = (position(segments.start), position(segments.end));
        words[..start].fill(u64::MAX);
        words[end..].fill(u64::MAX);
        for word in &words[start..end] {
            by_free[word.count_zeros() as usize] += 1;
        }
        holes.list_page(page, words);
    }
    (by_free, holes)
}
