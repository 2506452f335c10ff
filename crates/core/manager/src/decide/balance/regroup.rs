//! The balancer of a large cluster, which moves groups from one copyset to another.
//!
//! Moving one copy to any drive that has room, as a small cluster does, would make a new copyset nearly
//! every time. So here a group goes to a copyset that exists, even if all its three copies have to
//! move for that. They move one after another.
//!
//! Invariant: every transfer lowers one of these, and raises none that comes before it. So a cluster
//! whose data does not change stops moving.
//!
//! 1. The groups on overfull drives. No transfer makes a drive overfull, or gives to one that is.
//! 2. The copysets that drives lack of their shares. Only this and the first can justify a new copyset
//!    once the cluster has all that it may.
//! 3. The copysets beyond that limit. While there are any, the groups in *spare* copysets, which are those
//!    that no drive needs for its share, and then how evenly the spare ones share those groups.
//! 4. The strain on drives whose data is out of tolerance.
//! 5. The unevenness of the drives' numbers of groups.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{DriveId, GroupId};
use holdfast_map::{GroupRecord, Relocation};

use super::moves::Round;
use super::scales::{Measure, Pan, Scales};
use crate::COPIES;
use crate::decide::copysets::{Copyset, Copysets};
use crate::decide::placement::MOST_AT_ONCE;
use crate::mirror::shuffle;

/// How many of the fullest and of the emptiest copysets are tried as the other end of a move.
const SHORTLIST: usize = 12;
/// How many uneven drives, or copysets to dissolve, are looked at in one round. Proposals wait for it.
const MOST_TRIED: usize = 2 * MOST_AT_ONCE;
/// A group that is between two copysets is a copyset of its own, so only this share of the allowed
/// number may be on the move.
const MOVING_SHARE: usize = 10;
/// A drive is overfull once it is above its target by this many times its tolerance.
const OVERFULL: f64 = 1.5;
/// When a copyset is dissolved, one more copy is moved to avoid this much difference in fullness.
const PRICE_OF_A_COPY: f64 = 0.03;

/// One group's way to another copyset.
#[derive(Clone, Copy)]
struct Transfer {
    merit: f64,
    group: GroupId,
    from: Copyset,
    to: Copyset,
}

struct Planner<'a, 'b> {
    round: Round<'a, 'b>,
    copysets: &'b mut Copysets,
    measure: Measure,
    /// The smallest copysets, as many as there are too many. They give groups, and take none.
    surplus: BTreeSet<Copyset>,
    /// The others whose drives are all in service, the emptiest first.
    by_fullness: Vec<Copyset>,
    /// Those of them that a rebuild has left with one group each. They are found on first need.
    scattered: OnceCell<Vec<Copyset>>,
    /// How many more groups may begin to move.
    slots: usize,
}

/// Begins the next moves of groups that are on their way, or calls off those that cannot go on.
pub fn go_on(scales: &mut Scales) -> Vec<GroupRecord> {
    let view = scales.view;
    let mut round = Round::new(scales);
    for group in view.groups().filter(|group| group.moving.is_none()) {
        let Some((&step, later)) = group.onward.split_first() else { continue };
        let taker = round.scales.pans.get(&step.to).filter(|pan| {
            pan.has_room_for(0.0)
                && group.member(step.from).is_some()
                && group.member(step.to).is_none()
                && round.scales.would_join(group.id, step.to)
                && keeps_racks_apart(round.scales, group, step)
        });
        match taker {
            _ if !round.may_move(group, step.from) => {}
            Some(pan) if round.scales.can_take_more(pan) => {
                round.scales.count_start(group, step.to);
                round.start(group, step, later.to_vec());
            }
            Some(_) => {}
            None => round.groups.push(GroupRecord {
                config: group.config + 1,
                onward: Vec::new(),
                ..group.clone()
            }),
        }
    }
    round.groups
}

fn keeps_racks_apart(scales: &Scales, group: &GroupRecord, step: Relocation) -> bool {
    let map = scales.view.map;
    let mut others = group.members.iter().filter(|member| member.drive != step.from);
    others.all(|member| map.rack(member.drive) != map.rack(step.to))
}

fn is_overfull(pan: &Pan, added_blocks: f64) -> bool {
    pan.excess(Measure::Blocks) + added_blocks > pan.tolerance(Measure::Blocks) * OVERFULL
}

fn can_take(pan: &Pan, blocks: f64) -> bool {
    pan.has_room_for(blocks) && !is_overfull(pan, blocks)
}

