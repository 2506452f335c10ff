//! What a manager needs from etcd, and no more.
//!
//! Invariant: a manager is never told whether a swap took effect. It is told a revision, waits
//! until its mirror has reached it, and looks. So a transaction may be lost or applied late.
//! The runtime may also try it again, or at several members at once, but sends each [`attempt`] once.

mod continuity;
mod session;

use serde::{Deserialize, Serialize};

pub use continuity::attempt;
pub(crate) use continuity::revision_base;
pub(crate) use session::{Priority, Session};

/// etcd's revision: it rises by one with each transaction that changes something.
pub type Revision = u64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Read every key, linearizably, and answer with [`Event::Snapshot`]. From then on send an
    /// [`Event::Changed`] for every later revision. It supersedes any earlier `Load`.
    Load { id: u64 },
    /// Apply each swap whose guards hold, all in one revision. No key is in two of the swaps.
    /// With no swaps it is a linearizable read of the revision.
    ///
    /// Each key in `requires` must have been last modified at that revision or a later one. If any
    /// has not, nothing is applied, and the answer is [`Event::Diverged`].
    Transact { id: u64, requires: Vec<(String, Revision)>, swaps: Vec<Swap> },
}

/// One compare-and-swap. Every record that it writes is also guarded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Swap {
    /// Each key must have been last modified at this revision, or be absent if that is 0.
    pub guards: Vec<(String, Revision)>,
    pub writes: Vec<Change>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub key: String,
    /// `None` deletes the key.
    pub value: Option<Vec<u8>>,
}

impl Change {
    pub fn size_bytes(&self) -> usize {
        self.key.len() + self.value.as_ref().map_or(0, Vec::len)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub key: String,
    pub value: Vec<u8>,
    pub modified: Revision,
}

impl Entry {
    pub fn size_bytes(&self) -> usize {
        self.key.len() + self.value.len()
    }
}

/// Any of these may be late, repeated or lost: the manager has its own timeouts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The load is making progress, and has read this much. A large map takes seconds.
    Loading {
        id: u64,
        bytes: usize,
    },
    Snapshot {
        id: u64,
        revision: Revision,
        entries: Vec<Entry>,
    },
    /// All that one revision changed.
    Changed {
        revision: Revision,
        changes: Vec<Change>,
    },
    /// The transaction has been evaluated, and this was etcd's revision afterwards.
    Done {
        id: u64,
        revision: Revision,
    },
    /// This etcd does not have what the transaction required.
    Diverged {
        id: u64,
    },
    /// The load or transaction failed or timed out. A transaction may still take effect.
    Failed {
        id: u64,
    },
}
