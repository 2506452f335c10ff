//! Keeps the mirror and its indexes in step with etcd.
//!
//! Invariant: a revision or snapshot is taken whole or refused whole, and no group's config falls.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{DriveId, GroupId, VolumeId};
use holdfast_format::UnknownVersion;
use holdfast_map::{Body, GroupRecord, LaneId, MapVersion, PoolId};
use holdfast_wire::catalog::Subject;
use holdfast_wire::control::LayerTask;

use super::changes::Changes;
use super::layout::{PageNames, Parts, locate};
use super::moves::owners_in;
use super::orphans::OrphanList;
use super::provisions::Share;
use super::records::{UNFINISHED, VERSIONS};
use super::{
    DriveRecord, GatewayRecord, Key, Leftovers, Mirror, ProjectRecord, Record, VolumeRecord,
    is_elective, stripes_of,
};
use crate::etcd::{Change, Entry, Revision};

/// Who must be told of what has changed.
#[derive(Clone, Default)]
pub struct News {
    pub routes: BTreeSet<(DriveId, GroupId)>,
    /// The groups whose routes have changed, or that have been given something to do.
    pub stirred: BTreeSet<GroupId>,
    pub lanes: BTreeSet<LaneId>,
    /// Layer tasks that have just been set.
    pub layer_tasks: Vec<(GroupId, LayerTask)>,
    pub scrub: bool,
    pub announcement: bool,
    /// Those that are new, or have a new drive.
    pub pools_grown: BTreeSet<PoolId>,
    pub group_founded: bool,
    pub notices: bool,
    pub groups_changed: usize,
    pub elective_changes: usize,
    /// Members that some group has stopped counting, although no manager had excused them.
    pub dropped: BTreeSet<DriveId>,
    /// Those that have taken effect, or have been replaced, with their versions.
    pub intents_ended: Vec<(Subject, Revision)>,
    pub losses_accepted: Vec<GroupId>,
    /// A volume or a snapshot of each has gone for good.
    pub projects_freeing: BTreeSet<String>,
}

/// A record as etcd has it.
pub(super) struct Stored {
    pub record: Record,
    pages: PageNames,
    modified: Revision,
}

/// Why a manager will not act on what etcd holds.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error(
        "the map has gone backwards or has forked: etcd lacks the change at {seen}, which {by} has seen"
    )]
    OldMap { seen: MapVersion, by: String },
    #[error("the map has gone backwards: {group} has been in config {seen}, but etcd has {found}")]
    Config { group: GroupId, seen: u32, found: u32 },
    #[error("etcd's record {0} is damaged")]
    Unreadable(Key),
    #[error("etcd's record {} cannot be read: {}", .0, .1.cause())]
    UnknownFormat(Key, UnknownVersion),
    #[error("a rebuild of the map has begun and not finished")]
    Rebuilding,
    #[error("etcd has been replaced or refilled, so the map is being read again")]
    Replaced,
}

impl Refusal {
    pub fn is_of_an_old_map(&self) -> bool {
        matches!(self, Self::OldMap { .. } | Self::Config { .. })
    }

    pub fn remedy(&self) -> &'static str {
        match self {
            Self::UnknownFormat(_, unknown) => unknown.remedy(),
            Self::Rebuilding => "Wait, or run `holdfast map rebuild` again if it was cut off.",
            Self::Unreadable(_) => {
                "Run `holdfast map rebuild`. This manager changes nothing meanwhile."
            }
            Self::Replaced => "Wait.",
            Self::OldMap { .. } | Self::Config { .. } => {
                "Run `holdfast map rebuild`, which makes a current map from the drives. Or, if \
                 etcd's newest data still exists, start etcd on that. If two etcds are running, \
                 stop one first. If there is nothing to rebuild, restart this manager. An older \
                 map would undo saved writes, so this manager changes nothing meanwhile."
            }
        }
    }
}

impl Mirror {
    pub fn take_news(&mut self) -> News {
        std::mem::take(&mut self.news)
    }

