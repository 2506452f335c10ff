//! When compaction may use the drive.
//!
//! Invariant: small writes and reads never pay for it. A block moved costs the drive as much as the
//! request that it saves them, so it pays only in time that nobody wants, or for large writes.

use std::time::Duration;

use holdfast_block::Time;

use super::State;
use super::background::Turn;
use crate::disk::layout::SEGMENT_BLOCKS;

/// A gap this long between the caller's requests shows that the load is light.
const GAP: Duration = Duration::from_millis(10);
/// Between copies in such gaps, so that few requests meet one.
const TRICKLE_PAUSE: Duration = Duration::from_millis(20);
/// After this long, one copy follows another.
const IDLE: Duration = Duration::from_millis(200);
/// Segments being copied at once, for large writes.
const MAX_COPIES: u64 = 4;
/// On a test's drive, every write earns this many times what only large ones do otherwise.
const TEST_DRIVE_ZEAL: u64 = 6;

#[derive(Default)]
pub struct CompactionPace {
    /// The caller's reads and changes, as last counted, and when that count last grew.
    requests: u64,
    requested_at: Time,
    copied_at: Time,
    /// The blocks written that have had their copies, or needed none.
    settled_blocks: u64,
}

impl CompactionPace {
    /// How many segments may be copied at once.
    pub fn turn(&mut self, now: Time, state: &State) -> Turn<usize> {
        let (layout, stats) = (&state.superblock.layout, &state.io.stats);
        let requests = state.journal.submitted() + stats.reads;
        if requests != self.requests {
            (self.requests, self.requested_at) = (requests, now);
        }
        let (written, is_wanted) = match layout.serves_tests() {
            true => (stats.guest_blocks * TEST_DRIVE_ZEAL, true),
            false => {
                (stats.large_write_blocks, state.space.empty_segments() < layout.kept_segments())
            }
        };
        let most_owed =
            if is_wanted { layout.tuning.checkpoint_blocks.max(SEGMENT_BLOCKS) } else { 0 };
        self.settled_blocks = self.settled_blocks.clamp(written.saturating_sub(most_owed), written);
        let earned = (written - self.settled_blocks) / SEGMENT_BLOCKS;
        let trickle_at = (self.requested_at + GAP).max(self.copied_at + TRICKLE_PAUSE);
        let next = trickle_at.min(self.requested_at + IDLE);
        match earned {
            0 if now < next => Turn::NotBefore(next),
            _ => Turn::Now(earned.clamp(1, MAX_COPIES) as usize),
        }
    }

    pub fn took_turn(&mut self, now: Time, started: usize) {
        self.copied_at = now;
        self.settled_blocks += started as u64 * SEGMENT_BLOCKS;
    }
}
