//! Whole but empty blocks for the places in the ring that hold no other. With them in place, nothing
//! else there is legitimate, so a frame that has turned to zeros does not pass for one never written.
//!
//! Invariant: those nearest the journal's end are written last, so the recovery after a cut finds the rest.

use holdfast_block::BLOCK_BYTES;

use crate::Identity;
use crate::disk::journal_block::JournalBlock;
use crate::io::{Io, Purpose};

/// 8 MiB, which is as far as a replay looks beyond the last garbled block.
const AT_ONCE: usize = 2048;

pub struct Fillers {
    block: [u8; BLOCK_BYTES],
    unsent: Vec<u64>,
}

impl Fillers {
    /// The addresses are in the order in which the journal will reach them.
    pub fn new(identity: &Identity, addresses: impl Iterator<Item = u64>) -> Self {
        Self { block: JournalBlock::filler(identity), unsent: addresses.collect() }
    }

    pub fn are_sent(&self) -> bool {
        self.unsent.is_empty()
    }

    /// Make these durable before sending more.
    pub fn send_some(&mut self, io: &mut Io) {
        let last = self.unsent.drain(self.unsent.len().saturating_sub(AT_ONCE)..);
        let blocks = Vec::from_iter(last.map(|address| (address, &self.block)));
        io.write_blocks(Purpose::WriteJournal, 0, &blocks);
    }
}
