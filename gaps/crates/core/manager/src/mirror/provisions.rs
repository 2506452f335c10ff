//! The bytes of volumes that each group would hold if they were written in full.
//!
//! Invariant: each group that has a figure is ranked by it, once.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::GroupId;

use super::shuffle;

#[derive(Default)]
pub struct Provisions {
    bytes: BTreeMap<GroupId, u64>,
    ranked: BTreeSet<Provision>,
}

/// A group and its provisioned bytes, ordered by those.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Provision {
    pub bytes: u64,
    lot: u64,
    pub group: GroupId,
}

impl Provision {
    pub fn new(group: GroupId, bytes: u64) -> Self {
        Self { bytes, lot: shuffle(group.0.into(), bytes), group }
    }
}

impl Provisions {
    pub fn of(&self, group: GroupId) -> u64 {
        self.bytes.get(&group).copied().unwrap_or(0)
    }

    pub fn emptiest(&self) -> impl Iterator<Item = Provision> {
        self.ranked.iter().copied()
    }

    pub(super) fn change(&mut self, group: GroupId, change: impl FnOnce(u64) -> u64) {
        let bytes = self.bytes.entry(group).or_default();
        self.ranked.remove(&Provision::new(group, *bytes));
        *bytes = change(*bytes);
        self.ranked.insert(Provision::new(group, *bytes));
    }
}
