//! The commit path. What was submitted since the last poll forms a batch: its data goes to the
//! blocks it was given and its records to the ring, side by side. Then one barrier covers both, or
//! else each of those writes has FUA and no barrier is needed. A seal follows in the same way, and only
//! then is the batch reported. On a drive that tears cleanly, a small batch has a shadow beside it instead.
//!
//! Invariant: `written` passes a batch only when all its writes, and all earlier batches', have
//! completed, and nothing beyond `written` is durable. A ring block is overwritten only after a durable checkpoint has passed it.

mod barriers;
mod fillers;
mod sealer;
mod unhurried;

use std::collections::VecDeque;

pub use barriers::{BarrierNumber, Barriers};
use bytes::Bytes;
pub use fillers::Fillers;
use holdfast_block::Time;
use holdfast_drive::{Buffer, SyncMethod};
use rustc_hash::FxHashMap;
use sealer::Sealer;
use unhurried::UnhurriedPace;

use crate::disk::journal_block::{JournalBlock, PIECE_BYTES, Piece};
use crate::disk::layout::Layout;
use crate::disk::record::Record;
use crate::disk::seal::Seal;
use crate::disk::superblock::{MAX_SESSIONS, Superblock};
use crate::io::{Io, Purpose};
use crate::{Identity, Ticket};

/// Beyond this, changes gather into a larger batch: the drive is the bottleneck anyway.
const MAX_BATCHES_WRITING: usize = 3;
const MAX_GATHERED_BLOCKS: u64 = 64;
/// Tiny drives gather less or nothing, so that the tests' small writes still overlap.
const DRIVE_BLOCKS_PER_GATHERED: u64 = 4096;
/// A batch that stops gathering has no shadow, and takes two flushes. So with shadows it gathers this much more.
const GATHERED_FOR_A_SHADOW: u64 = 4;
/// A batch with more than one write of this size is part of a stream, and is not written twice.
const STREAMED_BLOCKS: usize = 64;

/// A point between two batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    /// The first journal block after it.
    pub sequence: u64,
    /// The last change before it.
    pub ticket: u64,
}

struct Batch {
    end: Mark,
    data: Vec<u64>,
    writes_in_flight: usize,
    records_sent: bool,
}

/// A batch's journal blocks, on their way into the ring.
struct Frame {
    batch: u64,
    first: u64,
    blocks: Buffer,
    /// Held back until the running checkpoint ends, to bound the overlay.
    throttled: bool,
}

pub struct Journal {
    identity: Identity,
    layout: Layout,
    session: u64,
    /// The newest durable superblock's.
    generation: u64,
    start: u64,
    /// While the superblock has no room to name another session, this one must leave no trace.
    sessions_full: bool,

    submitted: u64,
    records: Vec<u8>,
    /// Whether any of those is to be written at once.
    pub is_hurried: bool,
    unhurried: UnhurriedPace,
    data: Vec<(u64, Bytes)>,
    /// How much of it has a record, and how much of that came in large writes.
    recorded_blocks: usize,
    streamed_blocks: usize,
    last_batch_changes: u64,
    /// Data by address, until the drive can return it.
    unwritten: FxHashMap<u64, Bytes>,
    /// The last block's piece, for the next block to repeat.
    previous_piece: Vec<u8>,

    batches: VecDeque<Batch>,
    first_batch: u64,
    batches_writing: usize,
    unsent: VecDeque<Frame>,
    closed: Mark,
    written: Mark,
    pub barriers: Barriers,
    sealer: Sealer,
}

