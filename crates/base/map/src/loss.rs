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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptedLoss {
    /// The newest volume at that time. Later ones have lost nothing.
    pub last_volume: VolumeId,
    /// Only blocks that were written in this config or a later one can be believed.
    pub believed_from: u32,
}

impl AcceptedLoss {
    pub fn concerns(self, volume: VolumeId) -> bool {
        volume <= self.last_volume
    }

    /// Whether a block of a volume that the loss concerns is lost, given its version.
    pub fn includes(self, version: Version) -> bool {
        version.epoch.config < self.believed_from
    }

    /// Both losses together.
    pub fn and(self, other: Self) -> Self {
        Self {
            last_volume: self.last_volume.max(other.last_volume),
            believed_from: self.believed_from.max(other.believed_from),
        }
    }
}
