//! A second copy of a batch, or a seal, in sectors that each say when they were written.
//!
//! Invariant: each sector vouches for itself. So a cut that leaves every sector old or new leaves no place
//! that could pass for a whole shadow that has rotted. journal/shadows.md has the reasons.

use holdfast_block::BLOCK_BYTES;
use holdfast_drive::{Buffer, SyncMethod};
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U16, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::layout::Layout;
use crate::Identity;

/// The least that any drive writes whole.
pub const SECTOR_BYTES: usize = 512;
pub const SECTORS_PER_BLOCK: usize = BLOCK_BYTES / SECTOR_BYTES;
const PART_BYTES: usize = SECTOR_BYTES - size_of::<Header>();
const CHECKSUM_BYTES: usize = 8;
/// Shadows have so many runs of blocks, which need not be neighbours.
pub const RUNS: usize = 8;
/// Enough for a frame and a block of data.
const SMALLEST_PLACE: u64 = 4;

/// How a drive's last session proves that a frame was durable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proof {
    /// A second flush, which is right whatever a cut leaves.
    #[default]
    Seals,
    /// One flush, on a drive whose cuts leave each sector old or new. The runs are divided into so many
    /// places, which shadows take in turn.
    Shadows { runs: [Run; RUNS], places: u8 },
    /// It had shadows, until a recovery found a sector of them that was neither.
    SealsAfterGarbage,
}

/// Its address in whole runs, since a superblock has little room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Run(#[serde(with = "holdfast_format::fixint::le")] pub(super) u32);

impl Run {
    /// Every one in the data area, in order.
    pub(crate) fn all(layout: &Layout) -> impl Iterator<Item = Self> + use<> {
        let blocks = layout.shadow_run_blocks();
        (layout.data.start.div_ceil(blocks)..layout.data.end / blocks).map(|it| Self(it as u32))
    }

    pub(crate) fn blocks(self, layout: &Layout) -> std::ops::Range<u64> {
        let first = u64::from(self.0) * layout.shadow_run_blocks();
        first..first + layout.shadow_run_blocks()
    }
}

impl Proof {
    /// All but one of its places may be in flight. Barriers run one at a time, so they do best with two large
    /// ones. Writes with FUA overlap, so they do best with many.
    pub(crate) fn shadows(runs: [Run; RUNS], layout: &Layout, sync_method: SyncMethod) -> Self {
        let most = RUNS as u64 * layout.shadow_run_blocks().min(SMALLEST_PLACE) / SMALLEST_PLACE;
        Self::Shadows { runs, places: if sync_method == SyncMethod::Fua { most as u8 } else { 2 } }
    }

    pub fn has_shadows(self) -> bool {
        matches!(self, Self::Shadows { .. })
    }

    /// The blocks of each place for shadows.
    pub fn places(self, layout: &Layout) -> Vec<Vec<u64>> {
        let Self::Shadows { runs, places } = self else { return Vec::new() };
        let blocks = |run: &Run| run.blocks(layout);
        let places = runs.chunks(RUNS / usize::from(places));
        places.map(|runs| runs.iter().flat_map(blocks).collect()).collect()
    }

    pub(crate) fn is_plausible(self, layout: &Layout) -> bool {
        let Self::Shadows { runs, places } = self else { return true };
        let is_a_run = |run: &Run| run.blocks(layout).all(|it| layout.data.contains(&it));
        matches!(places, 2 | 4 | 8) && runs.iter().all(is_a_run) && runs.is_sorted_by(|a, b| a < b)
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
    /// Among the sectors of all the runs.
    position: U16,
    /// One more than the blocks from `durable` to its frame, or 0 if it has none.
    frame: U16,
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
    /// It holds the frame that begins here, and that frame's data. Otherwise it holds a seal, or nothing.
    pub frame: Option<u64>,
}

pub struct Sector<'a> {
    pub stamp: Stamp,
    /// How many its write had.
    pub sectors: usize,
    part: &'a [u8],
}

impl Stamp {
    /// Whole blocks, for a place that begins `offset` blocks into the runs.
    pub fn encode(self, identity: &Identity, blocks: &[(u64, &[u8])], offset: usize) -> Buffer {
        let mut contents = Vec::with_capacity(blocks.len() * (BLOCK_BYTES + size_of::<Label>()));
        for &(address, block) in blocks {
            let zeros = block.rchunks(64).take_while(|it| **it == [0; 64]).count();
            let used = &block[..BLOCK_BYTES - 64 * zeros];
            let label = Label { address: address.into(), bytes: (used.len() as u16).into() };
            contents.extend_from_slice(label.as_bytes());
            contents.extend_from_slice(used);
        }
        let count = contents.len().div_ceil(SECTORS_PER_BLOCK * PART_BYTES).max(1);
        let frame = self.frame.map_or(0, |first| first - self.durable + 1);
        let frame = u16::try_from(frame).expect("the frames between are all in the runs");
        let (mut buffer, mut parts) = (Buffer::zeroed(count), contents.chunks(PART_BYTES));
        for (position, sector) in
            (offset * SECTORS_PER_BLOCK..).zip(buffer.chunks_mut(SECTOR_BYTES))
        {
            let header = Header {
                checksum: 0.into(),
                session: self.session.into(),
                durable: self.durable.into(),
                sectors: ((count * SECTORS_PER_BLOCK) as u16).into(),
                position: (position as u16).into(),
                frame: frame.into(),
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

/// Makes every sector of the runs an old one.
pub fn unused(identity: &Identity, layout: &Layout, proof: Proof) -> Vec<(u64, Buffer)> {
    let stamp = Stamp { session: 0, durable: 0, frame: None };
    let blocks = proof.places(layout).into_iter().flatten().enumerate();
    blocks.map(|(offset, address)| (address, stamp.encode(identity, &[], offset))).collect()
}

/// The most blocks that a copy of so many can take.
pub fn most_blocks(copied: usize) -> u64 {
    (copied * (BLOCK_BYTES + size_of::<Label>())).div_ceil(SECTORS_PER_BLOCK * PART_BYTES) as u64
}

impl<'a> Sector<'a> {
    /// `None` unless exactly these bytes were once written at this `position` in the runs.
    pub fn decode(identity: &Identity, position: usize, sector: &'a [u8]) -> Option<Self> {
        let (header, part) = Header::ref_from_prefix(sector).ok()?;
        let is_whole = identity.key.of_bytes(&sector[CHECKSUM_BYTES..]).0 == header.checksum.get();
        let (session, durable) = (header.session.get(), header.durable.get());
        let ahead = header.frame.get().checked_sub(1);
        let frame = ahead.map(|ahead| durable.saturating_add(ahead.into()));
        let stamp = Stamp { session, durable, frame };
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
