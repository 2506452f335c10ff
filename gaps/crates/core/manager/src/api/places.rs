//! Drives, servers and racks, as an operator names them to drain, remove or service them.
//!
//! Invariant: a [`Place`] in an answer names a drive by its id, however the request named it.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Place {
    pub kind: PlaceKind,
    /// For a drive, its id or `SERVER:SLOT`.
    pub name: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum PlaceKind {
    Drive,
    Server,
    Rack,
}

impl fmt::Display for PlaceKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Drive => "drive",
            Self::Server => "server",
            Self::Rack => "rack",
        })
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.kind, self.name)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Maintenance {
    /// It ends by itself after this long.
    pub seconds: u64,
    /// Random. A repeat with the same token does not start the time again. With other arguments it is refused.
    pub token: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Duty {
    #[default]
    InService,
    Maintenance,
    Draining,
    /// It, or its server, is much slower than its peers, so writes do not wait for it.
    Limping,
    Removed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DrainStatus {
    pub place: Place,
    /// The copies that are still there. At 0 it can be removed.
    pub copies_left: usize,
    /// It may have blocks that no other drive can read. A removal is then refused without `give_up_blocks`.
    pub may_have_lost_blocks: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct MaintenanceStatus {
    pub place: Place,
    pub seconds_left: u64,
    /// The groups that do not yet serve without it. At 0 it can be stopped, and no guest notices.
    pub groups_relying: usize,
}
