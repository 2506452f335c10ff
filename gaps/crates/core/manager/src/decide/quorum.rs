//! Which sets of drives can speak for the whole cluster.
//!
//! Drives count by their votes in the map's [`Electorate`]. A *read quorum* has more than half of
//! them, and a *write quorum* at least half. While the electorate is being changed, a quorum must be one
//! both before and after. docs/design/old-maps.md says what needs which.
//!
//! Invariant: a read quorum shares a drive with every quorum, of either kind. It makes no difference
//! why a drive is absent, since one that has failed or been replaced may yet work again.

use std::collections::BTreeMap;

use holdfast_block::DriveId;
use rustc_hash::FxHashMap;

use crate::etcd::Revision;
use crate::fleet::View;
use crate::mirror::{Electorate, Mirror, Voter};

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
    electorates(view.map).map(move |it| Tally::new(it, &is_present))
}

/// A quorum must be one in each of these.
pub fn electorates(map: &Mirror) -> impl Iterator<Item = &Electorate> {
    [&map.electorate].into_iter().chain(&map.next_electorate)
}

/// An electorate's votes, by the newest revision that each drive has noted.
pub struct Ladder {
    votes: FxHashMap<DriveId, u128>,
    all: u128,
    rungs: BTreeMap<Revision, u128>,
}

impl Ladder {
    pub fn new(electorate: &Electorate, noted: impl Fn(DriveId) -> Revision) -> Self {
        let mut ladder = Self { votes: FxHashMap::default(), all: 0, rungs: BTreeMap::new() };
        for Voter { drive, votes } in electorate.voters() {
            *ladder.votes.entry(drive).or_default() += votes;
            *ladder.rungs.entry(noted(drive)).or_default() += votes;
            ladder.all += votes;
        }
        ladder
    }

    pub fn climb(&mut self, drive: DriveId, from: Revision, to: Revision) {
        let Some(&votes) = self.votes.get(&drive) else { return };
        let left = self.rungs.remove(&from).unwrap_or(0) - votes;
        self.rungs.extend((left > 0).then_some((from, left)));
        *self.rungs.entry(to).or_default() += votes;
    }

    /// The newest revision that such a quorum has noted, or 0.
    pub fn newest(&self, quorum: Quorum) -> Revision {
        let mut present = 0;
        let is_enough = |&(_, votes): &(&Revision, &u128)| {
            present += votes;
            Tally { present, absent: self.all - present }.is(quorum)
        };
        self.rungs.iter().rev().find(is_enough).map_or(0, |(&revision, _)| revision)
    }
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
    fn a_ladder_agrees_with_a_count_of_every_vote() {
        let drives = (0..23).map(|id| (DriveId(id), ServerId(id % 8), RackId(id % 8 % 3)));
        let electorate = Electorate::of(drives);
        let (mut ladder, mut noted) = (Ladder::new(&electorate, |_| 0), [0; 25]);
        for step in 0..2000 {
            let drive = crate::mirror::shuffle(step, 0) as usize % noted.len();
            let before = noted[drive];
            noted[drive] += crate::mirror::shuffle(step, 1) % 4;
            ladder.climb(DriveId(drive as u64), before, noted[drive]);
            for quorum in [Quorum::Read, Quorum::Write] {
                let has = |at| Tally::new(&electorate, |it| noted[it.0 as usize] >= at).is(quorum);
                assert!(has(ladder.newest(quorum)) && !has(ladder.newest(quorum) + 1));
            }
        }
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
