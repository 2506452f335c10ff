//! One NBD client's socket.
//!
//! Invariant: one turn takes a bounded amount from it and never waits for it, so a client that
//! floods, dribbles or reads nothing slows only its own volume.

use std::io::{self, Write};
use std::os::fd::AsFd;

use holdfast_block::VolumeId;
use holdfast_nbd::server::{Event, Exports, Limits, Session};
use holdfast_volume::{Answer, ClientId, Error, Lane, Origin, Request};
use mio::event::Source;
use mio::{Interest, Registry, Token};
use slab::Slab;

use super::translate::{self, Unanswered};
use crate::now;

const REQUESTS_PER_TURN: usize = 128;

pub trait Socket: AsFd + Write + Source + Send {}
impl<T: AsFd + Write + Source + Send> Socket for T {}

pub struct Connection {
    socket: Box<dyn Socket>,
    session: Session,
    /// By the tag that the lane knows the request by.
    tickets: Slab<Unanswered>,
    pub origin: Origin,
    /// A TCP client has none until it has named one.
    pub volume: Option<VolumeId>,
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
    /// The handshake has chosen this export.
    Opened(String),
}

impl Connection {
    pub fn new(socket: impl Socket + 'static, origin: Origin, volume: Option<VolumeId>) -> Self {
        Self {
            socket: Box::new(socket),
            session: Session::new(Limits::default()),
            tickets: Slab::new(),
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
        (self.awaits_room, self.listed_to_read, self.listed_to_write) = (false, false, false);
        self.socket.register(registry, token, Interest::READABLE)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        self.socket.deregister(registry)
    }

    pub fn handle_readable(&mut self) {
        self.may_have_input = true;
    }

    /// Reads the socket at most once, and passes requests to the lane while it has room.
    pub fn take_turn(
        &mut self,
        lane: &mut Lane,
        client: ClientId,
        exports: &dyn Exports,
    ) -> io::Result<Pause> {
        let (mut has_read, mut arrived_by) = (false, now());
        for _ in 0..REQUESTS_PER_TURN {
            if !lane.has_room(client) {
                break;
            }
            match self.session.poll(exports).map_err(io::Error::other)? {
                Some(Event::Opened(export)) => return Ok(Pause::Opened(export.name)),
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
        match self.session.receive(self.socket.as_fd()) {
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
    pub fn answer(&mut self, tag: u64, result: Result<Answer, Error>) -> Option<(u64, Request)> {
        let ticket = self.tickets.remove(tag as usize);
        let (ticket, next) = translate::reply(&mut self.session, ticket, result)?;
        Some((self.tickets.insert(ticket) as u64, next))
    }

    pub fn write(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        let is_full = !self.session.write_to(&mut self.socket)?;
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
        self.session.has_output()
    }

    /// The client has said goodbye, and has had every reply.
    pub fn is_finished(&self) -> bool {
        self.session.is_finished()
    }

    pub fn grow(&mut self, size_bytes: u64) {
        self.session.grow(size_bytes);
    }
}
