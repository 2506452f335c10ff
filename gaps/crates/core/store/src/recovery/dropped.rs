//! What a recovery has left out of the store, although it may have been reported durable.
//!
//! Invariant: a torn sector may hold anything, so only its seal tells a last frame that has rotted from one
//! that a cut has torn. Where that seal is damaged too, or the release wrote none, only other drives can tell.

use std::collections::BTreeMap;

use holdfast_block::{GroupId, VolumeId};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Dropped {
    /// For each group, the changes that would have raised its head. A write or a trim gives its volume.
    Changes(BTreeMap<GroupId, Vec<Option<VolumeId>>>),
    /// Their records are gone too.
    Unknown,
}

impl Dropped {
    pub const NOTHING: Self = Self::Changes(BTreeMap::new());

    /// The most changes that the group may have lost.
    pub fn at_most(&self, group: GroupId) -> u64 {
        match self {
            Self::Changes(changes) => changes.get(&group).map_or(0, |it| it.len() as u64),
            Self::Unknown => u64::MAX,
        }
    }

    pub fn writes(&self, group: GroupId) -> Option<Vec<VolumeId>> {
        let Self::Changes(changes) = self else { return None };
        changes.get(&group)?.iter().copied().collect()
    }
}
