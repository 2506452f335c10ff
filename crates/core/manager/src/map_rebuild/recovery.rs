//! Turning a survey into a whole map.
//!
//! Most records come from the catalogs just as they were, whatever their kind. What is done here is
//! the rest: groups and drives, counters, and deletes that had not finished.
//!
//! Invariant: every counter goes on from far above anything that was seen, so that no number which
//! an absent drive or a gateway may remember is ever given a second meaning.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};

use holdfast_block::{DriveId, GroupId, VolumeId};
use holdfast_map::{
    Body, BodyRef, GroupRecord, MapVersion, PoolId, RackId, ServerId, ShardId, Site, Source,
};
use holdfast_wire::catalog::{Entry, Subject};
use holdfast_wire::control::PostedDeletes;
use holdfast_wire::peer::Holder;

use super::findings::shortened;
use super::groups::{FoundGroup, FoundGroups, UNKNOWN_DRIVES};
use super::survey::Survey;
use super::{moved, returns};
use crate::LONGEST_NAME;
use crate::decide::{attachments, layers, moves};
use crate::diagnosis::some;
use crate::etcd::Revision;
use crate::fleet::View;
use crate::mirror::{
    Deleted, DriveRecord, Electorate, GivenUp, Intent, Key, LaneStart, MOST_COUNTED, Notices,
    PoolRecord, PurgeRecord, REBUILD_MARGIN, Record, Scope, SnapshotId, Stage, VolumeRecord,
    find_unsound, quorum, read_entry,
};

/// More than can have been committed to etcd without any drive noting them.
const CONFIGS_SKIPPED: u32 = 1 << 10;
/// More than a group can be ahead of every copy, of any group, that was found.
const CONFIGS_SKIPPED_IN_DOUBT: u32 = 1 << 16;
/// More than can have been founded, for each silent drive, without any drive that answers hearing of it.
const GROUPS_UNHEARD_OF: u32 = 1 << 10;
const IDS_SKIPPED: u32 = 1 << 16;
/// More revisions than another etcd can make between the two surveys.
const EMBARGO_MARGIN: Revision = 1 << 20;
/// Where those are said to be. Nothing may be sent there.
pub const UNKNOWN_SHARD: ShardId = ShardId { server: ServerId(0), index: 0 };

pub struct Recovered {
    pub(super) records: BTreeMap<Key, Record>,
    /// Each volume's entries, newest first.
    entries: BTreeMap<VolumeId, Vec<Entry>>,
    pub(super) found: FoundGroups,
    pub(super) heard: BTreeSet<DriveId>,
    /// Groups whose record may be out of date, or of which no copy was found.
    pub(super) doubtful: BTreeSet<GroupId>,
    /// Groups whose catalog could not be read in full.
    pub(super) damaged: BTreeSet<GroupId>,
    /// What cannot be recovered, in sentences.
    pub(super) losses: Vec<String>,
    /// Why the map cannot be rebuilt at all.
    pub(super) fault: Option<String>,
    pub(super) highest_revision: Revision,
    last_volume: VolumeId,
}

impl Recovered {
    /// Of the manager's own map, which may be old, only what can never be undone is used.
    pub fn new(view: View, survey: &mut Survey) -> Self {
        let mut it = Self {
            records: BTreeMap::new(),
            entries: BTreeMap::new(),
            found: FoundGroups::default(),
            heard: survey.drives.keys().copied().collect(),
            doubtful: BTreeSet::new(),
            damaged: std::mem::take(&mut survey.damaged),
            losses: Vec::new(),
            fault: None,
            highest_revision: view.lane_revisions().fold(view.map.revision, Revision::max),
            last_volume: view.map.last_volume,
        };
        it.take_entries(survey);
        let old_images = it.take_drives(view, survey);
        let electorate = it.electorate().cloned().unwrap_or_default();
        it.found = FoundGroups::new(&survey.drives, &old_images, &electorate);
        it.take_posted_deletes(survey);
        it.take_volumes(survey);
        it.take_groups(view);
        it.take_pools();
        it.leave_out_partial_joints();
        it.leave_out_volumes_that_may_have_turned();
        it.note_doubtful_volumes();
        it.take_electorate();
        it.drop_stray_notices();
        it.note_unsurveyed_drives();
        it.note_unused_configs();
        it.take_revocations(view, survey);
        it.take_counters(view);
        it.note_forks();
        it.note_rivals();
        it.note_unfounded_groups();
        if let Some(key) = find_unsound(&it.records) {
            it.fault = Some(format!("the record {key} that the drives hold cannot be right"));
        }
        if it.highest_revision >= MOST_COUNTED {
            it.fault =
                Some("the revision of the map that the drives hold cannot be right".to_owned());
        }
        if let Some(unknown) = &survey.unknown_format {
            it.fault = Some(format!("a catalog on the drives cannot be read: {unknown}"));
        }
        it
    }

