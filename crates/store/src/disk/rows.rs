//! The rows of the two tables that a checkpoint saves: the directory of objects, and the notes.
//!
//! Invariant: a row has the same fixed size in memory as on the drive.

use std::cmp::Ordering;

use bytes::Bytes;
use holdfast_block::{BLOCK_BYTES, Checksum, GroupId, LayerId, ObjectKey, Version, VolumeId};
use zerocopy::little_endian::{U32, U64, U128};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned, transmute};

use super::DiskVersion;
use super::map::{MAP_SLOTS, MAPS_PER_OBJECT, Marker, Slot};
use crate::MAX_NOTE_BYTES;

pub trait Row: Copy + FromBytes + IntoBytes + Immutable + KnownLayout + Unaligned {
    type Key: Copy + Ord;

    /// A page is a count in one byte, then that many rows in key order.
    const PER_PAGE: usize = (BLOCK_BYTES - 1) / size_of::<Self>();

    fn key(&self) -> Self::Key;

    /// What a search for recent rows compares.
    fn newest(&self) -> Version;

    /// The blocks that the row stands for, and whose they are.
    fn blocks(&self) -> Option<(GroupId, u64)> {
        None
    }

    /// Enough for any history, since any two neighbouring pages hold more than one page's rows.
    fn pages_for(rows: u64) -> u64 {
        2 * rows / Self::PER_PAGE as u64 + 3
    }
}

/// An object's name in the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Name {
    pub group: GroupId,
    pub object: ObjectKey,
}

/// The order of the fields, but in two comparisons and not four: every search depends on it.
impl Ord for Name {
    fn cmp(&self, other: &Self) -> Ordering {
        let packed = |Self { group, object }: &Self| {
            let place = u128::from(object.volume.0) << 32 | u128::from(object.index);
            (u128::from(group.0) << 96 | place, object.layer)
        };
        packed(self).cmp(&packed(other))
    }
}

impl PartialOrd for Name {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Deleted objects wait in this group, out of sight, until their blocks have been freed.
pub const GRAVEYARD: GroupId = GroupId(u32::MAX);

impl Name {
    pub fn first_in(group: GroupId) -> Self {
        Self { group, object: ObjectKey::default() }
    }

    /// The graveyard's `number`th place.
    pub fn grave(number: u64) -> Self {
        let object = ObjectKey { volume: VolumeId(number), ..ObjectKey::default() };
        Self { group: GRAVEYARD, object }
    }

    pub fn grave_number(self) -> Option<u64> {
        (self.group == GRAVEYARD).then_some(self.object.volume.0)
    }
}

/// How to learn the slots of half an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MapRef {
    /// Every slot is this marker, so no block is spent on saying so.
    Uniform(Slot),
    Stored(StoredMap),
}

