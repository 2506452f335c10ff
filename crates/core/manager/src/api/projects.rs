//! Projects, as operators and platforms see them.
//!
//! Invariant: every volume is in exactly one, and the default one always exists.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::limits::named;

pub const DEFAULT_PROJECT: &str = "default";

pub type Labels = BTreeMap<String, String>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ProjectRequest {
    Create(NewProject),
    /// The next in the order of their names, at most [`super::PAGE_ITEMS`].
    List {
        after: Option<String>,
        only: Option<String>,
    },
    Show {
        name: String,
    },
    Set {
        name: String,
        settings: ProjectSettings,
    },
    /// Refused while it has a volume, even in the trash.
    Delete {
        name: String,
    },
}

impl ProjectRequest {
    pub(crate) fn project_changed(&self) -> Option<&str> {
        match self {
            Self::Create(NewProject { name, .. })
            | Self::Set { name, .. }
            | Self::Delete { name } => Some(name),
            Self::List { .. } | Self::Show { .. } => None,
        }
    }
}

/// The most that a project may have, its trash included. `null` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Quota {
    /// The sum of its volumes' sizes, however little of them has been written.
    pub size_bytes: Option<u64>,
    pub volumes: Option<u64>,
    pub snapshots: Option<u64>,
}

/// What counts against a quota.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Charge {
    pub size_bytes: u128,
    pub volumes: u64,
    pub snapshots: u64,
}

impl Charge {
    pub(crate) fn plus(self, other: Self) -> Self {
        Self {
            size_bytes: self.size_bytes + other.size_bytes,
            volumes: self.volumes + other.volumes,
            snapshots: self.snapshots + other.snapshots,
        }
    }

    pub(crate) fn beyond(self, other: Self) -> Self {
        Self {
            size_bytes: self.size_bytes.saturating_sub(other.size_bytes),
            volumes: self.volumes.saturating_sub(other.volumes),
            snapshots: self.snapshots.saturating_sub(other.snapshots),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewProject {
    pub name: String,
    #[serde(default)]
    pub quota: Quota,
    /// The most that the sizes of its volumes in each of these tiers may add up to. Other tiers have no such limit.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub tier_quotas: BTreeMap<String, u64>,
    /// How long its trash is kept. A day if it is left out, and with 0 every delete purges.
    pub trash_seconds: Option<u64>,
    /// Random. A repeat with the same token succeeds instead of finding the name taken.
    pub token: Option<u64>,
}

/// What is left out stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ProjectSettings {
    /// It may be less than the project has. That takes nothing away, and only refuses more.
    pub quota: NewQuota,
    /// Likewise, in bytes. `null` lifts one, and those that are not named stay.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub tier_quotas: BTreeMap<String, Option<u64>>,
    /// For what is deleted from now on.
    pub trash_seconds: Option<u64>,
}

/// A limit that is left out stays as it is, and `null` lifts one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct NewQuota {
    #[serde(deserialize_with = "named", skip_serializing_if = "Option::is_none")]
    pub size_bytes: Option<Option<u64>>,
    #[serde(deserialize_with = "named", skip_serializing_if = "Option::is_none")]
    pub volumes: Option<Option<u64>>,
    #[serde(deserialize_with = "named", skip_serializing_if = "Option::is_none")]
    pub snapshots: Option<Option<u64>>,
}

impl NewQuota {
    pub fn over(self, old: Quota) -> Quota {
        Quota {
            size_bytes: self.size_bytes.unwrap_or(old.size_bytes),
            volumes: self.volumes.unwrap_or(old.volumes),
            snapshots: self.snapshots.unwrap_or(old.snapshots),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ProjectInfo {
    pub name: String,
    /// Its credentials name this. A later project of the same name has another.
    pub id: String,
    pub quota: Quota,
    pub charged: Charge,
    /// The sum of its volumes', with those in the trash.
    pub used_bytes: Option<u64>,
    /// What the cluster could still take, from all projects together.
    pub room_bytes: u64,
    /// Each that takes volumes, or for which it has a quota.
    #[serde(default)]
    pub tiers: BTreeMap<String, TierUse>,
    pub trash_seconds: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TierUse {
    /// The sum of the sizes of the project's volumes in it.
    pub charged_bytes: u64,
    pub quota_bytes: Option<u64>,
    /// What its pools could still take, from all projects together.
    pub room_bytes: u64,
}
