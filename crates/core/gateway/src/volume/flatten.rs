//! Copying all that a clone reads of its parents into its layer 0, while its guest carries on.
//!
//! Invariant: layer 0 lies beneath everything that the clone has written, and gets only what showed
//! through anyway, so no copy changes what anyone reads. The parents are let go only when every
//! copy is durable, every earlier gateway is fenced out, and no read could still fall through.
//! Servers and managers take no copy on trust (`map/src/copy_up.rs`).

use std::sync::Arc;

use holdfast_block::{
    BLOCK_BYTES, Block, Content, Extent, LayerId, OBJECT_BLOCKS, OBJECT_BYTES, ObjectKey,
};
use holdfast_map::{Attestation, CopyProof, CopyReceipt, objects_to_copy};
use holdfast_wire::control::Parents;
use holdfast_wire::stream::MAX_WRITE_BLOCKS;

use super::{Copying, Volume};
use crate::context::{Context, Rare};
use crate::flow::Class;
use crate::parent_read::Purpose;
use crate::stream::{Ack, Piece, Stream, Work};

/// Few enough that a guest's write never queues behind much.
const OBJECTS_AT_ONCE: usize = 2;

impl Volume {
    /// A read of the parents is no request, but its answer can begin one.
    pub(super) fn is_copying(&self) -> bool {
        self.flattening.as_ref().is_some_and(|it| !it.under_way.is_empty())
    }

    pub(super) fn resume_flattening(&mut self, cx: &mut Context) {
        match &mut self.flattening {
            Some(copying) if copying.is_paused => {
                copying.is_paused = false;
                // The copy may have been refused for an old permit.
                self.streams.iter_mut().for_each(|stream| stream.show_new_permit(cx));
            }
            None if self.grant.backing.flatten
                && self.copied.is_none()
                && self.failure.is_none() =>
            {
                cx.rare.count(Rare::FlatteningBegun);
                self.flattening = Some(Copying::default());
            }
            _ => {}
        }
    }

    /// Its group's latest receipt, unless those copies have since been dropped, or its key retired.
    fn receipt(&self, stream: &Stream) -> Option<CopyReceipt> {
        let backing = &self.grant.backing;
        stream
            .copied
            .filter(|it| (it.since, it.edition) == (backing.copies_since, backing.key_edition))
    }

    /// The first object that each group has yet to give a receipt for.
    fn uncopied(&self) -> impl Iterator<Item = u32> {
        let objects = objects_to_copy(&self.grant.backing.sources);
        let next = self.streams.iter().zip(0..).map(|(stream, first)| {
            self.receipt(stream).map_or(first, |it| it.up_to / u64::from(OBJECT_BLOCKS))
        });
        next.filter(move |&object| object < objects).map(|object| object as u32)
    }

    fn finish_copy(&mut self, object: u32) {
        let has_failed = self.uncopied().any(|it| it == object);
        if let Some(copying) = &mut self.flattening {
            copying.under_way.retain(|&it| it != object);
            copying.is_paused |= has_failed;
        }
    }

    pub(super) fn flatten(&mut self, cx: &mut Context) {
        while let Some(offset) = self.outstanding.requests.copied.pop() {
            self.finish_copy((offset / OBJECT_BYTES as u64) as u32);
        }
        while let Some(Copying { under_way, is_paused }) = &self.flattening {
            // It may have been called off. Or an earlier process's word has only now been heard.
            let is_wanted = self.grant.backing.flatten;
            let stripe_of = |&object: &u32| self.spec().stripe_of(object);
            let is_free = |it: &u32| under_way.iter().all(|busy| stripe_of(busy) != stripe_of(it));
            match self.uncopied().filter(|it| is_wanted && is_free(it)).min() {
                None if under_way.is_empty() => {
                    let receipts = self.streams.iter().filter_map(|stream| self.receipt(stream));
                    self.copied = is_wanted.then(|| receipts.map(|it| it.tag).sum());
                    (self.flattening, cx.has_news) = (None, true);
                }
                Some(index)
                    if !is_paused && under_way.len() < OBJECTS_AT_ONCE && !self.is_leaving() =>
                {
                    let (volume, layer) = (self.spec().id, self.spec().layer);
                    let object = ObjectKey { volume, layer, index };
                    self.flattening.iter_mut().for_each(|it| it.under_way.push(index));
                    let whole = Extent { object, first: 0, count: OBJECT_BLOCKS };
                    self.read_parent(cx, whole, true, Purpose::Flatten, Class::Background);
                }
                _ => return,
            }
        }
    }

