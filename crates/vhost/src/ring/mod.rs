//! One running virtqueue. It makes no system call: all that it does is to memory.
//!
//! Invariant: whenever this process dies, the next can tell which requests are unanswered. Either
//! the in-flight record lists them, or answers are given in order, so that the used index does.

mod chain;
mod inflight;

use std::collections::VecDeque;
use std::sync::atomic::Ordering;

use holdfast_plant::planted;
use virtio_bindings::virtio_ring::VRING_AVAIL_F_NO_INTERRUPT;
use virtio_queue::{Queue, QueueOwnedT, QueueT};
use vm_memory::{Bytes, GuestAddress};

pub use self::chain::{Buffers, Chain, Misuse};
use self::inflight::Inflight;
pub use self::inflight::InflightRegion;
use crate::Error;
use crate::block::Reply;
use crate::memory::Memory;

/// QEMU's own limit.
pub const MAX_RING_SIZE: u16 = 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Addresses {
    pub descriptors: GuestAddress,
    pub available: GuestAddress,
    pub used: GuestAddress,
}

/// What has become of the request that begins at one descriptor.
#[derive(Default)]
enum Slot {
    #[default]
    Free,
    Working(Reply),
    /// With this many bytes written to its buffers. It waits for earlier ones.
    Finished(u32),
}

pub struct Ring {
    queue: Queue,
    inflight: Option<Inflight>,
    /// By head.
    slots: Vec<Slot>,
    /// The heads whose slots are not free, oldest first.
    unanswered: VecDeque<u16>,
    /// Heads that a predecessor took, to be taken again before any new one.
    inherited: VecDeque<u16>,
    has_news: bool,
}

impl From<virtio_queue::Error> for Error {
    fn from(_: virtio_queue::Error) -> Self {
        Self::Protocol("a ring has a bad size, or is misaligned or outside the guest's memory")
    }
}

impl Ring {
    /// It goes by the used index and not by the base that QEMU names. After an orderly stop the two
    /// are equal, and after any other QEMU can only guess.
    pub fn start(
        memory: &Memory,
        size: u16,
        addresses: Addresses,
        has_event_index: bool,
        mut inflight: Option<Inflight>,
    ) -> Result<Self, Error> {
        let mut queue = Queue::new(MAX_RING_SIZE)?;
        queue.try_set_size(size)?;
        queue.try_set_desc_table_address(addresses.descriptors)?;
        queue.try_set_avail_ring_address(addresses.available)?;
        queue.try_set_used_ring_address(addresses.used)?;
        queue.set_event_idx(has_event_index);
        queue.set_ready(true);
        if !queue.is_valid(&memory.ram) {
            return Err(virtio_queue::Error::FindMemoryRegion.into());
        }
        let used = queue.used_idx(&memory.ram, Ordering::Acquire)?.0;
        let inherited = inflight.as_mut().map_or(Vec::new(), |it| it.recover(size, used));
        queue.set_next_used(used);
        queue.set_next_avail(used.wrapping_add(inherited.len() as u16));
        Ok(Self {
            queue,
            inflight,
            slots: (0..size).map(|_| Slot::Free).collect(),
            unanswered: VecDeque::new(),
            inherited: inherited.into(),
            has_news: false,
        })
    }

    /// A ring that has gone from the guest's memory seems to have one, so that `take` is called.
    pub fn has_new_request(&self, memory: &Memory) -> bool {
        let offered = self.queue.avail_idx(&memory.ram, Ordering::Relaxed);
        !offered.is_ok_and(|index| index.0 == self.queue.next_avail())
    }

    pub fn has_inherited_request(&self) -> bool {
        !self.inherited.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        self.unanswered.is_empty()
    }

    pub fn next_index(&self) -> u16 {
        self.queue.next_avail()
    }

