//! The server's end of one connection, with no socket in it.
//!
//! Invariant: every [`Request`] handed out is aligned, inside the export and permitted, and is
//! answered at most once. Whatever else a client sends is refused here.
//!
//! The owner of the socket repeats this whenever the socket is ready or a reply has been given:
//!
//! ```no_run
//! # use std::io::ErrorKind::WouldBlock;
//! # use holdfast_nbd::server::{Event, Export, Session};
//! # fn pump(session: &mut Session, socket: &mut std::net::TcpStream, export: &Export)
//! # -> Result<(), Box<dyn std::error::Error>> {
//! loop {
//!     while let Some(event) = session.poll(export)? {
//!         if let Event::Request(request) = event { /* start it, and keep request.ticket */ }
//!     }
//!     let was_saturated = session.is_saturated();
//!     session.write_to(socket)?;
//!     if session.wants_input() {
//!         match session.read_from(socket) {
//!             Ok(0) => return Err("the client hung up".into()),
//!             Err(error) if error.kind() == WouldBlock => return Ok(()),
//!             read => drop(read?),
//!         }
//!     } else if !was_saturated || session.is_saturated() {
//!         return Ok(()); // and close the socket if session.is_finished()
//!     }
//! }
//! # }
//! ```
//!
//! To slow a client down further, stop calling `poll`: the session then stops wanting input.

mod export;
mod handshake;
mod reply;
mod request;
mod suspension;

use std::io::{self, IoSlice, Read, Write};
use std::os::fd::BorrowedFd;

use bytes::Buf;

pub use self::export::{Context, Export, Exports};
use self::handshake::{Choice, Handshake, Outcome};
pub use self::reply::Segment;
use self::request::{Header, Refusal};
pub use self::request::{Request, Ticket};
pub use self::suspension::Suspended;
use crate::buffers::{Inbox, Outbox};
use crate::protocol::{REQUEST_HEADER_BYTES, REQUEST_MAGIC, request as kind};

/// How much one connection may have outstanding before its next request has to wait.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub requests: usize,
    /// Counts unanswered reads, writes and block status, and unsent replies. One request may overshoot it.
    pub bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { requests: 1024, bytes: 64 << 20 }
    }
}

#[derive(Debug)]
pub enum Event {
    /// The client chose this export. It comes once, before any request. The client waits until
    /// the next [`Session::poll`] gives it the export, or [`Session::refuse`] does not.
    Opened(Export),
    Request(Request),
}

/// The byte stream can no longer be trusted, so the connection must be closed.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum ProtocolError {
    #[error("the client's flags {0:#x} are not those of fixed newstyle NBD; is it an NBD client?")]
    ClientFlags(u32),
    #[error("an option began with {0:#x} instead of NBD's magic number; is it an NBD client?")]
    OptionMagic(u64),
    #[error("a request began with {0:#x} instead of NBD's magic number; the client is out of step")]
    RequestMagic(u32),
    #[error("the client asked for the export {0:?}, which is not served here")]
    UnknownExport(String),
    #[error("the client has sent in the clear what needs TLS")]
    NoTls,
}

enum State {
    Negotiating(Handshake),
    Deciding(Box<(Handshake, Choice)>),
    AwaitingRequest,
    AwaitingPayload(Header),
    /// A refused write's payload must be read past, to find the next request.
    SkippingPayload {
        header: Header,
        refusal: Refusal,
        remaining: usize,
    },
    Closing,
}

/// What the handshake settled.
#[derive(Default)]
struct Terms {
    size: u64,
    read_only: bool,
    structured: bool,
    contexts: Vec<Context>,
}

pub struct Session {
    state: State,
    terms: Terms,
    limits: Limits,
    inbox: Inbox,
    outbox: Outbox,
    requests_in_flight: usize,
    bytes_in_flight: usize,
    has_said_goodbye: bool,
}

impl Session {
    /// The server speaks first, so a new session already has output.
    pub fn new(limits: Limits) -> Self {
        let mut outbox = Outbox::default();
        Self {
            state: State::Negotiating(Handshake::greet(&mut outbox)),
            terms: Terms::default(),
            limits,
            inbox: Inbox::default(),
            outbox,
            requests_in_flight: 0,
            bytes_in_flight: 0,
            has_said_goodbye: false,
        }
    }

