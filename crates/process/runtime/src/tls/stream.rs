//! An encrypted socket whose handshake is over, for an event loop.
//!
//! Invariant: as with a plain socket, a short read means that there is no more until the next
//! event. Unlike one, it may hold bytes that it has taken, until [`Write::flush`] succeeds.

use std::cell::Cell;
use std::io::{self, BufRead, IoSlice, Read, Write};
use std::ops::Range;

use mio::event::Source;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustix::buffer::spare_capacity;
use rustix::net::{RecvFlags, recv};

use crate::sending::Sending;

/// The most that one system call moves, either way.
const BATCH_BYTES: usize = 128 << 10;

thread_local! {
    /// A thread's connections take turns with it. So it stays in the cache, and an idle connection has none.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub struct TlsStream {
    socket: TcpStream,
    tls: rustls::Connection,
    /// rustls would read the socket 4 KiB at a time. It has no room unless some of it is still to be decrypted.
    arrived: Vec<u8>,
    decrypted: usize,
    /// The encrypted bytes that have gone into the socket.
    sent: u64,
}

impl TlsStream {
    pub fn new(socket: TcpStream, mut tls: rustls::Connection) -> Self {
        tls.set_buffer_limit(Some(BATCH_BYTES));
        Self { socket, tls, arrived: Vec::new(), decrypted: 0, sent: 0 }
    }

    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Where the encrypted bytes begin and end that have yet to go into the socket.
    pub fn unsent(&mut self) -> io::Result<Range<u64>> {
        let state = self.tls.process_new_packets().map_err(io::Error::other)?;
        Ok(self.sent..self.sent + state.tls_bytes_to_write() as u64)
    }

    pub fn has_unsent(&self) -> bool {
        self.tls.wants_write()
    }

    /// Like a read, into the room that `buffer` has beyond its length.
    pub fn append_to(&mut self, buffer: &mut Vec<u8>) -> io::Result<usize> {
        self.decrypt(buffer.capacity() - buffer.len(), |_, part| buffer.extend_from_slice(part))
    }

    /// Gives `take` up to `room` bytes, in parts, each with how many came before it.
    fn decrypt(&mut self, room: usize, take: impl FnMut(usize, &[u8])) -> io::Result<usize> {
        if self.arrived.capacity() == 0 {
            self.arrived = SPARE.take();
            self.arrived.reserve_exact(BATCH_BYTES);
        }
        let outcome = self.decrypt_arrivals(room, take);
        if self.decrypted == self.arrived.len() {
            self.arrived.clear();
            self.decrypted = 0;
            SPARE.set(std::mem::take(&mut self.arrived));
        }
        outcome
    }

    fn decrypt_arrivals(
        &mut self,
        room: usize,
        mut take: impl FnMut(usize, &[u8]),
    ) -> io::Result<usize> {
        let (mut filled, mut is_drained) = (0, false);
        while filled < room {
            let mut reader = self.tls.reader();
            match reader.fill_buf() {
                Ok([]) => break,
                Ok(plain) => {
                    let bytes = plain.len().min(room - filled);
                    take(filled, &plain[..bytes]);
                    reader.consume(bytes);
                    filled += bytes;
                }
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
                Err(_) if self.decrypted < self.arrived.len() => {
                    self.decrypted += self.tls.read_tls(&mut &self.arrived[self.decrypted..])?;
                    self.tls.process_new_packets().map_err(io::Error::other)?;
                }
                Err(_) if is_drained && filled > 0 => break,
                Err(_) => {
                    self.arrived.clear();
                    self.decrypted = 0;
                    match recv(&self.socket, spare_capacity(&mut self.arrived), RecvFlags::empty())
                    {
                        Ok((0, _)) => break,
                        Ok((bytes, _)) => is_drained = bytes < self.arrived.capacity(),
                        Err(_) if filled > 0 => break,
                        Err(error) => return Err(error.into()),
                    }
                }
            }
        }
        Ok(filled)
    }
}

impl Read for TlsStream {
    fn read(&mut self, room: &mut [u8]) -> io::Result<usize> {
        self.decrypt(room.len(), |at, part| room[at..][..part.len()].copy_from_slice(part))
    }
}

impl Write for TlsStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    /// Takes all, unless the socket fills.
    fn write_vectored(&mut self, parts: &[IoSlice]) -> io::Result<usize> {
        self.flush()?;
        let mut taken = self.tls.writer().write_vectored(parts)?;
        let mut rest = Vec::new();
        if taken < parts.iter().map(|part| part.len()).sum() {
            rest.extend_from_slice(parts);
        }
        let (mut rest, mut step) = (&mut rest[..], taken);
        loop {
            match self.flush() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(taken),
                flushed => flushed?,
            }
            if !rest.is_empty() {
                IoSlice::advance_slices(&mut rest, step);
            }
            if rest.is_empty() {
                return Ok(taken);
            }
            step = self.tls.writer().write_vectored(rest)?;
            taken += step;
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while self.tls.wants_write() {
            self.sent += self.tls.write_tls(&mut Sending(&self.socket))? as u64;
        }
        Ok(())
    }
}

impl Source for TlsStream {
    fn register(&mut self, registry: &Registry, token: Token, to: Interest) -> io::Result<()> {
        self.socket.register(registry, token, to)
    }

    fn reregister(&mut self, registry: &Registry, token: Token, to: Interest) -> io::Result<()> {
        self.socket.reregister(registry, token, to)
    }

    fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        self.socket.deregister(registry)
    }
}
