//! Chooses drives for new copies.
//!
//! Invariant: it offers only drives that are up and have room, the one in the fewest groups first.
//! Managers that see the same map and drives make the same choices.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::DriveId;

use crate::fleet::View;
use crate::mirror::shuffle;

/// Built once for a batch of choices, each of which it counts towards the next.
pub struct Placer<'a> {
    racks: BTreeMap<&'a str, BTreeSet<Candidate<'a>>>,
    drives: BTreeMap<DriveId, Candidate<'a>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Candidate<'a> {
    pub load: usize,
    /// Drawn afresh at each load, so that a drive meets other partners in each of its groups.
    lot: u64,
    pub drive: DriveId,
    pub rack: &'a str,
}

impl<'a> Placer<'a> {
    pub fn new(view: View<'a>, eligible: impl Fn(DriveId) -> bool) -> Self {
        let mut placer = Self { racks: BTreeMap::new(), drives: BTreeMap::new() };
        for (&drive, record) in &view.map.drives {
            if view.is_up(drive) && view.bay(drive).is_some_and(|bay| !bay.full) && eligible(drive)
            {
                placer.insert(drive, &record.rack, view.map.load(drive));
            }
        }
        placer
    }

    fn insert(&mut self, drive: DriveId, rack: &'a str, load: usize) {
        let candidate = Candidate { load, lot: shuffle(drive.0, load as u64), drive, rack };
        self.racks.entry(rack).or_default().insert(candidate);
        self.drives.insert(drive, candidate);
    }

    pub fn drive_count(&self) -> usize {
        self.drives.len()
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
        self.insert(candidate.drive, candidate.rack, candidate.load + 1);
    }
}
