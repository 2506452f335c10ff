//! Founds groups, at first and as drives are added.
//!
//! Invariant: a new group spans three racks, and takes the next unused number, so of two managers
//! that found it at once only one succeeds.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{DriveId, GroupId};
use holdfast_map::GroupRecord;

use super::placement::{Candidate, Placer};
use crate::COPIES;
use crate::fleet::View;

/// No drive is taken past this many times its share just to partner the drives of a larger rack.
const MOST_SHARES: usize = 3;

pub struct Founder<'a> {
    view: View<'a>,
    placer: Placer<'a>,
    share: usize,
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
        let placer = Placer::new(view, |drive| !heirs.contains(&drive));
        let share = groups_per_drive.min(placer.drive_count());
        let next = view.map.groups.last_key_value().map_or(0, |(id, _)| id.0 + 1);
        Self { view, placer, share, next: GroupId(next), preferred: BTreeMap::new() }
    }

    /// Whether a drive has less than half its share, and can be given more. Rebuilds move loads
    /// by a few groups all the time, and that is no reason to begin.
    pub fn is_due(&self) -> bool {
        self.choose().is_some_and(|drives| drives[0].load * 2 < self.share)
    }

    fn choose(&self) -> Option<Vec<Candidate<'a>>> {
        let (mut racks, mut drives) = (BTreeSet::new(), Vec::new());
        for _ in 0..COPIES {
            let best = self.placer.best_outside(&racks)?;
            racks.insert(best.rack);
            drives.push(best);
        }
        let wanted = drives[0].load < self.share;
        (wanted && drives[COPIES - 1].load < self.share * MOST_SHARES).then_some(drives)
    }

    fn preferred(&mut self, drive: DriveId) -> &mut usize {
        let map = self.view.map;
        self.preferred.entry(drive).or_insert_with(|| {
            let first = |group: &GroupId| map.groups[group].members.first().map(|m| m.drive);
            map.groups_on(drive).filter(|group| first(group) == Some(drive)).count()
        })
    }
}

/// The groups that bring every drive up to its share.
impl Iterator for Founder<'_> {
    type Item = GroupRecord;

    fn next(&mut self) -> Option<GroupRecord> {
        let chosen = self.choose()?;
        chosen.iter().for_each(|&candidate| self.placer.take(candidate));
        let mut drives: Vec<_> = chosen.iter().map(|candidate| candidate.drive).collect();
        drives.sort_by_cached_key(|&drive| *self.preferred(drive));
        *self.preferred(drives[0]) += 1;
        let group = GroupRecord::found(self.next, &drives);
        self.next.0 += 1;
        Some(group)
    }
}
