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

mod roll_call;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::time::Duration;

use holdfast_block::{DriveId, Time};
use holdfast_map::{Endpoint, Route, ShardId, Site};
use holdfast_wire::Message;
use holdfast_wire::peer::Body;
use rustc_hash::FxHashMap;

use super::{Peak, Post};
use crate::config::Timing;

/// Half the time after which the transport closes a connection that is not used.
const KEEP_OPEN_EVERY: Duration = Duration::from_secs(60);
/// Times the common delay, for which one connection may be stopped. TCP doubles its wait at each loss in a row.
const STALL_MARGIN: u32 = 16;
/// The same for all of a server's connections at once.
const SILENCE_MARGIN: u32 = 4;
/// One slow peer must not raise it.
const FEWEST_FOR_A_MEDIAN: usize = 2;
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
    /// When all connected peers were last pinged together.
    roll_call: Time,
}

/// A shard that shares a group with this one.
#[derive(Clone, Copy)]
pub struct Peer {
    pub address: SocketAddr,
    /// It has a counted copy or a witness of a group that is led from here.
    pub is_follower: bool,
    /// A failover would have to wait for it, so the connection is opened beforehand.
    pub is_kept_open: bool,
}

impl Peer {
    /// As the drive `me` sees the route's drives, its own included.
    pub fn all_in(route: &Route, me: DriveId) -> impl Iterator<Item = (ShardId, Self)> {
        let record = &route.record;
        let is_standby = |site: &Site| record.member(site.drive).is_none();
        // One standby is enough for a failover, and one in our own rack has power as long as we do.
        let own_rack = record.member(me).map(|member| member.rack);
        let beside = route.sites.iter().find(|it| is_standby(it) && Some(it.rack) == own_rack);
        route.sites.iter().map(move |site| {
            let is_needed =
                beside.is_none_or(|beside| beside == site || record.member(site.drive).is_some());
            let is_kept_open = own_rack.is_some() && is_needed;
            let is_follower = route.record.primary == me && route.record.awaits(site.drive);
            (site.shard, Self { address: site.address, is_follower, is_kept_open })
        })
    }
}

struct Link {
    peer: Peer,
    /// When the latest message that it has echoed was sent.
    echoed: Time,
    /// When the first question since its last answer was sent.
    owed_since: Option<Time>,
    down_since: Option<Time>,
    /// It has gone down again without answering, as it does when nothing listens at its address.
    is_refusing: bool,
    /// It has spoken since it last went down, so an answer need not wait for a handshake.
    is_connected: bool,
    /// When it last said anything, if only a question of its own.
    heard: Time,
    /// When its server is last known to have spoken to anyone else.
    heard_by_others: Time,
    /// When a roll call, ours or another shard's, first named its server as missing.
    missed: Time,
    pinged: Time,
    /// When the first ping since its last answer was sent.
    first_ping: Option<Time>,
    /// How long it has taken to answer once it was pinged.
    delays: Peak,
    /// When its latest pong came, and how long after the ping.
    round_trip: Option<(Time, Duration)>,
    /// It was found silent at a tick, so no group that counts it has served since.
    is_given_up: bool,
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

    pub fn common_delay(&self) -> Duration {
        self.common_delay
    }

    /// How long a peer that is alive may keep anyone waiting. Every such verdict goes by this.
    pub fn long_silence(&self, timing: &Timing) -> Duration {
        (self.common_delay * STALL_MARGIN).clamp(timing.silence, timing.silence * STALL_MARGIN)
    }

    /// Most peers are so late that asking after them would make them later.
    pub fn is_congested(&self, timing: &Timing) -> bool {
        self.long_silence(timing) > timing.silence
    }

    /// How long a peer's server may be heard by nobody.
    fn total_silence(&self, timing: &Timing) -> Duration {
        (self.common_delay * SILENCE_MARGIN).clamp(timing.silence, timing.patience())
    }

    /// How long to leave a request that has been unanswered for `waited` before repeating it. Where the
    /// machines are too busy to answer, repeats at a fixed rate would keep them so.
    pub fn repeat_after(&self, first: Duration, waited: Duration, timing: &Timing) -> Duration {
        let for_load = (self.common_delay.max(self.manager_delay) * 2).min(timing.patience());
        first.max((waited / 4).min(timing.silence)).max(for_load)
    }

    /// Between looks at every copy's timers. None of those needs to be much finer than peers are quick.
    pub fn tick_period(&self, timing: &Timing) -> Duration {
        (self.common_delay / 4).clamp(timing.tick(), timing.heartbeat)
    }

    /// The round trip to the shard, if it has just been so long that there must be a queue.
    pub fn congestion(&self, shard: ShardId, now: Time, timing: &Timing) -> Option<Duration> {
        let (measured, round_trip) = self.peers.get(&shard)?.round_trip?;
        let round_trip = round_trip.min(timing.silence);
        (round_trip > timing.tick() && now - measured < round_trip * 4).then_some(round_trip)
    }

