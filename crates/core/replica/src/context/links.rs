//! Failure detection between shards. But for a ping each minute, only a peer that owes an answer is pinged, so the cost follows
//! the work and not the number of peers. journal/noticing-silence.md has the reasons for the rules.
//!
//! Any peer is given up after a long silence. That grows steeply when most peers are late, since a full
//! network stops single connections for seconds, and dropping anyone would fill it further. A failure is then
//! told by a total silence: nobody hears the peer's server, while most peers are heard.
//!
//! It is given up after a short silence, a few times the longest delay seen lately, if a *roll call* shows
//! that the fault is its own: other servers have answered a ping that was sent meanwhile, no shard of its
//! server has, and none of them has heard from that server either.
//!
//! Invariant: a peer is trusted only on answers to our own messages, so a one-way cut is noticed by
//! whoever waits; and time that we spent stopped ourselves is never held against anyone.

mod delays;
mod link;
mod roll_call;
#[cfg(test)]
mod tests;

use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{Endpoint, ShardId, Site};
use holdfast_wire::Message;
use holdfast_wire::peer::Body;
use rustc_hash::FxHashMap;

use self::delays::STALL_MARGIN;
use self::link::Link;
pub use self::link::Peer;
use super::{Peak, Post};
use crate::config::Timing;

/// Half the time after which the transport closes a connection that is not used.
const KEEP_OPEN_EVERY: Duration = Duration::from_secs(60);
/// So that a start is not followed by a wave of handshakes.
const OPENED_PER_TICK: usize = 8;

#[derive(Default)]
pub struct Links {
    peers: FxHashMap<ShardId, Link>,
    /// A route has changed, so the set of peers may have.
    pub are_outdated: bool,
    /// How late this thread has woken. Peers on machines as busy as ours may be as late.
    own_delays: Peak,
    /// When it last came back from a long pause.
    pub resumed: Time,
    /// The median of the peers' peak delays, as of the last tick. One slow peer does not raise it.
    common_delay: Duration,
    /// How late this thread was for its last two ticks. Once may be a pause, but twice is starvation.
    tick_delays: [Duration; 2],
    /// The last round trip to the quickest manager.
    pub manager_delay: Duration,
    /// When the roll was last called.
    roll_call: Time,
}

impl Links {
    /// Watches exactly these shards from now on.
    pub fn watch(&mut self, now: Time, peers: FxHashMap<ShardId, Peer>) {
        self.peers.retain(|shard, _| peers.contains_key(shard));
        for (shard, peer) in peers {
            self.watch_also(now, shard, peer);
            self.peers.entry(shard).and_modify(|link| link.peer = peer);
        }
    }

    /// For a new route, whose peers cannot wait for the next tick as those that it has lost can.
    pub fn watch_also(&mut self, now: Time, shard: ShardId, peer: Peer) {
        let link = self.peers.entry(shard).or_insert_with(|| Link::new(peer.address));
        // A new follower means a new epoch, which serves only on answers that are yet to come.
        if peer.is_follower && !link.peer.is_follower {
            (link.echoed, link.peer.is_follower) = (now, true);
        }
    }

    pub fn note_sent(&mut self, now: Time, shard: ShardId, body: &Body) {
        if let Body::Prepare { .. } | Body::Poll { .. } | Body::Order { .. } | Body::Pull { .. } =
            body
            && let Some(link) = self.peers.get_mut(&shard)
        {
            link.owed_since.get_or_insert(now);
        }
    }

    pub fn hail(&mut self, now: Time, site: &Site, post: &mut Post) {
        if let Some(link) = self.peers.get_mut(&site.shard) {
            link.owed_since.get_or_insert(now);
        }
        post.send(Endpoint::Shard(site.shard), Some(site.address), Message::Hail { sent: now.0 });
    }

    pub fn note_received(&mut self, now: Time, shard: ShardId, body: &Body, timing: &Timing) {
        let echo = match body {
            Body::Ack { ack, .. } => ack.echo.map(Time),
            Body::Answer { .. } | Body::Pulled { .. } | Body::Checked { .. } => None,
            _ => return,
        };
        self.handle_answer(now, shard, echo, timing);
    }

    pub fn handle_pong(&mut self, now: Time, shard: ShardId, sent: Time, timing: &Timing) {
        if let Some(link) = self.peers.get_mut(&shard).filter(|link| link.is_in_touch()) {
            link.round_trip = Some((now, now - sent));
        }
        self.handle_answer(now, shard, Some(sent), timing);
    }

