//! The reads and flushes that a lane is doing for its volumes' visitors.
//!
//! Invariant: few are under way for any volume. What does not fit, or fails for a reason that the
//! next holder might not have, gets no answer, and its visitor asks again.

use std::collections::BTreeMap;

use holdfast_map::{Endpoint, LaneId, ShardId};
use holdfast_wire::relay::{self, Body, MAX_READ_BYTES, Question, QuestionId, Relay};
use holdfast_wire::{Message, Outgoing};

use crate::context::{Context, Rare};
use crate::stream::Caller;
use crate::{Answer, Error, Request};

const MOST_FOR_A_VOLUME: usize = 16;

struct ProxiedRequest {
    visitor: LaneId,
    id: QuestionId,
    /// The shard through which it was last asked.
    via: ShardId,
}

#[derive(Default)]
pub struct ProxiedRequests {
    /// By tag.
    under_way: BTreeMap<u64, ProxiedRequest>,
    last_tag: u64,
}

impl ProxiedRequests {
    /// Returns what to submit to the volume, if anything.
    pub fn begin(
        &mut self,
        (visitor, via): (LaneId, ShardId),
        id: QuestionId,
        question: Question,
    ) -> Option<(Caller, Request)> {
        let mut proxied = self.under_way.values_mut();
        if let Some(same) = proxied.find(|it| (it.visitor, it.id) == (visitor, id)) {
            same.via = via;
            return None;
        }
        let request = match question {
            Question::Read { length, .. } if length > MAX_READ_BYTES => return None,
            Question::Read { offset, length } => Request::Read { offset, length },
            Question::Status { offset, length } => Request::Status { offset, length },
            Question::Flush => Request::Flush,
        };
        let busy = self.under_way.values().filter(|it| it.id.volume == id.volume).count();
        (busy < MOST_FOR_A_VOLUME).then(|| {
            self.last_tag += 1;
            self.under_way.insert(self.last_tag, ProxiedRequest { visitor, id, via });
            (Caller::Visitor(self.last_tag), request)
        })
    }

    pub fn send_answers(&mut self, cx: &mut Context) {
        while let Some((tag, result)) = cx.for_visitors.pop_front() {
            let proxied_request = self.under_way.remove(&tag).expect("a request is answered once");
            let answer = match result {
                Ok(Answer::Done) => relay::Answer::Flushed,
                Ok(Answer::Data(data)) => {
                    let bytes = data.joined();
                    relay::Answer::Data { checksum: cx.config.key.of_bytes(&bytes), bytes }
                }
                Ok(Answer::Status(spans)) => {
                    relay::Answer::Spans(spans.iter().map(|it| (it.length, it.hole)).collect())
                }
                Err(Error::Damaged) => relay::Answer::Damaged,
                Err(_) => continue,
            };
            let permit =
                cx.outbox.permits.to_relay(proxied_request.id.volume, proxied_request.visitor);
            if permit.is_none() {
                // The visitor has left meanwhile.
                continue;
            }
            cx.rare.count(Rare::VisitorServed);
            let relay = Relay {
                peer: proxied_request.visitor,
                id: proxied_request.id,
                body: Body::Answer(answer),
                permit,
            };
            let (to, message) = (Endpoint::Shard(proxied_request.via), Message::Relay(relay));
            cx.outbox.messages.push_back(Outgoing { to, address: None, message });
        }
    }
}
