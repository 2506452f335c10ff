//! Which of a ring's requests are unanswered, recorded in the ring itself. So the record goes
//! wherever the guest's memory does: to the next gateway, and to the next host.
//!
//! Each position from the used index up to the available one stands for one unanswered request.
//! That is the one offered there, unless the used ring's entry at that position, which the guest
//! does not look at yet, holds a **marker** naming another. An answer out of turn moves all that
//! were before it up by one position, so they keep their order. A request gets a marker when it is first
//! taken, and beside that, in the entry's length, its [`Arrival`] among those of all the rings.
//! Running guests carry these marks from one version of the gateway to the next: never change them.
//!
//! Invariant: after a kill between any two stores, [`Unanswered::recover`] finds exactly the
//! requests that were offered and have not been answered, in the order in which they were offered.
//! Only one whose answer had begun may have moved to the front. It had been carried out already, so
//! no write that it overlaps was ahead of it.

use std::collections::VecDeque;
use std::iter;
use std::sync::atomic::{AtomicU32, Ordering, fence};

use virtio_queue::{Queue, QueueT};
use vm_memory::{AtomicAccess, Bytes, GuestAddress, GuestMemoryBackend, VolatileMemory};

use super::{Arrival, Arrivals, MAX_RING_SIZE};
use crate::Error;
use crate::memory::Memory;

/// In both rings, after the flags and the index.
const ENTRIES: u64 = 4;
/// A marker is this, its position and a head. A real entry is a head alone.
const MARKER: u32 = 0b101101 << 26;
const HEAD_BITS: u32 = MAX_RING_SIZE.ilog2();
/// The index at which to kick, when this far ahead of the used index, is an **intent**: it names the
/// head that is being answered, doubled, so that it lapses as soon as the used index moves.
const INTENT: u16 = 0x4000;

type Entry = (u16, Arrival);

/// By position, from the used index on: each one's head, and when it arrived.
pub struct Unanswered(VecDeque<Entry>);

impl Unanswered {
    /// Also puts `queue` where a predecessor left off, with all that is unanswered counted as taken.
    pub fn recover(queue: &mut Queue, memory: &Memory) -> Result<Self, Error> {
        let used = queue.used_idx(&memory.ram, Ordering::Acquire)?.0;
        let count = queue.avail_idx(&memory.ram, Ordering::Acquire)?.0.wrapping_sub(used);
        // A count that cannot be is refused when the ring is first read.
        let count = if count > queue.size() { 0 } else { count };
        queue.set_next_used(used);
        queue.set_next_avail(used.wrapping_add(count));

        let places = Places { queue, memory };
        let entries = (0..count).map(|nth| places.entry_at(used.wrapping_add(nth)));
        let mut all = entries.collect::<Result<VecDeque<_>, _>>()?;
        if let Some(head) = places.intent(used)?
            && !all.is_empty()
        {
            // Halfway through an answer, its head may be at no position. Then either the move had got as
            // far as a head that is there twice, or it had ended and left the first position free.
            let nth = all.iter().position(|it| it.0 == head);
            if nth.is_none() {
                let free = (1..all.len()).position(|nth| all[nth - 1].0 == all[nth].0).unwrap_or(0);
                places.move_up(used, &all, free)?;
                all.remove(free);
                all.push_front((head, Arrival::FIRST));
            }
            let nth = nth.unwrap_or(0);
            all[nth].1 = Arrival::FIRST;
            places.mark(used.wrapping_add(nth as u16), iter::once(all[nth]))?;
        }
        Ok(Self(all))
    }

    pub fn heads(&self) -> impl ExactSizeIterator<Item = u16> {
        self.0.iter().map(|it| it.0)
    }

    /// Of those that have been taken.
    pub fn arrivals(&self) -> impl Iterator<Item = Arrival> {
        self.0.iter().map(|it| it.1).filter(|&it| it != Arrival::NONE)
    }

    pub fn arrival_of(&self, head: u16) -> Option<Arrival> {
        self.0.iter().find(|it| it.0 == head).map(|it| it.1).filter(|&it| it != Arrival::NONE)
    }

    pub fn push(&mut self, head: u16) {
        self.0.push_back((head, Arrival::NONE));
    }

    /// Does nothing if the request has been taken before.
    pub fn note_arrival(
        &mut self,
        queue: &Queue,
        memory: &Memory,
        head: u16,
        arrivals: &mut Arrivals,
    ) -> Result<(), Error> {
        let nth = self.0.iter().rposition(|it| it.0 == head).expect("it was taken");
        if self.0[nth].1 != Arrival::NONE {
            return Ok(());
        }
        self.0[nth].1 = arrivals.draw();
        let position = queue.next_used().wrapping_add(nth as u16);
        Places { queue, memory }.mark(position, iter::once(self.0[nth]))
    }

