//! A flip page lists the bits that have changed in some bitmap pages since those were written.
//! Random overwrites change a bit or two in nearly every bitmap page, and rewriting them all would
//! cost more than the overwrites did.
//!
//! Invariant: the saved bitmap is its pages with every listed bit inverted, once for each time
//! that it is listed.

use holdfast_block::BLOCK_BYTES;

pub const PAGES_PER_FLIP_PAGE: usize = 32;
pub const BITS_PER_PAGE: usize = BLOCK_BYTES * 8;
/// What fits beside a count for each bitmap page.
pub const MAX_FLIPS: u64 = (BLOCK_BYTES / 2 - PAGES_PER_FLIP_PAGE) as u64;

/// For each bitmap page in turn, a count and then that many positions, all in two bytes.
pub fn encode<'a>(pages: impl Iterator<Item = &'a [u16]>) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(BLOCK_BYTES);
    for flips in pages {
        bytes.extend((flips.len() as u16).to_le_bytes());
        bytes.extend(flips.iter().flat_map(|position| position.to_le_bytes()));
    }
    assert!(bytes.len() <= BLOCK_BYTES, "a flip page overflows");
    bytes.resize(BLOCK_BYTES, 0);
    bytes
}

pub fn decode(bytes: &[u8]) -> Option<Vec<Vec<u16>>> {
    let mut words = bytes.as_chunks().0.iter().map(|word| u16::from_le_bytes(*word));
    let page = |_| {
        let count = usize::from(words.next()?);
        let flips: Vec<u16> = words.by_ref().take(count).collect();
        let is_whole = flips.len() == count;
        (is_whole && flips.iter().all(|at| usize::from(*at) < BITS_PER_PAGE)).then_some(flips)
    };
    (0..PAGES_PER_FLIP_PAGE).map(page).collect()
}
