//! Keeping the [`Electorate`] in step with the cluster, and the list of drives that are given up.
//!
//! Invariant: only an operator changes the electorate without the knowledge of a quorum. A server that
//! holds a copy has a vote, unless it has been given up. An empty drive has one while it is in service,
//! and loses it once it is gone or has been silent for as long as a rebuild waits.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_block::{DriveId, GroupId};

use super::quorum::{self, Quorum, Tally};
use super::{Step, rivals};
use crate::Config;
use crate::fleet::View;
use crate::mirror::{Edit, Electorate, Key, Notices, Record, Saving, Voter};

/// Servers that start, or go dark, one after another are half of all for a moment.
const TIE_LASTS: Duration = Duration::from_secs(3);

/// Proposes a new electorate, if one is due and enough drives are running to put it in place.
///
/// Silence counts only for the `age` of the present one. Otherwise a manager that cannot hear some
/// drive would vote it out as fast as the others vote it in.
pub fn review(view: View, config: &Config, age: Duration) -> Option<Edit> {
    let map = view.map;
    let is_overdue =
        |drive| age >= config.rebuild_grace && view.is_overdue(drive, config.rebuild_grace);
    let mut next = elect(view, &map.notices.given_up, is_overdue);
    let is_up = |drive| view.is_up(drive);
    let is_just_gone_dark =
        |drive| !view.is_gone(drive) && view.absent_for(drive).min(age) < TIE_LASTS;
    let was_up = |drive| is_up(drive) || is_just_gone_dark(drive);
    if Tally::new(&next, is_up).is_tie() {
        let known = map.electorate.casting_vote.filter(|&it| is_up(it));
        let first = next.voters().map(|it| it.drive).find(|&it| is_up(it));
        next.casting_vote = known.or(first.filter(|_| Tally::new(&next, was_up).is_tie()));
    }
    let is_same =
        next.racks == map.electorate.racks && next.casting_vote == map.electorate.casting_vote;
    if is_same || map.next_electorate.is_some() {
        return None;
    }
    let has_lasting_tie =
        view.has_quorum(Quorum::Write) && !quorum::is_met(view, Quorum::Read, was_up);
    let can_be_noted = (view.has_quorum(Quorum::Read) || has_lasting_tie)
        && Tally::new(&next, is_up).is(Quorum::Read);
    let edit = map.put(Record::Electorate(next));
    match map.groups.is_empty() {
        // No catalog can save the first one yet, and nothing depends on any before it.
        true => Some(edit.saved(Saving::Afterwards).and(map.guard(Key::Group(GroupId(0))))),
        false => can_be_noted.then(|| edit.and(map.guard(Key::Announcement))),
    }
}

fn elect(
    view: View,
    given_up: &BTreeSet<DriveId>,
    is_overdue: impl Fn(DriveId) -> bool,
) -> Electorate {
    let map = view.map;
    let voters = BTreeSet::from_iter(map.electorate.voters().map(|it| it.drive));
    // It takes seconds to be sure that a drive has been replaced. But losing its vote does it no harm,
    // and until then its server's running drives have less than a whole vote.
    let slot = |drive| (map.drives[&drive].shard.server, &map.drives[&drive].slot);
    let up = map.drives.keys().filter(|&&it| view.is_up(it));
    let mut filled = BTreeSet::from_iter(up.map(|&it| slot(it)));
    filled.retain(|&(server, _)| view.fleet.twins.of(view.now, server).is_none());
    let is_gone = |it| view.is_gone(it) || (!view.is_up(it) && filled.contains(&slot(it)));
    let may_return = |drive| voters.contains(&drive) && !is_gone(drive) && !is_overdue(drive);
    let is_in_service = |drive| !map.is_leaving(drive) && (view.is_up(drive) || may_return(drive));
    // Its server's other drives take over the share of one that is gone.
    let running = map.drives.iter().filter(|it| view.is_up(*it.0) && !map.is_leaving(*it.0));
    let running = BTreeSet::from_iter(running.map(|it| it.1.shard.server));
    let has_heir = |drive| running.contains(&map.drives[&drive].shard.server);
    let holds_copies = |drive| map.load(drive) > 0 && !(has_heir(drive) && is_gone(drive));
    let may_vote =
        |drive| !given_up.contains(&drive) && (holds_copies(drive) || is_in_service(drive));
    // One that has lost its vote may have been replaced, even if a late report has hidden that.
    let is_back = |it| view.is_up(it) && filled.contains(&slot(it));
    let is_sure = |drive| may_vote(drive) && (voters.contains(&drive) || is_back(drive));
    let sure = map.drives.iter().filter(|it| is_sure(*it.0));
    let with_voters = BTreeSet::from_iter(sure.map(|it| it.1.shard.server));
    let has_vote =
        |drive| is_sure(drive) || (may_vote(drive) && !with_voters.contains(&slot(drive).0));
    let drives = map.drives.iter().filter(|(id, _)| has_vote(**id));
    let drives = drives.map(|(&id, it)| (id, it.shard.server, map.rack_id(id)));
    Electorate { announcement: map.modified(Key::Announcement), ..Electorate::of(drives) }
}

/// Records the operator's word for these drives, and strikes out those that have returned.
///
/// They lose their votes at once, and get them back only as any new drive does. So the others always
/// know if those drives have gone on, and a copy of etcd from now cannot be confirmed after that.
pub fn give_up(view: View, drives: &BTreeSet<DriveId>) -> Option<Edit> {
    let (map, known) = (view.map, &view.map.notices);
    let given_up: BTreeSet<_> =
        known.given_up.union(drives).copied().filter(|&it| !view.is_up(it)).collect();
    // An earlier decision may have left no drive to elect, since the new ones had yet to enrol.
    let has_a_vote = |it: Voter| drives.contains(&it.drive) && given_up.contains(&it.drive);
    let is_due = !given_up.is_subset(&known.given_up) || map.electorate.voters().any(has_a_vote);
    let election = is_due.then(|| elect(view, &given_up, |_| false));
    let election = election.filter(|it| !it.racks.is_empty()).map(|it| {
        map.put(Record::Electorate(it)).saved(Saving::Afterwards).and(map.guard(Key::Announcement))
    });
    if given_up == known.given_up {
        return election;
    }
    let notices = map.put(Record::Notices(Notices { given_up, ..known.clone() }));
    Some(notices.and(election.unwrap_or_default()))
}

/// An operator who has a group go on without its copies gives up the drives that have failed or been
/// replaced too, if so many have that the others could not vote them out.
pub fn without_gone_drives<T>(view: View, step: Step<T>) -> Step<T> {
    match step {
        Step::Edit(edit) if !view.has_quorum(Quorum::Read) => {
            let gone =
                view.map.drives.keys().copied().filter(|&it| is_gone_from_everywhere(view, it));
            Step::Edit(edit.and(give_up(view, &gone.collect()).unwrap_or_default()))
        }
        step => step,
    }
}

/// The drives that such a decision has overruled, if they have only now been found to be gone.
pub fn found_gone_since_a_decision(view: View) -> BTreeSet<DriveId> {
    if view.has_quorum(Quorum::Read) {
        return BTreeSet::new();
    }
    let groups = view.map.groups.values().filter(|it| rivals::has_operators_word(it));
    let overruled = groups.flat_map(|group| &group.overruled).map(|it| it.drive);
    overruled.filter(|&it| is_gone_from_everywhere(view, it)).collect()
}

fn is_gone_from_everywhere(view: View, drive: DriveId) -> bool {
    view.is_gone(drive) && view.opening_anywhere(drive).is_none()
}
