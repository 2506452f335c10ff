//! The commit path: number an operation, apply it on each copy, and tell the gateway when it is saved.
//!
//! Invariant: an operation is reported durable only when every awaited drive has said that it is.
//! Nothing here knows how an epoch began, why a drive is awaited, or what a copy lacks.
//!
//! ```text
//! stream ──> Sequencer ──append──> Applier ──> store
//!    ^           │ <──────ack─────────┘
//!    └─Reporter──┘
//! ```
//!
//! Each type's fields are its own, and all that the code here may touch is listed in `host`.

mod ack;
mod applier;
mod backlog;
mod checks;
mod credits;
mod follower;
mod host;
mod reports;
#[cfg(test)]
pub mod rig;
mod sequencer;
mod stopwatch;
mod trailer;

pub use ack::Standing;
pub use applier::{Applier, Fault, Position};
pub use backlog::Backlog;
pub use checks::Checks;
#[cfg(test)]
pub use credits::Credits;
pub use follower::Follower;
pub use reports::{OpenStreams, Reporter, Reports};
pub use sequencer::{Activated, Origin, Readiness, Sequencer, Straggler};