    /// A version that no map has, and that stays the newest that a drive has heard of until it hears of the
    /// rebuilt one. That contains it, since its horizon is above all that the drives have described.
    pub fn embargo(&self) -> MapVersion {
        MapVersion::embargo(self.highest_revision + EMBARGO_MARGIN)
    }

    /// Whether a drive has heard of another rebuild's map, against which this embargo is too low.
    pub fn has_outgrown(&self, embargo: MapVersion) -> bool {
        self.highest_revision > embargo.revision + REBUILD_MARGIN / 4
    }

    /// Either choice would erase saved writes, so it is left to the operator.
    fn note_forks(&mut self) {
        let name = |id: &DriveId| {
            self.drive(*id).map_or(id.to_string(), |it| format!("{}:{}", it.server, it.slot))
        };
        let mut lines = self.found.forks.iter().map(|(id, sides)| {
            let [ours, theirs] =
                sides.each_ref().map(|side| Vec::from_iter(side.iter().map(name)).join(", "));
            format!("{id} has one history on {ours}, and another on {theirs}.")
        });
        let Some(first) = lines.next() else { return };
        let lines = shortened([first].into_iter().chain(lines)).join("\n  ");
        self.fault = Some(format!(
            "some groups have served under two different maps, and each history may have saved \
             writes that the other lacks.\n  {lines}\nDecide which history to keep, take out the \
             drives of the other, and run the rebuild again. Read \"When a group has two \
             histories\" in docs/guides/losing-etcd.md first"
        ));
    }

    /// The drives cannot say which of two groups with one number is wanted, and the other's copies
    /// would be erased.
    fn note_rivals(&mut self) {
        let Some((id, rival)) = self.found.rivals.first_key_value() else { return };
        let servers = |group: &GroupRecord| {
            let drives = group.members.iter().filter_map(|member| self.drive(member.drive));
            some("server", &Vec::from_iter(drives.map(|drive| &drive.server)))
        };
        self.fault = Some(format!(
            "there are two unrelated groups {id}, one on {} and one on {}. New drives have probably \
             begun a cluster of their own in the empty etcd. Stop the servers that have new drives, \
             run the rebuild again, and wipe those drives before you start them",
            servers(&self.found.groups[id].route.record),
            servers(rival),
        ));
    }

    /// Managers found a group for every unused number beneath the highest, however many that makes.
    fn note_unfounded_groups(&mut self) {
        let unheard_of = GROUPS_UNHEARD_OF.saturating_mul(1 + self.silent_drives().len() as u32);
        let beyond = GroupId(self.found.founded.saturating_add(unheard_of));
        if let Some((key, _)) =
            self.records.range(Key::Group(beyond)..=Key::Group(GroupId(u32::MAX))).next()
        {
            self.fault =
                Some(format!("the drives' records name {key}, which cannot have been founded"));
        }
    }

    fn put(&mut self, record: Record) {
        self.records.insert(record.key(), record);
    }

    pub(super) fn volumes(&self) -> impl Iterator<Item = &VolumeRecord> {
        self.records.values().filter_map(|record| match record {
            Record::Volume(volume) => Some(&**volume),
            _ => None,
        })
    }

    pub(super) fn drive(&self, id: DriveId) -> Option<&DriveRecord> {
        match self.records.get(&Key::Drive(id))? {
            Record::Drive(_, drive) => Some(drive),
            _ => None,
        }
    }

    pub(super) fn electorate(&self) -> Option<&Electorate> {
        match self.records.get(&Key::Electorate)? {
            Record::Electorate(electorate) => Some(electorate),
            _ => None,
        }
    }

    /// The first one is saved only just after the first groups serve. If none is found, nothing shows
    /// who is a quorum unless every drive is here.
    fn take_electorate(&mut self) {
        if self.electorate().is_some() {
            return;
        }
        self.found.has_quorum = self.silent_drives().is_empty();
        let drives = self.heard.iter().chain(self.found.absent.keys()).filter_map(|&id| {
            self.drive(id).map(|it| (id, it.shard.server, RackId::named(&it.rack)))
        });
        self.put(Record::Electorate(Electorate::of(drives)));
    }

