//! Gathers the proposals of a large failover, so that they share transactions.
//!
//! They come from hundreds of servers, a few at a time. A transaction costs etcd and the managers about
//! as much as twenty of its swaps, so taking each few as they came would waste most of the time.
//!
//! Invariant: a proposal waits here only in proportion to the number that came just before it, so a
//! lone one, or those of one server's death, hardly wait at all.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{Proposal, ShardId};
use holdfast_wire::control::Author;

const PAUSE_PER_PROPOSAL: Duration = Duration::from_micros(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(20);
/// This long without a proposal ends a burst.
const LULL: Duration = Duration::from_millis(50);
/// They fill a transaction, so waiting would gain nothing.
const ENOUGH: usize = 100;

#[derive(Default)]
pub struct Proposals {
    waiting: Vec<(ShardId, Author, Proposal)>,
    /// How many the present burst has had before those.
    burst: u32,
    taken_at: Time,
}

impl Proposals {
    pub fn push(&mut self, from: ShardId, author: Author, proposal: Proposal) {
        self.waiting.push((from, author, proposal));
    }

    pub fn wake_at(&self) -> Option<Time> {
        let pause = (PAUSE_PER_PROPOSAL * self.burst).min(LONGEST_PAUSE);
        (!self.waiting.is_empty()).then_some(self.taken_at + pause)
    }

    pub fn take_due(&mut self, now: Time) -> Vec<(ShardId, Author, Proposal)> {
        if self.wake_at().is_none_or(|due| now < due) && self.waiting.len() < ENOUGH {
            return Vec::new();
        }
        let before = if now - self.taken_at < LULL { self.burst } else { 0 };
        (self.burst, self.taken_at) = (before.saturating_add(self.waiting.len() as u32), now);
        std::mem::take(&mut self.waiting)
    }
}

#[cfg(test)]
mod tests {
    use holdfast_block::{DriveId, GroupId};
    use holdfast_map::ServerId;

    use super::*;

    /// Two come in each millisecond. Gives the number of batches, and the longest between two.
    fn batches(proposals: &mut Proposals, from_ms: u64, count: u64) -> (usize, u64) {
        let (counted, witnesses) = Default::default();
        let (group, primary) = (GroupId(0), DriveId(1));
        let proposal =
            Proposal { group, config: 1, primary, counted, witnesses, close_vote: false };
        let author = Author { drive: primary, starts: 1 };
        let is_taken = |&ms: &u64| {
            (0..2).for_each(|_| {
                proposals.push(ShardId { server: ServerId(1), index: 0 }, author, proposal.clone())
            });
            !proposals.take_due(Time(0) + Duration::from_millis(ms)).is_empty()
        };
        let taken: Vec<_> = (from_ms..from_ms + count / 2).filter(is_taken).collect();
        (taken.len(), taken.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap())
    }

    #[test]
    fn a_racks_proposals_share_transactions_and_a_servers_hardly_wait() {
        let proposals = &mut Proposals::default();
        let (count, longest_ms) = batches(proposals, 1000, 2560);
        assert!(count < 160 && longest_ms == 20, "{count} batches, {longest_ms} ms apart");
        assert_eq!(batches(proposals, 3000, 128).1, 4, "a third of a server's 384 groups");
    }
}
