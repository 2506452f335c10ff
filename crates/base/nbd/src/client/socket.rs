//! A unix or TCP stream. Invariant: neither kind holds small messages back.

use std::io::{self, IoSlice, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use rustix::net::sockopt::{Timeout, set_socket_timeout};
use rustix::net::{
    AddressFamily, RecvFlags, SendAncillaryBuffer, SendFlags, SocketAddrUnix, SocketFlags,
    SocketType,
};

use super::Address;

pub struct Socket(OwnedFd);

impl Socket {
    /// Connects a blocking socket on which every call gives up after `timeout`.
    pub fn connect(address: &Address, timeout: Duration) -> io::Result<Self> {
        let limit = |fd: OwnedFd| -> io::Result<OwnedFd> {
            set_socket_timeout(&fd, Timeout::Recv, Some(timeout))?;
            set_socket_timeout(&fd, Timeout::Send, Some(timeout))?;
            Ok(fd)
        };
        match address {
            Address::Unix(path) => {
                // The limit comes first, because connecting blocks while the backlog is full.
                let (family, flags) = (AddressFamily::UNIX, SocketFlags::CLOEXEC);
                let fd = limit(rustix::net::socket_with(family, SocketType::STREAM, flags, None)?)?;
                rustix::net::connect(&fd, &SocketAddrUnix::new(path)?)?;
                Ok(Self(fd))
            }
            Address::Tcp { host, port } => {
                let mut stream = Err(io::Error::other("the host has no address"));
                for address in (host.as_str(), *port).to_socket_addrs()? {
                    stream = stream.or_else(|_| TcpStream::connect_timeout(&address, timeout));
                }
                let stream = stream?;
                stream.set_nodelay(true)?;
                Ok(Self(limit(stream.into())?))
            }
        }
    }

    pub fn stop_blocking(&self) -> io::Result<()> {
        Ok(rustix::io::ioctl_fionbio(self, true)?)
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        Ok(rustix::net::recv(self, buffer, RecvFlags::empty())?.0)
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        let mut control = SendAncillaryBuffer::default();
        Ok(rustix::net::sendmsg(self, slices, &mut control, SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
