//! How two endpoints say who they are, and tie that to the TLS session in which they prove it.
//!
//! The dialer greets, the acceptor greets, TLS shakes hands, the dialer sends its proof, the
//! acceptor sends its own.
//!
//! Invariant: proofs and frame keys cover the TLS session and both greetings, and so the version,
//! the cluster, both endpoints and the wish for encryption. Nothing from one connection is of use
//! on another.

use std::fmt;

use hmac::{Hmac, KeyInit, Mac};
use holdfast_block::ClusterId;
use holdfast_map::{Endpoint, GatewayId, LaneId, ManagerId, ServerId, ShardId};
use sha2::Sha256;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::frame::FrameKey;
use crate::{Build, Release, release_of, version_of};

const MAGIC: [u8; 8] = *b"HOLDFAST";
pub const GREETING_BYTES: usize = size_of::<Greeting>();
pub const PROOF_BYTES: usize = 32;

/// Who an endpoint says it is.
#[derive(Clone, Copy)]
pub struct Member {
    pub cluster: ClusterId,
    pub endpoint: Endpoint,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandshakeError {
    #[error("it does not speak Holdfast's protocol; check the address and port")]
    NotHoldfast,
    #[error(
        "it runs {} (protocol version {}), and shares no release with this process. A build speaks its \
         own release and the one before, but never release 1; upgrade the older one", release_of(*.0), .0
    )]
    Version(u16),
    #[error("it belongs to another cluster ({0}); check the address and both cluster files")]
    OtherCluster(ClusterId),
    #[error("the connection was meant for {wanted:?} but reached {reached:?}; check the address")]
    WrongEndpoint { wanted: Endpoint, reached: Endpoint },
    #[error("the greetings were altered on the way; check the network")]
    Altered,
}

/// Every release from 2 on has this layout, since it is read before any is agreed.
#[derive(Clone, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Greeting {
    magic: [u8; 8],
    /// The newest that the sender speaks.
    version: U16,
    cluster: U64,
    from: Name,
    /// The dialer names whom it wants. The acceptor repeats its own name.
    to: Name,
    wants_encryption: u8,
    commit: U32,
}

impl Greeting {
    pub fn new(own: Member, to: Endpoint, wants_encryption: bool) -> Self {
        Self {
            magic: MAGIC,
            version: version_of(Release::LATEST).into(),
            commit: 0.into(),
            cluster: own.cluster.0.into(),
            from: own.endpoint.into(),
            to: to.into(),
            wants_encryption: wants_encryption.into(),
        }
    }

    pub fn of_build(self, build: Build) -> Self {
        Self { version: version_of(build.release).into(), commit: build.commit.into(), ..self }
    }

    fn build(&self) -> Build {
        Build { release: release_of(self.version.get()), commit: self.commit.get() }
    }

