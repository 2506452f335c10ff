//! Why a volume's commits were slow. Invariant: the parts of each add up to its wait.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SlowCommitInfo {
    pub seconds_ago: u64,
    pub wait_us: u64,
    /// At most this long, the volume's own limits kept its requests unread.
    pub limit_us: u64,
    /// In the gateway: for its share of a link, or behind a request that it overlaps.
    pub share_us: u64,
    /// Until one of its groups served the gateway again.
    pub failover_us: u64,
    /// On the way to the copies and back, with any wait for their servers to run.
    pub network_us: u64,
    pub drive_us: u64,
    /// `SERVER:SLOT` of the drive that it waited for longest. A project's credential is not told.
    pub drive: Option<String>,
}
