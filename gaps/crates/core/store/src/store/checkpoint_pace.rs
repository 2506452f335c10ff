//! How fast a checkpoint goes, and in which turns of the thread.
//!
//! Invariant: it keeps step with the changes that will bring on the next one. All the work that it
//! has left, in the tree and in pages, is spread over what is left of its time, so that its requests
//! come as an even share of the load and it still ends before the next is due.
//!
//! The changes put the checkpoint in debt, but they are not made to wait while it pays. It pays in
//! short steps, each in a turn in which the store has nothing else to do. Only a load that leaves
//! no such turns has to share its own with the checkpoint. See journal/checkpoint-steps.md.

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
/// Asking to be woken this soon lets the thread send its answers and look for new requests first.
const NEXT_TURN: Duration = Duration::from_micros(1);
/// The longest that a step waits for a turn of its own.
const PATIENCE: Duration = Duration::from_micros(500);
/// Units in a step that has a turn of its own. A request that arrives meanwhile waits for it.
const SHORT_STEP: u64 = 4;
const IN_A_HURRY: u64 = 16;
const WHEN_LATE: u64 = 128;
/// The debt that may wait for a burst of changes to end: a unit for so many of the changed blocks
/// that start a checkpoint, up to a limit.
const BLOCKS_PER_TOLERATED_UNIT: u64 = 32;
const MOST_TOLERATED: u64 = 512;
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

impl Pace {
    /// The most reads of nodes, and the most writes, that may be in flight. The drive serves a
    /// commit that comes after them only once it has served them.
    pub fn most_requests(self) -> usize {
        (2 * self.units).clamp(8, 64) as usize
    }
}

/// What else the store has to do at this moment.
#[derive(Clone, Copy)]
pub struct Load {
    /// This turn brought a change or a read, or takes an answer back.
    pub is_serving: bool,
    /// Nobody is writing, or writers may soon be waiting for the space that the checkpoint frees.
    pub hurries: bool,
}

#[derive(Default)]
pub struct CheckpointPace {
    owed: u64,
    /// What the last steps did beyond what was owed, since work comes in whole nodes and pages.
    overpaid: u64,
    paid_at: Time,
    /// Since when a step has been waiting for a turn of its own.
    waiting_since: Option<Time>,
    /// [`millionths_due`] and the guests' blocks, when `owed` was last brought up to date.
    due: u64,
    guest_blocks: u64,
}

impl CheckpointPace {
    pub fn begin(now: Time, state: &State) -> Self {
        let (due, guest_blocks) = (millionths_due(state), state.io.stats.guest_blocks);
        Self {
            owed: SHORT_STEP * PARTS,
            overpaid: 0,
            paid_at: now,
            waiting_since: None,
            due,
            guest_blocks,
        }
    }

    /// The units for a step, of a checkpoint that has about `work_left` to do.
    pub fn turn(&mut self, now: Time, state: &State, work_left: u64, load: Load) -> Turn<u64> {
        let hurries = load.hurries || self.due >= HURRY_FROM;
        let checkpoint_blocks = state.superblock.layout.tuning.checkpoint_blocks;
        let tolerated = (checkpoint_blocks / BLOCKS_PER_TOLERATED_UNIT).min(MOST_TOLERATED);
        let added = self.new_debt(state, work_left, hurries);
        let settled = added.min(self.overpaid);
        self.overpaid -= settled;
        self.owed = (self.owed + added - settled).min((tolerated + WHEN_LATE) * PARTS);
        let (owed, waiting_since) = (self.owed / PARTS, self.waiting_since.take().unwrap_or(now));
        if is_late(state) || state.journal.is_blocked() {
            Turn::Now(WHEN_LATE)
        } else if owed >= tolerated + SHORT_STEP {
            Turn::Now(owed - tolerated)
        } else if owed < SHORT_STEP && !hurries && now < self.paid_at + PAUSE {
            Turn::NotBefore(self.paid_at + PAUSE)
        } else if !load.is_serving && now > self.paid_at {
            Turn::Now(SHORT_STEP)
        } else if now >= waiting_since + PATIENCE {
            Turn::Now(if hurries { IN_A_HURRY } else { SHORT_STEP })
        } else {
            self.waiting_since = Some(waiting_since);
            Turn::NotBefore(now + NEXT_TURN)
        }
    }

    pub fn took_turn(&mut self, now: Time, units: u64) {
        let beyond = (units * PARTS).saturating_sub(self.owed);
        self.overpaid = (self.overpaid + beyond).min(SHORT_STEP * PARTS);
        self.owed = self.owed.saturating_sub(units * PARTS);
        self.paid_at = now;
    }

    /// What the changes since the last call add to `owed`.
    fn new_debt(&mut self, state: &State, work_left: u64, hurries: bool) -> u64 {
        let (due, guest_blocks) = (millionths_due(state), state.io.stats.guest_blocks);
        let spread = DONE_BY.saturating_sub(self.due).max(SHORTEST_SPREAD);
        let share = work_left * PARTS * due.saturating_sub(self.due).min(spread) / spread;
        let blocks_per_unit = if hurries { 1 } else { GUEST_BLOCKS_PER_UNIT };
        let least = (guest_blocks - self.guest_blocks) * PARTS / blocks_per_unit;
        (self.due, self.guest_blocks) = (due, guest_blocks);
        share.max(least)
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
