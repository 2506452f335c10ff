//! vhost-user-blk: a virtio disk whose rings the gateway reads straight from the guest's memory.
//! docs/design/gateway.md explains it.
//!
//! Invariant: nothing that a guest writes, and nothing that its QEMU does, makes a call here
//! block, panic or touch memory that is not that guest's.

mod block;
mod client;
mod device;
mod memory;
mod ring;
#[cfg(test)]
mod tests;

use std::io;

pub use block::{Disk, Outcome};
pub use client::Client;
pub use device::{Closer, Device, Migrations, Tag, Taken};
pub use holdfast_request::Life;
/// The protocol's word for a request. Those that a [`Device`] gives are whole sectors within its disk.
pub use holdfast_request::Request as Command;

/// A volume's socket lies beside its NBD one, with this extension in place of `sock`.
pub const SOCKET_EXTENSION: &str = "vblk";

/// Each of these ends the connection.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the other side hung up")]
    Closed,
    #[error("the other side broke the vhost-user protocol: {0}")]
    Protocol(&'static str),
    #[error(
        "the guest's memory is not on tmpfs or hugetlbfs; give QEMU a memory-backend-memfd with \
         share=on"
    )]
    UnsuitableMemory,
    #[error("shared memory was cut short, or its file system is full")]
    MemoryLost,
    #[error("QEMU is to count the answers to a guest that may be paused, before it saves that")]
    MustRecount,
    #[error("the gateway is about to reload, so it leaves this migration to its next program")]
    Reloading,
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset => Self::Closed,
            _ => Self::Io(error),
        }
    }
}

impl From<rustix::io::Errno> for Error {
    fn from(error: rustix::io::Errno) -> Self {
        io::Error::from(error).into()
    }
}