    /// Refuses everything until the client has asked for TLS. Once [`Self::awaits_tls`] holds, send
    /// the output, shake hands, and call [`Self::resume_in_tls`].
    pub fn requiring_tls(limits: Limits) -> Self {
        let mut session = Self::new(limits);
        if let State::Negotiating(handshake) = &mut session.state {
            handshake.needs_tls = true;
        }
        session
    }

    pub fn awaits_tls(&self) -> bool {
        matches!(&self.state, State::Negotiating(handshake) if handshake.awaits_tls())
    }

    /// Fails if bytes came between the request and the handshake, since anyone could have sent them.
    pub fn resume_in_tls(&mut self) -> Result<(), ProtocolError> {
        match &mut self.state {
            State::Negotiating(handshake) if self.inbox.peek(1).is_none() => {
                handshake.resume_in_tls();
                Ok(())
            }
            _ => Err(ProtocolError::NoTls),
        }
    }

    /// The next event, or `None` if the session needs input, is saturated or is closing.
    pub fn poll(
        &mut self,
        exports: &(impl Exports + ?Sized),
    ) -> Result<Option<Event>, ProtocolError> {
        // The state is taken out while it is worked on, so an error leaves the session closing.
        while !self.is_saturated() {
            let (state, step) = match std::mem::replace(&mut self.state, State::Closing) {
                State::Negotiating(handshake) => self.negotiate(handshake, exports)?,
                State::Deciding(both) => {
                    self.terms = both.0.conclude(both.1, &mut self.outbox);
                    (State::AwaitingRequest, Step::Continue)
                }
                State::AwaitingRequest => self.parse_header()?,
                State::AwaitingPayload(header) => self.take_payload(header),
                State::SkippingPayload { header, refusal, remaining } => {
                    self.skip_payload(header, refusal, remaining)
                }
                State::Closing => (State::Closing, Step::Wait),
            };
            self.state = state;
            match step {
                Step::Continue => {}
                Step::Wait => break,
                Step::Emit(event) => return Ok(Some(event)),
            }
        }
        Ok(None)
    }

    fn negotiate(
        &mut self,
        mut handshake: Handshake,
        exports: &(impl Exports + ?Sized),
    ) -> Result<(State, Step), ProtocolError> {
        Ok(match handshake.step(&mut self.inbox, &mut self.outbox, exports)? {
            Outcome::NeedsInput => (State::Negotiating(handshake), Step::Wait),
            Outcome::Continues => (State::Negotiating(handshake), Step::Continue),
            Outcome::Aborted => (State::Closing, Step::Wait),
            Outcome::Chosen(choice) => {
                let event = Event::Opened(choice.export.clone());
                (State::Deciding(Box::new((handshake, choice))), Step::Emit(event))
            }
        })
    }

    /// Ends the session, and tells the client why if it still waits for the export that it chose.
    pub fn refuse(&mut self, why: &str) {
        if let State::Deciding(both) = std::mem::replace(&mut self.state, State::Closing) {
            both.1.refuse(&mut self.outbox, why);
        }
    }

    fn parse_header(&mut self) -> Result<(State, Step), ProtocolError> {
        let Some(mut bytes) = self.inbox.peek(REQUEST_HEADER_BYTES) else {
            return Ok((State::AwaitingRequest, Step::Wait));
        };
        let magic = bytes.get_u32();
        if magic != REQUEST_MAGIC {
            return Err(ProtocolError::RequestMagic(magic));
        }
        let header = Header::parse(bytes);
        self.inbox.skip(REQUEST_HEADER_BYTES);
        if header.kind == kind::DISCONNECT {
            self.has_said_goodbye = true;
            return Ok((State::Closing, Step::Wait));
        }
        let state = match header.check(&self.terms) {
            Err(refusal) => {
                State::SkippingPayload { remaining: header.payload_bytes(), header, refusal }
            }
            Ok(()) => State::AwaitingPayload(header),
        };
        Ok((state, Step::Continue))
    }

    fn take_payload(&mut self, header: Header) -> (State, Step) {
        let Some(payload) = self.inbox.take(header.payload_bytes()) else {
            return (State::AwaitingPayload(header), Step::Wait);
        };
        let ticket = self.issue(header);
        let step = match header.command(payload) {
            Some(command) => Step::Emit(Event::Request(Request { command, ticket })),
            None => {
                self.reply_done(ticket);
                Step::Continue
            }
        };
        (State::AwaitingRequest, step)
    }

