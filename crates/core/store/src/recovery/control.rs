//! Tells a ruined sector from a drive that is failing its reads for the moment.
//!
//! Replay takes an unreadable block at the journal's end for a torn write. That is right if the
//! sector is ruined. If instead the cable or the controller is at fault, the block may hold an
//! acknowledged change. So each read that fails is followed by a control: a read of a block that
//! is known to be sound.
//!
//! Invariant: replay is told that a block is unreadable only if every control has succeeded. On a
//! drive that fails any share of its reads at random, the chance that all ten attempts at a sound
//! block fail while their ten controls succeed is under one in a million.

use holdfast_drive::Buffer;

use crate::Failure;
use crate::io::{Fetched, Finished, Io, Purpose, Unavailable};

#[derive(Default)]
pub struct Controls {
    /// A block that has been read successfully. Controls begin once there is one.
    sound_block: Option<u64>,
    in_flight: usize,
    has_failed: bool,
}

impl Controls {
    pub fn begin(&mut self, sound_block: u64) {
        self.sound_block = Some(sound_block);
    }

    pub fn read_failed(&mut self, io: &mut Io) {
        if let Some(block) = self.sound_block {
            io.read(Purpose::ReadAsControl, 0, block, Buffer::zeroed(1));
            self.in_flight += 1;
        }
    }

    pub fn finish(&mut self, control: &Finished) {
        self.in_flight -= 1;
        self.has_failed |= control.buffer.is_empty();
    }

    pub fn are_in_flight(&self) -> bool {
        self.in_flight > 0
    }

    /// Fails if `fetched` has unreadable blocks whose sectors may not be the cause.
    pub fn confirm(&self, fetched: &Fetched) -> Result<(), Failure> {
        assert!(!self.are_in_flight(), "a verdict needs the outcome of every control");
        match self.has_failed && fetched.contains(&Err(Unavailable::Unreadable)) {
            true => Err(Failure::ErraticReads),
            false => Ok(()),
        }
    }
}
