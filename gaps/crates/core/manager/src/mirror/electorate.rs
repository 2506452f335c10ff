//! The drives whose word counts in a [quorum](crate::decide::quorum), and how much.
//!
//! Each server has one vote, which its drives share. A rack that would have more than a third of all
//! votes is scaled down to that, so that no rack is needed however uneven the racks are.
//!
//! Invariant: a drive's votes depend on nothing but this record. It changes as a volume does, by an
//! intent that is noted and saved first. So moves and rebuilds change nobody's weight, and a rebuild
//! of the map reads the electorate from the catalogs and infers nothing.

use std::collections::BTreeMap;

use holdfast_block::DriveId;
use holdfast_map::{COPIES, RackId, ServerId};
use serde::{Deserialize, Serialize};

use crate::etcd::Revision;

/// A server's vote has this many parts. Every number up to 16 divides it twice, so ties are exact.
const PARTS: u64 = 720_720 * 720_720;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Electorate {
    pub racks: BTreeMap<RackId, BTreeMap<ServerId, Vec<DriveId>>>,
    /// The last announcement from before this electorate had a say. Its voters may not have taken that.
    pub announcement: Revision,
    /// Whichever half of the votes includes this drive's is a majority.
    pub casting_vote: Option<DriveId>,
}

pub struct Voter {
    pub drive: DriveId,
    pub votes: u128,
}

impl Electorate {
    pub fn of(drives: impl Iterator<Item = (DriveId, ServerId, RackId)>) -> Self {
        let mut it = Self::default();
        for (drive, server, rack) in drives {
            it.racks.entry(rack).or_default().entry(server).or_default().push(drive);
        }
        it
    }

    pub fn voters(&self) -> impl Iterator<Item = Voter> {
        let most = self.most_per_rack();
        self.racks.values().flat_map(move |servers| {
            servers.values().flat_map(move |drives| {
                let of_rack = u128::from(PARTS) * servers.len().min(most) as u128;
                let votes = of_rack / servers.len() as u128 / drives.len().max(1) as u128;
                let extra = move |drive| u128::from(self.casting_vote == Some(drive));
                drives.iter().map(move |&drive| Voter { drive, votes: votes + extra(drive) })
            })
        })
    }

    /// The most whole votes that a rack can have without that being over a third of all.
    fn most_per_rack(&self) -> usize {
        let sizes = || self.racks.values().map(BTreeMap::len);
        let is_few = |&most: &usize| most * COPIES <= sizes().map(|it| it.min(most)).sum();
        (1..=sizes().max().unwrap_or(0)).rfind(is_few).unwrap_or(1)
    }
}
