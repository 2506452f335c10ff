//! The parts from which every scheduler of a scarce thing is made. docs/design/sharing.md argues them.
//!
//! Invariant: nothing here changes an answer. It only decides which work waits, and for how long.

mod allowance;
mod baseline;
mod crowd;
mod distance;
mod funnel;
mod line;
mod rivals;
mod window;

pub use allowance::Allowance;
pub use baseline::{Baseline, Quickest};
pub use crowd::{Census, Crowd};
pub use funnel::{Funnel, Rank};
pub use line::Line;
pub use rivals::Rivals;
pub use window::{Terms, Turn, Window};

/// What a message costs the servers beyond its data, in blocks.
const MESSAGE_COST: u32 = 3;

/// The cost of one message that moves so many blocks. All windows and shares are in this unit.
pub const fn cost_of(blocks: u32) -> u32 {
    MESSAGE_COST + blocks
}
