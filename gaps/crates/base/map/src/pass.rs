//! Proof that a gateway which reads a clone's parent still has that clone.
//!
//! A parent's groups hear nothing of its thousands of clones, so no fence of theirs can end one clone's
//! permit. Instead their shard sets a [`Challenge`], which one of the clone's own groups countersigns
//! for as long as its fence lets that gateway in. That needs no manager, and no clocks that agree.
//!
//! Invariant: a pass is good only at the process that set its challenge, and not for long after that.

use std::time::Duration;

use holdfast_block::{Time, VolumeId};
use serde::{Deserialize, Serialize};

use crate::{GatewayId, PermitKey, Tag};

/// It has a tag so that nobody can have tomorrow's countersigned today.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge {
    pub set_at: u64,
    tag: Tag,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    pub challenge: Challenge,
    /// From the clone's fence. The permits of its earlier shapes have ended, as when it was flattened.
    pub least_shape: u64,
    tag: Tag,
}

impl Pass {
    pub const LIFE: Duration = Duration::from_secs(10);
}

impl PermitKey {
    /// `process` tells the shard from all others, and from its own earlier runs.
    pub fn challenge(&self, process: u64, now: Time) -> Challenge {
        Challenge { set_at: now.0, tag: self.tag("challenge", &(process, now.0)) }
    }

    pub fn countersign(
        &self,
        holder: (GatewayId, VolumeId),
        challenge: Challenge,
        least_shape: u64,
    ) -> Pass {
        Pass { challenge, least_shape, tag: self.tag("pass", &(holder, challenge, least_shape)) }
    }

    pub fn honours(
        &self,
        (process, now): (u64, Time),
        holder: (GatewayId, VolumeId),
        &Pass { challenge, least_shape, tag }: &Pass,
    ) -> bool {
        self.has_tagged("challenge", &(process, challenge.set_at), challenge.tag)
            && now - Time(challenge.set_at) < Pass::LIFE
            && self.has_tagged("pass", &(holder, challenge, least_shape), tag)
    }
}
