//! What an operator can decide for groups that cannot restart by themselves.

use holdfast_block::GroupId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TrustSurvivors {
    pub groups: Vec<GroupId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AcceptLoss {
    pub groups: Vec<GroupId>,
    /// Serve the blocks that an outdated copy still has, although newer writes may have replaced
    /// them. Only the others then read as errors.
    #[serde(default)]
    pub keep_old_data: bool,
    /// Accept the loss even of a group with a counted survivor, because that is an old image.
    #[serde(default)]
    pub distrust_survivors: bool,
    /// Accept no new loss, but give up the copies that have returned with newer writes since an earlier
    /// decision, and have been left alone.
    #[serde(default)]
    pub discard_newer: bool,
    /// Only say what would be affected.
    #[serde(default)]
    pub dry_run: bool,
}

/// All that reads data from certain groups, directly or through a parent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Affected {
    /// Clones are among them.
    pub volumes: Vec<String>,
    /// Each as `VOLUME@NAME`.
    pub snapshots: Vec<String>,
    /// The volumes and snapshots in the trash, by the names that they would get back.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub trash: Vec<String>,
}
