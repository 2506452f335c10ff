//! Drives, servers and paths that work, but much more slowly than their peers.
//!
//! Invariant: each of these also appears among the status's problems, in words.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LimpStatus {
    pub kind: LimpKind,
    /// `SERVER:SLOT`, a server's name, or the two ends of a path.
    pub name: String,
    /// It made `per_mille` of its writes durable at least this long after all the other copies.
    pub late_by_ms: u64,
    pub per_mille: u16,
    /// The same share for nearly the worst of its peers in other racks.
    pub peers_per_mille: u16,
    /// If it flaps: how often it dropped out in ten minutes. The three figures above are then 0.
    #[serde(default)]
    pub drops: u8,
    /// How often it has limped again soon after a return. After four, it is rebuilt elsewhere.
    pub relapses: u32,
    pub action: LimpAction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum LimpKind {
    Drive,
    Server,
    Path,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum LimpAction {
    /// It is sent every write, but none waits for it.
    OnProbation,
    /// It has kept limping, so its copies are being rebuilt elsewhere.
    BeingRebuilt,
    /// It holds no copies, and is given none.
    Emptied,
    /// Groups are led from where they do not need the path.
    Avoided,
    /// Nothing has been done yet, or too much is out already.
    StillCounted,
}

impl fmt::Display for LimpKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Drive => "drive",
            Self::Server => "server",
            Self::Path => "path",
        })
    }
}
