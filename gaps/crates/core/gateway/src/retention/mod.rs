//! Acknowledged writes that are not yet durable, kept where the next process will find them.
//!
//! Invariant: a write is in the region before its guest is told of it, and out of it before any
//! flush or later write that it precedes is answered. Streams keep and release in stream order, so
//! wherever the process dies, replaying the region by ticket takes no block back past a write that
//! was acknowledged.

mod contents;
mod layout;
mod recovery;
mod staged;
mod staging;

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use holdfast_block::{BLOCK_BYTES, Extent, Payload, VolumeId};
use holdfast_map::Grant;
use smallvec::smallvec;

use crate::context::{Context, Rare};
use crate::{GuestId, Region};
pub use contents::Contents;
pub use layout::FORMAT;
use layout::{BLANK, CHUNK_BYTES, CHUNK_SLOTS, Descriptor, Label, Slot, Slots};
pub use recovery::Remains;
use recovery::bar_and_remove;
pub use staged::{Staged, WholeWrite};

/// Each growth holds up the lane, so a region takes at most this much beyond its need.
const STEP_CHUNKS: usize = 8;
/// So does giving memory back. Beside commits a lane gives only so much at a time, unless the host is short.
pub const CHUNKS_PER_RECLAIM: usize = 32;

/// One volume's retained writes. The region is made by the first write that needs it.
pub struct Retention {
    volume: VolumeId,
    name: String,
    generation: u64,
    region: Option<Box<dyn Region>>,
    slots: usize,
    /// The slot released last is taken first, while it is still in the processor's cache.
    free: Vec<Slot>,
    /// By the ticket of each write's first slot.
    kept: BTreeMap<u64, GuestId>,
    next_ticket: u64,
    staged_slots: usize,
    /// The number of the last write that was staged.
    last_staged: u64,
    /// The most slots that have been in use since [`Self::reclaim`].
    peak_slots: usize,
    /// The host refused more memory, and is not asked again until [`Self::reclaim`].
    starved: bool,
    /// The guest is migrating, and so is about to outlive this host's memory.
    is_closed: bool,
}

/// Proof that a write is retained. Only [`Retention::release`] uses it up.
#[must_use]
pub struct Kept {
    pub guest: GuestId,
    ticket: u64,
    slots: Slots,
}

/// Stands for all the writes retained before some moment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark(u64);

pub struct Recovered {
    pub extent: Extent,
    pub contents: Contents,
    pub kept: Kept,
}

impl Retention {
    pub fn new(grant: &Grant) -> Self {
        Self {
            volume: grant.volume.id,
            name: grant.volume.name.clone(),
            generation: grant.generation,
            region: None,
            slots: 0,
            free: Vec::new(),
            kept: BTreeMap::new(),
            next_ticket: 1,
            staged_slots: 0,
            last_staged: 0,
            peak_slots: 0,
            starved: false,
            is_closed: grant.attachments.is_migrating(),
        }
    }

    /// Takes over the region of an earlier process. Returns the writes that it had acknowledged,
    /// oldest first, and those that it had not finished.
    pub fn inherit(&mut self, remains: Remains) -> (Vec<Recovered>, Vec<(WholeWrite, Staged)>) {
        self.slots = remains.region.as_ref().map_or(0, |r| r.length() / CHUNK_BYTES * CHUNK_SLOTS);
        self.region = remains.region;
        if let Some(region) = self.region.as_deref_mut() {
            remains.torn.iter().for_each(|slot| region.commit(slot.descriptor_offset(), BLANK));
        }
        let taken = remains.writes.iter().map(|write| write.slot).chain(remains.staged.slots());
        let taken: BTreeSet<u32> = taken.map(|slot| slot.0).collect();
        let slots = (0..self.slots as u32).rev();
        self.free = slots.filter(|slot| !taken.contains(slot)).map(Slot).collect();
        let recovered = remains.writes.into_iter().map(|write| {
            self.kept.insert(write.ticket, write.guest);
            self.next_ticket = write.ticket + 1;
            let kept =
                Kept { guest: write.guest, ticket: write.ticket, slots: smallvec![write.slot] };
            Recovered { extent: write.extent, contents: write.contents, kept }
        });
        (recovered.collect(), self.inherit_staged(remains.staged))
    }

