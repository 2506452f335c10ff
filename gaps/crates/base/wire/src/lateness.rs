//! What primaries tell managers about the copies that keep their groups waiting.
//!
//! Invariant: a copy is late only by comparison with the other copies of the same operation, so
//! nothing here depends on how fast the hardware is meant to be.

use std::time::Duration;

use holdfast_block::{DriveId, GroupId};
use holdfast_map::RackId;
use serde::{Deserialize, Serialize};

/// Lateness is counted at each of these, because what is unusual differs from fleet to fleet.
pub const THRESHOLDS: [Duration; 6] = [ms(2), ms(4), ms(8), ms(16), ms(32), ms(64)];

pub const DROPS_COUNT_FOR: Duration = Duration::from_secs(600);

/// For each of [`THRESHOLDS`], the operations that reached it.
pub type Histogram = [u32; THRESHOLDS.len()];

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// All that one shard's primaries have timed since its last report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatenessReport {
    /// Where the shard stands.
    pub rack: RackId,
    pub drives: Vec<(DriveId, Lateness)>,
    /// The groups whose copy on probation has caught up, and is being sent every write.
    pub keeping_up: Vec<GroupId>,
    /// Those whose copy on probation has been silent, however briefly.
    pub out_of_touch: Vec<GroupId>,
    /// Those of the shard's own drives that have just found that they were dropped while they ran. Each
    /// with how often that has happened within [`DROPS_COUNT_FOR`].
    pub dropped: Vec<(DriveId, u8)>,
}

impl LatenessReport {
    pub fn empty(rack: RackId) -> Self {
        let (drives, keeping_up, out_of_touch, dropped) = Default::default();
        Self { rack, drives, keeping_up, out_of_touch, dropped }
    }
}

/// How the copies on one drive have done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lateness {
    pub operations: u32,
    pub blocks: u32,
    /// From when the copy applied an operation until the drive had made it durable.
    pub in_drive: Stage,
    /// The rest, which went on the network or in waiting for the server to run.
    pub on_the_way: Stage,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stage {
    /// How long this stage took.
    pub took: Histogram,
    /// How much later than all the other copies this one was, where this stage was mostly to blame.
    pub late: Histogram,
}

/// What the kernel has counted at one end of a connection, since the last of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    pub towards_lane: bool,
    pub packets: u32,
    pub lost: u32,
}
