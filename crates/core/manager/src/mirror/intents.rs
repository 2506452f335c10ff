//! Changes on their way to the drives. docs/design/map.md explains them.
//!
//! Invariant: a record that guests depend on changes in etcd only after its new value is durable in
//! the catalogs of enough groups. Until then the change waits in an [`Intent`], which locks the
//! record. So nothing that reads the mirror can act on what a rebuilt map might lack.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{GroupId, VolumeId};
use holdfast_format::UnknownVersion;
use holdfast_map::VolumeSpec;
use holdfast_wire::catalog::{Entry, Subject};
use serde::{Deserialize, Serialize};

use super::layout::{Parts, locate};
use super::provisions::Share;
use super::records::{Saving, VERSIONS, decode, encode};
use super::{Edit, Key, Mirror, PurgeRecord, Record, VolumeRecord, Write};
use crate::etcd::{Change, Revision};

/// How many groups must have an entry, if it has that many to choose from.
pub const SAVED_IN: usize = 3;
/// The groups to choose from, for a record that has none of its own.
const CANDIDATES: u64 = 16;

/// A change that etcd has put in order, and that the drives have yet to save.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intent {
    pub subject: Subject,
    /// Each of the subject's records, and what etcd is to do to it afterwards. If that is nothing,
    /// the records are only saved as they are, and are not locked.
    pub writes: Vec<(Key, Vec<Change>)>,
    /// Other subjects whose intents must take effect in the same swap.
    pub with: Vec<Subject>,
    /// A volume that is about to get its name. Nothing else may take that name, or its id.
    pub promise: Option<VolumeSpec>,
}

/// An edit cannot be made until this subject's intent has taken effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Locked(pub Subject);

/// An entry, and where it may be saved.
pub struct Parcel {
    pub entry: Entry,
    pub groups: Vec<GroupId>,
    /// How many of them must have it.
    pub quorum: usize,
}

/// Of an entry's groups, how many must have it. Fewer than half may be stalled, and if there are
/// many, all but [`SAVED_IN`].
pub fn quorum(groups: usize) -> usize {
    groups.div_ceil(2).clamp(1, SAVED_IN)
}

pub fn check_format(entry: &Entry) -> Result<(), UnknownVersion> {
    VERSIONS.check(&entry.bytes)
}

/// `None` if an entry that has passed [`check_format`] is damaged.
pub fn read_entry(entry: &Entry) -> Option<Vec<Record>> {
    let is_about_it = |record: &Record| {
        record.filed_under().map(Subject::Volume).or(record.key().subject()) == Some(entry.subject)
    };
    decode::<Vec<Record>>(&entry.bytes).filter(|records| records.iter().all(is_about_it))
}

impl Intent {
    fn blank(subject: Subject) -> Self {
        Self { subject, writes: Vec::new(), with: Vec::new(), promise: None }
    }

    /// To save a record as it is. `None` if its kind is never saved.
    pub fn unchanged(key: Key) -> Option<Self> {
        Some(Self { writes: vec![(key, Vec::new())], ..Self::blank(key.subject()?) })
    }

    pub fn is_lock(&self) -> bool {
        self.writes.iter().any(|(_, changes)| !changes.is_empty())
    }
}

impl Mirror {
    pub fn lock_on(&self, subject: Subject) -> Option<Locked> {
        self.intents.get(&subject).is_some_and(Intent::is_lock).then_some(Locked(subject))
    }

    /// On the volume that has this name, or is about to.
    pub fn lock_on_name(&self, name: &str) -> Option<Locked> {
        let id = self.volumes_by_name.get(name).or(self.promised_names.get(name))?;
        self.lock_on(Subject::Volume(*id))
    }

    pub fn is_creating(&self, subject: Subject) -> bool {
        self.intents.get(&subject).is_some_and(|intent| intent.promise.is_some())
    }

    pub fn intent_version(&self, subject: Subject) -> Option<Revision> {
        self.modified.get(&Key::Intent(subject)).copied()
    }

