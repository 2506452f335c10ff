//! Guests that load any NBD server and record what they sent and got back, for the checker.
//!
//! Invariant: a guest behaves as QEMU does. It reconnects for as long as it takes, and resends only
//! the requests that were never answered.

mod driver;
mod guest;
pub mod record;
mod recorder;
mod workload;

pub use guest::{Activity, Error, Guest, Progress, holds_data};
pub use recorder::Recorder;
pub use workload::Workload;
