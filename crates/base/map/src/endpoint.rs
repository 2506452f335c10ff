//! Who can be sent a message.
//!
//! Invariant: an endpoint follows from configuration alone, so a process knows its own before it
//! has spoken to anyone.

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServerId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GatewayId(pub u64);

/// Stands for a rack's name where only sameness matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RackId(pub u64);

/// Stands for a pool's name. A pool is a set of drives that share no group with any others.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct PoolId(pub u32);

/// A manager's position in the cluster file's list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ManagerId(pub u16);

impl ServerId {
    pub fn named(name: &str) -> Self {
        Self(XxHash3_64::oneshot(name.as_bytes()))
    }
}

impl RackId {
    pub fn named(name: &str) -> Self {
        Self(XxHash3_64::oneshot(name.as_bytes()))
    }
}

impl PoolId {
    /// That of every drive which was formatted without a pool.
    pub const DEFAULT: Self = Self(0);
    pub const DEFAULT_NAME: &str = "default";

    pub fn named(name: &str) -> Self {
        match name {
            "" | Self::DEFAULT_NAME => Self::DEFAULT,
            _ => Self((XxHash3_64::oneshot(name.as_bytes()) as u32).max(1)),
        }
    }
}

impl GatewayId {
    pub fn named(name: &str) -> Self {
        Self(XxHash3_64::oneshot(name.as_bytes()))
    }
}

/// One thread of a server, with its own drives, port and connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId {
    pub server: ServerId,
    pub index: u16,
}

/// One thread of a gateway, with its own volumes and connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LaneId {
    pub gateway: GatewayId,
    pub index: u16,
}

impl LaneId {
    /// Of one gateway. No process speaks to a lane beyond these.
    pub const MOST: u16 = 256;
}

/// Lanes dial shards and managers, and shards dial shards and managers. Nobody dials a lane, and
/// managers dial nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Endpoint {
    Shard(ShardId),
    Lane(LaneId),
    Manager(ManagerId),
}
