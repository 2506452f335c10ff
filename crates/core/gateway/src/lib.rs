//! The gateway's core: order, retain, flush, resend. docs/design/gateway.md argues it.
//!
//! Invariant: a write that a guest was told is done is either durable on every counted copy, or in
//! memory that dies only with that guest. No guest reads a write of which neither is true.
//!
//! A [`Lane`] is one thread's share of a gateway. It holds volumes; a volume has one stream for
//! each of its groups; and because a block belongs to one group, all ordering is within a stream.
//!
//! Each part uses only those to its right, which `tests/lane/imports.rs` checks:
//! lane > attachment, relay > volume > stream > sealed, retention > context.

mod attachment;
mod config;
mod context;
mod elder;
mod flow;
mod guest;
mod handshake;
mod host;
mod idle_checks;
mod lag;
mod lane;
mod lateness;
mod link;
mod lossy_paths;
mod meetings;
mod meter;
mod outbox;
mod outlook;
mod parent_read;
mod permits;
mod relay;
mod retention;
mod routes;
mod scheduler;
mod sealed;
mod shared_word;
mod silences;
mod stream;
mod timers;
mod volume;

pub use config::{Config, Fairness, Limits, Timing};
pub use guest::{Answer, ClientId, Completion, Error, GuestId, Origin, Pin, Receipt, Rest, Span};
pub use handshake::{Asked, Event, Frontend, Hello, Parting, Verdict};
pub use holdfast_request::{Life, MAX_DATA_BYTES, Request, SECTOR_BYTES, Zeroing};
pub use host::{EVERY_VOLUME, Host, Name, Note, Program, Region, Standing};
pub use lane::Lane;
pub use meetings::Meetings;
pub use meter::{Meter, Totals};
pub use outlook::Outlook;
pub use retention::FORMAT as RETENTION_FORMAT;
pub use routes::SavedReceipts;
