//! The bytes of volumes that each group would hold if they were written in full.
//!
//! Invariant: each group that has a figure is ranked by it, once, and has one place on the ring.

use std::collections::BTreeSet;

use holdfast_block::GroupId;
use rustc_hash::FxHashMap;

use super::shuffle;

#[derive(Clone, Default)]
pub struct Provisions {
    bytes: FxHashMap<GroupId, u64>,
    ranked: BTreeSet<Provision>,
    /// By a hash, so that new groups change little of what follows any point.
    ring: BTreeSet<(u64, GroupId)>,
    total_bytes: u128,
    /// Each is one volume's part in one group.
    shares: u64,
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

    /// Every group once, in an order that depends only on `point`.
    pub fn ring_from(&self, point: u64) -> impl Iterator<Item = GroupId> {
        let start = (point, GroupId(0));
        self.ring.range(start..).chain(self.ring.range(..start)).map(|&(_, group)| group)
    }

    pub fn mean_of_a_group(&self) -> u64 {
        (self.total_bytes / self.bytes.len().max(1) as u128) as u64
    }

    pub fn mean_share(&self) -> Option<u64> {
        self.total_bytes.checked_div(self.shares.into()).map(|it| it as u64)
    }

    pub(super) fn found(&mut self, group: GroupId) {
        self.change(group, |bytes| bytes);
        self.ring.insert((shuffle(group.0.into(), u64::MAX), group));
    }

    pub(super) fn add(&mut self, group: GroupId, share: u64) {
        self.change(group, |bytes| bytes + share);
        (self.total_bytes, self.shares) = (self.total_bytes + u128::from(share), self.shares + 1);
    }

    pub(super) fn remove(&mut self, group: GroupId, share: u64) {
        self.change(group, |bytes| bytes - share);
        (self.total_bytes, self.shares) = (self.total_bytes - u128::from(share), self.shares - 1);
    }

    fn change(&mut self, group: GroupId, change: impl FnOnce(u64) -> u64) {
        let bytes = self.bytes.entry(group).or_default();
        self.ranked.remove(&Provision::new(group, *bytes));
        *bytes = change(*bytes);
        self.ranked.insert(Provision::new(group, *bytes));
    }
}
