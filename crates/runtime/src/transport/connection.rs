//! An authenticated connection.
//!
//! Invariant: it costs one system call to read and one to write. A short transfer proves that the
//! socket is drained or full, so no second call is made to be told so.

use std::io::{self, Read, Write};

use holdfast_map::Endpoint;
use holdfast_wire::Message;
use holdfast_wire::frame::{FrameKey, FrameReader, FrameWriter};
use holdfast_wire::handshake::Session;
use mio::event::Event;
use mio::net::TcpStream;

use super::Breakage;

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

    /// Reads at most `scratch`'s size, and returns whether there may be more.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        accept: impl FnMut(Message),
    ) -> Result<bool, Breakage> {
        match self.stream.read(scratch) {
            Ok(0) => Err(Breakage::Closed),
            Ok(bytes) => {
                self.reader.feed(&scratch[..bytes], accept)?;
                Ok(bytes == scratch.len() || self.closing)
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    pub fn write(&mut self, outbox: &mut FrameWriter) -> Result<(), Breakage> {
        if !self.writable || outbox.unsent_bytes() == 0 {
            return Ok(());
        }
        match self.stream.write(outbox.seal(&mut self.sending)) {
            Ok(bytes) => outbox.mark_sent(bytes),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => return Err(error.into()),
        }
        self.writable = outbox.unsent_bytes() == 0;
        Ok(())
    }

    pub fn shrink(&mut self) {
        self.reader.shrink();
    }
}
