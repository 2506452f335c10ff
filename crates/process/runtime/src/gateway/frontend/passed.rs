//! An NBD connection without TLS, on its way from one program to the next.
//!
//! Invariant: its client is owed nothing, so to close it instead is always safe. That is just a restart.

use std::io;
use std::os::fd::OwnedFd;

use holdfast_gateway::{Asked, GuestId, Origin};
use holdfast_map::AttachmentId;
use holdfast_nbd::server::{Context, Limits, Session, Suspended};
use mio::net::{TcpStream, UnixStream};
use serde::{Deserialize, Serialize};

use super::{Frontend, Negotiated, Seat, nbd};

pub struct PassedConnection {
    pub client: PassedClient,
    pub socket: OwnedFd,
}

/// What the next program is told of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PassedClient {
    pub attachment: AttachmentId,
    /// `None` over TCP. The process that connected may have ended since, and its number be another's.
    guest: Option<u64>,
    /// The volume's, as it was then.
    pub reconnected_at_bytes: u64,
    size: u64,
    read_only: bool,
    structured: bool,
    contexts: Vec<(String, u32)>,
    input: Vec<u8>,
}

impl PassedClient {
    pub fn new(
        attachment: AttachmentId,
        origin: Origin,
        reconnected_at_bytes: u64,
        Suspended { size, read_only, structured, contexts, input }: Suspended,
    ) -> Self {
        let guest = match origin {
            Origin::Local(guest) => Some(guest.0),
            Origin::Remote => None,
        };
        let contexts = contexts.into_iter().map(|it| (it.name, it.id)).collect();
        Self {
            attachment,
            guest,
            reconnected_at_bytes,
            size,
            read_only,
            structured,
            contexts,
            input,
        }
    }

    pub fn origin(&self) -> Origin {
        self.guest.map_or(Origin::Remote, |it| Origin::Local(GuestId(it)))
    }

    pub fn has_input(&self) -> bool {
        !self.input.is_empty()
    }
}

impl PassedConnection {
    /// The lane judges it as a redial that names the attachment which it had.
    pub fn resume(self, seat: Seat) -> io::Result<Box<dyn Frontend>> {
        let PassedClient {
            attachment, guest, size, read_only, structured, contexts, input, ..
        } = self.client;
        let contexts = contexts.into_iter().map(|(name, id)| Context { name, id }).collect();
        let suspended = Suspended { size, read_only, structured, contexts, input };
        let session = Session::resume(Limits::default(), suspended);
        let socket = match guest {
            Some(_) => nbd::guard(UnixStream::from(self.socket), &seat),
            None => Box::new(TcpStream::from(self.socket)),
        };
        Negotiated { socket, session, asked: Asked::Attachment(attachment) }.resume(seat)
    }
}
