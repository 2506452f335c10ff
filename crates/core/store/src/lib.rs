//! The journaled object store on one drive. It knows nothing of networks, and does no I/O itself:
//! requests leave through `poll_io` and their completions come back through `handle_completion`.
//!
//! Invariant: changes take effect in the order submitted. After any crash the store holds exactly
//! a prefix of them, and that prefix includes every change that [`Store::durable`] ever covered.
//!
//! A write goes to free blocks, and a record of it to the `journal`; one barrier, or FUA, saves both. Until
//! a `checkpoint` folds it into the `tree`, a `reader` finds it in an overlay in the `index`.
//! `compaction` keeps free `space` in long runs, and `discard` tells the drive of them.
//! docs/design/on-disk-format.md argues each crash case.

mod api;
mod audit;
mod checkpoint;
mod compaction;
mod discard;
mod disk;
mod format;
#[cfg(test)]
mod full_size;
mod index;
mod io;
mod journal;
mod owner;
mod pages;
mod reader;
mod recovery;
mod report;
mod roots;
mod space;
mod store;
mod tree;

pub use api::*;
pub use disk::layout::{Layout, OWNER_ADDRESS, PROBE_ADDRESSES, SEAL_ADDRESSES, Tuning};
pub use disk::mark::Mark;
pub use disk::rows::LayerBlocks;
pub use disk::shadow::Proof;
pub use disk::superblock::{FORMAT_VERSION, pool_in};
pub use format::{Format, LONGEST_POOL_NAME};
pub use owner::{LONGEST_HOST_ID, LONGEST_SERVER_NAME, Label, Opener, Owner};
pub use recovery::{Identify, Recovery};
pub use report::{Activity, Audit, Stats};
pub use store::Store;
