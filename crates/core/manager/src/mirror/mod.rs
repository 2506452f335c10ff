//! etcd's contents at one revision, with the indexes that spare every other module a scan.
//!
//! Invariant: it changes only by what etcd has committed, a whole revision at a time, so an
//! [`Edit`] planned from it either finds the same records in etcd or does nothing.

mod births;
mod changes;
mod council;
mod deletes;
mod deposed;
mod electives;
mod electorate;
mod errands;
mod follow;
mod grants;
mod harmless;
mod history;
mod intents;
mod layout;
mod limps;
mod moves;
mod notices;
mod orphans;
mod outcomes;
mod permits;
mod placements;
mod pools;
mod premises;
mod projects;
mod provisions;
mod records;
mod recount;
mod release_1;
mod served;
mod soundness;
mod summaries;
mod table;
mod transitions;
mod trash;
mod unfinished;
mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use holdfast_block::{DriveId, GroupId, VolumeId};
use holdfast_format::Release;
use holdfast_map::{GatewayId, GroupRecord, LaneId, Member, PoolId, RackId, Route, Site, Start};
use holdfast_wire::catalog::Subject;
use holdfast_wire::control::{LayerTask, PostedDeletes, Purge};
use holdfast_wire::notice::Serial;
use holdfast_wire::peer::Gap;

pub use births::Birth;
pub use changes::{Aspect, Topic};
pub use council::{Council, Managers, address_digest};
pub use deletes::Deleted;
pub use electives::is_elective;
pub use electorate::{Electorate, Voter};
pub use errands::{Errand, Work};
pub use follow::{News, Refusal};
pub use history::{History, Leftovers, PendingLayerTask, Snapshot, SnapshotId, SnapshotKind};
pub use intents::{Intent, Locked, Parcel, SAVED_IN, check_format, quorum, read_entry};
pub use limps::{Evidence, Limp, Limper};
pub use moves::{GivenUp, Move, Stage, stripes_of};
pub use notices::{Notices, Scope, Window};
pub use orphans::{OrphanList, Orphans};
pub use pools::PoolRecord;
pub use projects::{ProjectRecord, Tenancy};
pub use provisions::{Provision, Ranking};
pub use records::{
    Doubt, DriveRecord, FORMAT, GatewayRecord, Key, LaneStart, PurgeRecord, Record, Saving,
    TenureRecord, UNFINISHED, VolumeRecord,
};
pub use soundness::{MOST_COUNTED, MOST_GROUPS, find_unsound};
pub use trash::{TrashId, Trashed};
pub use unfinished::{IMPORTING, MIXED_LABEL, MIXTURE, is_an_old_filler};
pub use versions::{LastChanges, REBUILD_MARGIN, successor_of};

pub use self::table::Table;
use crate::etcd::{Change, Revision};
use crate::lending::{Lent, LentMap};

/// A clone is cheap, as long as every field that grows with the fleet is [lent](crate::lending).
#[derive(Clone, Default)]
pub struct Mirror {
    /// etcd's, plus `revision_base`.
    pub revision: Revision,
    pub revision_base: Revision,
    pub versions: versions::Versions,
    pub drives: Table<DriveId, DriveRecord>,
    pub groups: Table<GroupId, GroupRecord>,
    pub gateways: BTreeMap<GatewayId, GatewayRecord>,
    pub volumes: Table<VolumeId, VolumeRecord>,
    /// By their slots.
    pub projects: BTreeMap<u64, ProjectRecord>,
    pub trash: BTreeSet<TrashId>,
    /// The volumes that have one.
    pub errands: BTreeSet<VolumeId>,
    /// Those, and all others that may have a job.
    pub with_jobs: BTreeSet<VolumeId>,
    /// The clones that have, or may have, copies from a flattening that was called off.
    pub with_leftovers: BTreeSet<VolumeId>,
    pub moving: BTreeSet<VolumeId>,
    pub purges: BTreeMap<VolumeId, PurgeRecord>,
    /// By their shares, each with the oldest first.
    pub deleted: BTreeMap<u8, Vec<Deleted>>,
    pub last_volume: VolumeId,
    pub scrub_round: u64,
    pub notices: Notices,
    pub balance_round: u64,
    pub revoked: BTreeSet<Serial>,
    /// Whether that list has been handed out since it was last read from etcd.
    pub are_revocations_spread: bool,
    pub unclaimed: BTreeSet<VolumeId>,
    pub orphans: orphans::AllOrphans,
    pub posted_deletes: PostedDeletes,
    pub intents: BTreeMap<Subject, Intent>,
    /// Empty until just before the first groups are founded.
    pub council: Option<Council>,
    pub electorate: Electorate,
    /// The one that an intent is about to put in its place.
    pub next_electorate: Option<Electorate>,

