//! The parts of a live migration, which `lane/moving.rs` puts together. docs/design/migration.md argues it.
//!
//! Invariant: nothing here holds a write that a guest was told is done.

mod parked;
mod proxied;
mod residents;
mod stays;
mod visit;

pub use parked::{Parked, Waiting};
pub use proxied::ProxiedRequests;
pub use residents::{Residents, has_lost, would_bar};
pub use stays::{Stays, Usage};
pub use visit::Visit;
