//! The read lease, which a primary has from its followers, or a lone survivor from the managers.
//!
//! Invariant: it runs from when an order was sent that every awaited drive has acknowledged. A lone survivor's
//! runs from the moment of a question to which most managers answered that the config was
//! still the current one. Any other primary needs a later config, which most managers have acted on. So
//! its epoch began after that moment, even under another etcd.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{ManagerId, Vote};
use holdfast_wire::control::{LeaseRequest, ToManager};

use crate::commit::Sequencer;
use crate::config::LEASE;
use crate::context::Context;

#[derive(Default)]
pub struct Lease {
    asked: Option<Time>,
    /// Used only while the sequencer is read-only.
    pub of_managers: ManagerLease,
}

impl Lease {
    /// Whether no later epoch can have let another gateway in. Renews the lease in good time.
    pub fn holds(&mut self, cx: &mut Context, sequencer: &Sequencer) -> bool {
        let confirmed = match sequencer.is_read_only() {
            true => self.of_managers.confirmed,
            false => sequencer.confirmed(),
        };
        let age = confirmed.map_or(Duration::MAX, |sent| cx.now() - sent);
        let is_asking = self.asked.is_some_and(|at| cx.now() - at < cx.timing().retry());
        if age > LEASE / 2 && !is_asking {
            self.asked = Some(cx.now());
            match sequencer.is_read_only() {
                true => self.of_managers.ask(cx),
                false => sequencer.ask_to_confirm(cx),
            }
        }
        age < LEASE
    }
}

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
    use crate::commit::rig::{EPOCH, Rig};
    use crate::context::fixture::{A, B, C, Fixture, INSTANT, record};

    #[test]
    fn the_lease_is_renewed_after_half_its_time_and_ends_with_the_oldest_echo() {
        let (mut rig, mut lease) = (Rig::new(&[A, B]), Lease::default());
        let sent = rig.it.shared.now.0;
        [A, B].into_iter().for_each(|drive| rig.hear(drive, |ack| ack.echo = Some(sent)));
        let retry = rig.it.shared.timing.retry();
        let mut after = |span| {
            rig.it.pass(span);
            (lease.holds(&mut rig.it.cx(), &rig.sequencer), rig.it.addressed().len())
        };
        assert_eq!([after(LEASE / 2), after(INSTANT)], [(true, 0), (true, 2)]);
        assert_eq!([after(retry - INSTANT), after(INSTANT)], [(true, 0), (true, 2)]);
        assert_eq!(
            [after(LEASE / 2 - retry - 2 * INSTANT), after(INSTANT)],
            [(true, 2), (false, 0)]
        );
    }

    #[test]
    fn a_lone_survivor_has_no_lease_until_managers_grant_one() {
        let (mut it, mut lease) = (Fixture::new(record(&[A, B, C], &[])), Lease::default());
        let sequencer = Sequencer::read_only(it.shared.now, EPOCH, Default::default());
        assert!(!lease.holds(&mut it.cx(), &sequencer));
        let Some(ToManager::AskLease(asked)) = it.shared.post.for_manager.pop() else { panic!() };
        lease.of_managers.handle_grant((ManagerId(0), Vote::one_of(1, 0)), asked.nonce);
        assert!(lease.holds(&mut it.cx(), &sequencer));
    }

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