    active_release: Release,
    modified: LentMap<Key, Revision>,
    changes: Lent<changes::Changes>,
    accounts: Lent<projects::Accounts>,
    page_names: LentMap<VolumeId, layout::PageNames>,
    summaries: summaries::Summaries,
    pub placements: Lent<placements::Placements>,
    pub provisions: Lent<provisions::Provisions>,
    /// Empty between revisions.
    share_changes: Vec<(GroupId, provisions::Share)>,
    pub served: Lent<served::Served>,
    volumes_by_name: Lent<BTreeMap<String, VolumeId>>,
    volumes_by_birth: Lent<BTreeSet<(Birth, VolumeId)>>,
    pub pools: Lent<pools::Pools>,
    pool_records: BTreeMap<PoolId, PoolRecord>,
    /// Those that have neither started since release 1 nor been removed.
    pub old_gateways: BTreeSet<GatewayId>,
    deposed_by_gateway: BTreeSet<(GatewayId, VolumeId)>,
    /// Clones, and deleted ones that are still being purged.
    readers_by_snapshot: Lent<BTreeSet<(SnapshotId, VolumeId)>>,
    owners: Lent<moves::Owners>,
    /// By the ids of their bodies, as are the purges and the erasures.
    volumes_by_group: Lent<BTreeSet<(GroupId, VolumeId)>>,
    /// Of volumes whose creation is still an intent.
    promised_names: BTreeMap<String, VolumeId>,
    promised_by_group: Lent<BTreeSet<(GroupId, VolumeId)>>,
    layer_tasks_by_group: Lent<BTreeSet<(GroupId, VolumeId)>>,
    purges_by_group: Lent<BTreeSet<(GroupId, VolumeId)>>,
    /// Of the bodies that moves have left.
    erasures_by_group: Lent<BTreeSet<(GroupId, VolumeId)>>,
    grants_changed: BTreeMap<LaneId, Revision>,
    /// The highest of the groups'. Every lane needs permits that are no older.
    pub permits_from: Revision,
    /// No earlier than when that was last raised. A lane may have been sent lists in between.
    loss_recorded_at: Revision,
    /// Of any gateway's record. Each grant says whether some gateway has yet to be upgraded.
    gateways_changed_at: Revision,
    /// Of any drive's record, on which routes depend.
    pub drives_changed_at: Revision,
    news: News,
}

/// Records to write together, each only if it is still as the mirror had it. An empty edit just
/// brings the mirror up to date.
#[derive(Debug, Default)]
pub struct Edit(pub Vec<Write>);

#[derive(Debug)]
pub struct Write {
    pub key: Key,
    pub expected: Revision,
    /// To the record's key, and to any of its pages. Without any, the write is only a guard.
    pub changes: Vec<Change>,
    /// As for the key, unless the edit says otherwise.
    pub saving: Saving,
    /// Why it must never be made. Only a bug in a decision gives one.
    pub flaw: Option<String>,
}

