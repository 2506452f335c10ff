//! A guest's memory, and the log of the pages that we have changed in it.
//!
//! Invariant: while QEMU asks for logging, a page is marked after each store to it, so that a
//! migration which copied it earlier copies it again.

mod mapping;
mod pulse;

use std::fs::File;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use vhost::vhost_user::message::VhostUserMemoryRegion;
use vm_memory::{
    Bytes, GuestAddress, GuestMemoryRegion, GuestMemoryRegionBytes, GuestMemoryResult,
    GuestRegionCollection, MemoryRegionAddress, VolatileMemory, VolatileSlice,
};

pub use self::mapping::{Fuse, Mapping};
pub use self::pulse::Pulse;
use crate::Error;

/// The protocol's limit.
pub const MAX_REGIONS: usize = 8;
/// So that one connection cannot use up the process's address space.
const MAX_GUEST_BYTES: u64 = 8 << 40;
/// What one bit of the log stands for, whatever the size of the machine's pages.
const LOGGED_PAGE_BYTES: u64 = 4096;
/// How much of a whole memory is marked at a time.
const MARKED_PER_TURN: u64 = 1 << 30;
/// Of the log. It stands for 8 GiB.
const SEARCHED_PER_LOOK: usize = 256 << 10;

/// A file's, with its device.
pub type Inode = (u64, u64);

pub struct Region {
    mapping: Mapping,
    start: GuestAddress,
    /// Where QEMU has it, which is how QEMU names the rings.
    start_in_qemu: u64,
    source: (Arc<File>, Range<u64>),
    inode: Inode,
}

impl GuestMemoryRegion for Region {
    type B = ();

    fn len(&self) -> u64 {
        self.mapping.bytes().len() as u64
    }

    fn start_addr(&self) -> GuestAddress {
        self.start
    }

    fn bitmap(&self) {}

    fn get_slice(
        &self,
        offset: MemoryRegionAddress,
        count: usize,
    ) -> GuestMemoryResult<VolatileSlice<'_>> {
        Ok(self.mapping.bytes().subslice(offset.0 as usize, count)?)
    }
}

impl GuestMemoryRegionBytes for Region {}

pub struct Memory {
    pub ram: GuestRegionCollection<Region>,
    pub fuse: Fuse,
    pub is_logging: bool,
    log: Option<(Mapping, Inode)>,
    /// All memory from here on has yet to be marked.
    unmarked_from: Option<u64>,
}

fn inode_of(file: &OwnedFd) -> Result<Inode, Error> {
    Ok(rustix::fs::fstat(file).map(|it| (it.st_dev, it.st_ino))?)
}

impl Default for Memory {
    fn default() -> Self {
        Self {
            ram: GuestRegionCollection::new(),
            fuse: Fuse::default(),
            is_logging: false,
            log: None,
            unmarked_from: None,
        }
    }
}

impl Memory {
    pub fn set_table(
        &mut self,
        table: impl Iterator<Item = (VhostUserMemoryRegion, OwnedFd)>,
    ) -> Result<(), Error> {
        let (mut regions, mut total) = (Vec::new(), 0_u64);
        for (region, file) in table {
            let VhostUserMemoryRegion { guest_phys_addr, memory_size, user_addr, mmap_offset } =
                region;
            total = total.saturating_add(memory_size);
            if total > MAX_GUEST_BYTES || guest_phys_addr.checked_add(memory_size).is_none() {
                return Err(Error::Protocol("the guest has more than 8 TiB of memory"));
            }
            let mapping = Mapping::new(&file, mmap_offset, memory_size, &self.fuse)?;
            regions.push(Region {
                inode: inode_of(&file)?,
                mapping,
                start: GuestAddress(guest_phys_addr),
                start_in_qemu: user_addr,
                source: (Arc::new(file.into()), mmap_offset..mmap_offset + memory_size),
            });
        }
        regions.sort_by_key(|region| region.start);
        self.ram = GuestRegionCollection::from_regions(regions)
            .map_err(|_| Error::Protocol("the regions of memory overlap, or there are none"))?;
        Ok(())
    }

