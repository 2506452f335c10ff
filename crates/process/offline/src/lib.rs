//! What `holdfast drive` does: one store, on one thread, with no server around it.
//!
//! Invariant: only [`format`], [`adopt`], [`declare`], [`bench`] and [`pull_test`] write to a drive. Looking never changes it.

mod adopt;
pub mod bench;
mod blank;
mod claim;
mod declare;
mod examine;
pub mod pull_test;
mod running;
mod signatures;
mod untouched;

pub use adopt::adopt;
pub use declare::declare;
pub use examine::{
    GroupSummary, NewStore, Summary, check, format, format_if_blank, identify, inspect,
};
pub use holdfast_replica::Tears;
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
    #[error("the drive gave an error: {0}")]
    Drive(#[from] holdfast_drive::DriveError),
    #[error("the drive is too small for a pull test")]
    TooSmallToPull,
    #[error("another machine is using this device; stop its server, and try again")]
    InUse,
    #[error("the drive {holds}; add --force to erase it")]
    NotBlank { holds: String },
}
