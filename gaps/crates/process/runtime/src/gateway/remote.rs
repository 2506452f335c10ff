//! NBD over TCP, up to the moment when a client has chosen its volume.
//!
//! Invariant: a lane gets only clients whose certificate names that volume, or a snapshot's, and until then a client
//! costs no lane anything and learns of no other volume. One whose volume has left is let in, to get errors.

use std::cell::Cell;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use holdfast_block::VolumeId;
use holdfast_gateway::Asked;
use holdfast_map::AttachmentId;
use holdfast_nbd::server::{Event, Export, Exports, Limits, Session};
use holdfast_trust::{Anonymous, Certificate, Distrust, Presented, Role, distrust_in};
use holdfast_wire::notice::{Culprit, Refusal, Refusals};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::Shared;
use super::frontend::{self, ByFullName, Negotiated};
use crate::now;
use crate::tls::{self, Task, TlsStream};

const NEGOTIATION_LIMIT: Duration = Duration::from_secs(30);
/// A client that has died holds up its successor's requests for the blocks that it last wrote.
const UNACKNOWLEDGED_LIMIT_MS: u32 = 30_000;
const LOOK_EVERY: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, PartialEq)]
pub enum NbdAccess {
    Certificates,
    /// Anyone may open any volume.
    Plain,
}

/// What comes to a lane's door.
pub(super) enum Knock {
    Client(Box<Caller>),
    /// For the managers, to whom only lanes are connected.
    Refused(Refusal),
}

pub(super) struct Caller {
    pub volume: VolumeId,
    /// It has been offered a stand-in for that volume.
    pub has_left: bool,
    pub connection: Negotiated,
    pub certificate: Option<Presented>,
}

struct Remote {
    shared: Arc<Shared>,
    access: NbdAccess,
    refusals: Mutex<Refusals>,
}

pub(super) fn offer(
    listener: std::net::TcpListener,
    access: NbdAccess,
    shared: Arc<Shared>,
) -> io::Result<Task> {
    let remote = Arc::new(Remote { shared, access, refusals: Mutex::default() });
    tls::answer(listener, move |stream, from| {
        let remote = remote.clone();
        async move {
            if let Err(error) = remote.greet(stream, from).await {
                tracing::debug!("dropped the NBD client at {from}: {error}");
            }
        }
    })
}

impl Remote {
    async fn greet(&self, stream: TcpStream, from: SocketAddr) -> io::Result<()> {
        stream.set_nodelay(true)?;
        rustix::net::sockopt::set_socket_keepalive(&stream, true)?;
        rustix::net::sockopt::set_tcp_user_timeout(&stream, UNACKNOWLEDGED_LIMIT_MS)?;
        // Until every lane has started, a client would be told that its volume does not exist.
        while !self.shared.directory.is_complete() {
            sleep(LOOK_EVERY).await;
        }
        let caller = match self.access {
            NbdAccess::Plain => timeout(NEGOTIATION_LIMIT, self.greet_anyone(stream)).await,
            NbdAccess::Certificates => {
                timeout(NEGOTIATION_LIMIT, self.greet_in_tls(stream, from)).await
            }
        }??;
        self.knock(self.shared.lane_of(caller.volume), Knock::Client(Box::new(caller)))
    }

    async fn greet_anyone(&self, mut stream: TcpStream) -> io::Result<Caller> {
        let mut session = Session::new(Limits::default());
        let mut visible = Visible { shared: &self.shared, client: None, was_denied: false };
        let volume = visible.negotiate(&mut stream, &mut session).await?;
        let Choice { volume, asked, has_left } = volume.ok_or(io::ErrorKind::UnexpectedEof)?;
        let socket = mio::net::TcpStream::from_std(stream.into_std()?);
        let connection = Negotiated::new(socket, session, asked);
        Ok(Caller { volume, has_left, connection, certificate: None })
    }

    async fn greet_in_tls(&self, mut stream: TcpStream, from: SocketAddr) -> io::Result<Caller> {
        let mut session = Session::requiring_tls(Limits::default());
        let mut visible = Visible { shared: &self.shared, client: None, was_denied: false };
        let prelude = visible.negotiate(&mut stream, &mut session).await;
        if prelude.is_err() || !session.awaits_tls() || session.resume_in_tls().is_err() {
            return Err(self.refuse(from, Culprit::Stranger, "it does not use TLS"));
        }
        let distrust = |why: Distrust| self.refuse(from, why.culprit(), &why.to_string());
        let acceptor = TlsAcceptor::from(self.shared.keyring.trust().answering(Anonymous::Refused));
        let accepted = acceptor.accept(stream).await;
        let mut stream = accepted.map_err(|error| distrust_in(&error).map_or(error, distrust))?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        let presented = Presented::new(&self.shared.keyring.trust(), chain).map_err(distrust)?;
        let client = presented.certificate();
        if !matches!(client.identity.role, Role::NbdClient | Role::Backup | Role::Admin) {
            return Err(distrust(Distrust::Misused(client.identity.clone())));
        }

        visible.client = Some(client);
        let volume = visible.negotiate(&mut stream, &mut session).await;
        if visible.was_denied {
            let who = Culprit::Named(client.identity.to_string());
            self.refuse(from, who, "the volume is not granted to it");
        }
        let Choice { volume, asked, has_left } = volume?.ok_or(io::ErrorKind::UnexpectedEof)?;
        let (socket, tls) = stream.into_inner();
        let socket = TlsStream::new(mio::net::TcpStream::from_std(socket.into_std()?), tls.into());
        let connection = Negotiated::new(socket, session, asked);
        Ok(Caller { volume, has_left, connection, certificate: Some(presented) })
    }

