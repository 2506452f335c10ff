//! Projects, and what their volumes count against their quotas.
//!
//! Invariant: [`Mirror::promised_to`] includes every change that etcd has put in order, even while it is
//! only an intent. So whoever swaps a project's tally has counted all who swapped it before.

use std::collections::BTreeMap;
use std::ops::Bound;

use holdfast_block::VolumeId;
use holdfast_format::Since;
use holdfast_map::PoolId;
use holdfast_wire::catalog::Subject;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{Intent, Key, Locked, Mirror, Record, VolumeRecord};
use crate::api::{Charge, DEFAULT_PROJECT, Labels, PerSchedule, Quota, Schedules};

const A_DAY_S: u64 = 24 * 3600;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProjectRecord {
    pub name: String,
    /// Random, so that its credentials are of no use in a later project of this name.
    pub id: u64,
    /// Of the request that created it.
    pub token: u64,
    pub quota: Quota,
    pub trash_seconds: u64,
    /// In bytes.
    pub tier_quotas: Since<4, BTreeMap<String, u64>>,
}

/// What a volume is to its owner. None of it bears on what the volume reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenancy {
    pub project: String,
    pub labels: Labels,
    pub schedules: Schedules,
    /// In seconds since 1970. Release 1 did not record it.
    pub created_at: Option<u64>,
    pub is_protected: bool,
    /// Digests of the paths to which it has been backed up, oldest first.
    pub backup_folders: Since<3, Vec<u32>>,
    /// For each schedule, all the volumes that were given it together, in order of id. Some may have left since.
    pub sets: Since<4, PerSchedule<VolumeId>>,
}

