//! Invariant: within a group, one version names one write, for ever.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One primary's unbroken term over copies that have kept running. Ordered by config, then round.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// The number of the group's record in etcd when it began, which names the primary and the counted copies.
    pub config: u32,
    /// Chosen by that primary, so that a restart needs no change in etcd. It is 0 after a handover.
    pub round: u32,
}

/// A sequence has its operation's number below this bit, and the epoch's changes of members so far above.
const CHANGES_BIT: u32 = 48;

/// A place in a group's history. Sequence 0 is the start of the epoch; operations count from 1.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    pub epoch: Epoch,
    pub sequence: u64,
}

impl Epoch {
    /// Before any epoch.
    pub const ZERO: Self = Self { config: 0, round: 0 };

    /// With more, a sequence would take another byte, and a copy's state might not fit its row.
    pub const MOST_CHANGES: u32 = 255;

    pub const fn at(self, sequence: u64) -> Version {
        Version { epoch: self, sequence }
    }

    /// The operation of this number, which is or follows so many changes of members.
    pub const fn at_after(self, number: u64, changes: u32) -> Version {
        self.at(number | (changes as u64) << CHANGES_BIT)
    }

    /// The one that begins when the lead is handed over in this config. Peering never uses it.
    pub const fn handed_over(config: u32) -> Self {
        Self { config, round: 0 }
    }
}

impl Version {
    /// Before any write.
    pub const ZERO: Self = Epoch::ZERO.at(0);
    /// After every write.
    pub const MAX: Self = Epoch { config: u32::MAX, round: u32::MAX }.at(u64::MAX);

    /// Among its epoch's operations.
    pub const fn number(self) -> u64 {
        self.sequence & ((1 << CHANGES_BIT) - 1)
    }

    /// How many changes of members its epoch has had, up to and including this operation.
    pub const fn changes(self) -> u32 {
        (self.sequence >> CHANGES_BIT) as u32
    }

    /// The config whose drives the operation waited for. A change also waited for those of the one before.
    pub const fn config(self) -> u32 {
        self.epoch.config.saturating_add(self.changes())
    }

    /// For a copy with this head: the config in which it activated that epoch, or of the last change that it
    /// has taken in it.
    pub fn config_since(self, activated: Epoch) -> u32 {
        if self.epoch == activated { self.config() } else { activated.config }
    }
}

impl fmt::Debug for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.config, self.round)
    }
}

impl fmt::Debug for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.changes() {
            changes @ 1..=Epoch::MOST_CHANGES => {
                write!(f, "{:?}+{changes}:{}", self.epoch, self.number())
            }
            _ => write!(f, "{:?}:{}", self.epoch, self.sequence),
        }
    }
}
