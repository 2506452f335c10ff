//! What is wrong with the managers and etcd's members.
//!
//! Invariant: etcd is blamed only if none of its members shows that it works.

use super::some;
use crate::Config;
use crate::api::{Peer, PeerCondition, PeerState, PeerStatus, Problem, Severity, Status};
use crate::fleet::View;

/// Why this manager cannot change the map, when it has no reason to refuse that map.
/// `loaded_bytes` is how far it has got, if it is loading.
pub fn why_not_current(view: View, loaded_bytes: Option<usize>) -> Problem {
    let members = peers(view).filter(|(peer, _)| matches!(peer, Peer::EtcdMember(_)));
    let conditions: Vec<_> = members.map(|(_, it)| it.state.condition).collect();
    let (what, remedy) = if let Some(bytes) = loaded_bytes {
        (format!("This manager is reading the map, and has {} MiB so far.", bytes >> 20), "Wait.")
    } else if view.fleet.peers.databases().any(|it| it.is_full) {
        return etcd_is_full();
    } else if conditions.contains(&PeerCondition::Ready) {
        let remedy = "Wait. If it lasts, read this manager's log, and see whether its machine is overloaded.";
        ("etcd works, but this manager has not caught up with it.".to_owned(), remedy)
    } else if conditions.contains(&PeerCondition::Unknown) {
        ("This manager is waiting to hear from etcd.".to_owned(), "Wait.")
    } else {
        (
            "etcd does not answer. Attached volumes keep working until a copy fails.".to_owned(),
            "Most of its members must run and reach each other. If they do, etcd's disk may be too \
             slow for it to elect a leader: two flushes must fit in its election timeout. Move it to a \
             faster disk, or raise ETCD_ELECTION_TIMEOUT on every member.",
        )
    };
    Problem { severity: Severity::Critical, what, remedy: remedy.to_owned() }
}

/// While this holds, nothing that makes the map larger is allowed. The rest of etcd's quota is
/// for failovers, rebuilds and deletions.
pub fn etcd_is_crowded(view: View, config: &Config) -> Option<Problem> {
    let used = view.fleet.peers.databases().map(|it| it.used_bytes).max()?;
    (used > config.etcd_quota_bytes / 4 * 3).then(|| Problem {
        severity: Severity::Warning,
        what: format!(
            "etcd uses {} of its {} MiB, so new volumes, snapshots and clones are refused.",
            used >> 20,
            config.etcd_quota_bytes >> 20
        ),
        remedy: "Delete snapshots, or raise both etcd's --quota-backend-bytes and the managers' \
                 --etcd-quota."
            .to_owned(),
    })
}

fn etcd_is_full() -> Problem {
    Problem {
        severity: Severity::Critical,
        what:
            "etcd has reached its quota and refuses changes, so the next failure will stall guests."
                .to_owned(),
        remedy:
            "Raise its --quota-backend-bytes, or run `etcdctl defrag` on one member at a time. \
                 Then run `etcdctl alarm disarm`."
                .to_owned(),
    }
}

pub(super) fn examine(view: View, config: &Config, status: &mut Status) {
    let mut others = Vec::new();
    for (peer, mut found) in peers(view) {
        if view.fleet.peers.is_own(peer) {
            // Its own trouble is already the first of the problems.
            found.state = match status.problems.first().filter(|_| !status.map_current) {
                Some(problem) => PeerCondition::NotReady.because(&problem.what),
                None => PeerState::ready(),
            };
        } else if matches!(peer, Peer::Manager(_)) {
            others.push(found.clone());
        }
        match peer {
            Peer::Manager(_) => status.managers.push(found),
            Peer::EtcdMember(_) => status.etcd_members.push(found),
        }
    }
    examine_managers(&others, status);
    examine_members(status);
    status.etcd_quota_bytes = config.etcd_quota_bytes;
    let is_full = view.fleet.peers.databases().any(|it| it.is_full);
    if is_full && !status.problems.contains(&etcd_is_full()) {
        status.problems.push(etcd_is_full());
    }
    status.problems.extend(etcd_is_crowded(view, config));
    let mut all = status.managers.iter().chain(&status.etcd_members);
    status.control_plane_whole = status.map_current && !is_full && all.all(PeerStatus::is_ready);
    if let Some(problem) = examine_council(view).filter(|_| status.map_current) {
        status.problems.push(problem);
        status.control_plane_whole = false;
    }
}

