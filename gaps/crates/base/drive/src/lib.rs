//! What a drive is: read, write, barrier, discard.
//!
//! Invariant: a completed write is not a durable one. A barrier makes durable only the writes that
//! completed before it was submitted, and a write with FUA makes durable only itself.

mod access;
mod alignment;
pub mod blocking;
mod buffer;
mod interface;
mod medium;
pub mod real;
pub mod sim;
mod sysfs;

use std::path::Path;

pub use access::AccessError;
pub use buffer::Buffer;
pub use interface::{Completion, Drive, DriveError, Operation, Request, Route, SyncMethod};
pub use medium::Names;

/// What stands between a process and the device or file at a path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Kind {
    /// The production path, for a block device or a file.
    #[default]
    File,
    /// The production path as it runs where io_uring is refused.
    Threads,
    /// The simulated drive, whose cache [`sim::power_cut`] can take.
    Sim(sim::Latency),
}

/// Opens and locks a drive, without writing to it.
pub fn open(path: &Path, kind: Kind) -> Result<Box<dyn Drive + Send>, AccessError> {
    match kind {
        Kind::File => real::open(path, None),
        Kind::Threads => real::open(path, Some(real::Engine::Threads)),
        Kind::Sim(latency) => Ok(Box::new(sim::FileDrive::open(path, latency)?)),
    }
}

/// Makes a blank drive file, which appears whole or not at all. Refuses to replace anything.
pub fn create(path: &Path, bytes: u64, kind: Kind) -> Result<(), AccessError> {
    access::create(path, bytes, matches!(kind, Kind::Sim(_)))
}
