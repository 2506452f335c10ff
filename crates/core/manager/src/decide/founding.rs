//! Founds groups, at first and as drives are added.
//!
//! Invariant: how many groups there are to be depends only on which drives are up, and never falls
//! as more come up. So the order and timing of their arrival leave no trace in the count. A new group
//! spans three racks, and takes the next unused number, so of two managers only one founds it.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{DriveId, GroupId};
use holdfast_map::GroupRecord;

use super::placement::{Candidate, Placer};
use crate::COPIES;
use crate::api::Duty;
use crate::fleet::View;

/// No drive is taken past this many times its share just to partner the drives of a larger rack.
const MOST_SHARES: usize = 3;

pub struct Founder<'a> {
    view: View<'a>,
    placer: Placer<'a>,
    wanted: usize,
    next: GroupId,
    /// How many groups prefer each drive as their primary.
    preferred: BTreeMap<DriveId, usize>,
}

impl<'a> Founder<'a> {
    pub fn new(view: View<'a>, groups_per_drive: usize) -> Self {
        // A replacement drive is kept for the groups of the one it replaces.
        let heirs: BTreeSet<_> = (view.map.drives.keys())
            .filter(|&&drive| view.map.load(drive) > 0)
            .filter_map(|&drive| view.bay(drive)?.drive.filter(|&heir| heir != drive))
            .collect();
        let in_service = |drive| view.map.duty(drive) == Duty::InService;
        Self {
            view,
            placer: Placer::new(view, |drive| in_service(drive) && !heirs.contains(&drive)),
            wanted: wanted(view, groups_per_drive),
            next: view.map.next_group(),
            preferred: BTreeMap::new(),
        }
    }

    pub fn is_due(&self) -> bool {
        self.choose().is_some()
    }

    fn choose(&self) -> Option<Vec<Candidate<'a>>> {
        if self.next.0 as usize >= self.wanted {
            return None;
        }
        let (mut racks, mut drives) = (BTreeSet::new(), Vec::new());
        for _ in 0..COPIES {
            let best = self.placer.best_outside(&racks)?;
            assert!(racks.insert(best.rack), "a new group would have two copies in one rack");
            drives.push(best);
        }
        Some(drives)
    }

    fn preferred(&mut self, drive: DriveId) -> &mut usize {
        let map = self.view.map;
        self.preferred.entry(drive).or_insert_with(|| {
            let first = |group: &GroupId| map.groups[group].members.first().map(|m| m.drive);
            map.groups_on(drive).filter(|group| first(group) == Some(drive)).count()
        })
    }
}

fn wanted(view: View, groups_per_drive: usize) -> usize {
    let mut racks = BTreeMap::<&str, usize>::new();
    for (&drive, record) in &view.map.drives {
        if view.is_up(drive) && !view.map.is_leaving(drive) {
            *racks.entry(&record.rack).or_default() += 1;
        }
    }
    let mut sizes: Vec<_> = racks.into_values().collect();
    sizes.sort_unstable_by(|a, b| b.cmp(a));
    let drives: usize = sizes.iter().sum();
    let share = groups_per_drive.min(drives);
    // Every group has two copies outside the largest rack, and one outside the largest two.
    let bound = |largest: usize| {
        sizes.iter().skip(largest).sum::<usize>() * share * MOST_SHARES / (COPIES - largest)
    };
    (drives * share).div_ceil(COPIES).min(bound(1)).min(bound(2))
}

/// The groups that are still wanted, on the drives that have fewest for their size.
impl Iterator for Founder<'_> {
    type Item = GroupRecord;

    fn next(&mut self) -> Option<GroupRecord> {
        let chosen = self.choose()?;
        chosen.iter().for_each(|&candidate| self.placer.take(candidate));
        let mut drives: Vec<_> = chosen.iter().map(|candidate| candidate.drive).collect();
        // By the share of its groups that each leads.
        drives.sort_by_cached_key(|&drive| {
            let load = self.placer.candidate(drive).map_or(0, |candidate| candidate.load);
            (*self.preferred(drive) * COPIES).cast_signed() - load.cast_signed()
        });
        *self.preferred(drives[0]) += 1;
        let drives: Vec<_> = drives.iter().map(|&it| (it, self.view.map.rack_id(it))).collect();
        let group = GroupRecord::found(self.next, &drives);
        assert!(!self.view.map.groups.contains_key(&group.id), "a group would be founded twice");
        self.next.0 += 1;
        Some(group)
    }
}
