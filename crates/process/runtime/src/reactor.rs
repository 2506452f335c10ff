//! What one event loop listens to: its transport, its timer, and whatever else it registers.
//!
//! Invariant: it blocks only in [`Reactor::sleep`], and only when nothing is left to do.

use std::io;
use std::net::TcpListener;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::Endpoint;
use holdfast_trust::{Certificate, Keyring};
use holdfast_wire::notice::{Machine, Refusal};
use holdfast_wire::{Message, Node, Outgoing};
use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};

use crate::clock::{Alarm, now};
use crate::transport::Transport;
use crate::{ClusterFile, Incoming};

/// The owner may register its own sources under any lower token.
pub const FIRST_RESERVED_TOKEN: usize = 1 << 62;
const ALARM: Token = Token(FIRST_RESERVED_TOKEN);
const EVENTS_PER_TURN: usize = 1024;
/// If the sockets were last looked at longer ago, the owner could see a silence while its peers'
/// messages lie unread.
const LONGEST_UNHEARD: Duration = Duration::from_millis(1);

/// Each turn is [`wait`](Self::wait), [`deliver`](Self::deliver), the owner's own
/// [`events`](Self::events), the node's `advance`, and [`dispatch`](Self::dispatch). For a shard or a
/// lane, a worker does the waiting, since it may have several to wait for.
pub struct Reactor {
    poll: Poll,
    events: Events,
    alarm: Alarm,
    transport: Transport,
    urgent: Vec<Endpoint>,
    has_seen_load: bool,
}

impl Reactor {
    pub fn new(
        own: Endpoint,
        cluster: &ClusterFile,
        keyring: &Arc<Keyring>,
        listener: Option<TcpListener>,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        let alarm = Alarm::new(poll.registry(), ALARM)?;
        let registry = poll.registry().try_clone()?;
        let transport =
            Transport::new(own, cluster, keyring, listener, registry, Token(ALARM.0 + 1))?;
        let events = Events::with_capacity(EVENTS_PER_TURN);
        Ok(Self { poll, events, alarm, transport, urgent: Vec::new(), has_seen_load: false })
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Blocks until something happens or `wake_at` has come, and perhaps not as long. Returns the
    /// time after the sockets were read.
    pub fn wait(&mut self, wake_at: Option<Time>) -> io::Result<Time> {
        self.end_turn(now());
        if self.deadline(wake_at).is_some_and(|deadline| deadline <= now()) {
            self.collect_events()?;
        } else {
            self.sleep(wake_at)?;
        }
        Ok(self.read_sockets())
    }

    /// Blocks until a turn is needed, and collects the events for it.
    pub(crate) fn sleep(&mut self, wake_at: Option<Time>) -> io::Result<()> {
        self.set_alarm(wake_at.into_iter().chain(self.transport.wake_at()).min())?;
        // Nearly every message asks for a sweep, and the next message usually comes first. A timeout
        // costs no system call, as the alarm would. It is rounded up to a millisecond.
        let began = now();
        match self.poll.poll(&mut self.events, self.transport.sweep_at().map(|at| at - began)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            result => return result,
        }
        // io_uring interrupts the call to post a completion, which the turn will find by itself.
        // Resuming a stopped process does so too, and then the sockets must be looked at first.
        self.has_seen_load = true;
        if now() - began >= LONGEST_UNHEARD {
            self.collect_events()?;
        }
        Ok(())
    }

    /// When the next turn is due, if the owner wants one at `wake_at`.
    pub(crate) fn deadline(&self, wake_at: Option<Time>) -> Option<Time> {
        [wake_at, self.transport.wake_at(), self.transport.sweep_at()].into_iter().flatten().min()
    }

    pub(crate) fn set_alarm(&mut self, deadline: Option<Time>) -> io::Result<()> {
        deadline.map_or(Ok(()), |deadline| self.alarm.ring_by(deadline))
    }

    /// Each write to this eventfd brings a turn, as the alarm does.
    pub(crate) fn wake_on(&self, bell: &impl AsRawFd) -> io::Result<()> {
        self.registry().register(&mut SourceFd(&bell.as_raw_fd()), ALARM, Interest::READABLE)
    }

    /// Acts on the events that have been collected, and returns the time afterwards.
    pub(crate) fn read_sockets(&mut self) -> Time {
        for event in &self.events {
            match event.token() {
                ALARM => self.alarm.handle_ring(),
                token if token > ALARM => self.transport.handle_event(event),
                _ => self.has_seen_load = true,
            }
        }
        self.transport.advance(now());
        now()
    }

    /// For the turn that began at `now`.
    pub(crate) fn end_turn(&mut self, now: Time) {
        self.transport.sweep(now);
    }

    /// Whether anything but heartbeats, timers and managers has been heard since the last call.
    pub(crate) fn take_sign_of_load(&mut self) -> bool {
        std::mem::take(&mut self.has_seen_load)
    }

    /// Does not block. Returns whether there are any. If so, [`read_sockets`](Self::read_sockets)
    /// must follow.
    pub(crate) fn collect_events(&mut self) -> io::Result<bool> {
        loop {
            match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => return result.map(|()| !self.events.is_empty()),
            }
        }
    }