/// Serves the drives that are furthest from their targets first. Dissolving goes on beside that, since
/// each of its rounds leaves a few drives uneven.
pub fn even_out(
    scales: &mut Scales,
    copysets: &mut Copysets,
    measure: Measure,
) -> Vec<GroupRecord> {
    let unevenness = |pan: &Pan| pan.excess(measure).abs() / pan.tolerance(measure);
    let mut uneven: Vec<_> = scales.pans.values().filter(|pan| unevenness(pan) > 1.0).collect();
    uneven.sort_by(|a, b| unevenness(b).total_cmp(&unevenness(a)));
    let uneven: Vec<_> = uneven.into_iter().map(|pan| pan.drive).take(MOST_TRIED).collect();
    if uneven.is_empty() {
        return Vec::new();
    }
    let mut planner = Planner::new(scales, copysets, measure);
    for drive in uneven {
        if planner.slots > 0
            && unevenness(planner.pan(drive)) > 1.0
            && let Some(transfer) = planner.best_for(drive)
        {
            planner.begin(transfer);
        }
    }
    planner.dissolve();
    planner.round.groups
}

/// Takes a group from each of the smallest copysets, if there are too many.
pub fn dissolve(scales: &mut Scales, copysets: &mut Copysets) -> Vec<GroupRecord> {
    if copysets.count() <= copysets.most() {
        return Vec::new();
    }
    let measure = if scales.mean_size > 0.0 { Measure::Blocks } else { Measure::Groups };
    let mut planner = Planner::new(scales, copysets, measure);
    planner.dissolve();
    planner.round.groups
}

impl<'a, 'b> Planner<'a, 'b> {
    fn new(scales: &'b mut Scales<'a>, copysets: &'b mut Copysets, measure: Measure) -> Self {
        let groups = scales.view.groups();
        let moving = groups.filter(|it| it.moving.is_some() || !it.onward.is_empty()).count();
        let slots = copysets.most().div_ceil(MOVING_SHARE).saturating_sub(moving).min(MOST_AT_ONCE);
        let (round, surplus, by_fullness) = (Round::new(scales), BTreeSet::new(), Vec::new());
        let mut planner = Self {
            round,
            copysets,
            measure,
            surplus,
            by_fullness,
            scattered: OnceCell::new(),
            slots,
        };
        let mut sets: Vec<_> = planner.copysets.all().filter(|&it| planner.is_up(it)).collect();
        sets.sort_by_cached_key(|&set| (planner.copysets.groups(set).len(), set.lot()));
        let fullness = |set: Copyset| set.drives().map(|it| planner.pan(it).fill(measure)).sum();
        let mut all: Vec<(f64, _)> = sets.iter().map(|&set| (fullness(set), set)).collect();
        all.sort_by(|a, b| a.0.total_cmp(&b.0));
        planner.by_fullness = all.into_iter().map(|(_, set)| set).collect();
        planner.surplus = planner.choose_surplus(&sets);
        planner.by_fullness.retain(|set| !planner.surplus.contains(set));
        planner
    }

    fn dissolve(&mut self) {
        let (round, mut sets) =
            (self.round.scales.view.map.balance_round, Vec::from_iter(self.surplus.clone()));
        sets.sort_by_cached_key(|set| shuffle(set.lot(), round));
        for from in sets.into_iter().take(MOST_TRIED) {
            if self.slots > 0
                && self.is_spare(from)
                && let Some(transfer) = self.way_out_of(from)
            {
                self.begin(transfer);
            }
        }
    }

    /// A group may be so large that it would overfill nearly any other copyset. So one is chosen only if
    /// its largest group has somewhere to go, and that copyset is then kept.
    fn choose_surplus(&self, smallest_first: &[Copyset]) -> BTreeSet<Copyset> {
        let too_many = self.copysets.count().saturating_sub(self.copysets.most());
        let mut given_up = BTreeMap::<DriveId, usize>::new();
        let (mut surplus, mut kept) = (BTreeSet::new(), BTreeSet::new());
        for &set in smallest_first {
            let has_spare = |drive| {
                let left = self.copysets.on(drive).len() - given_up.get(&drive).unwrap_or(&0);
                left > self.share_of_copysets(drive)
            };
            if surplus.len() == too_many || kept.contains(&set) || !set.drives().all(has_spare) {
                continue;
            }
            let sizes = self.copysets.groups(set).iter().map(|&it| self.round.scales.size(it));
            let largest = sizes.fold(0.0, f64::max);
            let takes_it = |to: &Copyset| {
                *to != set
                    && !surplus.contains(to)
                    && !self.scatters(set, *to)
                    && to.without(set).all(|drive| can_take(self.pan(drive), largest))
            };
            let ways_out = self.destinations(set).filter(takes_it);
            if let Some(to) = ways_out.max_by_key(|&to| self.copysets.groups(to).len()) {
                set.drives().for_each(|drive| *given_up.entry(drive).or_default() += 1);
                surplus.insert(set);
                kept.insert(to);
            }
        }
        surplus
    }

