//! A volume whose record was rebuilt in doubt, when a later record returns with the drives that had it.
//!
//! The rebuilt record has been saved again since, so it has the higher version. But it remembers which
//! versions it may have missed.
//!
//! Invariant: a record that was missed is put in its place only if nothing can depend on the rebuilt
//! one. Otherwise the operator is told.

use std::collections::BTreeSet;

use holdfast_wire::catalog::Entry;
use twox_hash::XxHash3_64;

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
    let volume = VolumeRecord { doubts: Vec::new(), ..volume.clone() };
    XxHash3_64::oneshot(&Record::Volume(Box::new(volume)).encode())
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
        let is_missed = |it: &&Entry| doubt.after < it.version && it.version < doubt.before;
        let Some(entry) = older.iter().find(is_missed) else { continue };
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

/// A guest can have written to the rebuilt volume, or a clone been made of it, without changing it.
fn spares_users(
    rebuilt: &VolumeRecord,
    missed: &VolumeRecord,
    cloned: &BTreeSet<SnapshotId>,
) -> bool {
    let writer = |it: &VolumeRecord| (it.attachment, it.generation, it.spec.layer);
    let tops = rebuilt.history.snapshots.iter().map(|it| it.top());
    let mut read = tops.filter(|&top| cloned.contains(&(rebuilt.spec.id, top)));
    (rebuilt.attachment.is_none() || writer(rebuilt) == writer(missed))
        && read.all(|top| missed.history.snapshot_at(top).is_some())
}
