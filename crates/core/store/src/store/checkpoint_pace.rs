//! How fast a checkpoint goes.
//!
//! Invariant: it keeps step with the changes that will bring on the next one. All the work that it
//! has left, in the tree and in pages, is spread over what is left of its time, so that its requests
//! come as an even share of the load and it still ends before the next is due.

use std::time::Duration;

use holdfast_block::Time;

use super::State;
use super::background::Turn;

/// In millionths of the way to the next checkpoint. Overwritten blocks are not free before it ends.
const DONE_BY: u64 = 750_000;
const HURRY_FROM: u64 = 850_000;
/// Work is never spread over less than this, so that an estimate that was low causes no burst.
const SHORTEST_SPREAD: u64 = 30_000;
/// A checkpoint with little to do, as after large writes, goes at least this fast.
const GUEST_BLOCKS_PER_UNIT: u64 = 4;
/// The longest between steps, however few changes come.
const PAUSE: Duration = Duration::from_millis(8);
/// Units in a step. Commits wait for it, so it grows only when the checkpoint is falling behind.
const FEWEST: u64 = 4;
const USUAL_MOST: u64 = 8;
const IN_A_HURRY: u64 = 16;
const WHEN_LATE: u64 = 128;
/// Work that is owed is counted in thousandths of a unit.
const PARTS: u64 = 1000;

/// How much one step of a checkpoint may do.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// A unit is about the work of reading or writing one block of the index.
    pub units: u64,
    /// The next checkpoint is already due, so this one should leave what it can to later ones.
    pub is_late: bool,
    /// Whether to move buffered entries down to the leaves, for the space that this frees.
    pub drains: bool,
}

#[derive(Default)]
pub struct CheckpointPace {
    owed: u64,
    /// Once enough is owed for a step, all of it is done.
    is_paying: bool,
    paid_at: Time,
    /// [`millionths_due`] and the guests' blocks, when `owed` was last brought up to date.
    due: u64,
    guest_blocks: u64,
}

impl CheckpointPace {
    pub fn begin(now: Time, state: &State) -> Self {
        let (due, guest_blocks) = (millionths_due(state), state.io.stats.guest_blocks);
        Self { owed: FEWEST * PARTS, is_paying: true, paid_at: now, due, guest_blocks }
    }

    /// The units for a step, of a checkpoint that has about `work_left` to do.
    pub fn turn(&mut self, now: Time, state: &State, work_left: u64, hurries: bool) -> Turn<u64> {
        let (due, guest_blocks) = (millionths_due(state), state.io.stats.guest_blocks);
        let spread = DONE_BY.saturating_sub(self.due).max(SHORTEST_SPREAD);
        let share = work_left * PARTS * due.saturating_sub(self.due).min(spread) / spread;
        let least = (guest_blocks - self.guest_blocks) * PARTS / GUEST_BLOCKS_PER_UNIT;
        self.owed = (self.owed + share.max(least)).min(WHEN_LATE * PARTS);
        (self.due, self.guest_blocks) = (due, guest_blocks);
        if now >= self.paid_at + PAUSE {
            self.owed = self.owed.max(FEWEST * PARTS);
        }
        self.is_paying = self.owed >= if self.is_paying { PARTS } else { FEWEST * PARTS };
        match self.owed / PARTS {
            _ if is_late(state) || state.journal.is_blocked() => Turn::Now(WHEN_LATE),
            owed if hurries || due >= HURRY_FROM => Turn::Now(IN_A_HURRY.max(owed / 2)),
            owed if self.is_paying => Turn::Now(owed.min(USUAL_MOST).max(owed / 2)),
            _ => Turn::NotBefore(self.paid_at + PAUSE),
        }
    }

    pub fn took_turn(&mut self, now: Time, units: u64) {
        self.owed = self.owed.saturating_sub(units * PARTS);
        self.paid_at = now;
    }
}

pub fn is_late(state: &State) -> bool {
    millionths_due(state) >= 1_000_000
}

/// How near the next checkpoint is.
fn millionths_due(state: &State) -> u64 {
    let tuning = state.superblock.layout.tuning;
    let overlay = 1_000_000 * state.index.active.weight / tuning.checkpoint_blocks;
    let cycle = tuning.journal_blocks_per_checkpoint();
    let ring = 1_000_000 * state.journal.blocks_in_use().saturating_sub(cycle) / cycle;
    overlay.max(ring)
}
