//! A network with one latency and no limit but its ports', and TCP's ways of failing.
//!
//! Invariant: whoever loses a message is told later that the link went down, and is told so before
//! it hears from a later life of the same peer.

use std::collections::hash_map::Entry;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::Endpoint;
use holdfast_wire::Outgoing;

use super::world::{Event, STEP, World};
use crate::dice::millis;
use crate::world::{Input, Pid};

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
}

impl Port {
    pub fn new(for_each_message: Duration) -> Self {
        Self { for_each_message, free_at: Time(0) }
    }

    pub fn stop(&mut self, now: Time, span: Duration) {
        self.free_at = self.free_at.max(now) + span;
    }

    fn pass(&mut self, now: Time) -> Duration {
        self.free_at = self.free_at.max(now) + self.for_each_message;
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
        self.costs.count(&message);
        if connection.lives == lives && !connection.is_doomed && is_up {
            self.deliver(from, to, Input::Message(from, message));
        } else if !std::mem::replace(&mut connection.is_doomed, true) {
            // The transport's limits for a dial and for unacknowledged data.
            let silence = if is_new { millis(500) } else { millis(1500) };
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
