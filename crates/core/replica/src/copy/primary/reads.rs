//! Guests' reads at the primary: of an attached volume through its stream, and of sealed layers
//! with a permit. The ends of an unaligned write are read in the same way.
//!
//! Invariant: the store is read only under the lease, and a damaged block is reported lost only
//! if the other counted copies have been asked for it and lack it too. No block that an accepted
//! loss includes is ever served. A repair gives a waiting read only the very write that it met.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::{
    BLOCK_BYTES, Block, BlockSet, Checksum, Content, Extent, Layers, ObjectKey, Padding, Time,
    Version,
};
use holdfast_map::{Claim, GatewayId, LaneId, Permit};
use holdfast_wire::peer::{Fence, Holder};
use holdfast_wire::stream::{Closure, Load, Merge, Read, Reply, StreamId, WINDOW_BLOCKS, Write};

use super::fences::Fences;
use super::lease::Lease;
use super::look_ahead::Listing;
use super::streams::Streams;
use crate::commit::Sequencer;
use crate::context::{Context, Purpose, Rare, lost_among};
use crate::copy::member::Damage;

/// For one gateway in one group: of its reads of sealed layers, and of all its reads that are in the
/// store. A window alone would not do, since a gateway can open more lanes, or a stream anew.
const GATEWAYS_BLOCKS: u32 = 8 * WINDOW_BLOCKS;
const MOST_ABANDONED: usize = 256;

pub struct GuestRead {
    lane: LaneId,
    stream: StreamId,
    right: Right,
    read: Read,
    /// The write that waits for it, by number, and that write's padding.
    for_write: Option<(u64, Padding)>,
    /// The blocks that a repair has already been tried on.
    tried: BlockSet,
    /// When it last came from the store, it had a lost block that some drive had failed to read.
    met_a_failed_read: bool,
    /// How long it was there.
    in_store: Duration,
    ahead: Ahead,
}

/// A read that looks ahead goes to the store twice: first for a listing.
#[derive(Clone, Copy)]
enum Ahead {
    /// With the copy's head when the listing began.
    Unknown(Version),
    Empty(u32),
}

impl GuestRead {
    pub fn new(lane: LaneId, stream: StreamId, right: Right, read: Read) -> Self {
        let (tried, met_a_failed_read) = (BlockSet::EMPTY, false);
        Self {
            lane,
            stream,
            right,
            ahead: if read.looks_ahead { Ahead::Unknown(Version::ZERO) } else { Ahead::Empty(0) },
            read,
            for_write: None,
            tried,
            met_a_failed_read,
            in_store: Duration::ZERO,
        }
    }

    /// `None` unless the write is padded.
    pub fn of_padding(lane: LaneId, stream: StreamId, write: &Write) -> Option<Self> {
        let Merge { id, padding, ref below, .. } = **write.merge.as_ref()?;
        let read = Read {
            id,
            extent: write.extent,
            below: below.clone(),
            with_data: true,
            heavy: write.heavy,
            looks_ahead: false,
        };
        let for_write = Some((write.number, padding));
        Some(Self { for_write, ..Self::new(lane, stream, Right::OpenStream, read) })
    }

    fn blocks(&self) -> BlockSet {
        let extent = self.read.extent;
        self.for_write.map_or_else(|| extent.blocks(), |(_, padding)| padding.blocks(extent))
    }
}

/// What entitles a read to its answer.
#[derive(Clone, Copy)]
pub enum Right {
    OpenStream,
    /// `shape` is the reader's own word, and `permitted` is the shape in its permit.
    SealedLayers {
        shape: u64,
        permitted: u64,
        /// Where the snapshot ends. A clone that has grown asks for more.
        size_bytes: u64,
        attest: bool,
    },
}

/// Why a reader that knows the volume's sealed layers in this shape may no longer read them.
fn outdated_by(fence: &Fence, shape: u64, permitted: u64) -> Option<Closure> {
    if fence.holder.is_nobody() {
        return Some(Closure::Deleted);
    } else if shape < fence.shape {
        return Some(Closure::Reshaped { shape: fence.shape });
    }
    // If the reader's clone still needs the snapshot, a new permit is on its way to it.
    (permitted < fence.least_shape).then_some(Closure::Reset)
}

/// An accepted loss may have taken the fence that ended the permit. If its grant lives on, a manager gives
/// the lane a new one. A parent's may not be renewed, but is of no use without a pass.
pub fn has_lapsed(cx: &Context, permit: &Permit) -> bool {
    !matches!(permit.right, holdfast_map::Right::Parent { .. })
        && permit.map_version.map_or(0, |it| it.revision) < cx.route.record.permits_from()
}