    pub fn parents(&self) -> Parents {
        let is_finished = self.flattening.is_none() && self.former_parents.is_none();
        let has_fenced = self.failure.is_none() && self.streams.iter().all(Stream::is_open);
        match self.grant.backing.sources.is_empty() {
            true if is_finished && has_fenced => Parents::Unused,
            _ => self.copied.map_or(Parents::Needed, Parents::Copied),
        }
    }

    /// Writes what the parents hold of one object.
    pub(super) fn underlay(
        &mut self,
        cx: &mut Context,
        at: Extent,
        blocks: &[Block],
        attestations: Vec<Attestation>,
    ) {
        let is_damaged =
            attestations.is_empty() || !attestations.iter().all(Attestation::is_conclusive);
        if is_damaged {
            let volume = &self.grant.volume.name;
            tracing::warn!(
                volume,
                "flattening waits for a damaged block of a parent; see `holdfast status`"
            );
        }
        if is_damaged || self.is_leaving() || !self.grant.backing.flatten {
            return self.finish_copy(at.object.index);
        }
        let receipt = self.receipt(&self.streams[self.spec().stripe_of(at.object.index)]);
        let proof = Arc::new(CopyProof { attestations, receipt });
        let offset = at.object.volume_block(0) * BLOCK_BYTES as u64;
        let request = self.outstanding.requests.begin_copy(offset);
        let pieces =
            self.outstanding.requests.pieces(request, copies(at, blocks).into_iter(), &None);
        let copy = |piece| Piece { proof: Some(proof.clone()), class: Class::Background, ..piece };
        let pieces: Vec<_> = pieces.map(copy).collect();
        self.enqueue(cx, pieces);
    }
}

/// In order. Zeros need no copy: layer 0 is the bottom. Blocks that are lost for good must stay so.
fn copies(at: Extent, blocks: &[Block]) -> Vec<(Extent, Work)> {
    let at = Extent { object: ObjectKey { layer: LayerId(0), ..at.object }, ..at };
    let without_data = |first, count| {
        (Extent { first, count, ..at }, Work::Write { data: None, ack: Ack::CopyUp })
    };
    let mut pieces = data_runs(at, blocks);
    let is_lost = |(_, it): &(u16, &Block)| matches!(it.content, Content::Lost | Content::GivenUp);
    let lost: Vec<_> = at.indices().zip(blocks).filter(is_lost).map(|(index, _)| index).collect();
    let runs = lost.chunk_by(|a, b| a + 1 == *b);
    pieces.extend(runs.map(|run| without_data(run[0], run.len() as u16)));
    // Even an empty object needs a receipt.
    pieces.extend(pieces.is_empty().then(|| without_data(0, 1)));
    pieces.sort_unstable_by_key(|(extent, _)| extent.first);
    pieces
}

fn data_runs(at: Extent, blocks: &[Block]) -> Vec<(Extent, Work)> {
    let data = at.indices().zip(blocks).filter_map(|(index, block)| match &block.content {
        Content::Data { bytes, .. } => Some((index, &bytes[..])),
        _ => None,
    });
    let data: Vec<_> = data.collect();
    let runs =
        data.chunk_by(|a, b| a.0 + 1 == b.0).flat_map(|run| run.chunks(MAX_WRITE_BLOCKS.into()));
    let piece = |run: &[(u16, &[u8])]| {
        let bytes = run.iter().map(|&(_, bytes)| bytes).collect::<Vec<_>>().concat();
        let extent = Extent { first: run[0].0, count: run.len() as u16, ..at };
        (extent, Work::Write { data: Some(bytes.into()), ack: Ack::CopyUp })
    };
    runs.map(piece).collect()
}
