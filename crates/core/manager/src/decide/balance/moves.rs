//! Chooses which copies move, and where to.
//!
//! Invariant: unless its drive is draining, a copy goes only from a drive above its target to one
//! below, one of the two being out of tolerance, and leaves them closer than they were. A move for
//! data lowers the drives' total strain, and a move for groups does not raise it.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_block::DriveId;
use holdfast_map::{GroupRecord, Relocation};

use super::scales::{Measure, Pan, Scales, is_calm};
use crate::decide::placement::MOST_AT_ONCE;
use crate::mirror::shuffle;

/// A group is light if it has less than this share of the mean group's data.
const LIGHT: f64 = 1.0 / 8.0;
/// Or, for evening out groups, less than this share of a drive.
const SLIGHT: f64 = 1.0 / 400.0;
/// A move must close this many times the gap that would just break even, so that growing groups do
/// not move to and fro.
const MARGIN: f64 = 1.25;
/// Less relief than this may be an error of rounding.
const ROUNDING: f64 = 1e-6;
/// For so long after a move, a group that seems to have shrunk is not believed.
const UNREPORTED: Duration = Duration::from_secs(600);

/// One round's moves. A drive takes one copy at most, so the order of the takers holds throughout.
pub struct Round<'a, 'b> {
    pub scales: &'b mut Scales<'a>,
    /// By [`Measure`], the emptiest first.
    takers: [Vec<Pan<'a>>; 2],
    taken: BTreeSet<DriveId>,
    pub groups: Vec<GroupRecord>,
}

pub fn drain(scales: &mut Scales) -> Vec<GroupRecord> {
    let map = scales.view.map;
    let view = scales.view;
    // The pool may have been handed their groups.
    let of_deleted =
        map.deleted_pools().filter(|&it| !view.includes(it)).flat_map(|it| map.pools.drives_in(it));
    let leaving = view.drives().map(|it| it.0).chain(of_deleted.copied());
    let mut leaving = leaving.filter(|&it| map.is_leaving(it) && map.load(it) > 0).peekable();
    if leaving.peek().is_none() {
        return Vec::new();
    }
    let mut round = Round::new(scales);
    for (from, id) in leaving.flat_map(|from| map.groups_on(from).map(move |id| (from, id))) {
        let group = &map.groups[&id];
        let measure = round.measure_for(group);
        if view.includes(*group.pool)
            && round.may_move(group, from)
            && let Some(to) = round.taker(group, from, measure, |pan| pan.excess(measure) < 0.0)
        {
            round.begin(group, Relocation { from, to: to.drive });
        }
    }
    round.groups
}

pub fn even_out(scales: &mut Scales, measure: Measure) -> Vec<GroupRecord> {
    if scales.pans.values().all(|pan| pan.excess(measure).abs() <= pan.tolerance(measure)) {
        return Vec::new();
    }
    let mut round = Round::new(scales);
    let mut givers = round.takers[measure as usize].clone();
    givers.retain(|pan| pan.excess(measure) > 0.0);
    round.takers[measure as usize].retain(|pan| pan.excess(measure) < 0.0);
    for giver in givers.iter().rev() {
        if let Some((group, to)) = round.best_move(giver, measure) {
            round.begin(group, Relocation { from: giver.drive, to });
        }
    }
    round.groups
}

/// By how much the strain falls if so many blocks go from each giver to a taker.
fn relief(blocks: f64, givers: &[Pan], takers: &[Pan]) -> f64 {
    let changes =
        givers.iter().map(|pan| (pan, -blocks)).chain(takers.iter().map(|pan| (pan, blocks)));
    changes.map(|(pan, added)| pan.strain(0.0) - pan.strain(added)).sum()
}

impl<'a, 'b> Round<'a, 'b> {
    pub fn new(scales: &'b mut Scales<'a>) -> Self {
        let takers = [Measure::Blocks, Measure::Groups].map(|measure| {
            let mut pans: Vec<_> = scales.pans.values().copied().collect();
            // Ties are drawn afresh in each round, so that drives keep meeting new partners.
            pans.sort_by_cached_key(|pan| shuffle(pan.drive.0, scales.view.map.balance_round));
            pans.sort_by(|a, b| a.fill(measure).total_cmp(&b.fill(measure)));
            pans
        });
        Self { scales, takers, taken: BTreeSet::new(), groups: Vec::new() }
    }

    fn is_light(&self, group: &GroupRecord) -> bool {
        self.scales.size(group.id) <= self.scales.mean_size * LIGHT
    }

    /// What the group adds to a drive that takes it.
    pub fn measure_for(&self, group: &GroupRecord) -> Measure {
        if self.is_light(group) { Measure::Groups } else { Measure::Blocks }
    }

    /// The emptiest first, as they were when the round began.
    pub fn takers(&self, measure: Measure) -> &[Pan<'a>] {
        &self.takers[measure as usize]
    }

    pub fn is_at_rest(&self, group: &GroupRecord) -> bool {
        self.groups.iter().all(|begun| begun.id != group.id) && is_calm(self.scales.view, group)
    }

    /// The copy itself need not be counted: its drive may be too burdened to catch up.
    pub fn may_move(&self, group: &GroupRecord, from: DriveId) -> bool {
        self.groups.len() < MOST_AT_ONCE
            && group.members.iter().all(|it| it.drive == from || it.counted_since.is_some())
            && self.scales.can_supply_more(group.primary)
            // It keeps the lead for minutes, and the move could not end until then.
            && !(from == group.primary && self.scales.view.has_stand_in(group))
            && self.is_at_rest(group)
    }

