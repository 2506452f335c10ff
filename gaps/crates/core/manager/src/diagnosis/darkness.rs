//! Racks and servers of which nothing is heard. Each is one cause with many consequences.
//!
//! Invariant: no problem that stalls a guest, or needs an operator's decision, counts as a mere consequence.

use std::collections::BTreeSet;

use super::some;
use crate::Config;
use crate::api::{
    DriveCondition, DriveStatus, Duty, GroupCounts, PeerCondition, PeerStatus, Problem, Severity,
    Status,
};
use crate::fleet::View;

/// Call it last. It puts the cause first, or else finds that the supposed consequences have another.
pub fn examine(view: View, config: &Config, status: &mut Status) {
    let is_dark =
        |it: &&DriveStatus| it.condition == DriveCondition::Silent && it.duty != Duty::Maintenance;
    let (dark, others): (Vec<_>, Vec<_>) = status.drives.iter().partition(is_dark);
    let reporting = view.reports().map(|(_, it)| &it.server);
    let lit_servers = BTreeSet::from_iter(others.iter().map(|it| &it.server).chain(reporting));
    let is_on_a_lit_server = |it: &&DriveStatus| lit_servers.contains(&it.server);
    let on_lit_servers = || status.drives.iter().filter(is_on_a_lit_server);
    let lit_racks = BTreeSet::from_iter(on_lit_servers().map(|it| &it.rack));
    let (alone, with_rack): (Vec<_>, Vec<_>) = (dark.into_iter())
        .filter(|it| !is_on_a_lit_server(it))
        .partition(|it| lit_racks.contains(&it.rack));
    let racks = Vec::from_iter(BTreeSet::from_iter(with_rack.iter().map(|it| &it.rack)));
    let servers = Vec::from_iter(BTreeSet::from_iter(alone.iter().map(|it| &it.server)));
    let Some(places) = both(("rack", racks), ("server", servers)).filter(|_| status.map_current)
    else {
        return status.consequences.clear();
    };
    let mut what = format!("Nothing is heard from {places}.");
    let mut remedy = "Check the power and the network there, and start what is stopped.".to_owned();
    let GroupCounts { not_serving, short_of_room, .. } = status.groups;
    if not_serving == 0 {
        what += " Guests are served from the other copies.";
        remedy += &match short_of_room {
            0 => format!(
                " Otherwise the data is rebuilt elsewhere after {} s.",
                config.rebuild_grace.as_secs()
            ),
            _ => " Or add drives: some of the data has nowhere to be rebuilt.".to_owned(),
        };
    }
    let silent = |peers: &[PeerStatus]| {
        let silent = peers.iter().filter(|it| it.state.condition == PeerCondition::Silent);
        Vec::from_iter(silent.map(|it| it.address.clone()))
    };
    let (managers, members) = (silent(&status.managers), silent(&status.etcd_members));
    if let Some(peers) = both(("manager", managers), ("etcd member", members)) {
        what += &format!(" Also silent: {peers}.");
        remedy += " Stop no other manager or etcd member meanwhile.";
    }
    if on_lit_servers().any(|it| it.condition != DriveCondition::Up && it.duty != Duty::Maintenance)
    {
        status.consequences.clear();
    }
    let severity = if not_serving == 0 { Severity::Warning } else { Severity::Critical };
    status.problems.insert(0, Problem { severity, what, remedy });
}

/// With no drive up, why one has failed says more than all that follows from it.
pub fn put_failure_first(status: &mut Status) {
    if status.drives.iter().all(|it| it.condition != DriveCondition::Up) {
        let is_why = |problem: &Problem| problem.what.starts_with("Drive ");
        if let Some(at) = status.problems.iter().position(is_why) {
            let first = Problem { severity: Severity::Critical, ..status.problems.remove(at) };
            status.problems.insert(0, first);
        }
    }
}

fn both<T: std::fmt::Display>(one: (&str, Vec<T>), other: (&str, Vec<T>)) -> Option<String> {
    let named = [one, other].into_iter().filter(|it| !it.1.is_empty());
    named
        .map(|(noun, things)| some(noun, &things))
        .reduce(|one, other| format!("{one} and {other}"))
}