    /// Shows the guest the answer. From now on it will not kick, until it is asked to again.
    pub fn answer(
        &mut self,
        queue: &mut Queue,
        memory: &Memory,
        head: u16,
        length: u32,
    ) -> Result<(), Error> {
        let nth = self.0.iter().position(|it| it.0 == head).expect("it was taken");
        let (used, places) = (queue.next_used(), Places { queue, memory });
        places.store(places.kick_index(), used.wrapping_add(INTENT + 2 * head).to_le())?;
        places.move_up(used, &self.0, nth)?;
        self.0.remove(nth);
        Ok(queue.add_used(&memory.ram, head, length)?)
    }
}

/// The parts of a ring that was found to be within the guest's memory.
struct Places<'a> {
    queue: &'a Queue,
    memory: &'a Memory,
}

impl Places<'_> {
    fn used_entry(&self, position: u16) -> u64 {
        self.queue.used_ring() + ENTRIES + 8 * u64::from(position % self.queue.size())
    }

    fn kick_index(&self) -> u64 {
        self.queue.used_ring() + ENTRIES + 8 * u64::from(self.queue.size())
    }

    /// Puts `all` at the position `last` and those before it, the last first. In a long queue there are
    /// dozens for each answer, so the ring is looked up only once. QEMU never has one span two regions.
    fn mark(&self, last: u16, all: impl DoubleEndedIterator<Item = Entry>) -> Result<(), Error> {
        let (start, size) = (GuestAddress(self.used_entry(0)), self.queue.size());
        let entries = self.memory.ram.get_slice(start, 8 * usize::from(size));
        let entries = entries.map_err(virtio_queue::Error::GuestMemory)?;
        for (back, (head, arrival)) in (0..).zip(all.rev()) {
            let position = last.wrapping_sub(back);
            let marker =
                MARKER | u32::from(position) << HEAD_BITS | u32::from(head % MAX_RING_SIZE);
            // The size is a power of two.
            let at = 8 * usize::from(position & (size - 1));
            // The request that had this position has moved on, or has been carried out.
            for (at, word) in [(at + 4, arrival.0), (at, marker)] {
                let place = entries.get_atomic_ref::<AtomicU32>(at);
                let place = place.map_err(virtio_queue::Error::VolatileMemoryError)?;
                place.store(word.to_le(), Ordering::Release);
            }
        }
        fence(Ordering::Release);
        Ok(())
    }

    /// Moves the first `count` heads up by one position, the last of them first.
    fn move_up(&self, used: u16, all: &VecDeque<Entry>, count: usize) -> Result<(), Error> {
        self.mark(used.wrapping_add(count as u16), all.range(..count).copied())
    }

    fn entry_at(&self, position: u16) -> Result<Entry, Error> {
        let entry = u32::from_le(self.load(self.used_entry(position))?);
        if entry >> HEAD_BITS == MARKER >> HEAD_BITS | u32::from(position) {
            let arrival = u32::from_le(self.load(self.used_entry(position) + 4)?);
            return Ok((entry as u16 % MAX_RING_SIZE, Arrival(arrival)));
        }
        let offered =
            self.queue.avail_ring() + ENTRIES + 2 * u64::from(position % self.queue.size());
        Ok((u16::from_le(self.load(offered)?), Arrival::NONE))
    }

    fn intent(&self, used: u16) -> Result<Option<u16>, Error> {
        let doubled =
            u16::from_le(self.load(self.kick_index())?).wrapping_sub(used).wrapping_sub(INTENT);
        Ok((doubled.is_multiple_of(2) && doubled / 2 < self.queue.size()).then_some(doubled / 2))
    }

    fn load<T: AtomicAccess>(&self, at: u64) -> Result<T, Error> {
        let loaded = self.memory.ram.load(GuestAddress(at), Ordering::Acquire);
        Ok(loaded.map_err(virtio_queue::Error::GuestMemory)?)
    }

    /// Later stores stay behind it, as well as earlier ones ahead.
    fn store<T: AtomicAccess>(&self, at: u64, value: T) -> Result<(), Error> {
        let stored = self.memory.ram.store(value, GuestAddress(at), Ordering::Release);
        fence(Ordering::Release);
        Ok(stored.map_err(virtio_queue::Error::GuestMemory)?)
    }
}
