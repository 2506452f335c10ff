//! A volume whose record was rebuilt in doubt, when a later record returns with the drives that had it.
//!
//! The rebuilt record has been saved again since, so it has the higher version. But it remembers which
//! versions it may have missed.
//!
//! Invariant: a record that was missed is put in its place only if nothing can depend on the rebuilt
//! one. Otherwise the operator is told.

use std::collections::BTreeSet;

use holdfast_block::LayerId;
use holdfast_wire::catalog::Entry;

use crate::etcd::Revision;
use crate::mirror::{Doubt, Record, SnapshotId, VolumeRecord, read_entry};

/// Each takes another rebuild that goes on without the volume's groups.
const DOUBTS_KEPT: usize = 8;

pub fn volume_in(entry: &Entry) -> Option<VolumeRecord> {
    read_entry(entry)?.into_iter().find_map(|record| match record {
        Record::Volume(volume) => Some(*volume),
        _ => None,
    })
}

fn digest(volume: &VolumeRecord) -> u64 {
    let mut volume = VolumeRecord { doubts: Vec::new(), ..volume.clone() };
    // A client's coming is no operator's change.
    volume.attachments.holder.iter_mut().for_each(|it| it.ticket = 0.into());
    Record::Volume(Box::new(volume)).digest()
}

/// Absent drives may have an entry with one of these versions.
pub fn doubt(volume: &mut VolumeRecord, after: Revision, before: Revision) {
    volume.doubts.insert(0, Doubt { after, before, digest: digest(volume) });
    volume.doubts.truncate(DOUBTS_KEPT);
}

/// Takes in the newest of the entries that each doubt was about, and says whether all of that could be
/// done. `older` is newest first, and clones read the snapshots in `cloned`.
pub fn take_missed(
    volume: &mut VolumeRecord,
    older: &[Entry],
    cloned: &BTreeSet<SnapshotId>,
    fits: impl Fn(&VolumeRecord) -> bool,
) -> bool {
    let (mut doubts, mut is_all_taken) = (std::mem::take(&mut volume.doubts), true);
    for doubt in &mut doubts {
        let Some(entry) = missed_entry(doubt, older) else { continue };
        doubt.after = entry.version;
        match volume_in(entry) {
            Some(missed) if digest(&missed) == doubt.digest => {}
            Some(missed)
                if digest(volume) == doubt.digest
                    && fits(&missed)
                    && (!fits(volume) || spares_users(volume, &missed, cloned)) =>
            {
                (doubt.digest, *volume) = (digest(&missed), missed);
            }
            missed => {
                // No volume shrinks, and its guest may have saved data in the larger one.
                let size_bytes = missed.map_or(0, |it| it.spec.size_bytes);
                volume.spec.size_bytes = volume.spec.size_bytes.max(size_bytes);
                is_all_taken = false;
            }
        }
    }
    volume.doubts = doubts;
    is_all_taken
}

/// Whether an entry that was missed deletes the volume, and it has been of no use to anyone since.
pub fn was_deleted(volume: &VolumeRecord, older: &[Entry], cloned: &BTreeSet<SnapshotId>) -> bool {
    let is_purge = |it: &Record| matches!(it, Record::Purge(..));
    let ends_in_a_delete = |doubt: &Doubt| {
        let records = missed_entry(doubt, older).and_then(read_entry);
        records.is_some_and(|it| it.iter().any(is_purge)) && digest(volume) == doubt.digest
    };
    volume.doubts.iter().any(ends_in_a_delete)
        && !volume.is_attached()
        && read_by_clones(volume, cloned).next().is_none()
}

fn missed_entry<'a>(doubt: &Doubt, older: &'a [Entry]) -> Option<&'a Entry> {
    older.iter().find(|it| doubt.after < it.version && it.version < doubt.before)
}

fn read_by_clones(
    volume: &VolumeRecord,
    cloned: &BTreeSet<SnapshotId>,
) -> impl Iterator<Item = LayerId> {
    let tops = volume.history.snapshots.iter().map(|it| it.top());
    tops.filter(|&top| cloned.contains(&(volume.spec.id, top)))
}

/// A guest can have written to the rebuilt volume, or a clone been made of it, without changing it.
fn spares_users(
    rebuilt: &VolumeRecord,
    missed: &VolumeRecord,
    cloned: &BTreeSet<SnapshotId>,
) -> bool {
    let writer = |it: &VolumeRecord| (it.attachments.holder_id(), it.generation, it.spec.layer);
    (!rebuilt.is_attached() || writer(rebuilt) == writer(missed))
        && read_by_clones(rebuilt, cloned).all(|top| missed.history.snapshot_at(top).is_some())
}