    /// The longest that the shard has lately taken to answer, or could be expected to.
    pub fn peak_delay(&self, shard: ShardId, now: Time) -> Duration {
        self.peak_delay_of(self.peers.get(&shard), now)
    }

    fn peak_delay_of(&self, link: Option<&Link>, now: Time) -> Duration {
        let own = self.own_delays.get(now).max(self.common_delay);
        link.map_or(own, |link| link.delays.get(now).max(own))
    }

    fn short_silence(&self, link: &Link, now: Time, timing: &Timing) -> Duration {
        timing.short_silence(self.peak_delay_of(Some(link), now))
    }

    fn is_late(&self, link: &Link, now: Time, timing: &Timing) -> bool {
        let is_overdue = |since| {
            now - since >= (self.short_silence(link, now, timing) / 2).min(timing.heartbeat)
        };
        link.down_since.is_some() || link.owed_since.is_some_and(is_overdue)
    }

    /// Says whether it has given a peer up. All copies must then be ticked straight afterwards.
    pub fn tick(&mut self, now: Time, timing: &Timing, post: &mut Post) -> bool {
        let mut has_given_up = false;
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
            if (is_of_use && link.needs_roll_call(now, short, self.roll_call))
                || (is_congested && is_unheard)
            {
                self.call_the_roll(now, timing, post);
            }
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

    /// Returns the median of the peers' delays, and whether most peers are overdue. Those say nothing of
    /// how quickly the rest answer, and are left out if enough remain.
    fn survey(&self, now: Time, timing: &Timing) -> (Duration, bool) {
        let connected = self.peers.values().filter(|link| link.is_connected);
        let is_overdue = |link: &Link| link.silence(now) > link.delay(now).max(timing.retry());
        let mut delays = Vec::from_iter(connected.map(|it| (is_overdue(it), it.delay(now))));
        let (all, prompt) = (delays.len(), delays.iter().filter(|it| !it.0).count());
        if prompt >= FEWEST_FOR_A_MEDIAN {
            delays.retain(|it| !it.0);
        }
        let Some(last) = delays.len().checked_sub(1) else { return (Duration::ZERO, false) };
        (delays.select_nth_unstable_by_key(last / 2, |it| it.1).1.1, prompt * 2 < all)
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

impl Link {
    fn new(address: SocketAddr) -> Self {
        Self {
            peer: Peer { address, is_follower: false, is_kept_open: false },
            echoed: Time::default(),
            owed_since: None,
            down_since: None,
            is_refusing: false,
            is_connected: false,
            heard: Time::default(),
            heard_by_others: Time::default(),
            missed: Time::default(),
            pinged: Time::default(),
            first_ping: None,
            delays: Peak::default(),
            round_trip: None,
            is_given_up: false,
        }
    }

    fn owed_for(&self, now: Time) -> Duration {
        self.owed_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// A peer that is still talking, to anyone, may only have our question in a queue.
    fn silence(&self, now: Time) -> Duration {
        self.owed_for(now).min(now - self.heard.max(self.heard_by_others))
    }

    /// The longest that it has lately taken. An answer that is still to come counts until the peer was
    /// last heard, so an overload is known before it ends, and a dead peer is not taken for one.
    fn delay(&self, now: Time) -> Duration {
        let pinged = self.first_ping.filter(|_| !self.is_given_up);
        self.delays.get(now).max(pinged.map_or(Duration::ZERO, |at| self.heard - at))
    }

    /// Only these get a roll call, which must not set off a wave of handshakes.
    fn is_in_touch(&self) -> bool {
        self.is_connected && !self.is_given_up
    }

    /// An answer may be waiting for a drive, but a ping is answered at once.
    fn needs_ping(
        &self,
        now: Time,
        (short, common): (Duration, Duration),
        timing: &Timing,
    ) -> bool {
        let owed = self.owed_for(now);
        let is_due = match self.first_ping {
            None => owed >= (short / 4).min(timing.retry()).max(common),
            Some(_) => {
                now - self.pinged
                    >= (owed / 8).clamp(timing.heartbeat, timing.silence).max(common * 2)
            }
        };
        let is_redialling = self.down_since.is_some_and(|since| now - since <= timing.redial());
        is_due || (is_redialling && !self.is_given_up)
    }

    fn ping(&mut self, now: Time, shard: ShardId, post: &mut Post) {
        self.ask(now, shard, Message::ping(now), post);
    }

    fn ask(&mut self, now: Time, shard: ShardId, question: Message, post: &mut Post) {
        self.pinged = now;
        self.owed_since.get_or_insert(now);
        self.first_ping.get_or_insert(now);
        post.send(Endpoint::Shard(shard), Some(self.peer.address), question);
    }
}
