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
use super::staged::{Draft, Found, Staged, WholeWrite, assemble};
use crate::context::{Context, Rare};

impl Retention {
    /// False means that the host has no memory left.
    pub fn make_room_to_stage(&mut self, cx: &mut Context, write: &WholeWrite) -> bool {
        let drafted = self.draft.as_ref().filter(|it| it.is_for(write));
        self.make_room(cx, write.slots() - drafted.map_or(0, |it| it.slots.len()))
    }

    fn make_room(&mut self, cx: &mut Context, slots: usize) -> bool {
        let has_room = self.free.len() >= slots || self.grow(cx, slots);
        if !has_room {
            cx.rare.count(Rare::RetentionFull);
        }
        has_room
    }

    /// Does a little of the work of staging, for one write at a time. Returns whether more is to be done.
    pub fn draft(&mut self, cx: &mut Context, write: &WholeWrite) -> bool {
        if self.draft.as_ref().is_some_and(|it| !it.is_for(write)) {
            return true;
        }
        let mut draft = self.take_draft(write);
        let step =
            (cx.config.limits.fairness.bulk_window as usize).min(write.slots() - draft.slots.len());
        if !self.make_room(cx, step) {
            self.drop_draft(draft);
            return false;
        }
        self.extend_draft(cx, &mut draft, step);
        let has_more = draft.slots.len() < write.slots();
        self.draft = Some(Box::new(Draft { is_wanted: true, ..draft }));
        if !cx.drafting.contains(&self.volume) {
            cx.rare.count(Rare::WriteDrafted);
            cx.drafting.push_back(self.volume);
        }
        has_more
    }

    /// Drops a draft that nobody has added to since the last call. Returns whether one is left.
    pub fn review_draft(&mut self) -> bool {
        if let Some(draft) = self.draft.take_if(|it| !std::mem::take(&mut it.is_wanted)) {
            self.drop_draft(*draft);
        }
        self.draft.is_some()
    }

    fn drop_draft(&mut self, draft: Draft) {
        self.staged_slots -= draft.slots.len();
        self.free.extend(draft.slots);
    }

    fn take_draft(&mut self, write: &WholeWrite) -> Draft {
        let new = || Draft { data: write.data.clone().unwrap_or_default(), ..Draft::default() };
        self.draft.take_if(|it| it.is_for(write)).map_or_else(new, |it| *it)
    }

    fn extend_draft(&mut self, cx: &mut Context, draft: &mut Draft, count: usize) {
        let slots = self.take_slots(cx, count).expect("a write of several pieces waits for room");
        let region = self.region.as_deref_mut().expect("it has slots");
        let mut chunks = draft.data.chunks(BLOCK_BYTES).skip(draft.slots.len());
        for slot in slots {
            let bytes = chunks.next().unwrap_or_default();
            draft.checksums.push(cx.config.key.of_bytes(bytes));
            region.write(slot.data_offset(), bytes);
            draft.slots.push(slot);
        }
        self.staged_slots += count;
    }

    pub fn stage(&mut self, cx: &mut Context, write: &WholeWrite) -> Staged {
        let mut draft = self.take_draft(write);
        let lacking = write.slots() - draft.slots.len();
        self.extend_draft(cx, &mut draft, lacking);
        let Draft { slots, checksums, .. } = draft;
        let (region, key) = (self.region.as_deref_mut().expect("it has slots"), &cx.config.key);
        self.last_staged += 1;
        for ((index, slot), checksum) in (0..).zip(&slots).zip(checksums) {
            let part = Part {
                checksum: checksum.0.into(),
                offset: write.bytes.start.into(),
                length: ((write.bytes.end - write.bytes.start) as u32).into(),
                layer: write.layer.0.into(),
                has_data: write.data.is_some().into(),
                index: index.into(),
            };
            layout::store(region, key, slot.descriptor_offset(), STAGED | self.last_staged, &part);
        }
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
