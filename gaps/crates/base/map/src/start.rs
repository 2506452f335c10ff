//! Which start of a drive is speaking, or is spoken of.
//!
//! Invariant: a count is in etcd before anybody uses it. Whatever made a later start may have taken writes in the drive's
//! name, so an earlier start has no voice, even if it has never stopped running.

use holdfast_format::Since;
use serde::{Deserialize, Serialize};

/// The default names none. Release 2 does not say, nor does a drive that has yet to enrol.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Start(#[serde(serialize_with = "Since::if_spoken")] Since<3, Option<u64>>);

impl Start {
    pub const UNNAMED: Self = Self(Since(None));

    pub const fn number(count: u64) -> Self {
        Self(Since(Some(count)))
    }

    pub fn count(self) -> u64 {
        self.0.unwrap_or(0)
    }

    pub fn is_before(self, other: Self) -> bool {
        self != Self::UNNAMED && self < other
    }
}
