//! Snapshots and backups that should have been made. Invariant: only a finished one counts.

use super::some;
use crate::api::Status;
use crate::decide::schedules;
use crate::fleet::View;

pub fn examine(view: View, status: &mut Status) {
    let (mut snapshots, mut backups, now) = (Vec::new(), Vec::new(), view.fleet.unix_time);
    for volume in view.map.volumes.values().filter(|it| it.trashed.is_none()) {
        let plan = &volume.tenancy.schedules;
        let last = || {
            schedules::taken(volume).find(|it| volume.history.is_ready(it)).map(|it| it.unix_time)
        };
        if plan.snapshots.is_some_and(|it| it.is_overdue(plan.snapshots_since, last(), now)) {
            snapshots.push(&volume.spec.name);
        }
        if plan.backups.is_some_and(|it| it.is_overdue(plan.backups_since, plan.backed_up_at, now))
        {
            backups.push(&volume.spec.name);
        }
    }
    (status.overdue_snapshots, status.overdue_backups) = (snapshots.len(), backups.len());
    if !snapshots.is_empty() {
        status.warn(
            format!("A scheduled snapshot is overdue for {}.", some("volume", &snapshots)),
            "See whether one is pending in `holdfast snapshot list`, or the project has reached its quota. \
             Volumes that are scheduled together must be on one gateway, or all detached. \
             After `map rebuild --accept-missing`, bring back or remove the drives that were missing.",
        );
    }
    if !backups.is_empty() {
        status.warn(
            format!("A backup is overdue for {}.", some("volume", &backups)),
            "See that `holdfast backup run` is run every few minutes, and read its errors.",
        );
    }
}
