//! The kinds of socket that an NBD client can have.
//!
//! Invariant: bytes count as delivered only where they would outlive this process and this machine.
//! Over TCP that is once the client's machine has acknowledged them, since a gateway that dies
//! resets its connections, and the kernel then discards whatever it has not sent.

use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::Duration;

use holdfast_nbd::server::Session;
use mio::event::Source;
use mio::net::{TcpStream, UnixStream};

use crate::sending::Sending;
use crate::tls::TlsStream;

pub trait Socket: Write + Source + Send {
    /// Returns how many bytes came, and whether they filled the room that there was.
    fn receive(&mut self, session: &mut Session) -> io::Result<(usize, bool)>;

    /// Returns whether it has taken all that the session has to say.
    fn send(mut self: &mut Self, session: &mut Session) -> io::Result<bool> {
        session.write_to(&mut self)
    }

    fn tcp(&self) -> Option<&TcpStream> {
        None
    }

    /// Unless it is encrypted.
    fn plain(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    /// Has the connection fail soon if its other end has gone without a word.
    fn probe(&self) -> io::Result<()> {
        self.tcp().map_or(Ok(()), probe)
    }

    /// Given how many bytes it has taken, says which of them are not yet delivered. The range counts
    /// bytes as they are on the wire, and ends after the last that was taken.
    fn undelivered(&mut self, taken: u64) -> io::Result<Range<u64>>;
}

impl Socket for UnixStream {
    fn plain(&self) -> Option<BorrowedFd<'_>> {
        Some(self.as_fd())
    }

    fn receive(&mut self, session: &mut Session) -> io::Result<(usize, bool)> {
        session.receive(self.as_fd())
    }

    fn send(&mut self, session: &mut Session) -> io::Result<bool> {
        session.write_to(&mut Sending(self))
    }

    fn undelivered(&mut self, taken: u64) -> io::Result<Range<u64>> {
        Ok(taken..taken)
    }
}

impl Socket for TcpStream {
    fn plain(&self) -> Option<BorrowedFd<'_>> {
        Some(self.as_fd())
    }

    fn tcp(&self) -> Option<&TcpStream> {
        Some(self)
    }

    fn receive(&mut self, session: &mut Session) -> io::Result<(usize, bool)> {
        session.receive(self.as_fd())
    }

    fn undelivered(&mut self, taken: u64) -> io::Result<Range<u64>> {
        Ok(taken.saturating_sub(unacknowledged(self)?)..taken)
    }
}

impl Socket for TlsStream {
    fn tcp(&self) -> Option<&TcpStream> {
        Some(self.socket())
    }

    fn receive(&mut self, session: &mut Session) -> io::Result<(usize, bool)> {
        let room = session.input_room();
        let (bytes, room) = (self.read(room)?, room.len());
        session.received(bytes);
        Ok((bytes, bytes == room))
    }

    fn undelivered(&mut self, _: u64) -> io::Result<Range<u64>> {
        let unsent = self.unsent()?;
        Ok(unsent.start.saturating_sub(unacknowledged(self.socket())?)..unsent.end)
    }
}

fn probe(socket: &TcpStream) -> io::Result<()> {
    const EVERY: Duration = Duration::from_secs(1);
    rustix::net::sockopt::set_tcp_keepintvl(socket, EVERY)?;
    Ok(rustix::net::sockopt::set_tcp_keepidle(socket, EVERY)?)
}

/// How many of the bytes that were written to the socket its peer has yet to acknowledge.
#[allow(unsafe_code)]
fn unacknowledged(socket: &TcpStream) -> io::Result<u64> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: for a socket this request writes one `int`, and keeps no pointer.
    match unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) } {
        0 => Ok(bytes.unsigned_abs().into()),
        _ => Err(io::Error::last_os_error()),
    }
}
