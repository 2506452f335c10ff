//! A client for any NBD server.
//!
//! Invariant: it sends exactly what it is given, once. It never checks, splits, retries or
//! reconnects, so what its user records is what the server saw.
//!
//! There are three ways to use it:
//! - one call at a time: [`Client::read`], [`Client::write`], [`Client::flush`], [`Client::call`];
//! - pipelined: [`Client::submit`] several commands, then [`Client::wait`] for each;
//! - many connections on a thread: `submit` and [`Client::send`], poll the descriptors, then
//!   [`Client::receive`] and [`Client::next_completion`]. None of these blocks.

mod handshake;
mod replies;
mod socket;
mod uri;

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustls::ClientConfig;
use rustls::pki_types::CertificateDer;

pub use self::handshake::{ExportInfo, ask_for_tls, greet, plainest_greeting};
use self::replies::Replies;
use self::socket::{Plain, Socket};
pub use self::uri::{Address, Uri, UriError};
use crate::buffers::{Inbox, Outbox};
use crate::protocol::{REQUEST_MAGIC, request as kind, request_flag as flag};
use crate::{BASE_ALLOCATION, Command, Errno, Extent, Zeroing};

#[derive(Clone, Debug)]
pub struct Options {
    /// How long to wait for each step of the handshake, and for each one-at-a-time call.
    pub timeout: Duration,
    /// Whether to ask for structured replies, which carry holes, extents and error messages.
    pub structured: bool,
    /// The metadata context that block status reports.
    pub context: String,
    /// With this, polling the descriptor is sound only once [`Client::receive`] has said `false`.
    pub tls: Option<Arc<ClientConfig>>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(60),
            structured: true,
            context: BASE_ALLOCATION.into(),
            tls: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Done,
    Data(Bytes),
    Extents(Vec<Extent>),
}

/// The server failed one command. The connection is still good.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the server answered {errno}{}{message}", if message.is_empty() { "" } else { ": " })]
pub struct Failure {
    pub errno: Errno,
    pub message: String,
}

#[derive(Debug)]
pub struct Completion {
    pub cookie: u64,
    pub result: Result<Answer, Failure>,
}

/// After any of these but `Failed`, drop the client. Its unanswered commands may yet take effect.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Failed(#[from] Failure),
    #[error("the server refused the export: {0}")]
    Refused(String),
    #[error("the server broke the NBD protocol: {0}")]
    Protocol(&'static str),
    #[error("the server closed the connection")]
    Closed,
    #[error("the server did not answer in time")]
    TimedOut,
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind::*;
        match error.kind() {
            UnexpectedEof | BrokenPipe | ConnectionReset => Self::Closed,
            WouldBlock | TimedOut => Self::TimedOut,
            _ => Self::Io(error),
        }
    }
}

pub struct Client {
    socket: Socket,
    info: ExportInfo,
    timeout: Duration,
    inbox: Inbox,
    outbox: Outbox,
    replies: Replies,
}

impl Client {
    pub fn connect(uri: &Uri) -> Result<Self, Error> {
        Self::connect_with(uri, &Options::default())
    }

    /// Blocks until the handshake is over.
    pub fn connect_with(uri: &Uri, options: &Options) -> Result<Self, Error> {
        let mut plain = Plain::connect(&uri.address, options.timeout)?;
        handshake::greet(&mut plain)?;
        let mut socket = match options.tls.clone() {
            None => Socket::Plain(plain),
            Some(config) => {
                handshake::ask_for_tls(&mut plain)?;
                Socket::encrypted(plain, config, &uri.address)?
            }
        };
        let info = handshake::negotiate(&mut socket, &uri.export, options)?;
        socket.stop_blocking()?;
        let (inbox, outbox, replies) = Default::default();
        Ok(Self { socket, info, timeout: options.timeout, inbox, outbox, replies })
    }

    pub fn info(&self) -> &ExportInfo {
        &self.info
    }

    /// Empty without TLS.
    pub fn server_certificates(&self) -> &[CertificateDer<'static>] {
        self.socket.peer_certificates()
    }

    pub fn in_flight(&self) -> usize {
        self.replies.in_flight()
    }

    pub fn has_output(&self) -> bool {
        !self.outbox.is_empty()
    }