impl Journal {
    /// Continues the journal in the superblock's newest session, whose first `seal` is durable.
    pub fn new(superblock: &Superblock, seal: Seal) -> Self {
        let session = superblock.sessions.last().expect("recovery has begun a session");
        let end = Mark { sequence: session.first, ticket: 0 };
        Self {
            identity: superblock.identity.clone(),
            layout: superblock.layout.clone(),
            session: session.id,
            generation: superblock.generation,
            start: superblock.journal_start,
            sessions_full: superblock.sessions.len() == MAX_SESSIONS,
            submitted: 0,
            records: Vec::new(),
            is_hurried: false,
            unhurried: UnhurriedPace::default(),
            data: Vec::new(),
            recorded_blocks: 0,
            streamed_blocks: 0,
            last_batch_changes: 0,
            unwritten: FxHashMap::default(),
            previous_piece: seal.last_piece.clone(),
            batches: VecDeque::new(),
            first_batch: 0,
            batches_writing: 0,
            unsent: VecDeque::new(),
            closed: end,
            written: end,
            barriers: Barriers::new(end),
            sealer: Sealer::new(superblock, seal),
        }
    }

    /// Adds one block of data for the next record.
    pub fn stage(&mut self, address: u64, block: Bytes) {
        self.unwritten.insert(address, block.clone());
        self.data.push((address, block));
    }

    /// Whether the next write is likely to be all the data of its batch.
    pub fn expects_lone_write(&self) -> bool {
        self.data.is_empty() && self.last_batch_changes <= 1
    }

    pub fn append(&mut self, record: &Record) -> Ticket {
        record.append_to(&mut self.records);
        let blocks =
            self.data.len() - std::mem::replace(&mut self.recorded_blocks, self.data.len());
        self.streamed_blocks += if blocks >= STREAMED_BLOCKS { blocks } else { 0 };
        self.submitted += 1;
        self.is_hurried = true;
        Ticket(self.submitted)
    }

    pub fn submitted(&self) -> u64 {
        self.submitted
    }

    pub fn durable_ticket(&self) -> u64 {
        // A shadow can be durable before its frame.
        self.sealer.sealed_ticket().min(self.barriers.durable().ticket)
    }

    pub fn unwritten(&self, address: u64) -> Option<&Bytes> {
        self.unwritten.get(&address)
    }

    pub fn end(&self) -> u64 {
        self.closed.sequence
    }

    pub fn blocks_in_use(&self) -> u64 {
        self.closed.sequence - self.start
    }