/// Why an attachment or an export no longer entitles its gateway to read the volume's parents.
pub fn has_ended(right: &holdfast_map::Right, shape: u64, fence: &Fence) -> Option<Closure> {
    match *right {
        _ if fence.holder.is_nobody() => Some(Closure::Deleted),
        holdfast_map::Right::Attachment { generation, .. } => {
            (fence.holder >= Holder::Gateway(Claim::end_of(generation))).then_some(Closure::Fenced)
        }
        holdfast_map::Right::Export { shape: granted, .. } => {
            outdated_by(fence, shape.min(granted), granted)
        }
        _ => Some(Closure::Forbidden),
    }
}

/// A read that met damage, and what there is for it so far.
struct Damaged {
    read: GuestRead,
    blocks: Vec<Block>,
    /// Each has some of the damage.
    objects: Vec<ObjectKey>,
}

impl Damaged {
    fn lost(&self) -> BlockSet {
        lost_among(self.read.blocks(), &self.blocks)
    }
}

#[derive(Default)]
pub struct Reads {
    /// For the lease, for a fence to be durable, or for their gateway's other reads.
    waiting: Vec<GuestRead>,
    /// With when each went there.
    in_store: BTreeMap<u64, (GuestRead, Time)>,
    blocks_in_store: BTreeMap<GatewayId, u32>,
    for_repair: Vec<Damaged>,
    /// Reads whose streams ended while they waited for a repair: what was tried for each, and until when that counts.
    abandoned: Vec<(Extent, BlockSet, Time)>,
    /// The window that each lane's reads of sealed layers share.
    sealed_blocks: BTreeMap<LaneId, u32>,
}

/// What a read is judged by.
pub struct Judges<'a> {
    pub sequencer: &'a mut Sequencer,
    pub lease: &'a mut Lease,
    pub streams: &'a mut Streams,
    pub fences: &'a Fences,
}

impl Reads {
    pub fn add(&mut self, cx: &mut Context, judges: &mut Judges, read: GuestRead) {
        let Some(window) = self.window(judges.streams, &read) else { return };
        *window += read.read.window_blocks();
        let extent = read.read.extent;
        if *window <= WINDOW_BLOCKS
            && self.is_within_gateways_share(&read)
            && extent.is_valid()
            && extent.object.volume == read.stream.volume
        {
            let (volume, is_heavy) = (read.stream.volume, read.read.heavy);
            cx.shared.rivals.note_request(cx.shared.now, read.lane, volume, is_heavy);
            self.try_start(cx, judges, read);
        } else {
            self.refuse(cx, judges.streams, &read, Closure::Reset);
        }
    }

    fn is_within_gateways_share(&self, read: &GuestRead) -> bool {
        let lanes = LaneId { index: 0, ..read.lane }..=LaneId { index: u16::MAX, ..read.lane };
        matches!(read.right, Right::OpenStream)
            || self.sealed_blocks.range(lanes).map(|(_, it)| it).sum::<u32>() <= GATEWAYS_BLOCKS
    }

    /// `None` if the read's stream has ended.
    fn window<'a>(&'a mut self, streams: &'a mut Streams, read: &GuestRead) -> Option<&'a mut u32> {
        match read.right {
            Right::OpenStream => Some(&mut streams.get(read.stream)?.read_blocks),
            Right::SealedLayers { .. } => Some(self.sealed_blocks.entry(read.lane).or_default()),
        }
    }

    fn try_start(&mut self, cx: &mut Context, judges: &mut Judges, mut read: GuestRead) {
        let volume = read.stream.volume;
        if let Right::SealedLayers { shape, permitted, .. } = read.right {
            let fence = judges.fences.get(cx, volume);
            let top = read.read.below.highest().max(Some(read.read.extent.object.layer));
            let unsealed = (top >= Some(fence.sealed_below)).then_some(Closure::Reset);
            if let Some(closure) = outdated_by(&fence, shape, permitted).or(unsealed) {
                return self.refuse(cx, judges.streams, &read, closure);
            }
            if !judges.fences.is_durable(judges.sequencer, volume) {
                return self.waiting.push(read);
            }
        } else if judges.streams.get(read.stream).is_none() {
            return;
        } else if read.read.extent.object.layer < judges.fences.get(cx, volume).sealed_below {
            // The volume was taken from this gateway, and a rollback may have dropped its layers.
            return self.refuse(cx, judges.streams, &read, Closure::Sealed);
        }
        if !judges.lease.holds(cx, judges.sequencer) {
            cx.count(Rare::ReadWaitedForLease);
            return self.waiting.push(read);
        }
        let in_store = self.blocks_in_store.entry(read.lane.gateway).or_default();
        if *in_store >= GATEWAYS_BLOCKS {
            return self.waiting.push(read);
        }
        *in_store += read.read.window_blocks();
        let (id, group) = (cx.shared.nonce(), cx.group());
        cx.local.pace.note_guest(cx.shared.now);
        if let Ahead::Unknown(began) = &mut read.ahead {
            *began = cx.local.store.head(group);
            cx.local.list_next(group, read.read.extent.object, Purpose::GuestRead { id });
        } else {
            cx.local.read_through(group, &read.read, read.blocks(), Purpose::GuestRead { id });
        }
        self.in_store.insert(id, (read, cx.now()));
    }