    /// Takes the revision after this one.
    pub fn apply(&mut self, changes: &[Change]) -> Result<(), Refusal> {
        let mut changed = BTreeMap::<Key, Parts>::new();
        for change in changes {
            let Some((key, page)) = locate(&change.key) else { continue };
            changed.entry(key).or_default().add(page, change.value.as_deref());
        }
        let revision = self.revision + 1;
        let read = |(key, parts)| Ok((key, self.read(key, &parts, revision, false)?));
        let records: BTreeMap<_, _> = changed.into_iter().map(read).collect::<Result<_, _>>()?;
        for (&key, stored) in &records {
            self.note_change(key, stored.as_ref().map(|it| &it.record));
        }
        self.advance_to(revision, records)
    }

    /// Takes a snapshot as the difference from what is here, so that its news is not lost.
    pub fn reload(&mut self, revision: Revision, entries: &[Entry]) -> Result<(), Refusal> {
        let mut found = BTreeMap::<Key, (Parts, Revision)>::new();
        for entry in entries {
            let Some((key, page)) = locate(&entry.key) else { continue };
            let (parts, modified) = found.entry(key).or_default();
            parts.add(page, Some(&entry.value));
            *modified = entry.modified.max(*modified);
        }
        let mut records: BTreeMap<_, _> = self.modified.keys().map(|&key| (key, None)).collect();
        for (key, (parts, modified)) in found {
            if self.modified.get(&key) == Some(&modified) && self.has_pages(key, &parts) {
                records.remove(&key);
            } else {
                records.insert(key, self.read(key, &parts, modified, true)?);
            }
        }
        self.advance_to(revision, records)?;
        self.changes = Changes::unknown_until(revision).into();
        Ok(())
    }

    /// `None` if the record has been deleted.
    pub(super) fn read(
        &self,
        key: Key,
        parts: &Parts,
        modified: Revision,
        are_all: bool,
    ) -> Result<Option<Stored>, Refusal> {
        if parts.is_deletion() {
            return Ok(None);
        }
        let value = parts.value.flatten().unwrap_or_default();
        let read = match key {
            Key::Volume(id) => (self.assemble(id, parts, are_all))
                .map(|(volume, pages)| (Record::Volume(Box::new(volume)), pages)),
            _ => Record::decode(key, value).map(|record| (record, PageNames::new())),
        };
        let (record, pages) = read.ok_or_else(|| why_unreadable(key, parts))?;
        Ok(Some(Stored { record, pages, modified }))
    }

    fn advance_to(
        &mut self,
        revision: Revision,
        records: BTreeMap<Key, Option<Stored>>,
    ) -> Result<(), Refusal> {
        for (&key, record) in &records {
            let Key::Group(group) = key else { continue };
            let record = record.as_ref().map(|it| &it.record);
            let found = if let Some(Record::Group(new)) = record { new.config } else { 0 };
            if found < self.config(group) {
                return Err(Refusal::Config { group, seen: self.config(group), found });
            }
        }
        self.revision = revision;
        for (key, record) in records {
            if let Key::Volume(id) = key {
                let record = record.as_ref().map(|it| &it.record);
                let new = if let Some(Record::Volume(new)) = record { Some(&**new) } else { None };
                self.announce_volume(id, new);
                self.restripe(id, new);
            }
            self.remove(key);
            if let Some(Stored { record, pages, modified }) = record {
                if let Key::Volume(id) = key {
                    self.page_names.insert(id, pages);
                }
                self.modified.insert(key, modified);
                self.insert(record, modified);
            }
        }
        self.settle_shares();
        Ok(())
    }

    /// Only these and tallies are ever deleted. `insert` replaces the others.
    fn remove(&mut self, key: Key) {
        let modified = self.modified.remove(&key).unwrap_or(0);
        match key {
            Key::Writer(id) => self.versions.remove(id),
            Key::Volume(id) => self.remove_volume(id),
            Key::Project(slot) => drop(self.projects.remove(&slot)),
            Key::Pool(id) => drop(self.pool_records.remove(&id)),
            Key::Intent(subject) => {
                self.accounts.strike_intent(subject);
                self.remove_intent(subject, modified)
            }
            Key::Purge(id) => {
                let purge = self.purges.remove(&id).unwrap_or_default();
                stripes_of(purge.bodies(id)).for_each(|it| _ = self.purges_by_group.remove(&it));
                owners_in(key, purge.bodies(id)).for_each(|it| _ = self.owners.remove(&it));
                for parent in purge.parents {
                    self.readers_by_snapshot.remove(&(parent, id));
                }
            }
            _ => {}
        }
    }

