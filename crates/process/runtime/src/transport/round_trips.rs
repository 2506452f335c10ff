//! How long the network and its machines take to answer at present, as this endpoint's own questions show.
//!
//! Invariant: it takes several peers, each slow twice running, to raise the figure. So neither one slow
//! server nor one pause of this process does. Only delays are ever decided from it.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{Endpoint, ShardId};
use holdfast_wire::Message;

const MOST_PEERS: usize = 15;
const FEWEST_PEERS: usize = 2;
/// A lane that has flushes asks each of its shards for a liveness proof more often than this.
const REMEMBERED_FOR: Duration = Duration::from_millis(1500);
const REVIEW_EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct RoundTrips {
    peers: Vec<Peer>,
    /// Zero if it is not known.
    usual: Duration,
    review_at: Time,
}

struct Peer {
    shard: ShardId,
    heard: Time,
    last_two: [Duration; 2],
}

impl RoundTrips {
    pub fn usual(&self) -> Duration {
        self.usual
    }

    /// Learns from the answers that echo our own clock.
    pub fn overhear(&mut self, now: Time, from: Endpoint, message: &Message) {
        let (
            Endpoint::Shard(shard),
            Message::Pong { sent }
            | Message::Hailed { sent, .. }
            | Message::LivenessProof { sent, .. },
        ) = (from, message)
        else {
            return;
        };
        let took = now - Time(*sent);holdfast_block::trial::note(match message { Message::Pong{..} => "pong", Message::Hailed{..} => "hail", _ => "proof" }, took);
        if let Some(peer) = self.peers.iter_mut().find(|it| it.shard == shard) {
            (peer.heard, peer.last_two) = (now, [took, peer.last_two[0]]);
        } else if self.peers.len() < MOST_PEERS {
            self.peers.push(Peer { shard, heard: now, last_two: [took, Duration::ZERO] });
        }
    }

    /// Returns the usual round trip, if it has changed.
    pub fn review(&mut self, now: Time) -> Option<Duration> {
        if now < self.review_at {
            return None;
        }
        self.review_at = now + REVIEW_EVERY;
        let lesser = |peer: &Peer| peer.last_two[0].min(peer.last_two[1]);
        self.peers.retain(|peer| now - peer.heard < REMEMBERED_FOR);
        self.peers.sort_unstable_by_key(lesser);
        let usual = match self.peers.len() {
            ..FEWEST_PEERS => Duration::ZERO,
            count => lesser(&self.peers[(count - 1) / 2]),
        };
        (std::mem::replace(&mut self.usual, usual) != usual).then_some(usual)
    }
}

#[cfg(test)]
mod tests {
    use holdfast_map::ServerId;

    use super::*;

    /// The usual round trip after answers that took so many milliseconds, a row for each peer.
    fn usual_after(rows: &[&[u64]], later: Duration) -> u128 {
        let (mut trips, now) = (RoundTrips::default(), Time(0) + Duration::from_secs(9));
        for (index, row) in (0..).zip(rows) {
            let from = Endpoint::Shard(ShardId { server: ServerId::named("a"), index });
            for &took in *row {
                let sent = now.earlier_by(Duration::from_millis(took)).0;
                trips.overhear(now, from, &Message::Pong { sent });
            }
        }
        trips.review(now + later);
        trips.usual().as_millis()
    }

    #[test]
    fn only_a_lasting_delay_of_most_peers_counts() {
        let at_once = Duration::ZERO;
        assert_eq!(usual_after(&[&[30, 40], &[50, 50], &[1, 1]], at_once), 30);
        assert_eq!(usual_after(&[&[30, 40], &[50, 50]], REMEMBERED_FOR), 0, "it is over");
        assert_eq!(usual_after(&[&[90, 90]], at_once), 0, "a lone peer");
        assert_eq!(usual_after(&[&[90, 90], &[1, 1]], at_once), 1, "one slow peer");
        assert_eq!(usual_after(&[&[1, 90], &[1, 90], &[90]], at_once), 1, "one pause");
    }
}
