//! Writes a [`Seal`] behind durable frames. Only then are they reported, so that recovery can tell a
//! reported frame that has rotted from one that a cut has torn.
//!
//! Invariant: seals take their two places in turn, each once the last is durable, and each covers exactly
//! what the last one announced. So a cut garbles at most one, and the other says what that one covered.

use std::collections::VecDeque;

use holdfast_drive::SyncMethod;

use super::{BarrierNumber, Barriers, Mark};
use crate::Identity;
use crate::disk::layout::SEAL_ADDRESSES;
use crate::disk::seal::Seal;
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
}

impl Sealer {
    /// Both places hold `first`.
    pub fn new(first: Seal) -> Self {
        Self {
            unsealed: VecDeque::new(),
            newest: first,
            newest_ticket: 0,
            progress: Progress::Durable,
            sealed_ticket: 0,
            places: SEAL_ADDRESSES,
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

    /// Writes the next seal if its turn has come. It announces what is `written`, which one barrier will cover.
    pub fn poll(
        &mut self,
        io: &mut Io,
        identity: &Identity,
        generation: u64,
        durable: Mark,
        written: Mark,
    ) {
        let covered = self.unsealed.partition_point(|frame| self.newest.next_covers(frame.first));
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
        (self.newest_ticket, self.progress) = (end.ticket, Progress::Writing);
        io.write(Purpose::WriteSeal, 0, self.places[0], self.newest.encode(identity));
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