    /// Only a file that holds one of the `rings` is known to be the guest's own. Others may write a device's.
    pub fn watch(&self, rings: impl Iterator<Item = GuestAddress>) -> Result<Pulse, Error> {
        use vm_memory::GuestMemoryBackend;
        let own = Vec::from_iter(rings.filter_map(|at| Some(self.ram.find_region(at)?.inode)));
        let regions = self.ram.iter().filter(|it| own.contains(&it.inode));
        Ok(Pulse::watch(regions.map(|it| it.source.clone()).collect())?)
    }

    pub fn set_log(&mut self, file: &OwnedFd, offset: u64, length: u64) -> Result<(), Error> {
        if length > MAX_GUEST_BYTES / LOGGED_PAGE_BYTES {
            return Err(Error::Protocol("the dirty log is too long"));
        }
        self.log = Some((Mapping::new(file, offset, length, &self.fuse)?, inode_of(file)?));
        Ok(())
    }

    /// While QEMU asks for logging.
    pub fn log_file(&self) -> Option<Inode> {
        self.log.as_ref().filter(|_| self.is_logging).map(|it| it.1)
    }

    /// Not when QEMU has asked for logging and has yet to send the log.
    pub fn may_be_changed(&self) -> bool {
        !self.is_logging || self.log.is_some()
    }

    pub fn locate(&self, address_in_qemu: u64) -> Result<GuestAddress, Error> {
        let within = |region: &Region| {
            let offset = address_in_qemu.checked_sub(region.start_in_qemu)?;
            (offset < region.len()).then(|| GuestAddress(region.start.0 + offset))
        };
        let found = vm_memory::GuestMemoryBackend::iter(&self.ram).find_map(within);
        found.ok_or(Error::Protocol("a ring lies outside the guest's memory"))
    }

    /// Returns whether the whole range was the guest's memory.
    pub fn write(&self, at: GuestAddress, bytes: &[u8]) -> Result<bool, Error> {
        let written = self.ram.write(bytes, at).unwrap_or(0);
        self.mark_changed(at, written)?;
        Ok(written == bytes.len())
    }

    /// [`Self::go_on_marking`] does the work, once there is a log.
    pub fn mark_all_changed(&mut self) {
        self.unmarked_from = Some(0);
    }

    /// Returns whether it has marked anything.
    pub fn go_on_marking(&mut self) -> Result<bool, Error> {
        let Some(from) = self.unmarked_from.take_if(|_| self.log.is_some()) else {
            return Ok(false);
        };
        let regions = vm_memory::GuestMemoryBackend::iter(&self.ram);
        let rests = regions.map(|it| it.start.0.max(from)..it.start.0 + it.len());
        let Some(rest) = { rests }.find(|it| !it.is_empty()) else { return Ok(false) };
        let length = (rest.end - rest.start).min(MARKED_PER_TURN);
        self.unmarked_from = Some(rest.start + length);
        self.mark_changed(GuestAddress(rest.start), length as usize).map(|()| true)
    }

    /// Searches on from `until`, for a while. Returns whether that has reached its end.
    pub fn look_for_empty_log(&self, until: &mut usize) -> bool {
        let Some((log, _)) = self.log.as_ref().filter(|_| self.unmarked_from.is_none()) else {
            return false;
        };
        let mut part = vec![0; (log.bytes().len().saturating_sub(*until)).min(SEARCHED_PER_LOOK)];
        let length = log.bytes().read(&mut part, *until).unwrap_or(0);
        *until += part[..length].iter().take_while(|&&it| it == 0).count();
        *until == log.bytes().len()
    }

    pub fn mark_changed(&self, at: GuestAddress, length: usize) -> Result<(), Error> {
        let Some((log, _)) = self.log.as_ref().filter(|_| self.is_logging && length > 0) else {
            return Ok(());
        };
        let (log, last) = (log.bytes(), at.0.saturating_add(length as u64 - 1));
        let (first, last) = (at.0 / LOGGED_PAGE_BYTES, last / LOGGED_PAGE_BYTES);
        for byte in first / 8..=last / 8 {
            let from_first = u8::MAX << first.saturating_sub(8 * byte);
            let until_last = u8::MAX >> (8 * byte + 7).saturating_sub(last);
            log.get_atomic_ref::<AtomicU8>(byte as usize)
                .map_err(|_| Error::Protocol("the dirty log does not cover the guest's memory"))?
                .fetch_or(from_first & until_last, Ordering::SeqCst);
        }
        Ok(())
    }
}
