//! When compaction may use the drive.
//!
//! Invariant: small writes and reads never pay for it. A block moved costs the drive as much as the
//! request that it saves them, so it pays only in time that nobody wants, or for larger writes
//! that are being divided for want of long runs.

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
/// A move is about one request. So for medium writes, which commits wait for, compaction adds at
/// most a quarter to the requests that their division has cost.
const MEDIUM_PIECES_PER_MOVE: u64 = 4;
/// A stream needs many long runs before it can live on those that it frees, and costs least in all
/// if it gets them soon.
const MOVES_PER_LARGE_PIECE: u64 = 2;
/// Writes in flight, which a commit may find ahead of it. More than one segment is owed only beside
/// a stream, and each write of that is already dozens of requests.
const WRITES_PER_SEGMENT_OWED: usize = 4;
/// On a test's drive, every block that is written earns this many moves.
const TEST_DRIVE_ZEAL: u64 = 6;
/// Nothing is copied during a sweep, so moves can be saved up. These are few enough that copying
/// stops within some tens of milliseconds of the writes that earned it.
const MOST_OWED: u64 = 32 * SEGMENT_BLOCKS;

#[derive(Default)]
pub struct CompactionPace {
    /// When the caller last wanted the drive.
    busy_at: Time,
    copied_at: Time,
    /// The moves that were earned and have been made, or have lapsed.
    settled: u64,
}

impl CompactionPace {
    /// Whether another segment may be copied, and with how many writes in flight.
    pub fn turn(&mut self, now: Time, requested_at: Time, state: &State) -> Turn<usize> {
        let (layout, stats) = (&state.superblock.layout, &state.io.stats);
        // A caller that waits for a slow drive is not pausing.
        let is_waiting = state.journal.durable_ticket() < state.journal.submitted();
        self.busy_at = self.busy_at.max(if is_waiting { now } else { requested_at });
        let earned = match layout.serves_tests() {
            true => stats.guest_blocks * TEST_DRIVE_ZEAL,
            false => {
                stats.extra_medium_pieces / MEDIUM_PIECES_PER_MOVE
                    + stats.extra_large_pieces * MOVES_PER_LARGE_PIECE
            }
        };
        self.settled = self.settled.clamp(earned.saturating_sub(MOST_OWED), earned);
        let trickle_at = (self.busy_at + GAP).max(self.copied_at + TRICKLE_PAUSE);
        let next = trickle_at.min(self.busy_at + IDLE);
        match (earned - self.settled) / SEGMENT_BLOCKS {
            0 if now < next => Turn::NotBefore(next),
            owed => Turn::Now(owed.max(1) as usize * WRITES_PER_SEGMENT_OWED),
        }
    }

    pub fn started_copy(&mut self, now: Time) {
        self.copied_at = now;
        self.settled += SEGMENT_BLOCKS;
    }
}
