//! Makes messages share packets while the network has queues. Most networks run out of packets
//! before they run out of bytes, and a small message costs as much as a large one.
//!
//! Invariant: a message waits only behind a packet that has just left on its own connection, and for
//! no longer than [the path's gap](super::path::Path::gap). So a quiet link adds no delay.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::Endpoint;

use super::path::SHORTEST_GAP;
use super::{State, Timer, Transport};
use crate::now;

/// So much fills its own packets.
const ENOUGH_BYTES: usize = 32 << 10;
const MEASURE_EVERY: Duration = Duration::from_millis(50);

impl Transport {
    /// For a link that has just been given a message. Decides whether that waits for company.
    pub(super) fn gather(&mut self, peer: Endpoint) {
        let usual = self.round_trips.usual();
        if usual < SHORTEST_GAP {
            return;
        }
        let Some(link) = self.links.get_mut(&peer) else { return };
        let State::Up { token, .. } = link.state else { return };
        if link.outbox.unsent_bytes() >= ENOUGH_BYTES {
            link.gathers_until = None;
        } else if link.gathers_until.is_none() && !link.listed {
            let connection = self.connections.get_mut(&token).expect("the link is up");
            let now = now();
            if now - connection.written_at >= usual {
                return;
            }
            connection.measure_path(now, MEASURE_EVERY);
            let until = connection.written_at + connection.path.gap(usual);
            if until > now {
holdfast_block::trial::note("gap", until - now);holdfast_block::trial::note("usual", usual);
                link.gathers_until = Some(until);
                self.set_timer(until, Timer::Gathered(peer));
            }
        }
    }

    pub(super) fn end_gathering(&mut self, now: Time, peer: Endpoint) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.gathers_until.take_if(|until| *until <= now);
        }
        self.list_for_flush(peer);
    }

    /// Writes what is queued for the peer, unless it waits for company.
    pub fn write_unless_gathering(&mut self, peer: Endpoint) {
        if self.links.get(&peer).is_some_and(|link| link.gathers_until.is_none()) {
            self.write(peer);
        }
    }
}
