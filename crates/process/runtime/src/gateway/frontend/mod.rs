//! The protocols in which guests reach their volumes, behind one interface.
//!
//! Invariant: no call waits for a client, and each does a bounded amount of work. So a client that
//! floods, dribbles or reads nothing slows only its own volume.

mod descriptors;
mod idle;
mod nbd;
mod passed;
mod socket;
mod translate;
mod vhost_user;

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use holdfast_block::Time;
use holdfast_gateway::{Asked, ClientId, Completion, Lane};
use holdfast_nbd::server::{Export, Suspended};
use holdfast_vhost::{Closer, Migrations};
use mio::net::UnixStream;
use mio::{Registry, Token};

pub use self::descriptors::refuse as refuse_descriptors;
pub use self::idle::IdleConnection;
pub use self::nbd::{Buffered, MOST_BUFFERED_BYTES, Negotiated};
pub use self::passed::{PassedClient, PassedConnection};
pub use self::translate::{ByFullName, contexts, departed, export, is_departed};

const REQUESTS_PER_TURN: usize = 128;
/// Set in a client's token, it stands for that client's bell.
pub const BELL: usize = 1 << 61;

/// One client's connection. After an [`End`], only [`close`](Self::close) may be called.
pub trait Frontend: Send {
    /// Once this is known, the client waits until it is accepted or refused.
    fn asked(&self) -> Option<Asked>;

    /// Lets the handshake end. Without a disk, every request will fail.
    fn accept(&mut self, has_disk: bool);

    /// Ends the connection, and tells the client why if its protocol can.
    fn refuse(self: Box<Self>, why: &str);

    fn wake(&mut self, signal: Signal) -> Result<(), End>;

    /// Has the connection fail soon if its client has gone without a word.
    fn probe(&self) -> io::Result<()> {
        Ok(())
    }

    /// Another handle on a connection over TCP, if the client is owed nothing for what has been read from it.
    fn idle_socket(&self) -> Option<io::Result<OwnedFd>> {
        None
    }

    /// Another handle on the connection, and all that another program needs to go on with it, if one could.
    fn suspend(&self) -> Option<io::Result<(OwnedFd, Suspended)>> {
        None
    }

    /// It makes no system call.
    fn input(&self) -> Input;

    /// Has the client announce its next request, so that it need not be watched.
    fn rest(&mut self) -> Result<(), End>;

    /// Whether its own buffers can take another request.
    fn has_room(&self) -> bool;

    /// Passes one turn's requests to the lane, while that has room.
    fn read(&mut self, lane: &mut Lane) -> Result<Input, End>;

    /// The client may hear of it only at the next [`send`](Self::send).
    fn complete(&mut self, lane: &mut Lane, completion: Completion) -> Result<(), End>;

    fn has_output(&self) -> bool;

    /// Whether it has yet to answer a request, in a way that keeps it from being [suspended](Self::suspend).
    fn owes_an_answer(&self) -> bool {
        self.has_output()
    }

    /// Tells the client what it has yet to hear. Returns when to call again, if no signal will say.
    fn send(&mut self, lane: &mut Lane) -> Result<Option<Time>, End>;

    /// The volume has grown, or has other snapshots to be compared with.
    fn update(&mut self, export: &Export);

    /// In requests, and in answers that the client has not read.
    fn held_bytes(&self) -> usize;

    /// Returns whether the client has said goodbye. Its unread requests are dropped.
    fn close(self: Box<Self>) -> bool;
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Signal {
    /// Its socket has bytes, or room for some.
    Socket,
    /// It will send nothing more, but may still be waiting for answers.
    HalfClosed,
    /// It has put requests in shared memory.
    Bell,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Input {
    /// A turn could get somewhere.
    Ready,
    /// A request may come with no signal.
    Watch,
    /// A signal will come first.
    Quiet,
}

pub enum End {
    /// The client has ended the connection.
    Left,
    /// The gateway must, for this reason.
    Failed(String),
}

/// What a lane gives a new client.
pub struct Seat {
    pub token: Token,
    pub registry: Arc<Registry>,
    pub export: Export,
    pub serial: String,
    pub closer: Closer,
    pub buffered: Buffered,
    /// The gateway would know another connection of the same process.
    pub is_seen: bool,
    pub migrations: Migrations,
}

/// A connection's token is also its id, and is never used again.
pub fn client_id(token: Token) -> ClientId {
    ClientId(token.0 as u64)
}

pub use holdfast_gateway::Frontend as Protocol;

/// Each volume has a socket for each.
pub const PROTOCOLS: [Protocol; 2] = [Protocol::Nbd, Protocol::VhostUser];

pub fn extension(protocol: Protocol) -> &'static str {
    match protocol {
        Protocol::Nbd => "sock",
        Protocol::VhostUser => holdfast_vhost::SOCKET_EXTENSION,
    }
}

/// For one volume. A vhost-user client may hold hundreds of descriptors, and a guest needs only one.
pub fn most_clients(protocol: Protocol) -> usize {
    match protocol {
        Protocol::Nbd => 256,
        Protocol::VhostUser => 4,
    }
}

/// For a client on this host. `by_socket` is what its choice of socket has asked for.
pub fn open(
    protocol: Protocol,
    socket: UnixStream,
    by_socket: Asked,
    seat: Seat,
) -> io::Result<Box<dyn Frontend>> {
    match protocol {
        Protocol::Nbd => nbd::open(socket, seat),
        Protocol::VhostUser => vhost_user::open(socket, by_socket, seat),
    }
}