    /// `None` until all of it has arrived. Magic and version are judged as soon as they are there,
    /// since a stranger or another version may never send as many bytes.
    pub fn parse(bytes: &[u8]) -> Result<Option<Self>, HandshakeError> {
        if bytes.iter().zip(MAGIC).any(|(&byte, expected)| byte != expected) {
            return Err(HandshakeError::NotHoldfast);
        }
        match bytes.get(MAGIC.len()..).map(U16::read_from_prefix) {
            Some(Ok((version, _)))
                if Release::LATEST.agreed_with(release_of(version.get())).is_none() =>
            {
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

/// Both greetings, which agree on the cluster and on who was wanted.
pub struct Greetings {
    side: Side,
    claimed: Endpoint,
    terms: Terms,
    dialer: Greeting,
    acceptor: Greeting,
}

#[derive(Clone, Copy)]
pub struct Terms {
    /// What the connection speaks, in both directions.
    pub release: Release,
    pub peer_build: Build,
}

/// Secrets of one connection, for each side to sign when it has a new credential.
#[derive(Clone, Copy)]
pub struct Bindings {
    pub sending: [u8; 32],
    pub receiving: [u8; 32],
}

/// TLS is through, and the peer has yet to prove that it saw the same greetings.
pub struct Challenge {
    side: Side,
    claimed: Endpoint,
    terms: Terms,
    transcript: Hmac<Sha256>,
}

/// The peer has proved itself.
pub struct Session {
    pub peer: Endpoint,
    pub terms: Terms,
    pub sending: FrameKey,
    pub receiving: FrameKey,
}

impl Greetings {
    pub fn new(side: Side, sent: Greeting, heard: Greeting) -> Result<Self, HandshakeError> {
        if heard.cluster != sent.cluster {
            return Err(HandshakeError::OtherCluster(ClusterId(heard.cluster.get())));
        }
        let peer_build = heard.build();
        let release = sent.build().release.agreed_with(peer_build.release);
        let release = release.ok_or(HandshakeError::Version(heard.version.get()))?;
        let claimed = heard.from.endpoint()?;
        let (dialer, acceptor) = if side == Side::Dialer { (sent, heard) } else { (heard, sent) };
        let (wanted, reached) = (dialer.to.endpoint()?, acceptor.from.endpoint()?);
        if wanted != reached {
            return Err(HandshakeError::WrongEndpoint { wanted, reached });
        }
        Ok(Self { side, claimed, terms: Terms { release, peer_build }, dialer, acceptor })
    }

    /// Either end can insist.
    pub fn want_encryption(&self) -> bool {
        self.dialer.wants_encryption | self.acceptor.wants_encryption != 0
    }

    /// `secret` is exported from the TLS session.
    pub fn challenge(&self, secret: &[u8; 32]) -> Challenge {
        let transcript = Hmac::new_from_slice(secret)
            .expect("HMAC takes a key of any length")
            .chain_update(self.dialer.bytes())
            .chain_update(self.acceptor.bytes());
        Challenge { side: self.side, claimed: self.claimed, terms: self.terms, transcript }
    }
}

impl Challenge {
    pub fn side(&self) -> Side {
        self.side
    }

    pub fn bindings(&self) -> Bindings {
        let binding = |side| self.derive("renewal", side).finalize().into_bytes().into();
        Bindings { sending: binding(self.side), receiving: binding(self.side.other()) }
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
        expected.verify_slice(proof).map_err(|_| HandshakeError::Altered)?;
        let key = |side| {
            FrameKey::new(
                self.terms.release,
                self.derive("frames", side).finalize().into_bytes().into(),
            )
        };
        Ok(Session {
            peer: self.claimed,
            terms: self.terms,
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

    fn member(endpoint: Endpoint) -> Member {
        Member { cluster: ClusterId(1), endpoint }
    }

    /// The dialer's and the acceptor's view, when a lane dials the shard and reaches `acceptor`.
    fn greet(
        acceptor: Member,
        encrypts: bool,
        secret: u8,
    ) -> [Result<Challenge, HandshakeError>; 2] {
        let first = Greeting::new(member(LANE), SHARD, false);
        let second = Greeting::new(acceptor, acceptor.endpoint, encrypts);
        [(Side::Dialer, first.clone(), second.clone()), (Side::Acceptor, second, first)].map(
            |(side, sent, heard)| Ok(Greetings::new(side, sent, heard)?.challenge(&[secret; 32])),
        )
    }

    #[test]
    fn both_learn_who_the_other_is() {
        let [dialer, acceptor] = greet(member(SHARD), true, 2).map(Result::unwrap);
        assert_eq!(acceptor.verify(&dialer.proof()).unwrap().peer, LANE);
        assert_eq!(dialer.verify(&acceptor.proof()).unwrap().peer, SHARD);
    }

    #[test]
    fn reflected_replayed_and_downgraded_proofs_fail() {
        let [dialer, acceptor] = greet(member(SHARD), true, 2).map(Result::unwrap);
        let [_, later] = greet(member(SHARD), true, 4).map(Result::unwrap);
        let [deceived, _] = greet(member(SHARD), false, 2).map(Result::unwrap);
        for (verifier, prover) in [(&dialer, &dialer), (&later, &dialer), (&acceptor, &deceived)] {
            assert_eq!(verifier.verify(&prover.proof()).unwrap_err(), HandshakeError::Altered);
        }
    }

    #[test]
    fn neighbouring_releases_speak_the_older_and_no_others_speak() {
        let build = |it: u8| Build { release: Release::numbered(it), commit: it.into() };
        let cases = [(4, 4, Some(4)), (4, 3, Some(3)), (4, 5, Some(4)), (4, 6, None), (4, 2, None)];
        for (dialer, acceptor, agreed) in cases {
            let first = Greeting::new(member(LANE), SHARD, false).of_build(build(dialer));
            let second = Greeting::new(member(SHARD), SHARD, false).of_build(build(acceptor));
            assert_eq!(Greeting::parse(second.bytes()).is_ok(), agreed.is_some());
            let views = [
                (Greetings::new(Side::Dialer, first.clone(), second.clone()), acceptor),
                (Greetings::new(Side::Acceptor, second, first), dialer),
            ];
            for (view, peer) in views {
                let terms = view.ok().map(|it| (it.terms.release.number(), it.terms.peer_build));
                assert_eq!(terms, agreed.map(|it| (it, build(peer))));
            }
        }
    }

    #[test]
    fn both_notice_a_wrong_number() {
        for view in greet(member(Endpoint::Manager(ManagerId(0))), true, 2) {
            assert!(matches!(view, Err(HandshakeError::WrongEndpoint { wanted: SHARD, .. })));
        }
        for view in greet(Member { cluster: ClusterId(2), ..member(SHARD) }, true, 2) {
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
