//! What a manager's process and the API's client have in common, beyond the core's own requests
//! and responses. Invariant: it depends on neither of them.

pub(crate) mod audit;
pub(crate) mod bodies;
mod credentials;

pub use audit::{AuditEntry, AuditKind};
pub use credentials::Credentials;
pub(crate) use credentials::warn_of_expiry;

/// Holds the revision of the map that a caller saw before its first try of a change.
pub(crate) const SEEN_HEADER: &str = "holdfast-seen";
/// On the answer to a change that has taken effect, but that the drives have yet to save.
pub(crate) const UNSAVED_HEADER: &str = "holdfast-unsaved";