    /// Turns an edit into the one that etcd is given. It has the same guards, but changes that
    /// must be saved first are held back in intents.
    pub fn write_ahead(&self, edit: Edit) -> Result<Edit, Locked> {
        if edit.flaw().is_some() {
            return Ok(edit);
        }
        let (mut direct, mut intents) =
            (self.guard_premises(&edit), BTreeMap::<Subject, Intent>::new());
        let (mut afterwards, mut are_all_new) = (BTreeMap::new(), true);
        let mut cancelled = BTreeSet::new();
        let amended = BTreeSet::from_iter(edit.keys().filter(|it| matches!(it, Key::Intent(_))));
        for write in edit.0 {
            let subject = write.key.subject().filter(|&it| !amended.contains(&Key::Intent(it)));
            let Some(subject) = subject else {
                direct.0.push(write);
                continue;
            };
            // No caller has been told of a change that is only an intent, so it can be cancelled.
            match self.lock_on(subject) {
                Some(lock) if write.saving != Saving::Afterwards => return Err(lock),
                Some(_) => cancelled.extend(self.tied_to(subject).skip(1)),
                None => {}
            }
            if write.saving != Saving::First {
                // A new intent is a new version, so one version never has two contents.
                if write.saving == Saving::Afterwards || self.intents.contains_key(&subject) {
                    let intent =
                        afterwards.entry(subject).or_insert_with(|| Intent::blank(subject));
                    intent.writes.push((write.key, Vec::new()));
                } else {
                    direct = direct.and(self.guard(Key::Intent(subject)));
                }
                direct.0.push(write);
                continue;
            }
            let promise = self.promise_of(&write)?;
            // A new volume is guarded by the counter of ids, and a swap has room for only so much.
            if write.expected != 0 || promise.is_none() {
                direct = direct.and(self.guard(write.key));
                are_all_new = false;
            }
            let blank = Intent { promise, ..Intent::blank(subject) };
            intents.entry(subject).or_insert(blank).writes.push((write.key, write.changes));
        }
        // Volumes that are only created together do not wait for each other's groups.
        let together: Vec<_> = intents.keys().copied().filter(|_| !are_all_new).collect();
        for intent in intents.values_mut() {
            intent.with = together.iter().copied().filter(|&it| it != intent.subject).collect();
        }
        // A change is cancelled for all its subjects, or for none.
        let direct = cancelled.into_iter().map(|it| self.cancel(it)).fold(direct, Edit::and);
        let intents = intents.into_values().chain(afterwards.into_values());
        Ok(intents.fold(direct, |edit, it| edit.and(self.put(Record::Intent(Box::new(it))))))
    }

    /// Likewise, for edits of different records that land together, but are not to wait for each other's groups.
    pub fn write_ahead_apart(&self, edits: Vec<Edit>) -> Edit {
        let writes = edits.into_iter().flat_map(|it| self.write_ahead(it)).flat_map(|it| it.0);
        let mut compared = BTreeSet::new();
        Edit(writes.filter(|it| compared.insert(it.key) || !it.changes.is_empty()).collect())
    }

    /// The volume as its intent will leave it, unless that is part of the making of a clone.
    pub fn volume_to_be(&self, id: VolumeId) -> Option<VolumeRecord> {
        let intent = self.intents.get(&Subject::Volume(id)).filter(|it| it.with.is_empty())?;
        let [(key, changes)] = &intent.writes[..] else { return None };
        match self.record_after(*key, changes).filter(|_| intent.is_lock())? {
            Record::Volume(volume) => Some(*volume),
            _ => None,
        }
    }

    /// Has the volume's intent end in this record instead. The rest of the edit then takes effect at
    /// once, in spite of the lock, and must leave the volume's snapshots as they are.
    pub fn amend_intent(&self, volume: VolumeRecord) -> Edit {
        let subject = Subject::Volume(volume.spec.id);
        let writes = self.put(Record::Volume(Box::new(volume))).0;
        let writes = writes.into_iter().map(|it| (it.key, it.changes)).collect();
        self.put(Record::Intent(Box::new(Intent { writes, ..Intent::blank(subject) })))
    }