    fn take_entries(&mut self, survey: &mut Survey) {
        for (&subject, entries) in &survey.entries {
            self.highest_revision = self.highest_revision.max(entries[0].version);
            if let Subject::Volume(id) = subject {
                self.last_volume = self.last_volume.max(id);
            }
        }
        for (subject, entries) in moved::by_volume(std::mem::take(&mut survey.entries)) {
            let entry = entries[0].clone();
            if let Subject::Volume(id) = subject {
                self.entries.insert(id, entries);
            }
            match read_entry(&entry) {
                Some(records) => records.into_iter().for_each(|record| self.put(record)),
                None => {
                    let why = "the drives hold a record that is damaged";
                    self.fault = Some(why.to_owned());
                }
            }
        }
    }

    /// Returns the drives that are old images of themselves.
    fn take_drives(&mut self, view: View, survey: &Survey) -> BTreeSet<DriveId> {
        let mut old_images = BTreeSet::new();
        // A start is not announced, so its drive's peers may know of one that no catalog has.
        let mut heard_of = BTreeMap::<DriveId, u64>::new();
        let copies = survey.drives.values().flat_map(|it| &it.copies);
        for site in copies.flat_map(|it| &it.route).flat_map(|route| &route.sites) {
            let starts = heard_of.entry(site.drive).or_default();
            *starts = site.start.count().max(*starts);
        }
        for (&id, description) in &survey.drives {
            let said = &description.enrolment;
            let known = [self.drive(id), view.map.drives.get(&id)].into_iter().flatten();
            let known = known.max_by_key(|it| it.starts);
            let mut record = DriveRecord::enrolling(survey.shards[&id], said, known);
            // Only an enrolment that a map has accepted vouches for these.
            (record.starter, record.replaces) = Default::default();
            let others = known.map(|it| it.starts).into_iter().chain(heard_of.get(&id).copied());
            record.starts = others.fold(said.starts, u64::max);
            let is_old = record.starts > said.starts || said.is_duplicate;
            // These describe the last start, which need not be this drive's.
            match known.filter(|known| known.starts == record.starts) {
                Some(known) => (record.medium, record.starter) = (known.medium, known.starter),
                None if is_old => record.medium = None.into(),
                None => {}
            }
            old_images.extend(is_old.then_some(id));
            let seen = said.map_versions.newest.map_or(0, |version| version.revision);
            self.highest_revision = self.highest_revision.max(seen);
            self.put(Record::Drive(id, record));
        }
        old_images
    }

    /// The rebuilt map carries on those that the catalogs have not forgotten, since its next list will replace the drives'.
    fn take_posted_deletes(&mut self, survey: &Survey) {
        let mut all = PostedDeletes::default();
        for posted in survey.drives.values().map(|it| &it.posted) {
            for &id in &posted.volumes {
                let entries = self.entries.get(&id);
                if entries.is_some_and(|it| it[0].version <= posted.revision)
                    && !all.volumes.contains(&id)
                {
                    all.volumes.push(id);
                }
            }
            all.revision = all.revision.max(posted.revision);
        }
        if !all.volumes.is_empty() {
            self.put(Record::PostedDeletes(all));
        }
    }

