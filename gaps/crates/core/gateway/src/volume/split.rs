//! Cutting a guest's request into pieces that each fit one message to one group.
//!
//! Invariant: the pieces cover the request exactly and in order, and a write piece is either whole
//! blocks or a short patch.

use std::ops::Range;

use bytes::{BufMut, Bytes};
use holdfast_block::{BLOCK_BYTES, Extent, OBJECT_BLOCKS, ObjectKey, Padding};
use holdfast_map::VolumeSpec;
use holdfast_wire::stream::MAX_WRITE_BLOCKS;

use crate::stream::{Ack, Work};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// An unaligned write up to this long is one patch. A longer one has a patch of one block at each
/// end, so that the rest of it is never copied.
const MOST_PATCH_BLOCKS: u16 = 17;

/// The longest extent that starts at `blocks.start` and has at most `limit` of `blocks`.
fn first_extent(volume: &VolumeSpec, blocks: Range<u64>, limit: u16) -> Extent {
    let per_object = u64::from(OBJECT_BLOCKS);
    let index = u32::try_from(blocks.start / per_object).expect("volumes are below 4 PiB");
    let first = (blocks.start % per_object) as u16;
    let count = (blocks.end - blocks.start).min(limit.min(OBJECT_BLOCKS - first).into()) as u16;
    Extent { object: ObjectKey { volume: volume.id, index, layer: volume.layer }, first, count }
}

pub fn read_in_pieces(
    volume: &VolumeSpec,
    bytes: Range<u64>,
    most_blocks: Option<u16>,
) -> impl Iterator<Item = Extent> {
    let limit = most_blocks.unwrap_or(OBJECT_BLOCKS);
    let mut blocks = bytes.start / BLOCK..bytes.end.div_ceil(BLOCK);
    std::iter::from_fn(move || {
        let extent = first_extent(volume, Some(blocks.clone()).filter(|b| !b.is_empty())?, limit);
        blocks.start += u64::from(extent.count);
        Some(extent)
    })
}

/// What `extent` has before and after `bytes`, which begin in its first block.
fn padding_of(bytes: &Range<u64>, extent: Extent) -> Padding {
    let start = extent.object.volume_block(extent.first) * BLOCK;
    let end = start + u64::from(extent.count) * BLOCK;
    Padding { head: (bytes.start - start) as u16, tail: end.saturating_sub(bytes.end) as u16 }
}

/// Whole blocks that are zeros but for `data`.
fn pad(extent: Extent, padding: Padding, data: &[u8]) -> Bytes {
    let length = usize::from(extent.count) * BLOCK_BYTES;
    let mut padded = Vec::with_capacity(length);
    padded.put_bytes(0, padding.head.into());
    padded.put_slice(data);
    padded.resize(length, 0);
    padded.into()
}

/// Without `data`, zeros are written. No piece carries more than `most_blocks` of data.
pub fn write(
    volume: &VolumeSpec,
    mut bytes: Range<u64>,
    mut data: Option<Bytes>,
    ack: Ack,
    most_blocks: Option<u16>,
) -> impl Iterator<Item = (Extent, Work)> {
    let most_blocks = most_blocks.map_or(MAX_WRITE_BLOCKS, |most| most.min(MAX_WRITE_BLOCKS));
    std::iter::from_fn(move || {
        if bytes.is_empty() {
            return None;
        }
        let (block, end_block) = (bytes.start / BLOCK, bytes.end.div_ceil(BLOCK));
        let is_short = data.is_some() && end_block - block <= MOST_PATCH_BLOCKS.into();
        let extent = first_extent(volume, block..end_block, if is_short { most_blocks } else { 1 });
        let padding = padding_of(&bytes, extent);
        if !padding.is_empty() {
            let length =
                usize::from(extent.count) * BLOCK_BYTES - usize::from(padding.head + padding.tail);
            bytes.start += length as u64;
            let padded = pad(
                extent,
                padding,
                &data.as_mut().map(|data| data.split_to(length)).unwrap_or_default(),
            );
            return Some((extent, Work::Patch { padded, padding, ack }));
        }
        let limit = if data.is_some() { most_blocks } else { OBJECT_BLOCKS };
        let extent = first_extent(volume, block..bytes.end / BLOCK, limit);
        let length = usize::from(extent.count) * BLOCK_BYTES;
        bytes.start += length as u64;
        Some((extent, Work::Write { data: data.as_mut().map(|data| data.split_to(length)), ack }))
    })
}
