//! Says in plain words what is wrong and what to do. It alone looks at the whole map, and only
//! when asked.
//!
//! Invariant: nothing is presumed well. Health needs a report from every copy of every group.

mod attachments;
mod capacity;
mod control_plane;
mod darkness;
mod disagreements;
mod drives;
mod groups;
mod layers;
mod limps;
mod losses;
mod notices;
mod old_maps;
mod paths;
mod pools;
mod schedules;
mod space;
mod unfinished;
mod waits;
mod witnesses;

use holdfast_map::GroupRecord;
use std::collections::{BTreeMap, BTreeSet};

use holdfast_wire::control;

pub use self::control_plane::{etcd_is_crowded, why_not_current};
pub use self::limps::describe as describe_limper;
pub use self::old_maps::{held_back, no_read_quorum, no_write_quorum, refused, unconfirmed};
use crate::api::{GatewayStatus, Problem, Severity, Status, VolumeState};
use crate::decide::attachments::gateways;
use crate::decide::balance::{self, Need};
use crate::decide::placement::Placers;
use crate::decide::quorum::Quorum;
use crate::decide::{affected, erasure, lookup, states};
use crate::fleet::View;
use crate::mirror::{Refusal, Trashed};
pub use crate::wording::some;
use crate::{COPIES, Config};

/// Some are about one volume each.
const MOST_PROBLEMS: usize = 1000;

/// `hindrance` is why the map is not known to be current, if it is not. `held` is what waits for
/// more drives although it is.
pub fn status(
    view: View,
    config: &Config,
    (hindrance, held): (Option<Problem>, Option<Problem>),
    refusal: Option<&Refusal>,
) -> Status {
    let (map, current) = (view.map, hindrance.is_none());
    let trashed =
        || map.trash.iter().filter(|it| it.snapshot.is_none()).filter_map(|&it| map.trashed(it));
    let is_about_to_go =
        |(volume, it): &(&_, &Trashed)| it.is_purged() && !lookup::has_clones(map, volume);
    let mut status = Status {
        revision: map.revision,
        map_current: current,
        volumes: map.volumes.len() - trashed().count(),
        trashed_volumes: trashed().count(),
        purging_volumes: map.purges.len() + trashed().filter(is_about_to_go).count(),
        scrub_round: map.scrub_round,
        ..Status::default()
    };
    status.problems.extend(old_maps::unsurveyed(&view.unsurveyed_drives()).filter(|_| current));
    status.problems.extend(hindrance.or(held));
    control_plane::examine(view, config, &mut status);
    limps::examine(view, config, &mut status);
    let is_map_old = refusal.is_some_and(Refusal::is_of_an_old_map);
    let mut placers = Placers::default();
    let groups_well = groups::examine(view, is_map_old, &mut placers, &mut status);
    witnesses::examine(view, &mut status);
    for pool in map.pools.with_drives() {
        capacity::examine(view.of_pool(pool), placers.of(view, pool), &mut status);
    }
    drives::examine(view, config, &mut status);
    space::examine(view, &mut status);
    pools::examine(view, &mut status);
    let racks_well = drives::examine_spellings(view, &mut status);
    let need = view.pools().map(|it| balance::need(it, config)).min_by_key(Need::urgency);
    let need = need.unwrap_or(Need::Nothing);
    let settled = current && examine_growth(view, &need, &mut status);
    list_gateways(view, &mut status);
    examine_volumes(view, &mut status);
    layers::examine(view, &mut status);
    schedules::examine(view, &mut status);
    waits::examine(view, &mut status);
    paths::examine(view, &mut status);
    disagreements::examine(view, &mut status);
    losses::examine(view, &mut status);
    losses::examine_newer_copies(view, &mut status);
    losses::examine_other_histories(view, &mut status);
    examine_catalogs(view, &mut status);
    examine_accepted_losses(view, &mut status);
    status.healthy = settled && groups_well && racks_well && view.has_quorum(Quorum::Read);
    examine_balance(view, &need, &mut status);
    assert!(status.healthy || !status.problems.is_empty(), "status gives no reason");
    darkness::examine(view, config, &mut status);
    darkness::put_failure_first(&mut status);
    status.problems.sort_by_key(|problem| problem.severity);
    if let Some(more @ 1..) = status.problems.len().checked_sub(MOST_PROBLEMS) {
        status.problems.truncate(MOST_PROBLEMS);
        status.warn(format!("There are {more} more problems."), "Mend those above, and ask again.");
    }
    status
}

fn examine_balance(view: View, need: &Need, status: &mut Status) {
    let is_uneven = matches!(need, Need::Even(_));
    let is_idle = status.groups.moving == 0 && (is_uneven || matches!(need, Need::Nothing));
    notices::examine(view, is_idle, status);
    status.balancer_paused = view.map.notices.balancer_paused;
    let note = match status.groups.moving {
        0 if status.balancer_paused && is_uneven => {
            Some("The drives are uneven, but the balancer is paused.".to_owned())
        }
        0 if status.balancer_paused => Some("The balancer is paused.".to_owned()),
        0 => is_uneven.then(|| "The drives are uneven, and will be evened out.".to_owned()),
        groups => Some(format!("Groups that are moving a copy to another drive: {groups}.")),
    };
    status.notes.extend(note);
    let moves = view.map.groups.values().filter_map(|group| Some((group, group.moving?.to)));
    let takers = BTreeSet::from_iter(moves.filter(|(it, to)| !it.counts(*to)).map(|(_, to)| to));
    if !takers.is_empty() {
        status.notes.push(format!(
            "Waiting for new copies to be made on {}. If one makes no progress, check that the other \
             servers can reach it.",
            losses::name(view, takers)
        ));
    }
    let stand_ins = view.map.groups.values().filter(|group| view.has_stand_in(group)).count();
    if stand_ins > 0 {
        status.notes.push(format!(
            "Groups that are led from another drive, because a gateway has repeatedly failed to \
             reach their usual primary: {stand_ins}. Check the hypervisors' networks."
        ));
    }
    let surplus = erasure::about_to_be_released(view);
    if surplus > 0 {
        status.notes.push(format!(
            "Old copies that will be erased once another copy has been read in full: {surplus}."
        ));
    }
    let is_led_as_planned =
        |group: &GroupRecord| group.primary == group.members[0].drive || view.has_stand_in(group);
    status.balanced = status.healthy
        && surplus == 0
        && matches!(need, Need::Nothing)
        && status.drains.iter().all(|drain| drain.copies_left == 0)
        && view.map.groups.values().all(is_led_as_planned);
}