    pub fn handle_answer(
        &mut self,
        now: Time,
        shard: ShardId,
        echo: Option<Time>,
        timing: &Timing,
    ) {
        if let Some(link) = self.peers.get_mut(&shard) {
            // An outage says nothing about how quickly a working peer answers, and nor does a dial.
            let was_away = link.is_given_up && link.owed_for(now) > timing.silence;
            if let Some(pinged) = link.first_ping.take().filter(|_| link.is_connected && !was_away)
            {
                link.delays.note(now, now - pinged);
            }
            (link.owed_since, link.down_since, link.is_given_up) = (None, None, false);
            (link.is_refusing, link.is_connected) = (false, true);
            // An echo from the future was meant for an earlier process.
            link.echoed = echo.filter(|&sent| sent <= now).unwrap_or_default().max(link.echoed);
        }
    }

    /// If a peer that was given up for dead has spoken, finds out at once whether it hears us.
    pub fn handle_sign_of_life(
        &mut self,
        now: Time,
        shard: ShardId,
        timing: &Timing,
        post: &mut Post,
    ) {
        let Some(link) = self.peers.get_mut(&shard) else { return };
        link.heard = now;
        link.is_connected |= link.owed_since.is_none();
        if link.is_given_up && now - link.pinged >= timing.tick() {
            link.ping(now, shard, post);
        }
    }

    /// Returns whether that shows the peer to be dead, so that a tick is due at once.
    pub fn handle_down(
        &mut self,
        now: Time,
        shard: ShardId,
        timing: &Timing,
        post: &mut Post,
    ) -> bool {
        let Some(link) = self.peers.get_mut(&shard) else { return false };
        link.is_connected = false;
        // Neither end needs the other at present, so the transport has closed their connection.
        let is_quiet = link.owed_since.is_none() && now - link.heard > timing.idle_check() * 2;
        if is_quiet && !link.peer.is_kept_open {
            return false;
        }
        // A dial that nobody answers takes longer to fail, and its packets may only have been lost.
        link.is_refusing = link.down_since.is_some_and(|since| now - since < timing.silence);
        if !link.is_refusing {
            link.down_since = Some(now);
            link.ping(now, shard, post);
        }
        link.is_refusing && !link.is_given_up
    }

    /// Pings the shard, unless it owes an answer already or has just spoken. However many ask, that is one message.
    pub fn look_in_on(&mut self, now: Time, shard: ShardId, post: &mut Post) {
        let Some(link) = self.peers.get_mut(&shard) else { return };
        if link.owed_since.is_none() && now - link.heard > self.common_delay {
            link.ping(now, shard, post);
        }
    }

    /// Whether the shard has answered something that was sent at `since` or later. If not, it is
    /// pinged. Our own shard has always answered.
    pub fn confirm(&mut self, now: Time, shard: ShardId, since: Time, post: &mut Post) -> bool {
        let Some(link) = self.peers.get_mut(&shard) else { return true };
        if link.echoed.max(link.pinged) < since {
            link.ping(now, shard, post);
        }
        link.echoed >= since
    }

    /// How long ago every follower of a serving group was last known to hear us. Those that have not
    /// shown it lately are pinged, so that the next to ask gets a better answer.
    pub fn vouch(&mut self, now: Time, timing: &Timing, post: &mut Post) -> Duration {
        let mut oldest = now;
        for (&shard, link) in &mut self.peers {
            if link.peer.is_follower && !link.is_given_up {
                oldest = oldest.min(link.echoed);
                if now - link.echoed.max(link.pinged) >= timing.fresh() {
                    link.ping(now, shard, post);
                }
            }
        }
        now - oldest
    }

    /// This thread woke so much later than it meant to.
    pub fn note_own_delay(&mut self, now: Time, span: Duration, timing: &Timing) {
        // A longer one is a pause of this process, and not the way of a busy machine.
        if span <= timing.silence {
            self.own_delays.note(now, span);
        } else {
            self.resumed = now;
        }
    }

    pub fn note_tick_delay(&mut self, delay: Duration) {
        self.tick_delays = [delay, self.tick_delays[0]];
    }

    /// This thread did not run for `span`, so answers may be waiting unread.
    pub fn excuse(&mut self, span: Duration) {
        for link in self.peers.values_mut() {
            for since in [&mut link.owed_since, &mut link.down_since, &mut link.first_ping] {
                *since = since.map(|since| since + span);
            }
        }
    }

