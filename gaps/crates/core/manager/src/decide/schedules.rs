//! Following a schedule of snapshots, for one volume or for a set.
//!
//! Invariant: it deletes only snapshots that it took, whatever the others are called, and only while
//! enough later ones are ready. A joint one counts only if no member's is pending or has failed.

use std::time::{Duration, UNIX_EPOCH};

use super::{Step, joint, layers, projects, snapshots};
use crate::api::{Charge, Schedule, Schedules, SnapshotName};
use crate::fleet::View;
use crate::mirror::{Edit, Mirror, Snapshot, SnapshotKind, VolumeRecord};

/// Newest first.
pub fn taken(volume: &VolumeRecord) -> impl Iterator<Item = &Snapshot> {
    let snapshots = volume.history.snapshots.iter().rev();
    snapshots.filter(|it| snapshots::owner_of(it) == Some(snapshots::OWNER) && it.trashed.is_none())
}

/// The instants of which some member's snapshot is not ready, and whether that has failed.
fn incomplete(set: &[&VolumeRecord]) -> Vec<(u64, bool)> {
    let of_one = |volume: &&VolumeRecord| {
        let unready = taken(volume).filter(|it| !volume.history.is_ready(it));
        Vec::from_iter(
            unready.filter_map(|it| Some((joint::instant_of(it)?, volume.history.has_failed(it)))),
        )
    };
    set.iter().flat_map(of_one).collect()
}

/// One snapshot at a time. One that is exported may have a reader, and goes when its exports have ended.
pub fn expire(view: View, set: &[&VolumeRecord], schedule: Schedule) -> Option<Edit> {
    let incomplete = incomplete(set);
    let is_of = |it: &Snapshot, has_failed| {
        joint::instant_of(it).is_some_and(|id| incomplete.contains(&(id, has_failed)))
    };
    let (mut expired, mut failed) = (Vec::new(), Vec::new());
    for &volume in set {
        let ready = taken(volume).filter(|it| volume.history.is_ready(it));
        let whole = ready.filter(|it| !is_of(it, false) && !is_of(it, true));
        let old = whole.skip(schedule.keep.get().into()).filter(|it| it.exports.is_empty());
        expired.extend(old.last().map(|it| (volume, it)));
        failed.extend(taken(volume).filter(|it| is_of(it, true)).map(|it| (volume, it)));
    }
    // Only the member that failed shows that the others are of no use, so it goes last.
    let failed = failed.into_iter().min_by_key(|(volume, it)| volume.history.has_failed(it));
    let (volume, oldest) = expired.pop().or(failed.filter(|it| it.1.exports.is_empty()))?;
    let name = SnapshotName { volume: volume.spec.name.clone(), name: oldest.name.clone() };
    match snapshots::delete(view, &name, &mut None) {
        Ok(Step::Edit(edit)) => Some(edit),
        _ => None,
    }
}

/// The volumes with their next snapshots, for [`save_together`].
pub fn take_if_due(
    view: View,
    set: &[&VolumeRecord],
    schedule: Schedule,
) -> Option<Vec<VolumeRecord>> {
    let (first, now) = (set[0], view.fleet.unix_time.min(Schedules::END_OF_9999));
    let is_pending = |volume: &&VolumeRecord| {
        let history = &volume.history;
        taken(volume).next().is_some_and(|it| !history.is_ready(it) && !history.has_failed(it))
    };
    // So volumes that have just been joined get an instant in common at once.
    let last = taken(first).next().filter(|last| {
        let instant = joint::instant_of(last);
        let has_it = |it: &&VolumeRecord| taken(it).next().and_then(joint::instant_of) == instant;
        set.len() == 1 || (instant.is_some() && set.iter().all(has_it))
    });
    let is_due = !set.iter().any(is_pending)
        && schedule.is_due(first.spec.id, last.map(|it| it.unix_time), now);
    let time =
        is_due.then(|| humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(now)))?;
    let name = format!("auto-{}", time.to_string().replace(['-', ':'], ""));
    if set.len() > 1 {
        let owners =
            set.iter().map(|it| (it.spec.name.clone(), snapshots::OWNER.to_owned())).collect();
        return joint::take(view.map, set, &name, &owners, now, now).ok();
    }
    let is_free = first.history.snapshots.iter().all(|it| it.name != name);
    let mut volume = is_free.then(|| first.clone())?;
    snapshots::take(view.map, &mut volume, &name, now, now).ok()?.kind =
        SnapshotKind::Scheduled.into();
    Some(vec![volume])
}

/// For sets of one project whose volumes have each gained a snapshot. If each swapped the tally, only one would land.
/// Those that the quota forbids are left out, and `status` comes to say that they are overdue.
pub fn save_together(map: &Mirror, mut sets: Vec<Vec<VolumeRecord>>) -> Vec<Vec<Edit>> {
    while let Some(project) = sets.first().map(|it| map.project_of(&it[0])) {
        let snapshots = sets.iter().map(|it| it.len() as u64).sum();
        if let Ok(tally) = projects::admit(map, &project, Charge { snapshots, ..Charge::default() })
        {
            let saves = sets.into_iter().map(|set| {
                set.into_iter().map(|it| layers::save(map, it)).fold(Edit::default(), Edit::and)
            });
            return match tally.0.is_empty() {
                true => saves.map(|it| vec![it]).collect(),
                false => vec![saves.chain([tally]).collect()],
            };
        }
        sets.pop();
    }
    Vec::new()
}
