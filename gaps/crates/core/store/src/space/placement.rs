//! Which holes each kind of write should fill. journal/store-ageing.md has the measurements.
//!
//! Invariant: while any segment is listed, every stream is given one. Placement decides only how
//! many requests a write takes, never whether it fits.

use std::ops::RangeInclusive;

use holdfast_block::Extent;

use super::holes::{EMPTY, Holes, Pool, class_that_fits};
use crate::disk::layout::SEGMENT_BLOCKS;

/// Runs of 16 blocks and more. Longer ones save a batch of small writes next to nothing.
const LONG: usize = 5;
pub const LONG_BLOCKS: u64 = 16;
/// 128 KiB.
const LARGE_BLOCKS: u64 = 32;
/// A stream makes do with the best eighth of a pool, which keeps its searches short.
const BEST_SHARE: u64 = 8;
/// Small writes leave this share of the free space in empty segments, up to this share of the drive.
const KEPT_PERCENT_OF_FREE: u64 = 45;
const KEPT_PERCENT_OF_DRIVE: u64 = 10;

/// Writes of one kind. Each stream fills a segment of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stream {
    /// One block that is a batch by itself, so that the smallest hole serves it as well as any.
    Lone,
    /// The same for two blocks, which is a database's page.
    LonePair,
    /// Writes of one or two blocks that share their batch, and so would gain by sharing a request.
    Crowd,
    /// Any other write of over 8 KiB. Most are appends to a database's log, which have odd lengths
    /// even when a backlog makes them long.
    Medium,
    /// Aligned writes of 128 KiB or more. They are likely to be read, and overwritten, in one piece too.
    Large,
    /// The index's nodes, and their second copies.
    Nodes,
    NodeCopies,
    /// Compaction's copies. In holes, each block copied gains more than a block of empty segment.
    Moved,
}

pub const STREAMS: usize = 8;

impl Stream {
    /// `is_alone` says that the write is likely to be all of its batch.
    pub fn for_write(extent: Extent, is_alone: bool) -> Self {
        let [first, blocks] = [extent.first, extent.count].map(u64::from);
        let is_aligned = first.is_multiple_of(LONG_BLOCKS) && blocks.is_multiple_of(LONG_BLOCKS);
        match blocks {
            1 if is_alone => Self::Lone,
            2 if is_alone => Self::LonePair,
            ..3 => Self::Crowd,
            LARGE_BLOCKS.. if is_aligned => Self::Large,
            _ => Self::Medium,
        }
    }

    /// For so many blocks from another copy. If they are few, they may be anywhere in their object.
    pub fn for_restore(blocks: u64) -> Self {
        if blocks < LARGE_BLOCKS { Self::Crowd } else { Self::Large }
    }

    /// The stream that writes the same bytes as this one, and so should write them elsewhere.
    pub fn twin(self) -> Option<Self> {
        match self {
            Self::Nodes => Some(Self::NodeCopies),
            Self::NodeCopies => Some(Self::Nodes),
            _ => None,
        }
    }

    /// The run of free blocks that a write of `blocks` looks for, rather than be divided.
    pub fn wanted_run(self, blocks: u64) -> u64 {
        if matches!(self, Self::Large | Self::Moved) { 1 } else { blocks.min(LONG_BLOCKS) }
    }

    /// The shortest holes to fill in a segment that was chosen for those of `class`. Shorter ones
    /// are left to grow as their neighbours die. Beside a long run nodes leave none, or lasting
    /// data would settle among them, in segments that otherwise empty by themselves.
    pub fn least_class(self, class: usize) -> usize {
        if self.twin().is_some() && class >= LONG { 0 } else { class }
    }

    /// The pool that a segment joins when this stream chooses it.
    pub fn pool_for(self, choice: &Choice) -> Pool {
        let is_roomy = choice.pool == Pool::Medium || *choice.classes.start() >= LONG;
        if self == Self::Medium && is_roomy { Pool::Medium } else { Pool::Common }
    }
}

/// Where to look for a segment.
#[derive(Clone, Debug)]
pub struct Choice {
    pub pool: Pool,
    pub classes: RangeInclusive<usize>,
}

/// How many empty segments small writes leave alone, for the larger writes that may come.
///
/// That packs a flood of small writes into fewer holes, and so costs it requests. A drive that has
/// had its own size of them without one large write stops paying for what is never used.
pub struct Kept {
    drive_blocks: u64,
    crowd_blocks_since_large: u64,
}

impl Kept {
    pub fn new(drive_blocks: u64) -> Self {
        Self { drive_blocks, crowd_blocks_since_large: 0 }
    }

    pub fn count(&mut self, stream: Stream, blocks: u64) {
        match stream {
            Stream::Crowd => self.crowd_blocks_since_large += blocks,
            Stream::Large => self.crowd_blocks_since_large = 0,
            _ => {}
        }
    }

    /// With so many blocks `free`.
    pub fn segments(&self, free: u64) -> u64 {
        if self.crowd_blocks_since_large >= self.drive_blocks {
            return 0;
        }
        let percent = (free * KEPT_PERCENT_OF_FREE).min(self.drive_blocks * KEPT_PERCENT_OF_DRIVE);
        percent / 100 / SEGMENT_BLOCKS
    }
}

/// Where `stream` should go on, with a write that wants a `run` of blocks. `None` if no segment is
/// listed.
pub fn choose(stream: Stream, run: u64, holes: &Holes, kept: u64) -> Option<Choice> {
    let at_least = |count: u64, pool, classes: RangeInclusive<usize>| {
        (holes.count(pool, classes.clone()) >= count.max(1)).then_some(Choice { pool, classes })
    };
    let empty_beyond = |count: u64| at_least(count + 1, Pool::Common, EMPTY..=EMPTY);
    let long = |pool| at_least(1, pool, LONG..=EMPTY - 1);
    let longest = |pool, least: usize| {
        let enough = holes.count(pool, least..=EMPTY - 1).div_ceil(BEST_SHARE);
        (least..EMPTY).rev().find_map(|class| at_least(enough, pool, class..=EMPTY - 1))
    };
    let shortest = |pool, least| (least..EMPTY).find_map(|it| at_least(1, pool, it..=it));
    let fits = class_that_fits(run);
    let preferred = match stream {
        Stream::Lone | Stream::LonePair | Stream::Moved => {
            shortest(Pool::Common, fits).or_else(|| empty_beyond(kept))
        }
        Stream::Nodes | Stream::NodeCopies | Stream::Crowd => long(Pool::Common)
            .or_else(|| empty_beyond(kept))
            .or_else(|| longest(Pool::Common, fits)),
        Stream::Medium => longest(Pool::Medium, fits.max(LONG))
            .or_else(|| longest(Pool::Common, fits.max(LONG)))
            .or_else(|| empty_beyond(kept))
            .or_else(|| longest(Pool::Medium, fits))
            .or_else(|| empty_beyond(0))
            .or_else(|| longest(Pool::Common, fits))
            .or_else(|| longest(Pool::Medium, 0)),
        Stream::Large => empty_beyond(0).or_else(|| long(Pool::Common)),
    };
    preferred
        .or_else(|| longest(Pool::Common, 0))
        .or_else(|| longest(Pool::Medium, 0))
        .or_else(|| empty_beyond(0))
}
