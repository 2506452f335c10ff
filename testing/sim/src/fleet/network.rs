//! A network with one latency and no limit but its ports' or its queues', and TCP's ways of failing.
//!
//! Invariant: whoever loses a message is told later that the link went down, and is told so before
//! it hears from a later life of the same peer.

use std::collections::hash_map::Entry;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::Endpoint;
use holdfast_wire::control::ToManager;
use holdfast_wire::stream::{Reply, ToLane};
use holdfast_wire::{Message, Outgoing};

use super::costs::bytes_of;
use super::world::{Event, MANAGERS, STEP, World};
use crate::dice::{micros, millis};
use crate::world::{Input, Pid};

/// The transport's limits.
pub const DIAL_LIMIT: Duration = millis(500);
pub const UNACKNOWLEDGED_LIMIT: Duration = millis(1500);
/// What a manager is assumed to take for a message, for each of its bytes, and for each proposal in it.
const MANAGER_TIMES: [Duration; 3] = [micros(10), Duration::from_nanos(30), micros(100)];

/// Between two processes, the lower first.
#[derive(Clone, Copy, PartialEq)]
pub struct Connection {
    /// No life is 0, so that stands for a dial that nobody answered.
    lives: [u32; 2],
    is_doomed: bool,
}

/// A machine's way to the network. All its messages queue there, in both directions.
pub struct Port {
    for_each_message: Duration,
    free_at: Time,
    /// What its last stop held up has passed by then, and the answers to that pass at once.
    silent_until: Option<Time>,
}

impl Port {
    pub fn new(for_each_message: Duration) -> Self {
        Self { for_each_message, free_at: Time(0), silent_until: None }
    }

    /// To its peers, the machine is silent for the stop and then for the queue that the stop has left.
    pub fn stop(&mut self, now: Time, span: Duration, longest_silence: Option<Duration>) {
        self.free_at = self.free_at.max(now) + span;
        self.silent_until = longest_silence.map(|it| now + it);
    }

    fn pass(&mut self, now: Time) -> Duration {
        self.free_at = self.free_at.max(now) + self.for_each_message;
        if let Some(end) = self.silent_until.filter(|&end| now < end + STEP * 4) {
            self.free_at = self.free_at.min(end).max(now);
        }
        self.free_at - now
    }
}

impl World {
    pub(super) fn send(
        &mut self,
        from: Pid,
        Outgoing { to: endpoint, address, message }: Outgoing,
    ) {
        let to = self.pids[&endpoint];
        let (pair, side) = ((from.min(to), from.max(to)), usize::from(from > to));
        let life = |pid: Pid| self.processes[pid].life();
        let (lives, is_up) = ([life(pair.0), life(pair.1)], life(to) > 0);
        let may_dial = address.is_some() || matches!(endpoint, Endpoint::Manager(_));
        let fresh = Connection { lives, is_doomed: false };
        let (connection, is_new) = match self.connections.entry(pair) {
            Entry::Occupied(it) if it.get().lives[side] == lives[side] => (it.into_mut(), false),
            _ if !may_dial => return,
            Entry::Occupied(mut old) => {
                if is_up && old.insert(fresh).lives[1 - side] == lives[1 - side] {
                    self.in_flight.push((to, Input::LinkDown(from)));
                }
                *old.get_mut() = fresh;
                (old.into_mut(), true)
            }
            Entry::Vacant(place) => (place.insert(fresh), true),
        };
        self.costs.dials += u64::from(is_new);
        if let Message::ToLane(ToLane { stream, reply: Reply::Opened { epoch, .. } }) = &message {
            self.served_in.insert(stream.group, epoch.config);
        }
        let bytes = bytes_of(&message);
        self.costs.count(&message, bytes);
        if connection.lives == lives && !connection.is_doomed && is_up {
            match (!self.tcp.is_modelled, *connection) {
                (true, _) => self.deliver(from, to, Input::Message(from, message)),
                (false, it) => self.write(((from, to), it, is_new), message, bytes),
            }
        } else if !std::mem::replace(&mut connection.is_doomed, true) {
            let silence = if is_new { DIAL_LIMIT } else { UNACKNOWLEDGED_LIMIT };
            let delay = if is_up { STEP * 2 } else { silence };
            self.event_queue.push(self.now + delay, Event::Reset(from, to, *connection));
        }
    }

    fn deliver(&mut self, from: Pid, to: Pid, input: Input) {
        let ports = [from, to].map(|it| self.processes[it].port).into_iter().flatten();
        let queued = ports.map(|it| self.ports[it].pass(self.now)).max().unwrap_or_default();
        match self.processes[from].limp.delay + queued {
            Duration::ZERO => self.in_flight.push((to, input)),
            delay => self.event_queue.push(self.now + delay, Event::Arrival(to, Box::new(input))),
        }
    }

    pub(super) fn arrive(&mut self, to: Pid, input: Input) {
        let work = match &input {
            Input::Message(_, message) if to < MANAGERS && self.managers_take_time => {
                let proposals = match message {
                    Message::ToManager(ToManager::Propose(all)) => all.len() as u32,
                    _ => 0,
                };
                let [each, byte, proposal] = MANAGER_TIMES;
                let work = each + byte * bytes_of(message) as u32 + proposal * proposals;
                self.costs.managers_time += work;
                work
            }
            _ if !self.processes[to].for_each_message.is_zero() => {
                self.processes[to].for_each_message
            }
            _ => return self.give(to, input),
        };
        let busy_until = &mut self.processes[to].busy_until;
        *busy_until = self.now.max(*busy_until) + work;
        self.event_queue.push(*busy_until, Event::Arrival(to, Box::new(input)));
    }

    /// Whether the receiver is still in the life that the connection was made with.
    pub(super) fn is_current(&self, (from, to): (Pid, Pid), connection: Connection) -> bool {
        self.processes[to].life() == connection.lives[usize::from(to > from)]
    }

    /// Both ends learn of it.
    pub(super) fn break_off(&mut self, (from, to): (Pid, Pid), connection: Connection) {
        self.costs.connections_broken += 1;
        self.reset(from, to, connection);
        if self.is_current((from, to), connection) {
            self.arrive(to, Input::LinkDown(from));
        }
    }

    pub(super) fn reset(&mut self, own: Pid, peer: Pid, connection: Connection) {
        if let Entry::Occupied(it) = self.connections.entry((own.min(peer), own.max(peer)))
            && *it.get() == connection
        {
            it.remove();
            if self.processes[own].life() == connection.lives[usize::from(own > peer)] {
                self.give(own, Input::LinkDown(peer));
            }
        }
    }
}
