//! What the transport remembers about one peer.
//!
//! Invariant: the outbox holds only messages that no earlier connection has had a part of.

use std::net::SocketAddr;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_wire::frame::FrameWriter;
use mio::Token;

use crate::tls::Task;

const FIRST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// A connection that breaks sooner than this counts as a failed dial, so that it cannot churn.
const SETTLED_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum State {
    #[default]
    Idle,
    /// It has something to send, and a timer is set for the dial.
    Pausing,
    Dialling(Token),
    Up {
        token: Token,
        since: Time,
    },
}

#[derive(Default)]
pub(super) struct Link {
    pub state: State,
    pub outbox: FrameWriter,
    /// It is in the list for the next flush.
    pub listed: bool,
    /// Until then, what is in the outbox waits for company.
    pub gathers_until: Option<Time>,
    /// The part of a dial that runs on another thread.
    pub dial: Option<Task>,
    pub dial_from: Time,
    pause: Duration,
    address: Option<SocketAddr>,
    last_dialled: Option<SocketAddr>,
}

impl Link {
    /// While a peer's move spreads, messages name its old and its new address in turn. Preferring
    /// the one that was not tried last finds the right one by the second dial.
    pub fn suggest(&mut self, address: SocketAddr) {
        if self.address.is_none() || Some(address) != self.last_dialled {
            self.address = Some(address);
        }
    }

    pub fn is_reachable(&self) -> bool {
        self.state != State::Idle || self.address.is_some()
    }

    pub fn take_address(&mut self) -> Option<SocketAddr> {
        self.last_dialled = self.address.take();
        self.last_dialled
    }

    /// For the log.
    pub fn whereabouts(&self) -> String {
        self.last_dialled.map(|address| format!(" at {address}")).unwrap_or_default()
    }

    /// Forgets the connection and all that was queued for it.
    pub fn reset(&mut self, now: Time) {
        self.pause = match self.state {
            State::Up { since, .. } if now - since > SETTLED_AFTER => Duration::ZERO,
            _ => (self.pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE),
        };
        self.dial_from = now + self.pause;
        (self.state, self.dial, self.gathers_until) = (State::Idle, None, None);
        self.outbox = FrameWriter::default();
    }
}