    pub fn follow(&mut self, grant: &Grant) {
        self.is_closed = grant.attachments.is_migrating();
    }

    /// Every write that has been acknowledged is durable, and so will every later one be.
    pub fn is_spent(&self) -> bool {
        self.is_closed && self.kept.is_empty()
    }

    /// `None` means that it is closed or has no room, so the write must not be acknowledged until durable.
    pub fn keep(
        &mut self,
        cx: &mut Context,
        guest: GuestId,
        extent: Extent,
        contents: &Contents,
    ) -> Option<Kept> {
        if self.is_closed {
            return None;
        }
        let payload = contents.payload();
        let needed = payload.map_or(1, |payload| payload.checksums.len());
        let most = cx.config.limits.retained_bytes / CHUNK_BYTES * CHUNK_SLOTS;
        let may_fit = self.kept_slots() + needed <= most;
        let Some(slots) = may_fit.then(|| self.take_slots(cx, needed)).flatten() else {
            cx.rare.count(Rare::RetentionFull);
            return None;
        };
        let region = self.region.as_deref_mut().expect("free slots are in a region");
        let kept = Kept { guest, ticket: self.next_ticket, slots };
        for (block, (&slot, index)) in kept.slots.iter().zip(extent.indices()).enumerate() {
            let descriptor = Descriptor {
                guest: guest.0.into(),
                checksum: payload.map_or(0, |payload| payload.checksums[block].0).into(),
                object: extent.object.index.into(),
                layer: extent.object.layer.0.into(),
                first: index.into(),
                zeros: if payload.is_some() { 0 } else { extent.count }.into(),
                covers_parents: contents.covers_parents().into(),
                following: ((needed - 1 - block) as u16).into(),
            };
            let (at, ticket) = (slot.descriptor_offset(), self.next_ticket);
            if let Some(Payload { bytes, .. }) = payload {
                region.write(slot.data_offset(), &bytes[block * BLOCK_BYTES..][..BLOCK_BYTES]);
            }
            layout::store(region, &cx.config.key, at, ticket, &descriptor);
            self.next_ticket += 1;
        }
        let newest = self.kept.last_key_value();
        assert!(newest.is_none_or(|(&it, _)| it < kept.ticket), "tickets must rise");
        self.kept.insert(kept.ticket, guest);
        Some(kept)
    }

    pub fn release(&mut self, kept: Kept) {
        assert!(self.kept.remove(&kept.ticket).is_some(), "a write was released twice");
        self.give_back(kept.slots);
        assert_eq!(self.kept.is_empty(), self.kept_slots() == 0, "a slot has leaked");
    }

    fn take_slots(&mut self, cx: &mut Context, needed: usize) -> Option<Slots> {
        let has_room = self.free.len() >= needed || self.grow(cx, needed);
        self.peak_slots = self.peak_slots.max(self.slots - self.free.len() + needed);
        has_room.then(|| self.free.drain(self.free.len() - needed..).collect())
    }

    fn give_back(&mut self, slots: Slots) {
        let region = self.region.as_deref_mut().expect("slots are in a region");
        slots.iter().for_each(|slot| region.commit(slot.descriptor_offset(), BLANK));
        self.free.extend(slots);
    }

    fn kept_slots(&self) -> usize {
        self.slots - self.free.len() - self.staged_slots
    }

    /// It holds no write, retained or staged.
    pub fn is_empty(&self) -> bool {
        self.free.len() == self.slots
    }

    pub fn is_starved(&self) -> bool {
        self.starved
    }

    pub fn mark(&self) -> Mark {
        Mark(self.next_ticket)
    }

    pub fn has_released(&self, mark: Mark) -> bool {
        self.kept.first_key_value().is_none_or(|(&oldest, _)| oldest >= mark.0)
    }

    /// A staged write is charged as a request, and not here.
    pub fn used_bytes(&self) -> usize {
        self.kept_slots() * BLOCK_BYTES
    }

