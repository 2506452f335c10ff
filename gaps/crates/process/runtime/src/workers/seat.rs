//! The terms on which one worker has its core.
//!
//! Invariant: on a core that it shares, it spins only when that is worth while and takes nobody's turn.

use std::io;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_gateway::Outlook;

use super::Waiting;
use super::cores::pin;
use super::crowding::{Crowding, RunQueueClock};
use super::polling::Polling;

pub(super) enum Seat {
    /// It never spins.
    Sleeping,
    Shared {
        polling: Polling,
        crowding: Crowding,
        clock: RunQueueClock,
    },
    /// It always spins.
    Dedicated,
}

impl Seat {
    /// For the calling thread, which is the worker of this number.
    pub fn take(waiting: &Waiting, worker: usize) -> io::Result<Self> {
        match waiting {
            Waiting::Polling(Duration::ZERO) => Ok(Self::Sleeping),
            Waiting::Polling(limit) => Ok(Self::Shared {
                polling: Polling::new(*limit),
                crowding: Crowding::default(),
                clock: RunQueueClock::of_this_thread(),
            }),
            Waiting::Dedicated(cores) => pin(cores.0[worker]).map(|()| Self::Dedicated),
        }
    }

    /// For a worker whose loops expect these things.
    pub fn may_spin(&mut self, now: Time, outlooks: impl Iterator<Item = Outlook>) -> bool {
        match self {
            Self::Sleeping => false,
            Self::Shared { polling, crowding, clock } => {
                // Both keep a record, so both are asked.
                polling.is_worth_spinning(now, outlooks)
                    & !crowding.is_crowded(now, || clock.read())
            }
            Self::Dedicated => true,
        }
    }

    /// Whether it would mostly spin if its waits were short.
    pub fn can_poll(&self) -> bool {
        match self {
            Self::Sleeping => false,
            Self::Shared { crowding, .. } => !crowding.is_lasting(),
            Self::Dedicated => true,
        }
    }

    /// See [`Polling::end_wait`].
    pub fn end_wait(&mut self, now: Time) {
        if let Self::Shared { polling, .. } = self {
            polling.end_wait(now);
        }
    }
}
