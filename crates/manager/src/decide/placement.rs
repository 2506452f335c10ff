//! Chooses drives for new groups and for rebuilt copies.
//!
//! Invariant: it offers only drives that are up and have room, the one in the fewest groups for its
//! size first. Managers that see the same map and drives make the same choices.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::DriveId;

use super::balance::FULLEST;
use crate::api::Duty;
use crate::fleet::View;
use crate::mirror::shuffle;

/// Sizes are compared to this many binary digits. Otherwise drives of nearly one size would always
/// come in the same order, and meet the same partners.
const SIZE_DIGITS: u32 = 5;

/// Built once for a batch of choices, each of which it counts towards the next.
pub struct Placer<'a> {
    racks: BTreeMap<&'a str, BTreeSet<Candidate<'a>>>,
    drives: BTreeMap<DriveId, Candidate<'a>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Candidate<'a> {
    /// It is draining, in maintenance or nearly full, which is still better than no copy.
    is_last_resort: bool,
    density: u128,
    /// Drawn afresh at each load, so that a drive meets other partners in each of its groups.
    lot: u64,
    pub drive: DriveId,
    pub rack: &'a str,
    pub load: usize,
    size: u64,
}

impl<'a> Placer<'a> {
    pub fn new(view: View<'a>, eligible: impl Fn(DriveId) -> bool) -> Self {
        let mut placer = Self { racks: BTreeMap::new(), drives: BTreeMap::new() };
        for (&drive, record) in &view.map.drives {
            let Some(bay) = view.bay(drive).filter(|bay| !bay.full) else { continue };
            let (duty, capacity) = (view.map.duty(drive), record.capacity_blocks.max(1));
            if view.is_up(drive) && duty != Duty::Removed && eligible(drive) {
                let is_last_resort =
                    duty != Duty::InService || bay.used_blocks as f64 > capacity as f64 * FULLEST;
                let dropped = capacity.ilog2().saturating_sub(SIZE_DIGITS - 1);
                let (rack, size) = (record.rack.as_str(), capacity >> dropped << dropped);
                let blank =
                    Candidate { is_last_resort, density: 0, lot: 0, drive, rack, load: 0, size };
                placer.insert(blank, view.map.load(drive));
            }
        }
        placer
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

    pub fn take(&mut self, candidate: Candidate<'a>) {
        self.racks.entry(candidate.rack).or_default().remove(&candidate);
        self.insert(candidate, candidate.load + 1);
    }
}
