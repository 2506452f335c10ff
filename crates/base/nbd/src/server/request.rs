//! Judging a request. Invariant: its header alone decides, so a refused payload is never stored.

use bytes::{Buf, BufMut, Bytes};

use super::Terms;
use crate::protocol::{request as kind, request_flag as flag};
use crate::{Command, Errno, MAXIMUM_PAYLOAD, MINIMUM_BLOCK, PREFERRED_BLOCK, Zeroing};

/// What the owner needs for each block, while it finds out the status of a range.
const SURVEY_BYTES: usize = 64;
/// An extent is held once in its list, and once in the reply.
const EXTENT_BYTES: usize = 16;

/// A command whose range is not empty, is made of whole sectors and lies inside the export.
#[derive(Debug)]
pub struct Request {
    pub command: Command,
    pub ticket: Ticket,
}

/// The right to answer one request, once, on the session that issued it.
#[derive(Debug)]
#[must_use = "the client waits until the ticket is answered"]
pub struct Ticket(pub(super) Header);

#[derive(Clone, Copy, Debug)]
pub(super) struct Header {
    pub flags: u16,
    pub kind: u16,
    pub cookie: u64,
    pub offset: u64,
    pub length: u32,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum Refusal {
    #[error("command {0} is not supported")]
    UnknownCommand(u16),
    #[error("the flags {0:#x} do not apply to this command")]
    Flags(u16),
    #[error("the export is read-only")]
    ReadOnly,
    #[error("block status needs a metadata context; select one during the handshake")]
    NoContext,
    #[error("the request's length is zero")]
    Empty,
    #[error("{0} bytes is more than the {MAXIMUM_PAYLOAD} that one request may carry")]
    TooLong(u32),
    #[error("offset {offset} and length {length} must be multiples of {MINIMUM_BLOCK}")]
    Unaligned { offset: u64, length: u32 },
    #[error("{length} bytes at offset {offset} reach past the export's {size} bytes")]
    OutOfRange { offset: u64, length: u32, size: u64, writing: bool },
}

impl Refusal {
    pub fn errno(&self) -> Errno {
        match self {
            Self::ReadOnly => Errno::Permission,
            Self::OutOfRange { writing: true, .. } => Errno::NoSpace,
            _ => Errno::Invalid,
        }
    }
}

impl Header {
    /// Takes the bytes that follow the magic number.
    pub fn parse(mut bytes: &[u8]) -> Self {
        Self {
            flags: bytes.get_u16(),
            kind: bytes.get_u16(),
            cookie: bytes.get_u64(),
            offset: bytes.get_u64(),
            length: bytes.get_u32(),
        }
    }

    /// The reverse.
    pub fn put(&self, bytes: &mut Vec<u8>) {
        bytes.put_u16(self.flags);
        bytes.put_u16(self.kind);
        bytes.put_u64(self.cookie);
        bytes.put_u64(self.offset);
        bytes.put_u32(self.length);
    }

    pub fn payload_bytes(&self) -> usize {
        if self.kind == kind::WRITE { self.length as usize } else { 0 }
    }

    fn data_bytes(&self) -> usize {
        if matches!(self.kind, kind::READ | kind::WRITE) { self.length as usize } else { 0 }
    }

    /// The memory that it ties up until it is answered. Block status is charged for the worst case:
    /// in every context, each block differs from the last, for as far as one read could go.
    pub fn cost_bytes(&self, terms: &Terms) -> usize {
        if self.kind != kind::BLOCK_STATUS {
            return self.data_bytes();
        }
        let blocks = self.length.min(MAXIMUM_PAYLOAD).div_ceil(PREFERRED_BLOCK) as usize + 1;
        blocks * (SURVEY_BYTES + terms.contexts.len() * EXTENT_BYTES)
    }

    pub fn check(&self, terms: &Terms) -> Result<(), Refusal> {
        let Self { offset, length, .. } = *self;
        let own_flags = match self.kind {
            kind::READ | kind::WRITE | kind::FLUSH | kind::TRIM | kind::CACHE => 0,
            kind::WRITE_ZEROES => flag::NO_HOLE | flag::FAST_ZERO,
            kind::BLOCK_STATUS => flag::REQ_ONE,
            other => return Err(Refusal::UnknownCommand(other)),
        };
        let writing = matches!(self.kind, kind::WRITE | kind::WRITE_ZEROES);
        if self.flags & !(own_flags | flag::FUA) != 0 {
            Err(Refusal::Flags(self.flags))
        } else if self.kind == kind::FLUSH {
            // Its range is reserved, and flushing everything satisfies any meaning it may get.
            Ok(())
        } else if terms.read_only && (writing || self.kind == kind::TRIM) {
            Err(Refusal::ReadOnly)
        } else if self.kind == kind::BLOCK_STATUS && terms.contexts.is_empty() {
            Err(Refusal::NoContext)
        } else if length == 0 {
            Err(Refusal::Empty)
        } else if self.data_bytes() > MAXIMUM_PAYLOAD as usize {
            Err(Refusal::TooLong(length))
        } else if !(offset | u64::from(length)).is_multiple_of(MINIMUM_BLOCK.into()) {
            Err(Refusal::Unaligned { offset, length })
        } else if offset.checked_add(length.into()).is_none_or(|end| end > terms.size) {
            Err(Refusal::OutOfRange { offset, length, size: terms.size, writing })
        } else {
            Ok(())
        }
    }

    /// The work that a checked header asks for. A cache hint asks for none.
    pub fn command(&self, data: Bytes) -> Option<Command> {
        let Self { offset, length, .. } = *self;
        let fua = self.flags & flag::FUA != 0;
        let no_hole = self.flags & flag::NO_HOLE != 0;
        Some(match self.kind {
            kind::READ => Command::Read { offset, length },
            kind::WRITE => Command::Write { offset, data, fua },
            kind::FLUSH => Command::Flush,
            kind::TRIM => Command::trim(offset, length, fua),
            kind::WRITE_ZEROES if no_hole => {
                Command::Zero { offset, length, fua, kind: Zeroing::Allocated }
            }
            kind::WRITE_ZEROES => Command::zero(offset, length, fua),
            kind::BLOCK_STATUS => Command::Status { offset, length },
            _ => return None,
        })
    }
}
