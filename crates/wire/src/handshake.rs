//! How two endpoints prove to each other that they hold the cluster's secret.
//!
//! The dialer greets, the acceptor greets, the dialer sends its proof, the acceptor sends its own.
//!
//! Invariant: proofs and frame keys cover both greetings, and so the version, the cluster, both
//! endpoints and both nonces. Nothing from one connection is of use on another.

use std::fmt;

use hmac::{Hmac, KeyInit, Mac};
use holdfast_block::ClusterId;
use holdfast_map::{Endpoint, GatewayId, LaneId, ManagerId, ServerId, ShardId};
use sha2::Sha256;
use zerocopy::little_endian::{U16, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::PROTOCOL_VERSION;
use crate::frame::FrameKey;

const MAGIC: [u8; 8] = *b"HOLDFAST";
pub const GREETING_BYTES: usize = size_of::<Greeting>();
pub const PROOF_BYTES: usize = 32;
/// Sent in place of a proof, so that the dialer too can say what is wrong.
pub const REFUSAL: [u8; PROOF_BYTES] = [0; PROOF_BYTES];

/// Fresh randomness for one connection.
pub type Nonce = [u8; 32];

/// Who an endpoint is, and its right to say so.
#[derive(Clone)]
pub struct Credentials {
    pub cluster: ClusterId,
    pub secret: [u8; 32],
    pub endpoint: Endpoint,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandshakeError {
    #[error("it does not speak Holdfast's protocol; check the address and port")]
    NotHoldfast,
    #[error(
        "it speaks protocol version {0} and this process speaks {PROTOCOL_VERSION}; upgrade the \
         older one"
    )]
    Version(u16),
    #[error("it belongs to another cluster ({0}); check the address and both cluster files")]
    OtherCluster(ClusterId),
    #[error("the connection was meant for {wanted:?} but reached {reached:?}; check the address")]
    WrongEndpoint { wanted: Endpoint, reached: Endpoint },
    #[error("the credentials differ; give both processes the same cluster file")]
    WrongSecret,
}

#[derive(Clone, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Greeting {
    magic: [u8; 8],
    version: U16,
    cluster: U64,
    from: Name,
    /// The dialer names whom it wants. The acceptor repeats its own name.
    to: Name,
    nonce: Nonce,
}

impl Greeting {
    pub fn new(own: &Credentials, to: Endpoint, nonce: Nonce) -> Self {
        Self {
            magic: MAGIC,
            version: PROTOCOL_VERSION.into(),
            cluster: own.cluster.0.into(),
            from: own.endpoint.into(),
            to: to.into(),
            nonce,
        }
    }

    /// `None` until all of it has arrived. Magic and version are judged as soon as they are there,
    /// since a stranger or another version may never send as many bytes.
    pub fn parse(bytes: &[u8]) -> Result<Option<Self>, HandshakeError> {
        if bytes.iter().zip(MAGIC).any(|(&byte, expected)| byte != expected) {
            return Err(HandshakeError::NotHoldfast);
        }
        match bytes.get(MAGIC.len()..).map(U16::read_from_prefix) {
            Some(Ok((version, _))) if version != PROTOCOL_VERSION => {
                Err(HandshakeError::Version(version.get()))
            }
            _ => Ok(Self::read_from_bytes(bytes).ok()),
        }
    }

    pub fn bytes(&self) -> &[u8] {
        self.as_bytes()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Dialer,
    Acceptor,
}

impl Side {
    fn other(self) -> Self {
        match self {
            Self::Dialer => Self::Acceptor,
            Self::Acceptor => Self::Dialer,
        }
    }
}

/// Greetings have been exchanged, and the peer has yet to prove itself.
pub struct Challenge {
    side: Side,
    claimed: Endpoint,
    transcript: Hmac<Sha256>,
}

/// The peer has proved itself.
pub struct Session {
    pub peer: Endpoint,
    pub sending: FrameKey,
    pub receiving: FrameKey,
}

impl Challenge {
    pub fn new(
        own: &Credentials,
        side: Side,
        sent: &Greeting,
        heard: &Greeting,
    ) -> Result<Self, HandshakeError> {
        if heard.cluster != own.cluster.0 {
            return Err(HandshakeError::OtherCluster(ClusterId(heard.cluster.get())));
        }
        let (dialer, acceptor) = if side == Side::Dialer { (sent, heard) } else { (heard, sent) };
        let (wanted, reached) = (dialer.to.endpoint()?, acceptor.from.endpoint()?);
        if wanted != reached {
            return Err(HandshakeError::WrongEndpoint { wanted, reached });
        }
        let transcript = Hmac::new_from_slice(&own.secret)
            .expect("HMAC takes a key of any length")
            .chain_update(dialer.bytes())
            .chain_update(acceptor.bytes());
        Ok(Self { side, claimed: heard.from.endpoint()?, transcript })
    }

    /// Who the peer says it is.
    pub fn claimed(&self) -> Endpoint {
        self.claimed
    }

