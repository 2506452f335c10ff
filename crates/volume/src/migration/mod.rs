//! The parts of a live migration, which `lane/moving.rs` puts together. docs/migration.md argues it.
//!
//! Invariant: nothing here holds a write that a guest was told is done.

mod errands;
mod parked;
mod residents;
mod visit;

pub use errands::{Errands, VISITORS};
pub use parked::{Parked, Waiting};
pub use residents::Residents;
pub use visit::Visit;
