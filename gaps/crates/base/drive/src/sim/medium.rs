//! Where a simulated drive keeps its contents.
//!
//! Invariant: a medium holds what reads see, plus what each volatile write replaced. The cache is
//! thus an undo log, and forgetting it is always a legal outcome: every cached write landed.

use std::io;

use super::image::{BlockBytes, Page};

/// One block of one write that no barrier has covered yet.
#[derive(Clone)]
pub struct Cached {
    pub(super) block: u64,
    /// What the block held before.
    pub(super) before: Page,
    /// Whether this is the first block of its request.
    pub(super) first: bool,
    /// Written with FUA: it cannot be lost, and so nothing older can come back in its place.
    pub(super) forced: bool,
}

/// Contents with a volatile cache, in memory or in files.
pub trait Medium {
    fn blocks(&self) -> u64;
    fn read(&self, block: u64, bytes: &mut [u8]) -> io::Result<()>;
    /// Writes whole blocks through the cache.
    fn write(&mut self, block: u64, bytes: &[u8], fua: bool) -> io::Result<()>;
    /// Changes a block behind the cache's back.
    fn overwrite(&mut self, block: u64, bytes: &BlockBytes) -> io::Result<()>;
    /// Names all the writes so far.
    fn mark(&self) -> u64;
    /// Makes the writes before `mark` durable.
    fn flush(&mut self, mark: u64) -> io::Result<()>;
    /// The volatile blocks, oldest first.
    fn cached(&self) -> io::Result<Vec<Cached>>;
}
