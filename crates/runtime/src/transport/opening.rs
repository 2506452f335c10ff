//! A connection from its first byte until the peer has proved itself.
//!
//! Invariant: it reads no byte beyond the handshake, and holds at most a greeting for a stranger.

use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::Endpoint;
use holdfast_wire::handshake::{
    Challenge, Credentials, GREETING_BYTES, Greeting, HandshakeError, PROOF_BYTES, REFUSAL,
    Session, Side,
};
use mio::net::TcpStream;

use super::Breakage;

/// Below the kernel's first repeat of a lost SYN, so that a healed network is found sooner.
pub(super) const CONNECT_LIMIT: Duration = Duration::from_millis(500);
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(2);

pub(super) struct Opening {
    pub stream: TcpStream,
    pub address: SocketAddr,
    /// Whom we dialled; `None` if we were dialled.
    pub dialled: Option<Endpoint>,
    began: Time,
    sent: Greeting,
    stage: Stage,
    heard: Vec<u8>,
}

enum Stage {
    Connecting,
    AwaitingGreeting,
    AwaitingProof(Box<Challenge>),
}

impl Opening {
    pub fn new(
        now: Time,
        own: &Credentials,
        stream: TcpStream,
        address: SocketAddr,
        dialled: Option<Endpoint>,
    ) -> Self {
        let sent = Greeting::new(own, dialled.unwrap_or(own.endpoint), rand::random());
        let stage = if dialled.is_some() { Stage::Connecting } else { Stage::AwaitingGreeting };
        Self { stream, address, dialled, began: now, sent, stage, heard: Vec::new() }
    }

    pub fn deadline(&self) -> Time {
        let connecting = matches!(self.stage, Stage::Connecting);
        self.began + if connecting { CONNECT_LIMIT } else { HANDSHAKE_LIMIT }
    }

    /// Who answered our greeting. By then a dialer has sent its proof, and can be accepted.
    pub fn greeted(&self) -> Option<Endpoint> {
        match &self.stage {
            Stage::AwaitingProof(challenge) => Some(challenge.claimed()),
            _ => None,
        }
    }

    /// Goes as far as the socket allows.
    pub fn step(&mut self, own: &Credentials) -> Result<Option<Session>, Breakage> {
        if let Stage::Connecting = self.stage {
            match self.stream.write_all(self.sent.bytes()) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(None),
                written => written?,
            }
            self.stage = Stage::AwaitingGreeting;
        }
        if let Stage::AwaitingGreeting = self.stage {
            let open = self.hear(GREETING_BYTES);
            let Some(heard) = Greeting::parse(&self.heard).transpose() else {
                return open.map(|()| None);
            };
            self.stage = Stage::AwaitingProof(Box::new(self.answer(own, heard)?));
            self.heard.clear();
        }
        self.hear(PROOF_BYTES)?;
        match &self.stage {
            Stage::AwaitingProof(challenge) if self.heard.len() == PROOF_BYTES => {
                let session = challenge.verify(&self.heard);
                if session.is_err() && self.dialled.is_none() {
                    self.stream.write_all(&REFUSAL).ok();
                }
                Ok(Some(session?))
            }
            _ => Ok(None),
        }
    }

    /// The acceptor's proof is also its word that this is the connection to use.
    pub fn welcome(&mut self) -> io::Result<()> {
        match &self.stage {
            Stage::AwaitingProof(challenge) if self.dialled.is_none() => {
                self.stream.write_all(&challenge.proof())
            }
            _ => Ok(()),
        }
    }

    fn answer(
        &mut self,
        own: &Credentials,
        heard: Result<Greeting, HandshakeError>,
    ) -> Result<Challenge, Breakage> {
        if self.dialled.is_some() {
            let challenge = Challenge::new(own, Side::Dialer, &self.sent, &heard?)?;
            self.stream.write_all(&challenge.proof())?;
            return Ok(challenge);
        }
        // Even a caller that is refused gets our greeting, from which it can tell why.
        let written = self.stream.write_all(self.sent.bytes());
        let challenge = Challenge::new(own, Side::Acceptor, &self.sent, &heard?)?;
        Ok(written.map(|()| challenge)?)
    }

    fn hear(&mut self, wanted: usize) -> Result<(), Breakage> {
        let missing = (wanted - self.heard.len()) as u64;
        match (&self.stream).take(missing).read_to_end(&mut self.heard) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(()),
            Err(error) => Err(error.into()),
            Ok(_) if self.heard.len() < wanted => Err(Breakage::Closed),
            Ok(_) => Ok(()),
        }
    }
}
