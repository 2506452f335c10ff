//! What servers and gateways have sent, and the core has yet to be given.
//!
//! After a site's power returns, they send more than a manager can check. If it took all of that in one turn, etcd and
//! the other managers would wait seconds for it, and it would lose its map just when every group needs one.
//!
//! Invariant: each peer's messages keep their order, so this is no more than a slow network. Only a lane's report is
//! ever dropped, and only for a later one that is whole. Every peer gets its turn.

use std::collections::{BTreeMap, VecDeque};

use holdfast_map::Endpoint;
use holdfast_wire::Message;
use holdfast_wire::control::ToManager;

use crate::Incoming;

/// Beyond this, nothing more is read until enough has been handled.
const MOST_MESSAGES: usize = 1 << 15;

#[derive(Default)]
pub struct Backlog {
    waiting: BTreeMap<Endpoint, Waiting>,
    /// The peers with a proposal, and all peers. Either may name one that has had its turn in the other.
    lines: [VecDeque<Endpoint>; 2],
    turns: usize,
    messages: usize,
}

#[derive(Default)]
struct Waiting {
    news: Vec<Incoming>,
    has_proposed: bool,
}

impl Backlog {
    pub fn push(&mut self, news: Incoming) {
        let (Incoming::Message(peer, _) | Incoming::LinkDown(peer)) = news;
        let waiting = self.waiting.entry(peer).or_insert_with(|| {
            self.lines[1].push_back(peer);
            Waiting::default()
        });
        self.messages -= waiting.news.len();
        match request_in(&news) {
            Some(ToManager::Propose(_) | ToManager::ProposeUnwitnessed(..))
                if !waiting.has_proposed =>
            {
                waiting.has_proposed = true;
                self.lines[0].push_back(peer);
            }
            Some(ToManager::LaneReport(it)) if it.sequel.follows.is_none() => {
                waiting.news.retain(|it| !matches!(request_in(it), Some(ToManager::LaneReport(_))));
            }
            _ => {}
        }
        waiting.news.push(news);
        self.messages += waiting.news.len();
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.messages > MOST_MESSAGES
    }

    /// All that the next peer has sent. Each says whether a later report follows it.
    pub fn pop(&mut self) -> Option<impl Iterator<Item = (Incoming, bool)> + use<>> {
        if self.is_empty() {
            self.lines.iter_mut().for_each(VecDeque::clear);
            return None;
        }
        self.turns += 1;
        let Waiting { news, .. } = [self.turns % 2, 1].into_iter().find_map(|line| {
            std::iter::from_fn(|| self.lines[line].pop_front())
                .find_map(|it| self.waiting.remove(&it))
        })?;
        self.messages -= news.len();
        let last = news.iter().rposition(|it| matches!(request_in(it), Some(ToManager::Report(_))));
        Some(news.into_iter().enumerate().map(move |(place, it)| (it, Some(place) < last)))
    }
}

fn request_in(news: &Incoming) -> Option<&ToManager> {
    match news {
        Incoming::Message(_, Message::ToManager(request)) => Some(request),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use holdfast_map::{GatewayId, LaneId, ServerId, ShardId};
    use holdfast_wire::control::{LaneReport, Report, Sequel};

    use super::*;

    fn shard(server: u64) -> Endpoint {
        Endpoint::Shard(ShardId { server: ServerId(server), index: 0 })
    }

    fn from(peer: Endpoint, request: ToManager) -> Incoming {
        Incoming::Message(peer, Message::ToManager(request))
    }

    #[test]
    fn proposers_get_half_of_the_turns_and_nobody_is_passed_over() {
        let mut backlog = Backlog::default();
        (0..6).for_each(|it| backlog.push(Incoming::LinkDown(shard(it))));
        (3..6).for_each(|it| backlog.push(from(shard(it), ToManager::Propose(Vec::new()))));
        for server in [0, 3, 1, 4, 2, 5] {
            let first = backlog.pop().unwrap().next().unwrap().0;
            assert!(matches!(first, Incoming::LinkDown(it) if it == shard(server)), "{server}");
        }
        assert!(backlog.pop().is_none() && backlog.messages == 0);
    }

    #[test]
    fn only_a_shards_last_report_is_checked_and_no_pong_overtakes_one() {
        let mut backlog = Backlog::default();
        let report = || {
            let (server, drives, sequel) = Default::default();
            from(shard(1), ToManager::Report(Report { server, place: 0, drives, sequel }))
        };
        let pong = || Incoming::Message(shard(1), Message::Pong { sent: 1 });
        [report(), pong(), report(), pong()].into_iter().for_each(|it| backlog.push(it));
        let taken = backlog
            .pop()
            .unwrap()
            .map(|(it, is_followed)| (request_in(&it).is_some(), is_followed));
        assert!(taken.eq([(true, true), (false, true), (true, false), (false, false)]));
    }

    #[test]
    fn a_lanes_whole_report_replaces_those_before_it() {
        let (mut backlog, lane) = (Backlog::default(), LaneId { gateway: GatewayId(1), index: 0 });
        for (number, follows) in [(1, None), (2, Some(1)), (3, None), (4, Some(3))] {
            let report = LaneReport { sequel: Sequel { number, follows }.into(), ..<_>::default() };
            backlog.push(from(Endpoint::Lane(lane), ToManager::LaneReport(report)));
        }
        let numbers = backlog.pop().unwrap().map(|(it, _)| match request_in(&it) {
            Some(ToManager::LaneReport(it)) => it.sequel.number,
            _ => 0,
        });
        assert!(numbers.eq([3, 4]) && backlog.messages == 0);
    }
}
