//! Cutting a guest's request into pieces that each fit one message to one group.
//!
//! Invariant: the pieces cover the request exactly and in order, and a write piece is either whole
//! blocks or a patch within one block.

use std::ops::Range;

use bytes::Bytes;
use holdfast_block::{BLOCK_BYTES, Extent, OBJECT_BLOCKS, ObjectKey};
use holdfast_map::VolumeSpec;
use holdfast_wire::stream::MAX_WRITE_BLOCKS;

use crate::stream::{Ack, Work};

const BLOCK: u64 = BLOCK_BYTES as u64;
static ZEROS: [u8; BLOCK_BYTES] = [0; _];

/// The longest extent that starts at `blocks.start` and has at most `limit` of `blocks`.
fn first_extent(volume: &VolumeSpec, blocks: Range<u64>, limit: u16) -> Extent {
    let per_object = u64::from(OBJECT_BLOCKS);
    let index = u32::try_from(blocks.start / per_object).expect("volumes are below 4 PiB");
    let first = (blocks.start % per_object) as u16;
    let count = (blocks.end - blocks.start).min(limit.min(OBJECT_BLOCKS - first).into()) as u16;
    Extent { object: ObjectKey { volume: volume.id, index, layer: volume.layer }, first, count }
}

pub fn read(volume: &VolumeSpec, bytes: Range<u64>) -> impl Iterator<Item = Extent> {
    read_in_pieces(volume, bytes, None)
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
        let (block, at) = (bytes.start / BLOCK, (bytes.start % BLOCK) as usize);
        if at > 0 || bytes.end - bytes.start < BLOCK {
            let length = (bytes.end - bytes.start).min((BLOCK_BYTES - at) as u64) as usize;
            bytes.start += length as u64;
            let zeros = || Bytes::from_static(&ZEROS[..length]);
            let data = data.as_mut().map_or_else(zeros, |data| data.split_to(length));
            let extent = first_extent(volume, block..block + 1, 1);
            return Some((extent, Work::Patch { at, data, ack }));
        }
        let limit = if data.is_some() { most_blocks } else { OBJECT_BLOCKS };
        let extent = first_extent(volume, block..bytes.end / BLOCK, limit);
        let length = usize::from(extent.count) * BLOCK_BYTES;
        bytes.start += length as u64;
        Some((extent, Work::Write { data: data.as_mut().map(|data| data.split_to(length)), ack }))
    })
}