/// Whether the cluster has all the groups that it is going to have for now.
fn examine_growth(view: View, need: &Need, status: &mut Status) -> bool {
    let starting =
        view.starting_bays().map(|(report, bay)| format!("{}:{}", report.server, bay.slot));
    let starting: Vec<_> = starting.collect();
    if !starting.is_empty() {
        status.warn(format!("Starting: {}.", some("drive", &starting)), "Wait.");
    } else if matches!(need, Need::Found) {
        status.warn("New drives are about to be given groups.", "Wait.");
    } else if view.map.groups.is_empty() {
        let racks = |pool: View| {
            let up = pool.drives().filter(|it| view.is_up(it.0));
            up.map(|(_, drive)| drive.rack.clone()).collect::<BTreeSet<_>>().len()
        };
        let existing =
            view.pools().filter(|it| it.pool.is_some_and(|it| view.map.pool(it).is_some()));
        let racks = existing.map(racks).max().unwrap_or(0);
        status.critical(
            format!(
                "There are no groups yet: drives are up in {racks} of the {COPIES} racks needed."
            ),
            "Start servers in more racks.",
        );
    } else {
        return true;
    }
    false
}

fn list_gateways(view: View, status: &mut Status) {
    for record in view.map.present_gateways() {
        let (name, up) = (record.info.name.clone(), gateways::is_up(view, record));
        status.gateways.push(GatewayStatus { name, up });
    }
    status.gateways.sort_by(|a, b| a.name.cmp(&b.name));
}

fn examine_volumes(view: View, status: &mut Status) {
    let mut unheard = BTreeMap::<_, Vec<_>>::new();
    let mut failed = BTreeMap::<_, Vec<_>>::new();
    for volume in view.map.volumes_by_name() {
        let name = &volume.spec.name;
        status.provisioned_bytes = status.provisioned_bytes.saturating_add(volume.spec.size_bytes);
        let (state, report) = states::of(view, volume);
        status.attached_volumes += usize::from(state != VolumeState::Detached);
        if let Some(control::VolumeState::Failed(why)) = report.map(|report| &report.state) {
            failed.entry(why).or_default().push(name);
        } else if view.map.lane_of(volume).is_some_and(|lane| view.lane(lane).is_none()) {
            unheard.entry(lookup::gateway_name(view.map, volume)).or_default().push(name);
        }
    }
    attachments::examine(view, status);
    unfinished::examine(view, status);
    for (why, names) in failed {
        status.critical(format!("The guests of {} get errors.", some("volume", &names)), why);
    }
    for (gateway, names) in unheard {
        status.warn(
            format!("Gateway {gateway} is not reporting. It holds {}.", some("volume", &names)),
            format!("Start it. If its host is dead, free its volumes with `holdfast gateway evacuate {gateway}`."),
        );
    }
}

fn examine_accepted_losses(view: View, status: &mut Status) {
    let damaged = affected::by_accepted_losses(view.map);
    if !damaged.volumes.is_empty() {
        let snapshots = match damaged.snapshots.as_slice() {
            [] => String::new(),
            names => format!(", and from {}", some("snapshot", names)),
        };
        status.critical(
            format!(
                "An accepted loss took data from {}{snapshots}. It reads as errors until it is \
                 rewritten.",
                some("volume", &damaged.volumes)
            ),
            "`holdfast status --json` lists them all under `damaged`. Restore each from a backup, \
             then run `holdfast dismiss-loss VOLUME`, or delete it.",
        );
    }
    status.damaged = damaged;
}

fn examine_catalogs(view: View, status: &mut Status) {
    let losses = view.reports().flat_map(|(_, report)| &report.drives).flat_map(|bay| &bay.losses);
    let of_catalogs = losses.filter(|loss| loss.volume == holdfast_block::VolumeId::CATALOG);
    let groups = Vec::from_iter(BTreeSet::from_iter(of_catalogs.map(|loss| loss.group)));
    if !groups.is_empty() {
        status.warn(
            format!("A block of the catalog of {} cannot be read.", some("group", &groups)),
            "Wait. It is repaired from another copy, or else its records are saved again from etcd, \
             which needs their groups to serve.",
        );
    }
}

impl Status {
    /// A warning that a dark rack or server would explain.
    fn warn_of_consequence(&mut self, what: String, remedy: impl Into<String>) {
        self.consequences.push(what.clone());
        self.warn(what, remedy);
    }

    fn critical(&mut self, what: impl Into<String>, remedy: impl Into<String>) {
        let (what, remedy) = (what.into(), remedy.into());
        self.problems.push(Problem { severity: Severity::Critical, what, remedy });
    }

    fn warn(&mut self, what: impl Into<String>, remedy: impl Into<String>) {
        let (what, remedy) = (what.into(), remedy.into());
        self.problems.push(Problem { severity: Severity::Warning, what, remedy });
    }
}
