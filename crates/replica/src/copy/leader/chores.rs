//! What managers ask of a primary: delete a volume, seal its layers, and tidy them.
//!
//! Invariant: a chore is reported done only once it is durable on every counted copy. None is
//! remembered beyond the epoch, since managers repeat them, and doing one again changes nothing.

use std::collections::BTreeMap;

use holdfast_block::VolumeId;
use holdfast_wire::control::{Chore, Purge, ToManager};

use super::fences::Fences;
use super::sequencer::Sequencer;
use super::tidying::Tidying;
use crate::config::LEASE_WAIT;
use crate::context::Context;
use crate::copy::member::Damage;

#[derive(Default)]
pub struct Chores {
    pub purges: BTreeMap<VolumeId, Purge>,
    /// Waiting for their fences.
    reshapes: BTreeMap<VolumeId, Chore>,
    /// One at a time. Others are taken up when the managers repeat them.
    pub tidying: Option<Tidying>,
}

impl Chores {
    pub fn add(&mut self, chore: Chore) {
        let is_newest = |known: &Chore| known.urgency() <= chore.urgency();
        if self.reshapes.get(&chore.volume).is_none_or(is_newest) {
            self.reshapes.insert(chore.volume, chore);
        }
    }

    pub fn is_waiting(&self) -> bool {
        !self.purges.is_empty() || !self.reshapes.is_empty() || self.tidying.is_some()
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
        for (_, chore) in self
            .reshapes
            .extract_if(.., |_, it| reshape(cx, sequencer, fences, it))
            .collect::<Vec<_>>()
        {
            if chore.tidy.is_none() {
                report_done(cx, chore);
            } else if self.tidying.is_none() {
                self.tidying = Tidying::start(chore);
            }
        }
        if let Some(done) = self.tidying.take_if(|it| it.advance(cx, sequencer, fences, damage)) {
            report_done(cx, done.chore);
        }
        purged
    }
}

fn report_done(cx: &mut Context, chore: Chore) {
    cx.shared.post.for_manager.push(ToManager::ChoreDone { group: cx.route.record.id, chore });
    // The answer to the next report brings the next chore.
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

/// Says whether the volume's fence durably says all that the chore does.
fn reshape(
    cx: &mut Context,
    sequencer: &mut Sequencer,
    fences: &mut Fences,
    chore: &Chore,
) -> bool {
    let fence = fences.get(cx, chore.volume);
    if !fence.holder.is_nobody()
        && (fence.shape < chore.shape || fence.sealed_below < chore.sealed_below)
    {
        fences.change(cx, sequencer, chore.volume, |fence| {
            fence.shape = fence.shape.max(chore.shape);
            fence.sealed_below = fence.sealed_below.max(chore.sealed_below);
        });
        return false;
    }
    fences.is_durable(sequencer, chore.volume)
}
