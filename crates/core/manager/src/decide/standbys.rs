//! Names each group's standbys: the drives that can become its witness when a copy is dropped.
//!
//! Invariant: the two stand in different racks, and where possible in racks of the group's own
//! copies. Whichever two copies are left, one standby then has power for as long as they do.
//! In a large cluster the groups of one copyset have the same two, because a witness and the two
//! copies beside it are one more set of three drives whose loss would lose data.
//! A standby that is a witness now is never replaced from here; its primary relieves it first.
//! A group that is about to go on without a witness on a third server is first offered more, even drained drives.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::DriveId;
use holdfast_map::{GroupRecord, PoolId};
use holdfast_wire::control::Headroom;

use super::copysets::{self, Copyset};
use super::erasure;
use crate::Config;
use crate::api::{DriveCondition, Duty};
use crate::fleet::View;
use crate::mirror::shuffle;

const STANDBYS: usize = 2;
/// Guests wait while these are tried. If none will do, the primary is probably the one that is cut off.
const MOST_OFFERED: usize = 6;
/// They are chosen among this many drives, since a rack's loss can bring thousands of such proposals.
const MOST_LOOKED_AT: usize = 128;
/// A copyset's witness takes a third of a drive's writes, so of this many drives, the one that stands by
/// for the fewest groups is named.
const CHOICES_FOR_A_COPYSET: usize = 8;

/// How well a drive suits a group, the best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fit {
    /// In the rack of a copy, on another server.
    Beside,
    /// It may lose power before both of the remaining copies.
    OtherRack,
    /// It is lost with that copy if their server is.
    SameServer,
}

/// The drives that may be named, by pool and rack. It is filled on first need, for one batch of choices.
pub struct Candidates<'a> {
    view: View<'a>,
    racks: BTreeMap<PoolId, BTreeMap<&'a str, Vec<DriveId>>>,
}

impl<'a> Candidates<'a> {
    pub fn new(view: View<'a>) -> Self {
        Self { view, racks: BTreeMap::new() }
    }

    /// Replaces the standbys of a group that needs a witness and has none that is up and in service,
    /// as when they went dark with the copies beside them. A group needs one if it serves from two
    /// racks, or is about to: a third is to be taken out of service, or `next` gives a lone survivor
    /// a new member.
    pub fn replace_silent(&mut self, config: &Config, next: &mut GroupRecord, now: &GroupRecord) {
        let view = self.view;
        let is_in_service = |drive| view.map.duty(drive) == Duty::InService;
        let is_ready = |drive| view.is_up(drive) && is_in_service(drive);
        let is_needed = match view.is_serving(now) {
            true => {
                let wanted = now.witnesses_wanted(now.counted().filter(|&it| is_in_service(it)));
                now.witnesses().filter(|&it| is_in_service(it)).count() < wanted
            }
            false => next.members != now.members,
        };
        if is_needed && !next.pure_standbys().any(is_ready) {
            let witnesses = next.pure_standbys().filter(|&it| next.is_witness(it)).collect();
            let fresh =
                self.standbys_for(config, &GroupRecord { standbys: witnesses, ..next.clone() });
            if fresh.iter().copied().any(is_ready) {
                next.standbys = fresh;
            }
        }
    }

    /// For groups of the view's pool that are not in the map yet. Those of one copyset would all come to the same choice.
    pub fn name_for_new(&mut self, config: &Config, groups: &mut [GroupRecord]) {
        let are_shared = copysets::are_limited(self.view, config);
        for alike in groups.chunk_by_mut(|a, b| are_shared && Copyset::of(a) == Copyset::of(b)) {
            let standbys = self.standbys_for(config, &alike[0]);
            alike.iter_mut().for_each(|group| group.standbys.clone_from(&standbys));
        }
    }

    /// The standbys that the group should have. Those that it has stay, unless others suit it better.
    pub fn standbys_for(&mut self, config: &Config, group: &GroupRecord) -> Vec<DriveId> {
        let view = self.view.of_pool(*group.pool);
        let copyset = Copyset::of(group).filter(|_| copysets::are_limited(view, config));
        if let Some(shared) = copyset.and_then(|set| those_of_copyset(view, config, set, group)) {
            return shared;
        }
        let may_stay =
            |&drive: &DriveId| group.is_witness(drive) || is_usable(view, config, group, drive);
        let mut options: Vec<_> = group.pure_standbys().filter(may_stay).collect();
        if are_ideal(view, group, &options) {
            return options;
        }
        // Only one that is beside a copy can displace either of two that will do.
        let will_do = matches!(options[..], [a, b] if view.map.rack(a) != view.map.rack(b))
            && options.iter().all(|&it| fit(view, group, it) != Fit::SameServer);
        let is_worth_a_look =
            |rack: &str| !will_do || group.members.iter().any(|it| view.map.rack(it.drive) == rack);
        options.extend(self.best_of_each_rack(group, copyset, is_worth_a_look));
        // The sort is stable, so among equals the present standbys come first.
        options.sort_by_cached_key(|&drive| (!group.is_witness(drive), fit(view, group, drive)));
        // One that limps stays if there is no other. A group with none would let a slow copy go.
        options
            .extend(group.pure_standbys().filter(|&it| view.map.is_limping(it) && view.is_up(it)));
        let mut chosen: Vec<DriveId> = Vec::new();
        for drive in options {
            let is_apart = chosen.iter().all(|&it| view.map.rack(it) != view.map.rack(drive));
            if group.is_witness(drive) && !chosen.contains(&drive)
                || (is_apart && chosen.len() < STANDBYS)
            {
                chosen.push(drive);
            }
        }
        chosen.sort_unstable();
        chosen
    }

