//! A second copy of a batch, or a seal, in sectors that each say when they were written.
//!
//! Invariant: each sector vouches for itself. So a cut that leaves every sector old or new leaves no place
//! that could pass for a whole shadow that has rotted. journal/shadows.md has the reasons.

use holdfast_block::BLOCK_BYTES;
use holdfast_drive::Buffer;
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U16, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::Identity;

/// The least that any drive writes whole.
pub const SECTOR_BYTES: usize = 512;
pub const SECTORS_PER_BLOCK: usize = BLOCK_BYTES / SECTOR_BYTES;
const PART_BYTES: usize = SECTOR_BYTES - size_of::<Header>();
const CHECKSUM_BYTES: usize = 8;

/// How a drive's last session proves that a frame was durable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proof {
    /// A second flush, which is right whatever a cut leaves.
    #[default]
    Seals,
    /// One flush, on a drive whose cuts leave each sector old or new. They take these places in turn.
    Shadows { places: [u64; 2] },
    /// It had shadows, until a recovery found a sector of them that was neither.
    SealsAfterGarbage,
}

impl Proof {
    pub fn places(self) -> Option<[u64; 2]> {
        if let Self::Shadows { places } = self { Some(places) } else { None }
    }
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    /// Of the rest of the sector.
    checksum: U64,
    session: U64,
    durable: U64,
    sectors: U16,
    position: U16,
    is_shadow: u8,
}

/// Comes before each block that is copied, which lacks the zeros at its end. Address 0 ends the list.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Label {
    address: U64,
    bytes: U16,
}

/// What all the sectors of one write say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub session: u64,
    /// Every journal block below this was durable, with its data, before the write began.
    pub durable: u64,
    /// It holds the frame that begins there, and that frame's data. Otherwise it holds a seal, or nothing.
    pub is_shadow: bool,
}

pub struct Sector<'a> {
    pub stamp: Stamp,
    /// How many its write had.
    pub sectors: usize,
    part: &'a [u8],
}

impl Stamp {
    /// Whole blocks, and at least `least` of them.
    pub fn encode(self, identity: &Identity, blocks: &[(u64, &[u8])], least: u64) -> Buffer {
        let mut contents = Vec::with_capacity(blocks.len() * (BLOCK_BYTES + size_of::<Label>()));
        for &(address, block) in blocks {
            let zeros = block.rchunks(64).take_while(|it| **it == [0; 64]).count();
            let used = &block[..BLOCK_BYTES - 64 * zeros];
            let label = Label { address: address.into(), bytes: (used.len() as u16).into() };
            contents.extend_from_slice(label.as_bytes());
            contents.extend_from_slice(used);
        }
        let count = contents.len().div_ceil(SECTORS_PER_BLOCK * PART_BYTES).max(least as usize);
        let (mut buffer, mut parts) = (Buffer::zeroed(count), contents.chunks(PART_BYTES));
        for (position, sector) in buffer.chunks_mut(SECTOR_BYTES).enumerate() {
            let header = Header {
                checksum: 0.into(),
                session: self.session.into(),
                durable: self.durable.into(),
                sectors: ((count * SECTORS_PER_BLOCK) as u16).into(),
                position: (position as u16).into(),
                is_shadow: self.is_shadow.into(),
            };
            header.write_to_prefix(sector).expect("a header fits a sector");
            let part = parts.next().unwrap_or_default();
            sector[size_of::<Header>()..][..part.len()].copy_from_slice(part);
            let checksum = identity.key.of_bytes(&sector[CHECKSUM_BYTES..]);
            sector[..CHECKSUM_BYTES].copy_from_slice(&checksum.0.to_le_bytes());
        }
        buffer
    }
}

/// The most blocks that a copy of so many can take.
pub fn most_blocks(copied: usize) -> u64 {
    (copied * (BLOCK_BYTES + size_of::<Label>())).div_ceil(SECTORS_PER_BLOCK * PART_BYTES) as u64
}

impl<'a> Sector<'a> {
    /// `None` unless exactly these bytes were once written at this `position` in a place.
    pub fn decode(identity: &Identity, position: usize, sector: &'a [u8]) -> Option<Self> {
        let (header, part) = Header::ref_from_prefix(sector).ok()?;
        let is_whole = identity.key.of_bytes(&sector[CHECKSUM_BYTES..]).0 == header.checksum.get();
        let (session, durable) = (header.session.get(), header.durable.get());
        let stamp = Stamp { session, durable, is_shadow: header.is_shadow != 0 };
        let sector = Self { stamp, sectors: header.sectors.get().into(), part };
        (is_whole && usize::from(header.position.get()) == position).then_some(sector)
    }
}

/// The stamp of the last write to a place and the blocks that it copied, if all its sectors are there.
pub fn decode(place: &[Option<Sector>]) -> Option<(Stamp, Vec<(u64, Buffer)>)> {
    let first = place.first()?.as_ref()?;
    let mut contents = Vec::new();
    for sector in place.get(..first.sectors)? {
        contents.extend_from_slice(sector.as_ref().filter(|it| it.stamp == first.stamp)?.part);
    }
    let (mut rest, mut blocks) = (&contents[..], Vec::new());
    while let Ok((label, after)) = Label::ref_from_prefix(rest)
        && label.address.get() != 0
    {
        let (used, mut block);
        ((used, rest), block) =
            (after.split_at_checked(label.bytes.get().into())?, Buffer::zeroed(1));
        block.get_mut(..used.len())?.copy_from_slice(used);
        blocks.push((label.address.get(), block));
    }
    Some((first.stamp, blocks))
}