    pub fn proof(&self) -> [u8; PROOF_BYTES] {
        self.derive("proof", self.side).finalize().into_bytes().into()
    }

    pub fn verify(&self, proof: &[u8]) -> Result<Session, HandshakeError> {
        let expected = self.derive("proof", self.side.other());
        expected.verify_slice(proof).map_err(|_| HandshakeError::WrongSecret)?;
        let key = |side| FrameKey::new(self.derive("frames", side).finalize().into_bytes().into());
        Ok(Session {
            peer: self.claimed,
            sending: key(self.side),
            receiving: key(self.side.other()),
        })
    }

    fn derive(&self, purpose: &str, side: Side) -> Hmac<Sha256> {
        self.transcript.clone().chain_update([side as u8]).chain_update(purpose)
    }
}

impl fmt::Debug for Session {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Session({:?})", self.peer)
    }
}

/// An endpoint at a fixed width.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Name {
    kind: u8,
    process: U64,
    index: U16,
}

impl From<Endpoint> for Name {
    fn from(endpoint: Endpoint) -> Self {
        let (kind, process, index) = match endpoint {
            Endpoint::Shard(shard) => (b'S', shard.server.0, shard.index),
            Endpoint::Lane(lane) => (b'L', lane.gateway.0, lane.index),
            Endpoint::Manager(manager) => (b'M', 0, manager.0),
        };
        Self { kind, process: process.into(), index: index.into() }
    }
}

impl Name {
    fn endpoint(self) -> Result<Endpoint, HandshakeError> {
        let (process, index) = (self.process.get(), self.index.get());
        match self.kind {
            b'S' => Ok(Endpoint::Shard(ShardId { server: ServerId(process), index })),
            b'L' => Ok(Endpoint::Lane(LaneId { gateway: GatewayId(process), index })),
            b'M' => Ok(Endpoint::Manager(ManagerId(index))),
            _ => Err(HandshakeError::NotHoldfast),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LANE: Endpoint = Endpoint::Lane(LaneId { gateway: GatewayId(5), index: 1 });
    const SHARD: Endpoint = Endpoint::Shard(ShardId { server: ServerId(9), index: 2 });

    fn credentials(endpoint: Endpoint) -> Credentials {
        Credentials { cluster: ClusterId(1), secret: [3; 32], endpoint }
    }

    /// The dialer's and the acceptor's view, when a lane dials the shard and reaches `acceptor`.
    fn greet(acceptor: &Credentials, nonce: u8) -> [Result<Challenge, HandshakeError>; 2] {
        let dialer = credentials(LANE);
        let first = Greeting::new(&dialer, SHARD, [1; 32]);
        let second = Greeting::new(acceptor, acceptor.endpoint, [nonce; 32]);
        [
            Challenge::new(&dialer, Side::Dialer, &first, &second),
            Challenge::new(acceptor, Side::Acceptor, &second, &first),
        ]
    }

    #[test]
    fn both_learn_who_the_other_is() {
        let [dialer, acceptor] = greet(&credentials(SHARD), 2).map(Result::unwrap);
        assert_eq!(acceptor.verify(&dialer.proof()).unwrap().peer, LANE);
        assert_eq!(dialer.verify(&acceptor.proof()).unwrap().peer, SHARD);
    }

    #[test]
    fn forged_reflected_and_replayed_proofs_fail() {
        let [dialer, acceptor] = greet(&credentials(SHARD), 2).map(Result::unwrap);
        let [_, later] = greet(&credentials(SHARD), 4).map(Result::unwrap);
        let impostor = Credentials { secret: [4; 32], ..credentials(SHARD) };
        let [_, impostor] = greet(&impostor, 2).map(Result::unwrap);
        for (verifier, proof) in [
            (&dialer, impostor.proof()),
            (&dialer, dialer.proof()),
            (&later, dialer.proof()),
            (&acceptor, REFUSAL),
        ] {
            assert_eq!(verifier.verify(&proof).unwrap_err(), HandshakeError::WrongSecret);
        }
    }

    #[test]
    fn both_notice_a_wrong_number() {
        for view in greet(&credentials(Endpoint::Manager(ManagerId(0))), 2) {
            assert!(matches!(view, Err(HandshakeError::WrongEndpoint { wanted: SHARD, .. })));
        }
        for view in greet(&Credentials { cluster: ClusterId(2), ..credentials(SHARD) }, 2) {
            assert!(matches!(view, Err(HandshakeError::OtherCluster(_))));
        }
    }

    #[test]
    fn strangers_are_recognised_from_their_first_bytes() {
        assert_eq!(Greeting::parse(b"G").err(), Some(HandshakeError::NotHoldfast));
        assert_eq!(Greeting::parse(b"HOLDFAST\x63\0").err(), Some(HandshakeError::Version(99)));
        assert!(Greeting::parse(b"HOLD").unwrap().is_none());
    }
}
