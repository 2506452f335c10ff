//! What a stream may ask, given that its gateway is not trusted.
//!
//! Invariant: a write that passes here is well formed and within its permit, so no copy can refuse it.

use holdfast_block::{LayerId, Layers};
use holdfast_map::LaneId;
use holdfast_wire::stream::{Closure, MAX_WRITE_BLOCKS, ParentRelation, StreamId, Write};

use super::Stream;
use crate::context::{Context, Rare};
use crate::copy::primary::fences::Fences;
use crate::copy::primary::padded_write;

impl Stream {
    /// Whether this is the stream's next write, is well formed, and is within its permit.
    pub(super) fn may_take(&self, cx: &mut Context, lane: LaneId, write: &Write) -> bool {
        let id = self.reporter.id();
        if write.number != self.reporter.received() + 1 {
            cx.count(Rare::StreamGap);
            return false;
        }
        if !is_sound(cx, id, write) || !self.reporter.has_window_for(write) {
            tracing::warn!(?lane, volume = %id.volume, "refusing a malformed or damaged write");
            return false;
        }
        let (object, is_underlay) =
            (write.extent.object, write.parent_relation == ParentRelation::CopyUp);
        let is_in_scope = self.scope.covers(object, is_underlay)
            && write.proof.is_some() == is_underlay
            && !(is_underlay && write.acknowledged)
            && write.merge.as_ref().is_none_or(|merge| self.scope.layers.includes(&merge.below));
        if !is_in_scope || !self.stripe.has(object.index) {
            let why = "it wrote beyond its permit";
            cx.shared.post.note_refusal(cx.shared.now, lane, id.volume, why);
            return false;
        }
        true
    }

    /// Takes the proof out of a write that copies a clone's parents, and notes whether it holds.
    pub(super) fn check_proof(&mut self, cx: &mut Context, write: &mut Write) {
        let Some(proof) = write.proof.take() else { return };
        let written = (write.extent, write.payload.as_ref().map(|it| &it.bytes[..]));
        let place = (self.reporter.id().group, self.stripe);
        match cx.shared.permits.prove_copy(
            place,
            (&self.scope.parents, self.scope.copies_since),
            written,
            &proof,
        ) {
            Some(copy) => drop(self.copy_ups.proven.insert(write.number, copy)),
            // An earlier process has finished the flattening, and this one has only now heard.
            None if self.scope.parents.is_empty() => {}
            None => {
                let why = "what it copied is not what the clone's parents hold";
                cx.shared.post.note_refusal(
                    cx.shared.now,
                    self.reporter.lane(),
                    self.reporter.id().volume,
                    why,
                );
            }
        }
    }

    /// Whether the first in the queue is a copy of a clone's parents that must not be written. The
    /// stream goes on, so that a flattening which must wait, or has been called off, holds up no guest.
    pub(super) fn has_void_copy(&self, cx: &Context, fences: &Fences) -> bool {
        let write = &self.queue[0];
        let is_permitted = || {
            let least_shape = fences.get(cx, self.reporter.id().volume).least_shape;
            // Until the fence has got that far, a late order could still drop the copy.
            self.scope.underlay_shape >= Some(least_shape) && least_shape >= self.scope.copies_since
        };
        write.parent_relation == ParentRelation::CopyUp
            && !(self.copy_ups.proven.contains_key(&write.number)
                && is_permitted()
                && cx.route.record.may_flatten())
    }

    /// Closes the stream if it may not. An honest lane opens another, with its newest permit.
    pub fn may_read(&mut self, cx: &mut Context, top: LayerId, below: &Layers) -> bool {
        let is_in_scope = self.scope.layers.contains(top) && self.scope.layers.includes(below);
        if !is_in_scope {
            let why = "it read beyond its permit";
            cx.shared.post.note_refusal(
                cx.shared.now,
                self.reporter.lane(),
                self.reporter.id().volume,
                why,
            );
            self.close(cx, Closure::Reset);
        }
        is_in_scope
    }
}

/// Checked here, before the write has a number, so that no copy can refuse it afterwards.
fn is_sound(cx: &Context, id: StreamId, write @ Write { extent, payload, .. }: &Write) -> bool {
    let key = &cx.local.store.identity().key;
    extent.is_valid()
        && extent.object.volume == id.volume
        && padded_write::is_sound(write)
        && payload
            .as_ref()
            .is_none_or(|it| extent.count <= MAX_WRITE_BLOCKS && it.verifies(key, *extent))
}

pub fn is_sealed(cx: &Context, fences: &Fences, write: &Write) -> bool {
    let object = write.extent.object;
    write.parent_relation != ParentRelation::CopyUp
        && object.layer < fences.get(cx, object.volume).sealed_below
}
