//! A volume's attachments, as operators and platforms see them.
//!
//! Invariant: ids are text here, as `holdfast volume show` prints them.

use holdfast_map::CacheMode;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Attach {
    /// May be left out if the cluster has only one.
    pub gateway: Option<String>,
    /// Take the volume from another gateway, whose unflushed writes are lost.
    pub force: bool,
    /// Changes the volume's cache mode.
    pub cache: Option<CacheMode>,
    /// Names the guest. The volume is then in use until this attachment is released, and clients must give
    /// the attachment's own URI. The same name on another gateway begins a migration.
    pub holder: Option<String>,
    /// Begins a migration from the attachment with this id, where the guest is now. If the last migration
    /// is still open, that settles it.
    pub from: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AttachmentInfo {
    /// No other attachment ever has it.
    pub id: String,
    pub volume: String,
    pub gateway: String,
    /// The guest's name, if it was given one.
    pub holder: Option<String>,
    pub state: AttachmentState,
    /// For NBD, on the gateway's host.
    pub uri: String,
    /// For vhost-user-blk, on the gateway's host.
    #[serde(default)]
    pub vhost_user_socket: String,
    /// The attachment from which its guest is to migrate, if that was said.
    pub from: Option<String>,
    /// Its gateway has reported it, so guests can connect.
    pub ready: bool,
    /// Its gateway has reported the volume's attachments as they are now.
    pub current: bool,
    /// The volume's, if this attachment has it.
    pub generation: Option<u64>,
    #[serde(rename = "use", default)]
    pub usage: Use,
    /// 0 also while its gateway is silent.
    pub clients: u32,
    /// It has a client over TCP, or one has left without a goodbye.
    pub has_remote_clients: bool,
    /// Its connections over TCP that are open now.
    #[serde(default)]
    pub remote_clients: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum AttachmentState {
    /// It has sockets, and no client has used them. It lapses after ten minutes.
    Offered,
    /// It is to have the volume next, as a migration's destination is.
    Incoming,
    /// It has the volume.
    Active,
    /// It has the volume, and is saving its last writes for a detach or a release.
    Releasing,
    /// It has ended, but its gateway has yet to say that no guest of it is running.
    Deposed,
}

/// Whether a client has it open.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum Use {
    Idle,
    /// A gateway that may have one has not reported.
    #[default]
    Unknown,
    InUse,
}

impl Use {
    /// It reads only what every release's managers say.
    pub fn of(attachments: &[AttachmentInfo]) -> Self {
        let of_one = |it: &AttachmentInfo| match it.clients {
            1.. => Self::InUse,
            // An offer serves no request until the managers have made it the successor.
            0 if it.ready || it.state == AttachmentState::Offered => Self::Idle,
            0 => Self::Unknown,
        };
        attachments.iter().map(of_one).max().unwrap_or(Self::Idle)
    }
}

/// As in [`AttachmentInfo`], for each gateway but the volume's own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VisitorInfo {
    pub gateway: String,
    pub uri: String,
    /// Always true.
    pub invited: bool,
    /// Guests can connect.
    pub ready: bool,
    pub clients: u32,
    /// It is waiting for the volume's gateway to hand the volume over.
    pub awaits_handover: bool,
    /// A client of it has been turned down, because another host's guest has the volume.
    pub was_refused: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GatewayInfo {
    pub name: String,
    /// Every one of its lanes is reporting.
    pub up: bool,
    /// How many volumes it holds.
    pub volumes: usize,
    /// Its other attachments, which are incoming or offered.
    pub incoming: usize,
    pub exports: usize,
    pub deposed: usize,
    /// How many of those are of a volume that is `fencing`.
    #[serde(default)]
    pub fencing: usize,
}
