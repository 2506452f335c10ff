//! A unix or TCP stream, perhaps encrypted.
//!
//! Invariant: it holds nothing back once [`Write::flush`] has succeeded.

use std::io::{self, BufReader, IoSlice, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use rustix::net::sockopt::{Timeout, set_socket_timeout};
use rustix::net::{
    AddressFamily, RecvFlags, SendAncillaryBuffer, SendFlags, SocketAddrUnix, SocketFlags,
    SocketType,
};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ClientConnection};

use super::Address;

/// rustls would read the socket 4 KiB at a time.
const BATCH_BYTES: usize = 128 << 10;

pub enum Socket {
    Plain(Plain),
    Tls(BufReader<Plain>, Box<ClientConnection>),
}

impl Socket {
    pub fn encrypted(plain: Plain, config: Arc<ClientConfig>, to: &Address) -> io::Result<Self> {
        let host = match to {
            Address::Tcp { host, .. } => host,
            Address::Unix(_) => "localhost",
        };
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let mut tls = ClientConnection::new(config, name).map_err(io::Error::other)?;
        let mut plain = BufReader::with_capacity(BATCH_BYTES, plain);
        tls.complete_io(plain.get_mut())?;
        Ok(Self::Tls(plain, Box::new(tls)))
    }

    pub fn peer_certificates(&self) -> &[CertificateDer<'static>] {
        match self {
            Self::Plain(_) => &[],
            Self::Tls(_, tls) => tls.peer_certificates().unwrap_or_default(),
        }
    }

    pub fn stop_blocking(&self) -> io::Result<()> {
        Ok(rustix::io::ioctl_fionbio(self, true)?)
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Plain(plain) => plain.as_fd(),
            Self::Tls(plain, _) => plain.get_ref().as_fd(),
        }
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (plain, tls) = match self {
            Self::Plain(plain) => return plain.read(buffer),
            Self::Tls(plain, tls) => (plain, tls),
        };
        while tls.wants_read() && tls.read_tls(plain)? > 0 {
            tls.process_new_packets().map_err(io::Error::other)?;
        }
        tls.reader().read(buffer)
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.flush()?;
        match self {
            Self::Plain(plain) => plain.write_vectored(slices),
            Self::Tls(_, tls) => tls.writer().write_vectored(slices),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while let Self::Tls(plain, tls) = self
            && tls.wants_write()
        {
            tls.write_tls(plain.get_mut())?;
        }
        Ok(())
    }
}

pub struct Plain(OwnedFd);

impl Plain {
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
}

impl AsFd for Plain {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Read for Plain {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        Ok(rustix::net::recv(self, buffer, RecvFlags::empty())?.0)
    }
}

impl Write for Plain {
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
