//! Making good the blocks that groups have lost from their catalogs.
//!
//! Nobody knows what such a block held. So every record that the group may have had is saved again,
//! and only then is its primary told to overwrite the block, which ends the reports.
//!
//! Invariant: a lost block is given up only once each of those records has been saved with a version
//! that is newer than the report of the loss.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{DriveId, GroupId, VolumeId};
use holdfast_map::ShardId;
use holdfast_wire::catalog::Subject;
use holdfast_wire::control::DriveReport;

use super::Manager;
use crate::etcd::Revision;
use crate::mirror::Key;

#[derive(Default)]
pub struct CatalogLosses(BTreeMap<GroupId, CatalogLoss>);

struct CatalogLoss {
    blocks: BTreeSet<u64>,
    /// The map's, when the loss was first reported.
    revision: Revision,
    unsaved: BTreeMap<Subject, Key>,
}

impl Manager {
    /// Only a primary is heeded. If another copy has lost a block, it can still ask the primary.
    pub(super) fn check_catalogs(&mut self, shard: ShardId, drive: DriveId, bay: &DriveReport) {
        let leads = |id: &GroupId| self.map.groups.get(id).is_some_and(|it| it.primary == drive);
        let mut lost = BTreeMap::<GroupId, BTreeSet<u64>>::new();
        for loss in
            bay.losses.iter().filter(|it| it.volume == VolumeId::CATALOG && leads(&it.group))
        {
            lost.entry(loss.group).or_default().insert(loss.block);
        }
        self.catalog_losses.0.retain(|id, it| {
            !leads(id) || lost.get(id).is_some_and(|blocks| !blocks.is_disjoint(&it.blocks))
        });
        for (group, blocks) in lost {
            let map = &self.map;
            let loss = self.catalog_losses.0.entry(group).or_insert_with(|| {
                tracing::warn!(%group, "its catalog has lost a block, so its records are saved again");
                let keys = map.saved_in(&[group]).into_iter();
                let unsaved = keys.filter_map(|key| Some((key.subject()?, key))).collect();
                CatalogLoss { blocks: blocks.clone(), revision: map.revision, unsaved }
            });
            loss.unsaved.retain(|subject, key| map.has(*key) || map.intents.contains_key(subject));
            self.saves.to_refresh.extend(loss.unsaved.values());
            // etcd lacks the record of an unclaimed volume, which a copy that is away may have,
            // or one whose reads fail.
            let is_unreadable = !bay.failed_readers(group).is_empty();
            let is_any_away =
                map.groups[&group].members.iter().any(|it| it.counted_since.is_none());
            let is_irreplaceable = (is_any_away || is_unreadable) && !map.unclaimed.is_empty();
            if loss.unsaved.is_empty() && !is_irreplaceable {
                let replaced = loss.blocks.intersection(&blocks).map(|&block| (group, block));
                self.orders.entry(shard).or_default().replaced_blocks.extend(replaced);
            }
        }
    }

    /// The subject's intent with this version has taken effect, or been replaced by another.
    pub(super) fn note_saved_again(&mut self, subject: Subject, version: Revision) {
        if self.map.intents.contains_key(&subject) {
            return;
        }
        if self.saves.owed.get(&subject).is_some_and(|&(_, revision)| revision < version) {
            self.saves.owed.remove(&subject);
        }
        for loss in self.catalog_losses.0.values_mut().filter(|it| it.revision < version) {
            loss.unsaved.remove(&subject);
        }
    }
}
