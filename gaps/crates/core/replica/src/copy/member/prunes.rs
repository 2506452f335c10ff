//! The objects that a copy has lately pruned, so that a sync need not list a merging volume's every object.
//!
//! Invariant: if this answers for a saved version, it names every object that has come or gone on this copy
//! since then without a newer block to show for it. It may name more. It is only in memory, so after a
//! restart it answers for nothing until the copy has been made identical to the others again.

use std::collections::BTreeSet;

use holdfast_block::{ObjectKey, Version};

/// Far more than a merge has unsettled at once.
const MOST: usize = 1024;

#[derive(Default)]
pub struct Prunes {
    /// A prune stays here even if it is cut off, since a sync that undoes it may be abandoned.
    latest: BTreeSet<(Version, ObjectKey)>,
    /// Those up to here have made way for later ones.
    dropped_through: Version,
    /// It has heard of all after this point, at which the group's copies were identical.
    complete_from: Option<Version>,
}

impl Prunes {
    /// Must come before the object is changed.
    pub fn note(&mut self, version: Version, object: ObjectKey) {
        self.latest.insert((version, object));
        if self.latest.len() > MOST
            && let Some((oldest, _)) = self.latest.pop_first()
        {
            self.dropped_through = self.dropped_through.max(oldest);
        }
    }

    /// Objects are about to come or go, and nothing says by which prunes.
    pub fn lose_track(&mut self) {
        self.complete_from = None;
    }

    /// The copy is whole, and has applied each of its epoch's operations after this point itself.
    pub fn resume_from(&mut self, joined: Version) {
        self.complete_from.get_or_insert(joined);
    }

    /// `None` if it cannot tell.
    pub fn after(&self, floor: Version) -> Option<Vec<(Version, ObjectKey)>> {
        let is_complete = self.complete_from?.max(self.dropped_through) <= floor;
        is_complete.then(|| self.latest.iter().copied().filter(|it| it.0 > floor).collect())
    }
}

#[cfg(test)]
mod tests;
