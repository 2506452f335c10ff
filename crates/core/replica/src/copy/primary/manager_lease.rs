//! The read lease of a primary that has no follower to confirm it.
//!
//! Invariant: it runs from the moment of a question to which most managers answered that the config was
//! still the current one. Any other primary needs a later config, which most managers have acted on. So
//! its epoch began after that moment, even under another etcd.

use std::collections::BTreeMap;

use holdfast_block::Time;
use holdfast_map::{ManagerId, Vote};
use holdfast_wire::control::{LeaseRequest, ToManager};

use crate::config::LEASE;
use crate::context::Context;

#[derive(Default)]
pub struct ManagerLease {
    pub confirmed: Option<Time>,
    asking: Option<Question>,
}

struct Question {
    nonce: u64,
    /// When it was first asked.
    since: Time,
    granted_by: BTreeMap<ManagerId, Vote>,
}

impl ManagerLease {
    pub fn ask(&mut self, cx: &mut Context) {
        self.asking.take_if(|it| cx.now() - it.since >= LEASE);
        let &mut Question { nonce, .. } = self.asking.get_or_insert_with(|| Question {
            nonce: cx.shared.nonce(),
            since: cx.now(),
            granted_by: BTreeMap::new(),
        });
        let (author, group, config) = (cx.author(), cx.group(), cx.route.record.config);
        let request = LeaseRequest { author, group, config, nonce };
        cx.shared.post.for_manager.push(ToManager::AskLease(request));
    }

    pub fn handle_grant(&mut self, (from, vote): (ManagerId, Vote), nonce: u64) {
        let Some(question) = self.asking.as_mut().filter(|it| it.nonce == nonce) else { return };
        question.granted_by.insert(from, vote);
        if Vote::are_most(question.granted_by.values().copied()) {
            self.confirmed = self.asking.take().map(|it| it.since);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::fixture::{A, B, C, Fixture, record};

    #[test]
    fn a_lease_needs_most_managers_to_answer_one_question() {
        let (mut it, mut lease) = (Fixture::new(record(&[A, B, C], &[])), ManagerLease::default());
        let ask = |it: &mut Fixture, lease: &mut ManagerLease| {
            lease.ask(&mut it.cx());
            let Some(ToManager::AskLease(request)) = it.shared.post.for_manager.pop() else {
                panic!()
            };
            request.nonce
        };
        let first = ask(&mut it, &mut lease);
        lease.handle_grant((ManagerId(0), Vote::one_of(3, 0)), first);
        it.shared.now = it.shared.now + LEASE;
        let second = ask(&mut it, &mut lease);
        for (manager, nonce) in [(2, first), (1, second), (1, second)] {
            lease.handle_grant((ManagerId(manager), Vote::one_of(3, 0)), nonce);
            assert_eq!(lease.confirmed, None);
        }
        lease.handle_grant((ManagerId(2), Vote::one_of(3, 0)), second);
        assert_eq!(lease.confirmed, Some(it.shared.now));
    }
}
