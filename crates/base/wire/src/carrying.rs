//! Between the primaries of two groups, while a volume moves from one to the other.
//!
//! Invariant: only sealed layers are given, so any question may be asked again, of any primary of the group.

use holdfast_block::{Block, BlockSet, GroupId, LayerId, ObjectKey, VolumeId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Carrying {
    /// It gets no answer until the group can give one that will stay true.
    Ask(Ask),
    Give {
        id: u64,
        gift: Gift,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    pub id: u64,
    pub asker: GroupId,
    pub body: VolumeId,
    /// The asker wants the layers beneath this.
    pub below: LayerId,
    pub want: Want,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Want {
    /// The next few objects.
    Objects { after: Option<ObjectKey> },
    /// All the object's blocks, without their data.
    Outline(ObjectKey),
    /// With their data. One is given as lost only if no drive can have it.
    Blocks(ObjectKey, BlockSet),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Gift {
    /// Only the body's own, and `more` speaks only of those.
    Objects {
        objects: Vec<ObjectKey>,
        more: bool,
    },
    Blocks(Vec<Block>),
}

/// What a group has durably copied into a body, and has read back. It only rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Carried {
    /// Names the [carrying](crate::control::Carry).
    pub below: LayerId,
    /// Within that, in the carrier's own terms.
    pub position: u32,
}

impl Carried {
    pub fn all_below(below: LayerId) -> Self {
        Self { below, position: u32::MAX }
    }
}

impl From<u64> for Carried {
    fn from(word: u64) -> Self {
        Self { below: LayerId((word >> 32) as u32), position: word as u32 }
    }
}

impl From<Carried> for u64 {
    fn from(Carried { below, position }: Carried) -> Self {
        u64::from(below.0) << 32 | u64::from(position)
    }
}
