//! Invariant: every request gets exactly one completion, in any order, unless power or the
//! process is lost. Addresses and lengths are in 4 KiB blocks, so nothing can be unaligned.

use std::fmt;
use std::ops::Range;
use std::os::fd::BorrowedFd;

use holdfast_block::Time;

use crate::Buffer;

#[derive(Debug)]
pub struct Request {
    /// Returned in the completion. The drive gives it no meaning.
    pub tag: u64,
    pub operation: Operation,
}

#[derive(Debug)]
pub enum Operation {
    /// Fills `buffer` from `block` on.
    Read { block: u64, buffer: Buffer },
    /// Must not overlap any other request in flight. With `fua`, this write alone is durable when
    /// it completes.
    Write { block: u64, buffer: Buffer, fua: bool },
    /// Makes durable the writes that completed before this was submitted.
    Barrier,
    /// Tells the drive that these blocks are not needed. From its submission until a block is
    /// written again, the block may read as anything, and a power cut may change what. Must not
    /// overlap any other request in flight.
    Discard { block: u64, blocks: u64 },
}

impl Operation {
    /// The blocks read, written or discarded; none for a barrier.
    pub fn range(&self) -> Range<u64> {
        match self {
            Self::Read { block, buffer } | Self::Write { block, buffer, .. } => {
                *block..block.saturating_add(buffer.blocks() as u64)
            }
            Self::Discard { block, blocks } => *block..block.saturating_add(*blocks),
            Self::Barrier => 0..0,
        }
    }
}

impl Request {
    /// Consumes the request, so that it cannot complete twice.
    pub(crate) fn complete(self, result: Result<(), DriveError>) -> Completion {
        let buffer = match self.operation {
            Operation::Read { buffer, .. } | Operation::Write { buffer, .. } => buffer,
            Operation::Barrier | Operation::Discard { .. } => Buffer::default(),
        };
        Completion { tag: self.tag, buffer, result }
    }
}

#[derive(Debug)]
pub struct Completion {
    pub tag: u64,
    /// The request's buffer; empty for a barrier or a discard.
    pub buffer: Buffer,
    pub result: Result<(), DriveError>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DriveError {
    #[error("{}", std::io::Error::from_raw_os_error(*errno))]
    Os { errno: i32 },
    #[error("only {done} of {wanted} bytes were transferred")]
    Short { done: usize, wanted: usize },
    #[error("the request reaches past the end of the drive")]
    OutOfRange,
    #[error("the drive does not take discards")]
    CannotDiscard,
}

impl DriveError {
    /// What a drive says when it cannot do what was asked.
    pub const IO: Self = Self::Os { errno: rustix::io::Errno::IO.raw_os_error() };
}

impl From<std::io::Error> for DriveError {
    fn from(error: std::io::Error) -> Self {
        error.raw_os_error().map_or(Self::IO, |errno| Self::Os { errno })
    }
}

/// How a commit's writes are made durable. Each is safe on every drive that offers it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum SyncMethod {
    /// Once they have completed, a barrier flushes the drive's whole cache.
    #[default]
    Barrier,
    /// Each is sent with FUA, and is durable when it completes.
    Fua,
}

impl fmt::Display for SyncMethod {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Barrier => "barrier",
            Self::Fua => "fua",
        })
    }
}

/// A way by which a barrier, or a write's FUA, reaches the kernel. Each has power-cut tests beneath
/// it in `testing/campaign/tests/barriers`, which do not compile until a new one has its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Route {
    /// An `Fsync` entry in the io_uring.
    RingFsync,
    /// A write in the io_uring with `RWF_DSYNC`.
    RingDsync,
    /// An `fdatasync` by the thread beside the ring.
    Flusher,
    /// An `fdatasync` by a thread of the pool.
    Pool,
    /// A write with `RWF_DSYNC` by a thread of the pool.
    PoolDsync,
    /// An `fdatasync` by the caller's own thread.
    Inline,
    /// A write with `RWF_DSYNC` by the caller's own thread.
    InlineDsync,
}

/// A drive that never blocks its caller.
pub trait Drive {
    /// The capacity in blocks.
    fn blocks(&self) -> u64;

    /// The sync methods that it offers, the cheapest first. Barriers are always among them.
    fn sync_methods(&self) -> &'static [SyncMethod];

    /// The `wanted` sync method if it offers that, and otherwise its cheapest.
    fn sync_method(&self, wanted: Option<SyncMethod>) -> SyncMethod {
        let offered = self.sync_methods();
        wanted.filter(|wanted| offered.contains(wanted)).unwrap_or(offered[0])
    }

    /// Queues a request. It may not start until [`Drive::kick`].
    fn submit(&mut self, now: Time, request: Request);

    /// Starts everything queued, so that a batch costs one system call.
    fn kick(&mut self) {}

    /// A finished request, if there is one.
    fn poll(&mut self, now: Time) -> Option<Completion>;

    /// Becomes readable when `poll` may have something. Call `poll` until it returns `None`.
    fn wake_fd(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    /// How many barriers and FUA writes have been sent to the kernel by `route`.
    fn syncs(&self, _route: Route) -> u64 {
        0
    }

    /// When `poll` will have something without `wake_fd` saying so.
    fn wake_at(&self) -> Option<Time> {
        None
    }
}
