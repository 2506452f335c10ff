//! What `holdfast drive` does: one store, on one thread, with no server around it.
//!
//! Invariant: only [`format`] and [`bench`] write to a drive. Looking at one never changes it.

pub mod bench;
mod examine;
mod running;
mod untouched;

pub use examine::{GroupSummary, Summary, check, format, inspect};
use holdfast_store::{Failure, OpenError, Refusal};
pub use running::Running;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(transparent)]
    Failed(#[from] Failure),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("the drive {holds}; add --force to erase it")]
    NotBlank { holds: String },
}
