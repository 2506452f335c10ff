//! What is retained of a write.
//!
//! Invariant: data is whole blocks, each with its checksum.

use holdfast_block::Payload;

/// What a write puts in its blocks.
pub enum Contents {
    Data(Payload),
    Zeros {
        /// A clone's parents may have data in their place.
        covers_parents: bool,
    },
}

impl Contents {
    pub fn payload(&self) -> Option<&Payload> {
        match self {
            Self::Data(payload) => Some(payload),
            Self::Zeros { .. } => None,
        }
    }

    pub fn covers_parents(&self) -> bool {
        matches!(self, Self::Zeros { covers_parents: true })
    }
}