    fn take_from_store(&mut self, cx: &Context, id: u64) -> Option<GuestRead> {
        let (mut read, since) = self.in_store.remove(&id)?;
        read.in_store = cx.now() - since;
        *self.blocks_in_store.entry(read.lane.gateway).or_default() -= read.read.window_blocks();
        Some(read)
    }

    pub fn handle_listed(
        &mut self,
        cx: &mut Context,
        judges: &mut Judges,
        id: u64,
        objects: &[ObjectKey],
        more: bool,
    ) {
        let Some(mut read) = self.take_from_store(cx, id) else { return };
        let Ahead::Unknown(began) = read.ahead else { unreachable!("it was not listed for") };
        let size_bytes = match read.right {
            Right::SealedLayers { size_bytes, .. } => size_bytes,
            Right::OpenStream => u64::MAX,
        };
        let merged = judges.fences.get(cx, read.stream.volume).merged;
        let listing = Listing { began, objects, more };
        read.ahead = Ahead::Empty(listing.empty_after(cx, &read.read, merged, size_bytes));
        self.try_start(cx, judges, read);
    }

    fn refuse(
        &mut self,
        cx: &mut Context,
        streams: &mut Streams,
        read: &GuestRead,
        closure: Closure,
    ) {
        match (read.right, streams.get(read.stream)) {
            (Right::OpenStream, Some(stream)) => stream.close(cx, closure),
            _ => self.answer(cx, streams, read, Reply::Closed(closure)),
        }
    }

    fn answer(&mut self, cx: &mut Context, streams: &mut Streams, read: &GuestRead, reply: Reply) {
        if let Some(window) = self.window(streams, read) {
            *window -= read.read.window_blocks();
            cx.reply(read.lane, read.stream, reply);
        }
    }

    /// Answers the read, or has its damaged blocks repaired first.
    pub fn handle_blocks(
        &mut self,
        cx: &mut Context,
        judges: &mut Judges,
        id: u64,
        blocks: Vec<Block>,
        (lost_in, unreadable): (&Layers, BlockSet),
        damage: &mut Damage,
    ) {
        let Some(mut read) = self.take_from_store(cx, id) else { return };
        let lost = lost_among(read.blocks(), &blocks);
        if !lost.is_empty() {
            let top = read.read.extent.object;
            let objects: Vec<_> = lost_in.iter().map(|layer| ObjectKey { layer, ..top }).collect();
            let unreadable =
                objects.iter().fold(unreadable, |all, &it| all.union(damage.unreadable(it)));
            read.met_a_failed_read = !lost.intersection(unreadable).is_empty();
            if !damage.is_repairing_any(&objects, lost) {
                read.tried = read.tried.union(self.take_abandoned(cx.now(), read.read.extent));
            }
            let hopeful =
                objects.iter().fold(lost, |rest, &it| rest.without(damage.beyond_repair(it)));
            if !hopeful.union(lost.without(read.tried)).is_empty() {
                objects.iter().for_each(|&object| damage.insist(object, lost));
                read.tried = read.tried.union(lost);
                return self.for_repair.push(Damaged { read, blocks, objects });
            }
        }
        self.deliver(cx, judges, &read, blocks, damage);
    }

    /// A repair can outlast a gateway's patience. If each repeat of the read began another, none would be answered.
    fn take_abandoned(&mut self, now: Time, extent: Extent) -> BlockSet {
        let found = self.abandoned.iter().position(|it| it.0 == extent && now < it.2);
        found.map_or(BlockSet::EMPTY, |index| self.abandoned.remove(index).1)
    }

    fn abandon(&mut self, cx: &Context, read: &GuestRead) {
        self.abandoned.retain(|it| cx.now() < it.2);
        if self.abandoned.len() < MOST_ABANDONED {
            self.abandoned.push((
                read.read.extent,
                read.tried,
                cx.now() + cx.timing().patience() * 4,
            ));
        }
    }

