//! A copy's part in a change of members, or in a handover.
//!
//! Invariant: a copy comes to vote in the very entry that gives it the change's version, and only if it is whole.
//! It acts on a planned route only from that order on.

use holdfast_block::{Epoch, Version};
use holdfast_wire::peer::{AppendHeader, Order};

use super::{Broken, Following};
use crate::commit::Position;
use crate::context::Context;
use crate::copy::member::delta::DeltaStage;
use crate::copy::member::history::History;
use crate::copy::metadata::{self, HardState};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Part {
    Trailing,
    Awaited,
    /// A change has dropped it, and is the last operation that it takes.
    Leaving,
}

/// No later than the last change up to there, and later than all before that.
pub fn latest_up_to(position: Position) -> Version {
    match position.changes {
        0 => Version::ZERO,
        changes => position.epoch.at_after(0, changes),
    }
}

impl Following {
    /// Whether the order takes it to a next route, and nothing is missing before that.
    pub fn is_due(&self, order: &Order) -> bool {
        let position = self.applier.position();
        match order {
            _ if self.part == Part::Leaving => false,
            Order::Append { header, .. } => header.sequence == position.held + 1,
            Order::Handover(handover) => {
                self.part == Part::Awaited
                    && self.catch_up.is_over()
                    && self.catch_up.head_at(position) == handover.lineage.last()
            }
            _ => false,
        }
    }

    /// The change's route is the copy's by now, unless something has gone wrong.
    pub(super) fn apply_change(
        &mut self,
        cx: &mut Context,
        header: AppendHeader,
        history: &mut History,
    ) -> Result<(), Broken> {
        let (record, me, position) = (&cx.route.record, cx.me(), self.applier.position());
        let is_fit = match (record.counts(me), record.is_witness(me)) {
            (true, _) => self.catch_up.is_over(),
            (_, true) => matches!(self.catch_up.delta, DeltaStage::Kept),
            _ => true,
        };
        if !is_fit || position.version().config().checked_add(1) != Some(record.config) {
            return Err(Broken::UnfitForChange);
        }
        self.applier.expect(cx, header)?;
        self.settle(cx, header, history)?;
        let joins = record.awaits(me) && self.part == Part::Trailing;
        let is_activated = joins && record.counts(me);
        let hard_state = HardState {
            activated: if is_activated { position.epoch } else { history.hard_state.activated },
            outdated: history.hard_state.outdated && !joins,
            ..history.hard_state
        };
        let mut ticket = None;
        self.applier.count_change();
        self.applier.apply(cx, (header.sequence, true), 0, |cx, version, terms| {
            let submitted =
                cx.submit_unsettled(hard_state.as_change(cx.release()), Some(version), terms);
            submitted.inspect(|&it| ticket = Some(it))
        })?;
        history.hard_state = hard_state;
        if joins {
            (history.sealed, history.unbroken) = (ticket, true);
        }
        if is_activated && history.delta.take().is_some() {
            metadata::save_stretches(cx, &[])?;
            cx.submit(metadata::set_delta(cx.release(), None), None)?;
        }
        self.three_copies_from =
            record.is_counted_in_three_racks().then(|| latest_up_to(self.applier.position()));
        if record.awaits(me) {
            self.part = Part::Awaited;
        } else if self.part == Part::Awaited {
            (self.part, history.caught_up_in) = (Part::Leaving, Epoch::ZERO);
        }
        Ok(())
    }
}
