//! The map as a backup holds it.
//!
//! Invariant: an [`Excerpt`] added to the whole map of its `after` gives the whole map of its
//! `revision`, or else more records than it says there are.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Keys in etcd, and their values in hexadecimal.
pub type Records = BTreeMap<String, String>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Excerpt {
    /// 0 if this manager holds no map with any group in it.
    pub revision: u64,
    /// Those that have changed since the revision that was asked about.
    pub records: Records,
    /// In the whole map. Deleted records show only in this.
    pub count: usize,
}

/// What the running processes know of how far the map had got. It needs no etcd.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Testimony {
    /// The newest that this manager holds, or that a drive or gateway reports.
    pub revision: u64,
    /// The drives that are reporting.
    pub drives: Vec<holdfast_block::DriveId>,
}
