//! Reads and flushes that a migration's destination makes through the volume's holder.
//!
//! Invariant: nothing here holds a write that a guest was told is done.

mod proxied;
mod visit;

pub use proxied::ProxiedRequests;
pub use visit::Visit;
