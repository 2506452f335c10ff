//! The load behind `holdfast bench`. It drives any NBD server; docs/guides/benchmarking.md has the method.
//!
//! Invariant: a slow server cannot slow the schedule, and a wrong answer ends the run without a
//! score. Every wait is timed from when the work was due, and every read is checked.
//!
//! [`Bench`] gives each volume a `Traffic` source (`guest` for a timed run, `sweep` for the fill
//! and the read-back) and a `link` to its server, and spreads them over `worker` threads.

mod bench;
mod connection;
mod cpu;
mod error;
mod guest;
mod ledger;
mod link;
mod log;
mod pages;
mod report;
mod search;
mod sweep;
mod tally;
mod worker;
mod workload;

pub use bench::{Bench, Setup};
pub use connection::{Connection, Frontend};
pub use cpu::WatchedProcess;
pub use error::{Error, Problem};
pub use report::{CpuPerWrite, Interval, Report, VolumeReport, Waits};
pub use search::{Bound, highest_rate};
pub use workload::{Shape, Workload};

/// Nanoseconds since a phase began.
type Nanos = u64;

fn nanos(duration: std::time::Duration) -> Nanos {
    duration.as_nanos().try_into().unwrap_or(Nanos::MAX)
}
