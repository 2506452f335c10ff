//! One NBD client's socket.
//!
//! Invariant: one turn takes a bounded amount from it and never waits for it, so a client that
//! floods, dribbles or reads nothing slows only its own volume. However many a volume has, their
//! buffers together exceed [`MOST_BUFFERED_BYTES`] by little more than one request.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use holdfast_block::VolumeId;
use holdfast_gateway::{ClientId, Completion, Lane, Origin, Receipt, Request};
use holdfast_map::AttachmentId;
use holdfast_nbd::server::{Event, Exports, Limits, Session};
use holdfast_trust::Certificate;
use mio::{Interest, Registry, Token};
use slab::Slab;

use super::socket::Socket;
use super::translate::{self, ByFullName, Unanswered};
use crate::now;

const REQUESTS_PER_TURN: usize = 128;
/// Enough for four connections that each have all that they may.
pub const MOST_BUFFERED_BYTES: usize = 256 << 20;

/// What a volume's connections hold together, in requests and in replies that have not been read.
pub type Buffered = Arc<AtomicUsize>;

pub struct Connection {
    socket: Box<dyn Socket>,
    session: Session,
    /// By the tag that the lane knows the request by.
    tickets: Slab<Unanswered>,
    /// Of the answers that are not yet in the socket, each with where it ends in the output.
    receipts: VecDeque<(u64, Receipt)>,
    /// Of those that the socket has taken and not yet delivered, each with where it ends on the wire.
    sent_receipts: VecDeque<(u64, Receipt)>,
    pub origin: Origin,
    pub volume: VolumeId,
    /// What its handshake asked for, unless that was a bare name.
    pub named: Option<AttachmentId>,
    /// It came over TCP for a volume that has left.
    pub is_deposed: bool,
    /// Of a client that came over TCP.
    pub client: Option<Certificate>,
    pub buffered: Buffered,
    /// Its own part of that.
    pub charged_bytes: usize,
    may_have_input: bool,
    /// The client will send nothing more, but may still be waiting for replies.
    pub half_closed: bool,
    /// Room to write is watched for only when it is lacking. Otherwise every reply that the client
    /// reads would wake the lane.
    awaits_room: bool,
    /// Whether it is in the lane's lists of connections to read from, and to write to.
    pub listed_to_read: bool,
    pub listed_to_write: bool,
}

/// Why a connection's turn ended.
pub enum Pause {
    /// Until its socket has more, or it has been sent some replies.
    Idle,
    /// It has had its share, or its volume has no room.
    Unfinished,
    /// Its handshake is over, and the lane must be told of it before its next turn.
    Opened,
}

impl Connection {
    pub fn new(socket: impl Socket + 'static, origin: Origin, volume: VolumeId) -> Self {
        Self::resume(socket, Session::new(Limits::default()), origin, volume)
    }

    /// With a session that has begun elsewhere.
    pub fn resume(
        socket: impl Socket + 'static,
        session: Session,
        origin: Origin,
        volume: VolumeId,
    ) -> Self {
        Self {
            socket: Box::new(socket),
            session,
            named: None,
            is_deposed: false,
            buffered: Buffered::default(),
            charged_bytes: 0,
            client: None,
            tickets: Slab::new(),
            receipts: VecDeque::new(),
            sent_receipts: VecDeque::new(),
            origin,
            volume,
            may_have_input: true,
            half_closed: false,
            awaits_room: false,
            listed_to_read: false,
            listed_to_write: false,
        }
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        self.socket.register(registry, token, Interest::READABLE)
    }

    pub fn handle_readable(&mut self) {
        self.may_have_input = true;
    }

    /// A write that has begun to arrive has been charged, and only its end can free that.
    pub fn has_room(&self) -> bool {
        self.session.awaited_bytes() > 0
            || self.buffered.load(Ordering::Relaxed) < MOST_BUFFERED_BYTES
    }

    fn charge(&mut self) {
        let held = self.session.held_bytes();
        let change = held.wrapping_sub(std::mem::replace(&mut self.charged_bytes, held));
        self.buffered.fetch_add(change, Ordering::Relaxed);
    }

