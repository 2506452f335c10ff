//! The simulated drive: as bad as the standards allow, and on request as bad as real ones get.
//!
//! Invariant: all that it does follows from its seed and the calls made on it.
//!
//! [`SimDrive`] decides when requests complete and which go wrong. A [`Medium`] under it holds the
//! contents and remembers which of them are still volatile. `docs/design/drives.md` has the reasons.

mod cut;
mod drive;
mod faults;
mod files;
mod image;
mod latency;
mod medium;
mod memory;
mod process;

pub use cut::{Cut, CutReport, Sector, UNREADABLE};
pub use drive::{SimConfig, SimDrive};
pub use faults::{Counters, Faults};
pub use image::Image;
pub use latency::{Latency, Span};
pub use medium::Medium;
pub use memory::{Memory, Volatile};
pub(crate) use process::FileDrive;
pub use process::{FAULT_CHECK_INTERVAL, counters, power_cut, set_faults};

type Random = rand_xoshiro::Xoshiro256PlusPlus;
