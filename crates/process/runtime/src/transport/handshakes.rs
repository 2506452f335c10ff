//! A connection's first steps, on threads of their own: dialling or answering, the greetings, TLS.
//!
//! Invariant: the event loop gets only connections whose peer has a credential for the endpoint
//! that it claims. Each side waits for the other's last byte here, so none beyond it is read.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::Endpoint;
use holdfast_trust::{Anonymous, Distrust, Keyring, Role};
use holdfast_wire::handshake::{Challenge, GREETING_BYTES, Greeting, Greetings, Member, Side};
use holdfast_wire::notice::{Refusal, Refusals};
use mio::{Interest, Token};
use rustix::event::{EventfdFlags, eventfd};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::breakage::{Breakage, BreakageLog};
use super::loan::Watchers;
use super::peer_trust::PeerTrust;
use super::socket;
use crate::now;
use crate::tls::{self, DIALLING, Encryption, Task};

/// Below the kernel's first repeat of a lost SYN, so that a healed network is found sooner.
const CONNECT_LIMIT: Duration = Duration::from_millis(500);
/// For the greetings, for TLS and for the proofs, each.
pub(super) const STEP_LIMIT: Duration = Duration::from_secs(2);
const MOST_WAITING: usize = 256;
const EXPORTER_LABEL: &[u8] = b"EXPORTER-Holdfast-connection";

pub(super) enum Outcome {
    Dialled(Endpoint, Token, Result<Box<Secured>, Breakage>),
    /// With a time at which the caller cannot yet have sent its proof.
    Answered(Time, Box<Secured>),
    Refused(Refusal),
}

pub(super) struct Secured {
    pub stream: std::net::TcpStream,
    /// If the messages are to be encrypted.
    pub tls: Option<rustls::Connection>,
    pub challenge: Challenge,
    pub peer_trust: PeerTrust,
}

pub(super) struct Handshakes {
    shared: Arc<Shared>,
    outcomes: mpsc::Receiver<Outcome>,
    _answering: Option<Task>,
}

struct Shared {
    own: Member,
    keyring: Arc<Keyring>,
    encryption: Encryption,
    outcomes: mpsc::Sender<Outcome>,
    bell: OwnedFd,
    logs: Mutex<(BreakageLog, Refusals)>,
}

impl Handshakes {
    /// `token` gets an event whenever there is an outcome.
    pub fn start(
        (own, keyring, encryption): (Member, Arc<Keyring>, Encryption),
        listener: Option<std::net::TcpListener>,
        watchers: &Watchers,
        token: Token,
    ) -> io::Result<Self> {
        // Started by the first dial, its threads would be confined to that worker's core.
        LazyLock::force(&DIALLING);
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        watchers.watch(&bell, token, Interest::READABLE)?;
        let (sender, outcomes) = mpsc::channel(MOST_WAITING);
        let logs = Mutex::default();
        let shared = Arc::new(Shared { own, keyring, encryption, outcomes: sender, bell, logs });
        let answerer = shared.clone();
        let greet = move |stream, from| answerer.clone().answer(stream, from);
        let _answering = listener.map(|listener| tls::answer(listener, greet)).transpose()?;
        Ok(Self { shared, outcomes, _answering })
    }

    pub fn dial(&self, peer: Endpoint, address: SocketAddr, token: Token) -> Task {
        let shared = self.shared.clone();
        Task::spawn(&DIALLING, async move {
            let secured = shared.dial(peer, address).await;
            shared.tell(Outcome::Dialled(peer, token, secured)).await;
        })
    }

    pub fn next(&mut self) -> Option<Outcome> {
        self.outcomes.try_recv().ok()
    }
}

impl Shared {
    async fn tell(&self, outcome: Outcome) {
        if self.outcomes.send(outcome).await.is_ok() {
            rustix::io::write(&self.bell, &1u64.to_ne_bytes()).ok();
        }
    }

    fn greeting(&self, to: Endpoint, address: SocketAddr) -> Greeting {
        Greeting::new(self.own, to, self.encryption.is_wanted_with(address))
            .of_build(crate::own_build())
    }