    fn refuse(&self, from: SocketAddr, who: Culprit, why: &str) -> io::Error {
        let mut refusals = self.refusals.lock().expect("a panic ends the process");
        if let Some(refusal) = refusals.note(now(), who, format_args!("NBD to {from}"), why) {
            self.knock(0, Knock::Refused(refusal)).ok();
        }
        io::Error::other(why.to_owned())
    }

    fn knock(&self, lane: usize, knock: Knock) -> io::Result<()> {
        let door = &self.shared.doors[lane];
        door.arrivals.try_send(knock).map_err(|_| io::ErrorKind::ResourceBusy)?;
        door.waker.wake()
    }
}

/// What a client has asked for.
struct Choice {
    volume: VolumeId,
    asked: Asked,
    /// To refuse it would look like a restart, which QEMU waits out.
    has_left: bool,
}

/// The volumes that one client may know of.
struct Visible<'a> {
    shared: &'a Shared,
    client: Option<&'a Certificate>,
    was_denied: bool,
}

impl Visible<'_> {
    /// `None` if the client has given up, or has asked for TLS.
    async fn negotiate(
        &mut self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        session: &mut Session,
    ) -> io::Result<Option<Choice>> {
        loop {
            let event = {
                let asked = Searched(self, Cell::new(false));
                let event = session.poll(&asked);
                self.was_denied |= asked.1.get();
                event.map_err(io::Error::other)?
            };
            if let Some(Event::Opened(export)) = event {
                // A client must not be given a volume that has come since it was told of none.
                let is_departed = frontend::is_departed(&export);
                return Ok(self.choose(&export.name).filter(|it| it.has_left == is_departed));
            }
            let (was_saturated, mut output) = (session.is_saturated(), Vec::new());
            session.write_to(&mut output)?;
            stream.write_all(&output).await?;
            stream.flush().await?;
            if session.awaits_tls() || session.is_finished() {
                return Ok(None);
            }
            if !was_saturated {
                match stream.read(session.input_room()).await? {
                    0 => return Ok(None),
                    bytes => session.received(bytes),
                }
            }
        }
    }

    fn is_granted(&self, id: &VolumeId) -> bool {
        self.client.is_none_or(|it| match it.identity.role {
            Role::Admin => true,
            Role::Backup => {
                self.shared.directory.origin(*id).is_some_and(|of| it.volumes.contains(&of))
            }
            _ => it.volumes.contains(id),
        })
    }

    fn id_of(&self, name: &str) -> Option<VolumeId> {
        self.shared.directory.id_of(name).filter(|id| self.is_granted(id))
    }

    fn choose(&self, export_name: &str) -> Option<Choice> {
        let (name, named) = AttachmentId::split(export_name);
        // No other certificate holds a disk by its id. A snapshot's name, too, can pass to another.
        let certified = self.client.filter(|it| it.identity.role == Role::NbdClient);
        let asked = match (named, certified) {
            (Some(id), _) => Asked::Attachment(id),
            (None, Some(_)) => Asked::Certified,
            (None, None) => Asked::Bare,
        };
        if let Some(volume) = self.id_of(name) {
            return Some(Choice { volume, asked, has_left: false });
        }
        let meant = named.map(|id| vec![id.volume]).or_else(|| Some(certified?.volumes.clone()))?;
        let has_left = |id: &VolumeId| self.is_granted(id) && !self.shared.directory.has(*id);
        Some(Choice { volume: meant.into_iter().find(has_left)?, asked, has_left: true })
    }
}

/// Remembers whether a volume was asked for in vain.
struct Searched<'a>(&'a Visible<'a>, Cell<bool>);

impl Exports for Searched<'_> {
    fn find(&self, name: &str) -> Option<Export> {
        let found = self.0.choose(name).and_then(|choice| match choice.has_left {
            true => Some(frontend::departed(name)),
            false => ByFullName(&self.0.shared.directory).find(name),
        });
        self.1.set(self.1.get() || found.is_none());
        // A rewrite waits until TCP has acknowledged the last answer for its blocks. On the same
        // connection it carries that acknowledgement itself, but on another it could wait 40 ms.
        found.map(|export| Export { multi_conn: export.read_only, ..export })
    }

    fn names(&self) -> Vec<String> {
        let names = self.0.shared.directory.names().into_iter();
        names.filter(|name| self.0.id_of(name).is_some()).collect()
    }
}
