//! The ended attachments of deleted volumes.
//!
//! Invariant: each project's are in a record of its own, so that no project can fill another's.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::VolumeId;
use holdfast_map::{AttachmentId, Deposed, GatewayId};

use super::{Mirror, ProjectRecord, Record, VolumeRecord};
use crate::etcd::Revision;

/// Each with its volume's name.
pub type Orphans = BTreeSet<(String, Deposed)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum OrphanList {
    /// Releases 1 and 2 had no other.
    Shared,
    /// Of the project with this slot.
    Project(u64),
}

impl OrphanList {
    pub fn of(project: &str) -> Self {
        Self::Project(ProjectRecord::slot(project))
    }

    pub fn record(self, orphans: Orphans) -> Record {
        match self {
            Self::Shared => Record::Orphans(orphans),
            Self::Project(slot) => Record::ProjectOrphans(slot, orphans),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct AllOrphans {
    lists: BTreeMap<OrphanList, Orphans>,
    by_name: BTreeSet<(String, Deposed, OrphanList)>,
    by_id: BTreeSet<(AttachmentId, OrphanList)>,
    changed_at: Revision,
}

impl AllOrphans {
    pub fn iter(&self) -> impl Iterator<Item = &(String, Deposed)> {
        self.lists.values().flatten()
    }

    pub fn list(&self, list: OrphanList) -> Orphans {
        self.lists.get(&list).cloned().unwrap_or_default()
    }

    pub fn shared(&self) -> Orphans {
        self.list(OrphanList::Shared)
    }

    /// The first list that has any of them, with those struck out.
    pub fn without(&self, goes: impl Fn(&Deposed) -> bool) -> Option<Record> {
        let (list, all) = self.lists.iter().find(|it| it.1.iter().any(|it| goes(&it.1)))?;
        Some(list.record(all.iter().filter(|it| !goes(&it.1)).cloned().collect()))
    }

    pub fn named(&self, name: &str) -> impl Iterator<Item = (Deposed, OrphanList)> {
        let least = Deposed::local(AttachmentId { volume: VolumeId(0), number: 0 }, GatewayId(0));
        let all = self.by_name.range((name.to_owned(), least, OrphanList::Shared)..);
        all.take_while(move |it| it.0 == name).map(|it| (it.1, it.2))
    }

    pub fn lists_with(&self, id: AttachmentId) -> impl Iterator<Item = OrphanList> {
        self.by_id.range((id, OrphanList::Shared)..).take_while(move |it| it.0 == id).map(|it| it.1)
    }

    pub fn contains(&self, orphan: Deposed) -> bool {
        self.lists_with(orphan.id).flat_map(|it| &self.lists[&it]).any(|it| it.1 == orphan)
    }

    pub fn changed_at(&self) -> Revision {
        self.changed_at
    }
}

impl Mirror {
    pub(super) fn insert_orphans(&mut self, list: OrphanList, new: Orphans, revision: Revision) {
        let old = self.orphans.lists.remove(&list).unwrap_or_default();
        let mut told = Vec::new();
        for (name, orphan) in old.symmetric_difference(&new) {
            told.push((orphan.gateway, orphan.id.volume));
            told.extend(self.volume_named(name).into_iter().flat_map(VolumeRecord::served));
        }
        let AllOrphans { lists, by_name, by_id, changed_at } = &mut self.orphans;
        for (name, orphan) in old {
            by_name.remove(&(name, orphan, list));
            by_id.remove(&(orphan.id, list));
        }
        by_name.extend(new.iter().map(|(name, it)| (name.clone(), *it, list)));
        by_id.extend(new.iter().map(|(_, it)| (it.id, list)));
        lists.insert(list, new);
        *changed_at = revision.max(*changed_at);
        told.into_iter().for_each(|(gateway, id)| self.touch(self.lane_at(gateway, id)));
    }
}