    fn pan(&self, drive: DriveId) -> &Pan<'a> {
        &self.round.scales.pans[&drive]
    }

    fn is_up(&self, set: Copyset) -> bool {
        set.drives().all(|drive| self.round.scales.pans.contains_key(&drive))
    }

    fn share_of_copysets(&self, drive: DriveId) -> usize {
        let groups = self.pan(drive).target(Measure::Groups);
        (groups / self.copysets.usual_groups as f64).round().max(1.0) as usize
    }

    /// Whether there are too many copysets, and this is one that could go. Unlike `surplus`, that does not
    /// depend on where the data is, so it stays the same until a copyset is made or ended.
    fn is_spare(&self, set: Copyset) -> bool {
        self.copysets.count() > self.copysets.most()
            && !self.copysets.groups(set).is_empty()
            && set.drives().all(|it| self.copysets.on(it).len() > self.share_of_copysets(it))
    }

    /// Whether a group that went that way might have to be dissolved out again, with nothing gained. A
    /// spare copyset gathers only from other spare ones that are no larger.
    fn scatters(&self, from: Copyset, to: Copyset) -> bool {
        let size = |set| self.copysets.groups(set).len();
        self.is_spare(to) && !(size(from) <= size(to) && self.is_spare(from))
    }

    fn needs_a_copyset(&self, pan: &Pan) -> bool {
        pan.is_short(self.measure)
            && self.copysets.on(pan.drive).len() < self.share_of_copysets(pan.drive)
    }

    fn takes_groups(&self, set: Copyset) -> bool {
        self.is_up(set) && self.copysets.has_room(set) && !self.surplus.contains(&set)
    }

    /// The copysets that are worth trying as the place for a group of `from`.
    fn destinations(&self, from: Copyset) -> impl Iterator<Item = Copyset> {
        let takes = |set: &Copyset| self.takes_groups(*set);
        let emptiest = self.by_fullness.iter().copied().filter(takes).take(SHORTLIST);
        self.copysets.around(from).into_iter().filter(takes).chain(emptiest)
    }

    fn fullest(&self) -> impl Iterator<Item = Copyset> {
        self.by_fullness.iter().rev().copied().take(SHORTLIST)
    }

    fn best_for(&self, drive: DriveId) -> Option<Transfer> {
        let pan = self.pan(drive);
        let own = || self.copysets.on(drive).iter().copied().filter(|&set| self.is_up(set));
        let may_make_one = self.copysets.count() < self.copysets.most();
        if pan.excess(self.measure) > 0.0 {
            let ways = own().flat_map(|from| self.destinations(from).map(move |to| (from, to)));
            let split = || self.best_of(own().filter_map(|from| self.split(from, drive)));
            let best = self.best_of(ways.filter(|(_, to)| !to.contains(drive)));
            return best.or_else(|| (may_make_one || is_overfull(pan, 0.0)).then(split)?);
        }
        let fresh = || self.best_new_copyset_for(pan);
        let ways = own().filter(|&to| self.takes_groups(to)).flat_map(|to| {
            let sources = self.copysets.around(to).into_iter().chain(self.fullest());
            sources.filter(|&from| self.is_up(from)).map(move |from| (from, to))
        });
        let existing = || self.best_of(ways.filter(|(from, _)| !from.contains(drive)));
        match self.needs_a_copyset(pan) {
            true => fresh().or_else(existing),
            false => existing().or_else(|| may_make_one.then(fresh)?),
        }
    }

    /// A new copyset that has the emptiest drive that fits in the place of `giver`.
    fn split(&self, from: Copyset, giver: DriveId) -> Option<(Copyset, Copyset)> {
        let mut emptiest = self.round.takers(self.measure).iter().map(|pan| self.pan(pan.drive));
        let taker = emptiest.find(|pan| self.is_free(pan) && self.fits(from, giver, pan))?;
        Some((from, from.after(Relocation { from: giver, to: taker.drive })))
    }

    fn fits(&self, set: Copyset, giver: DriveId, taker: &Pan) -> bool {
        let suits = |drive| {
            self.pan(drive).rack != taker.rack && self.copysets.may_have_another(drive, taker.drive)
        };
        taker.drive != giver && set.drives().all(|drive| drive == giver || suits(drive))
    }

    /// A replacement drive gathers the copies that a rebuild has scattered. Drives that were added
    /// together make copysets among themselves, if they are in three racks. Failing both, the drive
    /// takes another's place in one of the fullest copysets that can spare a group.
    ///
    /// All needy drives see the same shortlists. So one on which nothing can move must not end the search.
    fn best_new_copyset_for(&self, pan: &Pan<'a>) -> Option<Transfer> {
        let is_lone = |set: &Copyset| self.copysets.groups(*set).len() == 1;
        let is_scattered = |set: &Copyset| {
            let giver = self.likeliest_giver(*set);
            self.with_another_in_place_of(giver, *set).filter(is_lone).count() > 1
        };
        let fullest_first = || self.by_fullness.iter().rev().copied();
        let scattered = self
            .scattered
            .get_or_init(|| fullest_first().filter(is_lone).filter(is_scattered).collect());
        let together = || {
            let to = self.with_other_needy_drives(pan)?;
            self.best_of(self.fullest().map(|from| (from, to)))
        };
        let with_spare = fullest_first().filter(|&set| self.can_spare_a_group(set));
        self.best_of(self.places_for(pan, scattered.iter().copied()))
            .or_else(together)
            .or_else(|| self.best_of(self.places_for(pan, with_spare)))
    }

    /// A copyset's last group may have to stay, and a light one does nothing for a drive that lacks data.
    fn can_spare_a_group(&self, set: Copyset) -> bool {
        let (groups, records) = (self.copysets.groups(set), &self.round.scales.view.map.groups);
        let has_data = |id| self.round.measure_for(&records[id]) == Measure::Blocks;
        groups.len() > 1 && (self.measure == Measure::Groups || groups.iter().any(has_data))
    }

    fn with_other_needy_drives(&self, pan: &Pan<'a>) -> Option<Copyset> {
        let mut needy = vec![pan];
        let short = self.round.takers(self.measure).iter().filter(|pan| pan.is_short(self.measure));
        for other in short.map(|pan| self.pan(pan.drive)) {
            let is_stranger = |it: &&Pan| {
                it.rack != other.rack
                    && self.copysets.may_have_another(it.drive, other.drive)
                    && !self.copysets.on(it.drive).iter().any(|set| set.contains(other.drive))
            };
            if needy.len() < COPIES && self.needs_a_copyset(other) && needy.iter().all(is_stranger)
            {
                needy.push(other);
            }
        }
        Copyset::new(needy.iter().map(|pan| pan.drive))
    }

    /// The first few of the copysets in which the drive could take another's place, and no other needy
    /// drive has. Each comes with what it would then be.
    fn places_for(
        &self,
        pan: &Pan,
        sources: impl Iterator<Item = Copyset>,
    ) -> Vec<(Copyset, Copyset)> {
        let place_in = |from: Copyset| {
            let giver = self.likeliest_giver(from);
            let mut rivals =
                self.with_another_in_place_of(giver, from).flat_map(|it| it.without(from));
            let is_open = self.fits(from, giver, pan) && !rivals.any(|it| self.is_short(it));
            is_open.then(|| (from, from.after(Relocation { from: giver, to: pan.drive })))
        };
        sources.filter_map(place_in).take(SHORTLIST).collect()
    }

    fn with_another_in_place_of(
        &self,
        giver: DriveId,
        set: Copyset,
    ) -> impl Iterator<Item = Copyset> {
        let staying =
            set.drives().find(|&drive| drive != giver).expect("a copyset has three drives");
        self.copysets
            .on(staying)
            .iter()
            .copied()
            .filter(move |&other| set.without(other).eq([giver]))
    }

    fn is_short(&self, drive: DriveId) -> bool {
        self.round.scales.pans.get(&drive).is_some_and(|pan| pan.is_short(self.measure))
    }

    /// The drive that has least in common with the other two, since more groups can then follow
    /// the first at the cost of one copy each. Among equals, the fullest.
    fn likeliest_giver(&self, set: Copyset) -> DriveId {
        let rank = |giver: DriveId| {
            let shared = |other: &&Copyset| other.without(set).count() < 2;
            let ties = self.copysets.on(giver).iter().filter(shared).count();
            (ties, -self.pan(giver).fill(self.measure))
        };
        let by_rank = |&a: &DriveId, &b: &DriveId| {
            let (a, b) = (rank(a), rank(b));
            a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))
        };
        set.drives().min_by(by_rank).expect("a copyset has drives")
    }

    /// The transfer that does most good for each copy that it moves. One that takes a small copyset
    /// nearer to its end counts for up to twice as much.
    fn best_of(&self, ways: impl IntoIterator<Item = (Copyset, Copyset)>) -> Option<Transfer> {
        self.best_by(ways, |group, givers, takers, groups_left| {
            let merit = self.round.merit(group, givers, takers, self.measure)?;
            Some(merit / givers.len() as f64 + merit.abs() / (givers.len() * groups_left) as f64)
        })
    }

    /// The transfer that does least harm.
    fn way_out_of(&self, from: Copyset) -> Option<Transfer> {
        self.best_by(self.destinations(from).map(|to| (from, to)), |group, givers, takers, _| {
            let measure = self.round.measure_for(group);
            let (gap, break_even) = self.round.gap(group, givers, takers, measure);
            let price = PRICE_OF_A_COPY * givers[0].target(measure) / givers[0].capacity;
            Some((gap - break_even) / price - givers.len() as f64)
        })
    }

    fn best_by(
        &self,
        ways: impl IntoIterator<Item = (Copyset, Copyset)>,
        judge: impl Fn(&GroupRecord, &[Pan], &[Pan], usize) -> Option<f64>,
    ) -> Option<Transfer> {
        let (scales, mut best) = (&*self.round.scales, None::<Transfer>);
        for (from, to) in ways.into_iter().filter(|&(from, to)| self.is_allowed(from, to)) {
            let givers: Vec<_> = from.without(to).map(|drive| *self.pan(drive)).collect();
            let takers: Vec<_> = to.without(from).map(|drive| *self.pan(drive)).collect();
            let groups = self.copysets.groups(from);
            for &group in groups {
                let record = &scales.view.map.groups[&group];
                if let Some(merit) = judge(record, &givers, &takers, groups.len())
                    && best.is_none_or(|best| merit > best.merit)
                    && takers.iter().all(|pan| can_take(pan, scales.size(group)))
                    && takers.iter().all(|pan| scales.would_join(group, pan.drive))
                    && record.onward.is_empty()
                    && self.round.is_at_rest(record)
                {
                    best = Some(Transfer { merit, group, from, to });
                }
            }
        }
        best
    }

    /// Whether a group can go that way without undoing what has been done for the copysets.
    fn is_allowed(&self, from: Copyset, to: Copyset) -> bool {
        let is_last = self.copysets.groups(from).len() == 1;
        let is_first = self.copysets.groups(to).is_empty();
        let falls_short = |drive| {
            !(is_first && to.contains(drive))
                && self.copysets.on(drive).len() <= self.share_of_copysets(drive)
        };
        let is_urgent = || from.without(to).any(|drive| is_overfull(self.pan(drive), 0.0));
        from != to
            && !self.surplus.contains(&to)
            && (!is_last || !from.drives().any(falls_short) || is_urgent())
            && (!self.scatters(from, to) || is_urgent())
            // A copyset that is being dissolved may have nowhere else to go.
            && (self.surplus.contains(&from) || self.copysets.may_share_another_group(from, to))
    }

    fn is_free(&self, pan: &Pan) -> bool {
        self.round.scales.can_be_promised_more(pan)
    }

    /// If a drive that it needs is busy, the transfer waits. Data that went to the second best would
    /// have to move again.
    fn begin(&mut self, Transfer { group, from, to, .. }: Transfer) {
        let record = &self.round.scales.view.map.groups[&group];
        let steps = self.steps(from, to);
        let (&first, later) = steps.split_first().expect("the two copysets differ");
        if steps.iter().all(|step| self.is_free(self.pan(step.to)))
            && self.round.may_move(record, first.from)
        {
            steps.iter().for_each(|&step| self.round.scales.count_promise(record, step));
            self.round.scales.count_start(record, first.to);
            self.round.start(record, first, later.to_vec());
            self.copysets.remove(group, from);
            self.copysets.add(group, to);
            self.slots -= 1;
        }
    }

    /// A newcomer replaces the copy in its own rack if there is one, so that the group is in three
    /// racks after every step.
    fn steps(&self, from: Copyset, to: Copyset) -> Vec<Relocation> {
        let rack = |drive| self.pan(drive).rack;
        let mut givers: Vec<_> = from.without(to).collect();
        let mut takers: Vec<_> = to.without(from).collect();
        takers.sort_by_key(|&taker| givers.iter().all(|&giver| rack(giver) != rack(taker)));
        let step = |to| {
            let place = givers.iter().position(|&giver| rack(giver) == rack(to));
            Relocation { from: givers.swap_remove(place.unwrap_or(0)), to }
        };
        takers.into_iter().map(step).collect()
    }
}
