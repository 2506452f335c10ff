//! Answering requests. Invariant: a reply is queued whole, and a read's covers exactly its range.

use bytes::{BufMut, Bytes};

use super::request::Header;
use super::{Session, Ticket};
use crate::protocol::{
    CHUNK_MAGIC, MAXIMUM_STRING_BYTES, SIMPLE_REPLY_MAGIC, chunk, request as kind, request_flag,
};
use crate::{Errno, Extent};

static ZEROS: [u8; 64 << 10] = [0; 64 << 10];

/// A piece of a read's answer.
#[derive(Clone, Debug)]
pub enum Segment {
    Data(Bytes),
    /// This many zeros, which are sent as a hole if the client understands holes.
    Zeros(u32),
}

impl Segment {
    fn length(&self) -> usize {
        match self {
            Self::Data(data) => data.len(),
            Self::Zeros(length) => *length as usize,
        }
    }
}

impl Session {
    /// Reports that a write, flush, trim or zeroing succeeded.
    pub fn reply_done(&mut self, ticket: Ticket) {
        let header = self.redeem(ticket);
        assert!(!matches!(header.kind, kind::READ | kind::BLOCK_STATUS), "an answer is missing");
        self.put_simple(header, 0);
    }

    /// Answers a read with segments, none of them empty, that together cover its range.
    pub fn reply_data(&mut self, ticket: Ticket, segments: &[Segment]) {
        let header = self.redeem(ticket);
        assert_eq!(header.kind, kind::READ);
        assert_eq!(segments.iter().map(Segment::length).sum::<usize>(), header.length as usize);
        if !self.terms.structured {
            self.put_simple(header, 0);
            return segments.iter().for_each(|segment| self.put_segment(segment));
        }
        let end = header.offset + u64::from(header.length);
        let mut offset = header.offset;
        for run in segments.chunk_by(|a, b| std::mem::discriminant(a) == std::mem::discriminant(b))
        {
            let length = run.iter().map(Segment::length).sum::<usize>();
            let last = offset + length as u64 == end;
            if let Segment::Zeros(_) = run[0] {
                self.put_chunk(header, chunk::HOLE, last, 12);
                self.outbox.header().put_u64(offset);
                self.outbox.header().put_u32(length as u32);
            } else {
                self.put_chunk(header, chunk::DATA, last, 8 + length);
                self.outbox.header().put_u64(offset);
                run.iter().for_each(|segment| self.put_segment(segment));
            }
            offset += length as u64;
        }
    }

    /// Answers block status with one list for each of [`Self::contexts`]. A list starts at the
    /// request's offset and may end early or late; it is merged and clipped here.
    pub fn reply_extents(&mut self, ticket: Ticket, lists: &[impl AsRef<[Extent]>]) {
        let header = self.redeem(ticket);
        assert_eq!(header.kind, kind::BLOCK_STATUS);
        assert_eq!(lists.len(), self.terms.contexts.len(), "one list for each selected context");
        for (id, list) in (1..).zip(lists) {
            let mut extents = merge_and_clip(list.as_ref(), header.length);
            assert!(!extents.is_empty(), "block status must describe at least one byte");
            if header.flags & request_flag::REQ_ONE != 0 {
                extents.truncate(1);
            }
            self.put_chunk(header, chunk::BLOCK_STATUS, id == lists.len(), 4 + 8 * extents.len());
            let out = self.outbox.header();
            out.put_u32(id as u32);
            for extent in extents {
                out.put_u32(extent.length);
                out.put_u32(extent.flags);
            }
        }
    }

    /// Fails any request. The message reaches clients that negotiated structured replies.
    pub fn reply_error(&mut self, ticket: Ticket, errno: Errno, message: &str) {
        let header = self.redeem(ticket);
        if !self.terms.structured {
            return self.put_simple(header, errno as u32);
        }
        let message = &message[..message.floor_char_boundary(MAXIMUM_STRING_BYTES)];
        self.put_chunk(header, chunk::ERROR, true, 6 + message.len());
        let out = self.outbox.header();
        out.put_u32(errno as u32);
        out.put_u16(message.len() as u16);
        out.put_slice(message.as_bytes());
    }

    fn put_simple(&mut self, header: Header, errno: u32) {
        let out = self.outbox.header();
        out.put_u32(SIMPLE_REPLY_MAGIC);
        out.put_u32(errno);
        out.put_u64(header.cookie);
    }

    fn put_chunk(&mut self, header: Header, kind: u16, last: bool, length: usize) {
        let out = self.outbox.header();
        out.put_u32(CHUNK_MAGIC);
        out.put_u16(if last { chunk::FLAG_DONE } else { 0 });
        out.put_u16(kind);
        out.put_u64(header.cookie);
        out.put_u32(length as u32);
    }

    fn put_segment(&mut self, segment: &Segment) {
        match segment {
            Segment::Data(data) => self.outbox.share(data.clone()),
            Segment::Zeros(_) => {
                for start in (0..segment.length()).step_by(ZEROS.len()) {
                    let part = ZEROS.len().min(segment.length() - start);
                    self.outbox.share(Bytes::from_static(&ZEROS[..part]));
                }
            }
        }
    }
}

fn merge_and_clip(extents: &[Extent], mut remaining: u32) -> Vec<Extent> {
    let mut merged: Vec<Extent> = Vec::new();
    for extent in extents {
        let length = extent.length.min(remaining);
        remaining -= length;
        match merged.last_mut() {
            Some(last) if last.flags == extent.flags => last.length += length,
            _ if length > 0 => merged.push(Extent { length, flags: extent.flags }),
            _ => {}
        }
    }
    merged
}
