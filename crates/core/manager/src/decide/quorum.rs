//! Which sets of drives can speak for the whole cluster.
//!
//! There are two sizes. An *announcement* needs the smaller, a write quorum. Confirming a map, or
//! rebuilding one, needs the larger, a read quorum. Drives count by the copies that they hold. No rack
//! holds more than a third of those, so a dark rack and some dead drives beside it hold up neither.
//!
//! Invariant: the two always share a drive, because a write quorum is defined as a set without which
//! the other drives are no read quorum. Only drives that are gone for good can break that.

use std::collections::BTreeMap;

use holdfast_block::DriveId;
use holdfast_map::RackId;

use crate::fleet::View;

/// Beside one dark rack, a read quorum may lack one in this many of all copies. That leaves room for
/// the drives that die in a power cut, and for a second dark rack among fifteen.
const FEW: usize = 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    /// It is one of the set in question.
    Present,
    Absent,
    /// It has failed or been replaced, or an operator has given it up.
    Gone,
}

#[derive(Default)]
pub struct Tally {
    present: Share,
    absent: Share,
    gone: Share,
}

/// Some drives, by rack.
#[derive(Clone, Default)]
struct Share(BTreeMap<RackId, Count>);

#[derive(Clone, Copy, Default)]
struct Count {
    drives: usize,
    copies: usize,
}

/// Whether these drives are a write quorum. New groups change who is one, and other drives may not
/// have heard of them. So until their founding has been noted, which comes before they first
/// serve, the drives must be one both with those groups and without.
pub fn can_announce(view: View, is_present: impl Fn(DriveId) -> bool) -> bool {
    let formerly = || Tally::weighing(view, &is_present, |drive| view.map.former_load(drive));
    Tally::of(view, &is_present).is_write_quorum()
        && (!view.map.has_new_groups() || formerly().is_write_quorum())
}

impl Tally {
    /// Of the drives in the map.
    pub fn of(view: View, is_present: impl Fn(DriveId) -> bool) -> Self {
        Self::weighing(view, is_present, |drive| view.map.load(drive))
    }

    fn weighing(
        view: View,
        is_present: impl Fn(DriveId) -> bool,
        copies: impl Fn(DriveId) -> usize,
    ) -> Self {
        let mut tally = Self::default();
        for &drive in view.map.drives.keys() {
            let presence = match is_present(drive) {
                true => Presence::Present,
                false if view.is_gone(drive) => Presence::Gone,
                false => Presence::Absent,
            };
            tally.add(presence, view.map.rack_id(drive), copies(drive));
        }
        tally
    }

    /// Counts one drive.
    pub fn add(&mut self, presence: Presence, rack: RackId, copies: usize) {
        let share = match presence {
            Presence::Present => &mut self.present,
            Presence::Absent => &mut self.absent,
            Presence::Gone => &mut self.gone,
        };
        if copies > 0 {
            share.add(rack, Count { drives: 1, copies });
        }
    }

    pub fn present_copies(&self) -> usize {
        self.present.total().copies
    }

    pub fn absent_copies(&self) -> usize {
        self.absent.total().copies
    }

    pub fn is_read_quorum(&self) -> bool {
        is_read_quorum(&self.present, &self.absent, &self.gone)
    }

    fn is_write_quorum(&self) -> bool {
        // One rack serves no group by itself, whatever map it is given.
        self.absent.0.len() <= 1 || !is_read_quorum(&self.absent, &self.present, &self.gone)
    }
}

fn is_read_quorum(present: &Share, absent: &Share, gone: &Share) -> bool {
    let mut lacking = absent.clone();
    gone.0.iter().for_each(|(&rack, &count)| lacking.add(rack, count));
    let (here, away) = (present.total().copies, lacking.total().copies);
    // Waiting brings back no drive that is gone, so those hold things up only beside absent ones.
    let is_only_a_rack_absent = absent.0.len() <= 1 && here >= absent.total().copies;
    is_only_a_rack_absent || (here > away && lacking.is_a_rack_and_a_few(present.total()))
}

impl Share {
    fn add(&mut self, rack: RackId, Count { drives, copies }: Count) {
        let count = self.0.entry(rack).or_default();
        count.drives += drives;
        count.copies += copies;
    }

    fn total(&self) -> Count {
        let sum = |part: fn(&Count) -> usize| self.0.values().map(part).sum();
        Count { drives: sum(|it| it.drives), copies: sum(|it| it.copies) }
    }

    /// Whether, apart from one rack, it holds few of the copies that it and the `others` have. In a
    /// small cluster one drive is more than that. It still counts as few if the others are most drives,
    /// so that either half of such a cluster can go on without the other.
    fn is_a_rack_and_a_few(&self, others: Count) -> bool {
        let Count { drives, copies } = self.total();
        self.0.values().any(|rack| {
            (copies - rack.copies) * FEW <= copies + others.copies
                || (drives - rack.drives <= 1 && drives < others.drives)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The drives whose bits are set in `present`, out of `drives`, which are racks and copies.
    fn tally(drives: &[(u64, usize)], present: usize) -> Tally {
        let mut tally = Tally::default();
        for (place, &(rack, copies)) in drives.iter().enumerate() {
            let is_present = present >> place & 1 == 1;
            let presence = if is_present { Presence::Present } else { Presence::Absent };
            tally.add(presence, RackId(rack), copies);
        }
        tally
    }

    #[test]
    fn half_of_a_small_cluster_can_go_on_although_it_has_fewer_copies() {
        let drives = [(1, 6), (1, 7), (3, 7), (3, 7), (2, 4), (2, 10)];
        assert!(tally(&drives, 0b000111).is_write_quorum());
        assert!(tally(&drives, 0b111000).is_write_quorum());
    }

    #[test]
    fn every_read_quorum_shares_a_drive_with_every_write_quorum() {
        let even = |racks: u64, each| (0..racks * each).map(|it| (it % racks, 6)).collect();
        let uneven = vec![(0, 9), (0, 1), (0, 2), (1, 12), (2, 3), (2, 3), (3, 1), (3, 4), (4, 1)];
        for drives in [even(3, 1), even(3, 3), even(4, 1), even(5, 2), even(11, 1), uneven] {
            let sets = |is: fn(&Tally) -> bool| -> Vec<usize> {
                (0..1 << drives.len()).filter(|&set| is(&tally(&drives, set))).collect()
            };
            let (reads, writes) = (sets(Tally::is_read_quorum), sets(Tally::is_write_quorum));
            assert!(reads.len() > 3 && reads.iter().all(|read| writes.contains(read)));
            assert!(reads.iter().all(|read| writes.iter().all(|write| read & write != 0)));
        }
    }
}
