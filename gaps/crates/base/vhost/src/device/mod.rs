//! One QEMU's connection: its control socket, its guest's memory, and its rings.
//!
//! Invariant: QEMU hears that a ring has stopped only when no command of that ring is under way,
//! and that the last has stopped only when every write is durable too. So a guest that leaves this
//! host leaves nothing behind in it. If it has lost its disk instead, its rings say so wherever it goes.

mod bells;
mod channel;
mod control;
mod foreign;
mod memo;
mod migration;
mod shared_log;
mod signal;
mod write_order;

use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use mio::net::UnixStream;
use mio::{Interest, Registry, Token};

use self::bells::{Interrupt, Kick};
use self::channel::Inbox;
pub use self::foreign::Closer;
use self::foreign::Keeper;
use self::memo::Memo;
use self::migration::Opening;
pub use self::shared_log::Migrations;
use self::shared_log::{Hold, Share};
use self::write_order::WriteOrder;
use crate::memory::{Memory, Pulse};
use crate::ring::{Addresses, Arrival, Arrivals, Misuse, Ring, Walker};
use crate::{Command, Disk, Error, Life, Outcome};

/// Names a command until it is finished.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Tag(pub u64);

impl Tag {
    const LAST_FLUSH: Self = Self(u64::MAX);

    fn new(queue: usize, head: u16) -> Self {
        Self((queue as u64) << u16::BITS | u64::from(head))
    }