    pub fn suspects(&self, shard: ShardId) -> bool {
        self.peers.get(&shard).is_some_and(|link| link.is_given_up)
    }

    pub fn doubts(&self, shard: ShardId, now: Time, timing: &Timing) -> bool {
        self.peers.get(&shard).is_some_and(|link| self.is_late(link, now, timing))
    }

    /// Whether some peer is late, but not yet given up. A failover may be about to start.
    pub fn in_doubt(&self, now: Time, timing: &Timing) -> bool {
        let is_recent = |link: &Link| link.owed_for(now) <= timing.silence * 2;
        self.peers.values().any(|link| self.is_late(link, now, timing) && is_recent(link))
    }

    fn is_late(&self, link: &Link, now: Time, timing: &Timing) -> bool {
        let is_overdue = |since| {
            now - since >= (self.short_silence(link, now, timing) / 2).min(timing.heartbeat)
        };
        link.down_since.is_some() || link.owed_since.is_some_and(is_overdue)
    }

    /// Says whether it has given a peer up. All copies must then be ticked straight afterwards.
    pub fn tick(&mut self, now: Time, timing: &Timing, post: &mut Post) -> bool {
        let (mut has_given_up, mut needs_roll_call) = (false, false);
        // Peers that have been given up are not timed, so an overload could otherwise hide itself.
        let (median, most_are_overdue) = self.survey(now, timing);
        self.common_delay = median.max(self.tick_delays[0].min(self.tick_delays[1]));
        self.keep_open(now, post);
        let total_silence = self.total_silence(timing);
        let (is_congested, common_delay) = (self.is_congested(timing), self.common_delay);
        let owing = self.peers.iter().filter(|(_, link)| link.owed_since.is_some());
        for shard in owing.map(|(&shard, _)| shard).collect::<Vec<_>>() {
            let is_silent = self.is_silent(shard, now, timing)
                || (self.peers[&shard].silence(now) + timing.retry() > total_silence
                    && !most_are_overdue);
            let short = self.short_silence(&self.peers[&shard], now, timing);
            let link = self.peers.get_mut(&shard).expect("it was just listed");
            has_given_up |= is_silent && !link.is_given_up;
            link.is_given_up |= is_silent;
            if link.needs_ping(now, (short, common_delay), timing) {
                link.ping(now, shard, post);
            }
            // One for a peer that is known to be slow convicts nobody, and only times the others.
            let is_of_use = short < timing.silence || now - self.roll_call >= timing.patience();
            let is_unheard = !link.is_given_up
                && link.silence(now).min(now - self.roll_call) >= total_silence / 3;
            needs_roll_call |= (is_of_use && link.needs_roll_call(now, short, self.roll_call))
                || (is_congested && is_unheard);
        }
        // Only now, since nobody can be judged by a call that has yet to be answered.
        if needs_roll_call {
            self.call_the_roll(now, timing, post);
        }
        has_given_up
    }

    fn keep_open(&mut self, now: Time, post: &mut Post) {
        let is_due = |link: &Link| {
            let is_quiet =
                !link.is_connected || now - link.pinged.max(link.heard) >= KEEP_OPEN_EVERY;
            link.peer.is_kept_open && link.owed_since.is_none() && is_quiet
        };
        let due = self.peers.iter_mut().filter(|(_, link)| is_due(link));
        due.take(OPENED_PER_TICK).for_each(|(&shard, link)| link.ping(now, shard, post));
    }

    fn is_silent(&self, shard: ShardId, now: Time, timing: &Timing) -> bool {
        let link = &self.peers[&shard];
        let (owed, short) = (link.owed_for(now), self.short_silence(link, now, timing));
        let silence = link.silence(now);
        let redial = timing.redial().max(self.common_delay * STALL_MARGIN);
        let is_abnormal = match (link.is_connected, link.peer.is_follower) {
            (true, _) | (_, false) if link.has_long_been_missed(now, short, timing) => {
                silence > short / 2
            }
            (true, _) => silence > short,
            // A handshake takes several round trips, and TCP alone repairs its lost packets. That
            // is worth waiting for if a copy would be dropped, but not for the sake of a standby.
            (false, true) => false,
            (false, false) => silence > short * 2,
        };
        // A follower asks after its primary only once a gateway has waited for some time already.
        owed + timing.retry() > self.long_silence(timing)
            || link.is_refusing
            || link.down_since.is_some_and(|since| now - since >= redial)
            || (is_abnormal
                && short < timing.silence
                && now - self.roll_call < owed
                && self.missed_roll_call(shard, short, timing))
    }
}
