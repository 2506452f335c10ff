//! Failure detection between shards.
//!
//! Invariant: a peer is trusted only on answers to our own pings, so a one-way cut is noticed at
//! both ends; and time that we spent stopped ourselves is never held against anyone.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use holdfast_block::Time;
use holdfast_map::{Endpoint, ShardId};
use holdfast_wire::Message;

use super::Post;
use crate::config::Timing;

#[derive(Default)]
pub struct Links {
    peers: BTreeMap<ShardId, Link>,
    next_round: Time,
    /// A route has changed, so the set of peers may have.
    pub are_outdated: bool,
}

struct Link {
    address: SocketAddr,
    answered: Time,
    down_since: Option<Time>,
}

impl Links {
    /// Watches exactly these shards from now on.
    pub fn watch(&mut self, now: Time, peers: BTreeMap<ShardId, SocketAddr>) {
        self.peers.retain(|shard, _| peers.contains_key(shard));
        for (shard, address) in peers {
            let fresh = Link { address, answered: now, down_since: None };
            self.peers.entry(shard).or_insert(fresh).address = address;
        }
    }

    pub fn handle_pong(&mut self, now: Time, shard: ShardId) {
        if let Some(link) = self.peers.get_mut(&shard) {
            (link.answered, link.down_since) = (now, None);
        }
    }

    /// A peer that was given up for dead has spoken, so find out at once whether it hears us.
    pub fn handle_sign_of_life(&self, now: Time, shard: ShardId, timing: &Timing, post: &mut Post) {
        if self.suspects(shard, now, timing) {
            self.peers[&shard].ping(now, shard, post);
        }
    }

    pub fn handle_down(&mut self, now: Time, shard: ShardId, post: &mut Post) {
        if let Some(link) = self.peers.get_mut(&shard).filter(|link| link.down_since.is_none()) {
            link.down_since = Some(now);
            link.ping(now, shard, post);
        }
    }

    /// This thread did not run for `span`, so answers may be waiting unread.
    pub fn excuse(&mut self, span: std::time::Duration) {
        for link in self.peers.values_mut() {
            link.answered = link.answered + span;
            link.down_since = link.down_since.map(|since| since + span);
        }
    }

    pub fn suspects(&self, shard: ShardId, now: Time, timing: &Timing) -> bool {
        self.peers.get(&shard).is_some_and(|link| link.is_suspect(now, timing))
    }

    /// Whether some peer is late, but not yet given up. A failover may be about to start.
    pub fn in_doubt(&self, now: Time, timing: &Timing) -> bool {
        self.peers.values().any(|link| {
            let late = link.down_since.is_some() || now - link.answered > timing.heartbeat * 2;
            late && now - link.answered <= timing.silence * 2
        })
    }

    pub fn tick(&mut self, now: Time, timing: &Timing, post: &mut Post) {
        let round = now >= self.next_round;
        if round {
            self.next_round = now + timing.heartbeat;
        }
        for (&shard, link) in &self.peers {
            if round || (link.down_since.is_some() && !link.is_suspect(now, timing)) {
                link.ping(now, shard, post);
            }
        }
    }

    pub fn next_round(&self) -> Time {
        self.next_round
    }
}

impl Link {
    fn is_suspect(&self, now: Time, timing: &Timing) -> bool {
        now - self.answered > timing.silence
            || self.down_since.is_some_and(|since| now - since >= timing.redial())
    }

    fn ping(&self, now: Time, shard: ShardId, post: &mut Post) {
        post.send(Endpoint::Shard(shard), Some(self.address), Message::ping(now));
    }
}
