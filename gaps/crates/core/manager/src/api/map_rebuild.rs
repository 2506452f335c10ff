//! Rebuilding the map from the drives.
//!
//! Invariant: one manager does it all, and keeps its progress only in memory. If that manager stops,
//! the caller begins again with any other.

use holdfast_block::DriveId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RebuildMap {
    /// Replace what etcd holds. Without this the drives are only surveyed.
    pub apply: bool,
    /// Go on even though [`Findings::doubts`] is not empty.
    pub accept_missing: bool,
    /// The [`Findings::digest`] of the survey whose doubts are accepted. Any other doubts are not, so
    /// a request that is repeated late does no harm.
    pub agreed: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct MapRebuild {
    pub state: MapRebuildState,
    /// How far it has got, or why it has stopped.
    pub detail: String,
    /// Given once the survey has finished.
    pub findings: Option<Findings>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum MapRebuildState {
    /// This manager has not been asked for one since it started.
    NotBegun,
    Surveying,
    /// Nothing has been changed. Ask again with `apply` to go on.
    Surveyed,
    Writing,
    Done,
    /// etcd holds a map that the drives have confirmed.
    NotNeeded,
    /// Nothing has been changed.
    Refused,
    /// It began to write, and could not finish. Managers refuse the map until one does.
    Interrupted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Findings {
    pub drives: usize,
    /// Members of some group that did not answer.
    pub absent_drives: usize,
    pub groups: usize,
    pub volumes: usize,
    pub snapshots: usize,
    pub clones: usize,
    pub unfinished_deletes: usize,
    pub gateways: usize,
    pub revoked_credentials: usize,
    /// By name, up to a hundred.
    pub first_volumes: Vec<FoundVolume>,
    /// Absent drives whose return would settle the doubts.
    pub needed_drives: Vec<NeededDrive>,
    /// Why the map that was found may not be the latest.
    pub doubts: Vec<String>,
    /// What was found but cannot be put back as it was.
    pub unrecoverable: Vec<String>,
    /// Differs between surveys that found other drives or other doubts, or have a rebuild between them.
    pub digest: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct FoundVolume {
    pub name: String,
    pub size_bytes: u64,
    pub snapshots: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct NeededDrive {
    pub drive: DriveId,
    pub rack: String,
    pub server: String,
    pub slot: String,
    pub address: String,
    /// How many groups are waiting for it.
    pub groups: usize,
}
