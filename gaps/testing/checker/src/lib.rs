//! Judges what clients sent to a volume, and got back, against the five promises.
//!
//! Invariant: the checker knows nothing of the system it judges. It does no I/O, reads no clock,
//! and accuses only when no correct disk could have produced the history.
//!
//! ```
//! use std::time::Duration;
//! use holdfast_checker::{History, Limits, Promise, Request, judge};
//!
//! let now = Duration::ZERO;
//! let mut history = History::new("db", 7);
//! let connection = history.connect();
//!
//! let write = history.send(now, connection, Request::write(0, 4096));
//! let mut payload = [0; 4096];
//! history.fill(write, &mut payload);
//! history.succeeded(now, write);
//!
//! // The disk answers with zeros, not with the payload.
//! let read = history.send(now, connection, Request::read(0, 4096));
//! history.returned(now, read, &[0; 4096]);
//!
//! assert!(judge(&history, &Limits::default()).broke(Promise::FreshReads));
//! ```

mod history;
mod judge;
mod pattern;
mod request;
mod snapshot;
mod verdict;

pub use history::{ConnectionId, History, OpId, OutageId, Scope};
pub use judge::{Limits, judge};
pub use request::{Extent, Request};
pub use snapshot::{Image, SnapshotId};
pub use verdict::{Counts, Promise, Verdict, Violation};

/// The smallest unit that a request may address, in bytes.
pub const SECTOR: u64 = 512;

/// The unit that is promised to stay whole, in bytes.
pub const BLOCK: u64 = 4096;
