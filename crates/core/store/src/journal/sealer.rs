//! Writes a [`Seal`] behind durable frames. Only then are they reported, so that recovery can tell a
//! reported frame that has rotted from one that a cut has torn.
//!
//! Invariant: seals take their two places in turn, each once the last is durable, and each covers exactly
//! what the last one announced. So a cut garbles at most one, and the other says what that one covered.
//!
//! On a drive that tears cleanly, a small batch has a shadow instead, which is written beside its frame. Shadows
//! and seals then take larger places in turn. No cut garbles those, so nothing is announced. With more than two
//! places shadows overlap, but one place always keeps the last of them that is durable with all that it covers.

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
    /// With so many requests.
    Writing(usize),
    Flushing(BarrierNumber),
    Durable,
}

struct Unsealed {
    first: u64,
    end: Mark,
    last_piece: Vec<u8>,
}

/// A seal or a shadow, and the end of what it covers.
struct Proving {
    end: Mark,
    progress: Progress,
}

pub struct Sealer {
    unsealed: VecDeque<Unsealed>,
    newest: Seal,
    /// The last few, oldest first, and the number of the first.
    proving: VecDeque<Proving>,
    first_proving: u64,
    /// The last change that durable seals and shadows cover without a gap.
    sealed_ticket: u64,
    /// The blocks of each.
    places: Vec<Vec<u64>>,
    has_shadows: bool,
}

impl Sealer {
    /// Both places hold `first`, or all hold only old stamps.
    pub fn new(superblock: &Superblock, first: Seal) -> Self {
        let has_shadows = superblock.proof.has_shadows();
        Self {
            unsealed: VecDeque::new(),
            newest: first,
            proving: VecDeque::new(),
            first_proving: 0,
            sealed_ticket: 0,
            places: match has_shadows {
                true => superblock.proof.places(&superblock.layout),
                false => SEAL_ADDRESSES.map(|it| vec![it]).into(),
            },
            has_shadows,
        }
    }

    pub fn add_frame(&mut self, first: u64, end: Mark, last_piece: Vec<u8>) {
        self.unsealed.push_back(Unsealed { first, end, last_piece });
    }

    pub fn sealed_ticket(&self) -> u64 {
        self.sealed_ticket
    }

    pub fn is_writing(&self) -> bool {
        self.proving.iter().any(|it| matches!(it.progress, Progress::Writing(_)))
    }

    pub fn has_shadows(&self) -> bool {
        self.has_shadows
    }

    /// Whether a shadow may be written while an earlier one is in flight.
    pub fn overlaps(&self) -> bool {
        self.places.len() > 2
    }

    /// Whether a shadow of so many blocks would fit a place.
    pub fn has_room_for(&self, blocks: usize) -> bool {
        self.has_shadows && shadow::most_blocks(blocks) <= self.places[0].len() as u64
    }

    /// Whether the next frame could have a shadow. That seals only what is durable, so every other must have its own.
    pub fn is_ready_for_a_shadow(&self, durable: Mark) -> bool {
        let seals_the_rest = self.unsealed.back().is_none_or(|frame| frame.end <= durable);
        self.has_shadows && seals_the_rest && self.has_a_free_place(durable)
    }

    /// How many of `proving` are no longer needed, once one more is written.
    fn finished(&self, durable: Mark) -> usize {
        let is_finished =
            |it: &&Proving| matches!(it.progress, Progress::Durable) && it.end <= durable;
        self.proving.iter().take_while(is_finished).count()
    }

    fn has_a_free_place(&self, durable: Mark) -> bool {
        self.proving.len() - self.finished(durable) < self.places.len() - 1
    }

    /// Copies the frame that was added last, and its data. It must have been ready for that frame.
    pub fn write_shadow(
        &mut self,
        io: &mut Io,
        identity: &Identity,
        durable: Mark,
        blocks: &[(u64, &[u8])],
    ) {
        let Unsealed { first, end, .. } =
            self.unsealed.drain(..).next_back().expect("it was added");
        let stamp =
            Stamp { session: self.newest.session, durable: durable.sequence, frame: Some(first) };
        self.write(io, durable, end, stamp.encode(identity, blocks, self.next_offset()));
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
        let covered = match self.has_shadows {
            true => self.unsealed.partition_point(|frame| frame.end <= durable),
            false => self.unsealed.partition_point(|frame| self.newest.next_covers(frame.first)),
        };
        let is_due = covered > 0 && self.unsealed[covered - 1].end <= durable;
        if !is_due || !self.has_a_free_place(durable) {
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
        if self.has_shadows {
            let stamp = Stamp { session: self.newest.session, durable: end.sequence, frame: None };
            seal = stamp.encode(identity, &[(SEAL_ADDRESSES[0], &seal)], self.next_offset());
        }
        self.write(io, durable, end, seal);
    }

    fn next_number(&self) -> u64 {
        self.first_proving + self.proving.len() as u64
    }

    fn next_place(&self) -> usize {
        (self.next_number() % self.places.len() as u64) as usize
    }

    fn next_offset(&self) -> usize {
        self.next_place() * self.places[0].len()
    }

    fn write(&mut self, io: &mut Io, durable: Mark, end: Mark, blocks: Buffer) {
        assert!(
            self.has_a_free_place(durable),
            "a seal or a shadow would overwrite one that is needed"
        );
        let (number, place) =
            (self.next_number(), &self.places[self.next_place()][..blocks.blocks()]);
        let requests = if place[place.len() - 1] - place[0] < place.len() as u64 {
            io.write(Purpose::WriteSeal, number, place[0], blocks);
            1
        } else {
            let blocks = place.iter().copied().zip(blocks.chunks(holdfast_block::BLOCK_BYTES));
            io.write_blocks(Purpose::WriteSeal, number, &Vec::from_iter(blocks))
        };
        let finished = self.finished(durable);
        self.proving.drain(..finished);
        self.first_proving += finished as u64;
        self.proving.push_back(Proving { end, progress: Progress::Writing(requests) });
    }

    pub fn finish_write(&mut self, number: u64, sync_method: SyncMethod, barriers: &mut Barriers) {
        let progress = &mut self.proving[(number - self.first_proving) as usize].progress;
        *progress = match (*progress, sync_method) {
            (Progress::Writing(requests @ 2..), _) => Progress::Writing(requests - 1),
            (_, SyncMethod::Fua) => Progress::Durable,
            (_, SyncMethod::Barrier) => Progress::Flushing(barriers.request()),
        };
        self.raise_sealed_ticket();
    }

    pub fn finish_barrier(&mut self, barriers: &Barriers) {
        for Proving { progress, .. } in &mut self.proving {
            if matches!(*progress, Progress::Flushing(it) if barriers.has_completed(it)) {
                *progress = Progress::Durable;
            }
        }
        self.raise_sealed_ticket();
    }

    fn raise_sealed_ticket(&mut self) {
        let durable = self.proving.iter().take_while(|it| matches!(it.progress, Progress::Durable));
        self.sealed_ticket = durable.last().map_or(self.sealed_ticket, |it| it.end.ticket);
    }
}
