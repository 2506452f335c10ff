//! The changes to a volume after which an earlier delete or rollback may still go ahead.
//!
//! Invariant: only what is listed here is harmless. So a new field of the record counts until it is listed.

use super::{History, Snapshot, VolumeRecord};

/// Whether whoever meant to destroy `old` would mean the same of `new`.
pub fn is_harmless(old: &VolumeRecord, new: &VolumeRecord) -> bool {
    let (before, after) = (&old.attachments, &new.attachments);
    let is_no_more_in_use = (before.holder_id(), before.leaving)
        == (after.holder_id(), after.leaving)
        && after.live().all(|(_, it)| {
            before.get(it.id).is_some_and(|(_, was)| {
                was.has_remote_client >= it.has_remote_client && was.ticket == it.ticket
            })
        });
    let was_there = |it: &Snapshot| {
        old.history.snapshot_at(it.top()).is_some_and(|was| {
            (was.trashed.is_none() || it.trashed.is_some())
                && (it.exports == was.exports
                    || it.exports.iter().all(|it| was.exports.contains(it)))
        })
    };
    is_no_more_in_use
        && new.history.snapshots.iter().all(was_there)
        && old.history.flattening >= new.history.flattening
        && *new == with_upkeep_of(new, old)
}

/// `old`, with the parts of `new` that are judged above, or that change nothing of what it holds or who wants it.
fn with_upkeep_of(new: &VolumeRecord, old: &VolumeRecord) -> VolumeRecord {
    let (mut same, new) = (old.clone(), new.clone());
    same.attachments = new.attachments;
    (same.spec.layer, same.spec.below) = (new.spec.layer, new.spec.below);
    (same.spec.groups, same.spec.bodies) = (new.spec.groups, new.spec.bodies);
    same.spec.limits = new.spec.limits;
    same.history = History {
        snapshots: new.history.snapshots,
        occupied: new.history.occupied,
        shape: new.history.shape,
        ended: new.history.ended,
        vacated_below: new.history.vacated_below,
        sealed_below: new.history.sealed_below,
        sealing: new.history.sealing,
        merging: new.history.merging,
        parents: new.history.parents,
        flattening: new.history.flattening,
        copied: new.history.copied,
        leftovers: new.history.leftovers,
        copies_since: new.history.copies_since,
        copied_losses: new.history.copied_losses,
        last_move: new.history.last_move,
        ..same.history
    };
    same
}