    /// Some groups may have saved the intent's entry already, so a newer one must take its place. A
    /// volume that was to be created is saved as deleted.
    fn cancel(&self, subject: Subject) -> Edit {
        let Some(intent) = self.intents.get(&subject) else { return Edit::default() };
        let purge = intent.promise.as_ref().map(|spec| {
            Record::Purge(
                spec.id,
                PurgeRecord { groups: spec.groups.clone(), ..PurgeRecord::default() },
            )
        });
        let keys = intent.writes.iter().map(|it| it.0).chain(purge.as_ref().map(Record::key));
        let writes = keys.map(|key| (key, Vec::new())).collect();
        let unchanged =
            self.put(Record::Intent(Box::new(Intent { writes, ..Intent::blank(subject) })));
        purge.into_iter().map(|it| self.put(it)).fold(unchanged, Edit::and)
    }

    /// Has a record saved as it is. `None` if it is gone, or is being saved already.
    pub fn save_again(&self, key: Key) -> Option<Edit> {
        let intent = Intent::unchanged(key).filter(|it| !self.intents.contains_key(&it.subject))?;
        self.has(key).then(|| self.guard(key).and(self.put(Record::Intent(Box::new(intent)))))
    }

    fn promise_of(&self, write: &Write) -> Result<Option<VolumeSpec>, Locked> {
        let Some(Record::Volume(volume)) = self.record_after(write.key, &write.changes) else {
            return Ok(None);
        };
        if self.volumes_by_name.get(&volume.spec.name) == Some(&volume.spec.id) {
            return Ok(None);
        }
        self.lock_on_name(&volume.spec.name).map_or(Ok(Some(volume.spec)), Err)
    }

    pub(super) fn record_after(&self, key: Key, changes: &[Change]) -> Option<Record> {
        if changes.is_empty() {
            return self.record(key);
        }
        let mut parts = Parts::default();
        for change in changes {
            parts.add(locate(&change.key)?.1, change.value.as_deref());
        }
        Some(self.read(key, &parts, self.revision, false).ok()??.record)
    }

    /// The subject's records as they will be once its intent has taken effect.
    pub fn parcel(&self, subject: Subject) -> Option<Parcel> {
        let writes = self.intents.get(&subject)?.writes.iter();
        let records: Vec<_> =
            writes.filter_map(|(key, changes)| self.record_after(*key, changes)).collect();
        let own = records.iter().find_map(|record| match record {
            Record::Volume(volume) => Some((volume.spec.writing_body().1.to_vec(), 0)),
            Record::Purge(_, purge) => Some((purge.groups.clone(), purge.groups_purged)),
            _ => None,
        });
        let (mut groups, quorum) = match (subject, own) {
            // The volume has been purged, and the gaps in its groups say so for ever.
            (Subject::Volume(_), None) => (Vec::new(), 0),
            (Subject::Volume(_), Some((own, purged))) => {
                let needed = quorum(own.len().saturating_add(purged)).saturating_sub(purged);
                (own, needed)
            }
            (Subject::Record(hash), _) => {
                let sizes = self.pools.with_groups().map(|it| self.pools.groups_in(it).len());
                (self.groups_drawn_by(hash), quorum(sizes.min().unwrap_or(0)))
            }
        };
        if records.iter().any(|it| matches!(it, Record::Volume(it) if !it.doubts.is_empty())) {
            groups.retain(|&group| !self.awaits_an_unsurveyed_drive(group));
        }
        let (version, bytes) =
            (self.intent_version(subject)?, encode(self.active_release(), &records).into());
        let subject = records.iter().find_map(Record::filed_under).map_or(subject, Subject::Volume);
        Some(Parcel { entry: Entry { subject, version, bytes }, groups, quorum })
    }

    /// Such a group can serve only once a drive returns that the map was rebuilt without. Its catalog may
    /// then have a later entry, which must not be replaced before another rebuild has read it.
    fn awaits_an_unsurveyed_drive(&self, group: GroupId) -> bool {
        self.groups.get(&group).is_some_and(|it| it.awaited().any(|it| self.is_unsurveyed(it)))
    }

