//! Who runs what, as `holdfast upgrade status` shows it.
//!
//! Invariant: the upgrade can be finished exactly if `newest_release` is not active and `awaited` is empty.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UpgradeStatus {
    /// A build that cannot speak it is refused.
    pub active_release: u8,
    /// Of any process that is running.
    pub newest_release: u8,
    /// The processes that are not known to be running that one.
    pub awaited: Vec<String>,
    pub processes: Vec<ProcessBuild>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ProcessBuild {
    /// `manager`, `server` or `gateway`.
    pub role: String,
    pub name: String,
    /// If not, its release and commit are those that it was last seen with.
    pub up: bool,
    /// It cannot speak the active release.
    pub refused: bool,
    pub release: Option<u8>,
    pub commit: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct FinishUpgrade {
    /// The one to make active. Naming it keeps a late repeat from finishing the next upgrade.
    pub release: u8,
}
