//! Snapshots and clones, as operators name and see them.
//!
//! Invariant: once a snapshot is [`SnapshotState::Ready`], what it holds never changes.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use holdfast_block::VolumeId;
use holdfast_map::CacheMode;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::Labels;

/// The [`SnapshotInfo::owner`] of each new snapshot that is to have one, by its volume's name.
pub type Owners = BTreeMap<String, String>;

/// Written `VOLUME@NAME`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct SnapshotName {
    pub volume: String,
    pub name: String,
}

impl FromStr for SnapshotName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parts = text.split_once('@').filter(|(a, b)| !a.is_empty() && !b.is_empty());
        let (volume, name) = parts.ok_or("write a snapshot as VOLUME@NAME")?;
        Ok(Self { volume: volume.to_owned(), name: name.to_owned() })
    }
}

impl fmt::Display for SnapshotName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.volume, self.name)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewClone {
    pub name: String,
    /// If it is left out, that of the snapshot's volume. The clone also starts with that volume's limits.
    pub cache: Option<CacheMode>,
    /// If it is left out, that of the snapshot's volume.
    pub project: Option<String>,
    /// Only an administrator may name one. With neither this nor a tier, it is that of the snapshot's volume.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pool: Option<String>,
    /// It stays in the pool of the snapshot's volume if that has this tier.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tier: Option<String>,
    #[serde(default)]
    pub labels: Labels,
    /// A protected volume can be neither deleted nor rolled back.
    #[serde(default)]
    pub protected: bool,
    /// What its guest sees, in up to 20 characters. If it is left out, the start of its name.
    pub serial: Option<String>,
    /// The name of the gateway that is expected to attach it. Volumes that name the same one are placed so that
    /// their empty flushes share messages. It is only advice, and is not recorded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hypervisor: Option<String>,
    /// Random. A repeat with the same token succeeds instead of finding the name taken. With other
    /// arguments it is refused.
    pub token: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SnapshotInfo {
    /// Never used for another snapshot.
    pub id: u64,
    pub volume: String,
    pub name: String,
    pub size_bytes: u64,
    /// What it holds that no older snapshot does. It is a part of its volume's, and `null` if that is.
    pub used_bytes: Option<u64>,
    /// The most that deleting it alone would free, once no clone reads it.
    pub freeable_bytes: Option<u64>,
    /// When it was asked for, in seconds since 1970.
    pub unix_time: u64,
    pub state: SnapshotState,
    /// Snapshots that were taken together, and hold the same instant, have the same number here.
    pub instant: Option<u64>,
    /// The program that took it for its own use, and will delete it: `schedule`, `backup.ID`, or any other that has
    /// named itself. A snapshot's name says nothing about that.
    pub owner: Option<String>,
    /// The volumes that read it. Only the first 100 are named.
    pub clones: Vec<String>,
    pub clone_count: usize,
    pub exports: Vec<ExportInfo>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum SnapshotState {
    /// It waits for the volume's gateway or for one of its groups, and can only be deleted.
    Pending,
    Ready,
    /// It was to be taken together with others, and missed their instant. It can only be deleted.
    Failed,
}

/// A gateway's read-only disk that shows a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ExportInfo {
    /// The gateway knows it as a volume with this id.
    pub id: VolumeId,
    pub gateway: String,
    pub uri: String,
    /// For vhost-user-blk, on the gateway's host.
    #[serde(default)]
    pub vhost_user_socket: String,
    /// More than one request has been given it, so whoever made it should leave it.
    #[serde(default)]
    pub shared: bool,
    pub serving: bool,
    pub clients: u32,
    /// Its connections over TCP.
    pub remote_clients: u32,
}
