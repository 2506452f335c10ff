//! The answer to a read or a status request, put together from its pieces.
//!
//! Invariant: a block that is lost fails the read. Only one that is absent or zeroed reads as zeros.

use std::ops::Range;

use bytes::Bytes;
use holdfast_block::{BLOCK_BYTES, Content};
use smallvec::{SmallVec, smallvec};

use super::voids::Sought;
use crate::{Answer, Error, Span};

static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

/// What has been gathered for the answer so far.
pub enum Gathered {
    Nothing,
    /// For each block that the range touches, what the read wants of it. Nothing is copied.
    Parts(SmallVec<[Bytes; 1]>),
    /// For each of those blocks.
    Holes(Vec<bool>),
    /// Likewise, but a block that was zeroed has changed, and so is no hole.
    Unchanged(Vec<bool>),
}

impl Gathered {
    pub fn for_data(range: &Range<u64>) -> Self {
        Self::Parts(smallvec![Bytes::new(); blocks_touched(range)])
    }

    pub fn for_status(range: &Range<u64>) -> Self {
        Self::Holes(vec![false; blocks_touched(range)])
    }

    pub fn for_changes(range: &Range<u64>) -> Self {
        Self::Unchanged(vec![false; blocks_touched(range)])
    }
}

/// What block status says beyond its range.
pub struct Beyond {
    /// The pieces from this object on look ahead.
    pub from_object: u32,
    /// Those that have finished have found nothing before this byte, which may lie past the request's end.
    pub empty_until: u64,
    pub request_end: u64,
    /// Given if what they find will stay true.
    pub lasting: Option<Sought>,
}

pub fn blocks_touched(range: &Range<u64>) -> usize {
    (range.end.div_ceil(BLOCK_BYTES as u64) - range.start / BLOCK_BYTES as u64) as usize
}

pub struct Gathering {
    /// The request's bytes.
    pub range: Range<u64>,
    pub gathered: Gathered,
    pub beyond: Option<Box<Beyond>>,
}

impl Gathering {
    /// The part of `block` that the request covers, in bytes from the start of the volume.
    pub fn overlap(&self, block: u64) -> Range<u64> {
        let start = block * BLOCK_BYTES as u64;
        start.max(self.range.start)..(start + BLOCK_BYTES as u64).min(self.range.end)
    }

    pub fn gather(&mut self, block: u64, content: &Content) -> Result<(), Error> {
        let overlap = self.overlap(block);
        let length = (overlap.end - overlap.start) as usize;
        let from = (overlap.start % BLOCK_BYTES as u64) as usize;
        let position = (block - self.range.start / BLOCK_BYTES as u64) as usize;
        match (&mut self.gathered, content) {
            (Gathered::Unchanged(same), _) => {
                same[position] = *content == Content::Absent;
            }
            (Gathered::Holes(holes), _) => {
                holes[position] = matches!(content, Content::Absent | Content::Zero);
            }
            (_, Content::Lost | Content::GivenUp) => {
                return Err(Error::Damaged);
            }
            (Gathered::Parts(parts), Content::Data { bytes, .. }) => {
                parts[position] = bytes.slice(from..from + length);
            }
            (Gathered::Parts(parts), _) => parts[position] = Bytes::from_static(&ZEROS[..length]),
            (Gathered::Nothing, _) => {}
        }
        Ok(())
    }

    pub fn into_result(self, error: Option<Error>) -> Result<Answer, Error> {
        error.map_or(Ok(()), Err)?;
        Ok(match self.gathered {
            Gathered::Nothing => Answer::Done,
            Gathered::Parts(parts) => {
                assert!(parts.iter().all(|it| !it.is_empty()), "a read has missed a block");
                Answer::Data(parts.into_iter().collect())
            }
            Gathered::Holes(ref holes) | Gathered::Unchanged(ref holes) => {
                Answer::Status(self.spans(holes))
            }
        })
    }

    fn spans(&self, holes: &[bool]) -> Vec<Span> {
        let mut spans: Vec<Span> = Vec::new();
        let blocks = (self.range.start / BLOCK_BYTES as u64..).map(|block| self.overlap(block));
        let empty_until = self.beyond.as_ref().map(|it| it.empty_until.min(it.request_end));
        let beyond = empty_until.map(|end| (self.range.end..end, &true));
        for (bytes, &hole) in blocks.zip(holes).chain(beyond.filter(|it| !it.0.is_empty())) {
            let length = (bytes.end - bytes.start) as u32;
            match spans.last_mut() {
                Some(last) if last.hole == hole => last.length += length,
                _ => spans.push(Span { length, hole }),
            }
        }
        spans
    }
}