impl Edit {
    pub fn and(mut self, other: Self) -> Self {
        self.0.extend(other.0);
        self
    }

    /// Makes an exception to how its kinds of record are saved on the drives.
    pub fn saved(mut self, saving: Saving) -> Self {
        self.0.iter_mut().for_each(|write| write.saving = saving);
        self
    }

    pub fn flaw(&self) -> Option<&str> {
        self.0.iter().find_map(|write| write.flaw.as_deref())
    }

    pub fn keys(&self) -> impl Iterator<Item = Key> + '_ {
        self.0.iter().map(|write| write.key)
    }
}

impl Mirror {
    /// Never one that this build does not speak: see [`Self::leave_unspoken_release`].
    pub fn active_release(&self) -> Release {
        self.active_release.max(Release::PREVIOUS)
    }

    pub fn is_at_an_unspoken_release(&self) -> bool {
        self.active_release < Release::PREVIOUS
    }

    /// It must land before any other edit of this build's. It does not wait for the drives to save it, since
    /// they may need such an edit in order to start.
    pub fn leave_unspoken_release(&self) -> Option<Edit> {
        self.is_at_an_unspoken_release().then(|| {
            let raise = self.put(Record::ActiveRelease(self.decided_release()));
            self.write_ahead(raise.saved(Saving::Afterwards)).expect("it waits for no lock")
        })
    }

    /// The active release, or the one that will be once the drives have saved it. Nothing calls that off.
    pub fn decided_release(&self) -> Release {
        let intent = Key::ActiveRelease.subject().and_then(|it| self.intents.get(&it));
        let mut writes = intent.into_iter().flat_map(|it| &it.writes);
        match writes.find_map(|(key, changes)| self.record_after(*key, changes)) {
            Some(Record::ActiveRelease(release)) => release.max(self.active_release()),
            _ => self.active_release(),
        }
    }

    /// Whether a drive that has obeyed this version has yet to hear of the active release.
    pub fn release_is_news_to(&self, obeyed: Option<holdfast_map::MapVersion>) -> bool {
        obeyed.map(|it| it.revision) < self.modified.get(&Key::ActiveRelease).copied()
    }

    pub fn put(&self, record: Record) -> Edit {
        match self.check_write(&record) {
            Ok(()) => self.edit(record.key(), Some(record)),
            Err(flaw) => {
                Edit(vec![Write { flaw: Some(flaw), ..self.write(record.key(), Vec::new()) }])
            }
        }
    }

    pub fn delete(&self, key: Key) -> Edit {
        self.edit(key, None)
    }

    /// Changes nothing, but fails the swap if the record is no longer as the mirror has it.
    pub fn guard(&self, key: Key) -> Edit {
        Edit(vec![self.write(key, Vec::new())])
    }

    fn edit(&self, key: Key, record: Option<Record>) -> Edit {
        Edit(vec![self.write(key, self.changes(key, record.as_ref()))])
    }

    fn write(&self, key: Key, changes: Vec<Change>) -> Write {
        Write { key, expected: self.modified(key), changes, saving: key.saving(), flaw: None }
    }

    /// The revision of the record's last change. As in etcd, it is 0 if there is no such record.
    pub fn modified(&self, key: Key) -> Revision {
        self.modified.get(&key).copied().unwrap_or(0)
    }

    pub fn has(&self, key: Key) -> bool {
        self.modified.contains_key(&key)
    }

