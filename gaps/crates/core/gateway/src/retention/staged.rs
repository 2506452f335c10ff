//! A staged write, and what the next process finds of it.
//!
//! Invariant: one that lacks a part is never done again.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use holdfast_block::{BLOCK_BYTES, ChecksumKey, LayerId};

use super::layout::{self, Garbled, Part, STAGED, Slot, Slots};
use crate::{MAX_DATA_BYTES, Region, SECTOR_BYTES};

/// A guest's write, before it is cut into pieces.
#[derive(Clone)]
pub struct WholeWrite {
    pub bytes: Range<u64>,
    /// Without any, it writes zeros.
    pub data: Option<Bytes>,
    pub layer: LayerId,
    /// Its client would be told of a want of space, which ends the write wherever it has got to.
    pub may_fail: bool,
}

/// Proof that a write is staged. Only [`unstage`](super::Retention::unstage) uses it up.
#[must_use]
pub struct Staged(pub(super) Slots);

impl WholeWrite {
    pub(super) fn slots(&self) -> usize {
        self.data.as_ref().map_or(1, |data| data.len().div_ceil(BLOCK_BYTES))
    }
}

impl Staged {
    pub fn bytes(&self) -> usize {
        self.0.len() * BLOCK_BYTES
    }
}

/// The parts that an earlier process left, by the number of their write.
#[derive(Default)]
pub struct Found(pub BTreeMap<u64, Vec<FoundPart>>);

pub struct FoundPart {
    pub slot: Slot,
    pub part: Part,
    bytes: Vec<u8>,
}

impl Found {
    pub fn read(
        &mut self,
        region: &dyn Region,
        key: &ChecksumKey,
        slot: Slot,
    ) -> Result<(), Garbled> {
        let (word, part) =
            layout::load::<Part>(region, key, slot.descriptor_offset())?.ok_or(Garbled)?;
        let data_bytes = data_bytes(&part);
        let left = data_bytes.saturating_sub(part.index.get() as usize * BLOCK_BYTES);
        let mut bytes = vec![0; left.min(BLOCK_BYTES)];
        region.read(slot.data_offset(), &mut bytes);
        let is_sound = key.of_bytes(&bytes).0 == part.checksum.get()
            && data_bytes <= MAX_DATA_BYTES as usize
            && (part.offset.get() | u64::from(part.length.get())).is_multiple_of(SECTOR_BYTES);
        self.0.entry(word & !STAGED).or_default().push(FoundPart { slot, part, bytes });
        if is_sound { Ok(()) } else { Err(Garbled) }
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.0.values().flatten().map(|it| it.slot)
    }
}

fn data_bytes(part: &Part) -> usize {
    if part.has_data == 0 { 0 } else { part.length.get() as usize }
}

/// `None` if parts are missing. Then either nothing of the write was sent, or all of it has ended.
pub fn assemble(parts: Vec<FoundPart>) -> Option<WholeWrite> {
    let data: Vec<u8> = parts.iter().flat_map(|it| &it.bytes).copied().collect();
    let first = &parts[0].part;
    let start = first.offset.get();
    (data.len() == data_bytes(first)).then_some(WholeWrite {
        bytes: start..start.checked_add(first.length.get().into())?,
        data: (first.has_data != 0).then(|| data.into()),
        layer: LayerId(first.layer.get()),
        may_fail: first.has_data == layout::MAY_FAIL,
    })
}