fn examine_council(view: View) -> Option<Problem> {
    let listed = Some(&view.fleet.listed.members).filter(|it| !it.is_empty())?;
    let council = view.map.council.as_ref().filter(|it| it.lists() != [listed; 2])?;
    let [members, next, named] = [&council.members, council.lists()[1], listed]
        .map(|it| Vec::from_iter(it.values().map(String::as_str)).join(", "));
    let (severity, remedy) = if !council.is_mostly_among(listed) {
        let remedy = "Too few of them are in the file to agree to a change, so commands fail and no group \
             fails over. Put them back, and change fewer at a time. If they are gone for good, start \
             the new ones, and run `holdfast map confirm --managers`.";
        (Severity::Critical, remedy)
    } else {
        let remedy = "The change is made once most of the old managers and most of the new run with the \
             same file, and most servers run. Stop no other manager until `holdfast wait control-plane` \
             succeeds.";
        (Severity::Warning, remedy)
    };
    let what = match council.next {
        Some(_) => format!("The managers are changing from those at {members} to those at {next}."),
        None => format!(
            "The cluster file lists other managers ({named}) than those whose word counts ({members})."
        ),
    };
    Some(Problem { severity, what, remedy: remedy.to_owned() })
}

fn examine_managers(others: &[PeerStatus], status: &mut Status) {
    let silent = others.iter().filter(|it| it.state.condition == PeerCondition::Silent).count();
    if 2 * silent > others.len() {
        status.problems.push(Problem {
            severity: Severity::Critical,
            what: format!(
                "This manager reaches too few of the others: {silent} of the {} managers are silent. \
                 Commands on volumes fail, no group fails over, and a group's last copy answers no reads.",
                others.len() + 1
            ),
            remedy: "Start them, or mend the network. A manager stores nothing, so any machine that has \
                     its address and credential can run it."
                .to_owned(),
        });
    }
    for manager in others {
        let name = format!("Manager {} at {}", manager.index, manager.address);
        match (manager.state.condition, &manager.state.reason) {
            (PeerCondition::Silent, _) => status.warn_of_consequence(
                format!("{name} does not answer."),
                "Start it, or let this manager reach both of its ports. Stop no other manager until it is back.",
            ),
            // If this one is not ready either, they will have the same reason.
            (PeerCondition::NotReady, Some(why)) if status.map_current => {
                status.warn(format!("{name} is not ready. It says:"), why);
            }
            _ => {}
        }
    }
}

fn examine_members(status: &mut Status) {
    let having = |wanted| -> Vec<_> {
        let members = status.etcd_members.iter().filter(|it| it.state.condition == wanted);
        members.map(|it| it.address.clone()).collect()
    };
    let (silent, unready) = (having(PeerCondition::Silent), having(PeerCondition::NotReady));
    let total = status.etcd_members.len();
    let risk = match (total - silent.len() - unready.len()).checked_sub(total / 2 + 1) {
        Some(0) => " If one more member stops, etcd stops.",
        _ => "",
    };
    if !silent.is_empty() {
        status.warn_of_consequence(
            format!("No answer from {}.{risk}", some("etcd member", &silent)),
            "Start what is stopped, and stop no other member until `holdfast wait control-plane` \
             succeeds.",
        );
    }
    if !unready.is_empty() {
        status.warn(
            format!(
                "Running, but not part of a majority: {}.{risk}",
                some("etcd member", &unready)
            ),
            "Wait for it to catch up. If it does not, check that it reaches the other members, and \
             read its log.",
        );
    }
}

fn peers(view: View<'_>) -> impl Iterator<Item = (Peer, PeerStatus)> {
    view.fleet.peers.list(view.now, view.since)
}
