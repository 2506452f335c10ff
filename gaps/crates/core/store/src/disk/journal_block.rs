//! One block of the journal ring.
//!
//! Invariant: a block carries its own piece of the record stream and a copy of its predecessor's,
//! so any one damaged block can be rebuilt from the next, at no cost in I/O.

use holdfast_block::{BLOCK_BYTES, DriveId};
use zerocopy::little_endian::{U16, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::Identity;

pub const PIECE_BYTES: usize = (BLOCK_BYTES - size_of::<Header>()) / 2;
/// The sequence number of a block that is no part of the journal.
pub const NOWHERE: u64 = u64::MAX;
const CHECKSUM_BYTES: usize = 8;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    /// Of the rest of the header and both pieces.
    checksum: U64,
    drive: U64,
    session: U64,
    sequence: U64,
    durable: U64,
    generation: U64,
    /// Of this block's piece, then of its predecessor's.
    lengths: [U16; 2],
    ends_frame: [u8; 2],
}

/// Part of a frame: the records of one batch, which count together or not at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece<'a> {
    pub bytes: &'a [u8],
    pub ends_frame: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct JournalBlock<'a> {
    /// The opening of the store that wrote it.
    pub session: u64,
    /// Counts blocks since the format, so it differs on each lap of the ring.
    pub sequence: u64,
    /// Every block below this, and the data it names, was durable before this one was written.
    pub durable: u64,
    /// The superblock that was durable before this block was written.
    pub generation: u64,
    pub own: Piece<'a>,
    pub previous: Piece<'a>,
}

impl<'a> JournalBlock<'a> {
    /// A whole block that belongs nowhere.
    pub fn filler(identity: &Identity) -> [u8; BLOCK_BYTES] {
        let (own, mut block) = (Piece { bytes: &[], ends_frame: true }, [0; BLOCK_BYTES]);
        Self { session: 0, sequence: NOWHERE, durable: 0, generation: 0, own, previous: own }
            .encode(identity, &mut block);
        block
    }

    pub fn encode(&self, identity: &Identity, block: &mut [u8; BLOCK_BYTES]) {
        let pieces = [self.own, self.previous];
        let header = Header {
            checksum: 0.into(),
            drive: identity.drive.0.into(),
            session: self.session.into(),
            sequence: self.sequence.into(),
            durable: self.durable.into(),
            generation: self.generation.into(),
            lengths: pieces.map(|piece| U16::new(piece.bytes.len() as u16)),
            ends_frame: pieces.map(|piece| piece.ends_frame.into()),
        };
        let mut end = 0;
        for part in [header.as_bytes(), self.own.bytes, self.previous.bytes] {
            block[end..end + part.len()].copy_from_slice(part);
            end += part.len();
        }
        let checksum = identity.key.of_bytes(&block[CHECKSUM_BYTES..end]);
        block[..CHECKSUM_BYTES].copy_from_slice(&checksum.0.to_le_bytes());
    }

    /// `None` unless this drive's journal wrote exactly these bytes, at some time.
    pub fn decode(identity: &Identity, block: &'a [u8]) -> Option<Self> {
        let (header, rest) = Header::ref_from_prefix(block).ok()?;
        let lengths = header.lengths.map(|length| usize::from(length.get()));
        if DriveId(header.drive.get()) != identity.drive || lengths[0].max(lengths[1]) > PIECE_BYTES
        {
            return None;
        }
        let (own, rest) = rest.split_at_checked(lengths[0])?;
        let (previous, unused) = rest.split_at_checked(lengths[1])?;
        let checksum = identity.key.of_bytes(&block[CHECKSUM_BYTES..block.len() - unused.len()]);
        (checksum.0 == header.checksum.get()).then_some(Self {
            session: header.session.get(),
            sequence: header.sequence.get(),
            durable: header.durable.get(),
            generation: header.generation.get(),
            own: Piece { bytes: own, ends_frame: header.ends_frame[0] != 0 },
            previous: Piece { bytes: previous, ends_frame: header.ends_frame[1] != 0 },
        })
    }
}
