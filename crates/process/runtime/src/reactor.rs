//! One thread's event loop: its transport, its timer, and whatever else it registers.
//!
//! Invariant: the thread blocks only in [`Reactor::wait`], and only when nothing is left to do.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_gateway::Outlook;
use holdfast_map::Endpoint;
use holdfast_trust::{Certificate, Keyring};
use holdfast_wire::notice::Refusal;
use holdfast_wire::{Message, Node, Outgoing};
use mio::event::Event;
use mio::{Events, Poll, Registry, Token};

use crate::clock::{Alarm, now};
use crate::polling::{Polling, Prelude};
use crate::transport::Transport;
use crate::{ClusterFile, Incoming};

/// The owner may register its own sources under any lower token.
pub const FIRST_RESERVED_TOKEN: usize = 1 << 62;
const ALARM: Token = Token(FIRST_RESERVED_TOKEN);
const EVENTS_PER_TURN: usize = 1024;

/// Work that appears in memory, such as a guest's ring, and brings an event only if that is asked for.
pub trait Watched {
    /// Called often, so it must be cheap.
    fn has_work(&self) -> bool;
    /// Asks for an event for all later work. Returns `false` if some has come already.
    fn may_sleep(&mut self) -> bool;
}

impl Watched for () {
    fn has_work(&self) -> bool {
        false
    }

    fn may_sleep(&mut self) -> bool {
        true
    }
}

/// Each turn is [`wait`](Self::wait), [`deliver`](Self::deliver), the owner's own
/// [`events`](Self::events), the node's `advance`, and [`dispatch`](Self::dispatch).
pub struct Reactor {
    poll: Poll,
    events: Events,
    alarm: Alarm,
    polling: Polling,
    transport: Transport,
    urgent: Vec<Endpoint>,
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
        let (events, polling) =
            (Events::with_capacity(EVENTS_PER_TURN), Polling::new(Duration::ZERO));
        Ok(Self { poll, events, alarm, polling, transport, urgent: Vec::new() })
    }

    /// Lets a busy loop look for more work for this long before it sleeps.
    pub fn poll_for(&mut self, limit: Duration) {
        self.polling = Polling::new(limit);
    }

    /// What the next waits are for. A loop that never says is taken to be awaiting answers.
    pub(crate) fn expect(&mut self, outlook: Outlook) {
        self.polling.outlook = outlook;
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Blocks until something happens or `wake_at` has come, and perhaps not as long. Returns the
    /// time after the sockets were read.
    pub fn wait(&mut self, wake_at: Option<Time>) -> io::Result<Time> {
        self.wait_watching(wake_at, &mut ())
    }

    /// Like [`wait`](Self::wait), and work in `watched` ends it too.
    pub fn wait_watching(
        &mut self,
        wake_at: Option<Time>,
        watched: &mut impl Watched,
    ) -> io::Result<Time> {
        let deadline = wake_at.into_iter().chain(self.transport.wake_at()).min();
        let began = now();
        if deadline.is_some_and(|deadline| deadline <= began) {
            self.collect_events(Some(Duration::ZERO))?;
        } else {
            deadline.map(|deadline| self.alarm.ring_by(deadline)).transpose()?;
            let has_work = match self.polling.prelude(began) {
                Prelude::None => false,
                Prelude::SpinUntil(until) => self.spin(until, watched)?,
                Prelude::Nap(nap) => {
                    std::thread::sleep(deadline.map_or(nap, |deadline| nap.min(deadline - began)));
                    self.look(watched)?
                }
            };
            if !has_work {
                self.collect_events((!watched.may_sleep()).then_some(Duration::ZERO))?;
            }
            let ended = now();
            if self.events.iter().any(|event| event.token() != ALARM) || watched.has_work() {
                self.polling.end_wait(ended);
            }
            self.polling.begin_turn(ended);
        }
        for event in &self.events {
            match event.token() {
                ALARM => self.alarm.handle_ring(),
                token if token > ALARM => self.transport.handle_event(event),
                _ => {}
            }
        }
        self.transport.advance(now());
        Ok(now())
    }

    /// Returns whether there is work.
    fn look(&mut self, watched: &impl Watched) -> io::Result<bool> {
        self.collect_events(Some(Duration::ZERO))?;
        Ok(!self.events.is_empty() || watched.has_work())
    }

    fn spin(&mut self, until: Time, watched: &impl Watched) -> io::Result<bool> {
        loop {
            let has_work = self.look(watched)?;
            if has_work || now() >= until {
                return Ok(has_work);
            }
            // The kernel often puts a thread that we have just woken on our own core.
            std::thread::yield_now();
        }
    }

    fn collect_events(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        // Resuming a stopped process interrupts the call. Returning then would show the owner a
        // long silence while its peers' messages lie unread.
        loop {
            match self.poll.poll(&mut self.events, timeout) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => return result,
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

    /// Has it put in the managers' audit logs.
    pub(crate) fn report(&mut self, refusal: Refusal) {
        self.transport.report(refusal);
    }

    /// What a manager has been told for its audit log, and by whom. It must ask in every turn.
    pub(crate) fn take_refusals(&mut self) -> Vec<(Endpoint, Refusal)> {
        std::mem::take(&mut self.transport.refusals)
    }

    /// Gives `node` everything that has been received.
    pub fn deliver(&mut self, now: Time, node: &mut impl Node) {
        while let Some(incoming) = self.receive() {
            match incoming {
                Incoming::Message(from, message) => node.handle_message(now, from, message),
                Incoming::LinkDown(peer) => node.handle_link_down(now, peer),
            }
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
        self.urgent.drain(..).for_each(|peer| self.transport.write(peer));
    }

    /// Sends everything that `node` has to say.
    pub fn dispatch(&mut self, node: &mut impl Node) {
        while let Some(outgoing) = node.poll_message() {
            self.send(outgoing);
        }
        self.flush();
    }
}
