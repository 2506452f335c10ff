//! An authenticated connection.
//!
//! Invariant: it costs one system call to read and one to write. A short transfer proves that the
//! socket is drained or full, so no second call is made to be told so.

use std::io::{self, IoSlice, Read};

use holdfast_map::Endpoint;
use holdfast_wire::Message;
use holdfast_wire::frame::{FrameKey, FrameReader, FrameWriter};
use holdfast_wire::handshake::Session;
use mio::event::Event;
use mio::net::TcpStream;
use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use rustix::net::{SendAncillaryBuffer, SendFlags, sendmsg};
use smallvec::SmallVec;

use super::Breakage;
use super::landing::{BUFFER_BYTES, Landing};

const PARTS_PER_WRITE: usize = 128;

pub(super) struct Connection {
    pub peer: Endpoint,
    stream: TcpStream,
    sending: FrameKey,
    reader: FrameReader,
    writable: bool,
    /// No further event will come, so reading must go on to the end.
    closing: bool,
}

impl Connection {
    pub fn new(stream: TcpStream, session: Session) -> Self {
        let Session { peer, sending, receiving } = session;
        let reader = FrameReader::new(receiving);
        Self { peer, stream, sending, reader, writable: true, closing: false }
    }

    /// Returns whether there is something to read.
    pub fn handle_event(&mut self, event: &Event) -> bool {
        self.writable |= event.is_writable();
        self.closing |= event.is_read_closed() || event.is_error();
        event.is_readable() || self.closing
    }

    /// Reads once, so that a busy connection cannot starve the rest. Returns whether there may be
    /// more.
    pub fn read(
        &mut self,
        landing: &mut Landing,
        accept: impl FnMut(Message),
    ) -> Result<bool, Breakage> {
        match self.read_frames(landing, accept) {
            Ok((0, _)) => Err(Breakage::Closed),
            Ok((bytes, room)) => Ok(bytes == room || self.closing),
            Err(Breakage::Io(error)) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
            Err(breakage) => Err(breakage),
        }
    }

    /// Returns how many bytes came, and how many there was room for.
    fn read_frames(
        &mut self,
        landing: &mut Landing,
        accept: impl FnMut(Message),
    ) -> Result<(usize, usize), Breakage> {
        if let Some(frame) = self.reader.large_frame() {
            let room = frame.capacity() - frame.len();
            let bytes =
                rustix::io::read(&self.stream, spare_capacity(frame)).map_err(io::Error::from)?;
            self.reader.filled(accept)?;
            return Ok((bytes, room));
        }
        let landed = landing.read(|room| self.stream.read(room))?;
        self.reader.feed(landed.bytes(), landed.keeper(), accept)?;
        Ok((landed.bytes().len(), BUFFER_BYTES))
    }

    pub fn write(&mut self, outbox: &mut FrameWriter) -> Result<(), Breakage> {
        while self.writable && outbox.unsent_bytes() > 0 {
            let parts = outbox.seal(&mut self.sending).take(PARTS_PER_WRITE);
            let parts: SmallVec<[_; PARTS_PER_WRITE]> = parts.map(IoSlice::new).collect();
            let offered: usize = parts.iter().map(|part| part.len()).sum();
            let mut control = SendAncillaryBuffer::default();
            let sent = match sendmsg(&self.stream, &parts, &mut control, SendFlags::NOSIGNAL) {
                Ok(bytes) => bytes,
                Err(Errno::AGAIN) => 0,
                Err(error) => return Err(io::Error::from(error).into()),
            };
            drop(parts);
            outbox.mark_sent(sent);
            self.writable = sent == offered;
        }
        Ok(())
    }
}
