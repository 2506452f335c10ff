//! Invariant: the clock keeps running while the process is stopped or the machine is suspended,
//! because leases are measured by it.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

use holdfast_block::Time;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};

pub fn now() -> Time {
    let since_boot = Duration::try_from(clock_gettime(ClockId::Boottime));
    Time(0) + since_boot.expect("the machine booted in the past")
}

/// Wakes a poll to the microsecond, where epoll's own timeout counts milliseconds.
pub(crate) struct Alarm {
    timer: OwnedFd,
    rings_at: Option<Time>,
}

impl Alarm {
    pub fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Boottime, flags)?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self { timer, rings_at: None })
    }

    /// An alarm that is already set to ring sooner is left alone. Most deadlines only ever move
    /// away, and one needless wake-up is far cheaper than a system call for each move.
    pub fn ring_by(&mut self, deadline: Time) -> io::Result<()> {
        if self.rings_at.is_none_or(|set| deadline < set) {
            // To the kernel, a time of zero means that the timer is to be turned off.
            let since_boot = Duration::from_nanos(deadline.0.max(1));
            let it_value = since_boot.try_into().map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once)?;
            self.rings_at = Some(deadline);
        }
        Ok(())
    }

    /// Its event is edge-triggered and setting it resets it, so it never needs to be read.
    pub fn handle_ring(&mut self) {
        self.rings_at = None;
    }
}

#[cfg(test)]
mod tests {
    use mio::{Events, Poll};

    use super::*;

    /// A transport asks for that time when another thread has just changed the keyring.
    #[test]
    fn an_alarm_set_for_the_beginning_of_time_rings() {
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(1));
        let mut alarm = Alarm::new(poll.registry(), Token(0)).unwrap();
        alarm.ring_by(Time(0)).unwrap();
        alarm.ring_by(now() + Duration::from_millis(1)).unwrap();
        while poll.poll(&mut events, Some(Duration::from_secs(10))).is_err() {}
        assert!(!events.is_empty(), "the alarm has stopped for good");
    }
}
