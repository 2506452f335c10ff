//! How fast a checkpoint goes.
//!
//! Invariant: it keeps step with the changes that will bring on the next one, so that its writes
//! come as an even share of the load and not as a burst, and it still ends well before that one.

use std::time::Duration;

use holdfast_block::Time;

use super::State;
use super::background::Turn;

/// Of the time until the next checkpoint. Overwritten blocks are not free before this one ends.
const SPREAD_OVER_PERCENT: u64 = 50;
/// A checkpoint of few objects, as after large writes, goes at least this fast.
const GUEST_BLOCKS_PER_OBJECT: u64 = 4;
/// The longest between steps, however few changes come.
const PAUSE: Duration = Duration::from_millis(4);
/// Objects in a step.
const FEWEST: u64 = 8;
const IN_A_HURRY: u64 = 64;
const MOST: u64 = 256;

/// How much one step of a checkpoint may do.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    pub objects: usize,
    /// The next checkpoint is already due, so this one should leave what it can to later ones.
    pub is_late: bool,
}

#[derive(Default)]
pub struct CheckpointPace {
    stepped_at: Time,
    /// [`millionths_due`] at that step.
    stepped_when_due: u64,
    stepped_after_blocks: u64,
}

impl CheckpointPace {
    /// For a checkpoint with `objects` to visit in all.
    pub fn turn(&self, now: Time, state: &State, objects: u64, hurries: bool) -> Turn<Pace> {
        let due = millionths_due(state);
        let owed =
            objects * due.saturating_sub(self.stepped_when_due) / (SPREAD_OVER_PERCENT * 10_000);
        let written = state.io.stats.guest_blocks - self.stepped_after_blocks;
        let owed = owed.max(written / GUEST_BLOCKS_PER_OBJECT);
        let next = self.stepped_at + PAUSE;
        let objects = match due / 10_000 {
            100.. => MOST,
            75.. => owed.max(IN_A_HURRY),
            _ if hurries || state.journal.is_blocked() => owed.max(IN_A_HURRY),
            ..SPREAD_OVER_PERCENT if owed < FEWEST && now < next => return Turn::NotBefore(next),
            _ => owed,
        };
        Turn::Now(Pace { objects: objects.clamp(FEWEST, MOST) as usize, is_late: is_late(state) })
    }

    /// Also when a checkpoint begins.
    pub fn took_turn(&mut self, now: Time, state: &State) {
        (self.stepped_at, self.stepped_when_due) = (now, millionths_due(state));
        self.stepped_after_blocks = state.io.stats.guest_blocks;
    }
}

pub fn is_late(state: &State) -> bool {
    millionths_due(state) >= 1_000_000
}

/// How near the next checkpoint is.
fn millionths_due(state: &State) -> u64 {
    let tuning = state.superblock.layout.tuning;
    let overlay = 1_000_000 * state.index.active.tally.weight / tuning.checkpoint_blocks;
    // A checkpoint starts when half the ring is used, and must end well before the rest is.
    let ring = 3_000_000 * state.journal.blocks_in_use() / tuning.journal_blocks;
    overlay.max(ring.saturating_sub(1_500_000))
}
