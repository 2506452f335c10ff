//! What a gateway needs to know of a volume.
//!
//! Invariant: a volume's groups never change, and its [`Claim`]s only rise.

use holdfast_block::{GroupId, LayerId, VolumeId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeSpec {
    pub id: VolumeId,
    pub name: String,
    /// A multiple of 4 KiB. It can only grow.
    pub size_bytes: u64,
    /// Distinct and not empty. Objects are striped over them in turn.
    pub groups: Vec<GroupId>,
    /// The layer that takes writes.
    pub layer: LayerId,
    pub cache: CacheMode,
}

impl VolumeSpec {
    /// The position in `groups` of the group that holds this object.
    pub fn stripe_of(&self, object_index: u32) -> usize {
        object_index as usize % self.groups.len()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CacheMode {
    /// A write is acknowledged once every counted copy holds it; the gateway retains it until it
    /// is durable.
    #[default]
    WriteBack,
    /// A write is acknowledged only once it is durable.
    WriteThrough,
}

/// A volume's attachment to a gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub volume: VolumeSpec,
    /// Rises with every attach.
    pub generation: u64,
    /// A detach is waiting for the gateway to make its writes durable and let go.
    pub releasing: bool,
}

/// The right to write a volume. A group obeys only the highest claim it has been shown.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Claim {
    pub generation: u64,
    /// Rises with every start of the gateway.
    pub start: u64,
}
