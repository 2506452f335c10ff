//! Tells the drive which segments are empty, so that its own garbage collection need not keep what
//! they held. journal/store-discards.md gives the reasons.
//!
//! Once enough segments have emptied, a pass goes round the drive and discards each run of them.
//! Nothing is saved, so the first pass after a start discards every empty segment again.
//!
//! Invariant: a discard is treated as a write of garbage. It goes only to free blocks, which no
//! durable checkpoint, replay or read can need, and no write is given them until it has completed.
//! They are borrowed from compaction's reserve, so no write ever waits for them.

use std::ops::Range;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_drive::DriveError;

use crate::disk::layout::{Layout, SEGMENT_BLOCKS};
use crate::io::Io;
use crate::space::Allocator;

/// 64 MiB. Some drives serve nothing else during a discard, and take longer over a large one.
const MAX_REQUEST_SEGMENTS: u64 = 256;
/// A pass starts once this part of the drive has emptied, or 1 GiB of a large one.
const BATCH_SHARE: u64 = 64;
const MAX_BATCH_SEGMENTS: u64 = 4096;
/// After each discard the drive is left alone for this many times as long as it took. So even a
/// drive that stalls during discards delays too few commits to move their 99th percentile.
const PAUSE_FACTOR: u32 = 200;
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// A start has more urgent things to do.
const FIRST_PAUSE: Duration = Duration::from_secs(10);
/// Segments looked at in one step.
const SCAN_SEGMENTS: usize = 16 << 10;

#[derive(Clone, Copy)]
enum Phase {
    Starting,
    Paused {
        until: Time,
    },
    InFlight {
        since: Time,
    },
    /// The drive has refused or failed a discard. It gets no more until the next start.
    Stopped,
}

pub struct Discarder {
    phase: Phase,
    /// What the running pass has yet to look at.
    unscanned: Range<usize>,
    /// The allocator's count of emptied segments, when the last pass began.
    emptied: u64,
    batch_segments: u64,
    request_segments: u64,
    /// Tests want to see discards all the time.
    pauses: bool,
}

impl Discarder {
    pub fn new(layout: &Layout) -> Self {
        let reserve = layout.tuning.compaction_blocks / SEGMENT_BLOCKS;
        let segments = layout.blocks / SEGMENT_BLOCKS;
        Self {
            phase: Phase::Starting,
            unscanned: 0..0,
            emptied: 0,
            batch_segments: (segments / BATCH_SHARE).clamp(1, MAX_BATCH_SEGMENTS),
            request_segments: (reserve / 2).min(MAX_REQUEST_SEGMENTS),
            pauses: !layout.serves_tests(),
        }
    }

    pub fn is_in_flight(&self) -> bool {
        matches!(self.phase, Phase::InFlight { .. })
    }

    /// Sends a discard of at most `spare` segments if one is due. Returns when to call again, unless
    /// only a completion or a checkpoint can give it more to do.
    pub fn step(
        &mut self,
        now: Time,
        io: &mut Io,
        space: &mut Allocator,
        spare: u64,
    ) -> Option<Time> {
        if matches!(self.phase, Phase::Starting) {
            self.pause(now, FIRST_PAUSE);
        }
        let Phase::Paused { until } = self.phase else { return None };
        let most = spare.min(self.request_segments);
        if most == 0 || !self.has_pass(space) {
            return None;
        }
        if now < until {
            return Some(until);
        }
        let mut segments = self.unscanned.by_ref().take(SCAN_SEGMENTS);
        let Some(first) = segments.find(|segment| space.needs_discard(*segment)) else {
            return Some(now);
        };
        let run = (first..self.unscanned.end).take(most as usize);
        let count = run.take_while(|segment| space.needs_discard(*segment)).count();
        self.unscanned.start = first + count;
        space.begin_discard(first..first + count);
        io.discard(first as u64 * SEGMENT_BLOCKS, count as u64 * SEGMENT_BLOCKS);
        self.phase = Phase::InFlight { since: now };
        None
    }

    pub fn finish(&mut self, now: Time, space: &mut Allocator, result: Result<(), DriveError>) {
        let Phase::InFlight { since } = self.phase else { unreachable!("no discard is in flight") };
        self.phase = Phase::Stopped;
        match result {
            Ok(()) => self.pause(now, ((now - since) * PAUSE_FACTOR).min(LONGEST_PAUSE)),
            Err(DriveError::CannotDiscard) => {}
            // It may have timed out, and still be on its way. So its segments stay out of use.
            Err(_) => return,
        }
        space.end_discard();
    }

    /// Starts a pass if none is running and one is due.
    fn has_pass(&mut self, space: &Allocator) -> bool {
        if self.unscanned.is_empty() && space.emptied() - self.emptied >= self.batch_segments {
            (self.unscanned, self.emptied) = (space.segments(), space.emptied());
        }
        !self.unscanned.is_empty()
    }

    fn pause(&mut self, now: Time, span: Duration) {
        self.phase = Phase::Paused { until: if self.pauses { now + span } else { now } };
    }
}
