//! Makes TCP repair a lost packet in milliseconds. journal/lost-packets.md has the measurements.
//!
//! TCP resends a packet at once when a later one is acknowledged. Most of our connections are so
//! quiet that there is no later one, and then it waits for 200 ms. So when the last thing sent stays
//! unacknowledged, we send a tiny *probe* after it. That it is overdue can be told only if the
//! receiver does not sit on its acknowledgement, for 40 ms as Linux would, so we send those sooner.
//!
//! Invariant: a connection that is idle, or busy in both directions, costs at most a system call a second here, and one message
//! is followed by at most [`MAX_PROBES`] probes, spaced by the measured round trip.

use std::mem;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_wire::notice::Notice;
use holdfast_wire::{Message, Outgoing};
use mio::Token;

use super::{Transport, socket};

/// Connections are looked at together, and no more often than this.
const SWEEP_EVERY: Duration = Duration::from_millis(1);
const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// The pauses double, so by the last one TCP's own timer has taken over.
const MAX_PROBES: u32 = 6;

#[derive(Default)]
pub(super) struct Recovery {
    /// When to acknowledge what has been read, unless something is written first.
    acknowledge_at: Option<Time>,
    /// The last write, until it is known to have arrived.
    tail: Option<Tail>,
    /// It is in the transport's list for the next sweep.
    is_listed: bool,
    pub losses: super::losses::Tally,
}

#[derive(Clone, Copy)]
struct Tail {
    sent: Time,
    /// The longest that the receiver holds an acknowledgement back, and a little more.
    least_patience: Duration,
    check_at: Time,
    probes: u32,
}

impl Recovery {
    pub fn note_read(&mut self, now: Time, ack_delay: Duration) {
        self.acknowledge_at.get_or_insert(now + ack_delay);
    }

    pub fn note_written(&mut self, now: Time, ack_delay: Duration) {
        self.acknowledge_at = None;
        let least_patience = ack_delay * 2 + SWEEP_EVERY;
        self.tail =
            Some(Tail { sent: now, least_patience, check_at: now + least_patience, probes: 0 });
    }

    fn due_at(&self) -> Option<Time> {
        self.acknowledge_at.into_iter().chain(self.tail.map(|tail| tail.check_at)).min()
    }
}

impl Tail {
    /// It is still unacknowledged. Returns whether to probe now.
    fn is_overdue(&mut self, now: Time, round_trip: Duration) -> bool {
        let patience = (round_trip * 2).max(self.least_patience) * (1 << self.probes);
        let is_overdue = now - self.sent >= patience;
        if is_overdue {
            (self.sent, self.probes) = (now, self.probes + 1);
        }
        self.check_at = self.sent + patience;
        is_overdue
    }
}

impl Transport {
    /// Call it after reading or writing a connection.
    pub(super) fn list_for_sweep(&mut self, token: Token) {
        let Some(connection) = self.connections.get_mut(&token) else { return };
        let Some(due) = connection.recovery.due_at() else { return };
        if !mem::replace(&mut connection.recovery.is_listed, true) {
            self.to_sweep.push(token);
        }
        self.sweep_at = Some(self.sweep_at.map_or(due, |at| at.min(due)));
    }

    /// Call it at the end of a turn. Its calls then keep no message waiting, and the turn's own packets have
    /// carried what acknowledgements they can.
    pub fn sweep(&mut self, now: Time) {
        if self.sweep_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        for token in mem::take(&mut self.to_sweep) {
            self.recover(now, token);
            self.report_losses(now, token);
            self.list_for_sweep(token);
        }
        self.sweep_at = self.sweep_at.map(|at| at.max(now + SWEEP_EVERY));
    }

    fn recover(&mut self, now: Time, token: Token) {
        let Some(connection) = self.connections.get_mut(&token) else { return };
        connection.recovery.is_listed = false;
        connection.measure_path(now, MEASURE_EVERY);
        if connection.recovery.acknowledge_at.take_if(|at| *at <= now).is_some() {
            let peer = connection.peer;
            if self.links.get(&peer).is_some_and(|link| link.gathers_until.is_some()) {
                return self.write(peer);
            }
            socket::acknowledge_now(connection.socket());
        }
        let Some(mut tail) = connection.recovery.tail.take_if(|tail| tail.check_at <= now) else {
            return;
        };
        let Some(round_trip) = socket::round_trip_if_unacknowledged(connection.socket()) else {
            return;
        };
        if tail.is_overdue(now, round_trip) {
            let to = connection.peer;holdfast_block::trial::note("probe", round_trip);
            self.send(Outgoing { to, address: None, message: Message::Notice(Notice::Probe) });
            self.write(to);
        }
        // Writing the probe has started a new tail, which would be probed without end.
        if let Some(connection) = self.connections.get_mut(&token) {
            connection.recovery.tail = Some(tail).filter(|tail| tail.probes < MAX_PROBES);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a message that is never acknowledged is probed, in milliseconds after it was written.
    fn probe_times(round_trip_ms: u64) -> Vec<u128> {
        let mut recovery = Recovery::default();
        recovery.note_written(Time(0), Duration::from_millis(1));
        let (mut tail, mut times) = (recovery.tail.unwrap(), Vec::new());
        while tail.probes < MAX_PROBES {
            let now = tail.check_at;
            if tail.is_overdue(now, Duration::from_millis(round_trip_ms)) {
                times.push((now - Time(0)).as_millis());
            }
        }
        times
    }

    #[test]
    fn probes_back_off_and_wait_longer_on_a_congested_path() {
        assert_eq!(probe_times(0), [3, 9, 21, 45, 93, 189]);
        assert_eq!(probe_times(50)[..3], [100, 300, 700]);
    }
}
