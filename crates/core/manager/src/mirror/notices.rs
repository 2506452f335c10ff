//! What operators have said about drives, servers and racks, and what managers have found.
//!
//! Invariant: it is all one record, so each notice is judged against all the others in one swap.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_block::{DriveId, VolumeId};
use holdfast_format::Since;
use holdfast_map::GroupRecord;
use serde::{Deserialize, Serialize};

use super::{Limp, Limper, Mirror};
use crate::api::{Duty, Place, PlaceKind};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notices {
    pub draining: BTreeSet<Scope>,
    /// Dead drives that an operator has drained although their copies have nowhere to go. Merges no longer
    /// wait for them. Each is struck out if it returns.
    pub drained_while_away: BTreeSet<DriveId>,
    pub maintenance: BTreeMap<Scope, Window>,
    /// By id, so that a server's or a rack's name can be used again.
    pub removed: BTreeSet<DriveId>,
    /// Silent drives that an operator has said not to wait for. Each is struck out when it returns.
    pub given_up: BTreeSet<DriveId>,
    /// Drives that a rebuild of the map went on without while in doubt, and that no later one has heard.
    pub unsurveyed: BTreeSet<DriveId>,
    /// Where the last rebuild had volumes' ids go on from.
    pub last_rebuilt_volume: VolumeId,
    /// Above every config that a rebuild in doubt can have missed. A group skips to it before it goes on.
    pub first_unused_config: u32,
    pub balancer_paused: bool,
    pub limps: BTreeMap<Limper, Limp>,
    /// Those of `draining` that are to be removed once they are empty.
    pub removing: Since<2, BTreeSet<Scope>>,
}

/// A server or rack includes drives that join it later.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Scope {
    Drive(DriveId),
    Server(String),
    Rack(String),
}

/// Each manager counts the time from when it first sees the token, so no clocks need agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    pub token: u64,
    pub length: Duration,
}

impl Scope {
    pub fn place(&self) -> Place {
        match self {
            Self::Drive(id) => Place { kind: PlaceKind::Drive, name: id.to_string() },
            Self::Server(name) => Place { kind: PlaceKind::Server, name: name.clone() },
            Self::Rack(name) => Place { kind: PlaceKind::Rack, name: name.clone() },
        }
    }
}

impl Mirror {
    pub fn covers(&self, scope: &Scope, drive: DriveId) -> bool {
        match scope {
            Scope::Drive(id) => *id == drive,
            Scope::Server(name) => self.drives.get(&drive).is_some_and(|it| it.server == *name),
            Scope::Rack(name) => self.rack(drive) == name,
        }
    }

    pub fn drives_in<'a>(&'a self, scope: &'a Scope) -> impl Iterator<Item = DriveId> + 'a {
        self.drives.keys().copied().filter(|&drive| self.covers(scope, drive))
    }

    pub fn is_unsurveyed(&self, drive: DriveId) -> bool {
        self.notices.unsurveyed.contains(&drive) && !self.notices.removed.contains(&drive)
    }

    /// The same record, in a config that no lost map has given another meaning.
    pub fn skip_missed_configs(&self, group: GroupRecord) -> GroupRecord {
        GroupRecord { config: group.config.max(self.notices.first_unused_config), ..group }
    }

    /// The highest id that a volume can have which only such drives know of.
    pub(super) fn last_unsurveyed_volume(&self) -> Option<VolumeId> {
        self.awaits_unsurveyed_drives().then_some(self.notices.last_rebuilt_volume)
    }

    pub fn awaits_unsurveyed_drives(&self) -> bool {
        !self.notices.unsurveyed.is_subset(&self.notices.removed)
    }

    pub fn is_in_maintenance(&self, drive: DriveId) -> bool {
        self.notices.maintenance.keys().any(|scope| self.covers(scope, drive))
    }

    pub fn is_leaving(&self, drive: DriveId) -> bool {
        self.notices.removed.contains(&drive)
            || self.is_in_a_deleted_pool(drive)
            || self.notices.draining.iter().any(|scope| self.covers(scope, drive))
    }

    pub fn duty(&self, drive: DriveId) -> Duty {
        if self.notices.removed.contains(&drive) {
            Duty::Removed
        } else if self.is_leaving(drive) {
            // Maintenance says to wait for it, but a drain says that it is not coming back.
            Duty::Draining
        } else if self.is_in_maintenance(drive) {
            Duty::Maintenance
        } else if self.is_limping(drive) {
            Duty::Limping
        } else {
            Duty::InService
        }
    }
}
