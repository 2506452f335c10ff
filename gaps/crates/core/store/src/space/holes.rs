//! Finds segments by the longest run of free blocks that they have.
//!
//! Invariant: the counts are exactly those of the segments listed, so a search that they allow
//! always ends with one.

use std::ops::RangeInclusive;

use super::segment_set::SegmentSet;
use crate::disk::layout::WORDS_PER_PAGE;

/// A segment's class is the last of these that its longest run reaches.
const RUN_BLOCKS: [u32; CLASSES] = [1, 2, 3, 4, 8, 16, 32, 64];
const CLASSES: usize = 8;
/// The class of segments that are wholly free.
pub const EMPTY: usize = CLASSES - 1;
/// A search passes by so many bitmap pages at once, which is 32 GiB, if none has what it wants.
const PAGES_PER_REGION: usize = 256;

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

/// The first class whose segments all have a run of so many blocks, up to a segment's.
pub fn class_that_fits(blocks: u64) -> usize {
    RUN_BLOCKS.iter().position(|run| u64::from(*run) >= blocks).unwrap_or(EMPTY)
}

/// The first run of free blocks that is at least so long, or no blocks if there is none.
pub fn first_run(free: u64, blocks: u64) -> u64 {
    let starts = (1..blocks).fold(free, |starts, _| starts & starts >> 1);
    let first = starts & starts.wrapping_neg();
    // The carry clears the run, and nothing else.
    free & !free.wrapping_add(first)
}

/// Segments are kept apart by what fills them. A write of one block that settled among medium
/// ones would outlast them, and divide the holes that they leave. A start forgets the pools.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    /// It includes every empty segment.
    Common,
    Medium,
}

/// How many segments are in each class of each pool.
type Counts<T> = [[T; CLASSES]; 2];

pub struct Holes {
    on_drive: Counts<u64>,
    in_region: Vec<Counts<u32>>,
    in_page: Vec<Counts<u16>>,
    medium: SegmentSet,
}

impl Holes {
    pub fn new(pages: usize) -> Self {
        Self {
            on_drive: Default::default(),
            in_region: vec![Default::default(); pages.div_ceil(PAGES_PER_REGION)],
            in_page: vec![Default::default(); pages],
            medium: SegmentSet::new(pages * WORDS_PER_PAGE),
        }
    }

    /// Lists every segment of a page that has never had one listed. `busy` has a word for each.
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
            self.add(page, Pool::Common, class, (these - longer) as i16);
        }
    }

    pub fn list(&mut self, segment: usize, free: u64) {
        if free == u64::MAX {
            self.set_pool(segment, Pool::Common);
        }
        if let Some(class) = class_of(free) {
            self.add(segment / WORDS_PER_PAGE, self.pool_of(segment), class, 1);
        }
    }

    /// `free` is what it was listed with.
    pub fn unlist(&mut self, segment: usize, free: u64) {
        if let Some(class) = class_of(free) {
            self.add(segment / WORDS_PER_PAGE, self.pool_of(segment), class, -1);
        }
    }

    pub fn pool_of(&self, segment: usize) -> Pool {
        if self.medium.contains(segment) { Pool::Medium } else { Pool::Common }
    }

    /// Only for a segment that is not listed.
    pub fn set_pool(&mut self, segment: usize, pool: Pool) {
        self.medium.set(segment, pool == Pool::Medium);
    }

    pub fn count(&self, pool: Pool, classes: RangeInclusive<usize>) -> u64 {
        self.on_drive[pool as usize][classes].iter().sum()
    }

    /// The next listed segment of `pool` in `classes`, going round the drive. There must be one.
    pub fn next(
        &self,
        mut from: usize,
        pool: Pool,
        classes: RangeInclusive<usize>,
        listed_free: impl Fn(usize) -> u64,
    ) -> usize {
        assert!(self.count(pool, classes.clone()) > 0, "no segment is in classes {classes:?}");
        let is_wanted = |at: &usize| {
            self.pool_of(*at) == pool
                && class_of(listed_free(*at)).is_some_and(|class| classes.contains(&class))
        };
        loop {
            if from >= self.in_page.len() * WORDS_PER_PAGE {
                from = 0;
            }
            let page = from / WORDS_PER_PAGE;
            let (region, end) = (page / PAGES_PER_REGION, (page + 1) * WORDS_PER_PAGE);
            if self.in_region[region][pool as usize][classes.clone()].iter().all(|it| *it == 0) {
                from = (region + 1) * PAGES_PER_REGION * WORDS_PER_PAGE;
            } else if self.in_page[page][pool as usize][classes.clone()].iter().any(|it| *it > 0)
                && let Some(segment) = (from..end).find(is_wanted)
            {
                return segment;
            } else {
                from = end;
            }
        }
    }

    fn add(&mut self, page: usize, pool: Pool, class: usize, segments: i16) {
        let count = &mut self.in_page[page][pool as usize][class];
        *count = count.strict_add_signed(segments);
        let count = &mut self.in_region[page / PAGES_PER_REGION][pool as usize][class];
        *count = count.strict_add_signed(segments.into());
        let count = &mut self.on_drive[pool as usize][class];
        *count = count.strict_add_signed(segments.into());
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
        assert_eq!([1, 2, 3, 4].map(|it| first_run(0b1110_1101, it)), [1, 0b1100, 0b1110_0000, 0]);
        assert_eq!(runs_of(0b1110_1101, 1), 0b1110_1100);
    }
}
