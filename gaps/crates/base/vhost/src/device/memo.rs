//! What gateways have learnt of one QEMU. It is in the protocol's in-flight region, a file that QEMU
//! hands to each gateway in turn, drops when the disk is reset, and does not migrate.
//!
//! Invariant: running guests carry these values from one release to the next, so none ever changes.

use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU8, Ordering};

use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use vm_memory::VolatileMemory;

use crate::Error;
use crate::memory::{Fuse, Mapping};

/// Only the first is used so far. QEMU keeps the length for as long as the file.
pub const MEMO_BYTES: u64 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Known {
    /// So any mark in its rings was made for another process.
    Nothing = 0,
    /// The marks were made for this one.
    OwnsMarks = 1,
    /// And the guest has run in it.
    HasRun = 2,
}

pub struct Memo(Mapping);

impl Memo {
    pub fn blank_file() -> Result<OwnedFd, Error> {
        let file = memfd_create("holdfast-memo", MemfdFlags::CLOEXEC)?;
        ftruncate(&file, MEMO_BYTES)?;
        Ok(file)
    }

    pub fn open(file: &OwnedFd, offset: u64, fuse: &Fuse) -> Result<Self, Error> {
        Mapping::new(file, offset, 1, fuse).map(Self)
    }

    pub fn known(&self) -> Known {
        match self.raise(0) {
            1 => Known::OwnsMarks,
            2 => Known::HasRun,
            _ => Known::Nothing,
        }
    }

    pub fn learn(&self, known: Known) {
        self.raise(known as u8);
    }

    /// Another of the guest's disks may do so at the same time. Returns what was there.
    fn raise(&self, least: u8) -> u8 {
        let bytes = self.0.bytes();
        bytes
            .get_atomic_ref::<AtomicU8>(0)
            .expect("it has a byte")
            .fetch_max(least, Ordering::SeqCst)
    }
}
