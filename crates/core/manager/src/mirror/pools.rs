//! The pools, and which drives and groups are in each.
//!
//! Invariant: the index is what the drives' and groups' present records say. A drive may name a pool that has
//! no record, but no group is founded there.

use std::collections::BTreeMap;

use holdfast_block::{DriveId, GroupId};
use holdfast_map::PoolId;
use serde::{Deserialize, Serialize};

use super::{Key, Locked, Mirror, Stage, VolumeRecord};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolRecord {
    pub name: String,
    pub tier: String,
    /// Of the request that created it.
    pub token: u64,
    /// Its drives are leaving, and its groups go to another pool. They cannot be deleted, since a rebuild of the
    /// map would take a missing number for a group on silent drives.
    pub is_deleted: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Pools {
    drives: Lists<DriveId>,
    groups: Lists<GroupId>,
}

impl PoolRecord {
    pub fn blank(name: &str) -> Self {
        Self { name: name.to_owned(), tier: name.to_owned(), token: 0, is_deleted: false }
    }

    pub fn id(&self) -> PoolId {
        PoolId::named(&self.name)
    }
}

impl Pools {
    /// Only a rebuild of the map moves one, if an earlier rebuild had to guess.
    pub(super) fn move_drive(&mut self, drive: DriveId, from: Option<PoolId>, to: PoolId) {
        self.drives.replace(drive, from, to);
    }

    pub(super) fn move_group(&mut self, group: GroupId, from: Option<PoolId>, to: PoolId) {
        self.groups.replace(group, from, to);
    }

    /// In order.
    pub fn drives_in(&self, pool: PoolId) -> &[DriveId] {
        self.drives.0.get(&pool).map_or(&[], Vec::as_slice)
    }

    /// In order.
    pub fn groups_in(&self, pool: PoolId) -> &[GroupId] {
        self.groups.0.get(&pool).map_or(&[], Vec::as_slice)
    }

    pub fn with_drives(&self) -> impl ExactSizeIterator<Item = PoolId> + Clone {
        self.drives.0.keys().copied()
    }

    pub fn with_groups(&self) -> impl ExactSizeIterator<Item = PoolId> + Clone {
        self.groups.0.keys().copied()
    }
}

impl Mirror {
    /// The default pool has a record only once it has been changed.
    pub fn pool(&self, id: PoolId) -> Option<PoolRecord> {
        let blank = || (id == PoolId::DEFAULT).then(|| PoolRecord::blank(PoolId::DEFAULT_NAME));
        self.pool_records.get(&id).cloned().or_else(blank).filter(|it| !it.is_deleted)
    }

    pub fn is_deleted_pool(&self, id: PoolId) -> bool {
        self.pool_records.get(&id).is_some_and(|it| it.is_deleted)
    }

    pub fn deleted_pools(&self) -> impl Iterator<Item = PoolId> + Clone {
        self.pool_records.iter().filter(|it| it.1.is_deleted).map(|it| *it.0)
    }

    pub fn is_in_a_deleted_pool(&self, drive: DriveId) -> bool {
        self.deleted_pools().any(|it| self.pools.drives_in(it).binary_search(&drive).is_ok())
    }

    pub fn tier_of(&self, id: PoolId) -> String {
        self.pool_records.get(&id).map_or_else(|| self.pool_name(id), |it| it.tier.clone())
    }

    pub fn pool_named(&self, name: &str) -> Option<PoolRecord> {
        self.pool(PoolId::named(name)).filter(|it| it.name == name)
    }

    /// In the order of their names.
    pub fn all_pools(&self) -> Vec<PoolRecord> {
        let named = self
            .pool_records
            .values()
            .filter(|it| !it.is_deleted && it.id() != PoolId::DEFAULT)
            .cloned();
        let mut all = Vec::from_iter(named.chain(self.pool(PoolId::DEFAULT)));
        all.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        all
    }

    /// Whether there is, or was meant to be, any but the default one.
    pub fn has_pools(&self) -> bool {
        let mut all = self.pool_records.keys().copied().chain(self.pools.with_drives());
        all.any(|it| it != PoolId::DEFAULT)
    }

    /// Even of one that only its drives name.
    pub fn pool_name(&self, id: PoolId) -> String {
        let mut said = self.pools.drives_in(id).iter().map(|it| &*self.drives[it].pool_name);
        (self.pool_records.get(&id).map(|it| it.name.clone()))
            .or_else(|| (id == PoolId::DEFAULT).then(|| PoolId::DEFAULT_NAME.to_owned()))
            .or_else(|| said.find(|it| !it.is_empty()).cloned())
            .unwrap_or_else(|| format!("unknown-{:x}", id.0))
    }

    pub fn pool_of_drive(&self, drive: DriveId) -> Option<PoolId> {
        self.drives.get(&drive).map(|it| *it.pool)
    }

    pub fn pool_of_group(&self, group: GroupId) -> PoolId {
        self.provisions.pool_of(group)
    }

    pub fn pool_of(&self, volume: &VolumeRecord) -> PoolId {
        volume.spec.groups.first().map_or(PoolId::DEFAULT, |&it| self.pool_of_group(it))
    }

    /// Where its new body is, until the move has ended.
    pub fn goal_of(&self, volume: &VolumeRecord) -> Option<PoolId> {
        let has_ended = matches!(volume.moving()?.stage, Stage::Ended { .. } | Stage::Erasing(_));
        let body = volume.other_body().filter(|_| !has_ended)?;
        Some(self.pool_of_group(*body.groups.first()?))
    }

    pub fn lock_on_pool(&self, id: PoolId) -> Option<Locked> {
        self.lock_on(Key::Pool(id).subject()?)
    }
}

/// Each is in order, and none is empty.
#[derive(Clone, Debug, PartialEq)]
struct Lists<T>(BTreeMap<PoolId, Vec<T>>);

impl<T> Default for Lists<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Ord + Copy> Lists<T> {
    fn replace(&mut self, item: T, from: Option<PoolId>, to: PoolId) {
        if from == Some(to) {
            return;
        }
        if let Some(list) = from.and_then(|it| self.0.get_mut(&it)) {
            list.retain(|&it| it != item);
            self.0.retain(|_, it| !it.is_empty());
        }
        let list = self.0.entry(to).or_default();
        list.insert(list.partition_point(|&it| it < item), item);
    }
}
