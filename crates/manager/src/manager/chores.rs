//! Getting groups to seal and tidy layers, and recording that they have.
//!
//! Invariant: a volume has one such record under way at a time. Groups that finish meanwhile share
//! the next, and if it is lost they are only asked again.

use std::collections::BTreeSet;

use holdfast_block::{GroupId, Time, VolumeId};
use holdfast_map::Grant;
use holdfast_wire::control::Chore;

use super::{Job, Manager};
use crate::decide::layers;
use crate::mirror::{Edit, VolumeRecord};

/// A group tidies one volume at a time, so it is offered only the first. Seals are all offered.
const SEALS_AT_ONCE: usize = 256;

impl Manager {
    /// What a group that reports serving must be reminded of.
    pub(super) fn chores_for(&self, group: GroupId) -> impl Iterator<Item = (GroupId, Chore)> {
        let owed = move |is_tidy: bool| {
            let chores = self.map.chores_in(group).filter(move |it| it.tidy.is_some() == is_tidy);
            chores.map(move |chore| (chore.clone(), group)).filter(|owed| {
                !self.chores_done.get(&owed.0.volume).is_some_and(|done| done.contains(owed))
            })
        };
        let chores = owed(true).take(1).chain(owed(false).take(SEALS_AT_ONCE));
        chores.map(|(chore, group)| (group, chore))
    }

    pub(super) fn push_chore(&mut self, group: GroupId, chore: Chore) {
        let primary = self.map.groups.get(&group).and_then(|it| self.map.drives.get(&it.primary));
        if let Some(primary) = primary {
            self.orders.entry(primary.shard).or_default().chores.insert((group, chore));
        }
    }

    /// A group that has been through an accepted loss may have forgotten a seal. It would then
    /// refuse the snapshot's readers for ever, and their lane reports it as lost.
    pub(super) fn seal_again(&mut self, grants: &[Grant], lost: &BTreeSet<GroupId>) {
        for source in grants.iter().flat_map(|grant| &grant.backing.sources) {
            let Some(VolumeRecord { history, .. }) = self.map.volumes.get(&source.volume) else {
                continue;
            };
            let (shape, sealed_below) = (history.shape, history.sealed_below);
            for &group in source.groups.iter().filter(|group| lost.contains(group)) {
                self.push_chore(
                    group,
                    Chore { volume: source.volume, shape, sealed_below, tidy: None },
                );
            }
        }
    }

    pub(super) fn handle_chore_done(&mut self, now: Time, group: GroupId, chore: Chore) {
        let volume = chore.volume;
        let under_way = self.chores_done.contains_key(&volume);
        self.chores_done.entry(volume).or_default().insert((chore, group));
        if !under_way {
            self.begin(now, Job::ChoresDone(volume));
        }
    }

    pub(super) fn record_chores(&mut self, volume: VolumeId) -> Option<Edit> {
        let edit = layers::chores_done(&self.map, volume, self.chores_done.get(&volume)?);
        if edit.is_none() {
            self.chores_done.remove(&volume);
        }
        edit
    }
}
