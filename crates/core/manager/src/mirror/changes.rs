//! When each thing that a call can depend on last changed.
//!
//! A record's own revision would not do. Gateways and groups rewrite records all the time, and a
//! hostile gateway could do so on purpose, to keep its volume from being taken.
//!
//! Invariant: [`Mirror::last_change`] is never earlier than the truth. For what has not changed since
//! the map was loaded it may be later.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{GroupId, LayerId, VolumeId};
use holdfast_map::{GatewayId, GroupRecord, PoolId};
use twox_hash::XxHash3_64;

use super::harmless::is_harmless;
use super::{Key, Mirror, Notices, Record, Scope, Snapshot, VolumeRecord};
use crate::etcd::Revision;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    Volume(VolumeId, Aspect),
    /// A volume or a project was deleted, or a volume renamed. Names share these, so that there are only so many.
    Name(u8),
    /// By its slot.
    Project(u64),
    Pool(PoolId),
    /// It was given an attachment or an export.
    Gateway(GatewayId),
    /// Who counts in the group, or an operator's decision for it.
    Group(GroupId),
    /// Its drain, its maintenance or its removal.
    Duty(Scope),
    Balancer,
    /// A drive that had been given up came back.
    Return,
}

/// Each that concerns a snapshot names its top layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Aspect {
    /// It got its name.
    Created,
    /// Anything at all, unless it [is harmless](is_harmless) to a request that destroys.
    Substance,
    /// It was attached or detached. A handover does not count, since gateways make those themselves.
    Attachment,
    /// It got a new generation, as in a handover.
    Generation,
    /// Its gateway was asked to let go, or refused to.
    Release,
    /// These two are of any attachment, an offer included.
    OtherBegun,
    OtherEnded,
    Size,
    Limits,
    /// Its project, labels, protection or serial number.
    Tenancy,
    /// A flattening began or ended.
    Flattening,
    /// Likewise.
    Errand,
    /// A move began, or was given up.
    Move,
    SnapshotDeleted,
    SnapshotTaken(LayerId),
    ExportBegun(LayerId),
    ExportEnded(LayerId),
}

#[derive(Clone, Default)]
pub struct Changes {
    loaded_at: Revision,
    since_then: BTreeMap<Topic, Revision>,
}

impl Topic {
    pub fn name(name: &str) -> Self {
        Self::Name(XxHash3_64::oneshot(name.as_bytes()) as u8)
    }
}

impl Changes {
    /// A load does not show what has happened and been undone again.
    pub fn unknown_until(loaded_at: Revision) -> Self {
        Self { loaded_at, since_then: BTreeMap::new() }
    }
}

impl Mirror {
    pub fn last_change(&self, topic: &Topic) -> Revision {
        let of_its_record = match *topic {
            Topic::Volume(id, _) => self.modified(Key::Volume(id)),
            Topic::Name(_) | Topic::Gateway(_) => Revision::MAX,
            Topic::Project(slot) => return self.modified(Key::Project(slot)),
            Topic::Pool(id) => return self.modified(Key::Pool(id)),
            Topic::Group(id) => self.modified(Key::Group(id)),
            Topic::Duty(_) | Topic::Balancer | Topic::Return => self.modified(Key::Notices),
        };
        let known = self.changes.since_then.get(topic).copied();
        known.unwrap_or(of_its_record.min(self.changes.loaded_at))
    }

    /// Of this place, and of those that it lies in or has within it.
    pub fn duties_around(&self, scope: &Scope) -> Vec<Topic> {
        let duties = self.changes.since_then.range(Topic::Group(GroupId(u32::MAX))..);
        let drives: Vec<_> = self.drives_in(scope).collect();
        let overlaps = |topic: &&Topic| matches!(topic, Topic::Duty(other) if drives.iter().any(|&it| self.covers(other, it)));
        let others = duties.map(|(topic, _)| topic).filter(overlaps).cloned();
        others.chain([Topic::Duty(scope.clone())]).collect()
    }

    /// The record is about to become `new`, in the next revision.
    pub(super) fn note_change(&mut self, key: Key, new: Option<&Record>) {
        let topics = match (key, new) {
            (Key::Volume(id), Some(Record::Volume(new))) => {
                let aspects = aspects_changed(self.volumes.get(&id), new);
                if aspects.contains(&Aspect::SnapshotDeleted) {
                    self.forget_changes(id, |aspect| is_of_a_deleted_snapshot(aspect, new));
                }
                let before = self.volumes.get(&id).map(given).unwrap_or_default();
                let gateways = given(new).into_iter().filter(|it| !before.contains(it));
                let aspects = aspects.into_iter().map(|aspect| Topic::Volume(id, aspect));
                let old_name = self.volumes.get(&id).map(|old| &old.spec.name);
                let freed = old_name.filter(|&it| *it != new.spec.name).map(|it| Topic::name(it));
                let gateways = gateways.map(|(gateway, _)| Topic::Gateway(gateway));
                aspects.chain(gateways).chain(freed).collect()
            }
            (Key::Volume(id), None) => {
                self.forget_changes(id, |_| true);
                Vec::from_iter(self.volumes.get(&id).map(|old| Topic::name(&old.spec.name)))
            }
            (Key::Group(id), Some(Record::Group(new))) => {
                let is_same = self.groups.get(&id).is_some_and(|old| stands_as(old, new));
                Vec::from_iter((!is_same).then_some(Topic::Group(id)))
            }
            (Key::Project(slot), None) => {
                Vec::from_iter(self.projects.get(&slot).map(|old| Topic::name(&old.name)))
            }
            (_, Some(Record::Notices(new))) => notices_changed(&self.notices, new),
            _ => return,
        };
        let revision = self.revision + 1;
        self.changes.since_then.extend(topics.into_iter().map(|topic| (topic, revision)));
    }

