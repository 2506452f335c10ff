//! Says when etcd should forget old revisions. It keeps every value that was ever written until then.
//!
//! Invariant: etcd keeps between one and two steps of history, measured in bytes, however large or
//! frequent the changes are. The newest step is for the watches and loads that are a little behind.

use holdfast_manager::etcd::{Change, Revision};

const STEP_BYTES: usize = 32 << 20;
/// Roughly what etcd stores with each value.
const OVERHEAD_BYTES: usize = 100;

pub struct Compaction {
    /// Where the present step began.
    began: Revision,
    bytes: usize,
}

impl Compaction {
    pub fn after(revision: Revision) -> Self {
        Self { began: revision, bytes: 0 }
    }

    /// Counts one revision. Gives the revision to compact to, if that is now due.
    pub fn note(&mut self, revision: Revision, changes: &[Change]) -> Option<Revision> {
        self.bytes += changes.iter().map(|it| it.size_bytes() + OVERHEAD_BYTES).sum::<usize>();
        (self.bytes >= STEP_BYTES).then(|| std::mem::replace(self, Self::after(revision)).began)
    }
}
