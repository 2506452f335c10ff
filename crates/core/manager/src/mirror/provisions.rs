//! The bytes of volumes that each group would hold if they were written in full.
//!
//! Invariant: each group that has a figure is ranked by it, once, among those of its pool. Each that is in the map
//! has one place on its pool's ring. A drive's figure is the sum of those of the groups that it is a member of.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{DriveId, GroupId};
use holdfast_map::{GroupRecord, PoolId};
use rustc_hash::FxHashMap;

use super::{Mirror, shuffle};

#[derive(Clone, Default)]
pub struct Provisions {
    groups: FxHashMap<GroupId, Figure>,
    drives: FxHashMap<DriveId, u128>,
    pools: BTreeMap<PoolId, Ranking>,
}

#[derive(Clone, Copy, Default)]
struct Figure {
    pool: PoolId,
    bytes: u64,
    /// Each is one volume's part in the group.
    shares: u64,
}

/// A change to a group's figure.
#[derive(Clone, Copy)]
pub enum Share {
    Added(u64),
    Removed(u64),
}

/// Of one pool.
#[derive(Clone, Default)]
pub struct Ranking {
    ranked: BTreeSet<Provision>,
    /// By a hash, so that new groups change little of what follows any point.
    ring: BTreeSet<(u64, GroupId)>,
    total_bytes: u128,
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

impl Ranking {
    pub fn emptiest(&self) -> impl Iterator<Item = Provision> {
        self.ranked.iter().copied()
    }

    /// Every group once, in an order that depends only on `point`.
    pub fn ring_from(&self, point: u64) -> impl Iterator<Item = GroupId> {
        let start = (point, GroupId(0));
        self.ring.range(start..).chain(self.ring.range(..start)).map(|&(_, group)| group)
    }

    pub fn mean_of_a_group(&self) -> u64 {
        (self.total_bytes / self.ranked.len().max(1) as u128) as u64
    }

    pub fn mean_share(&self) -> Option<u64> {
        self.total_bytes.checked_div(self.shares.into()).map(|it| it as u64)
    }
}

impl Provisions {
    pub fn of(&self, group: GroupId) -> u64 {
        self.figure(group).bytes
    }

    pub fn of_drive(&self, drive: DriveId) -> u64 {
        self.drives.get(&drive).map_or(0, |&it| it.try_into().unwrap_or(u64::MAX))
    }

    pub(super) fn pool_of(&self, group: GroupId) -> PoolId {
        self.figure(group).pool
    }

    pub fn of_pool(&self, pool: PoolId) -> u64 {
        self.ranking(pool).total_bytes.try_into().unwrap_or(u64::MAX)
    }

    pub fn ranking(&self, pool: PoolId) -> &Ranking {
        static EMPTY: Ranking =
            Ranking { ranked: BTreeSet::new(), ring: BTreeSet::new(), total_bytes: 0, shares: 0 };
        self.pools.get(&pool).unwrap_or(&EMPTY)
    }

    /// The group is new, or has changed pools.
    pub(super) fn enter(&mut self, group: GroupId, pool: PoolId) {
        let (old, place) = (self.figure(group), (shuffle(group.0.into(), u64::MAX), group));
        self.pools.entry(old.pool).or_default().ring.remove(&place);
        self.pools.entry(pool).or_default().ring.insert(place);
        self.set(group, Figure { pool, ..old });
    }

    pub(super) fn change_members(&mut self, old: Option<&GroupRecord>, new: &GroupRecord) {
        let bytes = self.of(new.id);
        self.replace_on_members(old, bytes, 0);
        self.replace_on_members(Some(new), 0, bytes);
    }

    fn replace_on_members(&mut self, group: Option<&GroupRecord>, old: u64, new: u64) {
        for member in group.into_iter().flat_map(|it| &it.members) {
            let sum = self.drives.entry(member.drive).or_default();
            *sum = *sum + u128::from(new) - u128::from(old);
        }
    }

    fn figure(&self, group: GroupId) -> Figure {
        self.groups.get(&group).copied().unwrap_or_default()
    }

    fn set(&mut self, group: GroupId, new: Figure) {
        if let Some(old) = self.groups.insert(group, new) {
            let pool = self.pools.entry(old.pool).or_default();
            pool.ranked.remove(&Provision::new(group, old.bytes));
            pool.total_bytes -= u128::from(old.bytes);
            pool.shares -= old.shares;
        }
        let pool = self.pools.entry(new.pool).or_default();
        pool.ranked.insert(Provision::new(group, new.bytes));
        pool.total_bytes += u128::from(new.bytes);
        pool.shares += new.shares;
    }
}

impl Mirror {
    /// Call it at the end of a revision. A new volume's shares pass from its intent to its record, which then costs nothing.
    pub(super) fn settle_shares(&mut self) {
        let mut changes = std::mem::take(&mut self.share_changes);
        changes.sort_by_key(|it| it.0);
        for alike in changes.chunk_by(|a, b| a.0 == b.0) {
            let (group, old) = (alike[0].0, self.provisions.figure(alike[0].0));
            let mut new = old;
            for &(_, change) in alike {
                (new.bytes, new.shares) = match change {
                    Share::Added(bytes) => (new.bytes + bytes, new.shares + 1),
                    Share::Removed(bytes) => (new.bytes - bytes, new.shares - 1),
                };
            }
            if (new.bytes, new.shares) != (old.bytes, old.shares) {
                self.provisions.replace_on_members(self.groups.get(&group), old.bytes, new.bytes);
                self.provisions.set(group, new);
            }
        }
    }
}