    /// The emptiest drive that can take the copy now. If a needy one could but is busy, only another
    /// needy one will do: data that went elsewhere would have to move again.
    fn taker(
        &self,
        group: &GroupRecord,
        from: DriveId,
        measure: Measure,
        is_needy: impl Fn(&Pan) -> bool,
    ) -> Option<&Pan<'a>> {
        let (map, size) = (self.scales.view.map, self.scales.size(group.id));
        let others = group.members.iter().filter(|member| member.drive != from);
        let racks: Vec<_> = others.map(|member| map.rack(member.drive)).collect();
        let fits =
            |pan: &&Pan| pan.drive != from && !racks.contains(&pan.rack) && pan.has_room_for(size);
        let mut is_awaited = false;
        let fitting = self.takers[measure as usize].iter().filter(fits);
        for pan in fitting.filter(|pan| self.scales.would_join(group.id, pan.drive)) {
            if self.taken.contains(&pan.drive) || !self.scales.can_take_more(pan) {
                is_awaited |= is_needy(pan);
            } else if is_needy(pan) || !is_awaited {
                return Some(pan);
            }
        }
        None
    }

    /// For data, the move that does most good. For groups, the one that copies least.
    fn best_move(&self, giver: &Pan, measure: Measure) -> Option<(&'a GroupRecord, DriveId)> {
        let is_short = |pan: &Pan| pan.is_short(measure);
        let is_over = giver.excess(measure) > giver.tolerance(measure);
        let is_free =
            |pan: &Pan| !self.taken.contains(&pan.drive) && self.scales.can_take_more(pan);
        let mut takers = self.takers[measure as usize].iter();
        if self.groups.len() >= MOST_AT_ONCE
            || !takers.any(|pan| (is_over || is_short(pan)) && is_free(pan))
        {
            return None;
        }
        let map = self.scales.view.map;
        let judge = |group: &'a GroupRecord| {
            let taker = self.taker(group, giver.drive, measure, is_short)?;
            let merit = self.merit(group, &[*giver], &[*taker], measure)?;
            ((is_over || is_short(taker)) && self.may_move(group, giver.drive)).then_some((
                merit,
                shuffle(group.id.0.into(), giver.drive.0),
                group,
                taker.drive,
            ))
        };
        let moves = map.groups_on(giver.drive).filter_map(|id| judge(&map.groups[&id]));
        let best = moves.max_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)))?;
        Some((best.2, best.3))
    }

    /// How much fuller the givers are than the takers, and how much fuller they would have to be
    /// for the move to leave them no further apart.
    pub fn gap(
        &self,
        group: &GroupRecord,
        givers: &[Pan],
        takers: &[Pan],
        measure: Measure,
    ) -> (f64, f64) {
        let weight = if measure == Measure::Blocks { self.scales.size(group.id) } else { 1.0 };
        let fill = |pans: &[Pan]| pans.iter().map(|pan| pan.fill(measure)).sum::<f64>();
        let per_block: f64 = givers.iter().chain(takers).map(|pan| 1.0 / pan.capacity).sum();
        (fill(givers) - fill(takers), weight * per_block / 2.0)
    }

    /// Of moving a copy from each giver to a taker. `None` if that is not worth doing.
    pub fn merit(
        &self,
        group: &GroupRecord,
        givers: &[Pan],
        takers: &[Pan],
        measure: Measure,
    ) -> Option<f64> {
        let size = self.scales.size(group.id);
        let (gap, break_even) = self.gap(group, givers, takers, measure);
        let is_worthwhile = gap > break_even * MARGIN;
        if !is_worthwhile {
            return None;
        }
        // Moves for groups shift data within the tolerance, so a smaller gap alone is no progress.
        if measure == Measure::Blocks {
            let is_progress = relief(size, givers, takers) > ROUNDING;
            return (is_progress && !self.is_light(group)).then_some(size * (gap - break_even));
        }
        // It must not undo what moving data has done. A new copy reports no blocks until a checkpoint.
        let view = self.scales.view;
        let moved = view.fleet.moved_sizes.get(&group.id).filter(|it| view.now - it.0 < UNREPORTED);
        if moved.is_some_and(|&(_, blocks)| size < blocks as f64) {
            return None;
        }
        let can_bear = |pan: &Pan, sign: f64| {
            size <= (pan.tolerance(Measure::Blocks) + sign * pan.excess(Measure::Blocks)).max(0.0)
        };
        let is_harmless = givers.iter().all(|pan| can_bear(pan, 1.0))
            && takers.iter().all(|pan| can_bear(pan, -1.0));
        let is_cheap =
            self.is_light(group) || takers.iter().all(|pan| size <= pan.capacity * SLIGHT);
        (is_harmless && is_cheap).then_some(-size)
    }

    fn begin(&mut self, group: &GroupRecord, moving: Relocation) {
        self.scales.count_promise(group, moving);
        self.scales.count_start(group, moving.to);
        self.start(group, moving, Vec::new());
    }

    /// The scales must have counted it.
    pub fn start(&mut self, group: &GroupRecord, moving: Relocation, onward: Vec<Relocation>) {
        let config = group.config + 1;
        let mut next = GroupRecord { config, moving: Some(moving), onward, ..group.clone() };
        // The newcomer takes the other's place, and with it any turn to lead.
        let place = group.members.iter().position(|member| member.drive == moving.from);
        next.members.push(self.scales.view.map.newcomer(moving.to));
        next.members.swap(place.expect("the copy is a member"), group.members.len());
        assert!(group.counted().all(|it| next.counts(it)), "beginning a move would drop a copy");
        self.taken.insert(moving.to);
        self.groups.push(next);
    }
}