    fn insert(&mut self, record: Record, revision: Revision) {
        match record {
            Record::RevisionBase(base) => self.revision_base = base,
            Record::Horizon(horizon) => self.versions.set_horizon(horizon),
            Record::Writer(writer, before) => {
                self.versions.insert(MapVersion { revision, writer }, before)
            }
            Record::Drive(id, drive) => self.insert_drive(id, drive),
            Record::Group(group) => self.insert_group(group),
            Record::Gateway(gateway) => self.insert_gateway(gateway),
            Record::Volume(volume) => self.insert_volume(*volume, revision),
            Record::Purge(id, purge) => {
                self.news.stirred.extend(stripes_of(purge.bodies(id)).map(|it| it.0));
                self.purges_by_group.extend(stripes_of(purge.bodies(id)));
                self.owners.extend(owners_in(Key::Purge(id), purge.bodies(id)));
                self.readers_by_snapshot.extend(purge.parents.iter().map(|&parent| (parent, id)));
                self.purges.insert(id, purge);
            }
            Record::Deleted(share, listed) => drop(self.deleted.insert(share, listed)),
            Record::LastVolume(id) => self.last_volume = id,
            Record::ScrubRound(round) => {
                self.scrub_round = round;
                self.news.scrub = true;
            }
            Record::Notices(notices) => (self.notices, self.news.notices) = (notices, true),
            Record::BalanceRound(round) => self.balance_round = round,
            Record::Revoked(serials) => {
                (self.revoked, self.are_revocations_spread) = (serials, false)
            }
            Record::Orphans(orphans) => self.insert_orphans(OrphanList::Shared, orphans, revision),
            Record::ProjectOrphans(slot, orphans) => {
                self.insert_orphans(OrphanList::Project(slot), orphans, revision)
            }
            Record::PostedDeletes(posted) => self.posted_deletes = posted,
            Record::Unclaimed(ids) => self.unclaimed = ids,
            Record::Council(council) => self.council = Some(council),
            Record::Electorate(electorate) => self.electorate = electorate,
            Record::Announcement => self.news.announcement = true,
            Record::Project(it) => drop(self.projects.insert(ProjectRecord::slot(&it.name), it)),
            Record::ActiveRelease(release) => self.active_release = release,
            Record::Pool(pool) => {
                self.news.pools_grown.insert(pool.id());
                self.pool_records.insert(pool.id(), pool);
            }
            Record::Tally(_) => {}
            Record::Intent(intent) => {
                self.charge_intent(&intent);
                self.insert_intent(*intent)
            }
        }
    }

    fn insert_drive(&mut self, id: DriveId, drive: DriveRecord) {
        self.drives_changed_at = self.drives_changed_at.max(self.modified(Key::Drive(id)));
        let (moves, pool) = (drive.moves, *drive.pool);
        let (from, old_pool) = (self.server_of(id), self.pool_of_drive(id));
        if old_pool != Some(pool) {
            self.pools.move_drive(id, old_pool, pool);
        }
        self.placements.move_drive(id, from, drive.shard.server);
        match self.drives.insert(id, drive) {
            None => _ = self.news.pools_grown.insert(pool),
            Some(old) if old.moves != moves => {
                for group in self.groups_listing(id).collect::<Vec<_>>() {
                    self.news.routes.extend(self.groups[&group].drives().map(|it| (it, group)));
                }
            }
            Some(_) => {}
        }
        for group in self.groups_listing(id).collect::<Vec<_>>() {
            self.summarise(group);
        }
    }

