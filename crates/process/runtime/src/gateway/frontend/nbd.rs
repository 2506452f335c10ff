//! One NBD client's socket.
//!
//! Invariant: however many a volume has, their buffers together exceed [`MOST_BUFFERED_BYTES`] by
//! little more than one request.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use holdfast_block::Time;
use holdfast_gateway::{Asked, Completion, Lane, Receipt};
use holdfast_nbd::server::{Event, Export, Limits, Session, Suspended};
use mio::net::UnixStream;
use mio::{Interest, Registry, Token};
use slab::Slab;

use super::descriptors::{self, Wary};
use super::socket::Socket;
use super::translate::{self, ByFullName, Unanswered};
use super::{End, Frontend, Input, REQUESTS_PER_TURN, Seat, Signal, client_id};
use crate::now;

/// Enough for four connections that each have all that they may.
pub const MOST_BUFFERED_BYTES: usize = 256 << 20;
/// The unread replies with which a handshake may go beyond that.
const MOST_HANDSHAKE_BYTES: usize = 4096;
/// How often to ask the kernel whether a client over TCP has received its answers.
const DELIVERY_CHECK: Duration = Duration::from_millis(2);

/// What a volume's connections hold together, in requests and in replies that have not been read.
pub type Buffered = Arc<AtomicUsize>;

struct Nbd {
    socket: Box<dyn Socket>,
    token: Token,
    registry: Arc<Registry>,
    session: Session,
    export: Export,
    asked: Option<Asked>,
    /// By the tag that the lane knows the request by.
    tickets: Slab<Unanswered>,
    /// Of the answers that are not yet in the socket, each with where it ends in the output.
    receipts: VecDeque<(u64, Receipt)>,
    /// Of those that the socket has taken and not yet delivered, each with where it ends on the wire.
    sent_receipts: VecDeque<(u64, Receipt)>,
    buffered: Buffered,
    /// Its own part of that.
    charged_bytes: usize,
    may_have_input: bool,
    half_closed: bool,
    /// Room to write is watched for only when it is lacking. Otherwise every reply that the client
    /// reads would wake the lane.
    awaits_room: bool,
}

/// A client whose handshake has begun on another thread, and has got as far as its choice.
pub struct Negotiated {
    pub(super) socket: Box<dyn Socket>,
    pub(super) session: Session,
    pub(super) asked: Asked,
}

impl Negotiated {
    pub fn new(socket: impl Socket + 'static, session: Session, asked: Asked) -> Self {
        Self { socket: Box::new(socket), session, asked }
    }

    pub fn resume(self, seat: Seat) -> io::Result<Box<dyn Frontend>> {
        let mut session = self.session;
        session.grow(seat.export.size);
        start(self.socket, session, Some(self.asked), seat)
    }
}

pub fn open(socket: UnixStream, mut seat: Seat) -> io::Result<Box<dyn Frontend>> {
    seat.export.multi_conn = seat.is_seen || seat.export.read_only;
    start(guard(socket, &seat), Session::new(Limits::default()), None, seat)
}

pub(super) fn guard(socket: UnixStream, seat: &Seat) -> Box<dyn Socket> {
    match descriptors::are_refused(&socket) {
        true => Box::new(socket),
        false => Box::new(Wary::new(socket, seat.closer.clone())),
    }
}

fn start(
    mut socket: Box<dyn Socket>,
    session: Session,
    asked: Option<Asked>,
    Seat { token, registry, export, buffered, .. }: Seat,
) -> io::Result<Box<dyn Frontend>> {
    socket.register(&registry, token, Interest::READABLE)?;
    Ok(Box::new(Nbd {
        socket,
        token,
        registry,
        session,
        export,
        asked,
        tickets: Slab::new(),
        receipts: VecDeque::new(),
        sent_receipts: VecDeque::new(),
        buffered,
        charged_bytes: 0,
        may_have_input: true,
        half_closed: false,
        awaits_room: false,
    }))
}

impl From<io::Error> for End {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::Other => Self::Failed(format!("closing an NBD connection: {error}")),
            _ => Self::Left,
        }
    }
}