    fn take_volumes(&mut self, survey: &Survey) {
        let fences = Fences::new(survey);
        self.last_volume = self.last_volume.max(fences.highest_id);
        let cloned = self.cloned_snapshots();
        let is_of_a_volume =
            |key: &Key, _: &mut Record| matches!(key, Key::Volume(_) | Key::Purge(_));
        let found: Vec<_> = self.records.extract_if(.., is_of_a_volume).map(|it| it.1).collect();
        let (mut orphans, mut names) = (fences.live.clone(), BTreeSet::new());
        // Newest first, so that the newer of two volumes keeps their name.
        for record in found.into_iter().rev() {
            let (id, mut purge) = match record {
                Record::Volume(volume) if !self.is_deleted(&volume, &fences, &cloned) => {
                    self.claim(volume.bodies(), &mut orphans);
                    self.take_volume(*volume, &fences, &cloned, &mut names);
                    continue;
                }
                Record::Volume(volume) => (volume.spec.id, PurgeRecord::of(&volume)),
                Record::Purge(id, purge) => (id, purge),
                _ => continue,
            };
            self.claim(purge.bodies(id), &mut orphans);
            let body = purge.body_id(id);
            purge.groups.retain(|&group| !fences.has_purged(group, body));
            for Body { id, groups } in purge.first.iter_mut() {
                groups.retain(|&group| !fences.has_purged(group, *id));
            }
            purge.first.take_if(|it| it.groups.is_empty());
            if !purge.groups.is_empty() {
                self.put(Record::Purge(id, purge));
            }
        }
        self.leave_out_clones_of_deleted_snapshots(&fences);
        // A clone's entry may have been saved, and not its parent's that came with it.
        for (id, top) in self.cloned_snapshots() {
            if let Some(Record::Volume(parent)) = self.records.get_mut(&Key::Volume(id)) {
                parent.history.snapshots.iter_mut().for_each(|it| it.was_cloned |= it.top() == top);
            }
        }
        orphans.retain(|&id, _| !self.is_listed_as_deleted(id));
        // If no catalog can have been lost, a volume without a record was being deleted.
        if self.may_lack_entries() {
            orphans.keys().for_each(|&id| self.leave_unclaimed(id));
        }
        self.losses.extend(orphans.into_keys().map(|id| {
            format!("No record of volume {id} was found, so its data is left unused on the drives.")
        }));
    }