    fn insert_group(&mut self, group: GroupRecord) {
        let id = group.id;
        let old = self.groups.get(&id);
        let is_new = old.is_none();
        if old.is_some_and(|old| old.history_from != group.history_from) {
            self.news.losses_accepted.push(id);
        }
        if group.permits_from() > old.map_or(0, GroupRecord::permits_from) {
            self.loss_recorded_at = self.loss_recorded_at.max(self.modified(Key::Group(id)));
        }
        self.permits_from = self.permits_from.max(group.permits_from());
        self.placements.change_group(old, &group);
        let drives = |it: &GroupRecord| Vec::from_iter(it.members.iter().map(|it| it.drive));
        if old.is_none_or(|old| drives(old) != drives(&group)) {
            self.provisions.change_members(old, &group);
        }
        let old_pool = old.map(|it| *it.pool);
        if old_pool != Some(*group.pool) {
            self.pools.move_group(id, old_pool, *group.pool);
            self.provisions.enter(id, *group.pool);
        }
        self.news.elective_changes += usize::from(old.is_some_and(|it| is_elective(it, &group)));
        let is_dropped = |it: &DriveId| {
            group.member(*it).is_some() && !group.counts(*it) && !group.excused.contains(it)
        };
        self.news.dropped.extend(old.into_iter().flat_map(GroupRecord::counted).filter(is_dropped));
        let members = old.iter().flat_map(|old| &old.members).chain(&group.members);
        self.news.routes.extend(members.map(|member| (member.drive, id)));
        // A standby that stays idle is in no hurry: its next report gets it the route, and so does any
        // question that it is asked.
        let stays_idle = |drive| {
            let is_idle = |it: &GroupRecord| {
                it.pure_standbys().any(|it| it == drive) && !it.is_witness(drive)
            };
            old.is_some_and(is_idle) && is_idle(&group)
        };
        let standbys = old.into_iter().chain([&group]).flat_map(GroupRecord::pure_standbys);
        self.news.routes.extend(standbys.filter(|&it| !stays_idle(it)).map(|it| (it, id)));
        self.groups.insert(id, group);
        self.summarise(id);
        self.news.groups_changed += 1;
        self.news.group_founded |= is_new;
    }

    fn insert_gateway(&mut self, gateway: GatewayRecord) {
        let (id, lanes, tenure) = (gateway.id(), gateway.info.lanes, gateway.tenure());
        self.gateways_changed_at = self.gateways_changed_at.max(self.modified(Key::Gateway(id)));
        let had_old = !self.old_gateways.is_empty();
        match *gateway.is_upgraded || *gateway.is_removed {
            true => self.old_gateways.remove(&id),
            false => self.old_gateways.insert(id),
        };
        if had_old == self.old_gateways.is_empty() {
            for (gateway, volume) in Vec::from_iter(self.served.all()) {
                self.touch(self.lane_at(gateway, volume));
            }
        }
        let old = self.gateways.insert(id, gateway).map(|old| (old.info.lanes, old.tenure()));
        if old != Some((lanes, tenure)) {
            let lanes = lanes.max(old.map_or(0, |(lanes, _)| lanes));
            (0..lanes).for_each(|index| self.touch(Some(LaneId { gateway: id, index })));
        }
    }

    fn insert_volume(&mut self, volume: VolumeRecord, revision: Revision) {
        let id = volume.spec.id;
        self.volumes_by_name.insert(volume.spec.name.clone(), id);
        self.served.enter(&volume, revision);
        self.with_leftovers.extend((volume.history.leftovers != Leftovers::None).then_some(id));
        self.deposed_by_gateway.extend(volume.deposed_gateways());
        let owing = volume.history.pending_tasks().flat_map(|pending_task| &pending_task.groups);
        for &group in owing {
            self.layer_tasks_by_group.insert((group, id));
            self.news.stirred.insert(group);
        }
        self.readers_by_snapshot.extend(volume.history.parent_ids().map(|parent| (parent, id)));
        self.trash.extend(volume.trash_ids());
        self.errands.extend(volume.errand.as_ref().map(|_| id));
        self.with_jobs.extend(volume.may_have_a_job().then_some(id));
        self.moving.extend(volume.moving().map(|_| id));
        self.owners.extend(owners_in(Key::Volume(id), volume.bodies()));
        for stripe in stripes_of(volume.being_erased().map(Body::as_ref).into_iter()) {
            self.erasures_by_group.insert(stripe);
            self.news.stirred.insert(stripe.0);
        }
        let pools = self.pools_charged_for(&volume);
        self.accounts.enter(&volume, pools);
        self.volumes_by_birth.extend(volume.births().map(|it| (it, id)));
        self.volumes.insert(id, volume);
    }

