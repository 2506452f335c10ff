//! The rows of the two tables that are held in memory: the volumes, and the groups' metadata.
//!
//! Invariant: a row has the same fixed size in memory as on the drive.

use bytes::Bytes;
use holdfast_block::{BLOCK_BYTES, GroupId, LayerId, Version, VolumeId};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::DiskVersion;
use super::entry::Prefix;
use crate::MAX_METADATA_BYTES;

pub trait Row: Copy + FromBytes + IntoBytes + Immutable + KnownLayout + Unaligned {
    type Key: Copy + Ord;

    /// A page is a count in one byte, then that many rows in key order.
    const PER_PAGE: usize = (BLOCK_BYTES - 1) / size_of::<Self>();

    fn key(&self) -> Self::Key;

    /// Enough for any history, since any two neighbouring pages hold more than one page's rows.
    fn pages_for(rows: u64) -> u64 {
        2 * rows / Self::PER_PAGE as u64 + 3
    }
}

/// What the index holds under one prefix. It counts what newer entries hide, until they meet it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// What its entries take in their nodes.
    pub entry_bytes: u64,
    pub data_blocks: u64,
}

impl Usage {
    pub fn plus(self, other: Self) -> Self {
        Self {
            entry_bytes: self.entry_bytes + other.entry_bytes,
            data_blocks: self.data_blocks + other.data_blocks,
        }
    }

    /// Stops at zero, since a row came from the drive and may be wrong.
    pub fn minus(self, other: Self) -> Self {
        Self {
            entry_bytes: self.entry_bytes.saturating_sub(other.entry_bytes),
            data_blocks: self.data_blocks.saturating_sub(other.data_blocks),
        }
    }
}

/// What the index holds of one layer under one prefix. Likewise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LayerBlocks {
    pub data: u64,
    /// Those, and the markers. Each may hide a block of a lower layer.
    pub covered: u64,
}

/// In the place of `is_deleted`.
const OF_A_LAYER: u8 = 2;

/// One volume's objects in one group. Or, under a prefix that no object has, the count of one of their layers.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct VolumeRow {
    prefix: U32,
    group: U32,
    volume: U64,
    is_deleted: u8,
    entry_bytes: U64,
    data_blocks: U64,
}

impl VolumeRow {
    pub fn new(prefix: Prefix, group: GroupId, volume: VolumeId, is_deleted: bool) -> Self {
        Self {
            prefix: prefix.0.into(),
            group: group.0.into(),
            volume: volume.0.into(),
            is_deleted: is_deleted.into(),
            entry_bytes: 0.into(),
            data_blocks: 0.into(),
        }
    }

    pub fn of_a_layer(key: Prefix, (owner, layer): (Prefix, LayerId), blocks: LayerBlocks) -> Self {
        Self {
            prefix: key.0.into(),
            group: owner.0.into(),
            volume: u64::from(layer.0).into(),
            is_deleted: OF_A_LAYER,
            entry_bytes: blocks.covered.into(),
            data_blocks: blocks.data.into(),
        }
    }

    /// If it gives anything, the methods below mean nothing.
    pub fn layer(&self) -> Option<((Prefix, LayerId), LayerBlocks)> {
        let name = (Prefix(self.group.get()), LayerId(self.volume.get() as u32));
        let blocks = LayerBlocks { data: self.data_blocks.get(), covered: self.entry_bytes.get() };
        (self.is_deleted == OF_A_LAYER).then_some((name, blocks))
    }

    pub fn group(&self) -> GroupId {
        GroupId(self.group.get())
    }

    pub fn volume(&self) -> VolumeId {
        VolumeId(self.volume.get())
    }

    /// A deleted volume keeps its row until its blocks have been freed.
    pub fn is_deleted(&self) -> bool {
        self.is_deleted != 0
    }

    pub fn usage(&self) -> Usage {
        Usage { entry_bytes: self.entry_bytes.get(), data_blocks: self.data_blocks.get() }
    }

    pub fn with_usage(self, usage: Usage) -> Self {
        Self {
            entry_bytes: usage.entry_bytes.into(),
            data_blocks: usage.data_blocks.into(),
            ..self
        }
    }
}

impl Row for VolumeRow {
    type Key = Prefix;

    fn key(&self) -> Prefix {
        Prefix(self.prefix.get())
    }
}

pub type MetadataKey = (GroupId, Name);

/// Which of a group's rows it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Name {
    Head,
    Value(u64),
    /// One of the parts into which its tail is cut.
    Tail(u64),
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct MetadataRow {
    group: U32,
    kind: u8,
    name: U64,
    length: u8,
    value: [u8; MAX_METADATA_BYTES],
}

impl MetadataRow {
    pub fn new((group, name): MetadataKey, value: &[u8]) -> Self {
        let (kind, name) = match name {
            Name::Head => (0, 0),
            Name::Value(name) => (1, name),
            Name::Tail(part) => (2, part),
        };
        let mut row = Self {
            group: group.0.into(),
            kind,
            name: name.into(),
            length: value.len() as u8,
            value: [0; _],
        };
        row.value[..value.len()].copy_from_slice(value);
        row
    }

    pub fn value(&self) -> Bytes {
        Bytes::copy_from_slice(&self.value[..usize::from(self.length).min(MAX_METADATA_BYTES)])
    }

    pub fn of_head(group: GroupId, head: Version) -> Self {
        Self::new((group, Name::Head), DiskVersion::new(head).as_bytes())
    }

    pub fn head(&self) -> Version {
        DiskVersion::read_from_prefix(&self.value).expect("a row has room for a version").0.get()
    }
}

impl Row for MetadataRow {
    type Key = MetadataKey;

    fn key(&self) -> MetadataKey {
        let name = match self.kind {
            0 => Name::Head,
            1 => Name::Value(self.name.get()),
            _ => Name::Tail(self.name.get()),
        };
        (GroupId(self.group.get()), name)
    }
}
