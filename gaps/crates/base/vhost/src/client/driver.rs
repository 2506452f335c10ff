//! The guest's side of one ring, laid out as Linux does it: an indirect table for each request.
//!
//! Invariant: a slot's buffers are touched only while the device does not hold it.

use std::fs::File;
use std::sync::atomic::{Ordering, fence};

use virtio_bindings::virtio_blk::*;
use virtio_bindings::virtio_ring::{VRING_DESC_F_INDIRECT, VRING_DESC_F_NEXT, VRING_DESC_F_WRITE};
use virtio_queue::desc::split::Descriptor;
use vm_memory::{ByteValued, Bytes, FileOffset, GuestAddress, GuestMemoryMmap};

use crate::block::SECTOR_BYTES;
use crate::{Command, Error, Outcome};

pub const SLOTS: u16 = 256;
pub const MAX_REQUEST_BYTES: u32 = 1 << 20;

pub const DESCRIPTORS: u64 = 0;
pub const AVAILABLE: u64 = 4096;
pub const USED: u64 = 2 * 4096;
/// In both rings: flags, an index, the entries, and the other ring's index at which to notify.
const INDEX: u64 = 2;
pub const ENTRIES: u64 = 4;
const INTERRUPT_AT: u64 = AVAILABLE + ENTRIES + 2 * SLOTS as u64;
pub const KICK_AT: u64 = USED + ENTRIES + 8 * SLOTS as u64;

/// A slot begins with its table. These are offsets within it.
pub const HEADER: u64 = 64;
pub const STATUS: u64 = 128;
pub const DATA: u64 = 4096;
pub const MEMORY_BYTES: u64 = slot_address(SLOTS);

pub const fn slot_address(slot: u16) -> u64 {
    USED + 4096 + slot as u64 * (DATA + MAX_REQUEST_BYTES as u64)
}

pub struct Driver {
    pub file: File,
    pub ram: GuestMemoryMmap,
    free: Vec<u16>,
    /// For each slot that the device holds: its cookie, and how much it reads.
    held: Vec<Option<(u64, u32)>>,
    offered: u16,
    published: u16,
    collected: u16,
}

impl Driver {
    pub fn new() -> Result<Self, Error> {
        let file = File::from(rustix::fs::memfd_create("guest", rustix::fs::MemfdFlags::CLOEXEC)?);
        file.set_len(MEMORY_BYTES)?;
        let range =
            (GuestAddress(0), MEMORY_BYTES as usize, Some(FileOffset::new(file.try_clone()?, 0)));
        let ram =
            GuestMemoryMmap::from_ranges_with_files([range]).map_err(std::io::Error::other)?;
        let (free, held) = ((0..SLOTS).rev().collect(), vec![None; SLOTS.into()]);
        Ok(Self { file, ram, free, held, offered: 0, published: 0, collected: 0 })
    }

    pub fn has_room(&self) -> bool {
        !self.free.is_empty()
    }

