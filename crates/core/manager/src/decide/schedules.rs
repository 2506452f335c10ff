//! Following a volume's schedule of snapshots.
//!
//! Invariant: it deletes only snapshots that it took, whatever the others are called, and only while
//! enough later ones are ready.

use std::time::{Duration, UNIX_EPOCH};

use super::{Step, layers, projects, snapshots};
use crate::api::{Charge, Schedule, Schedules, SnapshotName};
use crate::fleet::View;
use crate::mirror::{Edit, Mirror, Snapshot, SnapshotKind, VolumeRecord};

/// Newest first.
pub fn taken(volume: &VolumeRecord) -> impl Iterator<Item = &Snapshot> {
    let snapshots = volume.history.snapshots.iter().rev();
    snapshots.filter(|it| *it.kind == SnapshotKind::Scheduled && it.trashed.is_none())
}

/// One that is exported may have a reader, and goes when its exports have ended.
pub fn expire(view: View, volume: &VolumeRecord, schedule: Schedule) -> Option<Edit> {
    let ready = taken(volume).filter(|it| volume.history.is_ready(it));
    let oldest =
        ready.skip(schedule.keep.get().into()).filter(|it| it.exports.is_empty()).last()?;
    let name = SnapshotName { volume: volume.spec.name.clone(), name: oldest.name.clone() };
    match snapshots::delete(view, &name, &mut None) {
        Ok(Step::Edit(edit)) => Some(edit),
        _ => None,
    }
}

/// The volume with its next snapshot, for [`save_together`].
pub fn take_if_due(view: View, volume: &VolumeRecord, schedule: Schedule) -> Option<VolumeRecord> {
    let (last, now) = (taken(volume).next(), view.fleet.unix_time.min(Schedules::END_OF_9999));
    let is_due = last.is_none_or(|it| volume.history.is_ready(it))
        && schedule.is_due(volume.spec.id, last.map(|it| it.unix_time), now);
    let time =
        is_due.then(|| humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(now)))?;
    let name = format!("auto-{}", time.to_string().replace(['-', ':'], ""));
    let is_free = volume.history.snapshots.iter().all(|it| it.name != name);
    let mut volume = is_free.then(|| volume.clone())?;
    snapshots::take(view.map, &mut volume, &name, now, now).ok()?.kind =
        SnapshotKind::Scheduled.into();
    Some(volume)
}

/// For volumes of one project that have each gained a snapshot. If each swapped the tally, only one would land.
/// Those that the quota forbids are left out, and `status` comes to say that they are overdue.
pub fn save_together(map: &Mirror, mut volumes: Vec<VolumeRecord>) -> Vec<Vec<Edit>> {
    while let Some(project) = volumes.first().map(|it| map.project_of(it)) {
        let added = Charge { snapshots: volumes.len() as u64, ..Charge::default() };
        if let Ok(tally) = projects::admit(map, &project, added) {
            let saves = volumes.into_iter().map(|it| layers::save(map, it));
            return match tally.0.is_empty() {
                true => saves.map(|it| vec![it]).collect(),
                false => vec![saves.chain([tally]).collect()],
            };
        }
        volumes.pop();
    }
    Vec::new()
}
