//! One running virtqueue. It makes no system call: all that it does is to memory.
//!
//! Invariant: all that a successor needs is in the guest's memory, so a ring may be dropped at any
//! moment. An answer is shown to the guest only after its data and status.

mod arrival;
mod chain;
mod mark;
mod unanswered;

use std::collections::BTreeMap;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering;

use virtio_bindings::virtio_ring::VRING_AVAIL_F_NO_INTERRUPT;
use virtio_queue::{Queue, QueueOwnedT, QueueT};
use vm_memory::{Bytes, GuestAddress};

pub use self::arrival::{Arrival, Arrivals};
pub use self::chain::{Buffers, Chain, LongChain, Misuse, Walker};
pub use self::mark::{Flags, Mark};
use self::unanswered::Unanswered;
use crate::block::Reply;
use crate::memory::Memory;
use crate::{Error, Outcome};

/// QEMU's own limit.
pub const MAX_RING_SIZE: u16 = 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Addresses {
    pub descriptors: GuestAddress,
    pub available: GuestAddress,
    pub used: GuestAddress,
}

pub struct Ring {
    queue: Queue,
    /// Each is being worked on, or owed, or deferred, or held behind an earlier write.
    unanswered: Unanswered,
    /// By head.
    working: Vec<Option<Reply>>,
    /// To be taken before any new one: those that a predecessor left, or that are due another try.
    owed: VecDeque<u16>,
    deferred: Vec<u16>,
    /// What is left of the writes that found too little space. The last part is tried first.
    unwritten: BTreeMap<u16, Vec<Range<u64>>>,
    has_news: bool,
    /// The available index when it started.
    found_until: u16,
}

impl From<virtio_queue::Error> for Error {
    fn from(_: virtio_queue::Error) -> Self {
        Self::Protocol("a ring has a bad size, or is misaligned or outside the guest's memory")
    }
}

impl Ring {
    /// It goes by the ring and not by the base that QEMU names, which after a gateway's death is
    /// only a guess.
    pub fn start(
        memory: &Memory,
        size: u16,
        addresses: Addresses,
        has_event_index: bool,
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
        let unanswered = Unanswered::recover(&mut queue, memory)?;
        let found_until = queue.next_avail();
        let (owed, working) = (unanswered.heads().collect(), (0..size).map(|_| None).collect());
        Ok(Self {
            queue,
            unanswered,
            working,
            owed,
            deferred: Vec::new(),
            unwritten: BTreeMap::new(),
            has_news: false,
            found_until,
        })
    }

    pub fn flags(&self) -> Flags {
        Flags(GuestAddress(self.queue.used_ring()))
    }

    /// Whether the guest has offered anything since the ring started.
    pub fn has_had_offers(&self, memory: &Memory) -> bool {
        let offered = self.queue.avail_idx(&memory.ram, Ordering::Relaxed);
        offered.is_ok_and(|index| index.0 != self.found_until)
    }

    /// A ring that has gone from the guest's memory seems to have one, so that `take` is called.
    pub fn has_request(&self, memory: &Memory) -> bool {
        let offered = self.queue.avail_idx(&memory.ram, Ordering::Relaxed);
        !self.owed.is_empty() || !offered.is_ok_and(|index| index.0 == self.queue.next_avail())
    }

    /// Of its unanswered requests that any gateway has taken, earliest first.
    pub fn arrivals(&self) -> impl Iterator<Item = Arrival> {
        self.unanswered.arrivals()
    }

    /// Of the request that is to be taken next, if that has been taken before.
    pub fn next_arrival(&self) -> Option<Arrival> {
        self.unanswered.arrival_of(*self.owed.front()?)
    }

    /// Call it before the request that has just been taken can have any effect.
    pub fn note_arrival(
        &mut self,
        memory: &Memory,
        head: u16,
        arrivals: &mut Arrivals,
    ) -> Result<(), Error> {
        self.unanswered.note_arrival(&self.queue, memory, head, arrivals)?;
        self.mark_used_ring(memory)
    }

    pub fn has_unanswered(&self) -> bool {
        self.unanswered.heads().len() > 0
    }

