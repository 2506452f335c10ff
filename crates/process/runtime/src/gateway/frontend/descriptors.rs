//! An NBD client has no reason to pass a descriptor. The kernel would close it on the lane's thread,
//! and closing a socket that lingers takes as long as its owner likes.
//!
//! Invariant: a lane neither receives one, nor closes a connection in which one may be waiting. From
//! Linux 6.16 the attempt can be made to fail at the sender. Any other connection is [`Wary`].
#![allow(unsafe_code)]

use std::io::{self, IoSlice, IoSliceMut, Write};
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};

use holdfast_nbd::server::Session;
use holdfast_vhost::Closer;
use mio::event::Source;
use mio::net::UnixStream;
use mio::{Interest, Registry, Token};
use rustix::net::{RecvAncillaryBuffer, RecvFlags, ReturnFlags, recvmsg};

use super::socket::Socket;

const SO_PASSRIGHTS: libc::c_int = 83;

/// For every connection that is made to the listener from now on.
pub fn refuse(listener: &impl AsRawFd) {
    let off: libc::c_int = 0;
    let (value, length) = ((&raw const off).cast(), size_of_val(&off) as libc::socklen_t);
    // SAFETY: the kernel reads `length` bytes of `off`, during the call.
    unsafe {
        libc::setsockopt(listener.as_raw_fd(), libc::SOL_SOCKET, SO_PASSRIGHTS, value, length)
    };
}

pub fn are_refused(socket: &UnixStream) -> bool {
    let mut on: libc::c_int = 1;
    let (value, mut length) = ((&raw mut on).cast(), size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: the kernel writes at most `length` bytes to `on`, during the call.
    unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            SO_PASSRIGHTS,
            value,
            &raw mut length,
        )
    };
    on == 0
}

/// It looks at bytes before it takes them, and is closed on another thread.
pub struct Wary {
    /// Until it is dropped.
    socket: Option<UnixStream>,
    closer: Closer,
}

impl Wary {
    pub fn new(socket: UnixStream, closer: Closer) -> Self {
        // A read would otherwise discard an urgent byte unseen, with whatever came with it.
        _ = rustix::net::sockopt::set_socket_oobinline(&socket, true);
        Self { socket: Some(socket), closer }
    }

    fn socket(&mut self) -> &mut UnixStream {
        self.socket.as_mut().expect("it has not been dropped")
    }
}

impl Drop for Wary {
    fn drop(&mut self) {
        self.closer.close(self.socket.take().map(Into::into).into_iter().collect());
    }
}

impl Socket for Wary {
    fn plain(&self) -> Option<BorrowedFd<'_>> {
        self.socket.as_ref()?.plain()
    }

    fn receive(&mut self, session: &mut Session) -> io::Result<(usize, bool)> {
        let (room, mut none) = (session.input_room(), RecvAncillaryBuffer::default());
        let seen =
            recvmsg(&*self.socket(), &mut [IoSliceMut::new(room)], &mut none, RecvFlags::PEEK)?;
        if seen.flags.contains(ReturnFlags::CTRUNC) {
            return Err(io::Error::other("the client has passed a descriptor"));
        }
        let bytes = rustix::io::read(&*self.socket(), &mut room[..seen.bytes])?;
        let has_filled_room = bytes == room.len();
        session.received(bytes);
        Ok((bytes, has_filled_room))
    }

    fn undelivered(&mut self, taken: u64) -> io::Result<Range<u64>> {
        self.socket().undelivered(taken)
    }
}

impl Write for Wary {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket().write(bytes)
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        self.socket().write_vectored(slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Source for Wary {
    fn register(&mut self, registry: &Registry, token: Token, to: Interest) -> io::Result<()> {
        self.socket().register(registry, token, to)
    }

    fn reregister(&mut self, registry: &Registry, token: Token, to: Interest) -> io::Result<()> {
        self.socket().reregister(registry, token, to)
    }

    fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        self.socket().deregister(registry)
    }
}
