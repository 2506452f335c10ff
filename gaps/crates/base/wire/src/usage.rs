//! What each volume holds in a group, as its primary counts.
//!
//! Invariant: each tells of a whole group, and is repeated from time to time, so any may be lost.

use holdfast_block::{GroupId, LayerId, VolumeId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupUsage {
    pub group: GroupId,
    /// Those that hold anything.
    pub layers: Vec<LayerUsage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LayerUsage {
    pub volume: VolumeId,
    pub layer: LayerId,
    pub data_blocks: u64,
    /// Those, and the trimmed ones. Each may hide a block of a lower layer.
    pub covered_blocks: u64,
}
