//! What the index says of one block: its version, and where its data is or why it has none.
//!
//! Invariant: a slot that is absent has no version, so two of them are always equal.

use holdfast_block::{Block, Checksum, Content, Version};
use serde::{Deserialize, Serialize};

/// A block of the drive. Five bytes reach beyond the largest drive, and take the same room on the
/// drive wherever compaction moves the block to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Address([u8; 5]);

impl Address {
    pub fn new(address: u64) -> Self {
        let [low @ .., _, _, _] = address.to_le_bytes();
        Self(low)
    }

    pub fn get(self) -> u64 {
        let [a, b, c, d, e] = self.0;
        u64::from_le_bytes([a, b, c, d, e, 0, 0, 0])
    }
}

/// What a block is when it has no data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Marker {
    Absent,
    Zero,
    Lost,
    GivenUp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value {
    Marker(Marker),
    Data { address: Address, checksum: Checksum },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot {
    pub value: Value,
    pub version: Version,
}

impl Slot {
    pub const ABSENT: Self = Self { value: Value::Marker(Marker::Absent), version: Version::ZERO };

    pub fn marked(marker: Marker, version: Version) -> Self {
        match marker {
            Marker::Absent => Self::ABSENT,
            _ => Self { value: Value::Marker(marker), version },
        }
    }

    pub fn data(address: u64, checksum: Checksum, version: Version) -> Self {
        Self { value: Value::Data { address: Address::new(address), checksum }, version }
    }

    pub fn is_absent(&self) -> bool {
        self.value == Value::Marker(Marker::Absent)
    }

    pub fn address(&self) -> Option<u64> {
        match self.value {
            Value::Data { address, .. } => Some(address.get()),
            Value::Marker(_) => None,
        }
    }

    pub fn move_to(&mut self, copy: u64) {
        if let Value::Data { address, .. } = &mut self.value {
            *address = Address::new(copy);
        }
    }

    /// The block as a reader sees it, but with empty bytes for data.
    pub fn outline(&self) -> Block {
        let content = match self.value {
            Value::Marker(Marker::Absent) => Content::Absent,
            Value::Marker(Marker::Zero) => Content::Zero,
            Value::Marker(Marker::Lost) => Content::Lost,
            Value::Marker(Marker::GivenUp) => Content::GivenUp,
            Value::Data { checksum, .. } => Content::Data { checksum, bytes: bytes::Bytes::new() },
        };
        Block { version: self.version, content }
    }
}
