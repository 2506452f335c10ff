//! Pools of drives, as operators see them.
//!
//! Invariant: every drive and every volume is in exactly one.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub const DEFAULT_POOL: &str = holdfast_map::PoolId::DEFAULT_NAME;

pub(super) fn default_pool() -> String {
    DEFAULT_POOL.to_owned()
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PoolRequest {
    Create(NewPool),
    /// In the order of their names.
    List,
    Show {
        name: String,
    },
    Set {
        name: String,
        settings: PoolSettings,
    },
    /// Refused while it has a volume, even in the trash. Another pool takes its groups, which empties its drives.
    Delete {
        name: String,
    },
}

impl PoolRequest {
    pub(crate) fn pool_changed(&self) -> Option<&str> {
        match self {
            Self::Create(NewPool { name, .. }) | Self::Set { name, .. } | Self::Delete { name } => {
                Some(name)
            }
            Self::List | Self::Show { .. } => None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewPool {
    pub name: String,
    /// What a volume can ask for, such as `nvme`. If it is left out, the pool's name.
    pub tier: Option<String>,
    /// Random. A repeat with the same token succeeds instead of finding the name taken.
    pub token: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PoolSettings {
    pub tier: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PoolInfo {
    pub name: String,
    pub tier: String,
    /// Without those that have been removed, or have gone and hold nothing.
    pub drives: usize,
    pub drives_up: usize,
    /// In which a drive is up. It takes three.
    pub racks: usize,
    pub groups: usize,
    pub groups_serving: usize,
    /// The sum of its volumes' sizes, with those in the trash.
    pub provisioned_bytes: u64,
    /// Of its drives that are up. Both count all three copies.
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    /// What guests can still write before its drives are 85% full.
    pub room_bytes: u64,
}
