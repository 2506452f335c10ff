//! One thread of the gateway. Invariant: every request makes one trip to a server, apart from a
//! flush that follows a write.

use std::convert::Infallible;
use std::ops::Range;
use std::os::fd::AsFd;
use std::path::Path;

use anyhow::ensure;
use bytes::Bytes;
use holdfast_nbd::server::{Event, Export, Limits, Request, Segment, Session, Ticket};
use holdfast_nbd::{Command, Errno, Extent};
use mio::net::{UnixListener, UnixStream};
use mio::{Interest, Token};
use slab::Slab;

use crate::SERVERS;
use crate::link::{FIRST_FREE_TOKEN, Kind, Links, Message, unless_blocked};

/// Listeners take the tokens below it, by volume. The others count guests, and are never used again.
const FIRST_GUEST_TOKEN: usize = 1 << 32;

struct Volume {
    listener: UnixListener,
    export: Export,
    contents: Vec<u8>,
    is_written_since_flush: bool,
}

struct Guest {
    socket: UnixStream,
    session: Session,
    volume: usize,
    may_have_input: bool,
    /// Watched for only when it is lacking, or every answer that the guest reads would wake us.
    awaits_room: bool,
}

struct Unanswered {
    guest: usize,
    ticket: Ticket,
    read: Option<Range<usize>>,
}

pub struct Gateway {
    pub links: Links,
    volumes: Vec<Volume>,
    guests: Vec<Option<Guest>>,
    unanswered: Slab<Unanswered>,
    last_primary: usize,
}

impl Gateway {
    pub fn new(links: Links) -> Self {
        let (volumes, guests, unanswered, last_primary) = Default::default();
        Self { links, volumes, guests, unanswered, last_primary }
    }

    pub fn add_volume(&mut self, socket: &Path, bytes: usize) -> anyhow::Result<()> {
        let mut listener = UnixListener::bind(socket)?;
        let token = Token(FIRST_FREE_TOKEN + self.volumes.len());
        self.links.registry().register(&mut listener, token, Interest::READABLE)?;
        let export = Export::new("floor", bytes as u64);
        self.volumes.push(Volume {
            listener,
            export,
            contents: vec![0; bytes],
            is_written_since_flush: false,
        });
        Ok(())
    }

    pub fn run(mut self) -> anyhow::Result<Infallible> {
        let (mut messages, mut ready, mut to_attend) = (Vec::new(), Vec::new(), Vec::new());
        loop {
            self.links.wait(&mut messages, &mut ready)?;
            to_attend
                .extend(messages.drain(..).filter_map(|(_, message)| self.answer(message.tag)));
            for Token(token) in ready.drain(..) {
                let Some(index) = token.checked_sub(FIRST_GUEST_TOKEN) else {
                    self.accept(token - FIRST_FREE_TOKEN, &mut to_attend)?;
                    continue;
                };
                self.guests[index].iter_mut().for_each(|guest| guest.may_have_input = true);
                to_attend.push(index);
            }
            for index in to_attend.drain(..) {
                // A guest that has gone or misbehaves is dropped.
                let guest = self.guests[index].take();
                self.guests[index] = guest.and_then(|guest| self.attend(index, guest).ok());
            }
            self.links.flush()?;
        }
    }

    fn accept(&mut self, volume: usize, to_attend: &mut Vec<usize>) -> anyhow::Result<()> {
        while let Some((mut socket, _)) = unless_blocked(self.volumes[volume].listener.accept())? {
            let token = Token(FIRST_GUEST_TOKEN + self.guests.len());
            self.links.registry().register(&mut socket, token, Interest::READABLE)?;
            let session = Session::new(Limits::default());
            to_attend.push(self.guests.len());
            let guest = Guest { socket, session, volume, may_have_input: true, awaits_room: false };
            self.guests.push(Some(guest));
        }
        Ok(())
    }

    /// Returns the guest, if it is still there.
    fn answer(&mut self, tag: u32) -> Option<usize> {
        let Unanswered { guest, ticket, read } = self.unanswered.remove(tag as usize);
        let Guest { session, volume, .. } = self.guests[guest].as_mut()?;
        match read {
            Some(range) => {
                let data = Bytes::copy_from_slice(&self.volumes[*volume].contents[range]);
                session.reply_data(ticket, &[Segment::Data(data)]);
            }
            None => session.reply_done(ticket),
        }
        Some(guest)
    }

    /// Sends what it has been answered, and takes what it asks.
    fn attend(&mut self, index: usize, mut guest: Guest) -> anyhow::Result<Guest> {
        let mut is_full = !guest.session.write_to(&mut guest.socket)?;
        loop {
            match guest.session.poll(&self.volumes[guest.volume].export)? {
                Some(Event::Opened(_)) => {}
                Some(Event::Request(request)) => self.start(index, &mut guest, request),
                None if guest.may_have_input && guest.session.wants_input() => {
                    let received = unless_blocked(guest.session.receive(guest.socket.as_fd()))?;
                    ensure!(!matches!(received, Some((0, _))), "it has hung up");
                    guest.may_have_input = received.is_some_and(|(_, filled_room)| filled_room);
                }
                None if is_full || !guest.session.has_output() => break,
                None => is_full = !guest.session.write_to(&mut guest.socket)?,
            }
        }
        ensure!(!guest.session.is_finished(), "it has said goodbye");
        if is_full != std::mem::replace(&mut guest.awaits_room, is_full) {
            let to =
                if is_full { Interest::READABLE | Interest::WRITABLE } else { Interest::READABLE };
            let token = Token(FIRST_GUEST_TOKEN + index);
            self.links.registry().reregister(&mut guest.socket, token, to)?;
        }
        Ok(guest)
    }

    fn start(&mut self, index: usize, guest: &mut Guest, Request { command, ticket }: Request) {
        let volume = &mut self.volumes[guest.volume];
        let (kind, read, data) = match command {
            Command::Write { offset, data, .. } => {
                volume.is_written_since_flush = true;
                volume.contents[offset as usize..][..data.len()].copy_from_slice(&data);
                (Kind::Write, None, data)
            }
            Command::Read { offset, length } => {
                (Kind::Read, Some(offset as usize..offset as usize + length as usize), Bytes::new())
            }
            Command::Flush => match std::mem::take(&mut volume.is_written_since_flush) {
                true => return guest.session.reply_done(ticket),
                false => (Kind::Check, None, Bytes::new()),
            },
            Command::Status { length, .. } => {
                return guest.session.reply_extents(ticket, &[[Extent::data(length)]]);
            }
            _ => {
                return guest.session.reply_error(
                    ticket,
                    Errno::Invalid,
                    "it only reads and writes",
                );
            }
        };
        let read_bytes = read.as_ref().map_or(0, |range| range.len() as u32);
        let tag = self.unanswered.insert(Unanswered { guest: index, ticket, read }) as u32;
        self.last_primary = (self.last_primary + 1) % SERVERS;
        self.links.send(self.last_primary, &Message { kind, tag, read_bytes, data });
    }
}
