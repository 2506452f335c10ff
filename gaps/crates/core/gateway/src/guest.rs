//! What guests ask of a volume, and what they are told.
//!
//! Invariant: every submitted request gets exactly one completion, unless its client disconnects.

use std::ops::Range;
use std::sync::Arc;

use holdfast_block::{LayerId, VolumeId};
use holdfast_request::Data;

/// One connection. The caller chooses it, and never uses it twice. The highest is the lane's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// Whoever remembers that a write was acknowledged: in practice, one process. It stays the same
/// over that guest's reconnections and over restarts of the gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GuestId(pub u64);

/// Where a client runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// It dies with this host, so this host's memory may stand in for the drives' caches.
    Local(GuestId),
    /// It could outlive this host, so it is shown nothing that is not durable.
    Remote,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Completion {
    pub client: ClientId,
    pub tag: u64,
    pub result: Result<Answer, Error>,
    /// Comes with [`Error::NoSpace`], unless nothing was written.
    pub rest: Option<Rest>,
    /// Until it is given back, no request starts that would change the outcome of a repeat.
    pub receipt: Option<Receipt>,
}

/// Comes with the answer to a read or a write. Give it to [`confirm_delivery`](crate::Lane::confirm_delivery) once the answer is in the
/// client's socket or ring, where it would outlive this process. Over TCP that is at the client's end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Receipt {
    pub(crate) volume: VolumeId,
    pub(crate) offset: u64,
    /// Of a read: its client, and a number of its own.
    pub(crate) read: Option<(ClientId, u64)>,
}

/// What is left of a write that found space for only some of its pieces.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rest {
    /// The bytes that may not have been written. The others have taken effect, so a retry must leave them out.
    pub refused: Vec<Range<u64>>,
    pub pin: Pin,
}

/// While it is kept, a snapshot that has part of its write stays pending, and
/// [`Lane::submit_rest`](crate::Lane::submit_rest) can add the rest. Once it is dropped, the lane
/// finishes the write by itself.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(
    clippy::redundant_allocation,
    reason = "the outer counts for a write, the inner for a layer"
)]
pub struct Pin(pub(crate) Arc<Arc<LayerId>>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Done,
    Data(Data),
    Status(Vec<Span>),
}

/// Consecutive bytes that either hold data, or take no space and read as zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub length: u32,
    pub hole: bool,
}

/// A write that fails with `NoSpace` or `Damaged` has changed some of its blocks or none, and will
/// change no more. One that fails with `Revoked` may still take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the request is empty, longer than 32 MiB, or not aligned to 512 bytes")]
    Malformed,
    #[error("the request reaches past the end of the volume")]
    OutOfRange,
    #[error("a drive is full; delete or trim something, or add drives")]
    NoSpace,
    #[error("no intact copy of a block is left; see `holdfast status`, and overwrite the block")]
    Damaged,
    #[error(
        "a snapshot is read-only; clone it to write. So is a volume that a client over TCP has, or left \
         without a goodbye; if that has gone, run `holdfast volume release ID`. And of the processes that share a \
         volume, only one may write once any has had to reconnect; stop the others, and start this one again"
    )]
    ReadOnly,
    #[error("the snapshot to compare with does not exist; see `holdfast snapshot list`")]
    NoBaseline,
    #[error("this gateway no longer serves the volume; see `holdfast volume show`")]
    Revoked,
    #[error(
        "the volume may have changed since this guest last had it; restart the guest, with the \
         address that `holdfast volume uri` now prints"
    )]
    Barred,
}

/// Stands for the clients of an earlier process, and others that have left a write half done.
pub(crate) const NOBODY: ClientId = ClientId(u64::MAX);
