//! Finds segments by the longest run of free blocks that they have.
//!
//! Invariant: the counts are exactly those of the segments listed, so a search that they allow
//! always ends with one.

use std::ops::RangeInclusive;

use crate::disk::layout::WORDS_PER_PAGE;

/// A segment's class is the last of these that its longest run reaches.
const RUN_BLOCKS: [u32; CLASSES] = [1, 2, 3, 4, 8, 16, 32, 64];
const CLASSES: usize = 8;
/// The class of segments that are wholly free.
pub const EMPTY: usize = CLASSES - 1;

/// `None` if no block is free.
pub fn class_of(mut free: u64) -> Option<usize> {
    // Without branches, since searches do this for segment after segment and no guess would be right.
    let mut reached = usize::from(free != 0);
    for [shorter, longer] in RUN_BLOCKS.array_windows() {
        free &= free >> (longer - shorter);
        reached += usize::from(free != 0);
    }
    reached.checked_sub(1)
}

/// Those of the free blocks that lie in runs long enough for `class`.
pub fn runs_of(free: u64, class: usize) -> u64 {
    let steps = || RUN_BLOCKS[..=class].windows(2).map(|pair| pair[1] - pair[0]);
    let starts = steps().fold(free, |starts, step| starts & starts >> step);
    steps().fold(starts, |runs, step| runs | runs << step)
}

pub struct Holes {
    /// Segments in each class, on the drive and in each bitmap page.
    on_drive: [u64; CLASSES],
    in_page: Vec<[u16; CLASSES]>,
}

impl Holes {
    pub fn new(pages: usize) -> Self {
        Self { on_drive: [0; _], in_page: vec![[0; _]; pages] }
    }

    /// Lists every segment of a page that had none listed. `busy` has a word for each.
    // Inlined, so that it has the vector instructions that its caller was compiled for.
    #[inline(always)]
    pub fn list_page(&mut self, page: usize, busy: &[u64]) {
        // For each class, the segments that have a run so long. This form suits vector registers.
        let mut reaching = [0_u64; CLASSES + 1];
        for word in busy {
            let mut free = !word;
            for (class, count) in reaching[..CLASSES].iter_mut().enumerate() {
                free &= free >> (RUN_BLOCKS[class] - RUN_BLOCKS[class.saturating_sub(1)]);
                // It cannot wrap, and a check for that would keep it out of vector registers.
                *count = count.wrapping_add(u64::from(free != 0));
            }
        }
        for (class, [these, longer]) in reaching.array_windows().enumerate() {
            self.in_page[page][class] = (these - longer) as u16;
            self.on_drive[class] += these - longer;
        }
    }

    pub fn list(&mut self, segment: usize, free: u64) {
        if let Some(class) = class_of(free) {
            self.on_drive[class] += 1;
            self.in_page[segment / WORDS_PER_PAGE][class] += 1;
        }
    }

    /// `free` is what it was listed with.
    pub fn unlist(&mut self, segment: usize, free: u64) {
        if let Some(class) = class_of(free) {
            self.on_drive[class] -= 1;
            self.in_page[segment / WORDS_PER_PAGE][class] -= 1;
        }
    }

    pub fn count(&self, classes: RangeInclusive<usize>) -> u64 {
        self.on_drive[classes].iter().sum()
    }

    /// The next listed segment in `classes`, going round the drive. There must be one.
    pub fn next(
        &self,
        mut from: usize,
        classes: RangeInclusive<usize>,
        listed_free: impl Fn(usize) -> u64,
    ) -> usize {
        assert!(self.count(classes.clone()) > 0, "no segment is in classes {classes:?}");
        let is_wanted =
            |at: &usize| class_of(listed_free(*at)).is_some_and(|class| classes.contains(&class));
        loop {
            let page = from / WORDS_PER_PAGE % self.in_page.len();
            let (start, end) = (page * WORDS_PER_PAGE, (page + 1) * WORDS_PER_PAGE);
            if self.in_page[page][classes.clone()].iter().any(|count| *count > 0)
                && let Some(segment) = (start + from % WORDS_PER_PAGE..end).find(is_wanted)
            {
                return segment;
            }
            from = end;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_run_is_classed_and_found_by_its_length() {
        assert_eq!(class_of(0), None);
        for length in 1..=64 {
            for start in 0..=64 - length {
                let run = u64::MAX >> (64 - length) << start;
                let class = RUN_BLOCKS.iter().rposition(|least| *least <= length).unwrap();
                assert_eq!(class_of(run), Some(class));
                assert!((0..=class).all(|class| runs_of(run, class) == run));
                assert!((class + 1..CLASSES).all(|class| runs_of(run, class) == 0));
            }
        }
        assert_eq!(runs_of(0b1110_1101, 1), 0b1110_1100);
    }
}