    pub fn record(&self, key: Key) -> Option<Record> {
        self.has(key).then(|| match key {
            Key::RevisionBase => Record::RevisionBase(self.revision_base),
            Key::Horizon => Record::Horizon(self.versions.horizon()),
            Key::Writer(id) => self.versions.record_of(id),
            Key::Drive(id) => Record::Drive(id, self.drives[&id].clone()),
            Key::Group(id) => Record::Group(self.groups[&id].clone()),
            Key::Gateway(id) => Record::Gateway(self.gateways[&id].clone()),
            Key::Volume(id) => Record::Volume(Box::new(self.volumes[&id].clone())),
            Key::Purge(id) => Record::Purge(id, self.purges[&id].clone()),
            Key::Deleted(share) => Record::Deleted(share, self.deleted[&share].clone()),
            Key::Project(slot) => Record::Project(self.projects[&slot].clone()),
            Key::Pool(id) => Record::Pool(self.pool_records[&id].clone()),
            Key::Tally(slot) => Record::Tally(slot),
            Key::LastVolume => Record::LastVolume(self.last_volume),
            Key::ActiveRelease => Record::ActiveRelease(self.active_release),
            Key::ScrubRound => Record::ScrubRound(self.scrub_round),
            Key::Notices => Record::Notices(self.notices.clone()),
            Key::BalanceRound => Record::BalanceRound(self.balance_round),
            Key::Revoked => Record::Revoked(self.revoked.clone()),
            Key::Orphans => Record::Orphans(self.orphans.shared()),
            Key::ProjectOrphans(slot) => {
                Record::ProjectOrphans(slot, self.orphans.list(OrphanList::Project(slot)))
            }
            Key::PostedDeletes => Record::PostedDeletes(self.posted_deletes.clone()),
            Key::Unclaimed => Record::Unclaimed(self.unclaimed.clone()),
            Key::Council => Record::Council(self.council.clone().unwrap_or_default()),
            Key::Electorate => Record::Electorate(self.electorate.clone()),
            Key::Announcement => Record::Announcement,
            Key::Intent(subject) => Record::Intent(Box::new(self.intents[&subject].clone())),
        })
    }

    /// 0 for a group that is not in the map.
    pub fn config(&self, group: GroupId) -> u32 {
        self.summary(group).freshness.0
    }

    /// Groups are never deleted, so this is also about how many there are.
    pub fn next_group(&self) -> GroupId {
        GroupId(self.groups.last_key_value().map_or(0, |(id, _)| id.0 + 1))
    }

