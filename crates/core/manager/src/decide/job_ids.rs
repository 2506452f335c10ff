//! Jobs' ids. Invariant: the same work always has the same id, at every manager.

use std::fmt;

use holdfast_block::{DriveId, LayerId, VolumeId};

use crate::decide::tokens::rollback_token;
use crate::mirror::{Scope, Work};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobId {
    Drain(Scope),
    Remove(Scope),
    Scrub(u64),
    Volume(VolumeId, Aim),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Aim {
    Delete,
    Rename(String),
    /// With the stamp that it leaves.
    Rollback(u64),
    Flatten,
    /// With the id of the body that it is to.
    Move(VolumeId),
    /// With its top layer.
    Snapshot(LayerId),
    Merge,
    Import,
    Erase,
}

impl Aim {
    pub fn of(work: &Work) -> Self {
        match work {
            Work::Delete { .. } => Self::Delete,
            Work::Rename { to } => Self::Rename(to.clone()),
            &Work::Rollback { ref snapshot, id, token, purge, .. } => {
                Self::Rollback(rollback_token(token, snapshot, Some(id), purge).stamp)
            }
            Work::Reattach { stamp, .. } => Self::Rollback(*stamp),
            Work::Detach => Self::Flatten,
        }
    }
}

impl JobId {
    pub fn volume(&self) -> Option<VolumeId> {
        if let Self::Volume(id, _) = self { Some(*id) } else { None }
    }

    pub fn kind(&self) -> &'static str {
        match self {
            Self::Drain(_) => "drain",
            Self::Remove(_) => "remove",
            Self::Scrub(_) => "scrub",
            Self::Volume(_, Aim::Delete) => "delete",
            Self::Volume(_, Aim::Rename(_)) => "rename",
            Self::Volume(_, Aim::Rollback(_)) => "rollback",
            Self::Volume(_, Aim::Flatten) => "flatten",
            Self::Volume(_, Aim::Snapshot(_)) => "snapshot",
            Self::Volume(_, Aim::Move(_)) => "move",
            Self::Volume(_, Aim::Merge) => "merge",
            Self::Volume(_, Aim::Import) => "import",
            Self::Volume(_, Aim::Erase) => "erase",
        }
    }

    pub fn parse(text: &str) -> Option<Self> {
        let mut parts = text.splitn(3, ':');
        let (kind, subject, detail) = (parts.next()?, parts.next()?, parts.next());
        let scope = || match (subject, detail?) {
            ("drive", id) => {
                Some(Scope::Drive(DriveId(u64::from_str_radix(id.strip_prefix('d')?, 16).ok()?)))
            }
            ("server", name) => Some(Scope::Server(name.into())),
            ("rack", name) => Some(Scope::Rack(name.into())),
            _ => None,
        };
        let aim = match (kind, detail) {
            ("drain", _) => return scope().map(Self::Drain),
            ("remove", _) => return scope().map(Self::Remove),
            ("scrub", None) => return subject.parse().ok().map(Self::Scrub),
            ("delete", None) => Aim::Delete,
            ("rename", Some(to)) => Aim::Rename(to.into()),
            ("rollback", Some(stamp)) => Aim::Rollback(u64::from_str_radix(stamp, 16).ok()?),
            ("flatten", None) => Aim::Flatten,
            ("snapshot", Some(top)) => Aim::Snapshot(LayerId(top.parse().ok()?)),
            ("move", Some(body)) => Aim::Move(body.parse().ok()?),
            ("merge", None) => Aim::Merge,
            ("import", None) => Aim::Import,
            ("erase", None) => Aim::Erase,
            _ => return None,
        };
        Some(Self::Volume(subject.parse().ok()?, aim))
    }
}

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:", self.kind())?;
        match self {
            Self::Drain(scope) | Self::Remove(scope) => {
                let place = scope.place();
                write!(f, "{}:{}", place.kind, place.name)
            }
            Self::Scrub(round) => write!(f, "{round}"),
            Self::Volume(id, Aim::Rename(to)) => write!(f, "{id}:{to}"),
            Self::Volume(id, Aim::Rollback(stamp)) => write!(f, "{id}:{stamp:x}"),
            Self::Volume(id, Aim::Snapshot(top)) => write!(f, "{id}:{}", top.0),
            Self::Volume(id, Aim::Move(body)) => write!(f, "{id}:{body}"),
            Self::Volume(id, _) => write!(f, "{id}"),
        }
    }
}
