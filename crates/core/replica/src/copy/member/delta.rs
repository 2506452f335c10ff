//! A lone survivor's witness takes a delta: all the fences, and every block newer than a base.
//!
//! Invariant: the delta is recorded only behind the blocks that it speaks of, and the group does
//! not serve until that record is durable. So the drive holds all that any guest saves or reads
//! beyond the base, and the survivor's loss need not be the group's.

use holdfast_block::{Epoch, Version};
use holdfast_store::{Refusal, Ticket};
use holdfast_wire::peer::{Delta, FenceRoom, Follow, Lineage, ReplicaInfo, Room};

use super::history::History;
use super::sync::Sync;
use crate::context::{Context, Rare};
use crate::copy::{metadata, successor};

#[derive(Clone, Copy)]
pub enum DeltaStage {
    Unwanted,
    Taking(Delta),
    Sealing(Ticket),
    Kept,
}

impl DeltaStage {
    /// Also returns the sync that must be finished before [`Self::seal`].
    pub fn start(
        cx: &mut Context,
        epoch: Epoch,
        follow: &Follow,
        own: &ReplicaInfo,
    ) -> (Self, Option<Sync>) {
        let record = &cx.route.record;
        let Some(base) = follow.base.filter(|_| record.is_witness(cx.me()) && has_room(cx)) else {
            return (Self::Unwanted, None);
        };
        let goes_on = |last: &Delta| {
            last.base <= base
                && last.epoch.config >= record.history_from
                && follow.lineage.contains(last.settled)
        };
        let settled = own.delta.filter(goes_on).map_or(base, |last| last.settled.max(base));
        let is_whole = successor::holds_through(record, own, base);
        let stage = Self::Taking(Delta { base, is_whole, epoch, settled });
        (stage, Some(Sync::delta(cx, follow.source, settled)))
    }

    /// Records the delta, if one was being taken.
    pub fn seal(
        &mut self,
        cx: &mut Context,
        lineage: &Lineage,
        history: &mut History,
    ) -> Result<(), Refusal> {
        let Self::Taking(delta) = *self else { return Ok(()) };
        assert!(
            delta.epoch > history.hard_state.activated,
            "a witness has not activated its epoch"
        );
        cx.count(Rare::DeltaTaken);
        cx.submit(metadata::set_lineage(lineage), None)?;
        let ticket = cx.submit(metadata::set_delta(Some(delta)), Some(lineage.last()))?;
        (history.delta, history.sealed, history.unbroken) = (Some(delta), Some(ticket), true);
        history.hard_state.shared = delta.base;
        *self = Self::Sealing(ticket);
        Ok(())
    }

    /// Says whether the delta has just become durable.
    pub fn advance(&mut self, cx: &Context) -> bool {
        let is_done = matches!(*self, Self::Sealing(ticket) if cx.is_durable(ticket));
        if is_done {
            *self = Self::Kept;
        }
        is_done
    }

    pub fn settle(self, history: &mut History, settled: Version) {
        if let (Self::Kept, Some(delta)) = (self, &mut history.delta) {
            delta.settled = delta.settled.max(settled);
        }
    }

    pub fn is_owed(self) -> bool {
        matches!(self, Self::Taking(_) | Self::Sealing(_))
    }

    /// The member must then leave the epoch, so that the next one can begin without a delta.
    pub fn has_run_out_of_room(self, cx: &Context) -> bool {
        matches!(self, Self::Taking(_)) && !has_room(cx)
    }
}

/// On a full drive the group must serve without a delta, or nobody could delete anything.
fn has_room(cx: &Context) -> bool {
    cx.local.reservations.room(cx.local.store.space()) != Room::Full
        && cx.local.room_for_fences() != FenceRoom::Full
}
