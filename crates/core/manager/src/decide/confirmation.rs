//! Whether enough drives have vouched for the map.
//!
//! Every drive hears of a change within about a second, so almost any one of them exposes a map that
//! is older than that. Most are asked so that drives which were themselves away, or are old
//! images, cannot vouch for a map alone. Even most will not do if the silent drives could have gone
//! on by themselves. A write is saved only in two racks, so all but a few of them must be in one.
//!
//! Invariant: drives count by the copies that they hold. No rack holds more than a third of those,
//! so a dark rack and some dead drives beside it never hold up the confirmation.

use std::collections::BTreeMap;

use holdfast_block::DriveId;
use holdfast_map::KnownVersions;
use holdfast_plant::planted;
use holdfast_wire::control::DriveState;

use crate::fleet::View;

/// Beside one dark rack, silent drives may hold one in this many of all copies. That leaves room for
/// the drives that die in a power cut, and for a second dark rack among fifteen.
pub const FEW: usize = 10;

/// In copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// On drives that have seen nothing that the map lacks.
    pub confirming: usize,
    /// On drives that could answer: all but those known to have failed or been replaced.
    pub possible: usize,
    /// How many racks the drives that have not answered are in.
    pub silent_racks: usize,
    /// The silent drives are so many, in more than one rack, that they may have served without the rest.
    pub may_have_gone_on: bool,
    /// Some drive has seen a version that the mirror lacks, if only for the moment.
    pub is_disputed: bool,
}

impl Tally {
    /// `enrolling` has the versions of drives that have asked to enrol, and may not have reported.
    pub fn count(view: View, enrolling: impl Iterator<Item = (DriveId, KnownVersions)>) -> Self {
        let bays = view.reports().flat_map(|(_, report)| &report.drives);
        let open = bays.filter(|bay| !matches!(bay.state, DriveState::Failed(_)));
        let reporting = open.filter_map(|bay| Some((bay.drive?, bay.map_versions)));
        let heard: BTreeMap<_, _> = enrolling.chain(reporting).collect();
        let is_disputed =
            heard.values().flat_map(|it| it.iter()).any(|seen| !view.map.versions.contains(seen));
        let mut tally = Self { is_disputed, ..Self::default() };
        let mut silent_racks = BTreeMap::<_, Vec<usize>>::new();
        for (&drive, record) in &view.map.drives {
            let copies = view.map.load(drive);
            if heard.contains_key(&drive) {
                tally.confirming += copies;
                tally.possible += copies;
            } else if copies > 0 && !is_gone(view, drive) {
                tally.possible += copies;
                silent_racks.entry(&record.rack).or_default().push(copies);
            }
        }
        let mut racks: Vec<_> = silent_racks.into_values().collect();
        racks.sort_by_key(|drives| std::cmp::Reverse(drives.iter().sum::<usize>()));
        let elsewhere = || racks.iter().skip(1).flatten();
        let may_have_gone_on =
            elsewhere().count() > 1 && elsewhere().sum::<usize>() * FEW > tally.possible;
        Self { silent_racks: racks.len(), may_have_gone_on, ..tally }
    }

    pub fn is_enough(self) -> bool {
        if planted("map-needs-no-confirmation") {
            return true;
        }
        if planted("half-confirms-the-map") && self.confirming * 2 == self.possible {
            return !self.is_disputed;
        }
        if planted("stale-majority-confirms-the-map") && self.confirming * 2 > self.possible {
            return !self.is_disputed;
        }
        if self.may_have_gone_on {
            return false;
        }
        // One rack is half only if other drives are gone, and it cannot have saved writes by itself.
        let is_tie_harmless = self.confirming * 2 == self.possible && self.silent_racks <= 1;
        !self.is_disputed && (self.confirming * 2 > self.possible || is_tie_harmless)
    }
}

fn is_gone(view: View, drive: DriveId) -> bool {
    // It was absent when the map was rebuilt, and nothing says in which slot to look for it.
    view.map.drives.get(&drive).is_some_and(|record| record.is_stand_in())
        || view.bay(drive).is_some_and(|bay| {
            matches!(bay.state, DriveState::Failed(_))
                || bay.drive.is_some_and(|other| other != drive)
        })
}
