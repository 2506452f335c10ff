//! Everything that is written to a drive, as bytes.
//!
//! Invariant: integers are little-endian, and decoding any bytes gives a value or `None`.

pub mod entry;
pub mod flips;
pub mod journal_block;
pub mod layout;
pub mod mark;
pub mod node;
pub mod record;
pub mod rows;
pub mod seal;
pub mod shadow;
pub mod signpost;
pub mod slot;
pub mod spill;
pub mod superblock;

use holdfast_block::{Epoch, Version};
use holdfast_format::Release;
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

/// Only the superblock has a version, so everything else keeps the shapes of this release.
const SHAPES: Release = Release::ONE;
const TOO_NEW: &str = "the store keeps nothing that release 1 lacks";

pub fn append(value: &impl Serialize, bytes: &mut Vec<u8>) {
    *bytes = SHAPES.extend(std::mem::take(bytes), value).expect(TOO_NEW);
}

/// The value at the front, and the bytes after it.
pub fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<(T, &'a [u8])> {
    SHAPES.take(bytes).ok()
}

fn encoded_bytes(value: &impl Serialize) -> usize {
    SHAPES.size_of(value).expect(TOO_NEW)
}

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
    Unaligned,
)]
#[repr(C)]
pub struct DiskVersion {
    config: U32,
    round: U32,
    sequence: U64,
}

impl DiskVersion {
    pub fn new(version: Version) -> Self {
        Self {
            config: version.epoch.config.into(),
            round: version.epoch.round.into(),
            sequence: version.sequence.into(),
        }
    }

    pub fn get(self) -> Version {
        Epoch { config: self.config.get(), round: self.round.get() }.at(self.sequence.get())
    }
}

#[cfg(test)]
mod tests {
    use holdfast_golden::{still_read, values};

    use super::*;

    #[test]
    fn golden_bytes() {
        values::<record::Record>("drive-journal-record");
        values::<node::Child>("drive-child");
        type Added = holdfast_format::Since<2, (Option<crate::Owner>, Option<u64>)>;
        values::<(node::Tree, Option<node::NodeRef>, Added)>("drive-roots");
        values::<(shadow::Proof, bool, String)>("drive-proof-and-pool");
    }

    #[test]
    fn golden_bytes_of_single_blocks() {
        use holdfast_block::{BLOCK_BYTES, ChecksumKey, ClusterId, DriveId};

        let (cluster, drive, key) = (ClusterId(1), DriveId(2), ChecksumKey::new([3; 32]));
        let identity = crate::Identity { cluster, drive, key };
        let seal =
            seal::Seal { session: 4, generation: 5, end: 6, next_end: 7, last_piece: vec![8; 9] };
        still_read("drive-seal", &seal.encode(&identity), |bytes| {
            seal::Seal::decode(&identity, bytes).as_ref() == Some(&seal)
        });
        let (stamp, block) =
            (shadow::Stamp { session: 4, durable: 5, frame: Some(6) }, [7; BLOCK_BYTES]);
        still_read("drive-shadow", &stamp.encode(&identity, &[(8, &block)], 1), |bytes| {
            let sectors = (shadow::SECTORS_PER_BLOCK..).zip(bytes.chunks(shadow::SECTOR_BYTES));
            let place = sectors.map(|(at, it)| shadow::Sector::decode(&identity, at, it));
            shadow::decode(&Vec::from_iter(place)).is_some_and(|(found, copies)| {
                found == stamp && matches!(&copies[..], [(8, copy)] if copy[..] == block)
            })
        });
        still_read("drive-signpost", &signpost::encode(1 << 20), |bytes| {
            signpost::decode(bytes) == Some(1 << 20)
        });
    }
}
