//! Chooses drives for new groups and for rebuilt copies.
//!
//! Invariant: it offers only drives that are up, and unless asked only those with room: the one in the fewest groups for its
//! size first. The copies that it plans, and those under way, take no drive beyond [`FULLEST`].
//! Managers that see the same map and drives make the same choices.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{DriveId, GroupId};
use holdfast_map::PoolId;
use holdfast_wire::control::{DriveReport, Headroom};

use crate::api::Duty;
use crate::fleet::View;
use crate::mirror::shuffle;

/// Of groups that are founded or given new members. They go in one swap, which etcd limits.
pub const MOST_AT_ONCE: usize = 100;
/// No move or rebuild takes a drive beyond this share of its capacity.
pub const FULLEST: f64 = 0.9;
/// Sizes are compared to this many binary digits. Otherwise drives of nearly one size would always
/// come in the same order, and meet the same partners.
const SIZE_DIGITS: u32 = 5;
const FEW_IN_A_RACK: usize = 4;

/// Built once for a batch of choices, each of which it counts towards the next.
pub struct Placer<'a> {
    view: View<'a>,
    racks: BTreeMap<&'a str, BTreeSet<Candidate<'a>>>,
    drives: BTreeMap<DriveId, Candidate<'a>>,
    /// The blocks that new copies may still bring to each drive.
    rooms: BTreeMap<DriveId, f64>,
    sizes: Vec<f64>,
    /// Those that are up, but refuse writes.
    full: Vec<Candidate<'a>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Candidate<'a> {
    /// It is draining, in maintenance, limping or nearly full, which is still better than no copy.
    pub is_last_resort: bool,
    pub density: u128,
    /// Drawn afresh at each load, so that a drive meets other partners in each of its groups.
    lot: u64,
    pub drive: DriveId,
    pub rack: &'a str,
    pub load: usize,
    pub size: u64,
}

/// One for each pool, made on first need.
#[derive(Default)]
pub struct Placers<'a>(BTreeMap<PoolId, Placer<'a>>);

impl<'a> Placers<'a> {
    pub fn of(&mut self, view: View<'a>, pool: PoolId) -> &mut Placer<'a> {
        self.0.entry(pool).or_insert_with(|| Placer::new(view.of_pool(pool), |_| true))
    }
}

impl<'a> Placer<'a> {
    /// `view` is of one pool.
    pub fn new(view: View<'a>, eligible: impl Fn(DriveId) -> bool) -> Self {
        let mut placer = Self {
            view,
            racks: BTreeMap::new(),
            drives: BTreeMap::new(),
            rooms: BTreeMap::new(),
            sizes: group_sizes(view),
            full: Vec::new(),
        };
        for (drive, record) in view.drives() {
            let Some(bay) = view.bay(drive) else { continue };
            let (duty, capacity) = (view.map.duty(drive), record.capacity_blocks.max(1));
            if view.is_up(drive) && duty != Duty::Removed && eligible(drive) {
                let room = room_for_copies(view, &placer.sizes, drive, bay);
                placer.rooms.insert(drive, room);
                let is_last_resort = duty != Duty::InService || room < 0.0;
                let dropped = capacity.ilog2().saturating_sub(SIZE_DIGITS - 1);
                let (rack, size) = (record.rack.as_str(), capacity >> dropped << dropped);
                let blank =
                    Candidate { is_last_resort, density: 0, lot: 0, drive, rack, load: 0, size };
                match bay.full {
                    true => placer.full.push(blank),
                    false => placer.insert(blank, view.map.load(drive)),
                }
            }
        }
        placer
    }

    /// In blocks.
    pub fn size(&self, group: GroupId) -> f64 {
        self.sizes[group.0 as usize]
    }

    /// In blocks, for each rack that has a drive to offer.
    pub fn room_by_rack(&self) -> BTreeMap<&'a str, f64> {
        let room = |drives: &BTreeSet<Candidate>| {
            drives.iter().map(|it| self.rooms[&it.drive].max(0.0)).sum()
        };
        self.racks.iter().map(|(&rack, drives)| (rack, room(drives))).collect()
    }

