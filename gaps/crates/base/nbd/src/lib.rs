//! The Network Block Device protocol, from both ends.
//!
//! Invariant: this crate knows nothing of volumes or clusters, and no byte from the other end can
//! make it panic or allocate without bound.
//!
//! - [`server::Session`] turns a guest's bytes into checked [`Command`]s, and replies into bytes.
//! - [`client::Client`] drives any NBD server, ours or another's.

mod buffers;
pub mod client;
mod command;
mod protocol;
pub mod server;

pub use command::{BASE_ALLOCATION, DIRTY_BITMAP, Errno, Extent};
/// The protocol's word for a request.
pub use holdfast_request::{Request as Command, Zeroing};

/// Offsets and lengths must be multiples of this.
pub const MINIMUM_BLOCK: u32 = holdfast_request::SECTOR_BYTES as u32;
/// Writes that cover whole blocks of this size need no merging.
pub const PREFERRED_BLOCK: u32 = 4096;
/// The longest read or write.
pub const MAXIMUM_PAYLOAD: u32 = holdfast_request::MAX_DATA_BYTES;