    async fn dial(&self, peer: Endpoint, address: SocketAddr) -> Result<Box<Secured>, Breakage> {
        let mut stream = timeout(CONNECT_LIMIT, socket::connect(address)).await??;
        socket::tune(&stream)?;
        let sent = self.greeting(peer, address);
        stream.write_all(sent.bytes()).await?;
        let heard = timeout(STEP_LIMIT, hear(&mut stream)).await??;
        let greetings = Greetings::new(Side::Dialer, sent, heard)?;

        let trust = self.keyring.trust();
        let role = if matches!(peer, Endpoint::Manager(_)) { Role::Manager } else { Role::Server };
        let secure = async {
            let connector = TlsConnector::from(trust.dialling(role));
            let mut stream = connector.connect(address.ip().into(), stream).await?;
            // A client's handshake ends before it has been judged.
            stream.read_u8().await.map(|_| stream.into_inner())
        };
        let (stream, tls) = timeout(STEP_LIMIT, secure).await??;
        secured(stream, tls.into(), &greetings, &trust)
    }

    async fn answer(self: Arc<Self>, stream: TcpStream, from: SocketAddr) {
        let called_at = now();
        let outcome = match self.greet(stream, from).await {
            Ok(secured) => Some(Outcome::Answered(called_at, secured)),
            Err(Breakage::Closed | Breakage::Io(_)) => None,
            Err(breakage) => {
                let (log, refusals) = &mut *self.logs.lock().expect("no panic under this lock");
                if let Breakage::Distrust(why) = breakage {
                    let what = format_args!("a connection from {from}");
                    refusals.note(now(), why.culprit(), what, why).map(Outcome::Refused)
                } else {
                    log.record(now(), format_args!("from {from}"), &breakage);
                    None
                }
            }
        };
        if let Some(outcome) = outcome {
            self.tell(outcome).await;
        }
    }

    async fn greet(
        &self,
        mut stream: TcpStream,
        from: SocketAddr,
    ) -> Result<Box<Secured>, Breakage> {
        socket::tune(&stream)?;
        let (sent, heard) =
            (self.greeting(self.own.endpoint, from), timeout(STEP_LIMIT, hear(&mut stream)).await?);
        // Even a caller that is refused gets our greeting, from which it can tell why.
        let written = stream.write_all(sent.bytes()).await;
        let greetings = Greetings::new(Side::Acceptor, sent, heard?)?;
        written?;

        let trust = self.keyring.trust();
        let secure = async {
            let acceptor = TlsAcceptor::from(trust.answering(Anonymous::Refused));
            let mut stream = acceptor.accept(stream).await?;
            stream.write_u8(1).await?;
            stream.flush().await.map(|()| stream.into_inner())
        };
        let (stream, tls) = timeout(STEP_LIMIT, secure).await??;
        secured(stream, tls.into(), &greetings, &trust)
    }
}

async fn hear(stream: &mut TcpStream) -> Result<Greeting, Breakage> {
    let (mut bytes, mut length) = ([0; GREETING_BYTES], 0);
    loop {
        match stream.read(&mut bytes[length..]).await? {
            0 => return Err(Breakage::Closed),
            more => length += more,
        }
        if let Some(greeting) = Greeting::parse(&bytes[..length])? {
            return Ok(greeting);
        }
    }
}

fn secured(
    stream: TcpStream,
    tls: rustls::Connection,
    greetings: &Greetings,
    trust: &Arc<holdfast_trust::Trust>,
) -> Result<Box<Secured>, Breakage> {
    let secret = tls.export_keying_material([0; 32], EXPORTER_LABEL, None);
    let challenge = greetings.challenge(&secret.map_err(io::Error::other)?);
    let chain = tls.peer_certificates().unwrap_or_default().to_vec();
    let peer_trust = PeerTrust::new(trust, chain, challenge.bindings())?;
    let identity = &peer_trust.presented.certificate().identity;
    if !identity.speaks_for(challenge.claimed()) {
        return Err(Distrust::Misused(identity.clone()).into());
    }
    let tls = greetings.want_encryption().then_some(tls);
    Ok(Box::new(Secured { stream: stream.into_std()?, tls, challenge, peer_trust }))
}
