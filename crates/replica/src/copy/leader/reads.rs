//! Guests' reads at the primary.
//!
//! Invariant: the store is read only under the lease, and a damaged block is reported lost only
//! after the other counted copies have been asked for it.

use holdfast_block::{Block, BlockSet, Content, Extent, ObjectKey};
use holdfast_wire::stream::{Reply, StreamId};
use rustc_hash::FxHashMap;

use super::sequencer::Sequencer;
use super::streams::Streams;
use crate::context::{Context, Purpose, Rare};

pub struct GuestRead {
    pub stream: StreamId,
    pub id: u64,
    pub extent: Extent,
    pub with_data: bool,
    /// The blocks that a repair has already been tried on.
    pub tried: BlockSet,
}

impl GuestRead {
    pub fn window_cost(&self) -> u32 {
        if self.with_data { self.extent.count.into() } else { 1 }
    }
}

#[derive(Default)]
pub struct Reads {
    for_lease: Vec<GuestRead>,
    in_store: FxHashMap<u64, GuestRead>,
    for_repair: Vec<GuestRead>,
}

impl Reads {
    pub fn start(&mut self, cx: &mut Context, sequencer: &mut Sequencer, read: GuestRead) {
        if !sequencer.holds_lease(cx) {
            cx.count(Rare::ReadWaitedForLease);
            return self.for_lease.push(read);
        }
        let (id, group, extent) = (cx.shared.nonce(), cx.group(), read.extent);
        cx.local.pace.note_guest(cx.shared.now);
        cx.local.read(
            group,
            extent.object,
            extent.blocks(),
            read.with_data,
            Purpose::GuestRead { id },
        );
        self.in_store.insert(id, read);
    }

    /// Answers the read, or returns the blocks that must be repaired first.
    pub fn handle_blocks(
        &mut self,
        cx: &mut Context,
        sequencer: &Sequencer,
        streams: &mut Streams,
        id: u64,
        blocks: Vec<Block>,
    ) -> Option<(ObjectKey, BlockSet)> {
        let mut read = self.in_store.remove(&id)?;
        let stream = streams.get(read.stream)?;
        let found = read.extent.indices().zip(&blocks);
        let lost: BlockSet = found
            .filter(|(_, block)| block.content == Content::Lost)
            .map(|(index, _)| index)
            .collect();
        if lost.without(read.tried).is_empty() {
            stream.read_blocks -= read.window_cost();
            stream.reply(cx, Reply::Blocks { epoch: sequencer.epoch, id: read.id, blocks });
            return None;
        }
        let object = read.extent.object;
        read.tried = read.tried.union(lost);
        self.for_repair.push(read);
        Some((object, lost))
    }

    pub fn is_waiting(&self) -> bool {
        !(self.for_lease.is_empty() && self.for_repair.is_empty())
    }

    pub fn advance(
        &mut self,
        cx: &mut Context,
        sequencer: &mut Sequencer,
        streams: &mut Streams,
        is_repairing: impl Fn(ObjectKey) -> bool,
    ) {
        if !self.is_waiting() {
            return;
        }
        self.for_repair.retain(|read| streams.get(read.stream).is_some());
        let repaired = self.for_repair.extract_if(.., |read| !is_repairing(read.extent.object));
        self.for_lease.extend(repaired);
        self.for_lease.retain(|read| streams.get(read.stream).is_some());
        if !self.for_lease.is_empty() && sequencer.holds_lease(cx) {
            for read in std::mem::take(&mut self.for_lease) {
                self.start(cx, sequencer, read);
            }
        }
    }
}
