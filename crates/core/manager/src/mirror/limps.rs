//! The drives, servers and paths that managers have found to be limping.
//!
//! Invariant: they are listed in the one record of notices, so the limit on how many may be out
//! holds whichever managers add to the list.

use std::time::Duration;

use holdfast_block::DriveId;
use holdfast_format::Since;
use holdfast_map::{GroupRecord, RackId, ServerId};
use serde::{Deserialize, Serialize};

use super::Mirror;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Limper {
    Drive(DriveId),
    /// Its process, or its link to all others.
    Server(ServerId),
    /// The network between one rack and one server, each of which is sound towards the rest.
    Path {
        server: ServerId,
        from: RackId,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limp {
    /// As it was when the notice was given.
    pub evidence: Evidence,
    /// How often it has lately come back and limped again.
    pub relapses: u32,
}

/// The share of its writes that it made durable at least `late_by` after all the other copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    pub late_by: Duration,
    pub per_mille: u16,
    pub peers_per_mille: u16,
    /// If it flaps instead: how often it has lately been dropped.
    pub drops: Since<2, u8>,
}

impl Evidence {
    /// A drop is as grave as one write in 250 that is 64 ms late.
    const GRAVITY_OF_A_DROP: Duration = Duration::from_millis(256);

    /// Rises with how often writes are late, and by how much.
    pub fn gravity(self) -> Duration {
        self.late_by * self.per_mille.into() + Self::GRAVITY_OF_A_DROP * (*self.drops).into()
    }
}

impl Limper {
    /// Whether the lateness of `other` may be only a symptom of this one's.
    pub fn explains(self, map: &Mirror, other: Self) -> bool {
        match (self, other) {
            (Self::Server(own), Self::Path { server, .. }) => own == server,
            (_, Self::Drive(drive)) => map.limpers_over(drive).any(|it| it == self),
            _ => self == other,
        }
    }
}

impl Mirror {
    /// `SERVER:SLOT`, or else the id of a drive that has gone.
    pub fn place_of(&self, drive: DriveId) -> String {
        let place = self.drives.get(&drive).map(|it| format!("{}:{}", it.server, it.slot));
        place.unwrap_or(drive.to_string())
    }

    /// The drives that are out if this is. A path takes none out.
    pub fn drives_of(&self, limper: Limper) -> impl Iterator<Item = DriveId> + '_ {
        let (own, server) = match limper {
            Limper::Drive(drive) => (Some(drive), None),
            Limper::Server(server) => (None, Some(server)),
            Limper::Path { .. } => (None, None),
        };
        let in_server = server.into_iter().flat_map(|server| self.placements.drives_of(server));
        own.into_iter().chain(in_server.copied())
    }

    /// The drive itself and its server, whether they limp or not.
    pub fn limpers_over(&self, drive: DriveId) -> impl Iterator<Item = Limper> + use<> {
        let server = self.server_of(drive).map(Limper::Server);
        server.into_iter().chain([Limper::Drive(drive)])
    }

    /// Whether some notice may bear on the groups of the drive.
    pub fn is_noted(&self, drive: DriveId) -> bool {
        self.is_in_maintenance(drive) || self.is_limping(drive) || self.ends_a_slow_path(drive)
    }

    pub fn is_limping(&self, drive: DriveId) -> bool {
        let limps = &self.notices.limps;
        !limps.is_empty() && self.limpers_over(drive).any(|limper| limps.contains_key(&limper))
    }

    pub fn ends_a_slow_path(&self, drive: DriveId) -> bool {
        self.server_of(drive).is_some_and(|server| {
            let path = |rack| Limper::Path { server, from: RackId(rack) };
            self.notices.limps.range(path(0)..=path(u64::MAX)).next().is_some()
        })
    }

    /// Whether the group's writes would take a slow path, if this member were its primary.
    pub fn leads_over_a_slow_path(&self, group: &GroupRecord, primary: DriveId) -> bool {
        let is_slow = |a, b| {
            let path =
                self.server_of(b).map(|server| Limper::Path { server, from: self.rack_id(a) });
            path.is_some_and(|path| self.notices.limps.contains_key(&path))
        };
        group.members.iter().any(|it| is_slow(primary, it.drive) || is_slow(it.drive, primary))
    }

    /// Whether they would cross between two racks that a slow path joins. The path is known to be slow
    /// only to the servers that it has lately been used for, so the others are better not tried.
    pub fn leads_beside_a_slow_path(&self, group: &GroupRecord, primary: DriveId) -> bool {
        let is_slow = |a, b| {
            self.notices.limps.keys().any(|&limper| match limper {
                Limper::Path { server, from } if from == self.rack_id(a) => self
                    .drives_of(Limper::Server(server))
                    .next()
                    .is_some_and(|it| self.rack(it) == self.rack(b)),
                _ => false,
            })
        };
        group.members.iter().any(|it| is_slow(primary, it.drive) || is_slow(it.drive, primary))
    }

    pub fn server_of(&self, drive: DriveId) -> Option<ServerId> {
        self.drives.get(&drive).map(|record| record.shard.server)
    }
}
