//! What managers ask of a primary: delete a volume, seal its layers, and merge them.
//!
//! Invariant: a layer task is reported done only once it is durable on every counted copy. None is
//! remembered beyond the epoch, since managers repeat them, and doing one again changes nothing.

use std::collections::BTreeMap;

use holdfast_block::VolumeId;
use holdfast_wire::control::{LayerTask, Purge, ToManager};

use super::fences::Fences;
use super::layer_merge::LayerMerger;
use super::sequencer::Sequencer;
use crate::config::LEASE_WAIT;
use crate::context::Context;
use crate::copy::member::Damage;

#[derive(Default)]
pub struct LayerTasks {
    pub purges: BTreeMap<VolumeId, Purge>,
    /// Waiting for their fences.
    reshapes: BTreeMap<VolumeId, LayerTask>,
    /// One at a time. Others are taken up when the managers repeat them.
    pub layer_merge: Option<LayerMerger>,
}

impl LayerTasks {
    pub fn add(&mut self, layer_task: LayerTask) {
        let is_newest = |known: &LayerTask| known.urgency() <= layer_task.urgency();
        if self.reshapes.get(&layer_task.volume).is_none_or(is_newest) {
            self.reshapes.insert(layer_task.volume, layer_task);
        }
    }

    pub fn is_waiting(&self) -> bool {
        !self.purges.is_empty() || !self.reshapes.is_empty() || self.layer_merge.is_some()
    }

    /// Returns the volumes whose purge has ended.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        sequencer: &mut Sequencer,
        fences: &mut Fences,
        damage: &Damage,
    ) -> Vec<VolumeId> {
        let purged = self.purges.extract_if(.., |_, order| purge(cx, sequencer, fences, *order));
        let purged = purged.map(|(volume, _)| volume).collect();
        for (_, layer_task) in self
            .reshapes
            .extract_if(.., |_, it| reshape(cx, sequencer, fences, it))
            .collect::<Vec<_>>()
        {
            if layer_task.merge.is_none() {
                report_done(cx, layer_task);
            } else if self.layer_merge.is_none() && may_merge(cx) {
                self.layer_merge = LayerMerger::start(layer_task);
            }
        }
        if let Some(done) = self.layer_merge.take_if(|it| it.advance(cx, sequencer, fences, damage))
        {
            report_done(cx, done.layer_task);
        }
        purged
    }
}

/// A merge removes objects without a trace, so an old copy could not learn of it from a delta.
pub fn may_merge(cx: &Context) -> bool {
    cx.route.record.witnesses.is_empty()
}

fn report_done(cx: &mut Context, layer_task: LayerTask) {
    cx.shared
        .post
        .for_manager
        .push(ToManager::LayerTaskDone { group: cx.route.record.id, layer_task });
    // The answer to the next report brings the next layer task.
    cx.shared.post.has_news = true;
}

/// Says whether it is done.
fn purge(cx: &mut Context, sequencer: &mut Sequencer, fences: &mut Fences, order: Purge) -> bool {
    let volume = order.volume;
    if !fences.delete(cx, sequencer, order) {
        return false;
    }
    // Until then a deposed primary could tell a clone's gateway that the clone still exists.
    let leases_ended = cx.now() - sequencer.started >= LEASE_WAIT;
    let is_done = leases_ended && fences.is_durable(sequencer, volume);
    if is_done {
        fences.forget_deleted(volume);
        cx.shared.post.for_manager.push(ToManager::Purged { group: cx.route.record.id, volume });
    }
    is_done
}

/// Says whether the volume's fence durably says all that the layer task does.
fn reshape(
    cx: &mut Context,
    sequencer: &mut Sequencer,
    fences: &mut Fences,
    layer_task: &LayerTask,
) -> bool {
    let fence = fences.get(cx, layer_task.volume);
    if !fence.holder.is_nobody()
        && (fence.shape < layer_task.shape || fence.sealed_below < layer_task.sealed_below)
    {
        fences.change(cx, sequencer, layer_task.volume, |fence| {
            fence.shape = fence.shape.max(layer_task.shape);
            fence.sealed_below = fence.sealed_below.max(layer_task.sealed_below);
        });
        return false;
    }
    fences.is_durable(sequencer, layer_task.volume)
}
