//! The operations that concern more than the commit path: any that is no write, and any on a copy that
//! is catching up, has a delta or a doubt, or knows of damage.
//!
//! Invariant: for a write that `is_plain` lets pass, `append_with_care` would do just what the applier does.

use holdfast_block::{Block, BlockSet, OBJECT_BLOCKS, ObjectKey, Version, VolumeId};
use holdfast_store::{Change, Refusal, Ticket, Unsettled};
use holdfast_wire::peer::{AppendHeader, Operation};

use super::catch_up::CatchUp;
use super::change::Part;
use super::repairs::Repairs;
use super::{Broken, Following};
use crate::commit::Position;
use crate::context::Context;
use crate::copy::doubt::Doubt;
use crate::copy::member::damage::Damage;
use crate::copy::member::history::History;
use crate::copy::{metadata, saved_fences};

impl Following {
    /// Whether a write to this volume concerns only the commit path.
    pub(super) fn is_plain(
        &self,
        cx: &Context,
        volume: VolumeId,
        history: &History,
        damage: &Damage,
    ) -> bool {
        self.catch_up.is_over()
            && self.holds_through.is_none()
            && !history.hard_state.outdated
            && history.hard_state.doubt.0 == Doubt::NONE
            && !self.repairs.watches_writes()
            && !damage.watches_writes()
            && !saved_fences::is_deleted(cx, volume)
    }

    pub(super) fn append_with_care(
        &mut self,
        cx: &mut Context,
        (header, operation): (AppendHeader, Operation),
        report_held: bool,
        history: &mut History,
        damage: &mut Damage,
    ) -> Result<(), Broken> {
        if self.catch_up.delta.is_owed() && self.part != Part::Trailing {
            return Err(Broken::WriteBeforeDelta);
        }
        self.applier.expect(cx, header)?;
        self.settle(cx, header, history)?;
        history.note_pruning(cx, &operation, header.settled)?;
        if let Operation::Prune { object } = operation {
            let next = Position { held: header.sequence, ..self.applier.position() };
            history.prunes.note(next.version(), object);
        }
        let (blocks, watchers) = (operation.data_blocks(), (&mut self.catch_up, &mut self.repairs));
        self.applier.apply(cx, (header.sequence, report_held), blocks, |cx, version, terms| {
            submit(cx, operation, (version, terms), watchers, damage)
        })?;
        // Its head is now in this epoch, of which it holds everything.
        if history.hard_state.outdated && cx.route.record.is_witness(cx.me()) {
            history.hard_state.outdated = false;
            cx.submit(history.hard_state.as_change(cx.release()), None)?;
        }
        if std::mem::take(&mut history.hard_state.doubt.0) != Doubt::NONE {
            cx.submit(history.hard_state.as_change(cx.release()), None)?;
        }
        if self.catch_up.is_complete() {
            history.save_if_due(cx, blocks)?;
        }
        Ok(())
    }
}

fn submit(
    cx: &mut Context,
    operation: Operation,
    (version, terms): (Version, Unsettled),
    (catch_up, repairs): (&mut CatchUp, &mut Repairs),
    damage: &mut Damage,
) -> Result<Ticket, Refusal> {
    if matches!(operation, Operation::Write { .. } | Operation::Zero { .. }) {
        cx.local.pace.note_guest(cx.shared.now);
    }
    if let Operation::Fence { volume, fence } = operation {
        let ticket = saved_fences::set(cx, volume, Some(fence), Some(version))?;
        damage.retain_volumes(|volume| !saved_fences::is_deleted(cx, volume));
        return Ok(ticket);
    }
    if matches!(operation, Operation::Prune { .. }) {
        cx.local.reservations.purge_wait.note_purge();
    }
    let mut change = change_for(operation, version);
    if let Some((object, blocks)) = blocks_of(&change) {
        // A sync can bring a delete ahead of the volume's last writes.
        if saved_fences::is_deleted(cx, object.volume) {
            change = metadata::nothing();
        }
        damage.overwritten(object, blocks);
        damage.disagreements.overwritten(object, blocks);
        if let Change::Restore { blocks, .. } = &change {
            damage.note_markers(cx, object, blocks);
        }
        catch_up.pulls().for_each(|pull| pull.touch(object, blocks));
        repairs.touch(object, blocks);
    }
    match catch_up.is_complete() {
        true => cx.submit_unsettled(change, Some(version), terms),
        false => cx.submit(change, Some(version)),
    }
}

fn change_for(operation: Operation, version: Version) -> Change {
    match operation {
        Operation::Write { extent, payload } => Change::Write { extent, version, payload },
        Operation::Zero { extent } => Change::Zero { extent, version },
        Operation::Set { object, blocks } => {
            let block = |(index, content)| (index, Block { version, content });
            Change::Restore { object, blocks: blocks.into_iter().map(block).collect() }
        }
        Operation::Prune { object } => Change::Erase { object },
        Operation::Nothing | Operation::Fence { .. } | Operation::Change(_) => metadata::nothing(),
    }
}

/// The blocks that a change replaces. A malformed one, which the store will refuse, has none.
fn blocks_of(change: &Change) -> Option<(ObjectKey, BlockSet)> {
    match change {
        Change::Write { extent, .. } | Change::Zero { extent, .. } => {
            extent.is_valid().then(|| (extent.object, extent.blocks()))
        }
        Change::Restore { object, blocks } => {
            let indices = blocks.iter().map(|&(index, _)| index);
            Some((*object, indices.filter(|&index| index < OBJECT_BLOCKS).collect()))
        }
        Change::Erase { object } => Some((*object, BlockSet::ALL)),
        _ => None,
    }
}