    pub fn is_idle(&self) -> bool {
        self.working.iter().all(Option::is_none)
    }

    pub fn used_index(&self) -> u16 {
        self.queue.next_used()
    }

    /// `parse` says what the request is, and how to answer it.
    pub fn take<T>(
        &mut self,
        memory: &Memory,
        walker: &mut Walker,
        parse: impl FnOnce(Chain) -> (T, Reply),
    ) -> Result<Option<(u16, T)>, Misuse> {
        let Some(head) = self.next_head(memory)? else { return Ok(None) };
        let Some(slot @ None) = self.working.get_mut(usize::from(head)) else {
            return Err(Misuse("a request begins outside the table, or is offered twice"));
        };
        let chain = walker.walk(memory, self.queue.desc_table(), self.queue.size().into(), head)?;
        let (request, reply) = parse(chain);
        *slot = Some(reply);
        Ok(Some((head, request)))
    }

    fn next_head(&mut self, memory: &Memory) -> Result<Option<u16>, Misuse> {
        if let Some(head) = self.owed.pop_front() {
            return Ok(Some(head));
        }
        let too_many = Misuse("more requests are offered than the ring holds");
        let is_full = self.unanswered.heads().len() == self.working.len();
        let mut chains = self.queue.iter(&memory.ram).map_err(|_| too_many)?;
        match chains.next().map(|chain| chain.head_index()) {
            Some(_) if is_full => Err(too_many),
            head => Ok(head.inspect(|&head| self.unanswered.push(head))),
        }
    }

    pub fn finish(&mut self, memory: &Memory, head: u16, outcome: &Outcome) -> Result<(), Error> {
        let reply = self.working[usize::from(head)].take().expect("each is finished once");
        let length = reply.write(memory, outcome)?;
        // An answer must not be shown if its data went nowhere.
        memory.fuse.check()?;
        // Before as well as after, in case this process dies in between.
        self.mark_used_ring(memory)?;
        self.unanswered.answer(&mut self.queue, memory, head, length)?;
        self.has_news = true;
        self.mark_used_ring(memory)
    }

    pub fn defer(&mut self, head: u16, refused: Vec<Range<u64>>) {
        if !refused.is_empty() {
            let unwritten = self.unwritten.entry(head).or_default();
            unwritten.pop();
            unwritten.extend(refused);
        }
        self.hold(head);
        self.deferred.push(head);
    }

    /// Puts the request aside, unanswered, until [`Self::offer_again`].
    pub fn hold(&mut self, head: u16) {
        self.working[usize::from(head)].take().expect("each is finished once");
    }

    pub fn offer_again(&mut self, head: u16) {
        self.owed.push_back(head);
    }

    /// The part of a deferred write that is to be tried next. The rest must not take effect twice.
    pub fn part_to_retry(&self, head: u16) -> Option<Range<u64>> {
        self.unwritten.get(&head)?.last().cloned()
    }

    /// Whether the request goes on with another part, now that one has had this outcome.
    pub fn goes_on(&mut self, head: u16, outcome: &Outcome) -> bool {
        let Some(mut unwritten) = self.unwritten.remove(&head) else { return false };
        unwritten.pop();
        let goes_on = *outcome == Outcome::Done && !unwritten.is_empty();
        if goes_on {
            self.unwritten.insert(head, unwritten);
            self.hold(head);
            self.offer_again(head);
        }
        goes_on
    }

    pub fn retry_deferred(&mut self) {
        self.owed.extend(self.deferred.drain(..));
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
        if !self.queue.event_idx_enabled() {
            self.flags().want_kicks(memory, wanted)?;
        } else if wanted {
            self.queue.enable_notification(&memory.ram)?;
        }
        self.mark_used_ring(memory)
    }

    fn mark_used_ring(&self, memory: &Memory) -> Result<(), Error> {
        // Flags, index, eight bytes for each entry, and the index at which to kick.
        let length = 2 + 2 + 8 * usize::from(self.queue.size()) + 2;
        memory.mark_changed(GuestAddress(self.queue.used_ring()), length)
    }
}
