//! What a gateway leaves in a used ring's flags, of which a driver heeds only the lowest bit. It goes
//! wherever the guest's memory does.
//!
//! Invariant: running and saved guests carry these values from one release to the next, so none ever changes.

const LOST: u16 = 0xdead & !1;
const SERVED: u16 = 0x4e00;
const UNSENT: u16 = 0x4e02;
/// With the count in the eleven bits above the lowest. A ring holds too few requests for that to wrap unseen.
const STOPPED: u16 = 0x5000;
const COUNTS: u16 = 2 * super::MAX_RING_SIZE;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    /// As the driver made it, or as release 2 left it.
    None,
    /// A gateway has run the ring.
    Served,
    /// One has changed pages during a migration, and only a log that dies with its connection says which.
    Unsent,
    /// The guest had offered this many requests when it was last known to be stopped.
    Stopped(u16),
    /// The guest has lost this disk.
    Lost,
}

impl Mark {
    pub fn stopped_at(offered: u16) -> Self {
        Self::Stopped(offered % COUNTS)
    }

    pub(super) fn from_flags(flags: u16) -> Self {
        match flags & !1 {
            LOST => Self::Lost,
            SERVED => Self::Served,
            UNSENT => Self::Unsent,
            it if it & !(2 * COUNTS - 1) == STOPPED => Self::stopped_at(it >> 1),
            _ => Self::None,
        }
    }

    pub(super) fn flags(self) -> u16 {
        match self {
            Self::None => 0,
            Self::Served => SERVED,
            Self::Unsent => UNSENT,
            Self::Stopped(count) => STOPPED | count << 1,
            Self::Lost => LOST,
        }
    }
}
