//! A map says where half an object's blocks are. It fills one block exactly.
//!
//! Invariant: a map carries no checksum of its own. Its directory row does, so a lost or
//! misdirected write of it shows.

use holdfast_block::{BLOCK_BYTES, Block, Checksum, Content, OBJECT_BLOCKS, Version};
use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::DiskVersion;

pub const MAP_SLOTS: usize = BLOCK_BYTES / size_of::<Slot>();
pub const MAPS_PER_OBJECT: usize = OBJECT_BLOCKS as usize / MAP_SLOTS;

pub type Map = [Slot; MAP_SLOTS];

/// Which of its object's maps describes block `index`.
pub fn map_of(index: u16) -> usize {
    usize::from(index) / MAP_SLOTS
}

/// Views a block that has passed its checksum as a map.
pub fn as_map(block: &[u8]) -> &Map {
    Map::ref_from_bytes(block).expect("a map is one block and needs no alignment")
}

/// The state of one block of an object.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned,
)]
#[repr(C)]
pub struct Slot {
    /// A [`Marker`], or the data's address. Markers are addresses that data cannot have.
    place: U64,
    checksum: U64,
    version: DiskVersion,
}

/// What a block is when it has no data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Marker {
    Absent = 0,
    Zero = 1,
    Lost = 2,
}

impl Marker {
    pub fn from_code(code: u64) -> Option<Self> {
        [Self::Absent, Self::Zero, Self::Lost].into_iter().find(|marker| *marker as u64 == code)
    }
}

impl Slot {
    pub fn marked(marker: Marker, version: Version) -> Self {
        let version = if marker == Marker::Absent { Version::ZERO } else { version };
        Self::data(marker as u64, Checksum(0), version)
    }

    pub fn absent() -> Self {
        Self::marked(Marker::Absent, Version::ZERO)
    }

    pub fn data(address: u64, checksum: Checksum, version: Version) -> Self {
        let version = DiskVersion::new(version);
        Self { place: address.into(), checksum: checksum.0.into(), version }
    }

    pub fn marker(&self) -> Option<Marker> {
        Marker::from_code(self.place.get())
    }

    pub fn address(&self) -> Option<u64> {
        Some(self.place.get()).filter(|place| *place > Marker::Lost as u64)
    }

    pub fn move_to(&mut self, address: u64) {
        self.place = address.into();
    }

    pub fn checksum(&self) -> Checksum {
        Checksum(self.checksum.get())
    }

    pub fn version(&self) -> Version {
        self.version.get()
    }

    /// The block as a reader sees it, but with empty bytes for data.
    pub fn outline(&self) -> Block {
        let content = match self.marker() {
            Some(Marker::Absent) => Content::Absent,
            Some(Marker::Zero) => Content::Zero,
            Some(Marker::Lost) => Content::Lost,
            None => Content::Data { checksum: self.checksum(), bytes: bytes::Bytes::new() },
        };
        Block { version: self.version(), content }
    }
}
