//! How much of its index a simulated drive keeps in memory.
//!
//! Invariant: many runs have to read the index from the drive as they go, as a real drive of 15 TB
//! does. With the shipped tuning, the index of a drive as small as ours would always be cached.

use holdfast_drive::sim::Latency;
use holdfast_store::Tuning;

use crate::dice::Dice;
use crate::nemesis::Fault;

/// Small nodes take more room, which the stories that fill smaller drives have no use for.
const ROOMY_BLOCKS: u64 = 1 << 14;

#[derive(Clone, Copy, Debug)]
pub enum Paging {
    /// The shipped tuning.
    Never,
    /// The cache holds a few nodes.
    Often,
    /// The cache holds only the node that was read or written last.
    Always,
    /// Likewise, and the nodes are so small that a few hundred entries make a tree of three levels.
    AlwaysInATallTree,
}

impl Paging {
    /// Without a cache, a spinning disk merges only 25 objects a second, and no story waits so long.
    /// And a drive that spoils blocks at random soon needs a node that has lost both copies. It then
    /// goes offline, and no longer shows how the cluster copes with a drive that answers wrongly.
    pub fn suits(drive: Latency, faults: &[(Fault, u32)]) -> bool {
        let spoils = |it| matches!(it, Fault::RotDrive | Fault::LyingDrive | Fault::FailDrive);
        drive != Latency::HDD && !faults.iter().any(|&(fault, _)| spoils(fault))
    }

    pub fn draw(dice: &mut Dice, drive_blocks: u64) -> Self {
        match dice.pick(&[Self::Often, Self::Always]) {
            Self::Always if drive_blocks >= ROOMY_BLOCKS => Self::AlwaysInATallTree,
            paging => paging,
        }
    }

    /// The tuning for a drive of so many blocks.
    pub fn tuning(self) -> fn(u64) -> Tuning {
        match self {
            Self::Never => Tuning::for_drive,
            Self::Often => |blocks| Tuning { cache_bytes: 16 << 10, ..Tuning::for_drive(blocks) },
            Self::Always => |blocks| Tuning { cache_bytes: 0, ..Tuning::for_drive(blocks) },
            Self::AlwaysInATallTree => {
                |blocks| Tuning { cache_bytes: 0, node_bytes: 1024, ..Tuning::for_drive(blocks) }
            }
        }
    }
}
