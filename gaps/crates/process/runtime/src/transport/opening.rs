//! A connection's last step, in which both ends commit themselves to it.
//!
//! Invariant: it reads no byte beyond the peer's proof.

use std::io::{self, Read, Write};

use holdfast_map::Endpoint;
use holdfast_wire::handshake::{Challenge, PROOF_BYTES, Session, Side};
use mio::net::TcpStream;

use super::handshakes::Secured;
use super::peer_trust::PeerTrust;
use super::{Breakage, Connection};

pub(super) struct Opening {
    pub stream: TcpStream,
    tls: Option<rustls::Connection>,
    challenge: Challenge,
    peer_trust: PeerTrust,
    heard: Vec<u8>,
}

impl Opening {
    /// A dialer sends its proof at once, and from then on can be accepted.
    pub fn new(Secured { stream, tls, challenge, peer_trust }: Secured) -> io::Result<Self> {
        let mut stream = TcpStream::from_std(stream);
        if challenge.side() == Side::Dialer {
            stream.write_all(&challenge.proof())?;
        }
        Ok(Self { stream, tls, challenge, peer_trust, heard: Vec::new() })
    }

    pub fn peer(&self) -> Endpoint {
        self.challenge.claimed()
    }

    pub fn is_ours(&self) -> bool {
        self.challenge.side() == Side::Dialer
    }

    /// `None` until the peer's proof has come.
    pub fn step(&mut self) -> Result<Option<Session>, Breakage> {
        let missing = (PROOF_BYTES - self.heard.len()) as u64;
        match (&self.stream).take(missing).read_to_end(&mut self.heard) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
            Err(error) => Err(error.into()),
            Ok(_) if self.heard.len() < PROOF_BYTES => Err(Breakage::Closed),
            Ok(_) => Ok(Some(self.challenge.verify(&self.heard)?)),
        }
    }

    /// The acceptor's proof is also its word that this is the connection to use.
    pub fn welcome(mut self, own: Endpoint, session: Session) -> io::Result<Connection> {
        if !self.is_ours() {
            self.stream.write_all(&self.challenge.proof())?;
        }
        Ok(Connection::new(own, self.stream, self.tls, session, self.peer_trust))
    }
}
