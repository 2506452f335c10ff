//! What a gateway leaves in a used ring's flags, of which a driver heeds only the lowest bit. It goes
//! wherever the guest's memory does.
//!
//! Invariant: running and saved guests carry these values from one release to the next, so none ever changes.

use std::sync::atomic::{AtomicU16, Ordering, fence};

use virtio_queue::Error::{GuestMemory, VolatileMemoryError};
use vm_memory::{Bytes, GuestAddress, GuestMemoryBackend, VolatileMemory};

use crate::Error;
use crate::memory::Memory;

/// Another lane gets in the way once in a long while. A guest could do so for ever.
const TRIES: usize = 64;
const NO_KICKS: u16 = 1;
const LOST: u16 = 0xdead & !NO_KICKS;
const SERVED: u16 = 0x4e00;
const UNSENT: u16 = 0x4e02;
const LOST_AND_UNSENT: u16 = 0xdeae;
const STALE: u16 = 0x57a0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    /// As the driver made it, or as release 2 left it.
    None,
    /// A gateway has run the ring.
    Served,
    /// One has changed pages during a migration, and only a log that may die with this disk's connection says which.
    Unsent,
    /// The guest has lost this disk.
    Lost,
    /// Both of those. Its other disks may have changed pages, and it can be the last to stop.
    LostAndUnsent,
    /// It has lost this disk, and came without pages that a gateway had changed, so it must not run.
    Stale,
}

impl Mark {
    fn from_flags(flags: u16) -> Self {
        match flags & !NO_KICKS {
            LOST => Self::Lost,
            SERVED => Self::Served,
            UNSENT => Self::Unsent,
            LOST_AND_UNSENT => Self::LostAndUnsent,
            STALE => Self::Stale,
            _ => Self::None,
        }
    }

    pub fn is_unsent(self) -> bool {
        matches!(self, Self::Unsent | Self::LostAndUnsent)
    }

    pub fn is_lost(self) -> bool {
        matches!(self, Self::Lost | Self::LostAndUnsent)
    }

    fn flags(self) -> u16 {
        match self {
            Self::None => 0,
            Self::Served => SERVED,
            Self::Unsent => UNSENT,
            Self::Lost => LOST,
            Self::LostAndUnsent => LOST_AND_UNSENT,
            Self::Stale => STALE,
        }
    }
}

/// Where a ring has them. Another of the guest's disks may change the mark at any time, from another thread.
#[derive(Clone, Copy)]
pub struct Flags(pub(super) GuestAddress);

impl Flags {
    pub fn mark(self, memory: &Memory) -> Result<Mark, Error> {
        let flags = memory.ram.load(self.0, Ordering::Acquire).map_err(GuestMemory)?;
        Ok(Mark::from_flags(u16::from_le(flags)))
    }

    /// A disk that is lost stays so, and nothing takes the place of [`Mark::Stale`].
    pub fn set(self, memory: &Memory, new: Mark) -> Result<(), Error> {
        self.remark(memory, |old| match (old, new) {
            (Mark::Stale, _) | (Mark::LostAndUnsent, Mark::Stale) => Some(Mark::Stale),
            (Mark::Lost | Mark::LostAndUnsent, _) => None,
            (Mark::Unsent, Mark::Lost) => Some(Mark::LostAndUnsent),
            _ => Some(new),
        })
    }

    /// It leaves anything but our marks alone. A kernel that takes over from another may have reused the ring's
    /// memory before it resets the disk.
    pub fn set_unsent(self, memory: &Memory, is_unsent: bool) -> Result<(), Error> {
        self.remark(memory, |old| match (old, is_unsent) {
            (Mark::Served, true) => Some(Mark::Unsent),
            (Mark::Lost, true) => Some(Mark::LostAndUnsent),
            (Mark::Unsent, false) => Some(Mark::Served),
            (Mark::LostAndUnsent, false) => Some(Mark::Lost),
            _ => None,
        })
    }

    pub(super) fn want_kicks(self, memory: &Memory, wanted: bool) -> Result<(), Error> {
        self.update(memory, |flags| flags & !NO_KICKS | u16::from(!wanted))
    }

    fn remark(self, memory: &Memory, new: impl Fn(Mark) -> Option<Mark>) -> Result<(), Error> {
        self.update(memory, |flags| {
            new(Mark::from_flags(flags)).map_or(flags, |it| it.flags() | flags & NO_KICKS)
        })
    }

    fn update(self, memory: &Memory, new: impl Fn(u16) -> u16) -> Result<(), Error> {
        let place = memory.ram.get_slice(self.0, size_of::<u16>()).map_err(GuestMemory)?;
        let flags = place.get_atomic_ref::<AtomicU16>(0).map_err(VolatileMemoryError)?;
        let mut found = flags.load(Ordering::SeqCst);
        for _ in 0..TRIES {
            let wanted = new(u16::from_le(found)).to_le();
            if wanted == found {
                return Ok(());
            }
            match flags.compare_exchange(found, wanted, Ordering::SeqCst, Ordering::SeqCst) {
                Ok(_) => {
                    fence(Ordering::SeqCst);
                    return memory.mark_changed(self.0, size_of::<u16>());
                }
                Err(now) => found = now,
            }
        }
        Err(Error::Protocol("the guest keeps writing a used ring's flags"))
    }
}
