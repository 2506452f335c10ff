//! Writes of several pieces, kept whole from before their first piece is sent until their last has
//! ended. If the process dies in between, the next one finishes them, so no snapshot holds half.
//!
//! Invariant: a staged write has all its parts whenever some of its pieces may have taken effect
//! and others not, and lacks some before its final answer leaves the lane, or anything that overlaps
//! it starts. So doing it again undoes nothing.

use std::ops::Range;

use bytes::Bytes;
use holdfast_block::{BLOCK_BYTES, ChecksumKey};

use super::Retention;
use super::layout::{self, Part, STAGED};
use super::staged::{Found, Staged, WholeWrite, assemble};
use crate::context::{Context, Rare};

impl Retention {
    /// False means that the host has no memory left.
    pub fn make_room_to_stage(&mut self, cx: &mut Context, write: &WholeWrite) -> bool {
        let has_room = self.free.len() >= write.slots() || self.grow(cx, write.slots());
        if !has_room {
            cx.rare.count(Rare::RetentionFull);
        }
        has_room
    }

    pub fn stage(&mut self, cx: &mut Context, write: &WholeWrite) -> Staged {
        let (data, needed) = (write.data.as_deref().unwrap_or_default(), write.slots());
        let slots = self.take_slots(cx, needed).expect("a write of several pieces waits for room");
        let (region, key) = (self.region.as_deref_mut().expect("it has slots"), &cx.config.key);
        let mut chunks = data.chunks(BLOCK_BYTES);
        self.last_staged += 1;
        for (index, slot) in (0..).zip(&slots) {
            let bytes = chunks.next().unwrap_or_default();
            let part = Part {
                checksum: key.of_bytes(bytes).0.into(),
                offset: write.bytes.start.into(),
                length: ((write.bytes.end - write.bytes.start) as u32).into(),
                layer: write.layer.0.into(),
                has_data: match write.data {
                    Some(_) if write.may_fail => layout::MAY_FAIL,
                    Some(_) => 1,
                    None => 0,
                },
                index: index.into(),
            };
            region.write(slot.data_offset(), bytes);
            layout::store(region, key, slot.descriptor_offset(), STAGED | self.last_staged, &part);
        }
        self.staged_slots += needed;
        Staged(slots)
    }

    /// These bytes of its data.
    pub fn read_staged(&self, Staged(slots): &Staged, within: Range<usize>) -> Bytes {
        let region = self.region.as_deref().expect("slots are in a region");
        let slots = &slots[within.start / BLOCK_BYTES..within.end.div_ceil(BLOCK_BYTES)];
        let mut data = vec![0; slots.len() * BLOCK_BYTES];
        for (slot, block) in slots.iter().zip(data.chunks_mut(BLOCK_BYTES)) {
            region.read(slot.data_offset(), block);
        }
        Bytes::from(data).slice(within.start % BLOCK_BYTES..).slice(..within.len())
    }

    pub fn is_intact(&self, Staged(slots): &Staged, key: &ChecksumKey) -> bool {
        let region = self.region.as_deref().expect("slots are in a region");
        slots.iter().all(|&slot| Found::default().read(region, key, slot).is_ok())
    }

    pub fn unstage(&mut self, Staged(slots): Staged) {
        self.staged_slots -= slots.len();
        self.give_back(slots);
    }

    /// Takes on the staged writes that are whole, oldest first, and frees the slots of the others.
    pub(super) fn inherit_staged(&mut self, found: Found) -> Vec<(WholeWrite, Staged)> {
        let mut unfinished = Vec::new();
        for (number, mut parts) in found.0 {
            parts.sort_by_key(|it| it.part.index.get());
            let staged = Staged(parts.iter().map(|it| it.slot).collect());
            (self.last_staged, self.staged_slots) = (number, self.staged_slots + parts.len());
            match assemble(parts) {
                Some(write) => unfinished.push((write, staged)),
                None => self.unstage(staged),
            }
        }
        unfinished
    }
}
