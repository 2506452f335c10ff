//! The gateway's core: order, retain, flush, resend. docs/design/gateway.md argues it.
//!
//! Invariant: a write that a guest was told is done is either durable on every counted copy, or in
//! memory that dies only with that guest. No guest reads a write of which neither is true.
//!
//! A [`Lane`] is one thread's share of a gateway. It holds volumes; a volume has one stream for
//! each of its groups; and because a block belongs to one group, all ordering is within a stream.

mod config;
mod context;
mod guest;
mod host;
mod lane;
mod lateness;
mod link;
mod meter;
mod migration;
mod permits;
mod retention;
mod routes;
mod sealed;
mod silences;
mod stream;
mod volume;

pub use config::{Config, Fairness, Limits, Timing};
pub use guest::{
    Answer, ClientId, Completion, Error, Event, GuestId, MAX_DATA_BYTES, Origin, Pin, Request,
    Rest, SECTOR_BYTES, Span,
};
pub use host::{EVERY_VOLUME, Host, Name, Program, Region, Resident, SimulatedHost};
pub use lane::{Lane, Outlook, Receipt};
pub use meter::{Meter, Totals};
pub use retention::FORMAT as RETENTION_FORMAT;
