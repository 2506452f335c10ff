//! What a client can ask of a disk.
//!
//! Invariant: an extent in a history is not empty and is made of whole sectors.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{BLOCK, SECTOR};

/// A run of bytes in a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub length: u64,
}

impl Extent {
    pub(crate) fn is_well_formed(self) -> bool {
        self.length > 0
            && self.offset.is_multiple_of(SECTOR)
            && self.length.is_multiple_of(SECTOR)
            && self.offset.checked_add(self.length).is_some()
    }

    pub(crate) fn sectors(self) -> Range<u64> {
        self.offset / SECTOR..(self.offset + self.length) / SECTOR
    }

    /// Every block that the extent touches, in whole or in part.
    pub(crate) fn blocks(self) -> Range<u64> {
        self.offset / BLOCK..(self.offset + self.length).div_ceil(BLOCK)
    }

    pub(crate) fn overlaps(self, other: Extent) -> bool {
        self.offset < other.offset.saturating_add(other.length)
            && other.offset < self.offset.saturating_add(self.length)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Read(Extent),
    /// With `fua`, the write is saved as soon as it succeeds.
    Write {
        extent: Extent,
        fua: bool,
    },
    /// A write of zeros, or a trim: Holdfast reads trimmed blocks back as zeros.
    Zero {
        extent: Extent,
        fua: bool,
    },
    Flush,
}

impl Request {
    pub fn read(offset: u64, length: u64) -> Self {
        Self::Read(Extent { offset, length })
    }

    pub fn write(offset: u64, length: u64) -> Self {
        Self::Write { extent: Extent { offset, length }, fua: false }
    }

    pub fn write_fua(offset: u64, length: u64) -> Self {
        Self::Write { extent: Extent { offset, length }, fua: true }
    }

    pub fn zero(offset: u64, length: u64) -> Self {
        Self::Zero { extent: Extent { offset, length }, fua: false }
    }

    pub fn extent(self) -> Option<Extent> {
        match self {
            Self::Read(extent) | Self::Write { extent, .. } | Self::Zero { extent, .. } => {
                Some(extent)
            }
            Self::Flush => None,
        }
    }

    /// Whether the request changes the volume's contents.
    pub fn modifies(self) -> bool {
        matches!(self, Self::Write { .. } | Self::Zero { .. })
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.extent().zip(other.extent()).is_some_and(|(own, other)| own.overlaps(other))
    }

    pub(crate) fn is_fua(self) -> bool {
        matches!(self, Self::Write { fua: true, .. } | Self::Zero { fua: true, .. })
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_fua() {
            f.write_str("FUA ")?;
        }
        f.write_str(match self {
            Self::Read(_) => "read",
            Self::Write { .. } => "write",
            Self::Zero { .. } => "zeroing",
            Self::Flush => "flush",
        })?;
        match self.extent() {
            Some(Extent { offset, length }) => write!(f, " of {length} bytes at {offset}"),
            None => Ok(()),
        }
    }
}
