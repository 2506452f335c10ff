//! Which holes each kind of write should fill. journal/store-placement.md has the measurements.
//!
//! Invariant: while any segment is listed, every stream is given one. Placement decides only how
//! many requests a write takes, never whether it fits.

use std::ops::RangeInclusive;

use super::holes::{EMPTY, Holes};

/// Runs of 16 blocks and more. Longer ones save a batch of small writes next to nothing.
const LONG: usize = 5;
/// A stream makes do with the best thirty-second of the drive, which keeps its searches short.
const BEST_SHARE: u64 = 32;
/// 64 KiB.
pub const LARGE_WRITE_BLOCKS: u64 = 16;

/// Blocks that die at different ages go to different segments, so that segments empty by
/// themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stream {
    /// They are likely to be read, and overwritten, in one piece too.
    Large,
    /// The index's nodes, and their second copies.
    Nodes,
    NodeCopies,
    /// Small writes that share their batch, and so would gain by sharing a request.
    Crowd,
    /// A block that is a batch by itself, so that the smallest hole serves it as well as any.
    Lone,
    /// Compaction's copies. In holes, each block copied gains more than a block of empty segment.
    Moved,
}

pub const STREAMS: usize = 6;

impl Stream {
    /// The stream that writes the same bytes as this one, and so should write them elsewhere.
    pub fn twin(self) -> Option<Self> {
        match self {
            Self::Nodes => Some(Self::NodeCopies),
            Self::NodeCopies => Some(Self::Nodes),
            _ => None,
        }
    }

    /// The shortest holes to fill in a segment that was chosen for those of `class`. Shorter ones
    /// are left to grow as their neighbours die. Beside a long run nodes leave none, or lasting
    /// data would settle among them, in segments that otherwise empty by themselves.
    pub fn least_class(self, class: usize) -> usize {
        if self.twin().is_some() && class >= LONG { 0 } else { class }
    }
}

pub struct Placement {
    segments: u64,
    /// Segments with long runs that small writes and the index leave to large writes.
    kept: u64,
}

impl Placement {
    pub fn new(segments: u64, kept: u64) -> Self {
        Self { segments, kept }
    }

    /// The classes of segment that `stream` should go on in. `None` if no segment is listed.
    pub fn classes(&self, stream: Stream, holes: &Holes) -> Option<RangeInclusive<usize>> {
        let at_least = |count, classes: RangeInclusive<usize>| {
            (holes.count(classes.clone()) >= count).then_some(classes)
        };
        let longest_runs_to = |longest| {
            let enough = self.segments.div_ceil(BEST_SHARE);
            (0..=longest).rev().find_map(|class| at_least(enough, class..=longest))
        };
        let (empty, long) = (|| at_least(1, EMPTY..=EMPTY), || at_least(1, LONG..=EMPTY - 1));
        let preferred = match stream {
            Stream::Large => empty().or_else(long).or_else(|| longest_runs_to(LONG - 1)),
            Stream::Nodes | Stream::NodeCopies | Stream::Crowd
                if holes.count(LONG..=EMPTY) <= self.kept =>
            {
                longest_runs_to(LONG - 1)
            }
            Stream::Nodes | Stream::NodeCopies | Stream::Crowd => {
                long().or_else(empty).or_else(|| longest_runs_to(LONG - 1))
            }
            Stream::Lone | Stream::Moved => None,
        };
        preferred.or_else(|| (0..=EMPTY).find_map(|class| at_least(1, class..=class)))
    }
}