    /// Whether changes wait for a checkpoint.
    pub fn is_blocked(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn is_wrapping(&self) -> bool {
        let ring = self.layout.tuning.journal_blocks;
        let durable = self.barriers.durable().sequence;
        durable < self.end() && durable.saturating_sub(1) / ring < (self.end() - 1) / ring
    }

    pub fn poll(&mut self, io: &mut Io, throttle: bool) {
        if self.is_hurried && self.may_start_batch(io.sync_method()) {
            self.close_batch(io, throttle);
        }
        let durable = self.barriers.durable();
        self.sealer.poll(io, &self.identity, self.generation, durable, self.written);
        // A barrier that just missed the seal would cost its commits a whole further flush.
        if self.sealer.is_writing() && io.sync_method() == SyncMethod::Barrier {
            return;
        }
        let is_landing = self.expects_barrier(io.sync_method());
        self.barriers.poll(io, self.written, is_landing);
    }

    /// Whether a batch that is being written will have a barrier of its own as soon as it lands.
    fn expects_barrier(&self, sync_method: SyncMethod) -> bool {
        sync_method == SyncMethod::Barrier && self.batches_writing > 0 && !self.is_blocked()
    }

    /// A batch costs two requests and a journal block however small it is, so a small one gathers
    /// more until the next barrier could take it. So each barrier has one frame, which is all that a seal
    /// can announce before it exists. A second would wait for a further seal. Shadows that overlap need not gather.
    fn may_start_batch(&self, sync_method: SyncMethod) -> bool {
        let is_ready = self.sealer.is_ready_for_a_shadow(self.barriers.durable());
        if is_ready && self.sealer.overlaps() {
            return true;
        }
        let is_flushing = self.written > self.barriers.durable()
            || (sync_method == SyncMethod::Barrier && self.barriers.in_flight());
        let is_behind_another =
            self.batches_writing > 0 || is_flushing || (self.sealer.has_shadows() && !is_ready);
        !(is_behind_another && self.is_small()) && self.batches_writing < MAX_BATCHES_WRITING
    }

    fn is_small(&self) -> bool {
        let (blocks, drive) = (self.data.len() as u64, self.layout.blocks);
        match self.sealer.has_shadows() {
            true => {
                blocks < GATHERED_FOR_A_SHADOW * drive / DRIVE_BLOCKS_PER_GATHERED
                    && self.is_worth_a_shadow()
            }
            false => blocks < (drive / DRIVE_BLOCKS_PER_GATHERED).min(MAX_GATHERED_BLOCKS),
        }
    }

    fn is_worth_a_shadow(&self) -> bool {
        self.streamed_blocks <= STREAMED_BLOCKS
            && self.sealer.has_room_for(self.frame_blocks() + self.data.len())
    }

    /// Whether there are records that no other has come to take along.
    pub fn has_only_unhurried(&self, io: &Io) -> bool {
        !self.is_hurried && !self.records.is_empty() && self.may_start_batch(io.sync_method())
    }

    /// When those may have a write of their own.
    pub fn unhurried_turn(&self) -> Time {
        self.unhurried.next_turn()
    }

    pub fn await_unhurried(&mut self) {
        self.unhurried.is_awaited |= !self.records.is_empty();
    }

    pub fn write_unhurried(&mut self, now: Time, io: &mut Io) {
        self.unhurried.take_turn(now);
        self.close_batch(io, false);
    }

    /// Ends the batch, so that a checkpoint can cover exactly what has been submitted.
    pub fn cut(&mut self, io: &mut Io) -> Mark {
        if !self.records.is_empty() {
            self.close_batch(io, false);
        }
        self.closed
    }

    /// Whether all data before `cut` is written, and no write before it is in flight.
    pub fn has_settled(&self, cut: Mark) -> bool {
        let before = self.batches.iter().take_while(|batch| batch.end <= cut);
        before.map(|batch| batch.writes_in_flight).all(|writes| writes == 0)
    }

    /// Frees the ring up to `cut`, which the durable superblock `generation` covers. Records that
    /// found no room before it are durable too now, and need never be written.
    pub fn trim(&mut self, io: &mut Io, cut: Mark, generation: u64) {
        self.start = cut.sequence;
        self.generation = generation;
        self.sessions_full = false;
        while let Some(frame) = self.unsent.pop_front_if(|frame| frame.first < cut.sequence) {
            self.batch(frame.batch).records_sent = true;
        }
        self.unsent.iter_mut().for_each(|frame| frame.throttled = false);
        self.advance_written(io);
        self.barriers.raise(cut);
        self.send_frames(io);
    }

    pub fn finish_write(&mut self, io: &Io, batch: u64) {
        let batch = self.batch(batch);
        batch.writes_in_flight -= 1;
        if batch.writes_in_flight == 0 {
            for address in std::mem::take(&mut batch.data) {
                self.unwritten.remove(&address);
            }
            self.batches_writing -= 1;
            self.advance_written(io);
        }
    }

    pub fn finish_barrier(&mut self) {
        self.barriers.finish();
        self.sealer.finish_barrier(&self.barriers);
    }

    pub fn finish_seal(&mut self, io: &Io, number: u64) {
        self.sealer.finish_write(number, io.sync_method(), &mut self.barriers);
    }

    fn batch(&mut self, number: u64) -> &mut Batch {
        &mut self.batches[(number - self.first_batch) as usize]
    }

    fn add_writes(&mut self, batch: u64, writes: usize) {
        let batch = self.batch(batch);
        let starts_writing = batch.writes_in_flight == 0 && writes > 0;
        batch.writes_in_flight += writes;
        self.batches_writing += usize::from(starts_writing);
    }

    fn advance_written(&mut self, io: &Io) {
        let is_written = |batch: &mut Batch| batch.records_sent && batch.writes_in_flight == 0;
        while let Some(batch) = self.batches.pop_front_if(is_written) {
            self.first_batch += 1;
            self.written = batch.end;
        }
        if io.sync_method() == SyncMethod::Fua {
            self.barriers.raise(self.written);
        }
    }

    fn close_batch(&mut self, io: &mut Io, throttled: bool) {
        let number = self.first_batch + self.batches.len() as u64;
        let first = self.closed.sequence;
        let is_ready = self.sealer.is_ready_for_a_shadow(self.barriers.durable());
        let has_shadow = is_ready && self.is_worth_a_shadow();
        let blocks = self.encode_frame();
        self.is_hurried = false;
        self.last_batch_changes = self.submitted - self.closed.ticket;
        self.closed = Mark { sequence: first + blocks.blocks() as u64, ticket: self.submitted };
        self.sealer.add_frame(first, self.closed, self.previous_piece.clone());
        self.batches.push_back(Batch {
            end: self.closed,
            data: self.data.iter().map(|(address, _)| *address).collect(),
            writes_in_flight: 0,
            records_sent: false,
        });
        let writes = io.write_blocks(Purpose::WriteData, number, &self.data);
        let frame = Frame { batch: number, first, blocks, throttled };
        if has_shadow && self.may_send(&frame) {
            self.write_shadow(io, &frame);
        }
        self.data.clear();
        (self.recorded_blocks, self.streamed_blocks) = (0, 0);
        self.add_writes(number, writes);
        self.unsent.push_back(frame);
        self.send_frames(io);
    }

    fn write_shadow(&mut self, io: &mut Io, Frame { first, blocks, .. }: &Frame) {
        let addresses = (*first..).map(|sequence| self.layout.journal_address(sequence));
        let frame = addresses.zip(blocks.chunks(holdfast_block::BLOCK_BYTES));
        let data = self.data.iter().map(|(address, block)| (*address, &block[..]));
        let copied = Vec::from_iter(frame.chain(data));
        self.sealer.write_shadow(io, &self.identity, self.barriers.durable(), &copied);
    }

    fn may_send(&self, frame: &Frame) -> bool {
        let limit = self.start + self.layout.tuning.journal_blocks;
        !self.sessions_full
            && !frame.throttled
            && frame.first + frame.blocks.blocks() as u64 <= limit
    }

    fn frame_blocks(&self) -> usize {
        self.records.len().div_ceil(PIECE_BYTES).max(1)
    }

    fn encode_frame(&mut self) -> Buffer {
        let count = self.frame_blocks();
        let mut pieces = self.records.chunks(PIECE_BYTES);
        let mut blocks = Buffer::zeroed(count);
        let mut previous = Piece { bytes: &self.previous_piece, ends_frame: true };
        for n in 0..count {
            let own =
                Piece { bytes: pieces.next().unwrap_or_default(), ends_frame: n + 1 == count };
            let block = JournalBlock {
                session: self.session,
                sequence: self.closed.sequence + n as u64,
                durable: self.barriers.durable().sequence,
                generation: self.generation,
                own,
                previous,
            };
            block.encode(&self.identity, blocks.block_mut(n));
            previous = own;
        }
        let last_piece = self.records.get((count - 1) * PIECE_BYTES..).unwrap_or_default();
        last_piece.clone_into(&mut self.previous_piece);
        self.records.clear();
        blocks
    }

    fn send_frames(&mut self, io: &mut Io) {
        while self.unsent.front().is_some_and(|frame| self.may_send(frame))
            && let Some(Frame { batch, first, mut blocks, .. }) = self.unsent.pop_front()
        {
            let ring = self.layout.journal.clone();
            let address = self.layout.journal_address(first);
            let before_end = (ring.end - address) as usize;
            io.stats.journal_wraps += u64::from(blocks.blocks() >= before_end);
            if blocks.blocks() > before_end {
                let wrapped = Buffer::copy_of(&blocks[before_end * holdfast_block::BLOCK_BYTES..]);
                blocks.resize(before_end);
                io.write(Purpose::WriteJournal, batch, ring.start, wrapped);
                self.add_writes(batch, 1);
            }
            io.write(Purpose::WriteJournal, batch, address, blocks);
            self.add_writes(batch, 1);
            self.batch(batch).records_sent = true;
        }
    }
}
