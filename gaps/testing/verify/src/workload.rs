//! Which requests a guest sends.
//!
//! Invariant: requests follow from the seed alone, stay inside the span, and use only what the
//! server says it supports.

use std::collections::VecDeque;

use holdfast_checker::{BLOCK, Extent, Request, SECTOR};
use holdfast_nbd::client::ExportInfo;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

const MIB: u64 = 1 << 20;
const HOT_BLOCKS: usize = 16;
const RECENT_WRITES: usize = 512;

#[derive(Clone, Debug)]
pub struct Workload {
    /// How many bytes at the start of the volume to use. All of it, if it is smaller.
    pub span: u64,
    /// One only, if the server does not promise that a flush covers them all.
    pub connections: usize,
    /// Requests in flight, over all connections.
    pub depth: usize,
    /// Requests per second, at most.
    pub rate: Option<u32>,
    /// Whether to send trims, and expect zeros from what they cover.
    pub trim: bool,
    /// Whether to expect every successful write to be saved.
    pub write_through: bool,
    pub seed: u64,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            span: 32 * MIB,
            connections: 3,
            depth: 32,
            rate: None,
            trim: true,
            write_through: false,
            seed: 0,
        }
    }
}

pub(crate) struct Generator {
    rng: Xoshiro256PlusPlus,
    export: ExportInfo,
    blocks: u64,
    trim: bool,
    /// A few blocks get a quarter of the traffic, so that requests overlap in flight.
    hot: Vec<u64>,
    recent: VecDeque<Extent>,
    /// Changes now and then, so that faults meet both long and short runs of unflushed writes.
    flush_share: f64,
}

impl Generator {
    pub fn new(workload: &Workload, export: ExportInfo) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(workload.seed);
        let blocks = workload.span.min(export.size) / BLOCK;
        // Half of them end a mebibyte, where a longer request is likely to be split.
        let hot = (0..HOT_BLOCKS)
            .map(|index| {
                let block = rng.random_range(0..blocks);
                if index % 2 == 0 { block } else { (block | (MIB / BLOCK - 1)).min(blocks - 1) }
            })
            .collect();
        let (trim, recent) = (workload.trim && export.can_trim, VecDeque::new());
        Self { rng, export, blocks, trim, hot, recent, flush_share: 0.1 }
    }

    pub fn next(&mut self) -> Request {
        if self.rng.random_ratio(1, 500) {
            self.flush_share = [0.0, 0.02, 0.1, 0.3][self.rng.random_range(0..4)];
        }
        if self.export.can_flush && self.rng.random_bool(self.flush_share) {
            return Request::Flush;
        }
        let fua = self.export.can_fua && self.rng.random_ratio(1, 20);
        match self.rng.random_range(0..100) {
            0..15 if !self.recent.is_empty() => {
                Request::Read(self.recent[self.rng.random_range(0..self.recent.len())])
            }
            0..40 => self.read(),
            40..43 if self.export.can_write_zeroes => Request::Zero { extent: self.target(), fua },
            _ => Request::Write { extent: self.target(), fua },
        }
    }

    pub fn read(&mut self) -> Request {
        Request::Read(self.extent())
    }

    /// A request that ought to stall if the disk is in trouble.
    pub fn probe(&mut self) -> Request {
        match self.export.can_flush && self.rng.random_bool(0.5) {
            true => Request::Flush,
            false => Request::Write { extent: self.target(), fua: false },
        }
    }

    /// Whether to send this zeroing as a trim. A server may ignore a trim of part of a block.
    pub fn should_trim(&mut self, Extent { offset, length }: Extent) -> bool {
        self.trim && (offset | length).is_multiple_of(BLOCK) && self.rng.random_bool(0.5)
    }

    /// Reads of the latest writes, which are the likeliest victims of a fault.
    pub fn audit(&self) -> impl Iterator<Item = Request> {
        self.recent.iter().rev().copied().map(Request::Read)
    }

    pub fn read_back(&self) -> impl Iterator<Item = Request> + use<> {
        pieces(self.blocks * BLOCK, &self.export).map(Request::Read)
    }

    fn target(&mut self) -> Extent {
        let extent = self.extent();
        if self.recent.len() == RECENT_WRITES {
            self.recent.pop_front();
        }
        self.recent.push_back(extent);
        extent
    }

    fn extent(&mut self) -> Extent {
        let rng = &mut self.rng;
        let anywhere = rng.random_range(0..self.blocks);
        let hot = self.hot.choose(rng).copied().filter(|_| rng.random_ratio(1, 4));
        let start = hot.unwrap_or(anywhere) * BLOCK;
        let (offset, length) = match rng.random_range(0..1000) {
            0..120 if u64::from(self.export.minimum_block) <= SECTOR => {
                (start + rng.random_range(0..8) * SECTOR, rng.random_range(1..=12) * SECTOR)
            }
            0..850 => (start, BLOCK),
            850..999 => (start, rng.random_range(2..=16) * BLOCK),
            _ => (start, rng.random_range(17..=320) * BLOCK),
        };
        let room = (self.blocks * BLOCK - offset).min(self.export.maximum_payload.into());
        Extent { offset, length: length.min(room) }
    }
}

/// The first `span` bytes of an export, in pieces that suit one request each.
pub(crate) fn pieces(span: u64, export: &ExportInfo) -> impl Iterator<Item = Extent> + use<> {
    let span = span.min(export.size) / BLOCK * BLOCK;
    let piece = (MIB / 4).min(export.maximum_payload.into());
    (0..span)
        .step_by(piece as usize)
        .map(move |offset| Extent { offset, length: piece.min(span - offset) })
}