    /// Queues a command under a cookie that no unanswered command has.
    pub fn submit(&mut self, cookie: u64, command: Command) {
        let when = |set: bool, flag: u16| if set { flag } else { 0 };
        let (kind, flags, offset, length) = match command {
            Command::Read { offset, length } => (kind::READ, 0, offset, length),
            Command::Write { offset, ref data, fua } => {
                let length = u32::try_from(data.len()).expect("NBD lengths have 32 bits");
                (kind::WRITE, when(fua, flag::FUA), offset, length)
            }
            Command::Flush => (kind::FLUSH, 0, 0, 0),
            Command::Zero { offset, length, fua, kind: Zeroing::Trim } => {
                (kind::TRIM, when(fua, flag::FUA), offset, length)
            }
            Command::Zero { offset, length, fua, kind } => {
                let no_hole = kind == Zeroing::Allocated;
                let flags = when(fua, flag::FUA) | when(no_hole, flag::NO_HOLE);
                (kind::WRITE_ZEROES, flags, offset, length)
            }
            // The handshake chose what is compared.
            Command::Status { offset, length } | Command::Changes { offset, length, .. } => {
                (kind::BLOCK_STATUS, 0, offset, length)
            }
        };
        self.replies.expect(cookie, kind, offset, length);
        self.put_request(kind, flags, cookie, offset, length);
        if let Command::Write { data, .. } = command {
            self.outbox.share(data);
        }
    }

    fn put_request(&mut self, kind: u16, flags: u16, cookie: u64, offset: u64, length: u32) {
        let out = self.outbox.header();
        out.put_u32(REQUEST_MAGIC);
        out.put_u16(flags);
        out.put_u16(kind);
        out.put_u64(cookie);
        out.put_u64(offset);
        out.put_u32(length);
    }

    /// Sends until nothing is queued (`true`) or the socket is full (`false`).
    pub fn send(&mut self) -> Result<bool, Error> {
        let is_empty = self.outbox.write_to(&mut self.socket)?;
        match self.socket.flush() {
            Ok(()) => Ok(is_empty),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Reads the socket once, and says whether anything came. Drain [`Self::next_completion`]
    /// before calling it again.
    pub fn receive(&mut self) -> Result<bool, Error> {
        match self.socket.read(self.inbox.room()) {
            Ok(0) => Err(Error::Closed),
            Ok(bytes) => {
                self.inbox.received(bytes);
                Ok(true)
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// The next reply among the bytes already received.
    pub fn next_completion(&mut self) -> Result<Option<Completion>, Error> {
        self.replies.parse(&mut self.inbox)
    }

    /// Sends and receives until a command completes, or gives `None` after `timeout`.
    pub fn wait(&mut self, timeout: Duration) -> Result<Option<Completion>, Error> {
        let start = Instant::now();
        loop {
            // A server's last replies still count when it has gone, so a failed send waits for them.
            let sent = self.send();
            if let Some(completion) = self.next_completion()? {
                return Ok(Some(completion));
            }
            if self.receive()? {
                continue;
            }
            let interest = if sent? { PollFlags::IN } else { PollFlags::IN | PollFlags::OUT };
            let Some(left) = timeout.checked_sub(start.elapsed()) else { return Ok(None) };
            let mut descriptors = [PollFd::new(&self.socket, interest)];
            match rustix::event::poll(&mut descriptors, Timespec::try_from(left).ok().as_ref()) {
                Ok(_) | Err(rustix::io::Errno::INTR) => {}
                Err(error) => return Err(Error::Io(error.into())),
            }
        }
    }

    /// Runs one command, with no other in flight.
    pub fn call(&mut self, command: Command) -> Result<Answer, Error> {
        assert_eq!(self.in_flight(), 0, "a call would swallow another command's completion");
        self.submit(0, command);
        Ok(self.wait(self.timeout)?.ok_or(Error::TimedOut)?.result?)
    }

    pub fn read(&mut self, offset: u64, length: u32) -> Result<Bytes, Error> {
        match self.call(Command::Read { offset, length })? {
            Answer::Data(data) => Ok(data),
            other => unreachable!("a read ended in {other:?}"),
        }
    }

    pub fn write(&mut self, offset: u64, data: impl Into<Bytes>) -> Result<(), Error> {
        self.call(Command::Write { offset, data: data.into(), fua: false }).map(drop)
    }

    pub fn flush(&mut self) -> Result<(), Error> {
        self.call(Command::Flush).map(drop)
    }

    pub fn block_status(&mut self, offset: u64, length: u32) -> Result<Vec<Extent>, Error> {
        match self.call(Command::Status { offset, length })? {
            Answer::Extents(extents) => Ok(extents),
            other => unreachable!("block status ended in {other:?}"),
        }
    }

    /// Says goodbye, if the socket takes it at once. Dropping a client hangs up as a crash does.
    pub fn disconnect(mut self) {
        self.put_request(kind::DISCONNECT, 0, 0, 0, 0);
        // The connection ends either way.
        let _ = self.send();
    }
}

impl AsFd for Client {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
