//! A group's catalog: the map's records that it keeps, in ordinary blocks of a reserved volume.
//! Being blocks, they are replicated, synced, moved, scrubbed and repaired like any others.
//!
//! Invariant: the blocks in use are numbered from 0 without a hole, and each holds whole fragments.

mod packing;

use bytes::Bytes;
use holdfast_block::{BLOCK_BYTES, Block, Content, GroupId, LayerId, ObjectKey, VolumeId};
use holdfast_format::{Format, Release, UnknownVersion};
use holdfast_store::Store;
use holdfast_wire::catalog::Fragment;

pub use packing::Packing;

/// The first byte of every block.
const VERSIONS: Format = Format::new(
    "catalog",
    &[(1, Release::ONE), (2, Release::TWO), (3, Release::THREE), (4, Release::FOUR)],
);
pub const FORMAT: u8 = VERSIONS.newest();

pub fn object(index: u32) -> ObjectKey {
    ObjectKey { volume: VolumeId::CATALOG, index, layer: LayerId(0) }
}

/// Whether the drive's copy of the group has a catalog and no volume. Its id is the highest.
pub fn is_alone(store: &Store, group: GroupId) -> bool {
    store.next_volume(group, VolumeId(0)) == Some(VolumeId::CATALOG)
}

/// Whether the catalog ends in the object that has these blocks.
pub fn ends_in(blocks: &[Block]) -> bool {
    blocks.last().is_none_or(|block| block.content == Content::Absent)
}

fn encode(release: Release, fragments: &[Fragment]) -> Bytes {
    let release = release.raised_for(fragments);
    let mut bytes = VERSIONS.encode(release, fragments).expect("they are plain data");
    assert!(bytes.len() <= BLOCK_BYTES, "a catalog block was overfilled");
    bytes.resize(BLOCK_BYTES, 0);
    bytes.into()
}

/// Blocks that fail this are not damaged, so nothing may be saved over them or rebuilt without them.
pub fn check_format(blocks: &[Block]) -> Result<(), UnknownVersion> {
    blocks.iter().try_for_each(|block| match &block.content {
        Content::Data { bytes, .. } => VERSIONS.check(bytes),
        _ => Ok(()),
    })
}

/// `None` if a block that has passed [`check_format`] is damaged.
pub fn decode(block: &Block) -> Option<Vec<Fragment>> {
    match &block.content {
        Content::Data { bytes, .. } => VERSIONS.decode_padded(bytes).ok(),
        Content::Absent | Content::Zero => Some(Vec::new()),
        Content::Lost | Content::GivenUp => None,
    }
}

#[cfg(test)]
mod tests {
    use holdfast_golden::values;

    use super::*;

    #[test]
    fn golden_bytes() {
        values::<Vec<Fragment>>("catalog-block");
    }
}
