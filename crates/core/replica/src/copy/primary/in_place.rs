//! Overwriting a block in the layer that it lies in, so that a drive which is short of room gets no fuller.
//!
//! A volume that once had a snapshot writes in a layer above its old blocks, and those keep their room
//! until the layers are merged. A guest can outrun that merge. So on drives that lack headroom, each
//! block of a write goes to the layer of the data that it replaces, unless a snapshot reads that layer.
//!
//! Invariant: every reader sees just what it would if the write had gone to its own layer. Nothing is
//! written into an object that a merge has begun to read, and has yet to remove.

use holdfast_block::{BLOCK_BYTES, Block, Content, Extent, LayerId, ObjectKey, Payload};
use holdfast_map::Scope;
use holdfast_wire::peer::Operation;
use holdfast_wire::stream::Read;

use super::fences::Fences;
use super::sequencer::{Origin, Sequencer};
use crate::context::{Context, Purpose, Rare};

/// Which layer each block of one write goes to. The volume's later writes wait behind that one.
#[derive(Default)]
pub enum Placement {
    /// All go to the write's own.
    #[default]
    Own,
    /// Until this copy has applied the operations up to `after`.
    Waiting {
        after: u64,
    },
    Reading {
        after: u64,
        id: u64,
        own: LayerId,
        lowest: LayerId,
    },
    /// It holds unless a merge removes an object later than `after`.
    Known {
        after: u64,
        layers: Vec<LayerId>,
    },
}

impl Placement {
    /// Says whether the write may be numbered now.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        (sequencer, fences): (&Sequencer, &Fences),
        scope: &Scope,
        extent: Extent,
    ) -> bool {
        let (own, volume) = (extent.object.layer, extent.object.volume);
        let unshared = scope.unshared.filter(|it| {
            let fence = || fences.get(cx, volume);
            own == it.top
                && (sequencer.lacks_headroom() || cx.shared.always_overwrites_in_place)
                // No older write can still come to a layer between, and hide this one.
                && fence().sealed_below == own
                // Whoever read the snapshots that used to have those layers has been shut out.
                && fence().shape >= it.shape
                && fences.is_durable(sequencer, volume)
                // A block that has been lost may have left an older one showing.
                && cx.route.record.loss_of(volume).is_none()
                && !sequencer.is_being_merged(extent.object)
        });
        let Some(unshared) = unshared else {
            *self = Self::Own;
            return true;
        };
        if self.after().is_none_or(|after| after < sequencer.last_moved) {
            *self = Self::Waiting { after: sequencer.last };
        }
        if let Self::Waiting { after } = *self
            && after <= sequencer.applied(cx)
        {
            let (id, group) = (cx.shared.nonce(), cx.group());
            let read = Read { id, extent, below: scope.layers.beneath(own), with_data: false };
            cx.local.read_through(group, &read, extent.blocks(), Purpose::Placement { id });
            *self = Self::Reading { after, id, own, lowest: unshared.lowest };
        }
        matches!(self, Self::Known { .. })
    }

    fn after(&self) -> Option<u64> {
        match *self {
            Self::Own => None,
            Self::Waiting { after } | Self::Reading { after, .. } | Self::Known { after, .. } => {
                Some(after)
            }
        }
    }

    /// `found_in` has the layer of each block. False if that is not the answer to its read.
    pub fn handle_answer(&mut self, answer: u64, blocks: &[Block], found_in: &[LayerId]) -> bool {
        match *self {
            Self::Reading { after, id, own, lowest } if id == answer => {
                let place = |(block, &layer): (&Block, &LayerId)| match block.content {
                    Content::Data { .. } if layer >= lowest => layer,
                    _ => own,
                };
                *self =
                    Self::Known { after, layers: blocks.iter().zip(found_in).map(place).collect() };
                true
            }
            _ => false,
        }
    }

    /// Numbers all but the last of the write's runs of blocks, and returns that one.
    pub fn split(
        self,
        cx: &mut Context,
        sequencer: &mut Sequencer,
        extent: Extent,
        payload: Payload,
    ) -> Operation {
        let Self::Known { after, layers } = self else {
            return Operation::Write { extent, payload };
        };
        assert!(
            !sequencer.is_being_merged(extent.object) && after >= sequencer.last_moved,
            "a merge would miss a write"
        );
        let (mut start, mut last) = (0, None);
        for run in layers.chunk_by(|a, b| a == b) {
            let (object, end) = (ObjectKey { layer: run[0], ..extent.object }, start + run.len());
            let operation = Operation::Write {
                extent: Extent {
                    object,
                    first: extent.first + start as u16,
                    count: run.len() as u16,
                },
                payload: Payload {
                    checksums: payload.checksums[start..end].to_vec(),
                    bytes: payload.bytes.slice(start * BLOCK_BYTES..end * BLOCK_BYTES),
                },
            };
            if let Some(earlier) = last.replace(operation) {
                sequencer.append(cx, earlier, Origin::Group);
            }
            if object != extent.object {
                cx.count(Rare::OverwrittenInPlace);
                sequencer.last_in_place = sequencer.last + 1;
            }
            start = end;
        }
        last.expect("a write has a block")
    }
}