    pub fn offer(&mut self, cookie: u64, command: &Command) {
        let slot = self.free.pop().expect("there is room");
        let start = slot_address(slot);
        let range;
        let (kind, offset, sent, wanted): (_, _, &[u8], _) = match *command {
            Command::Read { offset, length } => (VIRTIO_BLK_T_IN, offset, &[], length),
            Command::Write { offset, ref data, .. } => (VIRTIO_BLK_T_OUT, offset, data, 0),
            Command::Status { .. } | Command::Changes { .. } => {
                panic!("virtio has no block status")
            }
            Command::Flush => (VIRTIO_BLK_T_FLUSH, 0, &[], 0),
            Command::Zero { offset, length, .. } => {
                range = [offset, length.into()].map(|bytes| (bytes / SECTOR_BYTES).to_le_bytes());
                (VIRTIO_BLK_T_WRITE_ZEROES, 0, range.as_flattened(), 0)
            }
        };
        let length = wanted.max(sent.len() as u32);
        assert!(length <= MAX_REQUEST_BYTES, "a request must fit its slot");
        self.write(
            start + HEADER,
            [kind.into(), offset / SECTOR_BYTES].map(u64::to_le_bytes).as_flattened(),
        );
        self.write(start + DATA, sent);
        let data_flags = VRING_DESC_F_NEXT | if wanted > 0 { VRING_DESC_F_WRITE } else { 0 };
        let table = [
            (start + HEADER, 16, VRING_DESC_F_NEXT, if length > 0 { 1 } else { 2 }),
            (start + DATA, length, data_flags, 2),
            (start + STATUS, 1, VRING_DESC_F_WRITE, 0),
        ];
        for (at, (address, length, flags, next)) in (start..).step_by(16).zip(table) {
            self.write(at, Descriptor::new(address, length, flags as u16, next).as_slice());
        }
        let head = Descriptor::new(start, 3 * 16, VRING_DESC_F_INDIRECT as u16, 0);
        self.write(DESCRIPTORS + 16 * u64::from(slot), head.as_slice());
        self.store(AVAILABLE + ENTRIES + 2 * u64::from(self.offered % SLOTS), slot);
        self.offered = self.offered.wrapping_add(1);
        self.held[usize::from(slot)] = Some((cookie, wanted));
    }

    /// Shows the device what has been offered. Returns whether it wants a kick for that.
    pub fn publish(&mut self) -> bool {
        let before = std::mem::replace(&mut self.published, self.offered);
        if before == self.offered {
            return false;
        }
        self.store(AVAILABLE + INDEX, self.offered);
        fence(Ordering::SeqCst);
        self.load(KICK_AT).wrapping_sub(before) < self.offered.wrapping_sub(before)
    }

    pub fn answered(&self) -> u16 {
        self.load(USED + INDEX)
    }

    /// After `None`, the next answer brings an interrupt.
    pub fn collect(&mut self) -> Result<Option<(u64, Outcome)>, Error> {
        if self.load(USED + INDEX) == self.collected {
            // A guest that polls would otherwise keep taking these cache lines from the device.
            if self.load(INTERRUPT_AT) != self.collected {
                self.store(INTERRUPT_AT, self.collected);
            }
            fence(Ordering::SeqCst);
            if self.load(USED + INDEX) == self.collected {
                return Ok(None);
            }
        }
        let slot = self.load(USED + ENTRIES + 8 * u64::from(self.collected % SLOTS));
        let held = self.held.get_mut(usize::from(slot)).and_then(Option::take);
        let (cookie, wanted) = held.ok_or(Error::Protocol("it answered what was not asked"))?;
        self.collected = self.collected.wrapping_add(1);
        self.free.push(slot);
        let outcome = match u32::from(self.load(slot_address(slot) + STATUS) as u8) {
            VIRTIO_BLK_S_OK if wanted == 0 => Outcome::Done,
            VIRTIO_BLK_S_OK => {
                let (at, mut data) = (GuestAddress(slot_address(slot) + DATA), Vec::new());
                self.ram.write_all_volatile_to(at, &mut data, wanted as usize).expect("it is ours");
                Outcome::Data(data.into())
            }
            VIRTIO_BLK_S_UNSUPP => Outcome::Unsupported,
            _ => Outcome::Failed,
        };
        Ok(Some((cookie, outcome)))
    }

    pub fn write(&self, at: u64, bytes: &[u8]) {
        self.ram.write_slice(bytes, GuestAddress(at)).expect("it is ours");
    }

    fn store(&self, at: u64, value: u16) {
        self.ram.store(value.to_le(), GuestAddress(at), Ordering::Release).expect("it is ours");
    }

    fn load(&self, at: u64) -> u16 {
        u16::from_le(self.ram.load(GuestAddress(at), Ordering::Acquire).expect("it is ours"))
    }
}
