//! The buffers of one request.
//!
//! Invariant: each descriptor is read once, and at most [`MAX_DESCRIPTORS`] are. What the guest does
//! to them afterwards changes nothing.

use holdfast_request::Data;
use smallvec::SmallVec;
use virtio_queue::desc::split::Descriptor;
use vm_memory::{Address, Bytes, GuestAddress, GuestMemory, Permissions};

use crate::Error;
use crate::memory::Memory;

/// About twice what we tell guests that they may use.
const MAX_DESCRIPTORS: usize = 256;
const DESCRIPTOR_BYTES: u32 = size_of::<Descriptor>() as u32;

/// A guest has broken the rules of a ring, so badly that it cannot be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Misuse(pub &'static str);

/// Scattered guest memory, as one run of bytes. No part is empty, and none wraps around.
#[derive(Default)]
pub struct Buffers(SmallVec<[(GuestAddress, usize); 2]>);

pub struct Chain {
    pub readable: Buffers,
    /// Without its last byte, which is `status`.
    pub writable: Buffers,
    pub status: GuestAddress,
}

impl Chain {
    /// The walk in `virtio-queue` cannot start from a head that a dead gateway left in flight, and
    /// ends a bad chain just as it ends a good one.
    pub fn walk(
        memory: &Memory,
        mut table: u64,
        mut entries: u32,
        head: u16,
    ) -> Result<Self, Misuse> {
        let (mut readable, mut writable) = (Buffers::default(), Buffers::default());
        let (mut index, mut is_indirect) = (u32::from(head), false);
        for _ in 0..MAX_DESCRIPTORS {
            let at =
                table.checked_add((index * DESCRIPTOR_BYTES).into()).filter(|_| index < entries);
            let descriptor: Descriptor = at
                .and_then(|at| memory.ram.read_obj(GuestAddress(at)).ok())
                .ok_or(Misuse("a descriptor lies outside its table or the guest's memory"))?;
            let (address, length) = (descriptor.addr(), descriptor.len());
            if descriptor.refers_to_indirect_table() {
                if std::mem::replace(&mut is_indirect, true) || descriptor.has_next() {
                    return Err(Misuse("an indirect table is nested, or is not last"));
                }
                (table, entries, index) = (address.0, length / DESCRIPTOR_BYTES, 0);
                continue;
            }
            address.checked_add(length.into()).ok_or(Misuse("a buffer wraps around"))?;
            let buffers = match descriptor.is_write_only() {
                true => &mut writable,
                false if writable.0.is_empty() => &mut readable,
                false => return Err(Misuse("a readable buffer follows a writable one")),
            };
            buffers.0.extend((length > 0).then_some((address, length as usize)));
            if !descriptor.has_next() {
                let status = writable.pop_byte().filter(|&at| is_ram(memory, (at, 1)));
                let status = status.ok_or(Misuse("a request has no place for its status"))?;
                return Ok(Self { readable, writable, status });
            }
            index = descriptor.next().into();
        }
        Err(Misuse("a chain of descriptors is too long, or loops"))
    }
}

fn is_ram(memory: &Memory, (at, length): (GuestAddress, usize)) -> bool {
    memory.ram.check_range(at, length, Permissions::ReadWrite)
}

impl Buffers {
    pub fn length(&self) -> usize {
        self.0.iter().map(|(_, length)| length).sum()
    }

    pub fn are_in(&self, memory: &Memory) -> bool {
        self.0.iter().all(|&part| is_ram(memory, part))
    }

    fn pop_byte(&mut self) -> Option<GuestAddress> {
        let (at, length) = self.0.pop()?;
        self.0.extend((length > 1).then_some((at, length - 1)));
        Some(at.unchecked_add(length as u64 - 1))
    }

    /// Copies out the first bytes, and drops them.
    pub fn take<const N: usize>(&mut self, memory: &Memory) -> Option<[u8; N]> {
        let (mut bytes, mut filled) = ([0; N], 0);
        while filled < N {
            let (at, length) = self.0.first_mut()?;
            let part = (N - filled).min(*length);
            memory.ram.read_slice(&mut bytes[filled..][..part], *at).ok()?;
            (*at, *length, filled) = (at.unchecked_add(part as u64), *length - part, filled + part);
            if *length == 0 {
                self.0.remove(0);
            }
        }
        Some(bytes)
    }

    /// The caller has checked the length.
    pub fn copy_out(&self, memory: &Memory) -> Option<Vec<u8>> {
        let mut bytes = Vec::with_capacity(self.length());
        for &(at, length) in &self.0 {
            memory.ram.write_all_volatile_to(at, &mut bytes, length).ok()?;
        }
        Some(bytes)
    }

    /// Copies in as much as fits. Returns how much, or `None` if a buffer is not the guest's memory.
    pub fn fill(&self, memory: &Memory, data: &Data) -> Result<Option<usize>, Error> {
        let (mut parts, mut filled) = (data.parts().iter().map(|it| &it[..]).peekable(), 0);
        for &(mut at, mut room) in &self.0 {
            while let Some(part) = parts.peek_mut().filter(|_| room > 0) {
                let bytes = part.split_off(..room.min(part.len())).expect("it is within the part");
                if !memory.write(at, bytes)? {
                    return Ok(None);
                }
                (at, room) = (at.unchecked_add(bytes.len() as u64), room - bytes.len());
                filled += bytes.len();
                parts.next_if(|rest| rest.is_empty());
            }
        }
        Ok(Some(filled))
    }
}
