//! Getting groups to seal and merge layers, and recording that they have.
//!
//! Invariant: a volume has one such record under way at a time. Groups that finish meanwhile share
//! the next, and if it is lost they are only asked again.

use std::collections::BTreeSet;

use holdfast_block::{GroupId, Time, VolumeId};
use holdfast_map::{Grant, Route, ShardId, Site};
use holdfast_wire::control::{CopyReport, Cover, DriveReport, LayerMerge, LayerTask};

use super::{Job, Manager};
use crate::decide::layers;
use crate::mirror::{Edit, shuffle};

/// A group merges one volume at a time, so it is offered only the first. Seals are all offered.
const SEALS_AT_ONCE: usize = 256;

impl Manager {
    /// What a group that reports serving must be reminded of.
    pub(super) fn layer_tasks_for(
        &self,
        group: GroupId,
    ) -> impl Iterator<Item = (GroupId, LayerTask)> {
        let layer_tasks =
            self.owed(group, true).take(1).chain(self.owed(group, false).take(SEALS_AT_ONCE));
        layer_tasks.map(move |layer_task| (group, layer_task))
    }

    fn owed(&self, group: GroupId, is_merge: bool) -> impl Iterator<Item = LayerTask> {
        let layer_tasks =
            self.map.layer_tasks_in(group).filter(move |it| it.merge.is_some() == is_merge);
        let is_done = move |it: &LayerTask| {
            self.layer_tasks_done
                .get(&it.volume)
                .is_some_and(|done| done.contains(&(it.clone(), group)))
        };
        let layer_tasks =
            layer_tasks.filter(move |it| !self.upkeep.leftovers.holds_back(group, it));
        layer_tasks.filter(move |it| !is_done(it)).cloned()
    }

    /// A merge that waits for a block which cannot be read may go on once that has been rewritten.
    /// Until then it gives way to the group's other merges, which are offered in turn.
    pub(super) fn offer_covers(
        &mut self,
        now: Time,
        shard: ShardId,
        bay: &DriveReport,
        copies: &[&CopyReport],
    ) {
        for group in copies.iter().filter(|it| !it.failed_readers.is_empty()).map(|it| it.group) {
            let merges = Vec::from_iter(self.owed(group, true));
            let turn = shuffle(group.0.into(), now.0) as usize % merges.len().max(1);
            let orders = self.orders.entry(shard).or_default();
            for (position, layer_task) in merges.into_iter().enumerate() {
                // A report lists only so many losses.
                let may_wait = [0, turn].contains(&position)
                    || bay
                        .losses
                        .iter()
                        .any(|it| (it.group, it.volume) == (group, layer_task.volume));
                if position == turn {
                    orders.layer_tasks.insert((group, layer_task.clone()));
                }
                if let Some(LayerMerge::Merge(merged)) =
                    layer_task.merge.as_ref().filter(|_| may_wait)
                    && let Some(volume) = self.map.volume_with_body(layer_task.volume)
                {
                    let readers = layers::covering(volume, merged);
                    orders.covers.insert((group, Cover { readers, layer_task }));
                }
            }
        }
    }

    /// The primaries that these tasks carry from.
    pub(super) fn sources_for(
        &self,
        tasks: &BTreeSet<(GroupId, LayerTask)>,
    ) -> Vec<(GroupId, Site)> {
        let carries = tasks.iter().filter_map(|(group, task)| Some((*group, task.carry.as_ref()?)));
        let sources = BTreeSet::from_iter(
            carries.flat_map(|(group, it)| it.sources_of(group).map(|it| it.1)),
        );
        let primary = |route: Route| Some((route.record.id, *route.site(route.record.primary)?));
        self.map.routes(sources).into_iter().filter_map(primary).collect()
    }

    pub(super) fn push_layer_task(&mut self, group: GroupId, layer_task: LayerTask) {
        let primary = self.map.groups.get(&group).and_then(|it| self.map.drives.get(&it.primary));
        if let Some(primary) = primary
            && !self.upkeep.leftovers.holds_back(group, &layer_task)
        {
            self.orders.entry(primary.shard).or_default().layer_tasks.insert((group, layer_task));
        }
    }

    /// A group that was trusted to go on from an old image may have forgotten a seal. It would then
    /// refuse the snapshot's readers for ever, and their lane reports it as lost.
    pub(super) fn seal_again(&mut self, grants: &[Grant], lost: &BTreeSet<GroupId>) {
        for source in grants.iter().flat_map(|grant| &grant.backing.sources) {
            let Some(volume) = self.map.volume_with_body(source.volume) else { continue };
            let task = layers::fence_task(volume, source.volume);
            for &group in source.groups.iter().filter(|group| lost.contains(group)) {
                self.push_layer_task(group, task.clone());
            }
        }
    }

    pub(super) fn handle_layer_task_done(
        &mut self,
        now: Time,
        group: GroupId,
        layer_task: LayerTask,
    ) {
        let volume = layer_task.volume;
        if self
            .map
            .volume_with_body(volume)
            .is_some_and(|it| layers::fence_task(it, volume) == layer_task)
        {
            self.reconciliations.note_answer(group, volume);
        }
        let under_way = self.layer_tasks_done.contains_key(&volume);
        self.layer_tasks_done.entry(volume).or_default().insert((layer_task, group));
        if !under_way {
            self.begin(now, Job::LayerTasksDone(volume));
        }
    }

    pub(super) fn record_layer_tasks(&mut self, volume: VolumeId) -> Option<Edit> {
        let edit = layers::layer_tasks_done(&self.map, volume, self.layer_tasks_done.get(&volume)?);
        if edit.is_none() {
            self.layer_tasks_done.remove(&volume);
        }
        edit
    }
}
