//! The journaled object store on one drive. It knows nothing of networks, and does no I/O itself:
//! requests leave through `poll_io` and their completions come back through `handle_completion`.
//!
//! Invariant: changes take effect in the order submitted. After any crash the store holds exactly
//! a prefix of them, and that prefix includes every change that [`Store::durable`] ever covered.

mod api;
mod outline;

pub use api::*;
pub use outline::{Format, Recovery, Store};