    /// What the last wait saw of the owner's own sources. They are edge-triggered.
    pub fn events(&self) -> impl Iterator<Item = &Event> {
        self.events.iter().filter(|event| event.token() < ALARM)
    }

    pub fn receive(&mut self) -> Option<Incoming> {
        self.transport.receive()
    }

    /// Of the peers that are connected.
    pub(crate) fn certificates(&self) -> impl Iterator<Item = (Endpoint, &Certificate)> {
        self.transport.certificates()
    }

    /// This process's own, and what a manager's peers have said of theirs.
    pub(crate) fn machines(&self) -> (Machine, impl Iterator<Item = (&Certificate, Machine)>) {
        (self.transport.machine, self.transport.machines())
    }

    /// Has it put in the managers' audit logs.
    pub(crate) fn report(&mut self, refusal: Refusal) {
        self.transport.report(refusal);
    }

    /// What a manager has been told for its audit log, and by whom. It must ask in every turn.
    pub(crate) fn take_refusals(&mut self) -> Vec<(Endpoint, Refusal)> {
        std::mem::take(&mut self.transport.refusals)
    }

    /// For a manager: what the peers of its new connections run.
    pub(crate) fn take_builds(
        &mut self,
    ) -> std::collections::BTreeMap<Endpoint, holdfast_wire::Build> {
        std::mem::take(&mut self.transport.builds)
    }

    /// Gives `node` everything that has been received.
    pub fn deliver(&mut self, now: Time, node: &mut impl Node) {
        while let Some(incoming) = self.receive() {
            match incoming {
                Incoming::Message(from, message) => {
                    self.has_seen_load |= matches!(
                        message,
                        Message::ToPrimary(_)
                            | Message::ToLane(_)
                            | Message::Peer(_)
                            | Message::Relay(_)
                    );
                    node.handle_message(now, from, message);
                }
                Incoming::LinkDown(peer) => node.handle_link_down(now, peer),
            }
        }
        if let Some(count) = self.transport.new_manager_count.take() {
            node.handle_manager_count(count);
        }
        if let Some(usual) = self.transport.new_round_trip.take().filter(|_| crate::trial::flag(2)) {
            node.handle_round_trip(usual);
        }
    }

    /// Queues a message, until the next [`flush`](Self::flush) at the latest.
    pub fn send(&mut self, outgoing: Outgoing) {
        self.transport.send(outgoing);
    }

    /// Writes to each connection that has something queued, and dials where there is none.
    pub fn flush(&mut self) {
        self.transport.flush();
    }

    /// Like [`dispatch`](Self::dispatch), but connections that have no message for which
    /// `is_urgent` holds wait for the next flush.
    pub fn dispatch_urgent(&mut self, node: &mut impl Node, is_urgent: impl Fn(&Message) -> bool) {
        while let Some(outgoing) = node.poll_message() {
            if is_urgent(&outgoing.message) && !self.urgent.contains(&outgoing.to) {
                self.urgent.push(outgoing.to);
            }
            self.send(outgoing);
        }
        self.urgent.drain(..).for_each(|peer| self.transport.write_unless_gathering(peer));
    }

    /// Sends everything that `node` has to say.
    pub fn dispatch(&mut self, node: &mut impl Node) {
        while let Some(outgoing) = node.poll_message() {
            self.send(outgoing);
        }
        self.flush();
    }
}

/// It is readable while there are events to collect.
impl AsFd for Reactor {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.poll.registry().as_fd()
    }
}