    /// Each group, or each copyset, draws its own order of racks and of drives, which spreads the
    /// standbys evenly.
    fn best_of_each_rack(
        &mut self,
        group: &GroupRecord,
        copyset: Option<Copyset>,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Vec<DriveId> {
        let view = self.view;
        let (seed, choices) =
            copyset.map_or((group.id.0.into(), 1), |set| (set.lot(), CHOICES_FOR_A_COPYSET));
        let lot = |drive: DriveId| shuffle(seed, drive.0);
        let servers = Vec::from_iter(group.members.iter().map(|it| view.map.server_of(it.drive)));
        let best_of = |drives: &Vec<DriveId>| {
            let (before, after) = drives.split_at(lot(drives[0]) as usize % drives.len());
            let is_free =
                |&&it: &&DriveId| group.member(it).is_none() && !view.is_left_alone(group.id, it);
            let mut free = after.iter().chain(before).filter(is_free);
            let apart = free.clone().filter(|&&it| !servers.contains(&view.map.server_of(it)));
            let idlest = apart.take(choices).min_by_key(|&&drive| view.map.standby_load(drive));
            idlest.or(free.next()).copied()
        };
        let racks =
            self.racks.entry(*group.pool).or_insert_with(|| by_rack(view.of_pool(*group.pool)));
        let wanted = racks.iter().filter(|it| is_wanted(it.0));
        let mut best: Vec<_> = wanted.filter_map(|it| best_of(it.1)).collect();
        best.sort_by_key(|&drive| lot(drive));
        best
    }
}

/// The record to write instead of `next`, which would leave two copies with no witness on a third server, if there are
/// drives that the primary could not ask. It drops nobody, and only makes those standbys too. Reports
/// are too old to show which of them have just stopped, so the primary finds out, and proposes again.
pub fn offer_more(view: View, group: &GroupRecord, next: &GroupRecord) -> Option<GroupRecord> {
    let room = MOST_OFFERED.saturating_sub(group.standbys.len());
    // A proposal can outlive its author, and the power of every other drive. It is then better not accepted.
    let may_answer = |drive| match view.is_up(drive) {
        true => !is_full(view, drive),
        false => !view.is_gone(drive),
    };
    let is_drained = |drive| view.map.duty(drive) == Duty::Draining && view.is_up(drive);
    let is_untried = |&drive: &DriveId| {
        !group.lists(drive)
            && (matches!(view.map.duty(drive), Duty::InService | Duty::Limping)
                || is_drained(drive))
            && may_answer(drive)
            && !view.is_left_alone(group.id, drive)
    };
    let (pool, lot) = (view.of_pool(*group.pool), DriveId(shuffle(group.id.0.into(), 0)));
    let earlier = pool.drives().take_while(|it| it.0 < lot);
    let sample = pool.drives_from(lot).chain(earlier).take(MOST_LOOKED_AT);
    let mut untried = Vec::from_iter(sample.map(|(drive, _)| drive).filter(is_untried));
    // The primary cannot tell which of those that are offered limp, so they wait for the next offer.
    if untried.iter().any(|&it| !view.map.is_limping(it) && view.is_up(it)) {
        untried.retain(|&it| !view.map.is_limping(it));
    }
    let is_apart = |&drive: &DriveId| fit(view, group, drive) != Fit::SameServer;
    if !next.witnesses.is_empty() || untried.iter().any(|it| is_apart(it) && view.is_up(*it)) {
        untried.retain(is_apart);
    }
    if untried.iter().any(|&it| !is_drained(it) && view.is_up(it)) {
        untried.retain(|&it| !is_drained(it));
    }
    untried.sort_by_cached_key(|&drive| {
        let is_beside = next.counted().any(|it| view.map.rack(it) == view.map.rack(drive));
        (!view.is_up(drive), !is_beside, shuffle(group.id.0.into(), drive.0))
    });
    let mut servers = BTreeSet::new();
    untried.retain(|drive| servers.insert(view.map.drives[drive].shard.server));

    let mut offer = GroupRecord { config: group.config + 1, ..group.clone() };
    offer.standbys.extend(untried.into_iter().take(room));
    offer.standbys.sort_unstable();
    erasure::enforce(view, group, &mut offer);
    (offer.standbys != group.standbys).then_some(offer)
}

fn are_ideal(view: View, group: &GroupRecord, standbys: &[DriveId]) -> bool {
    standbys.len() == STANDBYS
        && standbys.iter().all(|&drive| fit(view, group, drive) == Fit::Beside)
        && view.map.rack(standbys[0]) != view.map.rack(standbys[1])
}

/// The standbys of the first group of the copyset that has two good ones, unless they are this
/// group's already.
fn those_of_copyset(
    view: View,
    config: &Config,
    set: Copyset,
    group: &GroupRecord,
) -> Option<Vec<DriveId>> {
    if !group.witnesses.is_empty() {
        return None;
    }
    let is_fit = |&drive: &DriveId| view.is_up(drive) && is_usable(view, config, group, drive);
    let siblings = view.map.groups_on_all(set.drives()).map(|id| &view.map.groups[&id].standbys);
    let mut earlier = siblings.take_while(|&standbys| *standbys != group.standbys);
    earlier.find(|it| are_ideal(view, group, it) && it.iter().all(is_fit)).cloned()
}

/// The standbys that should not be made witnesses, or stay so. They are named only while a copy is
/// out or about to be, so that maintenance changes no record of a group that it does not weaken.
pub fn excused(view: View, group: &GroupRecord) -> Vec<DriveId> {
    let is_at_risk = group.members.iter().any(|member| view.map.is_in_maintenance(member.drive))
        || group.on_probation.is_some()
        || !group.is_counted_in_three_racks();
    let is_third = |drive| view.is_up(drive) && !shares_a_server(view, drive, group.counted());
    let is_in_service = |drive| view.map.duty(drive) == Duty::InService;
    let is_last_resort = |drive| {
        view.map.duty(drive) == Duty::Draining
            && is_third(drive)
            && !group.pure_standbys().any(|it| is_in_service(it) && is_third(it))
    };
    let is_going = |&drive: &DriveId| !is_in_service(drive) && !is_last_resort(drive);
    group.pure_standbys().filter(|drive| is_at_risk && is_going(drive)).collect()
}

fn by_rack<'a>(view: View<'a>) -> BTreeMap<&'a str, Vec<DriveId>> {
    let mut racks = BTreeMap::<_, Vec<_>>::new();
    for (drive, record) in view.drives() {
        if view.is_up(drive) && view.map.duty(drive) == Duty::InService && !is_full(view, drive) {
            racks.entry(record.rack.as_str()).or_default().push(drive);
        }
    }
    racks
}

