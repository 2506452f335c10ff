//! Work that goes on in the managers after the request that began it. docs/operating/jobs.md explains it.
//!
//! Invariant: a job has no record of its own. Its id says what it is to bring about, and the map how far that is.

use std::ops::Not;

use holdfast_block::VolumeId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Place, Request, SnapshotName};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum JobRequest {
    /// The next that are running, in the order of their ids, at most [`super::PAGE_ITEMS`].
    List(JobListing),
    Show {
        id: String,
    },
    Cancel {
        id: String,
    },
    Begin {
        volume: String,
        job: NewJob,
    },
    /// Drains the place, and then retires it. It gives up no block.
    Remove {
        place: Place,
    },
    /// Takes the job's next step, if that is due. Managers ask this of themselves.
    Advance {
        id: String,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobListing {
    pub after: Option<String>,
    pub project: Option<String>,
}

/// The first three detach the volume beforehand, and are cancelled if a guest has it open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "kind", rename_all = "kebab-case", deny_unknown_fields)]
pub enum NewJob {
    Delete {
        /// The volume's.
        id: VolumeId,
        #[serde(default)]
        with_snapshots: bool,
        #[serde(default)]
        purge: bool,
        /// Takes it from any guest, in the same step. So a request that is refused disturbs nobody.
        #[serde(default, skip_serializing_if = "Not::not")]
        force: bool,
    },
    /// It is left detached.
    Rename {
        /// The volume's.
        id: VolumeId,
        to: String,
    },
    /// It is attached again afterwards, if it was before.
    Rollback {
        snapshot: String,
        /// The snapshot's.
        id: u64,
        /// Random. A repeat with the same token changes nothing more.
        token: u64,
        #[serde(default)]
        purge: bool,
        /// As in a delete. The volume is then left detached.
        #[serde(default, skip_serializing_if = "Not::not")]
        force: bool,
    },
    /// A clone that is detached is attached to this gateway meanwhile.
    Flatten { gateway: Option<String> },
    /// To this pool, or to one of this tier, while its guest goes on. In its own pool it moves only if that gives
    /// it more groups.
    Move { pool: Option<String>, tier: Option<String> },
}

impl NewJob {
    pub(crate) fn is_forced(&self) -> bool {
        matches!(self, Self::Delete { force: true, .. } | Self::Rollback { force: true, .. })
    }

    /// The step that it is all for. A move is no request by itself.
    pub(crate) fn main_step(&self, volume: &str) -> Option<Request> {
        let name = volume.to_owned();
        Some(match self.clone() {
            Self::Delete { id, with_snapshots, purge: true, .. } => {
                Request::Delete { name, id: Some(id), with_snapshots }
            }
            Self::Delete { id, with_snapshots, purge: false, .. } => {
                Request::MoveToTrash { name, id: Some(id), with_snapshots }
            }
            Self::Rename { id, to } => Request::Rename { name, id, to },
            Self::Rollback { snapshot, id, token, purge, .. } => {
                let snapshot = SnapshotName { volume: name, name: snapshot };
                Request::Rollback { snapshot, id: Some(id), token: Some(token), purge }
            }
            Self::Flatten { .. } => Request::Flatten { name },
            Self::Move { .. } => return None,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct JobInfo {
    /// It begins with the kind, as in `flatten:v12-0badcafe`.
    pub id: String,
    /// One of delete, drain, erase, flatten, import, merge, move, remove, rename, rollback, scrub and snapshot.
    pub kind: String,
    /// Such as `db` or `server s4`.
    pub subject: String,
    /// For a drain or a removal.
    pub place: Option<Place>,
    pub project: Option<String>,
    pub state: JobState,
    /// While it is running.
    pub waiting_for: Option<String>,
    /// While a move is copying.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copied: Option<Copied>,
    /// If the managers have cancelled it by themselves.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cancelled_because: Option<String>,
}

/// The total grows with what the guest writes meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Copied {
    pub bytes: u64,
    pub total_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum JobState {
    Running,
    /// What it was to bring about is so, or has been.
    Done,
    /// It ended without that.
    Cancelled,
    /// It is not running. It may never have begun, or the managers no longer know how it ended.
    Unknown,
}
