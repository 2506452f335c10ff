//! Which sets of drives can speak for the whole cluster.
//!
//! Drives count by their votes in the map's [`Electorate`]. A *read quorum* has more than half of
//! them, and a *write quorum* at least half. While the electorate is being changed, a quorum must be one
//! both before and after. docs/design/old-maps.md says what needs which.
//!
//! Invariant: a read quorum shares a drive with every quorum, of either kind. It makes no difference
//! why a drive is absent, since one that has failed or been replaced may yet work again.

use holdfast_block::DriveId;

use crate::fleet::View;
use crate::mirror::{Electorate, Voter};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Quorum {
    Read,
    Write,
}

pub struct Tally {
    present: u128,
    absent: u128,
}

/// Whether these drives are such a quorum. A map without groups has nothing to protect.
pub fn is_met(view: View, quorum: Quorum, is_present: impl Fn(DriveId) -> bool) -> bool {
    view.map.groups.is_empty() || tallies(view, is_present).all(|tally| tally.is(quorum))
}

/// In the electorate, and in the next if there is one.
pub fn tallies(view: View, is_present: impl Fn(DriveId) -> bool) -> impl Iterator<Item = Tally> {
    let electorates = [&view.map.electorate].into_iter().chain(&view.map.next_electorate);
    electorates.map(move |it| Tally::new(it, &is_present))
}

impl Tally {
    pub fn new(electorate: &Electorate, is_present: impl Fn(DriveId) -> bool) -> Self {
        let mut tally = Self { present: 0, absent: 0 };
        for Voter { drive, votes } in electorate.voters() {
            *if is_present(drive) { &mut tally.present } else { &mut tally.absent } += votes;
        }
        tally
    }

    /// Of all votes, rounded down.
    pub fn percent_present(&self) -> u128 {
        100 * self.present / (self.present + self.absent).max(1)
    }

    pub fn is(&self, quorum: Quorum) -> bool {
        match quorum {
            Quorum::Read => self.present > self.absent,
            Quorum::Write => self.present >= self.absent.max(1),
        }
    }

    pub fn is_tie(&self) -> bool {
        self.is(Quorum::Write) && !self.is(Quorum::Read)
    }
}

#[cfg(test)]
mod tests {
    use holdfast_map::{RackId, ServerId};

    use super::*;

    /// The drives whose bits are set in `present`, out of `drives`, which are racks and servers.
    fn tally(drives: &[(u64, u64)], present: usize) -> Tally {
        let drives = (0..).zip(drives).map(|(id, it)| (DriveId(id), ServerId(it.1), RackId(it.0)));
        Tally::new(&Electorate::of(drives), |drive| present >> drive.0 & 1 == 1)
    }

    #[test]
    fn half_of_a_small_cluster_can_go_on_although_it_has_fewer_drives() {
        let drives = [(1, 1), (1, 2), (2, 3), (2, 4), (3, 5), (3, 6), (3, 6), (3, 6)];
        assert!(tally(&drives, 0b00000111).is(Quorum::Write));
        assert!(tally(&drives, 0b11111000).is(Quorum::Write));
    }

    #[test]
    fn every_read_quorum_shares_a_drive_with_every_quorum_and_no_rack_is_needed() {
        let even = |racks: u64, each| (0..racks * each).map(|it| (it % racks, it)).collect();
        let uneven = vec![(0, 0), (0, 1), (0, 2), (0, 3), (0, 4), (0, 5), (1, 6), (1, 6), (2, 7)];
        for drives in [even(3, 1), even(3, 3), even(4, 1), even(5, 2), even(11, 1), uneven] {
            let sets = |quorum| -> Vec<usize> {
                (0..1 << drives.len()).filter(|&set| tally(&drives, set).is(quorum)).collect()
            };
            let (reads, writes) = (sets(Quorum::Read), sets(Quorum::Write));
            assert!(reads.len() > 3 && reads.iter().all(|read| writes.contains(read)));
            assert!(reads.iter().all(|read| writes.iter().all(|write| read & write != 0)));
            let others = drives.iter().enumerate().filter(|(_, it)| it.0 != 0);
            assert!(reads.contains(&others.map(|(place, _)| 1 << place).sum()));
        }
    }
}
