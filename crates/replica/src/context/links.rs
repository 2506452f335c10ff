//! Failure detection between shards. Only a peer that owes an answer is pinged, so the cost follows
//! the work and not the number of peers.
//!
//! Invariant: a peer is trusted only on answers to our own messages, so a one-way cut is noticed by
//! whoever waits; and time that we spent stopped ourselves is never held against anyone.

use std::net::SocketAddr;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{Endpoint, ShardId};
use holdfast_plant::planted;
use holdfast_wire::Message;
use holdfast_wire::peer::Body;
use rustc_hash::FxHashMap;

use super::Post;
use crate::config::Timing;

#[derive(Default)]
pub struct Links {
    peers: FxHashMap<ShardId, Link>,
    /// A route has changed, so the set of peers may have.
    pub are_outdated: bool,
}

/// A shard that shares a group with this one.
pub struct Peer {
    pub address: SocketAddr,
    /// It has a counted copy or a witness of a group that is led from here.
    pub is_follower: bool,
}

struct Link {
    peer: Peer,
    /// When the latest message that it has echoed was sent.
    echoed: Time,
    /// When the first question since its last answer was sent.
    owed_since: Option<Time>,
    down_since: Option<Time>,
    pinged: Time,
    /// It was a suspect at the last tick, so no group that counts it has served since.
    is_given_up: bool,
}

