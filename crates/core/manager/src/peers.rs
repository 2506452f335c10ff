//! What the other managers and etcd's members have lately answered. It is lost with the process.
//!
//! Invariant: bad news stands until better comes, but a peer counts as ready only on a recent answer.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::Time;

use crate::api::{EtcdDatabase, Peer, PeerCondition, PeerState, PeerStatus};

/// Longer than one question can take, together with the pause before it.
const ANSWER_LIFE: Duration = Duration::from_secs(5);
/// Longer than the pause between questions while a call is waiting.
const BRIEFLY: Duration = Duration::from_millis(600);

#[derive(Clone, Default)]
pub struct Peers {
    /// This manager's own position in the cluster file.
    own: Option<usize>,
    addresses: BTreeMap<Peer, String>,
    /// Each with the time at which it was asked for.
    answers: BTreeMap<Peer, (Time, PeerState)>,
}

impl Peers {
    pub fn new(own: usize, addresses: BTreeMap<Peer, String>) -> Self {
        Self { own: Some(own), addresses, answers: BTreeMap::new() }
    }

    pub fn hear(&mut self, peer: Peer, asked: Time, state: PeerState) {
        self.answers.insert(peer, (asked, state));
    }

    pub fn is_own(&self, peer: Peer) -> bool {
        self.own.map(Peer::Manager) == Some(peer)
    }

    /// With `since`, a peer is ready only if it was asked after that.
    pub fn list(&self, now: Time, since: Option<Time>) -> impl Iterator<Item = (Peer, PeerStatus)> {
        let is_recent = move |asked: Time| now - asked < ANSWER_LIFE && Some(asked) >= since;
        self.addresses.iter().map(move |(&peer, address)| {
            let answer = (self.answers.get(&peer))
                .filter(|(asked, it)| it.condition != PeerCondition::Ready || is_recent(*asked));
            let (Peer::Manager(index) | Peer::EtcdMember(index)) = peer;
            let state = answer.map(|(_, state)| state.clone()).unwrap_or_default();
            (peer, PeerStatus { index, address: address.clone(), state })
        })
    }

    /// Whether it is worth waiting for answers to questions that were sent after `since`. One that
    /// was not ready is waited for only briefly, since it may be frozen.
    pub fn are_awaited(&self, now: Time, since: Time) -> bool {
        let is_awaited = |peer| {
            self.answers.get(peer).is_none_or(|(asked, it)| {
                *asked < since && (it.condition == PeerCondition::Ready || now - since < BRIEFLY)
            })
        };
        self.addresses.keys().filter(|&&peer| !self.is_own(peer)).any(is_awaited)
    }

    pub fn databases(&self) -> impl Iterator<Item = EtcdDatabase> {
        self.answers.values().filter_map(|(_, state)| state.database)
    }
}
