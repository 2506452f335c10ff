//! The writes that need more than credits: trims, patches, resends, copies of a clone's parents, and any
//! write while room is short or its layer is sealed.
//!
//! Invariant: for a write that `is_plain` lets pass, a special turn would end in the same operation.

use holdfast_block::LayerId;
use holdfast_wire::peer::{Operation, Room};
use holdfast_wire::stream::{Closure, ParentRelation, Write};

use super::Stream;
use super::admission::is_sealed;
use crate::commit::Sequencer;
use crate::context::{Context, Rare};
use crate::copy::primary::fences::Fences;
use crate::copy::primary::need::{self, Beneath, Need, Survey};

/// What becomes of the first write in a stream's queue.
pub enum Turn {
    /// It is numbered if there are credits. It has a need unless it is plain.
    Go(Option<Need>),
    Pass,
    Refused,
    Closed,
}

impl Stream {
    /// Whether the first in the queue is a guest's new data, in whole blocks, with room to spare.
    pub(super) fn is_plain(&self, cx: &Context, sequencer: &Sequencer, fences: &Fences) -> bool {
        let write = &self.queue[0];
        write.payload.is_some()
            && write.merge.is_none()
            && !write.acknowledged
            && write.parent_relation != ParentRelation::CopyUp
            && self.zeroings.is_empty()
            && sequencer.room() == Room::Plenty
            && !is_sealed(cx, fences, write)
    }

    pub(super) fn special_turn(
        &mut self,
        cx: &mut Context,
        sequencer: &Sequencer,
        fences: &Fences,
    ) -> Turn {
        let Some(need) = self.need(cx, sequencer) else { return Turn::Pass };
        let write = &self.queue[0];
        let room = need.room(cx, sequencer, write);
        if room != Room::Plenty && !self.zeroings.contains(&write.number) {
            need.note_shortage(cx, write, room);
        }
        let room = if self.has_void_copy(cx, fences) { Room::Full } else { room };
        // The guest may read whatever a refusal leaves in place, so that must be durable.
        let may_refuse = sequencer.durable() >= self.opened_after;
        if is_sealed(cx, fences, write) {
            self.close(cx, Closure::Sealed);
            Turn::Closed
        } else if room == Room::Full && may_refuse {
            let write = self.take_first();
            cx.count(Rare::WriteRefusedFull);
            self.copy_ups.proven.remove(&write.number);
            self.reporter.refuse(cx, &write);
            Turn::Refused
        } else if room == Room::Reclaiming
            && write.acknowledged
            && sequencer.room() == Room::Full
            && sequencer.durable() >= self.last_numbered
        {
            self.close(cx, Closure::NoRoomToResend);
            Turn::Closed
        } else if room == Room::Plenty {
            Turn::Go(Some(need))
        } else {
            Turn::Pass
        }
    }

    /// Of the first in the queue. `None` while it waits for the store.
    fn need(&mut self, cx: &mut Context, sequencer: &Sequencer) -> Option<Need> {
        let write = self.queue.front().filter(|write| write.merge.is_none())?;
        let has_markers =
            || self.copy_ups.proven.get(&write.number).is_some_and(|it| !it.markers.is_empty());
        let is_end_of_trim = write.extent.count == 1 && self.zeroings.contains(&write.number);
        let is_trim = |need| is_end_of_trim || need == Need::Marker;
        match (Need::of(cx, sequencer, write, self.beneath.as_ref()), &self.survey) {
            (None, _) => {
                self.beneath
                    .get_or_insert_with(|| Beneath::ask(cx, sequencer, write.extent.object));
                None
            }
            (Some(Need::LossMarkers { .. }), _) if !has_markers() => Some(Need::Nothing),
            (Some(need), Some(survey)) if need != Need::Nothing => {
                Need::surveyed(cx, write, survey)
            }
            (Some(need), None)
                if matches!(need, Need::LossMarkers { .. })
                    || (is_trim(need) && sequencer.room() != Room::Plenty) =>
            {
                if need::applied(cx, sequencer) >= self.last_numbered {
                    self.survey = Some(Survey::ask(cx, write.extent));
                }
                None
            }
            (need, _) => need,
        }
    }

    pub(super) fn append_special(
        &mut self,
        cx: &mut Context,
        sequencer: &mut Sequencer,
        write: Write,
        need: Need,
    ) -> u64 {
        need.charge_to_reserve(cx, sequencer, &write);
        let is_copy_up = write.parent_relation == ParentRelation::CopyUp;
        let mut markers = if is_copy_up { self.copy_ups.begin(write.number) } else { Vec::new() };
        match (&write.payload, need) {
            (None, Need::LossMarkers { .. }) => cx.count(Rare::LossCopiedUp),
            (None, Need::Freeing) => cx.count(Rare::TrimUsedReserve),
            (_, Need::Nothing) if write.extent.object.layer > LayerId(0) => {
                cx.count(Rare::MarkerSpared);
            }
            _ => {}
        }
        let as_operation = |Write { extent, payload, .. }| match (payload, need) {
            (Some(payload), Need::Data { .. } | Need::EndOfTrim { .. }) => {
                Operation::Write { extent, payload }
            }
            (None, Need::LossMarkers { blocks }) => {
                markers.retain(|&(index, _)| blocks.contains(index));
                Operation::Set { object: extent.object, blocks: markers }
            }
            (None, Need::Marker | Need::Freeing) => Operation::Zero { extent },
            _ => Operation::Nothing,
        };
        self.reporter.append(cx, sequencer, write, as_operation)
    }
}
