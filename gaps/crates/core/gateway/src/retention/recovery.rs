//! Reading what an earlier process left in a region.
//!
//! Invariant: recovery changes nothing, and never passes over a write in silence: a region that it
//! cannot read in full is marked as such.

use std::collections::BTreeSet;

use holdfast_block::{BLOCK_BYTES, Checksum, Extent, LayerId, ObjectKey, Payload, VolumeId};
use holdfast_map::MapReceipt;

use super::contents::Contents;
use super::layout::{self, CHUNK_BYTES, CHUNK_SLOTS, Descriptor, Garbled, Label, STAGED, Slot};
use super::staged::Found;
use crate::context::{Context, Rare};
use crate::{GuestId, Region};

/// The contents of a region.
#[derive(Default)]
pub struct Remains {
    pub(super) region: Option<Box<dyn Region>>,
    pub(super) label: Option<Label>,
    /// For the newest map that the writes were made under. No older map may decide their fate.
    pub receipt: Option<MapReceipt>,
    /// Oldest first.
    pub(super) writes: Vec<Remnant>,
    /// Of pieces that were only partly retained.
    pub(super) torn: Vec<Slot>,
    pub(super) staged: Found,
    /// Why some of the region could not be read.
    pub flaw: Option<String>,
}

pub(super) struct Remnant {
    pub ticket: u64,
    /// Of the last block of its piece.
    last_ticket: u64,
    pub slot: Slot,
    pub guest: GuestId,
    pub extent: Extent,
    pub contents: Contents,
}

impl Remains {
    pub fn read(cx: &mut Context, volume: VolumeId) -> Self {
        let mut remains = Self::default();
        match cx.host.open(volume) {
            Ok(region) => {
                if let Err(unknown) = layout::check_version(&*region) {
                    remains.flaw = Some(format!(
                        "{}; run that one until the guest has stopped",
                        unknown.cause()
                    ));
                } else if remains.scan(cx, volume, &*region).is_err() {
                    remains.flaw = Some("it is damaged".to_owned());
                }
                remains.region = Some(region);
            }
            Err(error) => remains.flaw = Some(error.to_string()),
        }
        remains.writes.sort_by_key(|write| write.ticket);
        // A piece's last block is retained last and released last. Without it, the process died
        // before it could acknowledge the piece, and to replay the other blocks would tear it.
        let tickets: BTreeSet<_> = remains.writes.iter().map(|write| write.ticket).collect();
        let is_torn = |it: &mut Remnant| !tickets.contains(&it.last_ticket);
        remains.torn = remains.writes.extract_if(.., is_torn).map(|it| it.slot).collect();
        remains
    }

    fn scan(&mut self, cx: &Context, volume: VolumeId, region: &dyn Region) -> Result<(), Garbled> {
        let key = &cx.config.key;
        if region.length() == 0 {
            return Ok(());
        } else if region.length() < CHUNK_BYTES {
            return Err(Garbled);
        }
        layout::release_of(region)?;
        self.label = match layout::load::<Label>(region, key, 0)? {
            Some((_, label)) if label.volume.get() == volume.0 => Some(label),
            _ => return Err(Garbled),
        };
        let mut outcome = layout::load_receipt(region, key).map(|receipt| self.receipt = receipt);
        for slot in (0..).map(Slot).take(region.length() / CHUNK_BYTES * CHUNK_SLOTS) {
            if layout::word_at(region, slot.descriptor_offset()) & STAGED != 0 {
                outcome = outcome.and(self.staged.read(region, key, slot));
                continue;
            }
            match layout::load(region, key, slot.descriptor_offset()) {
                Ok(None) => {}
                Ok(Some((ticket, descriptor))) => {
                    let write = Remnant::read(region, volume, ticket, slot, &descriptor);
                    let intact = |payload: &Payload| payload.verifies(key, write.extent);
                    if !write.extent.is_valid() || !write.contents.payload().is_none_or(intact) {
                        outcome = Err(Garbled);
                    }
                    self.writes.push(write);
                }
                Err(Garbled) => outcome = Err(Garbled),
            }
        }
        outcome
    }

    /// The generation and the tenure that the writes belong to, if the label could be read.
    pub fn owner(&self) -> Option<(u64, u64)> {
        self.label.as_ref().map(|label| (label.generation.get(), label.tenure.get()))
    }

    /// Throws the writes away, because their attachment or their tenure has ended.
    pub fn discard(self, cx: &mut Context, volume: VolumeId) {
        let guests: BTreeSet<_> = self.writes.iter().map(|write| write.guest).collect();
        let name = self.label.as_ref().map(Label::name).unwrap_or_default();
        drop(self.region);
        bar_and_remove(cx, volume, &name, guests);
    }
}

impl Remnant {
    fn read(
        region: &dyn Region,
        volume: VolumeId,
        ticket: u64,
        slot: Slot,
        descriptor: &Descriptor,
    ) -> Self {
        let layer = LayerId(descriptor.layer.get());
        let object = ObjectKey { volume, index: descriptor.object.get(), layer };
        let zeros = descriptor.zeros.get();
        let extent = Extent { object, first: descriptor.first.get(), count: zeros.max(1) };
        let contents = if zeros == 0 {
            let mut bytes = vec![0; BLOCK_BYTES];
            region.read(slot.data_offset(), &mut bytes);
            let checksums = vec![Checksum(descriptor.checksum.get())];
            Contents::Data(Payload { checksums, bytes: bytes.into() })
        } else {
            Contents::Zeros { covers_parents: descriptor.covers_parents != 0 }
        };
        let last_ticket = ticket + u64::from(descriptor.following.get());
        Self { ticket, last_ticket, slot, guest: GuestId(descriptor.guest.get()), extent, contents }
    }
}

/// The guests are barred first, so that a kill in between leaves the evidence against them.
pub fn bar_and_remove(cx: &mut Context, volume: VolumeId, name: &str, guests: BTreeSet<GuestId>) {
    if !guests.is_empty() {
        cx.rare.count(Rare::WritesDiscarded);
        tracing::error!(
            volume = name,
            "taken from this gateway with unflushed writes, which are lost; the guests that made \
             them get I/O errors until they restart"
        );
    }
    for guest in guests.into_iter() {
        if let Err(error) = cx.host.bar(guest, name) {
            tracing::error!(volume = name, ?guest, %error, "cannot record the loss; stop the guest");
        }
    }
    cx.host.remove(volume);
}