    pub fn groups_on(&self, drive: DriveId) -> impl Iterator<Item = GroupId> + '_ {
        self.placements.groups_on(drive).iter().copied()
    }

    /// The groups that every one of the drives is a member of, in order.
    pub fn groups_on_all(
        &self,
        mut drives: impl Iterator<Item = DriveId> + Clone,
    ) -> impl Iterator<Item = GroupId> {
        let is_on = |id, drive| self.placements.groups_on(drive).contains(&id);
        let on_first = drives.next().into_iter().flat_map(|first| self.groups_on(first));
        on_first.filter(move |&id| drives.clone().all(|drive| is_on(id, drive)))
    }

    /// The groups whose routes the drive keeps: those that it is a member of, or a standby for.
    pub fn groups_listing(&self, drive: DriveId) -> impl Iterator<Item = GroupId> + '_ {
        self.groups_on(drive).chain(self.placements.stood_by_for(drive).iter().copied())
    }

    /// The groups that would lose something with the drive: a copy, or their witness.
    pub fn groups_relying_on(&self, drive: DriveId) -> impl Iterator<Item = GroupId> + '_ {
        self.groups_listing(drive).filter(move |id| {
            self.groups[id].member(drive).is_some() || self.groups[id].is_witness(drive)
        })
    }

    pub fn load(&self, drive: DriveId) -> usize {
        self.placements.groups_on(drive).len()
    }

    pub fn standby_load(&self, drive: DriveId) -> usize {
        self.placements.stood_by_for(drive).len()
    }

    pub fn rack(&self, drive: DriveId) -> &str {
        self.drives.get(&drive).map_or("", |record| &record.rack)
    }

    pub fn rack_id(&self, drive: DriveId) -> RackId {
        RackId::named(self.rack(drive))
    }

    /// The drive as a member that has yet to catch up.
    pub fn newcomer(&self, drive: DriveId) -> Member {
        Member::uncounted(drive, self.rack_id(drive))
    }

    pub fn has_later_start(&self, drive: DriveId, than: Start) -> bool {
        self.drives.get(&drive).is_some_and(|it| than.is_before(Start::number(it.starts)))
    }

    pub fn route(&self, group: GroupId) -> Option<Route> {
        let record = self.groups.get(&group)?;
        let sites = record.drives().map(|id| {
            let drive = self.drives.get(&id)?;
            Some(Site {
                drive: id,
                rack: RackId::named(&drive.rack),
                shard: drive.shard,
                address: drive.address,
                start: Start::number(drive.starts),
            })
        });
        let sites = sites.collect::<Option<_>>()?;
        let (_, sites_revision) = self.summary(group).freshness;
        Some(Route { record: record.clone(), sites, sites_revision, map_version: self.version() })
    }

    pub fn routes(&self, groups: BTreeSet<GroupId>) -> Vec<Route> {
        groups.into_iter().filter_map(|group| self.route(group)).collect()
    }

    /// An export has no record of its own, so it always may have.
    pub fn may_have_changed(&self, volume: VolumeId, since: Revision) -> bool {
        self.modified.get(&Key::Volume(volume)).is_none_or(|&modified| modified > since)
    }

    pub fn volume_named(&self, name: &str) -> Option<&VolumeRecord> {
        self.volumes.get(self.volumes_by_name.get(name)?).filter(|it| it.trashed.is_none())
    }

    pub fn volumes_by_name(&self) -> impl Iterator<Item = &VolumeRecord> {
        self.volumes_after(None)
    }

    /// In the order of their names, without those in the trash.
    pub fn volumes_after(
        &self,
        name: Option<&str>,
    ) -> impl Iterator<Item = &VolumeRecord> + use<'_> {
        let names = (name.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let ids = self.volumes_by_name.range::<str, _>(names);
        ids.filter_map(|(_, id)| self.volumes.get(id)).filter(|it| it.trashed.is_none())
    }

    /// The clones that read the snapshot, with those that are deleted and not yet purged.
    pub fn readers_of(&self, snapshot: SnapshotId) -> impl Iterator<Item = VolumeId> {
        let readers = (snapshot, VolumeId(0))..=(snapshot, VolumeId::MAX);
        self.readers_by_snapshot.range(readers).map(|&(_, reader)| reader)
    }

    /// Those that have not been removed.
    pub fn present_gateways(&self) -> impl Iterator<Item = &GatewayRecord> {
        self.gateways.values().filter(|it| !*it.is_removed)
    }

    pub fn gateway_of(&self, volume: &VolumeRecord) -> Option<&GatewayRecord> {
        self.gateways.get(&volume.holding_gateway()?)
    }

    pub fn lane_of(&self, volume: &VolumeRecord) -> Option<LaneId> {
        self.lane_at(volume.holding_gateway()?, volume.spec.id)
    }

    /// A lane whose list is older than this needs a new one.
    pub fn grants_changed(&self, lane: LaneId) -> Revision {
        self.grants_changed.get(&lane).copied().unwrap_or(1).max(self.loss_recorded_at)
    }

    pub fn volumes_in(&self, group: GroupId) -> impl Iterator<Item = VolumeId> {
        self.bodies_in(group).map(|it| self.owner_of(it))
    }

    pub fn bodies_in(&self, group: GroupId) -> impl Iterator<Item = VolumeId> {
        self.volumes_by_group
            .range((group, VolumeId(0))..=(group, VolumeId::MAX))
            .map(|&(_, id)| id)
    }

    /// By the ids of the bodies.
    pub fn purges_in(&self, group: GroupId) -> impl Iterator<Item = (GroupId, VolumeId)> + '_ {
        let all = (group, VolumeId(0))..=(group, VolumeId::MAX);
        self.purges_by_group.range(all.clone()).chain(self.erasures_by_group.range(all)).copied()
    }

    /// Ids are given out in rising order, and a body's groups never change. So an id that has
    /// been given out, and is no live or promised volume's in this group, never will be. An unclaimed
    /// volume's groups are not known, so it counts as being in all of them. And while drives are missing
    /// that the map was rebuilt without, any id from before may be that of a volume which only they know.
    ///
    /// A gap is for ever, and a map that lacks what is newer than `noted` may yet take this one's place.
    /// So the gap covers no id that such a map could have, or give out. `None` if the volume's is one.
    ///
    /// A finished delete that is told again covers no later id, since this map may have been restored from
    /// before such a volume was made. Nobody has ordered a delete under it that would excuse that.
    pub fn purge(&self, group: GroupId, volume: VolumeId, noted: Revision) -> Option<Purge> {
        let may_be_undone = |id: &VolumeId| !self.is_delete_final(self.owner_of(*id), noted);
        let record = self.purges.get(&self.owner_of(volume));
        let is_second = record.and_then(|it| it.first.as_ref()).is_some_and(|it| it.id != volume);
        if may_be_undone(&volume) || is_second {
            return None;
        }
        let unsurveyed = self.last_unsurveyed_volume();
        if Some(volume) <= unsurveyed {
            return Some(Purge { volume, gap: Gap::of(volume) });
        }
        let indexes = [&self.volumes_by_group, &self.promised_by_group];
        let (below, above) =
            ((group, VolumeId(0))..=(group, volume), (group, volume)..=(group, VolumeId::MAX));
        let deleted = |range| self.purges_by_group.range(range).map(|(_, id)| id);
        let doubtful_below = deleted(below.clone()).rfind(|it| may_be_undone(it));
        let doubtful_above = deleted(above.clone()).find(|it| may_be_undone(it));
        let below = indexes.iter().filter_map(|it| it.range(below.clone()).next_back()).max();
        let above = indexes.iter().filter_map(|it| it.range(above.clone()).next()).min();
        let newest = self.last_volume.0;
        let below = below.map(|(_, id)| id).max(self.unclaimed.range(..volume).next_back());
        let below = below.max(unsurveyed.as_ref()).max(doubtful_below);
        let above =
            above.map(|(_, id)| id).into_iter().chain(self.unclaimed.range(volume..).next());
        let first = below.map_or(0, |below| below.0.saturating_add(1));
        let last = above.chain(doubtful_above).min().map_or(newest, |it| it.0.saturating_sub(1));
        // No volume takes effect before its id has been noted, and with it every lower one.
        let settled = match self.modified(Key::LastVolume) <= noted {
            true => VolumeId::MAX,
            false => self.volumes.last_key_value().map_or(volume, |(&id, _)| id.max(volume)),
        };
        let last = if record.is_none() { volume } else { settled.min(VolumeId(last)) };
        Some(Purge { volume, gap: Gap { first: VolumeId(first), last } })
    }

    /// What the group has yet to do, for any volume.
    pub fn layer_tasks_in(&self, group: GroupId) -> impl Iterator<Item = &LayerTask> {
        let volumes =
            self.layer_tasks_by_group.range((group, VolumeId(0))..=(group, VolumeId::MAX));
        let pending_tasks = volumes.flat_map(|(_, id)| self.volumes[id].history.pending_tasks());
        pending_tasks
            .filter(move |pending_task| pending_task.groups.contains(&group))
            .map(|pending_task| &pending_task.layer_task)
    }

    /// Of drives, groups and volumes, since the mirror was made.
    pub fn records_read(&self) -> u64 {
        self.drives.reads() + self.groups.reads() + self.volumes.reads()
    }
}

/// Breaks ties the same way on every manager, without favouring low ids.
pub fn shuffle(id: u64, salt: u64) -> u64 {
    twox_hash::XxHash3_64::oneshot_with_seed(salt, &id.to_le_bytes())
}