impl MapRef {
    pub fn address(self) -> Option<u64> {
        match self {
            Self::Uniform(_) => None,
            Self::Stored(map) => Some(map.address),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredMap {
    pub address: u64,
    pub checksum: Checksum,
    /// One bit for each slot that is not absent.
    pub present: u128,
}

impl StoredMap {
    /// Whether the object's block `index`, which this map describes, is present.
    pub fn has(&self, index: u16) -> bool {
        self.present >> (usize::from(index) % MAP_SLOTS) & 1 != 0
    }
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct DiskMapRef {
    /// As in a slot: a marker, or an address.
    place: [u8; 5],
    checksum: U64,
    /// A marker's version, or a stored map's `present`.
    detail: U128,
}

impl DiskMapRef {
    fn place(&self) -> u64 {
        let [a, b, c, d, e] = self.place;
        u64::from_le_bytes([a, b, c, d, e, 0, 0, 0])
    }
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct ObjectRow {
    group: U32,
    volume: U64,
    index: U32,
    layer: U32,
    /// No block of the object is newer.
    newest: DiskVersion,
    maps: [DiskMapRef; MAPS_PER_OBJECT],
}

impl ObjectRow {
    /// An object whose blocks are all absent.
    pub fn empty(name: Name) -> Self {
        Self::new_zeroed().renamed(name)
    }

    pub fn renamed(self, Name { group, object }: Name) -> Self {
        Self {
            group: group.0.into(),
            volume: object.volume.0.into(),
            index: object.index.into(),
            layer: object.layer.0.into(),
            ..self
        }
    }

    pub fn is_empty(&self) -> bool {
        self.maps.iter().all(|map| map.place() == Marker::Absent as u64)
    }

    pub fn raise_newest(&mut self, version: Version) {
        self.newest = DiskVersion::new(self.newest().max(version));
    }

    /// What stands for each present block of a map that cannot be read.
    pub fn lost_slot(&self) -> Slot {
        Slot::marked(Marker::Lost, self.newest())
    }

    pub fn map(&self, half: usize) -> MapRef {
        let map = &self.maps[half];
        match Marker::from_code(map.place()) {
            Some(marker) => {
                let version: DiskVersion = transmute!(map.detail);
                MapRef::Uniform(Slot::marked(marker, version.get()))
            }
            None => MapRef::Stored(StoredMap {
                address: map.place(),
                checksum: Checksum(map.checksum.get()),
                present: map.detail.get(),
            }),
        }
    }

    pub fn set_map(&mut self, half: usize, map: MapRef) {
        let (place, checksum, detail) = match map {
            MapRef::Uniform(slot) => {
                let marker = slot.marker().expect("data blocks never share a slot");
                (marker as u64, 0, transmute!(DiskVersion::new(slot.version())))
            }
            MapRef::Stored(map) => (map.address, map.checksum.0, map.present.into()),
        };
        let [place @ .., _, _, _] = place.to_le_bytes();
        self.maps[half] = DiskMapRef { place, checksum: checksum.into(), detail };
    }

    pub fn has_stored(&self, half: usize) -> bool {
        Marker::from_code(self.maps[half].place()).is_none()
    }

    pub fn stored_maps(&self) -> u64 {
        (0..MAPS_PER_OBJECT).filter(|half| self.has_stored(*half)).count() as u64
    }
}

impl Row for ObjectRow {
    type Key = Name;

    fn blocks(&self) -> Option<(GroupId, u64)> {
        let stored = self.maps.iter().filter(|map| Marker::from_code(map.place()).is_none());
        let present = stored.map(|map| u64::from(map.detail.get().count_ones()));
        Some((GroupId(self.group.get()), present.sum()))
    }

    fn key(&self) -> Name {
        let object = ObjectKey {
            volume: VolumeId(self.volume.get()),
            index: self.index.get(),
            layer: LayerId(self.layer.get()),
        };
        Name { group: GroupId(self.group.get()), object }
    }

    fn newest(&self) -> Version {
        self.newest.get()
    }
}

/// A note's group and name. A group's head is kept as the note without a name.
pub type NoteKey = (GroupId, Option<u64>);

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct NoteRow {
    group: U32,
    named: u8,
    name: U64,
    length: u8,
    value: [u8; MAX_NOTE_BYTES],
}

impl NoteRow {
    pub fn new((group, name): NoteKey, value: &[u8]) -> Self {
        let mut row = Self {
            group: group.0.into(),
            named: name.is_some().into(),
            name: name.unwrap_or(0).into(),
            length: value.len() as u8,
            value: [0; _],
        };
        row.value[..value.len()].copy_from_slice(value);
        row
    }

    pub fn value(&self) -> Bytes {
        Bytes::copy_from_slice(&self.value[..usize::from(self.length).min(MAX_NOTE_BYTES)])
    }

    pub fn of_head(group: GroupId, head: Version) -> Self {
        Self::new((group, None), DiskVersion::new(head).as_bytes())
    }

    pub fn head(&self) -> Version {
        DiskVersion::read_from_prefix(&self.value).expect("a note has room for a version").0.get()
    }
}

impl Row for NoteRow {
    type Key = NoteKey;

    fn key(&self) -> NoteKey {
        (GroupId(self.group.get()), (self.named != 0).then_some(self.name.get()))
    }

    fn newest(&self) -> Version {
        Version::ZERO
    }
}