    fn deliver(
        &mut self,
        cx: &mut Context,
        judges: &mut Judges,
        read: &GuestRead,
        mut blocks: Vec<Block>,
        damage: &Damage,
    ) {
        // A delete or a merge that began while the read was in the store may have removed what it
        // was looking for, and absent blocks would be taken for zeros.
        if let Right::SealedLayers { shape, permitted, .. } = read.right
            && let Some(closure) =
                outdated_by(&judges.fences.get(cx, read.stream.volume), shape, permitted)
        {
            return self.refuse(cx, judges.streams, read, closure);
        }
        let epoch = judges.sequencer.epoch();
        if let Some(loss) = cx.route.record.loss_of(read.stream.volume) {
            let object = read.read.extent.object;
            for (index, block) in read.blocks().iter().zip(&mut blocks) {
                let is_spared = loss.spares(read.stream.volume, object.volume_block(index));
                if loss.includes(block.version) && !is_spared {
                    *block = Block::given_up(epoch);
                }
            }
        }
        if let Right::SealedLayers { size_bytes, .. } = read.right {
            let first = read.read.extent.object.volume_block(read.read.extent.first);
            let within = (size_bytes / BLOCK_BYTES as u64).saturating_sub(first);
            blocks.iter_mut().skip(within as usize).for_each(|block| *block = Block::ABSENT);
        }
        // An export may ask where any snapshot has blocks. Checksums would let it test guesses.
        if matches!(read.right, Right::SealedLayers { .. }) && !read.read.with_data {
            for block in &mut blocks {
                if let Content::Data { checksum, .. } = &mut block.content {
                    *checksum = Checksum(0);
                }
            }
        }
        if let Some(((number, _), stream)) = read.for_write.zip(judges.streams.get(read.stream)) {
            stream.merge(cx, number, &blocks);
        }
        let rivals = cx.shared.rivals.of(cx.now(), read.stream.volume);
        let load = Load { rivals, in_store: read.in_store };
        let Ahead::Empty(empty_after) = read.ahead else { unreachable!("it is listed for first") };
        let attestation =
            matches!(read.right, Right::SealedLayers { attest: true, .. }).then(|| {
                // As for a merge: a copy of the marker has a version that no drive could prove a block by.
                let record = &cx.route.record;
                let is_final = damage.needs(record).is_empty()
                    && !read.met_a_failed_read
                    && !record.may_have_old_copies()
                    && !judges.sequencer.is_read_only();
                let asked = (cx.group(), read.read.extent, &read.read.below);
                Box::new(cx.shared.permits.attest(asked, &blocks, is_final, empty_after))
            });
        let reply =
            Reply::Blocks { epoch, id: read.read.id, blocks, load, empty_after, attestation };
        self.answer(cx, judges.streams, read, reply);
    }

    /// Waiting reads take the blocks from here, since the drive that lost them may do so again.
    ///
    /// A repair knows one layer of one copy as it is now, and a read is of many layers as they were.
    /// So any other block than the one that the read met says nothing, and the read is made again.
    pub fn handle_fetched(&mut self, object: ObjectKey, fetched: &[(u16, Block)]) {
        for damaged in self.for_repair.iter_mut().filter(|it| it.objects.contains(&object)) {
            let (lost, asked, read) = (damaged.lost(), damaged.read.blocks(), &damaged.read.read);
            for (index, block) in fetched.iter().filter(|(index, _)| lost.contains(*index)) {
                let own = &mut damaged.blocks[asked.intersection(BlockSet::range(0..*index)).len()];
                if own.version == block.version && *block != Block::ABSENT {
                    own.clone_from(block);
                }
                if let (false, Content::Data { bytes, .. }) = (read.with_data, &mut own.content) {
                    bytes.clear();
                }
            }
        }
    }

    /// When the oldest read that the store has not answered went there.
    pub fn in_store_since(&self) -> Option<Time> {
        self.in_store.values().next().map(|&(_, since)| since)
    }

    pub fn is_waiting(&self) -> bool {
        !(self.waiting.is_empty() && self.for_repair.is_empty())
    }

    pub fn advance(&mut self, cx: &mut Context, judges: &mut Judges, damage: &Damage) {
        for damaged in std::mem::take(&mut self.for_repair) {
            if damaged.lost().is_empty() {
                self.deliver(cx, judges, &damaged.read, damaged.blocks, damage);
            } else if damage.is_repairing_any(&damaged.objects, damaged.lost()) {
                self.for_repair.push(damaged);
            } else if self.window(judges.streams, &damaged.read).is_none() {
                self.abandon(cx, &damaged.read);
            } else {
                self.waiting.push(damaged.read);
            }
        }
        for read in std::mem::take(&mut self.waiting) {
            self.try_start(cx, judges, read);
        }
    }

    /// The epoch is over. Streams are told for themselves.
    pub fn close_all(&self, cx: &mut Context, closure: &Closure) {
        let in_store = self.in_store.values().map(|(read, _)| read);
        let for_repair = self.for_repair.iter().map(|damaged| &damaged.read);
        for read in self.waiting.iter().chain(in_store).chain(for_repair) {
            if matches!(read.right, Right::SealedLayers { .. }) {
                cx.reply(read.lane, read.stream, Reply::Closed(closure.clone()));
            }
        }
    }
}

#[cfg(test)]
mod tests;
