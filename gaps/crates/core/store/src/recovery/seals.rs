//! What the two places for seals say of the last session.
//!
//! Invariant: a session fills both before it takes a change. So a place that holds anything else is damaged,
//! or its session was of release 2 or earlier, which wrote no seals. Neither shows that a frame was not reported.

use super::shadows::Shadows;
use crate::disk::layout::SEAL_ADDRESSES;
use crate::disk::seal::Seal;
use crate::disk::superblock::Superblock;
use crate::io::{Expect, Fetched, Want};

pub struct Seals {
    /// The last session's whole ones.
    whole: Vec<Seal>,
    /// The newest superblock that a seal of any session speaks of.
    pub generation: u64,
    /// A session that has shadows puts its later seals in their places.
    pub shadows: Shadows,
}

impl Seals {
    pub fn wants(superblock: &Superblock) -> Vec<Want> {
        let own = SEAL_ADDRESSES.map(|address| Want { address, expect: Expect::Anything });
        own.into_iter().chain(Shadows::wants(superblock)).collect()
    }

    pub fn new(superblock: &Superblock, fetched: &Fetched) -> Self {
        let blocks = Vec::from_iter(fetched.iter().map(|it| it.as_deref().ok()));
        let (blocks, of_shadows) = blocks.split_at(SEAL_ADDRESSES.len());
        let shadows = Shadows::new(superblock, of_shadows);
        let blocks = blocks.iter().flatten().copied().chain(shadows.copies(false).map(|it| &*it.1));
        let mut whole =
            Vec::from_iter(blocks.flat_map(|it| Seal::decode(&superblock.identity, it)));
        let generation = whole.iter().map(|seal| seal.generation).max().unwrap_or(0);
        let session = superblock.sessions.last().map(|session| session.id);
        whole.retain(|it| Some(it.session) == session && it.generation <= superblock.generation);
        Self { whole, generation, shadows }
    }

    /// Every journal block below this was durable.
    pub fn end(&self) -> u64 {
        self.whole.iter().map(|seal| seal.end).fold(self.shadows.durable(), u64::max)
    }

    /// A copy of that journal block's piece, which then ends a frame.
    pub fn piece_of(&self, sequence: u64) -> Option<Vec<u8>> {
        self.whole.iter().find(|seal| seal.end == sequence + 1).map(|it| it.last_piece.clone())
    }

    /// Whether the frame that begins at `first` may have been reported as durable.
    pub fn may_cover(&self, first: u64) -> bool {
        if let Some(may_cover) = self.shadows.may_cover(first) {
            return may_cover;
        }
        match &self.whole[..] {
            [] => true,
            [only] => only.next_covers(first),
            _ => first < self.end(),
        }
    }
}
