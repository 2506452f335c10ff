//! The API's smaller request bodies. Invariant: a field that is not known is refused.

use holdfast_block::VolumeId;
use holdfast_manager::api::Owners;
use holdfast_trust::Serial;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Resize {
    pub size_bytes: u64,
    /// A random number, for a size that was worked out from the present one. The request then fails if
    /// the volume has reached that size by any request but its own earlier try.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<u64>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Rename {
    /// The volume's. With it a repeat succeeds, and spares a later volume of the old name.
    pub id: VolumeId,
    pub to: String,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Undelete {
    /// If it is left out, the one that it had.
    pub name: Option<String>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Invite {
    pub gateway: Option<String>,
}

#[derive(Default, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Detach {
    pub force: bool,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewSnapshot {
    pub name: String,
    /// Up to 15 more volumes of the same project and gateway, which get snapshots of this name at the same instant.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub with: Vec<String>,
    /// For a program that will delete these snapshots again: the `owner` of each, by its volume's name. It is refused
    /// while that volume's `scheduled_with` is `null`.
    #[serde(default, skip_serializing_if = "Owners::is_empty")]
    pub owners: Owners,
    /// Random. A repeat with the same token changes nothing more.
    pub token: Option<u64>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Rollback {
    /// The snapshot's. With it, a later snapshot of that name is refused.
    pub id: Option<u64>,
    /// Give up what the volume holds now. Without this, that goes to the trash as a snapshot.
    #[serde(default)]
    pub purge: bool,
    /// Random. A repeat with the same token changes nothing more. With other arguments it is refused.
    pub token: Option<u64>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Export {
    pub gateway: Option<String>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Balancer {
    pub paused: bool,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Revoke {
    pub serials: Vec<Serial>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    pub seconds: u64,
}