    /// Likewise.
    pub fn size_by_rack(&self) -> BTreeMap<&'a str, f64> {
        let size = |drives: &BTreeSet<Candidate>| drives.iter().map(|it| it.size as f64).sum();
        self.racks.iter().map(|(&rack, drives)| (rack, size(drives))).collect()
    }

    fn insert(&mut self, candidate: Candidate<'a>, load: usize) {
        let density = ((2 * load as u128 + 1) << 64) / u128::from(candidate.size);
        let lot = shuffle(candidate.drive.0, load as u64);
        let candidate = Candidate { density, lot, load, ..candidate };
        self.racks.entry(candidate.rack).or_default().insert(candidate);
        self.drives.insert(candidate.drive, candidate);
    }

    pub fn candidate(&self, drive: DriveId) -> Option<Candidate<'a>> {
        self.drives.get(&drive).copied()
    }

    pub fn best_outside(&self, racks: &BTreeSet<&str>) -> Option<Candidate<'a>> {
        let others = self.racks.iter().filter(|(rack, _)| !racks.contains(*rack));
        others.filter_map(|(_, drives)| drives.first()).min().copied()
    }

    /// The best few of each other rack.
    pub fn few_outside(&self, racks: &BTreeSet<&str>) -> impl Iterator<Item = Candidate<'a>> {
        let others = self.racks.iter().filter(|(rack, _)| !racks.contains(*rack));
        others.flat_map(|(_, drives)| drives.iter().take(FEW_IN_A_RACK)).copied()
    }

    /// Whether a drive that it offers has room for a whole copy of the group.
    pub fn has_room(&self, drive: DriveId, group: GroupId) -> bool {
        self.size(group) <= self.rooms[&drive]
    }

    /// The best among the drives that have room for a whole copy of the group.
    pub fn best_with_room(&self, racks: &BTreeSet<&str>, group: GroupId) -> Option<Candidate<'a>> {
        self.best_for(racks, group, |drive| self.has_room(drive, group))
    }

    fn best_for(
        &self,
        racks: &BTreeSet<&str>,
        group: GroupId,
        suits: impl Fn(DriveId) -> bool,
    ) -> Option<Candidate<'a>> {
        let fits = |it: &&Candidate| suits(it.drive) && !self.view.is_left_alone(group, it.drive);
        let others = self.racks.iter().filter(|(rack, _)| !racks.contains(*rack));
        others.filter_map(|(_, drives)| drives.iter().find(fits)).min().copied()
    }

    /// For a group that cannot serve without another drive. Even a full one will do, because volumes
    /// can be deleted only while their groups serve.
    pub fn any_outside(&self, racks: &BTreeSet<&str>, group: GroupId) -> Option<Candidate<'a>> {
        let fits =
            |it: &&Candidate| !racks.contains(it.rack) && !self.view.is_left_alone(group, it.drive);
        (self.best_with_room(racks, group))
            .or_else(|| self.best_for(racks, group, |_| true))
            .or_else(|| self.full.iter().find(fits).copied())
    }

    /// Takes the drive for a copy of a group that already has data.
    pub fn take_for(&mut self, candidate: Candidate<'a>, group: GroupId) {
        let size = self.size(group);
        self.rooms.entry(candidate.drive).and_modify(|room| *room -= size);
        self.take(candidate);
    }

    pub fn take(&mut self, candidate: Candidate<'a>) {
        self.racks.entry(candidate.rack).or_default().remove(&candidate);
        self.insert(candidate, candidate.load + 1);
    }
}

/// The blocks that rebuilds and moves may add to a drive, beyond those that are on their way. Negative
/// if it may not even be given an empty copy.
pub fn room_for_copies(view: View, sizes: &[f64], drive: DriveId, bay: &DriveReport) -> f64 {
    if bay.full || bay.headroom != Headroom::Enough {
        return -1.0;
    }
    // Only the copies' sizes include the index, which sparse data makes large.
    let taken =
        bay.used_blocks.max(bay.copies.iter().map(|it| it.blocks).fold(0, u64::saturating_add));
    let to_come = view.map.groups_on(drive).map(|id| still_to_arrive(view, sizes, id, drive, bay));
    bay.capacity_blocks as f64 * FULLEST - taken as f64 - to_come.sum::<f64>()
}

/// A copy is whole in a report only if it knew by then that it was counted. The map may be newer.
fn still_to_arrive(
    view: View,
    sizes: &[f64],
    id: GroupId,
    drive: DriveId,
    bay: &DriveReport,
) -> f64 {
    let copy = bay.copies.binary_search_by_key(&id, |copy| copy.group).map(|at| &bay.copies[at]);
    let (config, blocks) = copy.map_or((0, 0), |copy| (copy.route.0, copy.blocks));
    let summary = view.map.summary(id);
    let is_whole = (summary.is_regular && summary.freshness.0 == config)
        || (view.map.groups[&id].member(drive))
            .is_none_or(|it| it.counted_since.is_some_and(|since| since <= config));
    if is_whole { 0.0 } else { (sizes[id.0 as usize] - blocks as f64).max(0.0) }
}

pub fn racks<'a>(view: View<'a>, drives: impl Iterator<Item = DriveId>) -> BTreeSet<&'a str> {
    drives.map(|drive| view.map.rack(drive)).collect()
}

/// In blocks, by group number: the most that any copy reports.
pub fn group_sizes(view: View) -> Vec<f64> {
    let mut sizes = vec![0.0f64; view.map.next_group().0 as usize];
    for copy in view.reported_bays().flat_map(|bay| &bay.copies) {
        if let Some(size) = sizes.get_mut(copy.group.0 as usize) {
            *size = size.max(copy.blocks as f64);
        }
    }
    sizes
}

/// How full each rack is if `total` is shared by capacity, except that none gets over `one_copy`.
pub fn levels<'a>(
    capacities: &BTreeMap<&'a str, f64>,
    mut total: f64,
    one_copy: f64,
) -> BTreeMap<&'a str, f64> {
    let mut racks: Vec<_> = capacities.iter().map(|(&rack, &capacity)| (rack, capacity)).collect();
    racks.sort_by(|a, b| b.1.total_cmp(&a.1));
    let mut unfilled: f64 = capacities.values().sum();
    let fill = |(rack, capacity): (&'a str, f64)| {
        let share = (total * capacity / unfilled).min(one_copy);
        (total, unfilled) = (total - share, unfilled - capacity);
        (rack, share / capacity)
    };
    racks.into_iter().map(fill).collect()
}
