//! A block outside the ring, which says how far the journal was durable before it was written.
//!
//! Invariant: it is a journal block that belongs nowhere in the ring, so neither passes for the other.

use holdfast_drive::Buffer;

use super::journal_block::{JournalBlock, NOWHERE, Piece};
use crate::Identity;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seal {
    pub session: u64,
    /// The superblock that was durable before it was written.
    pub generation: u64,
    /// Every journal block below this was durable, with the data that it names. A frame ends here.
    pub end: u64,
    /// Where the next seal will end. If that is `end`, it will cover exactly one more frame.
    pub next_end: u64,
    /// Of the block before `end`, which no block of the ring may have repeated yet.
    pub last_piece: Vec<u8>,
}

impl Seal {
    pub fn encode(&self, identity: &Identity) -> Buffer {
        let block = JournalBlock {
            session: self.session,
            sequence: NOWHERE,
            durable: self.end,
            generation: self.generation,
            own: Piece { bytes: &self.next_end.to_le_bytes(), ends_frame: true },
            previous: Piece { bytes: &self.last_piece, ends_frame: true },
        };
        let mut buffer = Buffer::zeroed(1);
        block.encode(identity, buffer.block_mut(0));
        buffer
    }

    pub fn decode(identity: &Identity, block: &[u8]) -> Option<Self> {
        let block = JournalBlock::decode(identity, block).filter(|it| it.sequence == NOWHERE)?;
        Some(Self {
            session: block.session,
            generation: block.generation,
            end: block.durable,
            next_end: u64::from_le_bytes(block.own.bytes.try_into().ok()?),
            last_piece: block.previous.bytes.to_vec(),
        })
    }

    /// Whether the seal after this one covers the frame that begins at `first`.
    pub fn next_covers(&self, first: u64) -> bool {
        first <= self.end || first < self.next_end
    }
}
