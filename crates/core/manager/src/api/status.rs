//! The cluster's condition, as `holdfast status` shows it.
//!
//! Invariant: whenever `healthy` is false, `problems` says why.

use std::fmt;
use std::time::Duration;

use holdfast_block::{DriveId, GroupId};
use holdfast_wire::control::DriveCounters;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{
    Affected, DrainStatus, Duty, LimpStatus, MaintenanceStatus, PeerStatus, PoolInfo, VolumeUse,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Status {
    /// Every group serves with three counted copies in three racks, on drives that are up. It has
    /// no other copy, unless the balancer or a drain is making one.
    /// There may still be problems: a full drive, a lost block, a gateway, a manager or an etcd
    /// member that is down.
    pub healthy: bool,
    /// It is healthy, and nothing is being moved, founded or handed over, nor is about to be.
    pub balanced: bool,
    /// Every manager and every etcd member is ready. Only then is it safe to stop one.
    pub control_plane_whole: bool,
    /// The worst first.
    pub problems: Vec<Problem>,
    /// The `what` of each problem that only follows from a dark rack or server. That is a problem
    /// too, which sums these up.
    #[serde(default)]
    pub consequences: Vec<String>,
    /// What is going on that is no problem, in plain words.
    pub notes: Vec<String>,
    pub drains: Vec<DrainStatus>,
    pub maintenance: Vec<MaintenanceStatus>,
    pub limps: Vec<LimpStatus>,
    pub balancer_paused: bool,
    pub last_failover: Option<Failover>,
    /// The revision of the map that this was judged from.
    pub revision: u64,
    /// Whether that map is known to be the current one.
    pub map_current: bool,
    /// A drive, a gateway or a manager has shown this manager that there has been a later one.
    #[serde(default)]
    pub map_outdated: bool,
    pub groups: GroupCounts,
    /// The groups that only an operator's decision, or a missing drive's return, can restart.
    pub stalled_groups: Vec<GroupId>,
    /// Those of them that `holdfast trust-survivor` restarts. The rest need `holdfast accept-loss`.
    pub groups_with_survivor: Vec<GroupId>,
    /// The groups that an operator restarted without a drive which has since returned with newer writes.
    pub groups_with_newer_copy: Vec<GroupId>,
    /// What has lost data to `holdfast accept-loss`, and reads errors where it has not written since.
    pub damaged: Affected,
    /// The racks whose copies would not all fit into the others, were one of these lost.
    pub racks_without_spare_room: Vec<String>,
    pub volumes: usize,
    pub attached_volumes: usize,
    /// The volumes whose guests have not run since a write found no space.
    #[serde(default)]
    pub stopped_for_space: Vec<String>,
    /// They are not among `volumes`.
    pub trashed_volumes: usize,
    /// The sum of the volumes' sizes.
    pub provisioned_bytes: u64,
    /// What guests can still write before the drives are 85% full.
    pub room_bytes: u64,
    /// Their room adds up to that.
    #[serde(default)]
    pub pools: Vec<PoolInfo>,
    /// When that will be, if volumes go on growing as in the last 10 to 20 minutes.
    pub full_in_seconds: Option<u64>,
    /// The few that have grown most in that time, the fastest first.
    pub growing: Vec<VolumeUse>,
    /// Deleted volumes whose space is still being given back.
    pub purging_volumes: usize,
    /// The volumes for which a whole period of that schedule has gone by in vain.
    pub overdue_snapshots: usize,
    pub overdue_backups: usize,
    pub scrub_round: u64,
    /// The blocks that no drive which answers has. They read as errors.
    pub lost_blocks: Vec<LostBlock>,
    /// Blocks in which a scrub has found two copies to hold different writes.
    pub disputed_blocks: Vec<LostBlock>,
    /// These have damaged blocks that they cannot ask the other copies for at present. Nothing is lost.
    pub drives_awaiting_repair: Vec<DriveId>,
    pub drives: Vec<DriveStatus>,
    pub gateways: Vec<GatewayStatus>,
    pub managers: Vec<PeerStatus>,
    pub etcd_members: Vec<PeerStatus>,
    pub etcd_quota_bytes: u64,
    #[serde(default)]
    pub active_release: u8,
    /// How many running processes have each release and commit.
    #[serde(default)]
    pub builds: std::collections::BTreeMap<String, usize>,
    /// The daemons that cannot write their state.
    #[serde(default)]
    pub full_system_disks: Vec<String>,
    /// The daemons whose cluster file is unusable, or lists other managers than this manager's.
    #[serde(default)]
    pub wrong_cluster_files: Vec<String>,
}

impl Status {
    /// The drives that are in use and have not finished this round of scrubbing.
    pub fn unscrubbed(&self, round: u64) -> impl Iterator<Item = &DriveStatus> {
        self.drives
            .iter()
            .filter(move |drive| (drive.in_use || drive.groups > 0) && drive.scrubbed_round < round)
    }
}

/// A run of changes to who counts and leads, as one manager saw it. Copies that return make one too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Failover {
    pub seconds_ago: u64,
    pub changes: usize,
    /// From the first proposal's arrival until etcd had shown the last change.
    pub took_ms: u64,
    /// The same for the slowest single proposal that this manager handled.
    pub longest_wait_ms: u64,
}

impl Failover {
    /// This long without a proposal or a change ends one.
    pub const GAP: Duration = Duration::from_secs(2);
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GatewayStatus {
    pub name: String,
    /// Every one of its lanes is reporting.
    pub up: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GroupCounts {
    pub total: usize,
    pub healthy: usize,
    /// Serving, but a copy is missing, catching up or surplus.
    pub degraded: usize,
    pub not_serving: usize,
    /// The degraded ones whose third copy has no drive with room for it.
    pub short_of_room: usize,
    /// Those of any of the three that have a copy on the move.
    pub moving: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Problem {
    pub severity: Severity,
    pub what: String,
    pub remedy: String,
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.what, self.remedy)
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum Severity {
    /// Guests are stalled or getting errors.
    Critical,
    Warning,
}

/// A block that no copy could restore. Reading it gives an error until it is written again.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
pub struct LostBlock {
    pub volume: String,
    pub offset_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DriveStatus {
    /// Absent if the drive could not be opened.
    pub id: Option<String>,
    pub rack: String,
    pub server: String,
    pub slot: String,
    /// Absent until the drive has enrolled.
    #[serde(default)]
    pub pool: Option<String>,
    pub condition: DriveCondition,
    pub duty: Duty,
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    /// What it would hold if its volumes were written in full.
    pub provisioned_bytes: u64,
    pub full: bool,
    /// The groups that list it.
    pub groups: usize,
    pub leading: usize,
    /// It has a copy of some group, or writes that it took as a witness and that a group still needs.
    #[serde(default)]
    pub in_use: bool,
    pub scrubbed_round: u64,
    pub counters: DriveCounters,
    /// Absent while its server does not report it.
    #[serde(default)]
    pub tears: Option<holdfast_wire::control::Tears>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum DriveCondition {
    Up,
    Starting,
    Hung,
    Failed,
    /// Its server is not reporting it.
    Silent,
    /// Another drive is in its slot.
    Replaced,
}