    fn claim<'a>(
        &mut self,
        bodies: impl Iterator<Item = BodyRef<'a>>,
        orphans: &mut BTreeMap<VolumeId, Reached>,
    ) {
        for (id, _) in bodies {
            orphans.remove(&id);
            self.last_volume = self.last_volume.max(id);
        }
    }

    fn is_erased(&self, fences: &Fences, (id, groups): BodyRef) -> bool {
        groups.iter().any(|&group| fences.has_purged(group, id)) || self.is_remembered(id)
    }

    /// A move erases one of two bodies, so only the loss of both shows a delete.
    fn is_deleted(
        &self,
        volume: &VolumeRecord,
        fences: &Fences,
        cloned: &BTreeSet<SnapshotId>,
    ) -> bool {
        let older = &self.entries[&volume.spec.id][1..];
        volume.spec.all_bodies().all(|it| self.is_erased(fences, it))
            || self.is_posted(volume.spec.id)
            || returns::was_deleted(volume, older, cloned)
    }

    fn is_listed_as_deleted(&self, id: VolumeId) -> bool {
        self.is_remembered(id) || self.is_posted(id)
    }

    fn is_remembered(&self, body: VolumeId) -> bool {
        let share = self.records.get(&Key::Deleted(Deleted::share_of(body)));
        matches!(share, Some(Record::Deleted(_, all)) if all.iter().any(|it| it.volume == body))
    }

    fn is_posted(&self, id: VolumeId) -> bool {
        let posted = self.records.get(&Key::PostedDeletes);
        matches!(posted, Some(Record::PostedDeletes(it)) if it.volumes.contains(&id))
    }

    /// A map that lacked the clone let its snapshot be deleted, and those layers now hold later writes.
    fn leave_out_clones_of_deleted_snapshots(&mut self, fences: &Fences) {
        let is_deleted = |parent: &Source| match self.records.get(&Key::Volume(parent.volume)) {
            Some(Record::Volume(found)) => {
                parent.layers.highest().is_some_and(|top| found.history.snapshot_at(top).is_none())
            }
            _ => {
                self.records.contains_key(&Key::Purge(parent.volume))
                    || self.is_listed_as_deleted(parent.volume)
                    || parent.groups.iter().any(|&it| fences.has_purged(it, parent.volume))
            }
        };
        let clones = self.volumes().filter(|it| !it.history.copied);
        let clones = clones.filter(|it| it.history.parents.iter().any(is_deleted));
        for clone in Vec::from_iter(clones.cloned()) {
            let (id, name) = (clone.spec.id, &clone.spec.name);
            self.leave_out(&clone);
            self.losses.push(format!(
                "The clone {name} ({id}) reads from a snapshot that has been deleted. It is left out, \
                 because it would read other data; what was written to it stays on the drives."
            ));
        }
    }

    fn cloned_snapshots(&self) -> BTreeSet<SnapshotId> {
        self.volumes().flat_map(|it| it.history.parent_ids()).collect()
    }

    /// Whether a change can have been saved in only those of these groups that could not be read.
    pub(super) fn may_lack_a_change(&self, groups: &[GroupId]) -> bool {
        let is_unread = |it: &&GroupId| self.doubtful.contains(it) || self.damaged.contains(it);
        groups.iter().filter(is_unread).count() >= quorum(groups.len())
    }

    pub(super) fn may_lack_a_change_of(&self, volume: &VolumeRecord) -> bool {
        volume.spec.homes().any(|(_, groups)| self.may_lack_a_change(groups))
    }

    /// The record of a turn, or of a turn back, is saved only in the body where the guest then writes.
    fn leave_out_volumes_that_may_have_turned(&mut self) {
        let may_have_turned = |it: &&VolumeRecord| {
            it.moving().is_some_and(|it| it.stage == Stage::Turning)
                && it.other_body().is_some_and(|it| self.may_lack_a_change(&it.groups))
        };
        let may_have_turned_back = |it: &&VolumeRecord| {
            it.spec.second_home().is_some_and(|it| it.until.is_none())
                && self.may_lack_a_change(&it.spec.groups)
        };
        let in_doubt = self.volumes().filter(|it| may_have_turned(it) || may_have_turned_back(it));
        for volume in Vec::from_iter(in_doubt.cloned()) {
            self.leave_out(&volume);
            self.losses.push(format!(
                "Volume {} ({}) was moving, and may have gone on in groups that could not be read. It is \
                 left out until the map is rebuilt with those; its data stays on the drives.",
                volume.spec.name, volume.spec.id
            ));
        }
    }

    fn leave_out(&mut self, volume: &VolumeRecord) {
        self.records.remove(&Key::Volume(volume.spec.id));
        volume.bodies().for_each(|(id, _)| self.leave_unclaimed(id));
    }

    fn note_doubtful_volumes(&mut self) {
        let before = self.highest_revision.saturating_add(REBUILD_MARGIN);
        let is_settled = self.still_unsurveyed().is_empty();
        let mut records = std::mem::take(&mut self.records);
        for record in records.values_mut() {
            let Record::Volume(volume) = record else { continue };
            match self.may_lack_a_change_of(volume) {
                true => returns::doubt(volume, self.entries[&volume.spec.id][0].version, before),
                false if is_settled => volume.doubts.clear(),
                false => {}
            }
        }
        self.records = records;
    }

    /// Those that an earlier rebuild went on without, and this one too. Groups that have gone on from
    /// old copies since then are certain now, but those drives have what was missed all the same.
    fn still_unsurveyed(&self) -> BTreeSet<DriveId> {
        match self.records.get(&Key::Notices) {
            Some(Record::Notices(it)) => &(&it.unsurveyed - &it.removed) - &self.heard,
            _ => BTreeSet::new(),
        }
    }

    fn may_lack_entries(&self) -> bool {
        let has_had_loss = |group: &FoundGroup| group.route.record.history_from > 1;
        !self.damaged.is_empty()
            || !self.still_unsurveyed().is_empty()
            || self.found.holes().next().is_some()
            || !self.found.are_all_certain()
            || self.found.groups.values().any(has_had_loss)
    }

    fn leave_unclaimed(&mut self, id: VolumeId) {
        let record = self.records.entry(Key::Unclaimed).or_insert(Record::Unclaimed([].into()));
        let Record::Unclaimed(ids) = record else { unreachable!("each key has its own record") };
        ids.insert(id);
    }

    fn take_volume(
        &mut self,
        mut volume: VolumeRecord,
        fences: &Fences,
        cloned: &BTreeSet<SnapshotId>,
        names: &mut BTreeSet<String>,
    ) {
        let (id, name) = (volume.spec.id, volume.spec.name.clone());
        let erased = BTreeSet::from_iter(
            volume.bodies().filter(|&it| self.is_erased(fences, it)).map(|it| it.0),
        );
        let fits = |it: &VolumeRecord| {
            it.spec.homes().all(|(body, _)| !erased.contains(&body))
                && it
                    .spec
                    .all_bodies()
                    .all(|(body, _)| fences.live.get(&body).is_none_or(|at| !at.is_beyond(it)))
        };
        let exports = volume.history.exports().map(|(_, export, _)| export);
        self.last_volume = exports.fold(self.last_volume, VolumeId::max);
        if !returns::take_missed(&mut volume, &self.entries[&id][1..], cloned, fits)
            && fits(&volume)
        {
            self.losses.push(format!(
                "Volume {name} ({id}) has changes that an earlier rebuild missed, but may have been \
                 used since. Of those changes only its size is kept. Order the others again."
            ));
        }
        if !fits(&volume) {
            // Versions from two maps say nothing about which of them the guest's data followed.
            let is_as_moved = |it: &VolumeRecord| it.spec.bodies == volume.spec.bodies;
            let Some(older) = self.older_records(id).filter(is_as_moved).find(fits) else {
                self.leave_out(&volume);
                return self.losses.push(format!(
                    "Volume {name} ({id}) has changed since the newest record of it that was found. It \
                     is left out, because it might read as it did before; its data stays on the drives."
                ));
            };
            volume = older;
            self.losses.push(format!(
                "Volume {name} ({id}) was also changed under an old map. It is kept without those \
                 changes, which do not fit its data."
            ));
        }
        // A forced detach does not wait to be saved, and the groups may have obeyed it all the same.
        let is_ended_in = |(body, _): BodyRef| {
            fences.live.get(&body).is_some_and(|it| it.ended >= volume.generation)
        };
        let has_ended = volume.spec.all_bodies().any(is_ended_in);
        if volume.is_attached() && has_ended {
            volume = layers::with_tasks(Some(&volume), attachments::detached(&volume));
        }
        let has_lost_its_goal = volume
            .moving()
            .is_some_and(|it| !it.has_turned && it.given_up.is_none() && erased.contains(&it.id));
        if has_lost_its_goal {
            volume = moves::abandoned(&volume, GivenUp::MapWasLost);
        }
        if !names.insert(name.clone()) {
            let suffix = format!(".{id}");
            volume.spec.name = format!("{name:.*}{suffix}", LONGEST_NAME - suffix.len());
            self.losses.push(format!(
                "Two volumes are named {name}, so the older was probably being deleted. It is kept \
                 as {}.",
                volume.spec.name
            ));
        }
        self.put(Record::Volume(Box::new(volume)));
    }

    fn older_records(&self, id: VolumeId) -> impl Iterator<Item = VolumeRecord> {
        self.entries[&id].iter().skip(1).filter_map(returns::volume_in)
    }

    /// Those that may hold a group of which no copy was found: all that have not answered, unless
    /// they have been removed, or another drive has taken their slot.
    pub(super) fn silent_drives(&self) -> BTreeSet<DriveId> {
        let slot = |id| self.drive(id).map(|it| (&it.server, &it.slot));
        let taken: BTreeSet<_> = self.heard.iter().map(|&id| slot(id)).collect();
        let is_removed = |id| matches!(self.records.get(&Key::Notices), Some(Record::Notices(it)) if it.removed.contains(&id));
        let recorded = self.records.keys().filter_map(|key| match *key {
            Key::Drive(id) if !UNKNOWN_DRIVES.contains(&id) => Some(id),
            _ => None,
        });
        let silent = recorded.filter(|&id| !taken.contains(&slot(id)) && !is_removed(id));
        silent.chain(self.found.absent.keys().copied()).collect()
    }

    fn take_groups(&mut self, view: View) {
        let is_every_drive_here = self.silent_drives().is_empty();
        let found = std::mem::take(&mut self.found);
        for (&id, group) in &found.groups {
            let mut record = group.route.record.clone();
            // A doubtful group keeps its config until it goes on, so that a later one wins if it turns up.
            if group.is_certain {
                record.config = group.highest_config.saturating_add(CONFIGS_SKIPPED);
            } else {
                if group.highest_config > record.config {
                    record.config = group.highest_config.saturating_add(1);
                }
                self.doubtful.insert(id);
            }
            group
                .route
                .sites
                .iter()
                .for_each(|site| self.note_absent_drive(view, site, *record.pool));
            self.put(Record::Group(record));
        }
        let bodies = self.records.values().flat_map(|record| match record {
            Record::Volume(volume) => Vec::from_iter(volume.bodies()),
            Record::Purge(id, purge) => Vec::from_iter(purge.bodies(*id)),
            _ => Vec::new(),
        });
        let used = bodies.flat_map(|(_, groups)| groups);
        let mut unseen: BTreeSet<_> =
            used.filter(|id| !found.groups.contains_key(id)).copied().collect();
        // If every drive is here, a hole is only a group whose founding no drive had heard of.
        unseen.extend(found.holes().filter(|_| !is_every_drive_here));
        self.found = found;
        for id in unseen {
            self.stand_in_for(id, self.likeliest_pool(id));
        }
    }

    /// For a group of which no copy was found: that of a volume's other groups, or else of most silent drives.
    fn likeliest_pool(&self, id: GroupId) -> PoolId {
        let sharing =
            self.volumes().flat_map(|it| it.bodies()).map(|it| it.1).filter(|it| it.contains(&id));
        let of_a_sibling =
            sharing.flatten().find_map(|&it| match self.records.get(&Key::Group(it))? {
                Record::Group(group) => Some(*group.pool),
                _ => None,
            });
        of_a_sibling.unwrap_or_else(|| {
            let silent = self.silent_drives().into_iter().map(|it| (it, 1 << 20));
            let mut votes = BTreeMap::<PoolId, u64>::new();
            for (drive, weight) in silent.chain(self.heard.iter().map(|&it| (it, 1))) {
                *votes
                    .entry(self.drive(drive).map_or(PoolId::DEFAULT, |it| *it.pool))
                    .or_default() += weight;
            }
            votes.into_iter().max_by_key(|it| it.1).map_or(PoolId::DEFAULT, |it| it.0)
        })
    }

    /// A pool that has groups had a record. If that was not found, its drives still know its name.
    fn take_pools(&mut self) {
        let used = BTreeSet::from_iter(self.found.groups.values().map(|it| *it.route.record.pool));
        let drives = self.heard.iter().filter_map(|&it| self.drive(it));
        let names = drives.filter(|it| used.contains(&it.pool) && *it.pool != PoolId::DEFAULT);
        for pool in BTreeSet::from_iter(names.map(|it| it.pool_name.to_string())) {
            if !self.records.contains_key(&Key::Pool(PoolId::named(&pool))) {
                self.put(Record::Pool(PoolRecord::blank(&pool)));
                self.losses.push(format!(
                    "No record of the pool {pool} was found, so its tier is now {pool}. Set it again."
                ));
            }
        }
    }

    /// For a drive that did not answer, and whose record may be in no catalog that was read.
    fn note_absent_drive(&mut self, view: View, site: &Site, pool: PoolId) {
        if self.drive(site.drive).is_none() {
            let known = view.map.drives.get(&site.drive).filter(|it| it.shard == site.shard);
            let record = known.cloned().unwrap_or_else(|| {
                DriveRecord::stand_in(site.drive, site.shard, site.address, pool)
            });
            self.put(Record::Drive(site.drive, record));
        }
    }

    fn stand_in_for(&mut self, id: GroupId, pool: PoolId) {
        let (shard, address) = (UNKNOWN_SHARD, SocketAddr::from((Ipv4Addr::LOCALHOST, 1)));
        let members = UNKNOWN_DRIVES.map(|drive| {
            let record = DriveRecord::stand_in(drive, shard, address, PoolId::DEFAULT);
            let rack = RackId::named(&record.rack);
            self.put(Record::Drive(drive, record));
            (drive, rack)
        });
        self.put(Record::Group(GroupRecord {
            open_vote: false,
            pool: pool.into(),
            ..GroupRecord::found(id, &members)
        }));
        self.doubtful.insert(id);
    }

    /// Nobody could end a drain or a maintenance of a drive that the map does not know.
    fn drop_stray_notices(&mut self) {
        let Some(Record::Notices(mut notices)) = self.records.remove(&Key::Notices) else { return };
        let is_known = |scope: &Scope| match *scope {
            Scope::Drive(id) => self.drive(id).is_some(),
            Scope::Server(_) | Scope::Rack(_) => true,
        };
        notices.draining.retain(is_known);
        notices.maintenance.retain(|scope, _| is_known(scope));
        self.put(Record::Notices(notices));
    }

    /// They may have later records than any that was found, so their return calls for another rebuild. A
    /// group in doubt may have gone on with any silent drive, and not only with those that it names.
    fn note_unsurveyed_drives(&mut self) {
        let unsurveyed = match self.doubtful.is_empty() && self.found.has_quorum {
            true => BTreeSet::new(),
            false => {
                &self.silent_drives() | &self.needed_drives().iter().map(|it| it.drive).collect()
            }
        };
        let unsurveyed = &unsurveyed | &self.still_unsurveyed();
        let mut notices = match self.records.remove(&Key::Notices) {
            Some(Record::Notices(notices)) => notices,
            _ if unsurveyed.is_empty() => return,
            _ => Notices::default(),
        };
        (notices.unsurveyed, notices.last_rebuilt_volume) = (unsurveyed, self.last_skipped_id());
        self.put(Record::Notices(notices));
    }

    /// A running gateway may remember a config that was missed, and would ignore every lower one.
    fn note_unused_configs(&mut self) {
        if self.doubtful.is_empty() {
            return;
        }
        let highest = self.found.groups.values().map(|it| it.highest_config).max().unwrap_or(0);
        let record =
            self.records.entry(Key::Notices).or_insert_with(|| Record::Notices(Notices::default()));
        let Record::Notices(notices) = record else { unreachable!("each key has its own record") };
        notices.first_unused_config =
            highest.max(notices.first_unused_config).saturating_add(CONFIGS_SKIPPED_IN_DOUBT);
    }

    fn last_skipped_id(&self) -> VolumeId {
        VolumeId::new(self.last_volume.number().saturating_add(IDS_SKIPPED), 0)
    }

    fn take_revocations(&mut self, view: View, survey: &Survey) {
        let mut revoked = &view.map.revoked | &survey.revoked;
        if let Some(Record::Revoked(saved)) = self.records.get(&Key::Revoked) {
            revoked.extend(saved);
        }
        if !revoked.is_empty() {
            self.put(Record::Revoked(revoked));
        }
    }

    fn take_counters(&mut self, view: View) {
        let bays = view.reports().flat_map(|(_, report)| &report.drives);
        let finished = bays.map(|bay| bay.scrubbed_round).max().unwrap_or(0);
        if !matches!(self.records.get(&Key::ScrubRound), Some(&Record::ScrubRound(it)) if it >= finished)
        {
            self.put(Record::ScrubRound(finished));
        }
        self.put(Record::LastVolume(self.last_skipped_id()));
        // Drives that missed the lost map's last one would otherwise seem to be behind for ever.
        self.put(Record::Announcement);
    }

    /// All that etcd is to hold. `base` is above every revision that the lost map can have had.
    ///
    /// Each record is saved on the drives again, so that a change which reached too few of them to
    /// count is settled one way or the other for good.
    pub(super) fn into_records(self, base: Revision) -> impl Iterator<Item = Record> {
        self.records.into_values().flat_map(move |mut record| {
            // Each start took a revision, so none can have been numbered as high as this.
            if let Record::Gateway(gateway) = &mut record {
                gateway.starts = [(0, LaneStart::bound(base))].into();
            }
            let intent = Intent::unchanged(record.key());
            [record].into_iter().chain(intent.map(|it| Record::Intent(Box::new(it))))
        })
    }
}

