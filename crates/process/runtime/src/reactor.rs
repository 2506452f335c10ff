//! What one event loop listens to: its transport, its timer, and whatever else it registers.
//!
//! Invariant: it blocks only in [`Reactor::sleep`], and only when nothing is left to do.

use std::collections::VecDeque;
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
use crate::courier::Courier;
use crate::transport::{Advice, Transport};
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
    /// `None` while the courier has it.
    transport: Option<Box<Transport>>,
    /// From the first loan on.
    courier: Option<Courier>,
    /// What the courier has brought. It comes before anything in the transport.
    brought: VecDeque<Incoming>,
    advice: Advice,
    urgent: Vec<Endpoint>,
    has_seen_load: bool,
}

enum Carrier<'a> {
    Own(&'a mut Transport),
    Lent(&'a mut Courier),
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
        Ok(Self {
            poll,
            events,
            alarm,
            transport: Some(Box::new(transport)),
            courier: None,
            brought: VecDeque::new(),
            advice: Advice::default(),
            urgent: Vec::new(),
            has_seen_load: false,
        })
    }

    /// Gives the transport to a [courier](crate::courier), if one is to be had. The owner must then poll.
    pub(crate) fn lend_transport(&mut self, now: Time) {
        if self.courier.is_none() {
            self.courier = Courier::start().ok();
        }
        if let Some(courier) = self.courier.as_mut().filter(|it| !it.is_resting(now))
            && let Some(transport) = self.transport.take()
        {
            courier.lend(transport);
        }
    }

    pub(crate) fn has_lent_transport(&self) -> bool {
        self.transport.is_none()
    }

    /// Returns whether it had been lent. If so, a turn is due.
    pub(crate) fn recall_transport(&mut self) -> bool {
        let Some(courier) = self.courier.as_mut().filter(|_| self.transport.is_none()) else {
            return false;
        };
        self.transport = Some(courier.recall());
        courier.take(&mut self.brought, &mut self.advice);
        true
    }

    /// See [`Courier::take_busy`].
    pub(crate) fn take_couriers_time(&self) -> Duration {
        self.courier.as_ref().map(Courier::take_busy).unwrap_or_default()
    }

    fn carrier(&mut self) -> Carrier<'_> {
        match (&mut self.transport, &mut self.courier) {
            (Some(transport), _) => Carrier::Own(transport),
            (None, courier) => Carrier::Lent(courier.as_mut().expect("it has the transport")),
        }
    }

    /// For what is rare, and for managers, which have no courier.
    fn transport(&mut self) -> &mut Transport {
        self.recall_transport();
        self.transport.as_mut().expect("it has just been recalled")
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
        let (own_need, sweep_at) = (self.transport().wake_at(), self.transport().sweep_at());
        self.set_alarm(wake_at.into_iter().chain(own_need).min())?;
        // Nearly every message asks for a sweep, and the next message usually comes first. A timeout
        // costs no system call, as the alarm would. It is rounded up to a millisecond.
        let began = now();
        match self.poll.poll(&mut self.events, sweep_at.map(|at| at - began)) {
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
        let [own_need, sweep_at] =
            self.transport.as_ref().map_or([None; 2], |it| [it.wake_at(), it.sweep_at()]);
        let news_at = (!self.brought.is_empty()).then_some(Time(0));
        [wake_at, own_need, sweep_at, news_at].into_iter().flatten().min()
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
        if let (None, Some(courier)) = (&self.transport, &mut self.courier) {
            match courier.must_be_recalled(now()) {
                true => _ = self.recall_transport(),
                false => courier.take(&mut self.brought, &mut self.advice),
            }
        }
        for event in &self.events {
            match (event.token(), &mut self.transport) {
                (ALARM, _) => self.alarm.handle_ring(),
                (token, _) if token < ALARM => self.has_seen_load = true,
                (_, Some(transport)) => transport.handle_event(event),
                (_, None) => {}
            }
        }
        if let Some(transport) = &mut self.transport {
            transport.advance(now());
            self.advice.update(std::mem::take(&mut transport.advice));
        }
        now()
    }

    /// For the turn that began at `now`.
    pub(crate) fn end_turn(&mut self, now: Time) {
        if let Some(transport) = &mut self.transport {
            transport.sweep(now);
        }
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
                result => break result?,
            }
        }
        Ok(match (&self.transport, &self.courier) {
            (None, Some(courier)) => {
                courier.has_arrivals() || self.events.iter().any(|it| it.token() <= ALARM)
            }
            _ => !self.events.is_empty(),
        })
    }

    /// What the last wait saw of the owner's own sources. They are edge-triggered.
    pub fn events(&self) -> impl Iterator<Item = &Event> {
        self.events.iter().filter(|event| event.token() < ALARM)
    }

    pub fn receive(&mut self) -> Option<Incoming> {
        self.brought.pop_front().or_else(|| self.transport.as_mut()?.receive())
    }

    /// Of the peers that are connected.
    pub(crate) fn certificates(&self) -> impl Iterator<Item = (Endpoint, &Certificate)> {
        self.transport.iter().flat_map(|it| it.certificates())
    }

    /// This process's own, and what a manager's peers have said of theirs.
    pub(crate) fn machines(&self) -> (Machine, impl Iterator<Item = (&Certificate, Machine)>) {
        let transport = self.transport.as_ref().expect("a manager has no courier");
        (transport.machine, transport.machines())
    }

    /// Has it put in the managers' audit logs.
    pub(crate) fn report(&mut self, refusal: Refusal) {
        self.transport().report(refusal);
    }

    /// What a manager has been told for its audit log, and by whom. It must ask in every turn.
    pub(crate) fn take_refusals(&mut self) -> Vec<(Endpoint, Refusal)> {
        std::mem::take(&mut self.transport().refusals)
    }

    /// For a manager: what the peers of its new connections run.
    pub(crate) fn take_builds(
        &mut self,
    ) -> std::collections::BTreeMap<Endpoint, holdfast_wire::Build> {
        std::mem::take(&mut self.transport().builds)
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
        if let Some(count) = self.advice.manager_count.take() {
            node.handle_manager_count(count);
        }
        if let Some(usual) = self.advice.round_trip.take() {
            node.handle_round_trip(usual);
        }
    }

    /// Queues a message, until the next [`flush`](Self::flush) at the latest.
    pub fn send(&mut self, outgoing: Outgoing) {
        match self.carrier() {
            Carrier::Own(transport) => transport.send(outgoing),
            Carrier::Lent(courier) => courier.send(outgoing),
        }
    }

    /// Writes to each connection that has something queued, and dials where there is none.
    pub fn flush(&mut self) {
        match self.carrier() {
            Carrier::Own(transport) => transport.flush(),
            Carrier::Lent(courier) => courier.post(),
        }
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
        for peer in self.urgent.drain(..) {
            match &mut self.transport {
                Some(transport) => transport.write_unless_gathering(peer),
                None => self.courier.iter_mut().for_each(Courier::post),
            }
        }
    }

    /// Sends everything that `node` has to say.
    pub fn dispatch(&mut self, node: &mut impl Node) {
        while let Some(outgoing) = node.poll_message() {
            self.send(outgoing);
        }
        self.flush();
    }
}

/// Its sockets close with it, and what it has flushed has gone into them.
impl Drop for Reactor {
    fn drop(&mut self) {
        if self.recall_transport() {
            self.flush();
        }
    }
}

/// It is readable while there are events to collect.
impl AsFd for Reactor {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.poll.registry().as_fd()
    }
}
