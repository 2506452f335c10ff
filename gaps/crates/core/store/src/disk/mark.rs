//! The block in which a process says that it has begun to use the drive. Whoever used it before reads
//! that within a second, and stops. This is an alarm: the superblock says whose the drive is.
//!
//! Invariant: release 1 can read the first 24 bytes. Its servers overwrite any mark that they cannot.

use std::time::Duration;

use holdfast_block::{BLOCK_BYTES, ChecksumKey};
use holdfast_drive::{Buffer, Operation};

use super::layout::OWNER_ADDRESS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    /// Its writer is waiting for another to stop.
    pub is_claim: bool,
    /// Stands for the writer.
    pub place: u64,
    /// Stands for the writer's IP address. Release 1 wrote 0.
    pub address: u64,
}

impl Mark {
    pub const READ_EVERY: Duration = Duration::from_secs(1);
    /// A server of release 1 that a claim has ousted has sent its last write well within this.
    pub const RELEASE_1_LETS_GO: Duration = Duration::from_secs(10);

    pub fn read() -> Operation {
        Operation::Read { block: OWNER_ADDRESS, buffer: Buffer::zeroed(1) }
    }

    /// Every machine sees the drive's cache, so it needs no barrier.
    pub fn write(self) -> Operation {
        let kind = if self.is_claim { b"claimed " } else { b"held    " };
        let mut block = [0; BLOCK_BYTES];
        block[..8].copy_from_slice(kind);
        block[8..16].copy_from_slice(&self.place.to_le_bytes());
        let checksum = checksum_of(&block);
        block[16..24].copy_from_slice(&checksum.to_le_bytes());
        block[24..32].copy_from_slice(&self.address.to_le_bytes());
        Operation::Write { block: OWNER_ADDRESS, buffer: Buffer::copy_of(&block), fua: false }
    }

    pub fn decode(block: &[u8]) -> Option<Self> {
        let &[kind, place, checksum, address] = block.as_chunks().0.first_chunk()?;
        (u64::from_le_bytes(checksum) == checksum_of(block)).then(|| Self {
            is_claim: kind == *b"claimed ",
            place: u64::from_le_bytes(place),
            address: u64::from_le_bytes(address),
        })
    }
}

fn checksum_of(block: &[u8]) -> u64 {
    ChecksumKey::new([0; 32]).of_bytes(&block[..16]).0
}
