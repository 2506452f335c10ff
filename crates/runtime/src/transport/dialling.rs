//! Making connections, from either end.
//!
//! Invariant: when two endpoints dial each other at once, both keep the same connection and neither
//! reports a link down. No message is sent on a connection until both have chosen it.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::Endpoint;
use holdfast_wire::handshake::Session;
use mio::net::TcpStream;
use mio::{Interest, Token};

use super::opening::Opening;
use super::{Breakage, Connection, State, Timer, Transport, socket};
use crate::now;

/// Beyond this the oldest caller is dropped, so that idle strangers cannot lock peers out.
const MAX_OPENINGS: usize = 2048;
/// A flood of callers must not keep the thread from its connections.
const ACCEPTS_PER_TURN: usize = 32;
const RETRY_ACCEPT_AFTER: Duration = Duration::from_millis(100);

impl Transport {
    pub(super) fn dial(&mut self, peer: Endpoint) {
        let link = self.links.entry(peer).or_default();
        let dial_from = link.dial_from;
        if now() < dial_from {
            link.state = State::Pausing;
            return self.set_timer(dial_from, Timer::Dial(peer));
        }
        let address = link.take_address().expect("nothing is queued without an address");
        match TcpStream::connect(address).and_then(|stream| self.open(stream, address, Some(peer)))
        {
            Ok(token) => self.links.entry(peer).or_default().state = State::Dialling(token),
            Err(error) => self.break_link(peer, error.into()),
        }
    }

    pub(super) fn end_pause(&mut self, peer: Endpoint) {
        if self.links.get(&peer).is_some_and(|link| link.state == State::Pausing) {
            self.dial(peer);
        }
    }

    pub(super) fn accept(&mut self) {
        let mut pause = Duration::ZERO;
        for _ in 0..ACCEPTS_PER_TURN {
            let Some(listener) = &self.listener else { return };
            match listener.accept().and_then(|(stream, from)| self.open(stream, from, None)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
                Err(error) => {
                    self.log.record(now(), "from a new caller", &error.into());
                    pause = RETRY_ACCEPT_AFTER;
                    break;
                }
                Ok(_) if self.openings.len() > MAX_OPENINGS => self.drop_oldest_caller(),
                Ok(_) => {}
            }
        }
        // Callers may still be waiting, and no new event will say so.
        if !self.timers.iter().any(|timer| timer.0.1 == Timer::Accept) {
            self.set_timer(now() + pause, Timer::Accept);
        }
    }

    fn drop_oldest_caller(&mut self) {
        if let Some((&token, _)) = self.openings.iter().find(|(_, other)| other.dialled.is_none()) {
            self.abandon(token, Breakage::TimedOut);
        }
    }

    fn open(
        &mut self,
        mut stream: TcpStream,
        address: SocketAddr,
        dialled: Option<Endpoint>,
    ) -> io::Result<Token> {
        self.last_token.0 += 1;
        let token = self.last_token;
        socket::tune(&stream)?;
        self.registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        let opening = Opening::new(now(), &self.own, stream, address, dialled);
        self.set_timer(opening.deadline(), Timer::GiveUp(token));
        self.openings.insert(token, opening);
        Ok(token)
    }

    pub(super) fn check_deadline(&mut self, now: Time, token: Token) {
        match self.openings.get(&token).map(Opening::deadline) {
            Some(deadline) if deadline <= now => self.abandon(token, Breakage::TimedOut),
            Some(deadline) => self.set_timer(deadline, Timer::GiveUp(token)),
            None => {}
        }
    }

    pub(super) fn continue_opening(&mut self, token: Token) {
        let Some(opening) = self.openings.get_mut(&token) else { return };
        match opening.step(&self.own) {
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
        own != proved && self.openings[&own].greeted().is_some() && self.own.endpoint < peer
    }

    fn establish(&mut self, token: Token, session: Session) {
        let peer = session.peer;
        let mut opening = self.openings.remove(&token).expect("it has just been stepped");
        if opening.welcome().is_err() {
            return;
        }
        if self.links.get(&peer).is_some_and(|link| matches!(link.state, State::Up { .. })) {
            self.break_link(peer, Breakage::Replaced);
        }
        // A rival whose proof arrived later would otherwise look like a restart of the peer.
        self.openings.retain(|_, rival| rival.dialled.or(rival.greeted()) != Some(peer));
        self.links.entry(peer).or_default().state = State::Up { token, since: now() };
        self.connections.insert(token, Connection::new(opening.stream, session));
    }

    fn abandon(&mut self, token: Token, breakage: Breakage) {
        let Some(opening) = self.openings.remove(&token) else { return };
        match (opening.dialled, breakage) {
            (Some(peer), breakage) => self.break_link(peer, breakage),
            (None, Breakage::Closed | Breakage::Io(_)) => {}
            (None, breakage) => {
                self.log.record(now(), format_args!("from {}", opening.address), &breakage);
            }
        }
    }
}
