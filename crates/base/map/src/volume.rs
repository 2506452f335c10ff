//! What a gateway needs to know of a volume.
//!
//! Invariant: a volume's groups change only with its [body](crate::Body), and its [`Claim`]s only rise.

use std::num::NonZeroU64;

use holdfast_block::{GroupId, LayerId, Layers, VolumeId};
use holdfast_format::Since;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Attachment, AttachmentId, Attachments, Bodies, LaneId, Role};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeSpec {
    pub id: VolumeId,
    pub name: String,
    /// A multiple of 4 KiB. It can only grow.
    pub size_bytes: u64,
    /// Of its main body. Only a snapshot's export has none.
    /// None can be added later: any other group may have put the body's id in a gap of deleted ones.
    pub groups: Vec<GroupId>,
    /// The layer that takes writes. It only rises.
    pub layer: LayerId,
    /// The layers that show through it.
    pub below: Layers,
    pub cache: CacheMode,
    pub limits: RateLimits,
    /// If it has been set.
    pub serial: Since<2, Option<String>>,
    /// The size at which an operator last had its NBD connections closed. QEMU learns a size only as it connects.
    pub reconnected_at_bytes: Since<2, u64>,
    pub bodies: Since<4, Bodies>,
}

impl VolumeSpec {
    /// The most that virtio-blk shows.
    pub const SERIAL_BYTES: usize = 20;

    /// As its guest sees it.
    pub fn serial_number(&self) -> String {
        format!("{:.*}", Self::SERIAL_BYTES, self.serial.as_ref().unwrap_or(&self.name))
    }

    /// An export keeps nothing of its own: it is read-only, and all it shows is its [`Backing`].
    pub fn is_export(&self) -> bool {
        self.groups.is_empty()
    }

    /// What each of its groups would hold if it were written in full.
    pub fn share_bytes(&self) -> u64 {
        self.size_bytes / self.groups.len().max(1) as u64
    }

    /// The position in `groups` of the group that holds this object.
    pub fn stripe_of(&self, object_index: u32) -> usize {
        object_index as usize % self.groups.len()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum CacheMode {
    /// A write is acknowledged once every counted copy holds it; the gateway retains it until it
    /// is durable.
    #[default]
    WriteBack,
    /// A write is acknowledged only once it is durable.
    // Not the default, because it is slower. `Cache` in crates/holdfast/src/commands/volume.rs says
    // what it gains and when to choose it, from journal/commit-trade-offs.md.
    WriteThrough,
}

/// The most that a volume's guests may ask for, reads and writes together. `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RateLimits {
    /// Requests of any size each second. Flushes are not counted.
    // Both are off by default. `Limits` in crates/holdfast/src/commands/volume.rs says what they
    // gain and when to set them, from journal/fair-shares.md.
    pub iops: Option<NonZeroU64>,
    pub bytes_per_second: Option<NonZeroU64>,
    /// A higher rate, for as long as the volume has credit. It earns that by staying beneath `iops`.
    #[schemars(with = "Option<NonZeroU64>")]
    pub burst_iops: Since<2, Option<NonZeroU64>>,
    #[schemars(with = "Option<NonZeroU64>")]
    pub burst_bytes_per_second: Since<2, Option<NonZeroU64>>,
    /// How long full credit lasts at the higher rate. `null` is 60.
    #[schemars(with = "Option<NonZeroU64>")]
    pub burst_seconds: Since<2, Option<NonZeroU64>>,
}

impl RateLimits {
    pub fn seconds_of_burst(&self) -> u64 {
        self.burst_seconds.map_or(60, NonZeroU64::get)
    }
}

/// What a gateway is told of one of its live attachments, or of an export.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub volume: VolumeSpec,
    /// Rises with every new holder.
    pub generation: u64,
    pub backing: Backing,
    /// This gateway's.
    pub attachment: AttachmentId,
    /// The holder's lane, unless that is this one.
    pub visiting: Option<LaneId>,
    /// Empty for an export. Of the deposed it has only one, which may be of an earlier volume of this name.
    pub attachments: Attachments,
}

impl Grant {
    /// `None` for an export.
    pub fn own(&self) -> Option<(Role, &Attachment)> {
        self.attachments.get(self.attachment)
    }
}

/// What ties a volume to others: what a clone or an export reads of them, and a joint snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backing {
    /// A block that the volume itself lacks comes from the first of these that has it.
    pub sources: Vec<Source>,
    /// The gateway is to copy the sources into the clone's layer 0.
    pub flatten: bool,
    /// As [`Scope::copies_since`](crate::Scope::copies_since).
    pub copies_since: u64,
    /// For an export: each other snapshot of the first source.
    pub baselines: Vec<Baseline>,
    /// This layer is to be left at the same instant as those of the other volumes.
    pub joint: Option<(LayerId, Joint)>,
    /// Only a [`CopyReceipt`](crate::CopyReceipt) of this edition counts.
    pub key_edition: Since<4, u32>,
    /// For an export of a volume that has moved: that volume, since its first source names only a body.
    pub origin: Since<4, Option<VolumeId>>,
}

/// A snapshot of several of one gateway's volumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Joint {
    /// That of the first volume's snapshot.
    pub id: u64,
    pub volumes: u8,
}

/// A snapshot that an export can be compared with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Baseline {
    /// Its top layer. A later snapshot can take its name, but never this.
    pub id: LayerId,
    pub name: String,
    /// The layers that only one of the two reads.
    pub layers: Layers,
}

/// The sealed layers that make up one snapshot in one volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// In a clone's record, the parent. In a grant or a permit, the parent's main body.
    pub volume: VolumeId,
    pub size_bytes: u64,
    pub groups: Vec<GroupId>,
    pub layers: Layers,
    /// A shape of the volume in which the snapshot existed.
    pub shape: u64,
}

impl Source {
    pub fn group_of(&self, object_index: u32) -> GroupId {
        self.groups[object_index as usize % self.groups.len()]
    }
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

impl Claim {
    /// Above every claim of this generation, and below all of the next. No gateway may make it.
    pub fn end_of(generation: u64) -> Self {
        Self { generation, start: u64::MAX }
    }

    pub fn is_end(self) -> bool {
        self == Self::end_of(self.generation)
    }
}