    /// Makes `needed` slots free, and more so that this is rare. A small region doubles.
    fn grow(&mut self, cx: &mut Context, needed: usize) -> bool {
        let least = (self.slots - self.free.len() + needed).div_ceil(CHUNK_SLOTS);
        let limits = &cx.config.limits;
        let most = match self.staged_slots == 0 && least <= limits.retained_bytes / CHUNK_BYTES {
            true => limits.retained_bytes / CHUNK_BYTES,
            false => limits.region_bytes() / CHUNK_BYTES,
        };
        if self.starved || least > most {
            return false;
        }
        let chunks = (2 * self.slots / CHUNK_SLOTS).clamp(least, most.min(least + STEP_CHUNKS));
        let mut resize = |chunks| self.resize(cx, chunks * CHUNK_BYTES).map(|()| chunks);
        let chunks = match resize(chunks).or_else(|_| resize(least)) {
            Ok(chunks) => chunks,
            Err(error) => {
                tracing::warn!(
                    volume = self.name,
                    %error,
                    "no shared memory; small writes wait until durable, and large ones until there is some"
                );
                self.starved = true;
                return false;
            }
        };
        let added = self.slots as u32..(chunks * CHUNK_SLOTS) as u32;
        self.free.splice(..0, added.rev().map(Slot));
        self.slots = chunks * CHUNK_SLOTS;
        self.note_receipt(cx);
        true
    }

    fn resize(&mut self, cx: &mut Context, length: usize) -> io::Result<()> {
        let region = match &mut self.region {
            Some(region) => region,
            none => none.insert(cx.host.open(self.volume)?),
        };
        // Whatever lies beyond has been dealt with, but its removal may have failed.
        let start = self.slots / CHUNK_SLOTS * CHUNK_BYTES;
        if region.length() > start {
            region.resize(start)?;
        }
        region.resize(length)?;
        layout::blank_from(&mut **region, start);
        if start == 0 {
            let mut name = [0; 256];
            name.iter_mut().zip(self.name.bytes()).for_each(|(to, from)| *to = from);
            let [volume, generation, tenure] =
                [self.volume.0, self.generation, cx.tenure.since].map(Into::into);
            let label = Label { volume, generation, tenure, name };
            layout::store(&mut **region, &cx.config.key, 0, layout::first_word(cx.release), &label);
        }
        region.confirm_length()
    }

    /// Must be called before any write is kept under a new grant.
    pub fn note_receipt(&mut self, cx: &Context) {
        let region = self.region.as_deref_mut().filter(|_| self.slots > 0);
        if let Some((region, receipt)) = region.zip(cx.receipt) {
            layout::store_receipt(region, &cx.config.key, receipt);
        }
    }

    /// Called now and then. An idle volume keeps one chunk, so that its next write finds it ready.
    /// A busy one gives back what it took for a burst of large writes.
    pub fn reclaim(&mut self, cx: &Context, idle: bool, most_chunks: &mut usize) {
        self.starved = false;
        let is_swollen = self.slots * BLOCK_BYTES > cx.config.limits.retained_bytes
            && self.slots > 4 * self.peak_slots;
        self.peak_slots = 0;
        let spare = (self.slots / CHUNK_SLOTS).saturating_sub(1).min(*most_chunks);
        let chunks = self.slots / CHUNK_SLOTS - spare;
        if (idle || is_swollen)
            && spare > 0
            && self.is_empty()
            && self.region.as_mut().is_some_and(|it| it.resize(chunks * CHUNK_BYTES).is_ok())
        {
            *most_chunks -= spare;
            self.slots = chunks * CHUNK_SLOTS;
            self.free = (0..self.slots as u32).rev().map(Slot).collect();
        }
    }

    /// Ends the attachment's claim on the host, and throws away any writes still kept.
    pub fn discard(&mut self, cx: &mut Context) {
        let guests = std::mem::take(&mut self.kept).into_values().collect();
        (self.region, self.slots, self.staged_slots, self.free) = (None, 0, 0, Vec::new());
        bar_and_remove(cx, self.volume, &self.name, guests);
    }
}
