//! Choosing among volumes, and changing what one is to its owner.
//!
//! Invariant: what a request leaves out neither narrows a listing nor changes a volume.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use holdfast_block::VolumeId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::limits::named;
use super::{Schedule, VolumeState};

/// A volume must meet every condition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub after: Option<String>,
    /// No more than [`super::PAGE_ITEMS`] are given, whatever this says.
    pub limit: Option<NonZeroUsize>,
    pub project: Option<String>,
    /// A part of its name, or its whole id.
    pub search: Option<String>,
    pub state: Option<VolumeState>,
    /// Of any of its attachments.
    pub gateway: Option<String>,
    /// Each is `KEY=VALUE`, or `KEY` for any value.
    #[serde(skip)]
    pub labels: Vec<String>,
}

/// What is left out stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct VolumeSettings {
    /// `null` ends a schedule.
    #[serde(deserialize_with = "named", skip_serializing_if = "Option::is_none")]
    pub snapshot_schedule: Option<Option<Schedule>>,
    #[serde(deserialize_with = "named", skip_serializing_if = "Option::is_none")]
    pub backup_schedule: Option<Option<Schedule>>,
    /// Up to 15 more volumes of its project, for which the schedules above are set or ended too. A schedule takes all
    /// its volumes at one instant, and a change of it must name them all.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub scheduled_with: Vec<String>,
    /// For whatever makes the scheduled backups: the `unix_time` of the snapshot that it has copied.
    pub backed_up_at: Option<u64>,
    /// Adds that to its `backup_folders`, unless those are `null`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub backup_folder: Option<u32>,
    /// Moves it there, with its snapshots.
    pub project: Option<String>,
    /// `null` removes one. Those that are not named stay.
    pub labels: BTreeMap<String, Option<String>>,
    /// A protected volume can be neither deleted nor rolled back.
    pub protected: Option<bool>,
    /// It can be changed only while the volume is detached.
    pub serial: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VolumeUse {
    pub id: VolumeId,
    pub name: String,
    pub project: String,
    pub used_bytes: u64,
    /// By which that has grown in the last 10 to 20 minutes.
    pub bytes_per_second: u64,
}
