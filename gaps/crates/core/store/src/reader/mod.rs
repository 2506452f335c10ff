//! All that reads the tree on the caller's behalf: reads of blocks, listings, and walks.
//!
//! Invariant: whatever waits for the drive belongs to the era in which it took the tree's root. No
//! block that it may refer to is reused until everything of that era has finished.

pub mod blocks;
pub mod listing;
pub mod walk;

use slab::Slab;

use crate::io::{Fetcher, Purpose};

/// Proof that the blocks of the tree, as it was at some moment, are not being reused.
#[must_use]
struct Era(usize);

#[derive(Default)]
pub struct Eras {
    present: usize,
    /// Those not yet handed back, for this era and the one before.
    held: [u64; 2],
}

impl Eras {
    /// Readers from now on cannot refer to any block that is retired by now.
    pub fn begin_next(&mut self) {
        assert!(self.earlier_has_ended(), "three eras at once");
        self.present = 1 - self.present;
    }

    pub fn earlier_has_ended(&self) -> bool {
        self.held[1 - self.present] == 0
    }

    fn enter(&mut self) -> Era {
        self.share(&Era(self.present))
    }

    fn share(&mut self, era: &Era) -> Era {
        self.held[era.0] += 1;
        Era(era.0)
    }

    fn leave(&mut self, era: Era) {
        self.held[era.0] -= 1;
    }
}

pub struct Reader {
    pub eras: Eras,
    locating: Slab<Box<blocks::Locating>>,
    loading: Fetcher<blocks::Loading>,
    listings: Slab<(listing::Listing, Era)>,
    walker: walk::Walker,
}

impl Reader {
    pub fn new() -> Self {
        Self {
            eras: Eras::default(),
            locating: Slab::new(),
            loading: Fetcher::new(Purpose::ReadForCaller),
            listings: Slab::new(),
            walker: walk::Walker::default(),
        }
    }
}
