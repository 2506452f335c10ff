//! What a server answers. Invariant: offsets and lengths count bytes.

use std::fmt;

/// The metadata context that tells data from holes.
pub const BASE_ALLOCATION: &str = "base:allocation";
/// How the name of each metadata context that tells changed blocks from unchanged ones begins.
pub const DIRTY_BITMAP: &str = "qemu:dirty-bitmap:";

/// A run of bytes that share a state in one metadata context.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub length: u32,
    pub flags: u32,
}

impl Extent {
    /// In `base:allocation`: the run takes no space.
    pub const HOLE: u32 = 1 << 0;
    /// In `base:allocation`: the run reads as zeros.
    pub const ZERO: u32 = 1 << 1;
    /// In a dirty bitmap: the run has changed.
    pub const DIRTY: u32 = 1 << 0;

    pub fn data(length: u32) -> Self {
        Self { length, flags: 0 }
    }

    pub fn hole(length: u32) -> Self {
        Self { length, flags: Self::HOLE | Self::ZERO }
    }
}

/// The errors that NBD can carry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errno {
    Permission = 1,
    Io = 5,
    NoMemory = 12,
    Invalid = 22,
    NoSpace = 28,
    Overflow = 75,
    NotSupported = 95,
    Shutdown = 108,
}

impl Errno {
    /// The specification has clients read any number that it does not list as `EINVAL`.
    pub(crate) fn from_wire(number: u32) -> Self {
        use Errno::*;
        [Permission, Io, NoMemory, NoSpace, Overflow, NotSupported, Shutdown]
            .into_iter()
            .find(|errno| *errno as u32 == number)
            .unwrap_or(Invalid)
    }
}

impl fmt::Display for Errno {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Permission => "EPERM",
            Self::Io => "EIO",
            Self::NoMemory => "ENOMEM",
            Self::Invalid => "EINVAL",
            Self::NoSpace => "ENOSPC",
            Self::Overflow => "EOVERFLOW",
            Self::NotSupported => "ENOTSUP",
            Self::Shutdown => "ESHUTDOWN",
        })
    }
}