    fn forget_changes(&mut self, id: VolumeId, is_gone: impl Fn(Aspect) -> bool) {
        let last = Aspect::ExportEnded(LayerId(u32::MAX));
        let its = Topic::Volume(id, Aspect::Created)..=Topic::Volume(id, last);
        let goes = |it: &Topic, _: &mut _| matches!(*it, Topic::Volume(_, it) if is_gone(it));
        self.changes.since_then.extract_if(its, goes).for_each(drop);
    }
}

fn aspects_changed(old: Option<&VolumeRecord>, new: &VolumeRecord) -> Vec<Aspect> {
    let Some(old) = old else { return vec![Aspect::Created] };
    let is_replaced = old.attachments.holder_id() != new.attachments.holder_id();
    let live = |it: &VolumeRecord| BTreeSet::from_iter(it.attachments.live().map(|(_, it)| it.id));
    let (before, after) = (live(old), live(new));
    let is_deleted =
        |it: &Snapshot| new.history.snapshot_at(it.top()).is_none_or(|now| now.name != it.name);
    let course = |it: &VolumeRecord| it.history.last_move.as_ref().map(|it| (it.id, it.given_up));
    let mut aspects = vec![
        (Aspect::Created, old.spec.name != new.spec.name),
        (Aspect::Substance, !is_harmless(old, new)),
        (Aspect::Attachment, is_replaced && !new.attachments.is_handed_over),
        (Aspect::Generation, old.generation != new.generation),
        (Aspect::Release, old.attachments.leaving != new.attachments.leaving),
        (Aspect::OtherBegun, !after.is_subset(&before)),
        (Aspect::OtherEnded, !before.is_subset(&after)),
        (Aspect::Size, old.spec.size_bytes != new.spec.size_bytes),
        (Aspect::Limits, old.spec.limits != new.spec.limits),
        (Aspect::Tenancy, old.tenancy != new.tenancy || old.spec.serial != new.spec.serial),
        (Aspect::Flattening, old.history.flattening != new.history.flattening),
        (Aspect::Errand, old.errand != new.errand),
        (Aspect::Move, course(old) != course(new)),
        (Aspect::SnapshotDeleted, old.history.snapshots.iter().any(is_deleted)),
    ];
    for snapshot in &new.history.snapshots {
        let (top, after) = (snapshot.top(), &snapshot.exports);
        match old
            .history
            .snapshot_at(top)
            .filter(|it| it.name == snapshot.name)
            .map(|it| &it.exports)
        {
            None => aspects.push((Aspect::SnapshotTaken(top), true)),
            Some(before) if before == after => {}
            Some(before) => {
                let [before, after] = [before, after].map(BTreeSet::from_iter);
                aspects.push((Aspect::ExportBegun(top), !after.is_subset(&before)));
                aspects.push((Aspect::ExportEnded(top), !before.is_subset(&after)));
            }
        }
    }
    aspects.into_iter().filter_map(|(aspect, has_changed)| has_changed.then_some(aspect)).collect()
}

/// Its live attachments and exports, each by a number of its own.
pub(super) fn given(volume: &VolumeRecord) -> BTreeSet<(GatewayId, u64)> {
    let attachments = volume.attachments.live().map(|(_, it)| (it.gateway, it.id.number));
    attachments.chain(volume.history.exports().map(|(gateway, id, _)| (gateway, id.0))).collect()
}

fn is_of_a_deleted_snapshot(aspect: Aspect, volume: &VolumeRecord) -> bool {
    use Aspect::{ExportBegun, ExportEnded, SnapshotTaken};
    let (SnapshotTaken(top) | ExportBegun(top) | ExportEnded(top)) = aspect else { return false };
    volume.history.snapshot_at(top).is_none()
}

fn stands_as(old: &GroupRecord, new: &GroupRecord) -> bool {
    (old.trusted, old.history_from) == (new.trusted, new.history_from)
        && old.counted().eq(new.counted())
}

fn notices_changed(old: &Notices, new: &Notices) -> Vec<Topic> {
    let windows = old.maintenance.keys().chain(new.maintenance.keys());
    let windows = windows.filter(|it| old.maintenance.get(it) != new.maintenance.get(it));
    let scopes = old.draining.symmetric_difference(&new.draining).chain(windows);
    let scopes = scopes.chain(old.removing.symmetric_difference(&new.removing)).cloned();
    let removals = old.removed.symmetric_difference(&new.removed).copied().map(Scope::Drive);
    let balancer = (old.balancer_paused != new.balancer_paused).then_some(Topic::Balancer);
    let returns = (!old.given_up.is_subset(&new.given_up)).then_some(Topic::Return);
    scopes.chain(removals).map(Topic::Duty).chain(balancer).chain(returns).collect()
}
