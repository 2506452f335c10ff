//! What a gateway leaves in a used ring's flags, of which a driver heeds only the lowest bit. It goes
//! wherever the guest's memory does.
//!
//! Invariant: running and saved guests carry these values from one release to the next, so none ever changes.

const LOST: u16 = 0xdead & !1;
const SERVED: u16 = 0x4e00;
const UNSENT: u16 = 0x4e02;
const STALE: u16 = 0x57a0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    /// As the driver made it, or as release 2 left it.
    None,
    /// A gateway has run the ring.
    Served,
    /// One has changed pages during a migration, and only a log that dies with its connection says which.
    Unsent,
    /// The guest has lost this disk.
    Lost,
    /// And it came without pages that a gateway had changed, so it must not run.
    Stale,
}

impl Mark {
    pub(super) fn from_flags(flags: u16) -> Self {
        match flags & !1 {
            LOST => Self::Lost,
            SERVED => Self::Served,
            UNSENT => Self::Unsent,
            STALE => Self::Stale,
            _ => Self::None,
        }
    }

    pub(super) fn flags(self) -> u16 {
        match self {
            Self::None => 0,
            Self::Served => SERVED,
            Self::Unsent => UNSENT,
            Self::Lost => LOST,
            Self::Stale => STALE,
        }
    }
}
