//! Copying all that a clone reads of its parents into its layer 0, while its guest carries on.
//!
//! Invariant: layer 0 lies beneath everything that the clone has written, and gets only what showed
//! through anyway, so no copy changes what anyone reads. The parents are let go only when every
//! copy is durable, every earlier gateway is fenced out, and no read could still fall through.

use std::ops::Range;

use holdfast_block::{BLOCK_BYTES, Block, Content, Extent, LayerId, OBJECT_BYTES, ObjectKey};
use holdfast_map::Source;
use holdfast_wire::control::Parents;
use holdfast_wire::stream::MAX_WRITE_BLOCKS;

use super::{Volume, split};
use crate::context::{Context, Rare};
use crate::sealed::Purpose;
use crate::stream::{Ack, Stream, Work};

/// Few enough that a guest's write never queues behind much.
const OBJECTS_AT_ONCE: usize = 2;

pub struct Copying {
    size_bytes: u64,
    untried: Range<u32>,
    under_way: usize,
    /// Objects to try again. Nothing new is started until the next `resume`.
    failed: Vec<u32>,
    is_paused: bool,
}

impl Copying {
    fn finish(&mut self, object: u32, succeeded: bool) {
        self.under_way -= 1;
        if !succeeded {
            self.failed.push(object);
            self.is_paused = true;
        }
    }

    fn start_next(&mut self) -> Option<Range<u64>> {
        if self.is_paused || self.under_way >= OBJECTS_AT_ONCE {
            return None;
        }
        let start =
            u64::from(self.failed.pop().or_else(|| self.untried.next())?) * OBJECT_BYTES as u64;
        self.under_way += 1;
        Some(start..self.size_bytes.min(start + OBJECT_BYTES as u64))
    }

    fn is_finished(&self) -> bool {
        self.under_way == 0 && self.failed.is_empty() && self.untried.is_empty()
    }
}

impl Volume {
    /// A read of the parents is no request, but its answer can begin one.
    pub(super) fn is_copying(&self) -> bool {
        self.flattening.as_ref().is_some_and(|it| it.under_way > 0)
    }

    pub(super) fn resume_flattening(&mut self, cx: &mut Context) {
        let parent = self.grant.backing.sources.first().filter(|_| self.grant.backing.flatten);
        match (&mut self.flattening, parent) {
            (Some(copying), _) => copying.is_paused = false,
            (None, Some(&Source { size_bytes, .. }))
                if !self.has_copied && self.failure.is_none() =>
            {
                cx.rare.count(Rare::FlatteningBegun);
                let untried = 0..size_bytes.div_ceil(OBJECT_BYTES as u64) as u32;
                let copying = Copying {
                    size_bytes,
                    untried,
                    under_way: 0,
                    failed: Vec::new(),
                    is_paused: false,
                };
                self.flattening = Some(copying);
            }
            _ => {}
        }
    }

    pub(super) fn flatten(&mut self, cx: &mut Context) {
        while let Some(copying) = &mut self.flattening {
            for (offset, result) in self.outstanding.requests.copied.drain(..) {
                copying.finish((offset / OBJECT_BYTES as u64) as u32, result.is_ok());
            }
            if !self.grant.backing.flatten {
                // An earlier process had finished, and its word has only now been heard.
                (copying.untried, copying.failed) = Default::default();
            }
            if copying.is_finished() {
                (self.flattening, self.has_copied, cx.has_news) = (None, true, true);
            } else if !self.grant.is_letting_go()
                && let Some(bytes) = copying.start_next()
            {
                let object = split::read(self.spec(), bytes).next().expect("it is not empty");
                self.read_parent(cx, object, true, Purpose::Flatten);
            } else {
                return;
            }
        }
    }

    pub(super) fn parents(&self) -> Parents {
        let is_finished = self.flattening.is_none() && self.former_parents.is_none();
        let has_fenced = self.failure.is_none() && self.streams.iter().all(Stream::is_open);
        match self.grant.backing.sources.is_empty() {
            true if is_finished && has_fenced => Parents::Unused,
            _ if self.has_copied => Parents::Copied,
            _ => Parents::Needed,
        }
    }

    /// Writes what the parents hold of one object.
    pub(super) fn underlay(&mut self, cx: &mut Context, at: Extent, blocks: &[Block]) {
        let Some(copying) = &mut self.flattening else { return };
        let is_damaged = blocks.iter().any(|it| it.content == Content::Lost);
        let pieces = copies(at, blocks);
        if is_damaged {
            let volume = &self.grant.volume.name;
            tracing::warn!(
                volume,
                "flattening waits for a damaged block of a parent; see `holdfast status`"
            );
        }
        if is_damaged || self.grant.is_letting_go() || pieces.is_empty() {
            return copying.finish(at.object.index, !is_damaged && !self.grant.is_letting_go());
        }
        let offset = at.object.volume_block(0) * BLOCK_BYTES as u64;
        let request = self.outstanding.requests.begin_copy(offset);
        self.held_back.extend(self.outstanding.requests.pieces(request, pieces.into_iter(), &None));
        self.admit(cx);
    }
}

/// Zeros need no copy: layer 0 is the bottom. Blocks that are lost for good must stay so.
fn copies(at: Extent, blocks: &[Block]) -> Vec<(Extent, Work)> {
    let at = Extent { object: ObjectKey { layer: LayerId(0), ..at.object }, ..at };
    let mut pieces = data_runs(at, blocks);
    let lost = at.indices().zip(blocks).filter(|(_, block)| block.content == Content::GivenUp);
    let lost: Vec<_> = lost.map(|(index, _)| index).collect();
    pieces.extend(lost.chunk_by(|a, b| a + 1 == *b).map(|run| {
        let extent = Extent { first: run[0], count: run.len() as u16, ..at };
        (extent, Work::Write { data: None, ack: Ack::CopyUp })
    }));
    pieces
}

fn data_runs(at: Extent, blocks: &[Block]) -> Vec<(Extent, Work)> {
    let data = at.indices().zip(blocks).filter_map(|(index, block)| match &block.content {
        Content::Data { bytes, .. } => Some((index, &bytes[..])),
        _ => None,
    });
    let data: Vec<_> = data.collect();
    let runs =
        data.chunk_by(|a, b| a.0 + 1 == b.0).flat_map(|run| run.chunks(MAX_WRITE_BLOCKS.into()));
    let piece = |run: &[(u16, &[u8])]| {
        let bytes = run.iter().map(|&(_, bytes)| bytes).collect::<Vec<_>>().concat();
        let extent = Extent { first: run[0].0, count: run.len() as u16, ..at };
        (extent, Work::Write { data: Some(bytes.into()), ack: Ack::CopyUp })
    };
    runs.map(piece).collect()
}
