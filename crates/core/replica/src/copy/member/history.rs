//! What a copy knows of its past, across epochs, and when it saves that.
//!
//! Invariant: what is kept here may run ahead of the store's metadata, but never ahead of the data.

use std::time::Duration;

use holdfast_block::{Epoch, Time, Version};
use holdfast_store::{Refusal, Ticket};
use holdfast_wire::peer::{Delta, Follow, Operation};

use super::prunes::Prunes;
use crate::context::Context;
use crate::copy::metadata::{self, HardState, Intact};

/// After a restart, peering compares the objects written in about this long.
const SAVE_SETTLED_EVERY: Duration = Duration::from_secs(1);
/// Or in about so many blocks. A copy that is sent those needs room for them and for what they replace.
const SAVE_SETTLED_EVERY_BLOCKS: u64 = 1024;

pub struct History {
    /// `settled` here runs ahead of the metadata in the store.
    pub hard_state: HardState,
    pub delta: Option<Delta>,
    pub unbroken: bool,
    pub caught_up_in: Epoch,
    /// Of the last activation or delta.
    pub sealed: Option<Ticket>,
    pub prunes: Prunes,
    save_at: Time,
    blocks_since_save: u64,
}

impl History {
    pub fn new(hard_state: HardState) -> Self {
        Self {
            hard_state,
            delta: None,
            unbroken: false,
            caught_up_in: Epoch::ZERO,
            sealed: None,
            prunes: Prunes::default(),
            save_at: Time::default(),
            blocks_since_save: 0,
        }
    }

    /// A copy that is rolled forward from this one could not learn of a prune. It would keep an
    /// object that lacks its last writes, or that a finished merge will never come back for.
    pub fn note_pruning(
        &mut self,
        cx: &mut Context,
        operation: &Operation,
        settled: Version,
    ) -> Result<(), Refusal> {
        let concerns_prunes = match operation {
            Operation::Prune { .. } => true,
            Operation::Fence { fence, .. } => fence.merged == fence.version,
            _ => false,
        };
        if concerns_prunes && self.hard_state.pruned_through != settled {
            self.hard_state.pruned_through = settled;
            cx.submit(self.hard_state.as_change(cx.release()), None)?;
        }
        Ok(())
    }

    /// The same, for the prunes that a sync brings from a source with this `pruned_through`.
    pub fn inherit_pruning(&mut self, cx: &mut Context, through: Version) -> Result<(), Refusal> {
        if through > self.hard_state.pruned_through {
            self.hard_state.pruned_through = through;
            cx.submit(self.hard_state.as_change(cx.release()), None)?;
        }
        Ok(())
    }

    /// Records how much of its history the copy is sure to keep while it is synced to another. The
    /// sync may be abandoned, and a history may then win that has the very writes which it took back.
    pub fn begin_sync(&mut self, cx: &mut Context, follow: &Follow) -> Result<(), Refusal> {
        if std::mem::take(&mut self.hard_state.displaced.0) {
            cx.submit(self.hard_state.as_change(cx.release()), None)?;
        }
        let target = &follow.lineage;
        let (store, group, record) = (&cx.local.store, cx.group(), &cx.route.record);
        let (head, own) = (store.head(group), metadata::lineage(store, group));
        let intact = self.hard_state.intact_in(record, head);
        let kept = own.shared_with(target, intact);
        assert!(kept <= intact, "a sync proves nothing until it has ended");
        // A counted copy gets no operation until it is whole again.
        let head_still_speaks = kept == intact && record.counts(cx.me());
        // The sync may need the room beneath those of its last writes that are known to have been saved.
        if !target.is_beyond_ends(kept) {
            cx.local.store.settle(group, kept.min(follow.settled));
        }
        if !head_still_speaks && self.hard_state.intact != Intact::Through(kept) {
            self.hard_state.intact = Intact::Through(kept);
            cx.submit(self.hard_state.as_change(cx.release()), None)?;
        }
        if let Some(delta) = &mut self.delta {
            let intact = delta.intact_through.unwrap_or(head);
            let kept = own.shared_with(target, intact);
            // It is about to skip operations of its delta's own epoch, so its head no longer speaks for that.
            let skips = follow.after > 0 && delta.epoch == target.last().epoch;
            if kept < intact || skips {
                delta.intact_through = Some(kept);
                cx.submit(metadata::set_delta(cx.release(), self.delta), None)?;
            }
        }
        Ok(())
    }

    /// After an operation of so many blocks. Saves what has changed, if the last time was long enough ago.
    pub fn save_if_due(&mut self, cx: &mut Context, blocks: u64) -> Result<(), Refusal> {
        self.blocks_since_save += blocks;
        if cx.now() >= self.save_at || self.blocks_since_save >= SAVE_SETTLED_EVERY_BLOCKS {
            (self.save_at, self.blocks_since_save) = (cx.now() + SAVE_SETTLED_EVERY, 0);
            self.save(cx)?;
        }
        Ok(())
    }

    pub fn save(&self, cx: &mut Context) -> Result<(), Refusal> {
        if self.hard_state != HardState::load(&cx.local.store, cx.group()) {
            cx.submit(self.hard_state.as_change(cx.release()), None)?;
        }
        if self.delta != metadata::delta(&cx.local.store, cx.group()) {
            cx.submit(metadata::set_delta(cx.release(), self.delta), None)?;
        }
        Ok(())
    }

    /// Records that the copy holds every write up to `settled`, ahead of whatever moves its head.
    pub fn keep_proof_of(&mut self, cx: &mut Context, settled: Version) -> Result<(), Refusal> {
        self.settle(cx, settled);
        self.save(cx)
    }

    pub fn settle(&mut self, cx: &Context, settled: Version) {
        let under = cx.route.record.history_from;
        if under > self.hard_state.settled_under {
            self.hard_state.shared = Version::ZERO;
            self.hard_state.shared_by_three = Version::ZERO;
        }
        if (under, settled) > (self.hard_state.settled_under, self.hard_state.settled) {
            (self.hard_state.settled_under, self.hard_state.settled) = (under, settled);
        }
    }
}
