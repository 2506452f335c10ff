//! What a lane knows of one shard that leads some of its groups, and when to ask it again.
//!
//! Invariant: a liveness proof is dated from when its challenge was sent. Unlike the time of its arrival,
//! this cannot flatter a shard whose words sat in a queue or in a paused gateway.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use holdfast_block::{GroupId, Time, VolumeId};
use holdfast_map::{Endpoint, ShardId};
use holdfast_wire::{Message, Outgoing};

use crate::Timing;
use crate::config::pause_after;
use crate::outbox::Outbox;
use crate::timers::{Alarm, Sleeper, Timers};

/// A shard whose liveness proof was old has just pinged its followers, and hears from them in about this.
const SOONEST_REPEAT: Duration = Duration::from_micros(200);
const FIRST_NEED: Duration = Duration::from_millis(100);

pub struct Link {
    shard: ShardId,
    pub address: SocketAddr,
    pub groups: BTreeSet<GroupId>,
    /// While it is down, streams wait and only pings are sent.
    down_since: Option<Time>,
    /// The latest time that it has vouched for.
    pub vouched: Option<Time>,
    /// Since when its liveness proofs have been due for renewal as they arrived.
    stale_since: Option<Time>,
    /// Until when flushes are expected, so that liveness proofs are fetched before they are needed.
    needed: Option<Time>,
    asked: Option<Time>,
    /// When the first ping since the last echo was sent.
    owed_since: Option<Time>,
    /// When the last echo came, and how long it had been owed.
    delay: (Time, Duration),
    /// When it last answered a request. In an overload, echoes queue behind the data.
    pub heard: Time,
    /// Volumes with a flush that waits for the next echo.
    listeners: BTreeSet<VolumeId>,
    alarm: Alarm,
}

impl Link {
    /// It fetches one liveness proof unasked, since a flush is likely to follow an attach or a failover.
    pub fn new(now: Time, shard: ShardId, address: SocketAddr) -> Self {
        Self {
            shard,
            address,
            groups: BTreeSet::new(),
            down_since: None,
            vouched: None,
            stale_since: None,
            needed: Some(now + FIRST_NEED),
            asked: None,
            owed_since: None,
            delay: (now, Duration::ZERO),
            heard: now,
            listeners: BTreeSet::new(),
            alarm: Alarm::default(),
        }
    }

    pub fn is_down(&self) -> bool {
        self.down_since.is_some()
    }

    /// How long the shard takes to answer, at least. `None` if it is down, or if nothing shows how it
    /// is doing at present.
    pub fn delay(&self, now: Time, timing: &Timing) -> Option<Duration> {
        let (echoed, last) = self.delay;
        let has_just_spoken = now - echoed.max(self.heard) < timing.doubt * 4;
        let owed = self.owed_since.map(|since| now - since);
        let owed = owed.or(has_just_spoken.then_some(Duration::ZERO))?;
        (!self.is_down()).then(|| last.max(owed))
    }

    pub fn wake_by(&mut self, at: Time, timers: &mut Timers) {
        timers.wake_by(at, Sleeper::Link(self.shard), &mut self.alarm);
    }

    pub fn was_alive(
        &mut self,
        (now, at): (Time, Time),
        volume: VolumeId,
        timing: &Timing,
        outbox: &mut Outbox,
        timers: &mut Timers,
    ) -> bool {
        if self.needed.replace(now + timing.idle).is_none() {
            self.ask(now, outbox);
            self.wake_by(now + timing.doubt, timers);
        }
        let alive = self.vouched.is_some_and(|vouched| at - vouched <= timing.silence);
        if !alive {
            self.listeners.insert(volume);
        }
        alive
    }

    /// Returns the volumes that waited for it.
    pub fn handle_echo(
        &mut self,
        now: Time,
        vouched: Option<Time>,
        timing: &Timing,
        timers: &mut Timers,
    ) -> BTreeSet<VolumeId> {
        self.vouched = self.vouched.max(vouched);
        self.delay = (now, self.owed_since.map_or(self.delay.1, |since| now - since));
        (self.owed_since, self.down_since) = (None, None);
        let is_stale = vouched.is_some() && self.renew_at(timing) <= now;
        self.stale_since = self.stale_since.or(Some(now)).filter(|_| is_stale);
        self.wake_by(self.ask_at(timing).max(now), timers);
        std::mem::take(&mut self.listeners)
    }

    pub fn handle_down(&mut self, now: Time, timers: &mut Timers) {
        self.down_since = Some(now);
        // Not at once: a peer that answers a ping and then hangs up must not make the lane spin.
        self.wake_by(now + Duration::from_millis(1), timers);
    }

    /// One of its groups has been in trouble for so long, so find out whether the shard is heard at
    /// all. Returns how long it has been down, or owed an echo and said nothing.
    pub fn doubt(
        &mut self,
        now: Time,
        trouble: Duration,
        timing: &Timing,
        outbox: &mut Outbox,
        timers: &mut Timers,
    ) -> Duration {
        let since = self.owed_since.into_iter().chain(self.down_since).min();
        if since.is_none()
            && self.asked.is_none_or(|at| now - at >= pause_after(trouble).max(timing.doubt))
        {
            self.ask(now, outbox);
            self.wake_by(now + timing.doubt, timers);
        }
        since.map_or(Duration::ZERO, |since| now - since.max(self.heard))
    }

    /// If the shard is in trouble, returns for how long.
    pub fn handle_timeout(
        &mut self,
        now: Time,
        at: Time,
        timing: &Timing,
        outbox: &mut Outbox,
        timers: &mut Timers,
    ) -> Option<Duration> {
        if !self.alarm.take(at) {
            return None;
        }
        self.needed.take_if(|until| now > *until && self.listeners.is_empty());
        let unanswered = self.owed_since.map(|since| now - since).filter(|&d| d >= timing.doubt);
        let trouble = unanswered.max(self.down_since.map(|since| now - since));
        if trouble.is_some() || (self.owed_since.is_none() && self.ask_at(timing) <= now) {
            self.ask(now, outbox);
        }
        let next = match (trouble, self.owed_since) {
            (Some(trouble), _) if self.is_down() => now + pause_after(trouble),
            (Some(trouble), _) => now + timing.reminder(trouble),
            (None, Some(since)) => since + timing.doubt,
            (None, None) => self.ask_at(timing),
        };
        self.wake_by(next, timers);
        trouble
    }

    fn renew_at(&self, timing: &Timing) -> Time {
        self.vouched.map_or(Time(0), |at| at + timing.silence.saturating_sub(timing.renewal))
    }

    fn ask_at(&self, timing: &Timing) -> Time {
        let Some(asked) = self.asked else { return Time(0) };
        if self.needed.is_none() {
            return asked + timing.idle;
        }
        let stale_for = self.stale_since.map_or(Duration::ZERO, |since| asked - since);
        self.renew_at(timing).max(asked + stale_for.min(timing.doubt).max(SOONEST_REPEAT))
    }

    /// A challenge may make the shard ping all its followers, so idle volumes make do with a ping.
    fn ask(&mut self, now: Time, outbox: &mut Outbox) {
        self.asked = Some(now);
        self.owed_since.get_or_insert(now);
        let message = match self.needed {
            Some(_) => Message::Challenge { sent: now.0 },
            None => Message::ping(now),
        };
        let (to, address) = (Endpoint::Shard(self.shard), Some(self.address));
        outbox.messages.push_back(Outgoing { to, address, message });
    }
}
