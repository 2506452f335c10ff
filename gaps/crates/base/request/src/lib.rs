//! What a guest asks of a disk. The NBD and vhost-user protocols carry it, and the gateway obeys it.
//!
//! Invariant: offsets and lengths count bytes. Nothing here is checked against a disk.

mod data;
mod life;

use std::ops::Range;

use bytes::Bytes;
pub use data::Data;
use holdfast_block::LayerId;
pub use life::Life;

/// Offsets and lengths are multiples of this.
pub const SECTOR_BYTES: u64 = 512;
/// The longest read or write, and the most that the answer to one status request describes.
pub const MAX_DATA_BYTES: u32 = 32 << 20;

/// With `fua`, the answer must wait until the request's effect is durable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    Read {
        offset: u64,
        length: u32,
    },
    /// `data` is a private copy, which the guest can no longer change.
    Write {
        offset: u64,
        data: Bytes,
        fua: bool,
    },
    Zero {
        offset: u64,
        length: u32,
        fua: bool,
        kind: Zeroing,
    },
    /// Makes durable every change that was answered before it, on any connection.
    Flush,
    /// Which parts hold data. Over NBD it is block status, in every context that was selected.
    Status {
        offset: u64,
        length: u32,
    },
    /// Of an export: which parts may differ from another snapshot of the same volume. The answer is
    /// like that to `Status`, with a hole wherever they are the same.
    Changes {
        offset: u64,
        length: u32,
        since: LayerId,
    },
}

/// A gateway treats them alike. A trimmed range reads as zeros, so that every copy agrees. And no
/// store overwrites in place, so keeping a range allocated would spare no later write from a full drive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Zeroing {
    /// The guest no longer needs the bytes.
    Trim,
    /// They must read as zeros, and need take no space.
    Sparse,
    /// They must read as zeros, and the guest would have them stay allocated.
    Allocated,
}

impl Request {
    pub fn trim(offset: u64, length: u32, fua: bool) -> Self {
        Self::Zero { offset, length, fua, kind: Zeroing::Trim }
    }

    pub fn zero(offset: u64, length: u32, fua: bool) -> Self {
        Self::Zero { offset, length, fua, kind: Zeroing::Sparse }
    }

    pub fn is_write(&self) -> bool {
        matches!(self, Self::Write { .. } | Self::Zero { .. })
    }

    /// The bytes that it reads or changes, if there are any. They may lie outside the disk.
    pub fn bytes(&self) -> Option<Range<u64>> {
        let (offset, length) = match *self {
            Self::Write { offset, ref data, .. } => (offset, data.len() as u64),
            Self::Read { offset, length }
            | Self::Zero { offset, length, .. }
            | Self::Status { offset, length } => (offset, length.into()),
            Self::Flush | Self::Changes { .. } => return None,
        };
        Some(offset..offset.checked_add(length)?).filter(|bytes| !bytes.is_empty())
    }

    pub fn changed_bytes(&self) -> Option<Range<u64>> {
        self.bytes().filter(|_| self.is_write())
    }

    /// The write that changes only `part`. Any request that does not change all of it stays whole.
    pub fn narrowed_to(self, part: Range<u64>) -> Self {
        let covers = |offset: u64, length: u64| offset <= part.start && part.end - offset <= length;
        match self {
            Self::Write { offset, data, fua } if covers(offset, data.len() as u64) => {
                let data = data.slice((part.start - offset) as usize..(part.end - offset) as usize);
                Self::Write { offset: part.start, data, fua }
            }
            Self::Zero { offset, length, fua, kind } if covers(offset, length.into()) => {
                Self::Zero { offset: part.start, length: (part.end - part.start) as u32, fua, kind }
            }
            other => other,
        }
    }
}
