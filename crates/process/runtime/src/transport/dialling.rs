//! Making connections, from either end.
//!
//! Invariant: when two endpoints dial each other at once, both keep the same connection and neither
//! reports a link down. No message is sent on a connection until both have chosen it.

use std::io;

use holdfast_map::Endpoint;
use holdfast_wire::handshake::Session;
use mio::{Interest, Token};

use super::handshakes::{Outcome, STEP_LIMIT, Secured};
use super::opening::Opening;
use super::{Breakage, State, Timer, Transport};
use crate::now;

/// A crowd of callers must not keep the thread from its connections.
const OUTCOMES_PER_TURN: usize = 4;

impl Transport {
    pub(super) fn dial(&mut self, peer: Endpoint) {
        let token = self.new_token();
        let link = self.links.entry(peer).or_default();
        let dial_from = link.dial_from;
        if now() < dial_from {
            link.state = State::Pausing;
            return self.set_timer(dial_from, Timer::Dial(peer));
        }
        let address = link.take_address().expect("nothing is queued without an address");
        link.state = State::Dialling(token);
        link.dial = Some(self.handshakes.dial(peer, address, token));
    }

    pub(super) fn end_pause(&mut self, peer: Endpoint) {
        if self.links.get(&peer).is_some_and(|link| link.state == State::Pausing) {
            self.dial(peer);
        }
    }

    fn new_token(&mut self) -> Token {
        self.last_token.0 += 1;
        self.last_token
    }

    pub(super) fn take_outcomes(&mut self) {
        for _ in 0..OUTCOMES_PER_TURN {
            match self.handshakes.next() {
                None => return self.has_outcomes = false,
                Some(Outcome::Refused(refusal)) => self.report(refusal),
                Some(Outcome::Answered(called_at, secured)) => {
                    // As in `establish`, for a rival that was still on its way from another thread.
                    let state = self.links.get(&secured.challenge.claimed()).map(|it| it.state);
                    if !matches!(state, Some(State::Up { since, .. }) if since >= called_at) {
                        let token = self.new_token();
                        self.open(token, *secured).ok();
                    }
                }
                Some(Outcome::Dialled(peer, token, secured)) => {
                    if self.links.get(&peer).is_some_and(|it| it.state == State::Dialling(token))
                        && let Err(breakage) = secured.and_then(|it| Ok(self.open(token, *it)?))
                    {
                        self.break_link(peer, breakage);
                    }
                }
            }
        }
    }

    fn open(&mut self, token: Token, secured: Secured) -> io::Result<()> {
        let opening = Opening::new(secured)?;
        let both = Interest::READABLE | Interest::WRITABLE;
        self.watchers.watch(&opening.stream, token, both)?;
        self.set_timer(now() + STEP_LIMIT, Timer::GiveUp(token));
        self.openings.insert(token, opening);
        Ok(())
    }

    pub(super) fn continue_opening(&mut self, token: Token) {
        let Some(opening) = self.openings.get_mut(&token) else { return };
        match opening.step() {
            Ok(Some(session)) if !self.own_dial_wins(token, session.peer) => {
                self.establish(token, session);
            }
            Ok(_) => {}
            Err(breakage) => self.abandon(token, breakage),
        }
    }

    /// A dial whose proof is not yet sent can be dropped unnoticed. Once both proofs are under way,
    /// each end sees the same tie, and the lower endpoint's dial wins. The loser's is left without
    /// an answer until its dialer has taken the other.
    fn own_dial_wins(&self, proved: Token, peer: Endpoint) -> bool {
        let Some(State::Dialling(own)) = self.links.get(&peer).map(|link| link.state) else {
            return false;
        };
        own != proved && self.openings.contains_key(&own) && self.own < peer
    }

    fn establish(&mut self, token: Token, session: Session) {
        let Session { peer, terms, .. } = session;
        let opening = self.openings.remove(&token).expect("it has just been stepped");
        let Ok(connection) = opening.welcome(self.own, session) else { return };
        if self.links.get(&peer).is_some_and(|link| matches!(link.state, State::Up { .. })) {
            self.break_link(peer, Breakage::Replaced);
        }
        // A rival whose proof arrived later would otherwise look like a restart of the peer.
        self.openings.retain(|_, rival| rival.peer() != peer);
        let link = self.links.entry(peer).or_default();
        (link.state, link.dial) = (State::Up { token, since: now() }, None);
        self.connections.insert(token, connection);
        if let Err(error) = link.outbox.speak(terms.release) {
            return self.break_link(peer, error.into());
        }
        if let Endpoint::Manager(_) = self.own {
            self.builds.insert(peer, terms.peer_build);
        }
        if let Endpoint::Lane(lane) = peer {
            self.count_lane(lane);
        }
        self.review(token);
    }

    pub(super) fn abandon(&mut self, token: Token, breakage: Breakage) {
        if let Some(opening) = self.openings.remove(&token).filter(Opening::is_ours) {
            self.break_link(opening.peer(), breakage);
        }
    }
}
