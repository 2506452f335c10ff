//! The vocabulary every layer shares: blocks, objects, versions, checksums and time.
//!
//! Invariant: nothing here does I/O or knows of drives, networks or guests.

mod checksum;
mod content;
mod ids;
mod layers;
mod object;
mod padding;
mod prefetch;
mod time;
mod version;
mod volume_id;

pub use checksum::{Checksum, ChecksumKey};
pub use content::{Block, Content, Payload};
pub use ids::{ClusterId, DriveId, GroupId, LayerId};
pub use layers::Layers;
pub use object::{BlockSet, Extent, ObjectKey};
pub use padding::{Padding, Unmergeable};
pub use prefetch::{prefetch, prefetch_front};
pub use time::Time;
pub use version::{Epoch, Version};
pub use volume_id::VolumeId;

/// The unit of atomicity, checksumming and allocation.
pub const BLOCK_BYTES: usize = 4096;
/// Blocks in an object, the unit of striping.
pub const OBJECT_BLOCKS: u16 = 256;
/// 1 MiB.
pub const OBJECT_BYTES: usize = BLOCK_BYTES * OBJECT_BLOCKS as usize;