    /// Spread over the whole cluster, so that one failure stalls few of them. The pools take turns, and any
    /// one pool's are enough.
    fn groups_drawn_by(&self, hash: u64) -> Vec<GroupId> {
        let pools = Vec::from_iter(self.pools.with_groups().map(|it| self.pools.groups_in(it)));
        let (before, after) = pools.split_at((hash >> 32) as usize % pools.len().max(1));
        let draw = |turn, groups: &[GroupId]| {
            let count = groups.len() as u64;
            let (first, drawn) = (hash % count, count.min(CANDIDATES));
            (turn < drawn).then(|| groups[((first + turn * count / drawn) % count) as usize])
        };
        let turns = 0..CANDIDATES;
        turns
            .flat_map(|turn| after.iter().chain(before).filter_map(move |it| draw(turn, it)))
            .collect()
    }

    /// The subject, and those whose intents take effect with its own.
    pub fn tied_to(&self, subject: Subject) -> impl Iterator<Item = Subject> {
        let others = self.intents.get(&subject).into_iter().flat_map(|intent| &intent.with);
        [subject].into_iter().chain(others.copied())
    }

    /// Makes the changes that were held back. They must have been saved.
    pub fn fulfil(&self, subject: Subject) -> Edit {
        let mut edit = Edit::default();
        for intent in self.tied_to(subject).filter_map(|it| self.intents.get(&it)) {
            for (key, changes) in intent.writes.iter().filter(|(_, changes)| !changes.is_empty()) {
                edit.0.push(self.write(*key, changes.clone()));
            }
            edit = edit.and(self.delete(Key::Intent(intent.subject)));
        }
        edit
    }

    /// The records whose entries these groups may hold. Those that belong to no volume are all included,
    /// because the groups that they drew depend on how many there were when they were saved.
    pub fn saved_in(&self, groups: &[GroupId]) -> BTreeSet<Key> {
        if groups.is_empty() {
            return BTreeSet::new();
        }
        let volumes = groups.iter().flat_map(|&group| {
            let promised =
                self.promised_by_group.range((group, VolumeId(0))..=(group, VolumeId::MAX));
            let volumes = self.volumes_in(group).chain(promised.map(|it| it.1)).map(Key::Volume);
            let purges = self.purges_in(group).map(|it| Key::Purge(self.owner_of(it.1)));
            volumes.chain(purges.filter(|&it| self.has(it)))
        });
        let may_be_here = |key: &&Key| matches!(key.subject(), Some(Subject::Record(_)));
        let others = self.modified.keys().filter(may_be_here);
        volumes.chain(others.copied()).collect()
    }

    pub(super) fn insert_intent(&mut self, intent: Intent) {
        if let [(Key::Electorate, changes)] = &intent.writes[..]
            && intent.is_lock()
            && let Some(Record::Electorate(next)) = self.record_after(Key::Electorate, changes)
        {
            self.next_electorate = Some(next);
        }
        if let Some(spec) = &intent.promise {
            self.promised_names.insert(spec.name.clone(), spec.id);
            for &group in &spec.groups {
                self.promised_by_group.insert((group, spec.id));
                self.share_changes.push((group, Share::Added(spec.share_bytes())));
            }
        }
        self.intents.insert(intent.subject, intent);
    }

    pub(super) fn remove_intent(&mut self, subject: Subject, version: Revision) {
        let Some(intent) = self.intents.remove(&subject) else { return };
        self.news.intents_ended.push((subject, version));
        self.next_electorate.take_if(|_| Key::Electorate.subject() == Some(subject));
        let Some(spec) = intent.promise else { return };
        // A reload can show the name promised again, to a volume that was taken in first.
        if self.promised_names.get(&spec.name) == Some(&spec.id) {
            self.promised_names.remove(&spec.name);
        }
        for &group in &spec.groups {
            self.promised_by_group.remove(&(group, spec.id));
            self.share_changes.push((group, Share::Removed(spec.share_bytes())));
        }
    }
}