impl Links {
    /// Watches exactly these shards from now on.
    pub fn watch(&mut self, now: Time, peers: FxHashMap<ShardId, Peer>) {
        self.peers.retain(|shard, _| peers.contains_key(shard));
        for (shard, peer) in peers {
            let link = self.peers.entry(shard).or_insert_with(|| Link::new(peer.address));
            // A new follower means a new epoch, which serves only on answers that are yet to come.
            if peer.is_follower && !link.peer.is_follower {
                link.echoed = now;
            }
            link.peer = peer;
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

    pub fn note_received(&mut self, now: Time, shard: ShardId, body: &Body) {
        match body {
            Body::Ack { ack, .. } => self.handle_answer(now, shard, ack.echo.map(Time)),
            Body::Answer { .. } | Body::Pulled { .. } => self.handle_answer(now, shard, None),
            _ => {}
        }
    }

    pub fn handle_answer(&mut self, now: Time, shard: ShardId, echo: Option<Time>) {
        if let Some(link) = self.peers.get_mut(&shard) {
            (link.owed_since, link.down_since, link.is_given_up) = (None, None, false);
            // An echo from the future was meant for an earlier process.
            link.echoed = echo.filter(|&sent| sent <= now).unwrap_or_default().max(link.echoed);
        }
    }

    /// A peer that was given up for dead has spoken, so find out at once whether it hears us.
    pub fn handle_sign_of_life(
        &mut self,
        now: Time,
        shard: ShardId,
        timing: &Timing,
        post: &mut Post,
    ) {
        if let Some(link) = self.peers.get_mut(&shard)
            && link.is_suspect(now, timing)
            && now - link.pinged >= timing.tick()
        {
            link.ping(now, shard, post);
        }
    }

    pub fn handle_down(&mut self, now: Time, shard: ShardId, post: &mut Post) {
        if let Some(link) = self.peers.get_mut(&shard).filter(|link| link.down_since.is_none()) {
            link.down_since = Some(now);
            link.ping(now, shard, post);
        }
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
        if planted("vouches-for-unheard-followers") { Duration::ZERO } else { now - oldest }
    }

    /// This thread did not run for `span`, so answers may be waiting unread.
    pub fn excuse(&mut self, span: Duration) {
        for link in self.peers.values_mut() {
            link.owed_since = link.owed_since.map(|since| since + span);
            link.down_since = link.down_since.map(|since| since + span);
        }
    }

    pub fn suspects(&self, shard: ShardId, now: Time, timing: &Timing) -> bool {
        self.peers.get(&shard).is_some_and(|link| link.is_suspect(now, timing))
    }

    pub fn doubts(&self, shard: ShardId, now: Time, timing: &Timing) -> bool {
        self.peers.get(&shard).is_some_and(|link| link.is_late(now, timing))
    }

    /// Whether some peer is late, but not yet given up. A failover may be about to start.
    pub fn in_doubt(&self, now: Time, timing: &Timing) -> bool {
        let is_recent = |link: &Link| link.owed_for(now) <= timing.silence * 2;
        self.peers.values().any(|link| link.is_late(now, timing) && is_recent(link))
    }

    /// The copies must be ticked straight afterwards, so that they act on what is given up.
    pub fn tick(&mut self, now: Time, timing: &Timing, post: &mut Post) {
        for (&shard, link) in &mut self.peers {
            link.is_given_up = link.is_suspect(now, timing);
            let owed = link.owed_for(now);
            let pause = (owed / 8).clamp(timing.heartbeat, timing.silence);
            let is_late = owed >= timing.retry() && now - link.pinged >= pause;
            if is_late || (link.down_since.is_some() && !link.is_given_up) {
                link.ping(now, shard, post);
            }
        }
    }
}

impl Link {
    fn new(address: SocketAddr) -> Self {
        Self {
            peer: Peer { address, is_follower: false },
            echoed: Time::default(),
            owed_since: None,
            down_since: None,
            pinged: Time::default(),
            is_given_up: false,
        }
    }

    fn owed_for(&self, now: Time) -> Duration {
        self.owed_since.map_or(Duration::ZERO, |since| now - since)
    }

    fn is_late(&self, now: Time, timing: &Timing) -> bool {
        self.down_since.is_some() || self.owed_for(now) >= timing.heartbeat
    }

    /// A follower asks after its primary only once a gateway has waited for one retry already.
    fn is_suspect(&self, now: Time, timing: &Timing) -> bool {
        self.owed_for(now) + timing.retry() > timing.silence
            || self.down_since.is_some_and(|since| now - since >= timing.redial())
    }

    fn ping(&mut self, now: Time, shard: ShardId, post: &mut Post) {
        self.pinged = now;
        self.owed_since.get_or_insert(now);
        post.send(Endpoint::Shard(shard), Some(self.peer.address), Message::ping(now));
    }
}

#[cfg(test)]
mod tests {
    use holdfast_map::ServerId;

    use super::*;

    fn at(millis: u64) -> Time {
        Time(0) + Duration::from_millis(millis)
    }

    #[test]
    fn a_liveness_proof_ages_with_an_unheard_follower_until_that_is_given_up() {
        let [own, follower, primary] =
            [0, 1, 2].map(|index| ShardId { server: ServerId(1), index });
        let (timing, post) = (&Timing::default(), &mut Post::new(own));
        let peer = |is_follower| Peer { address: ([127, 0, 0, 1], 1).into(), is_follower };
        let mut links = Links::default();
        links.watch(at(0), [(follower, peer(true)), (primary, peer(false))].into_iter().collect());

        links.tick(at(5000), timing, post);
        assert!(post.outgoing.is_empty(), "nobody owes an answer");
        assert_eq!(links.vouch(at(5000), timing, post), Duration::from_secs(5));
        let pinged: Vec<_> = post.outgoing.drain(..).map(|it| it.to).collect();
        assert_eq!(pinged, [Endpoint::Shard(follower)]);

        links.handle_answer(at(5100), follower, Some(at(5000)));
        assert_eq!(links.vouch(at(5300), timing, post), Duration::from_millis(300));
        // Its groups still serve until the tick.
        assert!(links.suspects(follower, at(5710), timing));
        assert_eq!(links.vouch(at(5710), timing, post), Duration::from_millis(710));
        links.tick(at(5710), timing, post);
        assert_eq!(links.vouch(at(5710), timing, post), Duration::ZERO);
    }
}
