//! What a group has lost for good.
//!
//! Invariant: a block that is lost stays lost until it is written again, whatever further losses
//! are accepted.
//!
//! When no whole copy of a group is left, nobody knows which blocks the missing writes touched. So
//! every block is lost unless its version shows that it was written afterwards. A block that is
//! absent has the lowest version of all, and is therefore lost too.

use holdfast_block::{Version, VolumeId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptedLoss {
    /// The newest volume at that time. Later ones have lost nothing.
    pub last_volume: VolumeId,
    /// Only blocks that were written in this config or a later one can be believed.
    pub believed_from: u32,
    /// The map's revision at that time. The fences may have been lost too, so a permit from an older
    /// map opens no stream: it may be one that they had ended.
    pub permits_from: u64,
    /// The volumes that have grown since, each with the number of blocks that it had before. Their new
    /// space has lost nothing.
    pub grown: Vec<(VolumeId, u64)>,
}

impl AcceptedLoss {
    pub fn concerns(&self, volume: VolumeId) -> bool {
        volume <= self.last_volume
    }

    /// Whether a block of a volume that the loss concerns is lost, given its version.
    pub fn includes(&self, version: Version) -> bool {
        version.epoch.config < self.believed_from
    }

    /// Whether the volume has got this block by growing since the loss.
    pub fn spares(&self, volume: VolumeId, block: u64) -> bool {
        self.grown.iter().any(|&(grown, blocks)| grown == volume && block >= blocks)
    }

    /// This loss together with an earlier one. Space that was added between them is lost too.
    pub fn and(self, earlier: &Self) -> Self {
        Self {
            last_volume: self.last_volume.max(earlier.last_volume),
            believed_from: self.believed_from.max(earlier.believed_from),
            permits_from: self.permits_from.max(earlier.permits_from),
            ..self
        }
    }
}
