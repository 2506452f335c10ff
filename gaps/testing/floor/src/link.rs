//! Messages over TLS on the loopback. Invariant: a turn makes at most one write to each connection.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use holdfast_runtime::TlsStream;
use holdfast_trust::PROVIDER;
use mio::{Events, Interest, Poll, Registry, Token};
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection};

const HEADER_BYTES: usize = 13;
const LANDING_BYTES: usize = 256 << 10;
/// Links take the tokens below this one.
pub const FIRST_FREE_TOKEN: usize = crate::SERVERS;

#[derive(Clone, Copy)]
pub enum Kind {
    Write,
    /// A write, passed on to a follower.
    Copy,
    Read,
    /// A question, for a flush that has nothing to save.
    Check,
    /// The answer to any of those.
    Done,
}

pub struct Message {
    pub kind: Kind,
    /// The gateway's name for the request.
    pub tag: u32,
    pub read_bytes: u32,
    pub data: Bytes,
}

impl Message {
    pub fn done(tag: u32, data: Bytes) -> Self {
        Self { kind: Kind::Done, tag, read_bytes: 0, data }
    }

    fn take(input: &mut BytesMut) -> Option<Self> {
        let mut header = input.get(..HEADER_BYTES)?;
        let kind = [Kind::Write, Kind::Copy, Kind::Read, Kind::Check, Kind::Done]
            [usize::from(header.get_u8())];
        let (tag, read_bytes, length) = (header.get_u32(), header.get_u32(), header.get_u32());
        let end = HEADER_BYTES + length as usize;
        let data =
            (input.len() >= end).then(|| input.split_to(end).freeze())?.slice(HEADER_BYTES..);
        Some(Self { kind, tag, read_bytes, data })
    }
}

pub struct Authority {
    dialling: Arc<ClientConfig>,
    answering: Arc<ServerConfig>,
}

impl Authority {
    pub fn new() -> anyhow::Result<Self> {
        let own = rcgen::generate_simple_self_signed(["floor".to_owned()])?;
        let mut roots = RootCertStore::empty();
        roots.add(own.cert.der().clone())?;
        let dialling = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let key = own.signing_key.serialize_der().try_into().map_err(anyhow::Error::msg)?;
        let answering = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth();
        let answering = answering.with_single_cert(vec![own.cert.into()], key)?;
        Ok(Self { dialling: dialling.into(), answering: answering.into() })
    }

    /// Both ends of a new connection.
    pub fn connect(&self) -> anyhow::Result<(TlsStream, TlsStream)> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let (near, far) = (TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0);
        let answering = ServerConnection::new(self.answering.clone())?;
        let far = thread::spawn(|| shake_hands(far, answering.into()));
        let dialling = ClientConnection::new(self.dialling.clone(), "floor".try_into()?)?;
        Ok((shake_hands(near, dialling.into())?, far.join().ok().context("a handshake panicked")??))
    }
}

fn shake_hands(mut socket: TcpStream, mut tls: rustls::Connection) -> io::Result<TlsStream> {
    socket.set_nodelay(true)?;
    tls.complete_io(&mut socket)?;
    socket.set_nonblocking(true)?;
    Ok(TlsStream::new(mio::net::TcpStream::from_std(socket), tls))
}

struct Link {
    stream: TlsStream,
    input: BytesMut,
    output: BytesMut,
}

/// The time that one thread has spent between its waits. It has a cache line to itself.
#[derive(Default)]
#[repr(align(128))]
pub struct Busy(AtomicU64);

impl Busy {
    pub fn so_far(&self) -> Duration {
        Duration::from_nanos(self.0.load(Ordering::Relaxed))
    }
}

/// A thread's connections, numbered as they were added, and its way of waiting.
pub struct Links {
    all: Vec<Link>,
    poll: Poll,
    events: Events,
    landing: Vec<u8>,
    spin: Duration,
    woke_at: Instant,
    pub busy: Arc<Busy>,
}

impl Links {
    /// The thread looks for more work for `spin` before it sleeps.
    pub fn new(spin: Duration) -> io::Result<Self> {
        let (events, landing) = (Events::with_capacity(1024), vec![0; LANDING_BYTES]);
        let (woke_at, busy) = (Instant::now(), Arc::default());
        Ok(Self { all: Vec::new(), poll: Poll::new()?, events, landing, spin, woke_at, busy })
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    pub fn add(&mut self, mut stream: TlsStream) -> io::Result<()> {
        let both = Interest::READABLE | Interest::WRITABLE;
        self.registry().register(&mut stream, Token(self.all.len()), both)?;
        self.all.push(Link { stream, input: BytesMut::new(), output: BytesMut::new() });
        Ok(())
    }

    pub fn send(&mut self, link: usize, message: &Message) {
        let output = &mut self.all[link].output;
        output.put_u8(message.kind as u8);
        output.put_u32(message.tag);
        output.put_u32(message.read_bytes);
        output.put_u32(message.data.len() as u32);
        output.put_slice(&message.data);
    }

    pub fn flush(&mut self) -> io::Result<()> {
        for Link { stream, output, .. } in &mut self.all {
            if !output.is_empty() || stream.has_unsent() {
                let sent = unless_blocked(stream.write_vectored(&[IoSlice::new(output)]))?;
                output.advance(sent.unwrap_or(0));
            }
        }
        Ok(())
    }

    /// Waits until something happens. Adds each message that came, with its link, and the tokens of
    /// the owner's own sources that are ready.
    pub fn wait(
        &mut self,
        messages: &mut Vec<(usize, Message)>,
        ready: &mut Vec<Token>,
    ) -> io::Result<()> {
        let began = Instant::now();
        self.busy.0.fetch_add((began - self.woke_at).as_nanos() as u64, Ordering::Relaxed);
        self.events.clear();
        while self.events.is_empty() {
            let timeout = (began.elapsed() < self.spin).then_some(Duration::ZERO);
            match self.poll.poll(&mut self.events, timeout) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => result?,
            }
        }
        self.woke_at = Instant::now();
        for event in &self.events {
            let Token(index) = event.token();
            let Some(Link { stream, input, .. }) = self.all.get_mut(index) else {
                ready.push(event.token());
                continue;
            };
            while event.is_readable()
                && let Some(bytes) = unless_blocked(stream.read(&mut self.landing))?
            {
                input.put_slice(&self.landing[..bytes]);
                if bytes < LANDING_BYTES {
                    break;
                }
            }
            messages.extend(std::iter::from_fn(|| Message::take(input)).map(|it| (index, it)));
        }
        Ok(())
    }
}

pub fn unless_blocked<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}
