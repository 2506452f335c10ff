//! The release at which a store, and whoever keeps values in it, writes.
//!
//! Invariant: it rises only when the caller says so, so the build before can open the drive until then.

use holdfast_format::Release;

use super::Store;

impl Store {
    /// After an opening, it is the one that brought the drive's format.
    pub fn release(&self) -> Release {
        self.state.release
    }

    /// The drive takes that release's format at its next checkpoint.
    pub fn raise_release(&mut self, active: Release) {
        self.state.release = self.state.release.max(active);
    }
}
