//! Which jobs there are, and how far each has got.
//!
//! Invariant: it is all worked out from the map and the reports, so it cannot disagree with them.

use std::collections::BTreeSet;

use holdfast_block::{DriveId, VolumeId};

use super::moving;
use crate::api::{JobInfo, JobState};
use crate::decide::job_ids::{Aim, JobId};
use crate::decide::{endings, erasure, lookup, names};
use crate::fleet::View;
use crate::mirror::{Leftovers, Mirror, Scope, VolumeRecord};

pub(super) enum Progress {
    Awaits(String),
    Ended { is_done: bool },
    Unknown,
}

/// All that are running, and perhaps a few that are done.
pub fn candidates(map: &Mirror, project: Option<&str>) -> BTreeSet<JobId> {
    if let Some(project) = project {
        return map.volumes_of(project, None).flat_map(|it| of_volume(map, it)).collect();
    }
    let places = map.notices.draining.iter().cloned().map(|scope| {
        if map.notices.removing.contains(&scope) {
            JobId::Remove(scope)
        } else {
            JobId::Drain(scope)
        }
    });
    let erasures = map.purges.keys().map(|&id| JobId::Volume(id, Aim::Erase));
    let volumes = map.with_jobs.iter().flat_map(|id| of_volume(map, &map.volumes[id]));
    places.chain([JobId::Scrub(map.scrub_round)]).chain(erasures).chain(volumes).collect()
}

/// [`VolumeRecord::may_have_a_job`] must hold if there is any.
fn of_volume(map: &Mirror, volume: &VolumeRecord) -> impl Iterator<Item = JobId> {
    let history = &volume.history;
    let tops = history.snapshots.iter().rev().map(|it| it.top());
    let others = [
        map.errand_of(volume).map(Aim::of),
        history.flattening.then_some(Aim::Flatten),
        volume.moving().map(|it| Aim::Move(it.id)),
        (history.merging.is_some() || history.leftovers == Leftovers::Checking)
            .then_some(Aim::Merge),
        names::is_of_an_import(&volume.spec.name).then_some(Aim::Import),
    ];
    let snapshots = tops.take_while(|&top| top >= history.sealed_below).map(Aim::Snapshot);
    snapshots.chain(others.into_iter().flatten()).map(|aim| JobId::Volume(volume.spec.id, aim))
}

pub fn describe(view: View, id: &JobId) -> JobInfo {
    let volume = id.volume().and_then(|id| view.map.volumes.get(&id));
    let (subject, progress) = match id {
        JobId::Drain(scope) => (scope.place().to_string(), of_drain(view, scope)),
        JobId::Remove(scope) => (scope.place().to_string(), of_removal(view, scope)),
        JobId::Scrub(round) => ("every drive".to_owned(), of_scrub(view, *round)),
        JobId::Volume(id, aim) => match volume {
            Some(volume) => (volume.own_name().to_owned(), of_aim(view, volume, aim)),
            None => (id.to_string(), once_purged(view.map, *id, aim)),
        },
    };
    let (state, waiting_for) = match progress {
        Progress::Awaits(what) => (JobState::Running, Some(what)),
        Progress::Ended { is_done: true } => (JobState::Done, None),
        Progress::Ended { is_done: false } => (JobState::Cancelled, None),
        Progress::Unknown => (JobState::Unknown, None),
    };
    let project = volume.map(|it| it.tenancy.project.clone());
    let place = if let JobId::Drain(it) | JobId::Remove(it) = id { Some(it.place()) } else { None };
    let is_its_move = |it: &&VolumeRecord| {
        it.history
            .last_move
            .as_ref()
            .is_some_and(|last| *id == JobId::Volume(it.spec.id, Aim::Move(last.id)))
    };
    JobInfo {
        copied: volume.filter(is_its_move).and_then(|it| moving::copied(view, it)),
        cancelled_because: volume
            .filter(is_its_move)
            .and_then(moving::why_given_up)
            .map(String::from),
        id: id.to_string(),
        kind: id.kind().to_owned(),
        subject,
        place,
        project,
        state,
        waiting_for,
    }
}

fn of_drain(view: View, scope: &Scope) -> Progress {
    match erasure::copies_in(view, scope) {
        (left @ 1.., _) if view.map.notices.draining.contains(scope) => {
            Progress::Awaits(format!("{left} of its copies to move"))
        }
        (left, _) => Progress::Ended {
            is_done: left == 0 && all_in(view.map, scope, |it| view.map.is_leaving(it)),
        },
    }
}

