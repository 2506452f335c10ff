//! The buffers of one request.
//!
//! Invariant: no more descriptors are read than their tables hold, and at most [`MAX_BUFFERS`] are kept.
//! What the guest does to them afterwards changes nothing.

use std::sync::Arc;

use holdfast_request::Data;
use smallvec::SmallVec;
use virtio_queue::desc::split::Descriptor;
use vm_memory::{Address, Bytes, GuestAddress, GuestMemory, Permissions};

use super::MAX_RING_SIZE;
use crate::Error;
use crate::memory::Memory;

/// Virtio allows a chain as long as its ring. Drivers go beyond a short ring with an indirect table, so
/// every ring has the limit of the longest.
const MAX_BUFFERS: usize = MAX_RING_SIZE as usize;
/// A chain is long if it has more buffers than we tell guests that they may use.
const USUAL_BUFFERS: usize = 128;
/// Each takes up to 16 KiB until it is answered, however little it reads.
const MAX_LONG_CHAINS: usize = 128;
/// No link reaches further into a table.
const MAX_ENTRIES: u32 = 1 << u16::BITS;
const DESCRIPTOR_BYTES: u32 = size_of::<Descriptor>() as u32;

/// A guest has broken the rules of a ring, so badly that it cannot be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Misuse(pub &'static str);

/// Scattered guest memory, as one run of bytes. No part is empty, and none wraps around.
#[derive(Default)]
pub struct Buffers(SmallVec<[(GuestAddress, usize); 2]>);

/// One that cannot be served has no buffers, so it fails for want of a header.
pub struct Chain {
    pub readable: Buffers,
    /// Without its last byte, which is `status`.
    pub writable: Buffers,
    pub status: GuestAddress,
    pub long: Option<LongChain>,
}

/// Counts against its [`Walker`] for as long as it is kept.
pub type LongChain = Arc<()>;

/// Reads one disk's chains, and counts the time and the memory that they take.
#[derive(Default)]
pub struct Walker {
    long_chains: LongChain,
    steps: usize,
}

impl Walker {
    pub fn has_room(&self) -> bool {
        Arc::strong_count(&self.long_chains) <= MAX_LONG_CHAINS
    }

    /// How many descriptors it has read since the last call.
    pub fn take_steps(&mut self) -> usize {
        std::mem::take(&mut self.steps)
    }

    /// The walk in `virtio-queue` cannot start from a head that a dead gateway left in flight, and
    /// ends a bad chain just as it ends a good one.
    ///
    /// It is a misuse only if the chain's status cannot be found. An answer without one could pass for a success.
    pub fn walk(
        &mut self,
        memory: &Memory,
        mut table: u64,
        mut entries: u32,
        head: u16,
    ) -> Result<Chain, Misuse> {
        let (mut readable, mut writable) = (Buffers::default(), Buffers::default());
        let (mut index, mut visited, mut is_indirect) = (u32::from(head), 0, false);
        let (mut count, mut is_sound, mut status) = (0, true, None);
        loop {
            let at =
                table.checked_add((index * DESCRIPTOR_BYTES).into()).filter(|_| index < entries);
            let descriptor: Descriptor = at
                .and_then(|at| memory.ram.read_obj(GuestAddress(at)).ok())
                .ok_or(Misuse("a descriptor lies outside its table or the guest's memory"))?;
            (self.steps, visited) = (self.steps + 1, visited + 1);
            if visited > entries.min(MAX_ENTRIES) {
                return Err(Misuse("a chain of descriptors loops"));
            }
            let (address, length) = (descriptor.addr(), descriptor.len());
            if descriptor.refers_to_indirect_table() {
                if std::mem::replace(&mut is_indirect, true) || descriptor.has_next() {
                    return Err(Misuse("an indirect table is nested, or is not last"));
                }
                (table, entries, index, visited) = (address.0, length / DESCRIPTOR_BYTES, 0, 0);
                continue;
            }
            if length > 0 {
                let (end, is_writable) =
                    (address.checked_add(length.into()), descriptor.is_write_only());
                status = end.filter(|_| is_writable).map(|end| end.unchecked_sub(1));
                count += 1;
                is_sound &=
                    count <= MAX_BUFFERS && end.is_some() && (is_writable || writable.0.is_empty());
                let buffers = if is_writable { &mut writable } else { &mut readable };
                buffers.0.extend(is_sound.then_some((address, length as usize)));
            }
            if !descriptor.has_next() {
                break;
            }
            index = descriptor.next().into();
        }
        let status = status.filter(|&at| is_ram(memory, (at, 1)));
        let status = status.ok_or(Misuse("a request has no place for its status"))?;
        if !is_sound {
            (readable, writable) = Default::default();
        }
        writable.drop_last_byte();
        let long = (writable.0.len() > USUAL_BUFFERS).then(|| self.long_chains.clone());
        Ok(Chain { readable, writable, status, long })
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

    fn drop_last_byte(&mut self) {
        let last = self.0.pop().filter(|&(_, length)| length > 1);
        self.0.extend(last.map(|(at, length)| (at, length - 1)));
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
