//! Gateways' challenges, which are answered with liveness proofs.
//!
//! A proof is only as recent as the last echo of the shard's followers. If that is old, they are pinged
//! and the answer waits for them. Otherwise every gateway would have to ask twice: their proofs all run
//! out together, since all were dated from the same echo.
//!
//! Invariant: a proof's age is taken when it is sent, and no challenge waits longer than [`LONGEST_PATIENCE`].

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{Endpoint, LaneId};
use holdfast_wire::Message;

use crate::context::Shared;

/// Well under the time after which a gateway begins to doubt the shard.
const PATIENCE: Duration = Duration::from_millis(10);
/// Where most peers are slow, it waits as long as they take, up to this. Gateways allow for that too.
const LONGEST_PATIENCE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Challenges {
    /// When each lane sent its latest, by its own clock.
    waiting: BTreeMap<LaneId, u64>,
    answer_by: Option<Time>,
}

impl Challenges {
    pub fn handle(&mut self, now: Time, lane: LaneId, sent: u64, peers_delay: Duration) {
        self.waiting.insert(lane, sent);
        self.answer_by.get_or_insert(now + peers_delay.clamp(PATIENCE, LONGEST_PATIENCE));
    }

    pub fn handle_lane_down(&mut self, lane: LaneId) {
        self.waiting.remove(&lane);
    }

    pub fn advance(&mut self, Shared { now, timing, links, post, .. }: &mut Shared) {
        let Some(answer_by) = self.answer_by else { return };
        let age = links.vouch(*now, timing, post);
        if age < timing.fresh() || *now >= answer_by {
            self.answer_by = None;
            for (lane, sent) in std::mem::take(&mut self.waiting) {
                post.send(Endpoint::Lane(lane), None, Message::LivenessProof { sent, age });
            }
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.answer_by
    }
}

#[cfg(test)]
mod tests {
    use holdfast_map::{GatewayId, ServerId, ShardId};

    use super::*;
    use crate::context::Peer;
    use crate::context::fixture::{A, B, C, Fixture, record};

    const LANE: LaneId = LaneId { gateway: GatewayId(1), index: 0 };
    const FOLLOWER: ShardId = ShardId { server: ServerId(77), index: 0 };

    /// A challenge has come, a second after the follower was last heard.
    fn challenged() -> (Challenges, Shared) {
        let mut shared = Fixture::new(record(&[A, B, C], &[])).shared;
        let follower =
            Peer { address: ([127, 0, 0, 1], 1).into(), is_follower: true, is_kept_open: false };
        shared.links.watch(shared.now, [(FOLLOWER, follower)].into_iter().collect());
        shared.now = shared.now + Duration::from_secs(1);
        let mut challenges = Challenges::default();
        challenges.handle(shared.now, LANE, 5, Duration::ZERO);
        assert_eq!(sent(&mut challenges, &mut shared), [Message::ping(shared.now)]);
        (challenges, shared)
    }

    fn sent(challenges: &mut Challenges, shared: &mut Shared) -> Vec<Message> {
        challenges.advance(shared);
        shared.post.outgoing.drain(..).map(|outgoing| outgoing.message).collect()
    }

    #[test]
    fn one_challenge_is_enough_for_a_recent_proof() {
        let (mut challenges, mut shared) = challenged();
        let (pinged, age) = (shared.now, Duration::from_millis(1));
        shared.now = pinged + age;
        shared.links.handle_pong(shared.now, FOLLOWER, pinged, &shared.timing);
        assert_eq!(sent(&mut challenges, &mut shared), [Message::LivenessProof { sent: 5, age }]);
    }

    #[test]
    fn a_silent_follower_makes_the_proof_old_but_hardly_late() {
        let (mut challenges, mut shared) = challenged();
        shared.now = challenges.wake_at().unwrap();
        let age = Duration::from_secs(1) + PATIENCE;
        assert_eq!(sent(&mut challenges, &mut shared), [Message::LivenessProof { sent: 5, age }]);
    }
}