fn of_removal(view: View, scope: &Scope) -> Progress {
    let notices = &view.map.notices;
    if !notices.removing.contains(scope) {
        return Progress::Ended {
            is_done: all_in(view.map, scope, |it| notices.removed.contains(&it)),
        };
    }
    match of_drain(view, scope) {
        Progress::Ended { .. } if erasure::may_have_lost_blocks(view, scope) => Progress::Awaits(
            "blocks that only it may have to be copied, or given up with `holdfast remove --give-up-blocks`".into(),
        ),
        Progress::Ended { .. } => Progress::Awaits("its votes to pass to other drives".into()),
        draining => draining,
    }
}

/// Not of a place that has no drives, since its name may be misspelt.
fn all_in(map: &Mirror, scope: &Scope, holds: impl Fn(DriveId) -> bool) -> bool {
    map.drives_in(scope).next().is_some() && map.drives_in(scope).all(holds)
}

fn of_scrub(view: View, round: u64) -> Progress {
    let is_behind = |&&drive: &&DriveId| {
        view.bay(drive).map_or(0, |it| it.scrubbed_round) < round && erasure::is_in_use(view, drive)
    };
    match view.map.drives.keys().filter(is_behind).count() {
        _ if round > view.map.scrub_round => Progress::Ended { is_done: false },
        0 => Progress::Ended { is_done: true },
        left => Progress::Awaits(format!("{left} of the drives to be checked")),
    }
}

fn of_aim(view: View, volume: &VolumeRecord, aim: &Aim) -> Progress {
    let map = view.map;
    let (history, gateway) = (&volume.history, lookup::gateway_name(map, volume));
    let is_done = match aim {
        Aim::Flatten if history.flattening && volume.is_attached() => {
            return Progress::Awaits(format!("gateway {gateway} to copy its parents"));
        }
        Aim::Flatten if history.flattening => return Progress::Awaits("it to be attached".into()),
        _ if map.errand_of(volume).is_some_and(|it| Aim::of(it) == *aim) => {
            return Progress::Awaits(match volume.attachments.leaving {
                Some(_) => format!("gateway {gateway} to let go"),
                None => "the managers' next step to be saved".into(),
            });
        }
        Aim::Move(body) => return moving::progress(view, volume, *body),
        Aim::Flatten => history.parents.is_empty(),
        Aim::Delete if volume.trashed.is_some() => true,
        Aim::Rename(to) if volume.own_name() == to => true,
        Aim::Rollback(stamp) if history.rollbacks.contains(stamp) => true,
        Aim::Delete | Aim::Rename(_) | Aim::Rollback(_) => match endings::was_done(volume, aim) {
            Some(was_done) => was_done,
            None => return Progress::Unknown,
        },
        Aim::Snapshot(top) => match history.snapshot_at(*top) {
            Some(it) if *top >= history.vacated_below => {
                return Progress::Awaits(format!(
                    "gateway {gateway} to save the writes of {}",
                    it.own_name()
                ));
            }
            Some(_) if volume.spec.second_home().is_some_and(|it| it.from <= Some(*top)) => {
                return Progress::Awaits("the volume's move to end".into());
            }
            Some(it) if *top >= history.sealed_below => {
                return Progress::Awaits(format!("its groups to seal {}", it.own_name()));
            }
            Some(it) => history.is_ready(it),
            None => return Progress::Unknown,
        },
        Aim::Merge if history.leftovers == Leftovers::Checking => {
            return Progress::Awaits("its parents to be read in full".into());
        }
        Aim::Merge => match &history.merging {
            Some(it) => {
                return Progress::Awaits(format!(
                    "{} of its groups to free space",
                    it.groups.len()
                ));
            }
            None => true,
        },
        Aim::Import if names::is_of_an_import(&volume.spec.name) => {
            return Progress::Awaits(
                "the command that fills it, which must be repeated if it has stopped".into(),
            );
        }
        Aim::Import => true,
        Aim::Erase => false,
    };
    Progress::Ended { is_done }
}

fn once_purged(map: &Mirror, id: VolumeId, aim: &Aim) -> Progress {
    match (aim, map.purges.get(&id)) {
        (Aim::Erase, Some(it)) => {
            Progress::Awaits(format!("{} of its groups to free space", it.groups.len()))
        }
        (Aim::Delete | Aim::Erase, _) => Progress::Ended { is_done: true },
        _ => Progress::Unknown,
    }
}
