//! Keeping the [`Electorate`] in step with the cluster, and the list of drives that are given up.
//!
//! Invariant: a drive that holds a copy has a vote, or is about to get one. An empty drive has one
//! while it runs, and loses it once it is gone or has been silent for as long as a rebuild waits.

use std::collections::BTreeSet;

use holdfast_block::{DriveId, GroupId};

use super::quorum::{self, Quorum, Tally};
use crate::Config;
use crate::fleet::View;
use crate::mirror::{Edit, Electorate, Key, Notices, Record, Saving};

/// Proposes a new electorate, if one is due and enough drives are running to put it in place.
pub fn review(view: View, config: &Config) -> Option<Edit> {
    let map = view.map;
    let voters = BTreeSet::from_iter(map.electorate.voters().map(|it| it.drive));
    let may_return = |drive| !view.is_gone(drive) && view.absent_for(drive) < config.rebuild_grace;
    let has_vote = |drive: DriveId| {
        let is_wanted = view.is_up(drive) || (voters.contains(&drive) && may_return(drive));
        map.load(drive) > 0 || (is_wanted && !map.notices.removed.contains(&drive))
    };
    let drives = map.drives.iter().filter(|(id, _)| has_vote(**id));
    let mut next = Electorate::of(drives.map(|(&id, it)| (id, it.shard.server, map.rack_id(id))));
    if next.racks == map.electorate.racks || map.next_electorate.is_some() {
        return None;
    }
    next.announcement = map.modified(Key::Announcement);
    let is_up = |drive| view.is_up(drive);
    let can_be_noted = quorum::is_met(view, Quorum::Read, is_up)
        && Tally::new(&next, is_up, |drive| view.is_gone(drive)).is(Quorum::Read);
    let edit = map.put(Record::Electorate(next));
    match map.groups.is_empty() {
        // No catalog can save the first one yet, and nothing depends on any before it.
        true => Some(edit.saved(Saving::Afterwards).and(map.guard(Key::Group(GroupId(0))))),
        false => can_be_noted.then(|| edit.and(map.guard(Key::Announcement))),
    }
}

/// Records the operator's word for these drives, and strikes out those that have returned.
pub fn give_up(view: View, drives: &BTreeSet<DriveId>) -> Option<Edit> {
    let known = &view.map.notices;
    let given_up = known.given_up.union(drives).copied().filter(|&it| !view.is_up(it)).collect();
    let notices = (given_up != known.given_up).then(|| Notices { given_up, ..known.clone() })?;
    Some(view.map.put(Record::Notices(notices)))
}
