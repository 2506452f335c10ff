//! The answer to a read or a status request, put together from its pieces.
//!
//! Invariant: a block that is lost fails the read. Only one that is absent or zeroed reads as zeros.

use std::ops::Range;

use bytes::Bytes;
use holdfast_block::{BLOCK_BYTES, Content};

use crate::{Answer, Error, Span};

/// What has been gathered for the answer so far.
pub enum Gathered {
    Nothing,
    /// Of a read within one block, which needs no copy.
    Slice(Option<Bytes>),
    /// It is filled only as answers come, so a read that waits for its turn has cost nothing yet.
    Buffer(Vec<u8>),
    /// For each block that the range touches.
    Holes(Vec<bool>),
    /// Likewise, but a block that was zeroed has changed, and so is no hole.
    Unchanged(Vec<bool>),
}

impl Gathered {
    pub fn for_data(range: &Range<u64>) -> Self {
        match blocks_touched(range) {
            1 => Self::Slice(None),
            _ => Self::Buffer(Vec::new()),
        }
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
    /// Those that have finished have found nothing before this byte.
    pub empty_until: u64,
}

pub fn blocks_touched(range: &Range<u64>) -> usize {
    (range.end.div_ceil(BLOCK_BYTES as u64) - range.start / BLOCK_BYTES as u64) as usize
}

pub struct Gathering {
    /// The request's bytes.
    pub range: Range<u64>,
    pub gathered: Gathered,
    pub beyond: Option<Beyond>,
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
            (Gathered::Slice(slice), Content::Data { bytes, .. }) => {
                *slice = Some(bytes.slice(from..from + length));
            }
            (Gathered::Buffer(buffer), Content::Data { bytes, .. }) => {
                let to = (overlap.start - self.range.start) as usize;
                let bytes = &bytes[from..][..length];
                if to < buffer.len() {
                    buffer[to..][..length].copy_from_slice(bytes);
                } else {
                    buffer
                        .reserve_exact((self.range.end - self.range.start) as usize - buffer.len());
                    buffer.resize(to, 0);
                    buffer.extend_from_slice(bytes);
                }
            }
            _ => {}
        }
        Ok(())
    }

    pub fn into_result(self, error: Option<Error>) -> Result<Answer, Error> {
        error.map_or(Ok(()), Err)?;
        let length = (self.range.end - self.range.start) as usize;
        let zeros = || vec![0; length].into();
        Ok(match self.gathered {
            Gathered::Nothing => Answer::Done,
            Gathered::Slice(slice) => Answer::Data(slice.unwrap_or_else(zeros)),
            Gathered::Buffer(mut buffer) => {
                buffer.resize(length, 0);
                Answer::Data(buffer.into())
            }
            Gathered::Holes(ref holes) | Gathered::Unchanged(ref holes) => {
                Answer::Status(self.spans(holes))
            }
        })
    }

    fn spans(&self, holes: &[bool]) -> Vec<Span> {
        let mut spans: Vec<Span> = Vec::new();
        let blocks = (self.range.start / BLOCK_BYTES as u64..).map(|block| self.overlap(block));
        let beyond = self.beyond.as_ref().map(|it| (self.range.end..it.empty_until, &true));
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
