//! The byte queues on either side of a socket.
//!
//! Invariant: a payload is shared rather than copied, except for the part of a message that had
//! already arrived when its buffer ran out.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};
use std::os::fd::BorrowedFd;

use bytes::{Buf, Bytes, BytesMut};
use rustix::net::{RecvFlags, recv};

use crate::protocol::REQUEST_HEADER_BYTES;

/// Small messages share one allocation, so a payload that is kept pins at most this much besides
/// itself.
const INBOX_BYTES: usize = 120 << 10;
const SLICES_PER_WRITE: usize = 64;

/// Bytes received and not yet parsed.
#[derive(Default)]
pub struct Inbox {
    /// Received bytes, then any zeroed room for more.
    buffer: BytesMut,
    filled: usize,
    /// How many bytes the parser last found that it needs before it can go on.
    wanted: usize,
}

impl From<Vec<u8>> for Inbox {
    fn from(bytes: Vec<u8>) -> Self {
        Self { filled: bytes.len(), buffer: Bytes::from(bytes).into(), wanted: 0 }
    }
}

impl Inbox {
    pub fn unparsed(&self) -> &[u8] {
        &self.buffer[..self.filled]
    }

    /// Room to receive into. It is never empty, and the awaited message will end up contiguous.
    pub fn room(&mut self) -> &mut [u8] {
        self.make_room();
        self.buffer.resize(self.buffer.capacity(), 0);
        &mut self.buffer[self.filled..]
    }

    /// Reads once, into room that need not be zeroed first. Returns how many bytes came, and
    /// whether they filled the room.
    #[allow(unsafe_code)]
    pub fn receive(&mut self, socket: BorrowedFd) -> io::Result<(usize, bool)> {
        self.make_room();
        self.buffer.truncate(self.filled);
        if self.filled == 0 {
            // If no payload is left in it, its start is still in the cache.
            _ = self.buffer.try_reclaim(self.buffer.capacity() + 1);
        }
        let ((came, unused), _) =
            recv(socket, self.buffer.spare_capacity_mut(), RecvFlags::empty())?;
        let outcome = (came.len(), unused.is_empty());
        self.filled += came.len();
        // SAFETY: `came` is the start of the spare capacity, which the kernel has just initialised.
        unsafe { self.buffer.set_len(self.filled) };
        Ok(outcome)
    }

    fn make_room(&mut self) {
        let needed = self.wanted.max(self.filled + 1);
        if self.buffer.capacity() < needed {
            // With the next header, each of a run of large messages goes straight to its own buffer.
            let mut fresh =
                BytesMut::with_capacity((needed + REQUEST_HEADER_BYTES).max(INBOX_BYTES));
            fresh.extend_from_slice(&self.buffer[..self.filled]);
            self.buffer = fresh;
        }
    }

    pub fn received(&mut self, bytes: usize) {
        self.filled += bytes;
        assert!(self.filled <= self.buffer.len(), "received more than there was room for");
    }

    /// The next `length` bytes, or `None` until they have all arrived.
    pub fn peek(&mut self, length: usize) -> Option<&[u8]> {
        self.wanted = length;
        self.buffer[..self.filled].get(..length)
    }

    /// Whether the parser is stuck until more arrives.
    pub fn is_starved(&self) -> bool {
        self.filled < self.wanted.max(1)
    }

    pub fn take(&mut self, length: usize) -> Option<Bytes> {
        self.peek(length)?;
        self.filled -= length;
        self.wanted = 0;
        let taken = self.buffer.split_to(length).freeze();
        if length + REQUEST_HEADER_BYTES > INBOX_BYTES {
            // The few bytes that follow would keep its whole buffer for as long as the connection idles.
            let mut rest = BytesMut::with_capacity(self.filled.max(REQUEST_HEADER_BYTES));
            rest.extend_from_slice(&self.buffer[..self.filled]);
            self.buffer = rest;
        }
        Some(taken)
    }

    /// Drops up to `length` bytes and says how many it dropped.
    pub fn skip(&mut self, length: usize) -> usize {
        let skipped = length.min(self.filled);
        self.buffer.advance(skipped);
        self.filled -= skipped;
        self.wanted = 0;
        skipped
    }
}

/// Bytes waiting to be sent: `sealed` in order, then `open`.
#[derive(Default)]
pub struct Outbox {
    sealed: VecDeque<Bytes>,
    sealed_bytes: usize,
    open: BytesMut,
    /// Since the connection began.
    pub sent_bytes: u64,
}

impl Outbox {
    /// Where headers go. Neighbouring ones end up in a single slice.
    pub fn header(&mut self) -> &mut BytesMut {
        if self.open.capacity() - self.open.len() < 64 {
            self.open.reserve(4096);
        }
        &mut self.open
    }

    pub fn share(&mut self, payload: Bytes) {
        for bytes in [self.open.split().freeze(), payload] {
            if !bytes.is_empty() {
                self.sealed_bytes += bytes.len();
                self.sealed.push_back(bytes);
            }
        }
    }

    pub fn len(&self) -> usize {
        self.sealed_bytes + self.open.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Fills the start of `slices` with what comes next, and says how many it filled.
    pub fn slices<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        let open = Some(&self.open[..]).filter(|open| !open.is_empty());
        let waiting = self.sealed.iter().map(|bytes| &bytes[..]).chain(open);
        slices.iter_mut().zip(waiting).map(|(slice, bytes)| *slice = IoSlice::new(bytes)).count()
    }

    pub fn sent(&mut self, mut bytes: usize) {
        self.sent_bytes += bytes as u64;
        while let Some(front) = self.sealed.front_mut() {
            let part = bytes.min(front.len());
            self.sealed_bytes -= part;
            bytes -= part;
            if part < front.len() {
                return front.advance(part);
            }
            self.sealed.pop_front();
        }
        self.open.advance(bytes);
    }

    /// Writes until nothing is left (`true`) or the socket is full (`false`).
    pub fn write_to(&mut self, socket: &mut impl Write) -> io::Result<bool> {
        while !self.is_empty() {
            let mut slices = [IoSlice::new(&[]); SLICES_PER_WRITE];
            let count = self.slices(&mut slices);
            match socket.write_vectored(&slices[..count]) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(bytes) => self.sent(bytes),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_is_zeroed_once_and_not_for_each_read() {
        let mut inbox = Inbox::default();
        inbox.room().fill(1);
        inbox.received(16);
        drop(inbox.take(16));
        assert!(inbox.room().iter().all(|&it| it == 1));
    }

    #[test]
    fn an_inbox_keeps_no_part_of_a_large_messages_buffer() {
        for following in [0, 5, REQUEST_HEADER_BYTES] {
            let (mut inbox, length) = (Inbox::default(), 2 * INBOX_BYTES);
            assert_eq!(inbox.peek(length), None);
            let room = inbox.room();
            room[..length].fill(1);
            room[length..][..following].fill(2);
            inbox.received(length + following);
            let message = inbox.take(length).unwrap();
            assert!(message.is_unique() && message.iter().all(|&it| it == 1));
            assert_eq!(inbox.peek(following), Some(&vec![2; following][..]));
            assert!(inbox.room().len() <= INBOX_BYTES);
        }
    }
}