pub fn shares_a_server(
    view: View,
    drive: DriveId,
    mut others: impl Iterator<Item = DriveId>,
) -> bool {
    let server = |drive| view.map.drives.get(&drive).map(|record| record.shard.server);
    others.any(|other| server(other) == server(drive))
}

fn fit(view: View, group: &GroupRecord, drive: DriveId) -> Fit {
    if shares_a_server(view, drive, group.members.iter().map(|member| member.drive)) {
        Fit::SameServer
    } else if group.members.iter().any(|it| view.map.rack(it.drive) == view.map.rack(drive)) {
        Fit::Beside
    } else {
        Fit::OtherRack
    }
}

/// An absent drive gets the same grace as a copy would, or each restart would change many records.
fn is_usable(view: View, config: &Config, group: &GroupRecord, drive: DriveId) -> bool {
    match view.condition(drive) {
        _ if view.is_left_alone(group.id, drive) => false,
        _ if view.map.is_leaving(drive) || view.map.is_limping(drive) => false,
        DriveCondition::Up => {
            !view.bay(drive).is_some_and(|bay| bay.full || bay.headroom == Headroom::Critical)
        }
        DriveCondition::Failed | DriveCondition::Replaced => false,
        DriveCondition::Silent | DriveCondition::Starting | DriveCondition::Hung => {
            // This manager may be the one that is cut off, so the drive's groups must miss it too.
            let is_counted = view.map.groups_on(drive).any(|id| view.map.groups[&id].counts(drive));
            is_counted
                || !view.is_overdue(drive, config.rebuild_grace)
                || view.map.is_in_maintenance(drive)
        }
    }
}

fn is_full(view: View, drive: DriveId) -> bool {
    view.bay(drive).is_none_or(|bay| bay.full || bay.headroom != Headroom::Enough)
}
