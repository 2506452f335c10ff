//! Invariant: an empty store is its superblocks and nothing else. Every other block is reached
//! only through a checksum or carries the drive's identity, so what the drive held before is inert.

use holdfast_drive::blocking::Machine;
use holdfast_drive::{Completion, Request};

use crate::disk::layout::{Layout, SUPERBLOCK_SLOTS, Tuning};
use crate::disk::superblock::Superblock;
use crate::io::Io;
use crate::{Identity, OpenError};

/// Writes an empty store, with a layout that suits the drive's size (from 4 MiB to 256 TiB).
pub struct Format {
    io: Io,
    barrier_issued: bool,
    outcome: Option<Result<(), OpenError>>,
}

impl Format {
    pub fn new(blocks: u64, identity: Identity) -> Result<Self, OpenError> {
        Self::with_tuning(blocks, identity, Tuning::for_drive(blocks))
    }

    pub fn with_tuning(blocks: u64, identity: Identity, tuning: Tuning) -> Result<Self, OpenError> {
        let mut superblock = Superblock {
            identity,
            layout: Layout::new(blocks, tuning)?,
            generation: 0,
            root: 0,
            journal_start: 0,
            starts: 0,
            maps_lost: 0,
            sessions: Vec::new(),
        };
        let mut io = Io::default();
        // Every slot, so that no superblock of an earlier store survives.
        for generation in 0..SUPERBLOCK_SLOTS {
            superblock.generation = generation;
            io.write_superblock(&superblock);
        }
        Ok(Self { io, barrier_issued: false, outcome: Some(Ok(())) })
    }

    pub fn poll_io(&mut self) -> Option<Request> {
        self.io.pop()
    }

    pub fn handle_completion(&mut self, completion: Completion) {
        if let Err(failure) = self.io.finish(completion) {
            self.outcome = Some(Err(failure.into()));
        }
        if self.io.is_idle() && !std::mem::replace(&mut self.barrier_issued, true) {
            self.io.barrier();
        }
    }

    /// `Some` once, when no I/O is in flight.
    pub fn poll_done(&mut self) -> Option<Result<(), OpenError>> {
        self.outcome.take_if(|_| self.io.is_idle())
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
