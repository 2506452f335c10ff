//! Guests' reads at the primary.
//!
//! Invariant: the store is read only under the lease, and a damaged block is reported lost only
//! if the other counted copies have been asked for it and lack it too.

use holdfast_block::{Block, BlockSet, Content, Extent, ObjectKey};
use holdfast_wire::stream::{Reply, StreamId};
use rustc_hash::FxHashMap;

use super::sequencer::Sequencer;
use super::streams::Streams;
use crate::context::{Context, Purpose, Rare};
use crate::copy::member::Damage;

pub struct GuestRead {
    pub stream: StreamId,
    pub id: u64,
    pub extent: Extent,
    pub with_data: bool,
}

impl GuestRead {
    pub fn window_cost(&self) -> u32 {
        if self.with_data { self.extent.count.into() } else { 1 }
    }
}

/// A read, and what there is for it so far.
struct Found {
    read: GuestRead,
    blocks: Vec<Block>,
}

impl Found {
    fn lost(&self) -> BlockSet {
        let found = self.read.extent.indices().zip(&self.blocks);
        found.filter(|(_, block)| block.content == Content::Lost).map(|(index, _)| index).collect()
    }

    fn reply(self, cx: &mut Context, sequencer: &Sequencer, streams: &mut Streams) {
        let Self { read, blocks } = self;
        if let Some(stream) = streams.get(read.stream) {
            stream.read_blocks -= read.window_cost();
            stream.reply(cx, Reply::Blocks { epoch: sequencer.epoch, id: read.id, blocks });
        }
    }
}

#[derive(Default)]
pub struct Reads {
    for_lease: Vec<GuestRead>,
    in_store: FxHashMap<u64, GuestRead>,
    for_repair: Vec<Found>,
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

    /// Answers the read, or has its damaged blocks repaired first.
    pub fn handle_blocks(
        &mut self,
        cx: &mut Context,
        sequencer: &Sequencer,
        streams: &mut Streams,
        id: u64,
        blocks: Vec<Block>,
        damage: &mut Damage,
    ) {
        let Some(read) = self.in_store.remove(&id) else { return };
        let found = Found { read, blocks };
        if found.lost().is_empty() {
            return found.reply(cx, sequencer, streams);
        }
        damage.insist(found.read.extent.object, found.lost());
        self.for_repair.push(found);
    }

    /// Waiting reads take the blocks from here, since the drive that lost them may do so again.
    pub fn handle_fetched(&mut self, object: ObjectKey, fetched: &[(u16, Block)]) {
        for found in self.for_repair.iter_mut().filter(|found| found.read.extent.object == object) {
            let lost = found.lost();
            for (index, block) in fetched.iter().filter(|(index, _)| lost.contains(*index)) {
                let own = &mut found.blocks[usize::from(index - found.read.extent.first)];
                own.clone_from(block);
                if let (false, Content::Data { bytes, .. }) =
                    (found.read.with_data, &mut own.content)
                {
                    bytes.clear();
                }
            }
        }
    }

    pub fn is_waiting(&self) -> bool {
        !(self.for_lease.is_empty() && self.for_repair.is_empty())
    }

    pub fn advance(
        &mut self,
        cx: &mut Context,
        sequencer: &mut Sequencer,
        streams: &mut Streams,
        damage: &Damage,
    ) {
        if !self.is_waiting() {
            return;
        }
        self.for_repair.retain(|found| streams.get(found.read.stream).is_some());
        let is_over = |found: &mut Found| {
            found.lost().is_empty() || !damage.is_repairing(found.read.extent.object)
        };
        for found in self.for_repair.extract_if(.., is_over) {
            if damage.is_beyond_repair(found.read.extent.object, found.lost()) {
                found.reply(cx, sequencer, streams);
            } else {
                // A write replaced the block meanwhile, or the drive's error has passed.
                self.for_lease.push(found.read);
            }
        }
        self.for_lease.retain(|read| streams.get(read.stream).is_some());
        if !self.for_lease.is_empty() && sequencer.holds_lease(cx) {
            for read in std::mem::take(&mut self.for_lease) {
                self.start(cx, sequencer, read);
            }
        }
    }
}
