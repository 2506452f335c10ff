//! Volumes that an import or a restore has begun to fill.
//!
//! Invariant: one stays unfinished whatever becomes of its attachments.

use holdfast_block::VolumeId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// A holder whose name begins so is there to replace the volume's contents.
pub const FILLER: &str = "unfinished-import/";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Unfinished {
    /// It was made for an image, and may have only part of it.
    New,
    /// Likewise, and an accepted loss may have taken some of that part. It cannot be resumed.
    Damaged,
    /// It is being overwritten, and may hold a mixture of two images.
    Mixed,
}

impl Unfinished {
    /// Only managers may set it, but release 2 copies it into backups.
    pub const LABEL: &str = crate::mirror::MIXED_LABEL;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Finish {
    /// The volume's. With it a repeat succeeds, and spares a later volume of the name.
    pub id: VolumeId,
    /// In which it was filled. The request is refused if anything has had the volume since.
    pub generation: u64,
    /// The name that it gets in the same step. A new volume needs one.
    pub name: Option<String>,
    /// Protect it in the same step.
    #[serde(default)]
    pub protect: bool,
    /// Take it as it is, although part of the image may be missing.
    #[serde(default)]
    pub accept_partial: bool,
}
