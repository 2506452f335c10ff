//! What a drive is in the middle of, for tests that must cut the power at a certain moment.
//!
//! Invariant: nothing that a drive does depends on whether anyone asks.

use tracing::Level;

/// With `HOLDFAST_LOG=activity=debug`, every change is logged. So the last line about a frozen
/// server's drive says what it was frozen in.
const TARGET: &str = "activity";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Activity {
    /// Its start has reached the journal, and has not finished.
    pub replaying: bool,
    /// Copies that are not counted, and are pulling what they lack.
    pub rebuilding: u64,
    /// Objects whose data compaction has moved, in a checkpoint that is not yet durable.
    pub rewriting: u64,
    pub objects: u64,
    /// Copies that hold their group's catalog and no volume, and the blocks that those take.
    pub bare_catalogs: u64,
    pub bare_catalog_blocks: u64,
}

impl Activity {
    pub(super) fn is_logged() -> bool {
        tracing::enabled!(target: TARGET, Level::DEBUG)
    }

    /// `self` is what was last logged. A change of under 1% in the number of objects is no news.
    pub(super) fn log(&mut self, slot: &str, now: Self) {
        let is_news = Self { objects: now.objects, ..*self } != now
            || now.objects.abs_diff(self.objects) > self.objects / 100;
        if is_news {
            let Self {
                replaying,
                rebuilding,
                rewriting,
                objects,
                bare_catalogs,
                bare_catalog_blocks,
            } = now;
            tracing::debug!(target: TARGET, slot, replaying, rebuilding, rewriting, objects, bare_catalogs, bare_catalog_blocks);
            *self = now;
        }
    }
}
