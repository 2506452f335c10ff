//! Flattenings and merges of layers that cannot go on.
//!
//! Invariant: neither has a time limit, so each thing that one can wait for is named here.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::GroupId;
use holdfast_map::GroupRecord;

use super::some;
use crate::api::Status;
use crate::decide::layers;
use crate::fleet::View;
use crate::mirror::{Leftovers, VolumeRecord};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Detached,
    Gateway,
    NotServing,
    CopyIsOut,
    DamagedBlock,
    FailedRead,
    Room,
}

/// With the groups that are to blame.
type Hindrance = (Cause, Vec<GroupId>);

pub fn examine(view: View, status: &mut Status) {
    let mut waiting = BTreeMap::<_, (Vec<_>, BTreeSet<_>)>::new();
    let mut keeping = Vec::new();
    for volume in view.map.volumes_by_name() {
        let name = &volume.spec.name;
        let merge = match volume.history.leftovers {
            Leftovers::Dropping => "Freeing the space of a flattening that was called off",
            _ => "Freeing the space of deleted snapshots",
        };
        if volume.history.leftovers == Leftovers::Kept {
            keeping.push(name);
        }
        let work = [("Flattening", of_flattening(view, volume)), (merge, of_merging(view, volume))];
        for (what, (cause, groups)) in work.into_iter().filter_map(|(what, it)| Some((what, it?))) {
            let (names, blamed) = waiting.entry((what, cause)).or_default();
            names.push(name);
            blamed.extend(groups);
        }
    }
    if !keeping.is_empty() {
        status.notes.push(format!(
            "The flattening of {} was called off while a parent was in trouble, \
             so what it had copied is kept. Once that is over, `holdfast volume flatten --cancel` frees the space.",
            some("volume", &keeping)
        ));
    }
    for ((what, cause), (names, groups)) in waiting {
        let groups = some("group", &Vec::from_iter(groups));
        let (why, remedy) = match cause {
            Cause::Detached => (
                "for want of a gateway".to_owned(),
                "Run `holdfast volume flatten` again, or call it off with `--cancel`.",
            ),
            Cause::Gateway => {
                ("whose gateway is not reporting".to_owned(), "It goes on once that is started.")
            }
            Cause::NotServing => (
                format!("while {groups} cannot serve"),
                "It goes on by itself when that is mended.",
            ),
            Cause::CopyIsOut => (
                format!("while a copy of {groups} is out"),
                "It goes on once that copy has returned, or has been rebuilt. If its drive is gone \
                 for good, replace it, or `holdfast drain` it, which ends this wait once it has been away for the \
                 rebuild's grace period.",
            ),
            Cause::DamagedBlock => (
                format!("at a damaged block in {groups}, which a drive that is away may have"),
                "It goes on once that drive has returned, or has been removed.",
            ),
            Cause::FailedRead => (
                format!("at a block in {groups} that a drive has, but fails to read"),
                "It goes on once the block can be read, or that drive has been removed. \
                 Freeing space also goes on once the block has been rewritten or trimmed, and no \
                 snapshot has the old one.",
            ),
            Cause::Room => (
                "on a nearly full drive".to_owned(),
                "It stops rather than take the room that guests need. Add drives, or delete volumes.",
            ),
        };
        status.warn(format!("{what} has paused for {}, {why}.", some("volume", &names)), remedy);
    }
}

fn of_flattening(view: View, volume: &VolumeRecord) -> Option<Hindrance> {
    let (history, own) = (&volume.history, &volume.spec.groups);
    if !history.may_copy() {
        return None;
    } else if !volume.is_attached() {
        return Some((Cause::Detached, Vec::new()));
    }
    let parents = view.map.parents_of(volume).into_iter().filter(|_| !history.copied);
    let read: Vec<_> = parents.flat_map(|it| it.groups).collect();
    let lacks_room = !history.copied && view.lacks_headroom(own);
    (lacks_room.then_some((Cause::Room, Vec::new())))
        .or_else(|| {
            blame(view, own, Cause::CopyIsOut, |_, it| !history.copied && !it.may_flatten())
        })
        .or_else(|| of_gateway(view, volume))
        .or_else(|| blame(view, &[&own[..], &read].concat(), Cause::NotServing, is_not_serving))
        .or_else(|| blame(view, &read, Cause::DamagedBlock, awaits_a_drive))
        .or_else(|| blame(view, &read, Cause::FailedRead, awaits_a_read))
}

fn of_merging(view: View, volume: &VolumeRecord) -> Option<Hindrance> {
    let history = &volume.history;
    if matches!(history.leftovers, Leftovers::Checking | Leftovers::Dropping) {
        let read = Vec::from_iter(view.map.parents_of(volume).into_iter().flat_map(|it| it.groups));
        if let Some(hindrance) = blame(view, &read, Cause::NotServing, is_not_serving) {
            return Some(hindrance);
        } else if history.leftovers == Leftovers::Checking {
            return blame(view, &volume.spec.groups, Cause::CopyIsOut, |_, it| !it.may_merge());
        }
    }
    let Some(merging) = &history.merging else {
        // Its layers have to be left and sealed first.
        let is_due = history.sealed_below < volume.spec.layer && layers::is_merging(volume);
        let sealing = history.sealing.as_ref().map_or(&[][..], |it| &it.groups);
        let hindrance = || {
            of_gateway(view, volume)
                .filter(|_| history.vacated_below < volume.spec.layer)
                .or_else(|| blame(view, sealing, Cause::NotServing, is_not_serving))
        };
        return is_due.then(hindrance).flatten();
    };
    let is_full = |view: View, it: &GroupRecord| {
        it.awaited().any(|drive| view.bay(drive).is_some_and(|bay| bay.full))
    };
    let groups = &merging.groups;
    blame(view, groups, Cause::NotServing, is_not_serving)
        .or_else(|| blame(view, groups, Cause::CopyIsOut, |_, it| !it.may_merge()))
        .or_else(|| blame(view, groups, Cause::DamagedBlock, awaits_a_drive))
        .or_else(|| blame(view, groups, Cause::FailedRead, awaits_a_read))
        .or_else(|| blame(view, groups, Cause::Room, is_full))
}

fn of_gateway(view: View, volume: &VolumeRecord) -> Option<Hindrance> {
    view.lane(view.map.lane_of(volume)?).is_none().then_some((Cause::Gateway, Vec::new()))
}

fn blame(
    view: View,
    groups: &[GroupId],
    cause: Cause,
    has_it: impl Fn(View, &GroupRecord) -> bool,
) -> Option<Hindrance> {
    let records = groups.iter().filter_map(|id| view.map.groups.get(id));
    let blamed: Vec<_> = records.filter(|it| has_it(view, it)).map(|it| it.id).collect();
    (!blamed.is_empty()).then_some((cause, blamed))
}

fn is_not_serving(view: View, group: &GroupRecord) -> bool {
    !view.is_serving(group)
}

/// A damaged block is not copied as lost while any drive may still have it.
fn awaits_a_drive(view: View, group: &GroupRecord) -> bool {
    let losses = view.bay(group.primary).map_or(&[][..], |bay| &bay.losses);
    losses.iter().any(|loss| loss.group == group.id)
        && (group.may_have_old_copies()
            || view.copy_report(group, group.primary).is_some_and(|it| !it.needs.is_empty()))
}

/// Nor while a drive that has it fails to read it.
fn awaits_a_read(view: View, group: &GroupRecord) -> bool {
    view.bay(group.primary).is_some_and(|bay| !bay.failed_readers(group.id).is_empty())
}
