//! Matching replies to requests.
//!
//! Invariant: a read succeeds only if the server accounted for each of its bytes exactly once, so
//! this client never makes up data on a server's behalf.

use bytes::{Buf, Bytes, BytesMut};
use rustc_hash::FxHashMap;

use super::{Answer, Completion, Error, Failure};
use crate::buffers::Inbox;
use crate::protocol::{
    CHUNK_HEADER_BYTES, CHUNK_MAGIC, SIMPLE_REPLY_BYTES, SIMPLE_REPLY_MAGIC, chunk, request as kind,
};
use crate::{Errno, Extent, MAXIMUM_PAYLOAD};

const MALFORMED: Error = Error::Protocol("a reply's contents do not fit its request");
const UNASKED: Error = Error::Protocol("it answered a request that was not waiting");

/// A request that awaits its reply, with the chunks that have come so far.
#[derive(Default)]
struct Waiting {
    kind: u16,
    offset: u64,
    length: usize,
    /// Start, length and contents; a hole has none.
    pieces: Vec<(usize, usize, Bytes)>,
    piece_bytes: usize,
    extents: Vec<Extent>,
    failure: Option<Failure>,
}

#[derive(Default)]
pub struct Replies {
    waiting: FxHashMap<u64, Waiting>,
}

impl Replies {
    pub fn expect(&mut self, cookie: u64, kind: u16, offset: u64, length: u32) {
        let waiting = Waiting { kind, offset, length: length as usize, ..Waiting::default() };
        assert!(self.waiting.insert(cookie, waiting).is_none(), "cookie {cookie} is in use");
    }

    pub fn in_flight(&self) -> usize {
        self.waiting.len()
    }

    /// The next whole reply among the bytes received.
    pub fn parse(&mut self, inbox: &mut Inbox) -> Result<Option<Completion>, Error> {
        loop {
            let Some(mut header) = inbox.peek(SIMPLE_REPLY_BYTES) else { return Ok(None) };
            let (magic, word, cookie) = (header.get_u32(), header.get_u32(), header.get_u64());
            if magic != SIMPLE_REPLY_MAGIC && magic != CHUNK_MAGIC {
                return Err(Error::Protocol("a reply has the wrong magic number"));
            }
            let waiting = self.waiting.get_mut(&cookie).ok_or(UNASKED)?;
            let done = match magic {
                SIMPLE_REPLY_MAGIC => waiting.take_simple(word, inbox),
                _ => waiting.take_chunk((word >> 16) as u16, word as u16, inbox)?,
            };
            match done {
                None => return Ok(None),
                Some(false) => {}
                Some(true) => {
                    let result = self.waiting.remove(&cookie).ok_or(UNASKED)?.finish()?;
                    return Ok(Some(Completion { cookie, result }));
                }
            }
        }
    }
}

/// Each `take_` method gives `None` until its message has arrived, then whether it was the last.
impl Waiting {
    fn take_simple(&mut self, errno: u32, inbox: &mut Inbox) -> Option<bool> {
        if errno == 0 && self.kind == kind::READ {
            let message = inbox.take(SIMPLE_REPLY_BYTES + self.length)?;
            self.pieces.push((0, self.length, message.slice(SIMPLE_REPLY_BYTES..)));
        } else {
            inbox.skip(SIMPLE_REPLY_BYTES);
        }
        if errno != 0 {
            self.failure = Some(Failure { errno: Errno::from_wire(errno), message: String::new() });
        }
        Some(true)
    }

    fn take_chunk(
        &mut self,
        flags: u16,
        kind: u16,
        inbox: &mut Inbox,
    ) -> Result<Option<bool>, Error> {
        let Some(header) = inbox.peek(CHUNK_HEADER_BYTES) else { return Ok(None) };
        let length = (&header[SIMPLE_REPLY_BYTES..]).get_u32() as usize;
        if length > self.length.max(MAXIMUM_PAYLOAD as usize) + 8 {
            return Err(MALFORMED);
        }
        let Some(mut body) = inbox.take(CHUNK_HEADER_BYTES + length) else { return Ok(None) };
        body.advance(CHUNK_HEADER_BYTES);
        match (kind, self.kind) {
            (chunk::NONE, _) if length == 0 => {}
            (chunk::DATA, kind::READ) if length > 8 => {
                self.add_piece(body.get_u64(), length - 8, body)?;
            }
            (chunk::HOLE, kind::READ) if length == 12 => {
                self.add_piece(body.get_u64(), body.get_u32() as usize, Bytes::new())?;
            }
            (chunk::BLOCK_STATUS, kind::BLOCK_STATUS) if length % 8 == 4 => {
                let extent =
                    |mut pair: &[u8]| Extent { length: pair.get_u32(), flags: pair.get_u32() };
                self.extents = body[4..].chunks(8).map(extent).collect();
            }
            _ if kind & chunk::ERROR_BIT != 0 && length >= 6 => {
                let (errno, message_bytes) = (body.get_u32(), usize::from(body.get_u16()));
                let message = String::from_utf8_lossy(body.get(..message_bytes).ok_or(MALFORMED)?);
                self.failure =
                    Some(Failure { errno: Errno::from_wire(errno), message: message.into() });
            }
            _ => return Err(MALFORMED),
        }
        Ok(Some(flags & chunk::FLAG_DONE != 0))
    }

    fn add_piece(&mut self, offset: u64, length: usize, data: Bytes) -> Result<(), Error> {
        let start = offset.checked_sub(self.offset).ok_or(MALFORMED)? as usize;
        self.piece_bytes += length;
        if length == 0 || start >= self.length || self.piece_bytes > self.length {
            return Err(MALFORMED);
        }
        self.pieces.push((start, length, data));
        Ok(())
    }

    fn finish(mut self) -> Result<Result<Answer, Failure>, Error> {
        if let Some(failure) = self.failure.take() {
            return Ok(Err(failure));
        }
        Ok(Ok(match self.kind {
            kind::READ => Answer::Data(self.assemble()?),
            kind::BLOCK_STATUS if self.extents.is_empty() => return Err(MALFORMED),
            kind::BLOCK_STATUS => Answer::Extents(self.extents),
            _ => Answer::Done,
        }))
    }

    fn assemble(mut self) -> Result<Bytes, Error> {
        if let [(0, _, data)] = &mut self.pieces[..]
            && data.len() == self.length
        {
            return Ok(std::mem::take(data));
        }
        self.pieces.sort_unstable_by_key(|(start, ..)| *start);
        let mut whole = BytesMut::with_capacity(self.length);
        for (start, length, data) in self.pieces {
            if start != whole.len() {
                return Err(MALFORMED);
            }
            whole.extend_from_slice(&data);
            whole.resize(start + length, 0);
        }
        if whole.len() == self.length { Ok(whole.freeze()) } else { Err(MALFORMED) }
    }
}