impl Nbd {
    fn charge(&mut self) {
        let held = self.session.held_bytes();
        let change = held.wrapping_sub(std::mem::replace(&mut self.charged_bytes, held));
        self.buffered.fetch_add(change, Ordering::Relaxed);
    }

    fn poll(&mut self) -> io::Result<Option<Event>> {
        let event = self.session.poll(&ByFullName(&self.export));
        self.charge();
        event.map_err(io::Error::other)
    }

    fn can_receive(&self) -> bool {
        self.may_have_input && self.session.wants_input()
    }

    fn receive(&mut self) -> io::Result<()> {
        match self.socket.receive(&mut self.session) {
            Ok((0, _)) => return Err(io::ErrorKind::UnexpectedEof.into()),
            // A short read has emptied the socket, and more bytes will bring a new event.
            Ok((_, filled_room)) => self.may_have_input = filled_room || self.half_closed,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.may_have_input = false,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn write(&mut self) -> io::Result<()> {
        // An encrypted socket may have taken bytes that it could not yet send.
        let is_full = !self.socket.send(&mut self.session)?
            || match self.socket.flush() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => true,
                flushed => flushed.map(|()| false)?,
            };
        self.charge();
        if is_full != std::mem::replace(&mut self.awaits_room, is_full) {
            let both = Interest::READABLE | Interest::WRITABLE;
            let interest = if is_full { both } else { Interest::READABLE };
            self.socket.reregister(&self.registry, self.token, interest)?;
        }
        Ok(())
    }

    /// Tells the lane which of the answers that [`Self::write`] has sent have reached the client.
    fn confirm_deliveries(&mut self, lane: &mut Lane) -> io::Result<()> {
        if self.receipts.is_empty() && self.sent_receipts.is_empty() {
            return Ok(());
        }
        let taken = self.session.unsent_output().start;
        let undelivered = self.socket.undelivered(taken)?;
        while let Some((_, receipt)) = self.receipts.pop_front_if(|(end, _)| *end <= taken) {
            self.sent_receipts.push_back((undelivered.end, receipt));
        }
        let is_delivered = |(end, _): &mut (u64, _)| *end <= undelivered.start;
        while let Some((_, receipt)) = self.sent_receipts.pop_front_if(is_delivered) {
            lane.confirm_delivery(receipt);
        }
        Ok(())
    }

    /// Fails once the client has said goodbye, and has had every reply.
    fn go_on(&self) -> Result<(), End> {
        if self.session.is_finished() && !self.awaits_room { Err(End::Left) } else { Ok(()) }
    }

    /// A client that hangs up right after its goodbye is heard to do both at once.
    fn look_for_goodbye(&mut self) -> io::Result<()> {
        (self.may_have_input, self.half_closed) = (true, true);
        for _ in 0..REQUESTS_PER_TURN {
            match self.poll()? {
                Some(_) => {}
                None if self.can_receive() && self.session.awaited_bytes() == 0 => {
                    self.receive()?
                }
                None => break,
            }
        }
        Ok(())
    }
}

impl Frontend for Nbd {
    fn asked(&self) -> Option<Asked> {
        self.asked
    }

    fn accept(&mut self, has_disk: bool) {
        if !has_disk {
            self.session.grow(translate::DEPARTED_BYTES);
        }
    }

    fn refuse(mut self: Box<Self>, why: &str) {
        self.session.refuse(why);
        // The connection ends either way.
        _ = self.write();
    }

    fn wake(&mut self, signal: Signal) -> Result<(), End> {
        self.may_have_input = true;
        self.half_closed |= signal == Signal::HalfClosed;
        Ok(())
    }

    fn probe(&self) -> io::Result<()> {
        self.socket.probe()
    }

    fn idle_socket(&self) -> Option<io::Result<OwnedFd>> {
        let has_read_all = self.session.wants_input() && !self.may_have_input;
        let is_idle = has_read_all && self.tickets.is_empty() && !self.has_output();
        self.socket.tcp().filter(|_| is_idle).map(|it| it.as_fd().try_clone_to_owned())
    }

