//! Invariant: an empty store is its superblocks, and its places for shadows if it has any. Every other block is reached
//! only through a checksum or carries the drive's identity, so what the drive held before is inert.
//!
//! A cut can turn any block being written into garbage, which looks like somebody else's data. So
//! superblocks are written only behind a durable [`mark`], and no store opens until that is gone.
//! The ring gets its [`Fillers`] last. If a cut interrupts that, the first recovery finishes it.

use std::collections::VecDeque;

use holdfast_block::BLOCK_BYTES;
use holdfast_drive::blocking::Machine;
use holdfast_drive::{Completion, Request};

use crate::disk::layout::{LONGEST_RING, Layout, Tuning};
use crate::disk::shadow::{self, Proof, Run};
use crate::disk::superblock::{MARK_ADDRESS, Superblock, mark};
use crate::io::{Io, Purpose};
use crate::journal::Fillers;
use crate::{Identity, OpenError, Owner};

pub const LONGEST_POOL_NAME: usize = 32;

/// Writes an empty store, with a layout that suits the drive's size (from 4 MiB to 256 TiB).
pub struct Format {
    io: Io,
    superblock: Superblock,
    /// Sets of blocks still to be written. Each is made durable before the next.
    steps: VecDeque<Vec<(u64, [u8; BLOCK_BYTES])>>,
    fillers: Fillers,
    is_flushed: bool,
    outcome: Option<Result<(), OpenError>>,
}

impl Format {
    /// For a store that no server is meant to open.
    pub fn new(blocks: u64, identity: Identity) -> Result<Self, OpenError> {
        Self::with_tuning(blocks, identity, Tuning::for_drive(blocks))
    }

    pub fn with_tuning(blocks: u64, identity: Identity, tuning: Tuning) -> Result<Self, OpenError> {
        Self::owned_by(None, blocks, identity, tuning)
    }

    pub fn owned_by(
        owner: Option<Owner>,
        blocks: u64,
        identity: Identity,
        tuning: Tuning,
    ) -> Result<Self, OpenError> {
        Self::in_pool("", owner, blocks, identity, tuning)
    }

    pub fn in_pool(
        pool: &str,
        owner: Option<Owner>,
        blocks: u64,
        identity: Identity,
        tuning: Tuning,
    ) -> Result<Self, OpenError> {
        assert!(pool.len() <= LONGEST_POOL_NAME, "the name would not fit in a superblock");
        let superblock = Superblock {
            release: Default::default(),
            identity,
            owner,
            pool: pool.to_owned(),
            layout: Layout::new(blocks, tuning)?,
            generation: 0,
            root_pages: Vec::new(),
            journal_start: 0,
            starts: 0,
            dropped_at: None,
            drops_are_unsealed: false,
            index: Default::default(),
            spill: None,
            proof: Default::default(),
            sessions: Vec::new(),
        };
        Ok(Self::of(superblock))
    }

    /// As [`OpenOptions::tears_cleanly`](crate::OpenOptions::tears_cleanly) would declare it later.
    pub fn tearing_cleanly(self) -> Self {
        let layout = &self.superblock.layout;
        let mut all = Run::all(layout);
        let runs = std::array::from_fn(|_| all.next().expect("they are a small part of any drive"));
        let proof = Proof::shadows(runs, layout, Default::default());
        Self::of(Superblock { proof, ..self.superblock })
    }

    fn of(mut superblock: Superblock) -> Self {
        let unused = shadow::unused(&superblock.identity, &superblock.layout, superblock.proof);
        let places = unused.iter().map(|(address, block)| (*address, block.as_chunks().0[0]));
        // Every slot, so that no superblock of an earlier store survives.
        let [[first, even], [second, odd]] = [0, 1].map(|generation| {
            superblock.generation = generation;
            superblock.addresses().map(|address| (address, superblock.encode()))
        });
        // The first block stays zero for as long as the mark counts: see `recovery::superblocks`.
        let steps = [
            vec![(MARK_ADDRESS, mark())],
            [second, even, odd].into_iter().chain(places).collect(),
            vec![(MARK_ADDRESS, [0; BLOCK_BYTES])],
            vec![first],
        ];
        // A longer ring is a test's way to reach high addresses, and never goes round.
        let ring = superblock.layout.journal.clone().take(LONGEST_RING as usize);
        let fillers = Fillers::new(&superblock.identity, ring);
        Self {
            io: Io::default(),
            superblock,
            steps: steps.into(),
            fillers,
            is_flushed: true,
            outcome: Some(Ok(())),
        }
    }

    /// For a drive that is [`OpenError::HalfFormatted`]. Its mark is not written again, since a cut
    /// could tear that too.
    pub fn resumed(mut self) -> Self {
        self.steps.pop_front();
        self
    }

    pub fn poll_io(&mut self) -> Option<Request> {
        if self.io.is_idle() && matches!(self.outcome, Some(Ok(()))) {
            if !std::mem::replace(&mut self.is_flushed, true) {
                self.io.barrier();
            } else if let Some(blocks) = self.steps.pop_front() {
                self.io.write_blocks(Purpose::WritePages, 0, &blocks);
                self.is_flushed = false;
            } else if !self.fillers.are_sent() {
                self.fillers.send_some(&mut self.io);
                self.is_flushed = false;
            }
        }
        self.io.pop()
    }

    pub fn handle_completion(&mut self, completion: Completion) {
        if let Err(failure) = self.io.finish(completion) {
            self.outcome = Some(Err(failure.into()));
        }
    }

    /// `Some` once, when no I/O is in flight.
    pub fn poll_done(&mut self) -> Option<Result<(), OpenError>> {
        let is_written = self.steps.is_empty() && self.fillers.are_sent() && self.is_flushed;
        self.outcome.take_if(|outcome| (is_written || outcome.is_err()) && self.io.is_idle())
    }
}

impl Machine for Format {
    type Output = Result<(), OpenError>;

    fn poll_io(&mut self) -> Option<Request> {
        self.poll_io()
    }

    fn handle_completion(&mut self, completion: Completion) {
        self.handle_completion(completion);
    }

    fn poll_done(&mut self) -> Option<Self::Output> {
        self.poll_done()
    }
}