    /// Reads the socket at most once, and passes requests to the lane while it has room.
    pub fn take_turn(
        &mut self,
        lane: &mut Lane,
        client: ClientId,
        exports: &dyn Exports,
    ) -> io::Result<Pause> {
        let (mut has_read, mut arrived_by) = (false, now());
        // It looks through all the host's notes, and a handshake may ask for any number of names.
        let (volume, origin, would_bar) = (self.volume, self.origin, OnceCell::new());
        for _ in 0..REQUESTS_PER_TURN {
            if !lane.has_room(client) || !self.has_room() {
                break;
            }
            let is_shut_out = &|named| {
                let Origin::Local(guest) = origin else { return false };
                lane.is_misnamed(volume, origin, named)
                    || (named != lane.attachment(volume)
                        && *would_bar.get_or_init(|| lane.would_bar(volume, guest)))
            };
            let event = self.session.poll(&ByFullName { exports, is_shut_out });
            self.charge();
            match event.map_err(io::Error::other)? {
                Some(Event::Opened(export)) => {
                    self.named = AttachmentId::split(&export.name).1;
                    return Ok(Pause::Opened);
                }
                Some(Event::Request(request)) => {
                    let (ticket, request) =
                        translate::request(&self.session, request.command, request.ticket);
                    lane.submit(arrived_by, client, self.tickets.insert(ticket) as u64, request);
                }
                None if !self.may_have_input || !self.session.wants_input() => {
                    return Ok(Pause::Idle);
                }
                None if has_read => break,
                None => {
                    self.read()?;
                    // A flush is judged by when it was asked, so that must never seem earlier than
                    // it was, even if the process has been paused since this turn began.
                    (has_read, arrived_by) = (true, now());
                }
            }
        }
        Ok(Pause::Unfinished)
    }

    fn read(&mut self) -> io::Result<()> {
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

    /// Returns the tag and request to submit next, if the client's answer needs more.
    pub fn answer(&mut self, completion: Completion) -> Option<(u64, Request)> {
        let Completion { tag, result, receipt, .. } = completion;
        let ticket = self.tickets.remove(tag as usize);
        let next = translate::reply(&mut self.session, ticket, result);
        self.receipts.extend(receipt.map(|it| (self.session.unsent_output().end, it)));
        next.map(|(ticket, next)| (self.tickets.insert(ticket) as u64, next))
    }

    /// Tells the lane which of the answers that [`Self::write`] has sent have reached the client.
    pub fn confirm_deliveries(&mut self, lane: &mut Lane) -> io::Result<()> {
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

    /// No event says when the client's machine has acknowledged an answer.
    pub fn awaits_delivery(&self) -> bool {
        !self.sent_receipts.is_empty()
    }

    pub fn write(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        // An encrypted socket may have taken bytes that it could not yet send.
        let is_full = !self.session.write_to(&mut self.socket)?
            || match self.socket.flush() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => true,
                flushed => flushed.map(|()| false)?,
            };
        self.charge();
        if is_full != std::mem::replace(&mut self.awaits_room, is_full) {
            let both = Interest::READABLE | Interest::WRITABLE;
            self.socket.reregister(
                registry,
                token,
                if is_full { both } else { Interest::READABLE },
            )?;
        }
        Ok(())
    }

    /// Whether a turn could get somewhere without a new event from the socket.
    pub fn has_backlog(&self) -> bool {
        let can_go_on = self.may_have_input || !self.session.wants_input();
        can_go_on && !self.session.is_saturated()
    }

    pub fn has_output(&self) -> bool {
        self.session.has_output() || self.awaits_room
    }

    /// The client has said goodbye, and has had every reply.
    pub fn is_finished(&self) -> bool {
        self.session.is_finished() && !self.awaits_room
    }

    pub fn grow(&mut self, size_bytes: u64) {
        self.session.grow(size_bytes);
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.buffered.fetch_sub(self.charged_bytes, Ordering::Relaxed);
    }
}