    fn parts(self) -> (usize, u16) {
        ((self.0 >> u16::BITS) as usize, self.0 as u16)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Taken {
    /// Carry it out, and call [`Device::finish`] or [`Device::defer`] once.
    Command(Tag, Command),
    /// The request needed no command, or must wait for an earlier one.
    Settled,
}

/// What QEMU has said about one ring, and the ring itself while it runs.
#[derive(Default)]
struct Queue {
    size: u16,
    base: u16,
    addresses: Option<Addresses>,
    interrupt: Option<Interrupt>,
    is_enabled: bool,
    running: Option<Running>,
    /// Of the earliest request that it left unanswered, while it is stopped.
    left: Option<Arrival>,
}

struct Running {
    ring: Ring,
    _kick: Kick,
    /// The guest has misused it, and must reset the disk to be heard again.
    is_broken: bool,
}

/// QEMU is waiting to hear that this queue has stopped.
#[derive(Clone, Copy)]
struct Stop {
    queue: usize,
    flush: LastFlush,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum LastFlush {
    Owed,
    Asked,
    Over,
}

/// Each turn is [`converse`](Self::converse), [`take`](Self::take) and [`finish`](Self::finish) as
/// there is need, and then [`notify`](Self::notify). After any error, drop it.
pub struct Device {
    pub(crate) socket: UnixStream,
    inbox: Inbox,
    registry: Arc<Registry>,
    kick_token: Token,
    disk: Disk,
    features: u64,
    memory: Memory,
    queues: Vec<Queue>,
    /// The queue to take from next, so that none starves another.
    turn: usize,
    walker: Walker,
    arrivals: Arrivals,
    write_order: WriteOrder,
    stop: Option<Stop>,
    /// QEMU stops the rings one by one. These are those that wait for the rest.
    stopped: Vec<Ring>,
    has_found_mark: bool,
    pub(crate) is_stale: bool,
    /// QEMU waits for a reply that it is not to get, and so does not run its guest.
    pub(crate) hold: Option<Hold>,
    memo: Option<Arc<Memo>>,
    migrations: Migrations,
    /// While its rings run under logging.
    share: Option<Share>,
    opening: Opening,
    /// Whether any ring has run on this connection.
    has_started: bool,
    life: Life,
    is_held_back: bool,
    pulse: Option<Pulse>,
    pub(crate) may_be_paused: bool,
    /// For messages from us to QEMU.
    back_channel: Option<OwnedFd>,
    /// What QEMU has passed on to the guest. It does not ask again when it reconnects.
    size_told: Option<u64>,
    /// Last, so that it is dropped last.
    keeper: Keeper,
}

impl Device {
    /// `registry` reports control messages as the first token, and kicks as the second.
    pub fn new(
        socket: UnixStream,
        disk: Disk,
        closer: Closer,
        migrations: Migrations,
        registry: Arc<Registry>,
        [token, kick_token]: [Token; 2],
    ) -> Result<Self, Error> {
        let mut keeper = Keeper::new(closer);
        let mut socket = UnixStream::from(keeper.vet(socket.into())?);
        registry.register(&mut socket, token, Interest::READABLE)?;
        Ok(Self {
            socket,
            inbox: Inbox::default(),
            registry,
            kick_token,
            disk,
            features: 0,
            memory: Memory::default(),
            queues: Vec::new(),
            turn: 0,
            walker: Walker::default(),
            arrivals: Arrivals::default(),
            write_order: WriteOrder::default(),
            stop: None,
            stopped: Vec::new(),
            has_found_mark: false,
            is_stale: false,
            hold: None,
            memo: None,
            migrations,
            share: None,
            opening: Opening::Begun,
            has_started: false,
            life: Life::Unknown,
            is_held_back: false,
            pulse: None,
            may_be_paused: false,
            back_channel: None,
            size_told: None,
            keeper,
        })
    }

    /// Whether [`take`](Self::take) would find something. It only looks at memory.
    pub fn has_requests(&self) -> bool {
        let has_any = || (0..self.queues.len()).any(|queue| self.has_request(queue));
        // Any that is not held back is a sign of life, which frees the rest.
        self.owes_last_flush() || (has_any() && (self.is_held_back || self.next_queue().is_some()))
    }

    /// Requests that have been taken before go first, in the order of their arrival. So while the ring of
    /// the earliest is not running, nothing is taken.
    fn next_queue(&self) -> Option<usize> {
        let arrival = |queue: &Queue| match &queue.running {
            Some(running) => running.ring.next_arrival().filter(|_| !running.is_broken),
            None => queue.left,
        };
        let rank = |(index, queue)| Some((self.arrivals.rank(arrival(queue)?), index));
        if let Some((_, earliest)) = self.queues.iter().enumerate().filter_map(rank).min() {
            return self.has_request(earliest).then_some(earliest);
        }
        (self.turn..self.queues.len()).chain(0..self.turn).find(|&queue| self.has_request(queue))
    }

    fn has_request(&self, index: usize) -> bool {
        let queue = &self.queues[index];
        let Some(Running { ring, is_broken: false, .. }) = &queue.running else { return false };
        let is_stopping = self.stop.is_some_and(|stop| stop.queue == index);
        queue.is_enabled
            && !is_stopping
            && self.memory.may_be_changed()
            && ring.has_request(&self.memory)
            && self.walker.has_room()
            && (!self.is_held_back || ring.has_had_offers(&self.memory))
    }

    fn is_drained(&self, queue: usize) -> bool {
        let running = self.queues[queue].running.as_ref();
        running.is_none_or(|it| it.ring.is_idle())
    }

    fn owes_last_flush(&self) -> bool {
        self.stop.is_some_and(|stop| stop.flush == LastFlush::Owed && self.is_drained(stop.queue))
    }

    pub fn take(&mut self) -> Result<Option<Taken>, Error> {
        if self.owes_last_flush() {
            self.stop.iter_mut().for_each(|stop| stop.flush = LastFlush::Asked);
            return Ok(Some(Taken::Command(Tag::LAST_FLUSH, Command::Flush)));
        }
        self.life();
        let Some(queue) = self.next_queue() else {
            return self.memory.fuse.check().map(|()| None);
        };
        self.turn = queue + 1;
        let Self { disk, memory, features, walker, .. } = self;
        let running = self.queues[queue].running.as_mut().expect("it has a request");
        let taken = running.ring.take(memory, walker, |chain| disk.parse(memory, *features, chain));
        // Otherwise the zeros that stand in for lost memory could reach the volume.
        memory.fuse.check()?;
        match taken {
            Ok(Some((head, Ok(command)))) => {
                running.ring.note_arrival(memory, head, &mut self.arrivals)?;
                let tag = Tag::new(queue, head);
                if command
                    .bytes()
                    .is_some_and(|it| !self.write_order.admit(tag, it, command.is_write()))
                {
                    running.ring.hold(head);
                    return Ok(Some(Taken::Settled));
                }
                // A guest that has changed its request meanwhile gets all of the new one.
                let command = match running.ring.part_to_retry(head) {
                    Some(part) => command.narrowed_to(part),
                    None => command,
                };
                return Ok(Some(Taken::Command(tag, command)));
            }
            Ok(Some((head, Err(outcome)))) => self.finish(Tag::new(queue, head), &outcome)?,
            Ok(None) => {}
            Err(Misuse(how)) => {
                running.is_broken = true;
                tracing::warn!(
                    volume = disk.name,
                    queue,
                    "ignoring a queue until the guest resets its disk: {how}"
                );
            }
        }
        Ok(Some(Taken::Settled))
    }

    /// How many descriptors have been read since the last call. One request can have 65,536.
    pub fn take_steps(&mut self) -> usize {
        self.walker.take_steps()
    }

    /// The first that the guest has misused, and has not reset since.
    pub fn broken_queue(&self) -> Option<u8> {
        let is_broken = |it: &Queue| it.running.as_ref().is_some_and(|it| it.is_broken);
        self.queues.iter().position(is_broken).map(|index| index as u8)
    }

    /// A guest that is polling sees the outcome at once. This also turns its kicks off.
    pub fn finish(&mut self, tag: Tag, outcome: &Outcome) -> Result<(), Error> {
        if tag == Tag::LAST_FLUSH {
            // It fails only if the volume has been taken away, and QEMU has no way to hear that.
            self.stop.iter_mut().for_each(|stop| stop.flush = LastFlush::Over);
            return Ok(());
        }
        self.mark_as_unsent()?;
        let ((queue, head), memory) = (tag.parts(), &self.memory);
        let running = self.queues[queue].running.as_mut().expect("it stops only when drained");
        if running.ring.goes_on(head, outcome) {
            return Ok(());
        }
        running.ring.finish(memory, head, outcome)?;
        // Another disk may have found the log empty meanwhile.
        self.mark_as_unsent()?;
        let freed = self.write_order.finish(tag);
        self.offer_again(freed);
        Ok(())
    }

    fn offer_again(&mut self, held: Vec<Tag>) {
        for (queue, head) in held.into_iter().map(Tag::parts) {
            let running = self.queues[queue].running.as_mut();
            running.expect("a stopped ring's writes are forgotten").ring.offer_again(head);
        }
    }

    /// Leaves the request unanswered, until [`retry_deferred`](Self::retry_deferred) offers it again:
    /// the `refused` bytes of it, or all if none are named.
    pub fn defer(&mut self, tag: Tag, refused: Vec<Range<u64>>) -> Result<(), Error> {
        if tag == Tag::LAST_FLUSH {
            return self.finish(tag, &Outcome::Failed);
        }
        self.write_order.defer(tag);
        let (queue, head) = tag.parts();
        self.queues[queue]
            .running
            .as_mut()
            .expect("it stops only when drained")
            .ring
            .defer(head, refused);
        Ok(())
    }

    /// Whether the request has been deferred in part, and its other parts are still to be offered.
    pub fn is_half_done(&self, tag: Tag) -> bool {
        let (queue, head) = tag.parts();
        let running = self.queues.get(queue).and_then(|it| it.running.as_ref());
        running.is_some_and(|it| !it.is_broken && it.ring.part_to_retry(head).is_some())
    }

    pub fn retry_deferred(&mut self) {
        let running = self.queues.iter_mut().filter_map(|queue| queue.running.as_mut());
        running.for_each(|it| it.ring.retry_deferred());
    }

    /// Interrupts the guest where it wants that, and tells QEMU of a stop that has ended.
    /// Returns whether one has, in which case it is time to [`converse`](Self::converse) again.
    pub fn notify(&mut self) -> Result<bool, Error> {
        for Queue { running, interrupt, .. } in &mut self.queues {
            if let Some(running) = running
                && running.ring.wants_interrupt(&self.memory)?
            {
                interrupt.iter().try_for_each(Interrupt::raise)?;
            }
        }
        self.end_stop()
    }

    /// An owner that calls [`has_requests`](Self::has_requests) often can spare the guest its kicks.
    /// It must call that once more after it wants them again.
    pub fn want_kicks(&mut self, wanted: bool) -> Result<(), Error> {
        let queues =
            self.queues.iter_mut().filter(|it| it.is_enabled && self.memory.may_be_changed());
        let mut rings =
            queues.filter_map(|queue| queue.running.as_mut()).filter(|it| !it.is_broken);
        rings.try_for_each(|running| running.ring.want_kicks(&self.memory, wanted))?;
        self.memory.fuse.check()
    }

    pub fn grow(&mut self, size_bytes: u64) {
        self.disk.size_bytes = size_bytes;
        self.announce_size();
    }
}
