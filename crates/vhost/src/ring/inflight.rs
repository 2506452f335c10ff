//! Which of a ring's requests have been taken and not answered. QEMU keeps this record for the next
//! gateway, so its layout, which is the one that the protocol suggests, must never change.
//!
//! Invariant: after a kill between any two stores, [`Inflight::recover`] finds exactly the requests
//! that were marked as taken and are not in the used ring.

use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::sync::atomic::Ordering;

use holdfast_plant::planted;
use rustix::fs::{MemfdFlags, SealFlags};
use vm_memory::{AtomicAccess, Bytes};

use super::MAX_RING_SIZE;
use crate::Error;
use crate::memory::{Fuse, Mapping};

const VERSION: usize = 8;
const ENTRY_COUNT: usize = 10;
/// The request that is being answered, or was last.
const LAST_HEAD: usize = 12;
/// The used ring's index, as of the last answer that was fully recorded here.
const USED_INDEX: usize = 14;
const HEADER_BYTES: usize = 16;
/// One for each head: a flag in its first byte, and the order of taking in its second half.
const ENTRY_BYTES: usize = 16;
const ORDER: usize = 8;
/// A guest may choose a longer ring than the one that QEMU announces.
const RING_BYTES: usize =
    (HEADER_BYTES + ENTRY_BYTES * MAX_RING_SIZE as usize).next_multiple_of(64);

pub struct Inflight {
    mapping: Rc<Mapping>,
    start: usize,
    next_order: u64,
}

/// The records of all a device's rings.
pub struct InflightRegion(Rc<Mapping>);

impl InflightRegion {
    /// A blank file, and its length.
    pub fn create(rings: u16) -> Result<(OwnedFd, u64), Error> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let (file, length) =
            (rustix::fs::memfd_create("holdfast-inflight", flags)?, Self::length(rings));
        rustix::fs::ftruncate(&file, length)?;
        rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Ok((file, length))
    }

    pub fn open(file: &OwnedFd, offset: u64, rings: u16, fuse: &Fuse) -> Result<Self, Error> {
        if !offset.is_multiple_of(8) {
            return Err(Error::Protocol("the in-flight region is not aligned"));
        }
        Ok(Self(Rc::new(Mapping::new(file, offset, Self::length(rings), fuse)?)))
    }

    fn length(rings: u16) -> u64 {
        u64::from(rings) * RING_BYTES as u64
    }

    pub fn of_ring(&self, index: usize) -> Option<Inflight> {
        let start = index * RING_BYTES;
        (start < self.0.bytes().len()).then(|| Inflight {
            mapping: self.0.clone(),
            start,
            next_order: 0,
        })
    }
}

impl Inflight {
    /// The heads that a predecessor left unanswered, in the order in which it took them.
    pub fn recover(&mut self, ring_size: u16, used_index: u16) -> Vec<u16> {
        let is_blank = self.load::<u16>(VERSION) == 0;
        match used_index.wrapping_sub(self.load(USED_INDEX)) {
            0 if !is_blank => {}
            1 if !is_blank => {
                if !planted("vhost-answered-twice") {
                    self.clear(self.load::<u16>(LAST_HEAD) % MAX_RING_SIZE);
                }
            }
            // It describes no ring, or one that has been reset since.
            _ => (0..MAX_RING_SIZE).for_each(|head| self.clear(head)),
        }
        self.store(USED_INDEX, used_index);
        self.store(ENTRY_COUNT, MAX_RING_SIZE);
        self.store(VERSION, 1_u16);

        let taken = (0..ring_size).filter(|&head| self.load::<u8>(entry(head)) != 0);
        let mut taken: Vec<(u64, u16)> =
            taken.map(|it| (self.load(entry(it) + ORDER), it)).collect();
        taken.sort_unstable();
        self.next_order = taken.last().map_or(0, |(order, _)| order.wrapping_add(1));
        taken.into_iter().map(|(_, head)| head).collect()
    }

    pub fn mark_taken(&mut self, head: u16) {
        self.store(entry(head) + ORDER, self.next_order);
        self.store(entry(head), u8::from(!planted("vhost-inflight-not-recorded")));
        self.next_order = self.next_order.wrapping_add(1);
    }

    pub fn before_answer(&self, head: u16) {
        self.store(LAST_HEAD, head);
    }

    pub fn after_answer(&self, head: u16, used_index: u16) {
        self.clear(head);
        self.store(USED_INDEX, used_index);
    }

    fn clear(&self, head: u16) {
        self.store(entry(head), 0_u8);
    }

    fn load<T: AtomicAccess>(&self, at: usize) -> T {
        self.mapping.bytes().load(self.start + at, Ordering::Acquire).expect("`open` checked it")
    }

    fn store<T: AtomicAccess>(&self, at: usize, value: T) {
        let stored = self.mapping.bytes().store(value, self.start + at, Ordering::Release);
        stored.expect("`open` checked it");
    }
}

fn entry(head: u16) -> usize {
    HEADER_BYTES + ENTRY_BYTES * usize::from(head)
}
