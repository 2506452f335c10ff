//! Primary-copy groups: replicate, peer, catch up, scrub. docs/design/protocol.md argues the protocol.
//!
//! Invariant: a write is reported durable only when every counted copy has durably flushed it.
//!
//! The folders nest as the things do. A [`Shard`] is one thread's share of a server and has a few
//! drives; a drive has a copy of each of its groups; every copy is a member, and one is also the
//! primary. `commit` is the path of a plain write through those two, and knows nothing of the rest.
//! `context` holds what all of them share, and depends on none of them.

mod catalog;
mod commit;
mod config;
mod context;
mod copy;
mod drive;
mod shard;

pub use catalog::FORMAT as CATALOG_FORMAT;
pub use config::{Config, Timing};
pub use copy::metadata::list_rows;
pub use copy::metadata::{FORMAT as METADATA_FORMAT, activated};
pub use copy::saved_routes::count as route_rows;
pub use drive::{Activity, Claims, Device, Recover, forget_medium, recover_in_place, tears};
pub use holdfast_wire::control::Tears;
pub use shard::{Bay, Shard};
