//! What lets another thread, a [courier](crate::courier), have the transport for a while.
//!
//! Invariant: every socket is watched twice, by the loop's epoll and by one of the transport's own. Each
//! sees every edge, so none is lost when the transport changes hands, and that costs nothing for each socket.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use holdfast_block::Time;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};

use super::{Timer, Transport};

const EVENTS_PER_LOOK: usize = 256;
/// The kernel tells the two epolls one after the other. So the loop may have passed over an edge that had
/// yet to reach the other when the loan ended.
const SECOND_LOOK_AFTER: Duration = Duration::from_millis(2);

pub(super) struct Watchers {
    of_loop: Registry,
    aside: Poll,
    events: Option<Events>,
}

impl Watchers {
    pub fn new(of_loop: Registry) -> io::Result<Self> {
        Ok(Self { of_loop, aside: Poll::new()?, events: None })
    }

    /// Until it is closed.
    pub fn watch(&self, source: &impl AsRawFd, token: Token, to: Interest) -> io::Result<()> {
        let source = &mut SourceFd(&source.as_raw_fd());
        self.of_loop.register(source, token, to)?;
        self.aside.registry().register(source, token, to)
    }
}

impl Transport {
    /// Handles the events that its own epoll has, and returns whether there were any.
    pub fn look_aside(&mut self) -> bool {
        let events = self.watchers.events.take();
        let (mut events, mut any) =
            (events.unwrap_or_else(|| Events::with_capacity(EVENTS_PER_LOOK)), false);
        loop {
            // A call that does not wait is not interrupted, and nothing else can go wrong.
            self.watchers.aside.poll(&mut events, Some(Duration::ZERO)).expect("an epoll of ours");
            any |= !events.is_empty();
            if events.iter().map(|event| self.handle_event(event)).count() < EVENTS_PER_LOOK {
                self.watchers.events = Some(events);
                return any;
            }
        }
    }

    /// Catches up with the events that the loop has passed over.
    pub fn end_loan(&mut self, now: Time) {
        self.look_aside();
        self.set_timer(now + SECOND_LOOK_AFTER, Timer::LookAside);
    }
}
