//! How much each drive holds, and how much it should.
//!
//! Invariant: a move counts as finished from the moment it begins, and a drive's load is the sum of
//! its groups' sizes. So a copy that is half made, or not yet erased, provokes no second move.

use std::collections::BTreeMap;

use holdfast_block::{DriveId, GroupId};
use holdfast_map::{GroupRecord, Relocation};

use crate::api::Duty;
use crate::decide::placement::{group_sizes, levels, room_for_copies};
use crate::fleet::View;

/// A drive's data may differ from its target by the larger of these shares: of that target, and of
/// its capacity.
const DATA_TOLERANCE: (f64, f64) = (0.05, 0.01);
/// Its groups may differ by this share of the target, and always by less than one.
const GROUP_TOLERANCE: f64 = 0.1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Measure {
    Blocks,
    /// They stand for the data to come, since new volumes fill groups evenly.
    Groups,
}

/// One drive that is up and in service.
#[derive(Clone, Copy)]
pub struct Pan<'a> {
    pub drive: DriveId,
    pub rack: &'a str,
    pub capacity: f64,
    /// Both by [`Measure`].
    held: [f64; 2],
    target: [f64; 2],
    /// What moves may still bring.
    room: f64,
    /// The copies that it is pulling, for any reason.
    arriving: usize,
    /// The copies that are to come to it in groups' onward moves.
    promised: usize,
}

pub struct Scales<'a> {
    pub view: View<'a>,
    pub pans: BTreeMap<DriveId, Pan<'a>>,
    pub mean_size: f64,
    sizes: Vec<f64>,
    /// The copies that are being pulled from each primary.
    supplying: BTreeMap<DriveId, usize>,
    moves_per_drive: usize,
}

impl Pan<'_> {
    pub fn fill(&self, measure: Measure) -> f64 {
        self.held[measure as usize] / self.capacity
    }

    /// Negative if it holds less than its target.
    pub fn excess(&self, measure: Measure) -> f64 {
        self.held[measure as usize] - self.target[measure as usize]
    }

    pub fn target(&self, measure: Measure) -> f64 {
        self.target[measure as usize]
    }

    pub fn is_short(&self, measure: Measure) -> bool {
        self.excess(measure) < -self.tolerance(measure)
    }

    pub fn tolerance(&self, measure: Measure) -> f64 {
        let target = self.target[measure as usize];
        match measure {
            Measure::Blocks => (target * DATA_TOLERANCE.0).max(self.capacity * DATA_TOLERANCE.1),
            Measure::Groups => (target * GROUP_TOLERANCE).max(0.99),
        }
    }

    /// How bad it would be with so many blocks more. It is 0 within the tolerance.
    pub fn strain(&self, added_blocks: f64) -> f64 {
        let off_by = (self.excess(Measure::Blocks) + added_blocks).abs();
        (off_by - self.tolerance(Measure::Blocks)).max(0.0).powi(2) / self.capacity
    }

    pub fn has_room_for(&self, blocks: f64) -> bool {
        blocks <= self.room
    }

    fn add(&mut self, blocks: f64, groups: f64) {
        self.held = [self.held[0] + blocks, self.held[1] + groups];
    }
}

impl<'a> Scales<'a> {
    pub fn new(view: View<'a>, moves_per_drive: usize) -> Self {
        let sizes = group_sizes(view);
        let one_copy = [sizes.iter().sum(), view.group_count() as f64];
        let mut scales = Self {
            view,
            pans: view.drives().filter_map(|(id, _)| Some((id, pan(view, &sizes, id)?))).collect(),
            mean_size: one_copy[0] / one_copy[1].max(1.0),
            sizes,
            supplying: BTreeMap::new(),
            moves_per_drive,
        };
        let mut total = [0.0; 2];
        for group in view.groups() {
            let (size, copies) = (scales.size(group.id), scales.weigh(group) as f64);
            total = [total[0] + size * copies, total[1] + copies];
        }
        let mut capacities = BTreeMap::new();
        for pan in scales.pans.values() {
            *capacities.entry(pan.rack).or_default() += pan.capacity;
        }
        let levels = [0, 1].map(|measure| levels(&capacities, total[measure], one_copy[measure]));
        for pan in scales.pans.values_mut() {
            pan.target = levels.each_ref().map(|levels| levels[pan.rack] * pan.capacity);
        }
        scales
    }

    /// Puts the group on its drives' pans, and says how many of its copies the pans must share.
    fn weigh(&mut self, group: &GroupRecord) -> usize {
        let (size, mut copies) = (self.size(group.id), 0);
        for member in &group.members {
            if group.moving.is_some_and(|moving| moving.from == member.drive) {
                continue;
            }
            let Some(pan) = self.pans.get_mut(&member.drive) else {
                copies += usize::from(self.view.map.is_leaving(member.drive));
                continue;
            };
            pan.add(size, 1.0);
            copies += 1;
            if member.counted_since.is_none() {
                pan.arriving += 1;
                *self.supplying.entry(group.primary).or_default() += 1;
            }
        }
        group.onward.iter().for_each(|&step| self.count_promise(group, step));
        copies
    }

    pub fn size(&self, group: GroupId) -> f64 {
        self.sizes[group.0 as usize]
    }

    /// A drive that keeps overruled writes of a group would never make a new copy of it.
    pub fn would_join(&self, group: GroupId, drive: DriveId) -> bool {
        !self.view.is_left_alone(group, drive)
    }

    pub fn can_take_more(&self, pan: &Pan) -> bool {
        pan.arriving < self.moves_per_drive
    }

    pub fn can_be_promised_more(&self, pan: &Pan) -> bool {
        pan.arriving + pan.promised < self.moves_per_drive
    }

    pub fn can_supply_more(&self, primary: DriveId) -> bool {
        self.supplying.get(&primary).is_none_or(|&copies| copies < self.moves_per_drive)
    }

    /// A move has been decided on.
    pub fn count_promise(&mut self, group: &GroupRecord, Relocation { from, to }: Relocation) {
        let size = self.size(group.id);
        self.pans.entry(from).and_modify(|pan| pan.add(-size, -1.0));
        self.pans.entry(to).and_modify(|pan| {
            pan.add(size, 1.0);
            (pan.promised, pan.room) = (pan.promised + 1, pan.room - size);
        });
    }

    /// A move that was promised begins.
    pub fn count_start(&mut self, group: &GroupRecord, to: DriveId) {
        self.pans.entry(to).and_modify(|pan| {
            (pan.arriving, pan.promised) = (pan.arriving + 1, pan.promised - 1);
        });
        *self.supplying.entry(group.primary).or_default() += 1;
    }
}

fn pan<'a>(view: View<'a>, sizes: &[f64], drive: DriveId) -> Option<Pan<'a>> {
    let bay = view.bay(drive).filter(|_| view.is_up(drive))?;
    let record = &view.map.drives[&drive];
    let capacity = record.capacity_blocks.max(1) as f64;
    (view.map.duty(drive) == Duty::InService).then_some(Pan {
        drive,
        rack: &record.rack,
        capacity,
        held: [0.0; 2],
        target: [0.0; 2],
        room: room_for_copies(view, sizes, drive, bay),
        arriving: 0,
        promised: 0,
    })
}

/// Whether a group is calm enough to be given work that can wait.
pub fn is_calm(view: View, group: &GroupRecord) -> bool {
    group.moving.is_none()
        && group.members.len() == crate::COPIES
        && group.excused.is_empty()
        && group.members.iter().all(|member| view.is_up(member.drive))
        && view.is_serving(group)
}