    /// `parse` says what the request is, and how to answer it.
    pub fn take<T>(
        &mut self,
        memory: &Memory,
        parse: impl FnOnce(Chain) -> (T, Reply),
    ) -> Result<Option<(u16, T)>, Misuse> {
        let inherited = self.inherited.pop_front();
        let mut offered = || match self.queue.iter(&memory.ram) {
            Ok(mut chains) => Ok(chains.next().map(|chain| chain.head_index())),
            Err(_) => Err(Misuse("the available index has jumped")),
        };
        let Some(head) = inherited.map_or_else(&mut offered, |head| Ok(Some(head)))? else {
            return Ok(None);
        };
        let Some(slot @ Slot::Free) = self.slots.get_mut(usize::from(head)) else {
            return Err(Misuse("a request begins outside the table, or is offered twice"));
        };
        let chain = Chain::walk(memory, self.queue.desc_table(), self.queue.size().into(), head)?;
        if let Some(inflight) = self.inflight.as_mut().filter(|_| inherited.is_none()) {
            inflight.mark_taken(head);
        }
        let (request, reply) = parse(chain);
        *slot = Slot::Working(reply);
        self.unanswered.push_back(head);
        Ok(Some((head, request)))
    }

    /// `write` fills the request's buffers, and says how many bytes that took.
    pub fn finish(
        &mut self,
        memory: &Memory,
        head: u16,
        write: impl FnOnce(&Reply) -> Result<u32, Error>,
    ) -> Result<(), Error> {
        let slot = &mut self.slots[usize::from(head)];
        let Slot::Working(reply) = slot else { unreachable!("each request is finished once") };
        *slot = Slot::Finished(write(reply)?);
        // An answer must not be shown if its data went nowhere.
        memory.fuse.check()?;
        // The in-flight record does not migrate, so it would be no help if this gateway died and
        // the migration went on.
        let is_migrating = memory.is_logging && !planted("vhost-migrates-out-of-order");
        if self.inflight.is_some() && !is_migrating {
            let position = self.unanswered.iter().position(|&it| it == head);
            self.publish(memory, position.expect("its slot was in use"))?;
        }
        while !self.unanswered.is_empty() && self.publish(memory, 0)? {}
        Ok(())
    }

    /// Returns `false` if that one of the unanswered requests is not finished.
    fn publish(&mut self, memory: &Memory, position: usize) -> Result<bool, Error> {
        let head = self.unanswered[position];
        let Slot::Finished(length) = self.slots[usize::from(head)] else { return Ok(false) };
        self.slots[usize::from(head)] = Slot::Free;
        self.unanswered.remove(position);
        self.inflight.iter().for_each(|it| it.before_answer(head));
        // Before as well as after, in case this process dies in between.
        self.mark_used_ring(memory)?;
        self.queue.add_used(&memory.ram, head, length)?;
        self.mark_used_ring(memory)?;
        self.inflight.iter().for_each(|it| it.after_answer(head, self.queue.next_used()));
        self.has_news = true;
        Ok(true)
    }

    /// Whether there are new answers, and the guest has asked to be interrupted for one of them.
    pub fn wants_interrupt(&mut self, memory: &Memory) -> Result<bool, Error> {
        if !std::mem::take(&mut self.has_news) || !self.queue.needs_notification(&memory.ram)? {
            return Ok(false);
        }
        let flags = || memory.ram.load(GuestAddress(self.queue.avail_ring()), Ordering::Relaxed);
        let is_muted = |flags: u16| u16::from_le(flags) & VRING_AVAIL_F_NO_INTERRUPT as u16 != 0;
        Ok(self.queue.event_idx_enabled() || !flags().is_ok_and(is_muted))
    }

    /// A request that was offered before kicks were wanted brings none, so look once more after.
    pub fn want_kicks(&mut self, memory: &Memory, wanted: bool) -> Result<(), Error> {
        match wanted {
            true => self.queue.enable_notification(&memory.ram).map(drop)?,
            false => self.queue.disable_notification(&memory.ram)?,
        }
        self.mark_used_ring(memory)
    }

    fn mark_used_ring(&self, memory: &Memory) -> Result<(), Error> {
        // Flags, index, eight bytes for each entry, and the index at which to kick.
        let length = 2 + 2 + 8 * usize::from(self.queue.size()) + 2;
        memory.mark_changed(GuestAddress(self.queue.used_ring()), length)
    }
}