    fn suspend(&self) -> Option<io::Result<(OwnedFd, Suspended)>> {
        // Nothing would keep others out meanwhile, and its client must learn of that.
        let socket =
            self.socket.plain().filter(|_| !matches!(self.asked, Some(Asked::Alone(_))))?;
        let session = self.session.suspend().filter(|_| !self.half_closed)?;
        Some(socket.try_clone_to_owned().map(|socket| (socket, session)))
    }

    fn input(&self) -> Input {
        let can_go_on = self.may_have_input || !self.session.wants_input();
        if can_go_on && !self.session.is_saturated() { Input::Ready } else { Input::Quiet }
    }

    fn rest(&mut self) -> Result<(), End> {
        Ok(())
    }

    /// A write that has begun to arrive has been charged, and only its end can free that. A handshake
    /// goes on while its client reads the replies.
    fn has_room(&self) -> bool {
        self.session.awaited_bytes() > 0
            || (self.session.is_in_handshake() && self.charged_bytes < MOST_HANDSHAKE_BYTES)
            || self.buffered.load(Ordering::Relaxed) < MOST_BUFFERED_BYTES
    }

    /// Reads the socket at most once.
    fn read(&mut self, lane: &mut Lane) -> Result<Input, End> {
        let (id, mut has_read, mut arrived_by) = (client_id(self.token), false, now());
        for _ in 0..REQUESTS_PER_TURN {
            if !lane.has_room(id) || !self.has_room() {
                break;
            }
            match self.poll()? {
                Some(Event::Opened(export)) => {
                    self.asked = Some(translate::asked(&export.name));
                    return Ok(Input::Quiet);
                }
                Some(Event::Request(request)) => {
                    let (ticket, request) = translate::request(&self.session, request);
                    lane.submit(arrived_by, id, self.tickets.insert(ticket) as u64, request);
                }
                None if !self.can_receive() => return self.go_on().map(|()| Input::Quiet),
                None if has_read => break,
                None => {
                    self.receive()?;
                    // A flush is judged by when it was asked, so that must never seem earlier than
                    // it was, even if the process has been paused since this turn began.
                    (has_read, arrived_by) = (true, now());
                }
            }
        }
        Ok(Input::Ready)
    }

    fn complete(&mut self, lane: &mut Lane, completion: Completion) -> Result<(), End> {
        let Completion { client, tag, result, receipt, .. } = completion;
        let ticket = self.tickets.remove(tag as usize);
        let next = translate::reply(&mut self.session, ticket, result);
        self.receipts.extend(receipt.map(|it| (self.session.unsent_output().end, it)));
        if let Some((ticket, next)) = next {
            lane.submit(now(), client, self.tickets.insert(ticket) as u64, next);
        }
        Ok(())
    }

    /// The lane can be drained while a request waits for an overlapping one's answer to be delivered.
    fn owes_an_answer(&self) -> bool {
        self.has_output() || self.session.requests_in_flight() > 0
    }

    fn has_output(&self) -> bool {
        self.session.has_output() || self.awaits_room
    }

    fn send(&mut self, lane: &mut Lane) -> Result<Option<Time>, End> {
        self.write()?;
        self.confirm_deliveries(lane)?;
        self.go_on()?;
        // No event says when the client's machine has acknowledged an answer.
        Ok((!self.sent_receipts.is_empty()).then(|| lane.now() + DELIVERY_CHECK))
    }

    fn update(&mut self, export: &Export) {
        self.session.grow(export.size);
        self.export = Export { multi_conn: self.export.multi_conn, ..export.clone() };
    }

    fn held_bytes(&self) -> usize {
        self.charged_bytes
    }

    fn close(mut self: Box<Self>) -> bool {
        _ = self.look_for_goodbye();
        self.session.has_said_goodbye()
    }
}

impl Drop for Nbd {
    fn drop(&mut self) {
        self.buffered.fetch_sub(self.charged_bytes, Ordering::Relaxed);
    }
}
