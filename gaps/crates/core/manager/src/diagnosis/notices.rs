//! How far drains and maintenance have got.
//!
//! Invariant: nothing is called safe to stop until every one of its groups says that it serves
//! without it, on two whole copies.

use std::collections::BTreeSet;

use holdfast_map::GroupRecord;

use crate::api::{DrainStatus, MaintenanceStatus, Status};
use crate::decide::erasure;
use crate::fleet::View;
use crate::mirror::Scope;

/// `is_stuck` is whether no move is under way, and none could begin.
pub fn examine(view: View, is_stuck: bool, status: &mut Status) {
    let map = view.map;
    for scope in &map.notices.draining {
        let place = scope.place();
        let flag =
            format!("--{} {}", place.kind, shlex::try_quote(&place.name).unwrap_or_default());
        let (copies_left, _) = erasure::copies_in(view, scope);
        let may_have_lost_blocks = erasure::may_have_lost_blocks(view, scope);
        if copies_left == 0 && may_have_lost_blocks {
            status.notes.push(format!(
                "Every copy on {place} has been replaced, but it may have blocks that the others \
                 lack. `holdfast remove {flag} --give-up-blocks` gives those up."
            ));
        } else if copies_left == 0 {
            status
                .notes
                .push(format!("Nothing is left on {place}. `holdfast remove {flag}` retires it."));
        } else if let Some(cause) = awaited_by_drain(view, scope) {
            status.notes.push(format!("Draining {place}: {copies_left} copies are left. {cause}"));
        } else if is_stuck && status.healthy {
            status.warn(
                format!("The last {copies_left} copies on {place} have nowhere to go."),
                "Add drives in a rack that can take them, or end it with `holdfast drain --cancel`.",
            );
        } else {
            status.notes.push(format!("Draining {place}: {copies_left} copies are left."));
        }
        status.drains.push(DrainStatus { place, copies_left, may_have_lost_blocks });
    }
    for (scope, window) in &map.notices.maintenance {
        let groups: BTreeSet<_> =
            map.drives_in(scope).flat_map(|it| map.groups_relying_on(it)).collect();
        let relies = |group: &&GroupRecord| {
            let counts_it = group.awaited().any(|drive| map.covers(scope, drive));
            // A group that is down to one whole copy needs this one to catch up.
            counts_it || !view.is_serving(group) || group.has_one_whole_copy()
        };
        let groups_relying = groups.iter().map(|id| &map.groups[id]).filter(relies).count();
        let (place, seconds_left) = (scope.place(), view.time_left(window).as_secs());
        let state = match groups_relying {
            0 => "It can be stopped".to_owned(),
            groups => format!(
                "Do not stop it yet: {groups} groups do not serve without it. Each needs two other \
                 copies that are up to date, and a drive with room to be its witness"
            ),
        };
        status.notes.push(format!("The maintenance of {place} ends in {seconds_left} s. {state}."));
        status.maintenance.push(MaintenanceStatus { place, seconds_left, groups_relying });
    }
}

/// What holds up some of the copies, if that is not a lack of room.
fn awaited_by_drain(view: View, scope: &Scope) -> Option<&'static str> {
    let map = view.map;
    let drives = || map.drives_in(scope).filter(|&drive| view.is_up(drive));
    let copies = || drives().flat_map(|it| map.groups_on(it).map(move |id| (it, &map.groups[&id])));
    if copies().any(|(_, group)| group.members.iter().any(|it| map.is_in_maintenance(it.drive))) {
        Some("Some wait until a maintenance has ended, since their groups have a copy in it.")
    } else if copies().any(|(drive, group)| group.primary == drive && view.has_stand_in(group)) {
        Some(
            "Some lead their groups for a gateway that cannot reach the usual primary. They move \
             within a quarter of an hour once its network is mended.",
        )
    } else {
        None
    }
}
