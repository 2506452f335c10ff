//! Invariant: within a group, one version names one write, for ever.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One primary's unbroken term over one set of running copies. Ordered by config, then round.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// The number of the group's record in etcd, which names the primary and the counted copies.
    pub config: u32,
    /// Chosen by that primary, so that a restart needs no change in etcd.
    pub round: u32,
}

/// A place in a group's history. Sequence 0 is the start of the epoch; writes count from 1.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    pub epoch: Epoch,
    pub sequence: u64,
}

impl Epoch {
    /// Before any epoch.
    pub const ZERO: Self = Self { config: 0, round: 0 };

    pub const fn at(self, sequence: u64) -> Version {
        Version { epoch: self, sequence }
    }
}

impl Version {
    /// Before any write.
    pub const ZERO: Self = Epoch::ZERO.at(0);
    /// After every write.
    pub const MAX: Self = Epoch { config: u32::MAX, round: u32::MAX }.at(u64::MAX);
}

impl fmt::Debug for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.config, self.round)
    }
}

impl fmt::Debug for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}:{}", self.epoch, self.sequence)
    }
}
