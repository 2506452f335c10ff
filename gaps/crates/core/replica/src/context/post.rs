//! Everything that a shard is about to say.
//!
//! Invariant: messages to one peer keep their order, and those to this shard never leave it.

use std::collections::VecDeque;
use std::net::SocketAddr;

use holdfast_block::{DriveId, Time, VolumeId};
use holdfast_map::{Endpoint, KnownVersions, LaneId, ManagerId, Proposal, ShardId};
use holdfast_wire::catalog::{Answer, Inquiry, Saved};
use holdfast_wire::control::{Author, ToManager};
use holdfast_wire::notice::{Culprit, Refusal, Refusals};
use holdfast_wire::peer::Envelope;
use holdfast_wire::stream::{Reply, StreamId, ToLane};
use holdfast_wire::{Message, Outgoing};

pub struct Post {
    pub me: ShardId,
    pub outgoing: VecDeque<Outgoing>,
    pub local: VecDeque<Envelope>,
    /// Collected, so that one failure makes one message for each manager. Each with its turn.
    pub proposals: Vec<(usize, (Author, Proposal))>,
    /// For whichever manager answers best.
    pub for_manager: Vec<ToManager>,
    /// For every manager, since any of them may be waiting.
    pub saved: Vec<Saved>,
    /// Likewise.
    pub announced: Vec<(DriveId, KnownVersions)>,
    /// The next report to the managers should not wait its usual turn.
    pub has_news: bool,
    /// For every manager's audit log.
    pub refused: Vec<Refusal>,
    refusals: Refusals,
}

impl Post {
    pub fn new(me: ShardId) -> Self {
        let (outgoing, local) = Default::default();
        Self {
            me,
            outgoing,
            local,
            proposals: Vec::new(),
            for_manager: Vec::new(),
            saved: Vec::new(),
            announced: Vec::new(),
            has_news: false,
            refused: Vec::new(),
            refusals: Refusals::default(),
        }
    }

    pub fn send(&mut self, to: Endpoint, address: Option<SocketAddr>, message: Message) {
        self.outgoing.push_back(Outgoing { to, address, message });
    }

    pub fn tell_peer(&mut self, shard: ShardId, address: Option<SocketAddr>, envelope: Envelope) {
        if shard == self.me {
            self.local.push_back(envelope);
        } else {
            self.send(Endpoint::Shard(shard), address, Message::Peer(envelope));
        }
    }

    pub fn tell_lane(&mut self, lane: LaneId, stream: StreamId, reply: Reply) {
        self.send(Endpoint::Lane(lane), None, Message::ToLane(ToLane { stream, reply }));
    }

    pub fn answer(&mut self, manager: ManagerId, inquiry: Inquiry, answer: Answer) {
        let answer = Message::ToManager(ToManager::Answer(inquiry, answer));
        self.send(Endpoint::Manager(manager), None, answer);
    }

    pub fn note_refusal(&mut self, now: Time, lane: LaneId, volume: VolumeId, why: &str) {
        let (who, what) =
            (Culprit::Gateway(lane.gateway), format_args!("access to volume {volume}"));
        self.refused.extend(self.refusals.note(now, who, what, why));
    }
}