impl Default for Tenancy {
    fn default() -> Self {
        let project = DEFAULT_PROJECT.to_owned();
        Self {
            project,
            labels: Labels::new(),
            schedules: Schedules::default(),
            created_at: None,
            is_protected: false,
            backup_folders: Since::default(),
            sets: Since::default(),
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct Accounts {
    by_project: BTreeMap<String, Account>,
    /// Each volume that has an intent, as that will leave it.
    promised: BTreeMap<VolumeId, (String, Charge, PoolId)>,
}

/// A volume's own, and the one that it is moving to if that is of another tier.
type Pools = [Option<PoolId>; 2];

#[derive(Clone, Default)]
struct Account {
    charge: Charge,
    volumes: BTreeMap<(String, VolumeId), Pools>,
    bytes_by_pool: BTreeMap<PoolId, u128>,
}

impl ProjectRecord {
    pub fn blank(name: &str) -> Self {
        let (name, quota) = (name.to_owned(), Quota::default());
        Self { name, id: 0, token: 0, quota, trash_seconds: A_DAY_S, tier_quotas: Since::default() }
    }

    /// In its [`Key::Project`] and [`Key::Tally`].
    pub fn slot(name: &str) -> u64 {
        XxHash3_64::oneshot(name.as_bytes())
    }
}

impl VolumeRecord {
    pub fn charge(&self) -> Charge {
        let snapshots = self.history.snapshots.len() as u64;
        Charge { size_bytes: self.spec.size_bytes.into(), volumes: 1, snapshots }
    }
}

impl Mirror {
    /// The default project has a record only once it has been changed.
    pub fn project(&self, name: &str) -> Option<ProjectRecord> {
        let stored = self.projects.get(&ProjectRecord::slot(name)).filter(|it| it.name == name);
        stored.cloned().or_else(|| (name == DEFAULT_PROJECT).then(|| ProjectRecord::blank(name)))
    }

    /// A rebuild of the map that went on without some drives may have found a volume, and not its project.
    pub fn project_of(&self, volume: &VolumeRecord) -> ProjectRecord {
        let name = &volume.tenancy.project;
        self.project(name).unwrap_or_else(|| ProjectRecord::blank(name))
    }

    pub fn lock_on_project(&self, name: &str) -> Option<Locked> {
        self.lock_on(Key::Project(ProjectRecord::slot(name)).subject()?)
    }

    /// In the order of their names, with those in the trash.
    pub fn volumes_of(
        &self,
        project: &str,
        after: Option<&str>,
    ) -> impl Iterator<Item = &VolumeRecord> + use<'_> {
        let after = after.map(|name| (name.to_owned(), VolumeId::MAX));
        let names = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let volumes = self.accounts.by_project.get(project).map(|it| it.volumes.range(names));
        volumes.into_iter().flatten().filter_map(|((_, id), _)| self.volumes.get(id))
    }

    pub fn charged_to(&self, project: &str) -> Charge {
        self.accounts.by_project.get(project).map(|it| it.charge).unwrap_or_default()
    }

    /// That, and what intents are about to add to it.
    pub fn promised_to(&self, project: &str) -> Charge {
        let coming = self.accounts.promised.iter().filter(|(_, it)| it.0 == project);
        let added = coming.map(|(&id, it)| it.1.beyond(self.charge_for(id, project)));
        added.fold(self.charged_to(project), Charge::plus)
    }

    /// The sizes of its volumes in the tier's pools, with what intents are about to add.
    pub fn promised_in_tier(&self, project: &str, tier: &str) -> u128 {
        let account = self.accounts.by_project.get(project);
        let charged =
            account.into_iter().flat_map(|it| &it.bytes_by_pool).map(|(&pool, &it)| (pool, it));
        let coming = self.accounts.promised.iter().filter(|it| it.1.0 == project);
        let added =
            coming.map(|(&id, it)| (it.2, it.1.beyond(self.charge_for(id, project)).size_bytes));
        charged.chain(added).filter(|it| self.tier_of(it.0) == tier).map(|it| it.1).sum()
    }

    /// A move can end in either tier, so it counts in both until then.
    pub fn pools_charged_for(&self, volume: &VolumeRecord) -> Pools {
        let own = self.pool_of(volume);
        [Some(own), self.goal_of(volume).filter(|&it| self.tier_of(it) != self.tier_of(own))]
    }

    pub fn charge_for(&self, volume: VolumeId, project: &str) -> Charge {
        let volume = self.volumes.get(&volume).filter(|it| it.tenancy.project == project);
        volume.map(VolumeRecord::charge).unwrap_or_default()
    }

    pub(super) fn charge_intent(&mut self, intent: &Intent) {
        for (key, changes) in intent.writes.iter().filter(|(_, changes)| !changes.is_empty()) {
            if let Some(Record::Volume(it)) = self.record_after(*key, changes) {
                let promise = (it.tenancy.project.clone(), it.charge(), self.pool_of(&it));
                self.accounts.promised.insert(it.spec.id, promise);
            }
        }
    }
}

impl Accounts {
    pub fn enter(&mut self, volume: &VolumeRecord, pools: Pools) {
        let account = self.by_project.entry(volume.tenancy.project.clone()).or_default();
        account.charge = account.charge.plus(volume.charge());
        account.volumes.insert((volume.spec.name.clone(), volume.spec.id), pools);
        for pool in pools.into_iter().flatten() {
            *account.bytes_by_pool.entry(pool).or_default() += volume.charge().size_bytes;
        }
    }

    pub fn strike(&mut self, volume: &VolumeRecord) {
        let account = self.by_project.get_mut(&volume.tenancy.project).expect("it was entered");
        account.charge = account.charge.beyond(volume.charge());
        let pools = account.volumes.remove(&(volume.spec.name.clone(), volume.spec.id));
        for pool in pools.into_iter().flatten().flatten() {
            *account.bytes_by_pool.entry(pool).or_default() -= volume.charge().size_bytes;
        }
        if account.volumes.is_empty() {
            self.by_project.remove(&volume.tenancy.project);
        }
    }

    pub fn strike_intent(&mut self, subject: Subject) {
        if let Subject::Volume(id) = subject {
            self.promised.remove(&id);
        }
    }
}
