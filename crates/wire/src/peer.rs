//! Between the copies of one group.
//!
//! Invariant: every message names its group, sender, receiver and epoch, and the receiver checks
//! all four.

use holdfast_block::{DriveId, Epoch, GroupId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    pub group: GroupId,
    pub from: DriveId,
    pub to: DriveId,
    pub epoch: Epoch,
}
