//! Writes a [`Seal`] behind durable frames. Only then are they reported, so that recovery can tell a
//! reported frame that has rotted from one that a cut has torn.
//!
//! Invariant: seals take their two places in turn, each once the last is durable, and each covers exactly
//! what the last one announced. So a cut garbles at most one, and the other says what that one covered.
//!
//! On a drive that tears cleanly, a small batch has a shadow instead, which is written beside its frame. Shadows
//! and seals then share two larger places in the same way. No cut garbles those, so nothing is announced.

use std::collections::VecDeque;

use holdfast_drive::{Buffer, SyncMethod};

use super::{BarrierNumber, Barriers, Mark};
use crate::Identity;
use crate::disk::layout::SEAL_ADDRESSES;
use crate::disk::seal::Seal;
use crate::disk::shadow::{self, Stamp};
use crate::disk::superblock::Superblock;
use crate::io::{Io, Purpose};

#[derive(Clone, Copy)]
enum Progress {
    Writing,
    Flushing(BarrierNumber),
    Durable,
}

struct Unsealed {
    first: u64,
    end: Mark,
    last_piece: Vec<u8>,
}

pub struct Sealer {
    unsealed: VecDeque<Unsealed>,
    /// The newest seal, the last change that it covers, and how far it has got.
    newest: Seal,
    newest_ticket: u64,
    progress: Progress,
    /// The last change that a durable seal covers.
    sealed_ticket: u64,
    /// The first is written next.
    places: [u64; 2],
    /// The size of each, if they are for shadows.
    shadow_blocks: Option<u64>,
}

impl Sealer {
    /// Both places hold `first`, or only old stamps.
    pub fn new(superblock: &Superblock, first: Seal) -> Self {
        let for_shadows = superblock.proof.places();
        Self {
            unsealed: VecDeque::new(),
            newest: first,
            newest_ticket: 0,
            progress: Progress::Durable,
            sealed_ticket: 0,
            places: for_shadows.unwrap_or(SEAL_ADDRESSES),
            shadow_blocks: for_shadows.map(|_| superblock.layout.shadow_blocks()),
        }
    }

    pub fn add_frame(&mut self, first: u64, end: Mark, last_piece: Vec<u8>) {
        self.unsealed.push_back(Unsealed { first, end, last_piece });
    }

    pub fn sealed_ticket(&self) -> u64 {
        self.sealed_ticket
    }

    pub fn is_writing(&self) -> bool {
        matches!(self.progress, Progress::Writing)
    }

    /// Whether a batch could have a shadow, but for the last shadow or seal.
    pub fn holds_up_a_shadow(&self) -> bool {
        self.shadow_blocks.is_some() && !matches!(self.progress, Progress::Durable)
    }

    pub fn can_shadow(&self, blocks: usize) -> bool {
        self.shadow_blocks.is_some_and(|most| shadow::most_blocks(blocks) <= most)
            && !self.holds_up_a_shadow()
    }

    /// Copies the frame that was added last, and its data. All earlier frames must be durable, and are sealed by it.
    pub fn write_shadow(&mut self, io: &mut Io, identity: &Identity, blocks: &[(u64, &[u8])]) {
        assert!(self.can_shadow(blocks.len()), "a shadow would overwrite something");
        let Unsealed { first, end, .. } =
            self.unsealed.drain(..).next_back().expect("it was added");
        let stamp = Stamp { session: self.newest.session, durable: first, is_shadow: true };
        self.write(io, end, stamp.encode(identity, blocks, 1));
    }

    /// Writes the next seal if its turn has come. It announces what is `written`, which one barrier will cover.
    pub fn poll(
        &mut self,
        io: &mut Io,
        identity: &Identity,
        generation: u64,
        durable: Mark,
        written: Mark,
    ) {
        let covered = match self.shadow_blocks {
            Some(_) => self.unsealed.partition_point(|frame| frame.end <= durable),
            None => self.unsealed.partition_point(|frame| self.newest.next_covers(frame.first)),
        };
        let is_due = covered > 0 && self.unsealed[covered - 1].end <= durable;
        if !is_due || !matches!(self.progress, Progress::Durable) {
            return;
        }
        let Unsealed { end, last_piece, .. } =
            self.unsealed.drain(..covered).next_back().expect("it covers a frame");
        self.newest = Seal {
            session: self.newest.session,
            generation,
            end: end.sequence,
            next_end: written.sequence,
            last_piece,
        };
        let mut seal = self.newest.encode(identity);
        if self.shadow_blocks.is_some() {
            let stamp =
                Stamp { session: self.newest.session, durable: end.sequence, is_shadow: false };
            seal = stamp.encode(identity, &[(SEAL_ADDRESSES[0], &seal)], 1);
        }
        self.write(io, end, seal);
    }

    fn write(&mut self, io: &mut Io, end: Mark, blocks: Buffer) {
        (self.newest_ticket, self.progress) = (end.ticket, Progress::Writing);
        io.write(Purpose::WriteSeal, 0, self.places[0], blocks);
        self.places.reverse();
    }

    pub fn finish_write(&mut self, sync_method: SyncMethod, barriers: &mut Barriers) {
        match sync_method {
            SyncMethod::Fua => self.become_durable(),
            SyncMethod::Barrier => self.progress = Progress::Flushing(barriers.request()),
        }
    }

    pub fn finish_barrier(&mut self, barriers: &Barriers) {
        if matches!(self.progress, Progress::Flushing(it) if barriers.has_completed(it)) {
            self.become_durable();
        }
    }

    fn become_durable(&mut self) {
        (self.sealed_ticket, self.progress) = (self.newest_ticket, Progress::Durable);
    }
}
