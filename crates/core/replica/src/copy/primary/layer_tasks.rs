//! What managers ask of a primary: delete a volume, end its permits, seal its layers, merge them, and carry them.
//!
//! Invariant: a layer task is reported done only once it is durable on every counted copy. None is
//! remembered beyond the epoch, since managers repeat them, and doing one again changes nothing.

use std::collections::BTreeMap;

use holdfast_block::{GroupId, VolumeId};
use holdfast_map::{Claim, Site};
use holdfast_wire::control::{EndedPermits, LayerTask, Purge, ToManager};
use holdfast_wire::peer::{Fence, Holder};

use super::carrier::{Carrier, Outcome};
use super::fences::Fences;
use super::layer_merge::LayerMerger;
use super::streams::Streams;
use crate::commit::Sequencer;
use crate::config::LEASE_WAIT;
use crate::context::Context;
use crate::copy::member::Damage;

/// Others are taken up when the managers repeat them.
const MOST_CARRIERS: usize = 8;

#[derive(Default)]
pub struct LayerTasks {
    pub purges: BTreeMap<VolumeId, Purge>,
    /// Waiting for their fences. A merge and a carrying have places of their own, so that they displace no seal.
    reshapes: BTreeMap<(VolumeId, bool, bool), LayerTask>,
    /// One at a time. Others are taken up when the managers repeat them.
    pub layer_merge: Option<LayerMerger>,
    carriers: BTreeMap<VolumeId, Carrier>,
    /// The primaries that those ask, as managers last said.
    sources: BTreeMap<GroupId, Site>,
}

impl LayerTasks {
    pub fn add(&mut self, layer_task: LayerTask) {
        let is_newest = |known: &LayerTask| known.urgency() <= layer_task.urgency();
        let key = (layer_task.volume, layer_task.merge.is_some(), layer_task.carry.is_some());
        if self.reshapes.get(&key).is_none_or(is_newest) {
            self.reshapes.insert(key, layer_task);
        }
    }

    pub fn is_waiting(&self) -> bool {
        !(self.purges.is_empty() && self.reshapes.is_empty() && self.carriers.is_empty())
            || self.layer_merge.is_some()
    }

    pub fn handle_sources(&mut self, cx: &mut Context, sources: &[(GroupId, Site)]) {
        for &(group, site) in sources {
            if self.sources.insert(group, site) != Some(site) {
                let asking = self.carriers.values_mut().filter(|it| it.source() == Some(group));
                asking.for_each(|it| it.ask_again(cx, &self.sources, true));
            }
        }
    }

    pub fn carrier_awaiting(&mut self, id: u64) -> Option<&mut Carrier> {
        self.carriers.values_mut().find(|it| it.awaits(id))
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.carriers.values_mut().for_each(|it| it.ask_again(cx, &self.sources, false));
    }

    fn take_up_carrying(&mut self, cx: &mut Context, fences: &Fences, task: LayerTask) {
        let is_wanted = match self.carriers.get(&task.volume) {
            Some(known) => known.task.sealed_below <= task.sealed_below && known.task != task,
            None => self.carriers.len() < MOST_CARRIERS,
        };
        if is_wanted {
            let (volume, carried) = (task.volume, fences.get(cx, task.volume).carried());
            self.carriers.extend(Carrier::start(cx, task, carried).map(|it| (volume, it)));
        }
    }

    fn carry(&mut self, cx: &mut Context, sequencer: &mut Sequencer, fences: &mut Fences) {
        self.carriers.retain(|_, it| {
            let outcome = it.advance(cx, sequencer, fences, &self.sources);
            if outcome == Outcome::Done {
                report_done(cx, it.task.clone());
            }
            outcome == Outcome::Pending
        });
        if self.carriers.is_empty() && self.reshapes.is_empty() {
            self.sources.clear();
        }
    }

    /// Returns the volumes whose purge has ended.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        sequencer: &mut Sequencer,
        (fences, streams): (&mut Fences, &mut Streams),
        damage: &Damage,
    ) -> Vec<VolumeId> {
        let purged = self.purges.extract_if(.., |_, order| purge(cx, sequencer, fences, *order));
        let purged = purged.map(|(volume, _)| volume).collect();
        for (_, layer_task) in self
            .reshapes
            .extract_if(.., |_, it| reshape(cx, sequencer, (fences, streams), it))
            .collect::<Vec<_>>()
        {
            if layer_task.carry.is_some() {
                self.take_up_carrying(cx, fences, layer_task);
            } else if layer_task.merge.is_none() {
                report_done(cx, layer_task);
            } else if self.layer_merge.as_ref().is_none_or(|it| it.gives_way_to(&layer_task))
                && may_merge(cx)
            {
                self.layer_merge = LayerMerger::start(layer_task);
            }
        }
        if let Some(done) = self.layer_merge.take_if(|it| it.advance(cx, sequencer, fences, damage))
        {
            report_done(cx, done.layer_task);
        }
        self.carry(cx, sequencer, fences);
        purged
    }
}

pub fn may_merge(cx: &Context) -> bool {
    cx.route.record.may_merge()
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
    let leases_ended = cx.now() - sequencer.started() >= LEASE_WAIT;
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
    (fences, streams): (&mut Fences, &mut Streams),
    &LayerTask { volume, shape, ended, sealed_below, .. }: &LayerTask,
) -> bool {
    let EndedPermits { generation, least_shape } = ended;
    // No attachment has generation 0.
    let holder =
        if generation > 0 { Holder::Gateway(Claim::end_of(generation)) } else { Holder::Unclaimed };
    let raised = |fence: Fence| Fence {
        holder: fence.holder.max(holder),
        shape: fence.shape.max(shape),
        least_shape: fence.least_shape.max(least_shape),
        sealed_below: fence.sealed_below.max(sealed_below),
        ..fence
    };
    let fence = fences.get(cx, volume);
    if !fence.holder.is_nobody() && raised(fence) != fence {
        fences.change(cx, sequencer, volume, |fence| *fence = raised(*fence));
        streams.close_below(cx, volume, holder);
        return false;
    }
    fences.is_durable(sequencer, volume)
}
