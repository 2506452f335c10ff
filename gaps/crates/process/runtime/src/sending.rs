//! Writes to a socket with the socket's own calls. `writev` would pass through the kernel's checks for
//! files first, which took about 1% of a busy process's time.

use std::io::{self, IoSlice, Write};
use std::os::fd::AsFd;

use rustix::net::{SendAncillaryBuffer, SendFlags, send, sendmsg};

pub(crate) struct Sending<Socket>(pub Socket);

impl<Socket: AsFd> Write for Sending<Socket> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(send(&self.0, bytes, SendFlags::NOSIGNAL)?)
    }

    fn write_vectored(&mut self, parts: &[IoSlice]) -> io::Result<usize> {
        if let [only] = parts {
            return self.write(only);
        }
        Ok(sendmsg(&self.0, parts, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
