//! Keeps live connections in step with credentials: revocations, expiry and rotation.
//!
//! Invariant: a connection lasts only while its peer's credential would still be accepted. The
//! signatures that this takes are made and checked a few at a time, so commits do not wait for them.

use std::sync::Arc;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{Endpoint, ManagerId};
use holdfast_trust::{Certificate, Chain, Distrust, Presented, Trust};
use holdfast_wire::handshake::Bindings;
use holdfast_wire::notice::{Machine, Notice, Refusal, Renewal};
use holdfast_wire::{Message, Outgoing};
use mio::Token;

use super::{Breakage, Incoming, State, Timer, Transport};
use crate::now;

/// One connection is reviewed in each, which takes about a tenth of it.
const REVIEW_EVERY: Duration = Duration::from_millis(1);
/// A keyring looks at its file less often than this, so only an attack brings them faster.
const RENEWALS_APART: Duration = Duration::from_millis(100);

pub(super) struct PeerTrust {
    pub presented: Presented,
    bindings: Bindings,
    /// As it was when the peer was last shown our credential.
    shown: Arc<Trust>,
    /// How many revocations the peer has been sent.
    told: usize,
    renewed_at: Time,
    /// What the peer has said of its machine, and what it has been told of ours.
    pub machine: Option<Machine>,
    told_of_machine: Option<Machine>,
}

impl PeerTrust {
    pub fn new(trust: &Arc<Trust>, chain: Chain, bindings: Bindings) -> Result<Self, Distrust> {
        Ok(Self {
            presented: Presented::new(trust, chain)?,
            bindings,
            shown: trust.clone(),
            told: 0,
            renewed_at: Time(0),
            machine: None,
            told_of_machine: None,
        })
    }

    fn renew(&mut self, trust: &Arc<Trust>, renewal: Renewal) -> Result<(), Distrust> {
        if now() - self.renewed_at < RENEWALS_APART {
            return Ok(());
        }
        self.presented.renew(trust, renewal, &self.bindings.receiving)?;
        self.renewed_at = now();
        Ok(())
    }
}

impl Transport {
    /// Of the peers that are connected.
    pub fn certificates(&self) -> impl Iterator<Item = (Endpoint, &Certificate)> {
        self.connections.values().map(|it| (it.peer, &**it.peer_trust.presented.certificate()))
    }

    /// Called in every turn, so it must be cheap.
    pub(super) fn notice_changes(&mut self, now: Time) {
        let changes = self.changes();
        if changes != std::mem::replace(&mut self.changes_seen, changes) {
            self.follow_machine();
            if self.to_review.is_empty() {
                self.set_timer(now, Timer::Review);
            }
            self.to_review = self.connections.keys().copied().collect();
        }
    }

    pub(super) fn review_next(&mut self, now: Time) {
        self.to_review.pop().inspect(|&token| self.review(token));
        if !self.to_review.is_empty() {
            self.set_timer(now + REVIEW_EVERY, Timer::Review);
        }
    }

    pub(super) fn review(&mut self, token: Token) {
        let Some(connection) = self.connections.get_mut(&token) else { return };
        let (trust, peer) = (self.keyring.trust(), connection.peer);
        let peer_trust = &mut connection.peer_trust;
        let before = std::mem::replace(&mut peer_trust.shown, trust.clone());
        if let Err(why) = peer_trust.presented.review(&trust) {
            return self.expel(peer, why);
        }
        let is_renewed = before.own.certificate != trust.own.certificate;
        let renewal =
            is_renewed.then(|| trust.renewal(&peer_trust.bindings.sending).map(Notice::Renewal));
        let is_behind =
            std::mem::replace(&mut peer_trust.told, trust.revoked.len()) < peer_trust.told;
        let revoked = (is_behind && matches!(self.own, Endpoint::Manager(_)))
            .then(|| Notice::Revoked(trust.revoked.iter().copied().collect()));
        let is_news = peer_trust.told_of_machine.replace(self.machine) != Some(self.machine);
        let machine = (is_news && matches!(peer, Endpoint::Manager(_)))
            .then_some(Notice::Machine(self.machine));
        for notice in renewal.flatten().into_iter().chain(revoked).chain(machine) {
            self.send(Outgoing { to: peer, address: None, message: Message::Notice(notice) });
        }
    }

    pub(super) fn expel_expired(&mut self) {
        let connections = self.connections.values();
        let verdicts =
            connections.map(|it| (it.peer, it.peer_trust.presented.certificate().check_expiry()));
        let refused: Vec<_> = verdicts.filter_map(|(peer, it)| Some((peer, it.err()?))).collect();
        refused.into_iter().for_each(|(peer, why)| self.expel(peer, why));
    }

    pub(super) fn handle_notice(&mut self, from: Endpoint, notice: Notice) {
        match (notice, from, self.links.get(&from).map(|link| link.state)) {
            (Notice::Revoked(serials), Endpoint::Manager(_), _) => self.keyring.revoke(serials),
            (Notice::Unspoken(active), Endpoint::Manager(_), _) => {
                self.break_link(from, Breakage::Unspoken(active));
            }
            (Notice::Renewal(renewal), _, Some(State::Up { token, .. })) => {
                let connection = self.connections.get_mut(&token).expect("the link is up");
                if let Err(why) = connection.peer_trust.renew(&self.keyring.trust(), renewal) {
                    self.expel(from, why);
                }
            }
            (Notice::Machine(machine), _, Some(State::Up { token, .. })) => {
                let connection = self.connections.get_mut(&token).expect("the link is up");
                connection.peer_trust.machine = Some(machine);
            }
            (Notice::Refusal(refusal), ..) if matches!(self.own, Endpoint::Manager(_)) => {
                self.refusals.push((from, refusal));
            }
            _ => {}
        }
    }

    fn expel(&mut self, peer: Endpoint, why: Distrust) {
        let noted = self.own_refusals.note(now(), why.culprit(), "to keep a connection", &why);
        self.break_link(peer, Breakage::Distrust(why));
        // Nothing more of what it has said is obeyed.
        self.inbox.retain(|it| !matches!(it, Incoming::Message(from, _) if *from == peer));
        noted.into_iter().for_each(|refusal| self.report(refusal));
    }

    /// Has it put in the managers' audit logs.
    pub fn report(&mut self, refusal: Refusal) {
        if let Endpoint::Manager(_) = self.own {
            return self.refusals.push((self.own, refusal));
        }
        let message = Message::Notice(Notice::Refusal(refusal));
        for to in (0..self.managers.len() as u16).map(ManagerId).map(Endpoint::Manager) {
            self.send(Outgoing { to, address: None, message: message.clone() });
        }
    }
}
