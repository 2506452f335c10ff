//! What a block can hold.
//!
//! Invariant: data never travels without the checksum that the gateway made for it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BLOCK_BYTES, Checksum, ChecksumKey, Epoch, Extent, ObjectKey, Version};

/// One block of one copy, and the write that made it so.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub version: Version,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// Never written in this layer. Its version is [`Version::ZERO`].
    Absent,
    /// Trimmed or zeroed.
    Zero,
    /// `bytes` is one whole block, or empty where the reader asked for versions only.
    Data { checksum: Checksum, bytes: Bytes },
    /// Damaged. The version is that of the lost write, or an upper bound if that is lost too.
    Lost,
    /// Lost for good, because an operator has accepted the loss. Unlike damage it is never repaired,
    /// so nothing waits for that. It is stored only where a flatten has copied a parent's loss.
    GivenUp,
}

impl Block {
    pub const ABSENT: Self = Self { version: Version::ZERO, content: Content::Absent };

    /// What a primary serves in place of a block whose loss an operator has accepted. The bound on
    /// its version is the start of the present epoch.
    pub fn given_up(epoch: Epoch) -> Self {
        Self { version: epoch.at(0), content: Content::GivenUp }
    }

    /// If it has data, whether that is a whole block which matches its checksum at this place.
    pub fn is_intact(&self, key: &ChecksumKey, object: ObjectKey, index: u16) -> bool {
        match &self.content {
            Content::Data { checksum, bytes } => {
                bytes.len() == BLOCK_BYTES && key.of_block(object, index, bytes) == *checksum
            }
            _ => true,
        }
    }
}

/// The data of consecutive blocks, with one checksum for each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload {
    pub checksums: Vec<Checksum>,
    pub bytes: Bytes,
}

impl Payload {
    /// Checksums `bytes`, which must fill `extent` exactly.
    pub fn checksummed(key: &ChecksumKey, extent: Extent, bytes: Bytes) -> Self {
        assert_eq!(bytes.len(), usize::from(extent.count) * BLOCK_BYTES);
        let checksums = Self::checksums(key, extent, &bytes).collect();
        Self { checksums, bytes }
    }

    /// Whether this is intact data for exactly `extent`.
    pub fn verifies(&self, key: &ChecksumKey, extent: Extent) -> bool {
        extent.is_valid()
            && self.bytes.len() == usize::from(extent.count) * BLOCK_BYTES
            && Self::checksums(key, extent, &self.bytes).eq(self.checksums.iter().copied())
    }

    fn checksums(
        key: &ChecksumKey,
        extent: Extent,
        bytes: &[u8],
    ) -> impl Iterator<Item = Checksum> {
        let blocks = extent.indices().zip(bytes.chunks_exact(BLOCK_BYTES));
        blocks.map(move |(index, data)| key.of_block(extent.object, index, data))
    }
}
