//! The answer to a read or a status request, put together from its pieces.
//!
//! Invariant: a block that is lost fails the read. Only one that is absent or zeroed reads as zeros.

use std::ops::Range;

use bytes::Bytes;
use holdfast_block::{BLOCK_BYTES, Block, Content, Extent, OBJECT_BYTES};
use smallvec::{SmallVec, smallvec};

use super::{Pending, Requests, blocks_touched};
use crate::context::{Context, Rare};
use crate::parent_read::RequestKey;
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
pub(super) struct Beyond {
    /// The pieces from this object on look ahead.
    from_object: u32,
    /// Those that have finished have found nothing before this byte.
    empty_until: u64,
}

impl Requests {
    pub fn look_ahead(&mut self, key: RequestKey, from_object: u32, end: u64) {
        self.pending[key.0].beyond = Some(Beyond { from_object, empty_until: end });
    }

    pub fn looks_ahead(&self, key: RequestKey, piece: Extent) -> bool {
        self.pending[key.0].beyond.as_ref().is_some_and(|it| piece.object.index >= it.from_object)
    }

    /// Finishes a piece of a read or status request. The blocks have been verified.
    pub fn finish_read(
        &mut self,
        cx: &mut Context,
        key: RequestKey,
        at: Extent,
        blocks: &[Block],
        empty_after: u32,
    ) {
        let looks_ahead = self.looks_ahead(key, at);
        let pending = &mut self.pending[key.0];
        if let Some(beyond) = pending.beyond.as_mut().filter(|_| looks_ahead) {
            let next_object = u64::from(at.object.index) + 1 + u64::from(empty_after);
            beyond.empty_until = beyond.empty_until.min(next_object * OBJECT_BYTES as u64);
        }
        let mut result = Ok(());
        for (index, block) in at.indices().zip(blocks) {
            result = result.and(pending.gather(at.object.volume_block(index), &block.content));
        }
        if result.is_err() {
            cx.rare.count(Rare::BlockLost);
        }
        self.finish(cx, key, result);
    }
}

impl Pending {
    fn gather(&mut self, block: u64, content: &Content) -> Result<(), Error> {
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

    pub(super) fn into_result(self) -> Result<Answer, Error> {
        self.error.map_or(Ok(()), Err)?;
        Ok(match self.gathered {
            Gathered::Nothing => Answer::Done,
            Gathered::Parts(parts) => {
                assert!(parts.iter().all(|it| !it.is_empty()), "a read has missed a block");
if holdfast_block::trial::on(1) && parts.len() > 1 { return Ok(Answer::Data(parts.concat().into())); }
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