    fn remove_volume(&mut self, id: VolumeId) {
        let Some(volume) = self.volumes.remove(&id) else { return };
        for (group, body) in stripes_of(volume.bodies()) {
            self.layer_tasks_by_group.remove(&(group, id));
            self.erasures_by_group.remove(&(group, body));
        }
        owners_in(Key::Volume(id), volume.bodies()).for_each(|it| _ = self.owners.remove(&it));
        self.moving.remove(&id);
        self.page_names.remove(&id);
        self.errands.remove(&id);
        self.with_jobs.remove(&id);
        self.accounts.strike(&volume);
        volume.births().into_iter().for_each(|it| _ = self.volumes_by_birth.remove(&(it, id)));
        volume.trash_ids().for_each(|it| _ = self.trash.remove(&it));
        for parent in volume.history.parent_ids() {
            self.readers_by_snapshot.remove(&(parent, id));
        }
        // In a reload, a volume with a lower id may have taken the name already.
        if self.volumes_by_name.get(&volume.spec.name) == Some(&id) {
            self.volumes_by_name.remove(&volume.spec.name);
        }
        self.served.strike(&volume);
        self.with_leftovers.remove(&id);
        for deposed in volume.deposed_gateways() {
            self.deposed_by_gateway.remove(&deposed);
        }
    }

    /// Notes who must hear that the volume is about to become `new`.
    fn announce_volume(&mut self, id: VolumeId, new: Option<&VolumeRecord>) {
        let old = self.volumes.get(&id);
        for pending_task in new.iter().flat_map(|new| new.history.pending_tasks()) {
            if !old.is_some_and(|old| {
                old.history.pending_tasks().any(|it| it.layer_task == pending_task.layer_task)
            }) {
                self.news.layer_tasks.extend(
                    pending_task.groups.iter().map(|&it| (it, pending_task.layer_task.clone())),
                );
            }
        }
        let frees = |old: &&VolumeRecord| {
            new.is_none_or(|new| new.history.snapshots.len() < old.history.snapshots.len())
        };
        self.news.projects_freeing.extend(old.filter(frees).map(|it| it.tenancy.project.clone()));
        let mut served = Vec::new();
        if old.zip(new).is_none_or(|(old, new)| !old.grants_as(new)) {
            served.extend(old.into_iter().chain(new).flat_map(VolumeRecord::served));
            served.extend(old.into_iter().chain(new).flat_map(VolumeRecord::deposed_gateways));
        }
        let least_shape = |volume: &VolumeRecord| volume.history.ended.least_shape;
        if let Some(new) = new.filter(|&new| old.map(least_shape) < Some(least_shape(new))) {
            // Its clones need new permits.
            let clones =
                new.history.snapshots.iter().flat_map(|it| self.readers_of((id, it.top())));
            served.extend(clones.filter_map(|it| self.volumes.get(&it)).flat_map(|it| it.served()));
        }
        served.into_iter().for_each(|(gateway, id)| self.touch(self.lane_at(gateway, id)));
    }

    pub(super) fn touch(&mut self, lane: Option<LaneId>) {
        // Not etcd's revision, which others' keys raise too: lanes count by versions.
        let revision = self.versions.newest_first().next().map_or(self.revision, |it| it.revision);
        self.grants_changed.extend(lane.map(|lane| (lane, revision)));
        self.news.lanes.extend(lane);
    }

    /// The volume is about to become `new`. Most changes leave its share of its groups as it was.
    fn restripe(&mut self, id: VolumeId, new: Option<&VolumeRecord>) {
        let shares = |volume: &VolumeRecord| {
            let kept = volume
                .bodies()
                .filter(|it| volume.being_erased().is_none_or(|erased| erased.id != it.0));
            let shares = kept.flat_map(|(body, groups)| {
                let share = volume.spec.size_bytes / groups.len().max(1) as u64;
                groups.iter().map(move |&group| (group, body, share))
            });
            Vec::from_iter(shares)
        };
        let [old, new] = [self.volumes.get(&id), new].map(|it| it.map(shares).unwrap_or_default());
        if old == new {
            return;
        }
        for (group, body, share) in old {
            self.share_changes.push((group, Share::Removed(share)));
            self.volumes_by_group.remove(&(group, body));
        }
        for (group, body, share) in new {
            self.share_changes.push((group, Share::Added(share)));
            self.volumes_by_group.insert((group, body));
        }
    }
}

fn why_unreadable(key: Key, parts: &Parts) -> Refusal {
    match parts.values().try_for_each(|value| VERSIONS.check(value)) {
        Err(unknown) if unknown.found == u32::from(UNFINISHED) => Refusal::Rebuilding,
        Err(unknown) => Refusal::UnknownFormat(key, unknown),
        Ok(()) => Refusal::Unreadable(key),
    }
}
