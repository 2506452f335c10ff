//! A [`View`] of one pool.
//!
//! Invariant: a planner that walks only these, and is given one pool's view, never learns of another's drives. So
//! it is written once, and names no pool.

use std::hash::Hash;

use holdfast_block::{DriveId, GroupId};
use holdfast_map::{GroupRecord, PoolId};
use holdfast_wire::control::DriveReport;

use crate::fleet::View;
use crate::mirror::{DriveRecord, Table};

impl<'a> View<'a> {
    pub fn of_pool(self, pool: PoolId) -> Self {
        Self { pool: Some(pool), ..self }
    }

    /// Each that has drives, and is within this view.
    pub fn pools(self) -> impl Iterator<Item = Self> {
        let pools = self.map.pools.with_drives().filter(move |&it| self.includes(it));
        pools.map(move |it| self.of_pool(it))
    }

    pub fn includes(self, pool: PoolId) -> bool {
        self.pool.is_none_or(|it| it == pool)
    }

    /// One that has yet to enrol may be of any pool.
    pub fn may_include(self, drive: DriveId) -> bool {
        self.drive_ids().is_none()
            || self.map.pool_of_drive(drive).is_none_or(|it| self.includes(it))
    }

    /// False while a group is being moved off a deleted pool's drives.
    pub fn has_all_members_of(self, group: &GroupRecord) -> bool {
        group.members.iter().all(|it| self.may_include(it.drive))
    }

    /// In the order of their ids.
    pub fn drives(self) -> impl Iterator<Item = (DriveId, &'a DriveRecord)> + Clone {
        self.drives_from(DriveId(0))
    }

    /// From that id on.
    pub fn drives_from(
        self,
        first: DriveId,
    ) -> impl Iterator<Item = (DriveId, &'a DriveRecord)> + Clone {
        select(&self.map.drives, self.drive_ids(), first)
    }

    /// In the order of their ids.
    pub fn groups(self) -> impl Iterator<Item = &'a GroupRecord> + Clone {
        select(&self.map.groups, self.group_ids(), GroupId(0)).map(|(_, group)| group)
    }

    pub fn last_group(self) -> Option<&'a GroupRecord> {
        match self.group_ids() {
            Some(ids) => self.map.groups.get(ids.last()?),
            None => self.map.groups.values().next_back(),
        }
    }

    pub fn drive_count(self) -> usize {
        self.drive_ids().map_or(self.map.drives.len(), <[_]>::len)
    }

    pub fn group_count(self) -> usize {
        self.group_ids().map_or(self.map.groups.len(), <[_]>::len)
    }

    /// What servers say of its drives, and of slots whose drives are not known.
    pub fn reported_bays(self) -> impl Iterator<Item = &'a DriveReport> {
        let bays = self.reports().flat_map(|(_, report)| &report.drives);
        bays.filter(move |bay| bay.drive.is_none_or(|it| self.may_include(it)))
    }

    /// To follow a phrase in a message. It is empty in a cluster that has only the default pool.
    pub fn in_pool(self) -> String {
        let pool = self.pool.filter(|_| self.map.has_pools());
        pool.map_or(String::new(), |it| format!(" in pool {}", self.map.pool_name(it)))
    }

    /// `None` if they are all there are, which are quicker to walk.
    fn drive_ids(self) -> Option<&'a [DriveId]> {
        Some(self.map.pools.drives_in(self.pool?)).filter(|it| it.len() < self.map.drives.len())
    }

    fn group_ids(self) -> Option<&'a [GroupId]> {
        Some(self.map.pools.groups_in(self.pool?)).filter(|it| it.len() < self.map.groups.len())
    }
}

fn select<'a, K: Ord + Copy + Hash, V: Clone>(
    table: &'a Table<K, V>,
    only: Option<&'a [K]>,
    first: K,
) -> impl Iterator<Item = (K, &'a V)> + Clone {
    let all = only.is_none().then(|| table.range(first..)).into_iter().flatten();
    let some = only.map_or(&[][..], |ids| &ids[ids.partition_point(|&it| it < first)..]);
    all.chain(some.iter().map(|id| (id, &table[id]))).map(|(&id, record)| (id, record))
}
