//! What a manager's process and the API's client have in common, beyond the core's own requests
//! and responses. Invariant: it depends on neither of them.

pub(crate) mod audit;
pub(crate) mod bodies;
mod credentials;

pub use audit::{AuditEntry, AuditKind};
pub use credentials::Credentials;
pub(crate) use credentials::warn_of_expiry;