    fn skip_payload(&mut self, header: Header, refusal: Refusal, before: usize) -> (State, Step) {
        let remaining = before - self.inbox.skip(before);
        if remaining > 0 {
            return (State::SkippingPayload { header, refusal, remaining }, Step::Wait);
        }
        let ticket = self.issue(header);
        self.reply_error(ticket, refusal.errno(), &refusal.to_string());
        (State::AwaitingRequest, Step::Continue)
    }

    fn issue(&mut self, header: Header) -> Ticket {
        self.requests_in_flight += 1;
        self.bytes_in_flight += header.cost_bytes(&self.terms);
        Ticket(header)
    }

    fn redeem(&mut self, Ticket(header): Ticket) -> Header {
        self.requests_in_flight -= 1;
        self.bytes_in_flight -= header.cost_bytes(&self.terms);
        header
    }

    /// Accepts requests up to a larger size. NBD cannot tell the client, which has to learn of it
    /// another way or reconnect.
    pub fn grow(&mut self, size: u64) {
        let known = match &mut self.state {
            State::Deciding(both) => &mut both.1.export.size,
            _ => &mut self.terms.size,
        };
        *known = size.max(*known);
    }

    /// The metadata contexts that the client selected, in the order that block status answers them.
    pub fn contexts(&self) -> &[Context] {
        &self.terms.contexts
    }

    /// Whether the [`Limits`] hold requests back. Poll again after replying or sending.
    pub fn is_saturated(&self) -> bool {
        self.requests_in_flight >= self.limits.requests
            || self.bytes_in_flight + self.outbox.len() >= self.limits.bytes
    }

    /// The memory that it ties up, or will once a write's payload has arrived.
    pub fn held_bytes(&self) -> usize {
        self.bytes_in_flight + self.outbox.len() + self.awaited_bytes()
    }

    pub fn is_in_handshake(&self) -> bool {
        matches!(self.state, State::Negotiating(_) | State::Deciding(_))
    }

    /// The length of the write whose payload is arriving, if there is one.
    pub fn awaited_bytes(&self) -> usize {
        if let State::AwaitingPayload(header) = &self.state { header.payload_bytes() } else { 0 }
    }

    /// Whether the last `poll` stopped for lack of bytes. Reading at other times buffers without
    /// limit, and takes the pressure off the client.
    pub fn wants_input(&self) -> bool {
        !matches!(self.state, State::Closing | State::Deciding(_))
            && !self.is_saturated()
            && self.inbox.is_starved()
    }

    pub fn has_output(&self) -> bool {
        !self.outbox.is_empty()
    }

    /// The output that has yet to be written, as positions among all the bytes of the connection.
    pub fn unsent_output(&self) -> std::ops::Range<u64> {
        self.outbox.sent_bytes..self.outbox.sent_bytes + self.outbox.len() as u64
    }

    pub fn requests_in_flight(&self) -> usize {
        self.requests_in_flight
    }

    /// Whether the client has sent `NBD_CMD_DISC`. No other end shows that it is done with the disk.
    pub fn has_said_goodbye(&self) -> bool {
        self.has_said_goodbye
    }

    /// Whether the client has left or been refused, and has been sent every reply.
    pub fn is_finished(&self) -> bool {
        matches!(self.state, State::Closing) && self.requests_in_flight == 0 && !self.has_output()
    }

    /// Room to receive into, to be followed by [`Self::received`].
    pub fn input_room(&mut self) -> &mut [u8] {
        self.inbox.room()
    }

    pub fn received(&mut self, bytes: usize) {
        self.inbox.received(bytes);
    }

    /// Fills the start of `slices` with what to send next, and says how many it filled. To be
    /// followed by [`Self::sent`].
    pub fn output<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        self.outbox.slices(slices)
    }

    pub fn sent(&mut self, bytes: usize) {
        self.outbox.sent(bytes);
    }

    /// One read into [`Self::input_room`]. `Ok(0)` means that the client hung up.
    pub fn read_from(&mut self, socket: &mut impl Read) -> io::Result<usize> {
        let bytes = socket.read(self.input_room())?;
        self.received(bytes);
        Ok(bytes)
    }

    /// The same, but faster. Also says whether the socket may hold more.
    pub fn receive(&mut self, socket: BorrowedFd) -> io::Result<(usize, bool)> {
        self.inbox.receive(socket)
    }

    /// Writes until nothing is left (`true`) or the socket is full (`false`).
    pub fn write_to(&mut self, socket: &mut impl Write) -> io::Result<bool> {
        self.outbox.write_to(socket)
    }
}

enum Step {
    Continue,
    Wait,
    Emit(Event),
}