/// What the groups' fences say of volumes, by way of a second opinion.
struct Fences<'a> {
    survey: &'a Survey,
    live: BTreeMap<VolumeId, Reached>,
    highest_id: VolumeId,
}

#[derive(Clone, Copy, Default)]
struct Reached {
    generation: u64,
    /// The last generation that managers have ended.
    ended: u64,
    sealed_below: u32,
    shape: u64,
}

impl Reached {
    fn is_beyond(&self, volume: &VolumeRecord) -> bool {
        self.generation > volume.generation
            || self.sealed_below > volume.spec.layer.0
            || self.shape > volume.history.shape
    }
}

impl<'a> Fences<'a> {
    fn new(survey: &'a Survey) -> Self {
        let (mut live, mut highest_id) = (BTreeMap::<_, Reached>::new(), VolumeId::default());
        for &(id, fence) in survey.fences.values().flatten().flatten() {
            highest_id = highest_id.max(fence.holder.gap().map_or(id, |gap| gap.last));
            if !fence.holder.is_nobody() {
                let reached = live.entry(id).or_default();
                if let Holder::Gateway(claim) = fence.holder {
                    reached.generation = reached.generation.max(claim.generation);
                    if claim.is_end() {
                        reached.ended = reached.ended.max(claim.generation);
                    }
                }
                reached.sealed_below = reached.sealed_below.max(fence.sealed_below.0);
                reached.shape = reached.shape.max(fence.shape);
            }
        }
        Self { survey, live, highest_id }
    }

    /// The group must be one of the volume's. Its gaps cover other groups' volumes too.
    fn has_purged(&self, group: GroupId, volume: VolumeId) -> bool {
        self.survey.fences.get(&group).into_iter().flatten().any(|fences| {
            // A gap is kept under an id within it, so only the nearest fence on each side can cover this.
            let above = fences.partition_point(|&(id, _)| id < volume);
            let nearest = fences.iter().skip(above.saturating_sub(1)).take(2);
            nearest.filter_map(|(_, fence)| fence.holder.gap()).any(|gap| gap.contains(volume))
        })
    }
}
