//! What a shard knows of one peer: what it owes, and how long it has taken.
//!
//! Invariant: nothing here compares one peer with another, so nothing here gives a peer up.

use std::net::SocketAddr;
use std::time::Duration;

use holdfast_block::{DriveId, Time};
use holdfast_map::{Endpoint, Route, ShardId, Site};
use holdfast_wire::Message;

use crate::config::Timing;
use crate::context::{Peak, Post};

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

pub struct Link {
    pub peer: Peer,
    /// When the latest message that it has echoed was sent.
    pub echoed: Time,
    /// When the first question since its last answer was sent.
    pub owed_since: Option<Time>,
    pub down_since: Option<Time>,
    /// It has gone down again without answering, as it does when nothing listens at its address.
    pub is_refusing: bool,
    /// It has spoken since it last went down, so an answer need not wait for a handshake.
    pub is_connected: bool,
    /// When it last said anything, if only a question of its own.
    pub heard: Time,
    /// When its server is last known to have spoken to anyone else.
    pub heard_by_others: Time,
    /// When a roll call, ours or another shard's, first named its server as missing.
    pub missed: Time,
    pub pinged: Time,
    /// When it was last in a roll call's sample.
    pub sampled: Time,
    /// When the first ping since its last answer was sent.
    pub first_ping: Option<Time>,
    /// How long it has taken to answer once it was pinged.
    pub delays: Peak,
    /// When its latest pong came, and how long after the ping.
    pub round_trip: Option<(Time, Duration)>,
    /// It was found silent at a tick, so no group that counts it has served since.
    pub is_given_up: bool,
}

impl Link {
    pub fn new(address: SocketAddr) -> Self {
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
            sampled: Time::default(),
            first_ping: None,
            delays: Peak::default(),
            round_trip: None,
            is_given_up: false,
        }
    }

    pub fn owed_for(&self, now: Time) -> Duration {
        self.owed_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// A peer that is still talking, to anyone, may only have our question in a queue.
    pub fn silence(&self, now: Time) -> Duration {
        self.owed_for(now).min(now - self.heard.max(self.heard_by_others))
    }

    /// The longest that it has lately taken. An answer that is still to come counts until the peer was
    /// last heard, so an overload is known before it ends, and a dead peer is not taken for one.
    pub fn delay(&self, now: Time) -> Duration {
        let pinged = self.first_ping.filter(|_| !self.is_given_up);
        self.delays.get(now).max(pinged.map_or(Duration::ZERO, |at| self.heard - at))
    }

    /// Only these get a roll call, which must not set off a wave of handshakes.
    pub fn is_in_touch(&self) -> bool {
        self.is_connected && !self.is_given_up
    }

    /// An answer may be waiting for a drive, but a ping is answered at once.
    pub fn needs_ping(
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

    pub fn ping(&mut self, now: Time, shard: ShardId, post: &mut Post) {
        self.ask(now, shard, Message::ping(now), post);
    }

    pub fn ask(&mut self, now: Time, shard: ShardId, question: Message, post: &mut Post) {
        self.pinged = now;
        self.owed_since.get_or_insert(now);
        self.first_ping.get_or_insert(now);
        post.send(Endpoint::Shard(shard), Some(self.peer.address), question);
    }
}
