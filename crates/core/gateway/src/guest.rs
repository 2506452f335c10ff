//! What guests ask of a volume, and what they are told.
//!
//! Invariant: every submitted request gets exactly one completion, unless its client disconnects.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use holdfast_block::{LayerId, VolumeId};
use holdfast_map::VolumeSpec;

use crate::Receipt;

/// Offsets and lengths are multiples of this.
pub const SECTOR_BYTES: u64 = 512;
/// The longest read or write, and the most that one status request describes.
pub const MAX_DATA_BYTES: u32 = 32 << 20;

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
pub enum Request {
    Read {
        offset: u64,
        length: u32,
    },
    Write {
        offset: u64,
        data: Bytes,
        fua: bool,
    },
    /// Trims too: a trimmed range reads as zeros, so that every copy agrees.
    Zero {
        offset: u64,
        length: u32,
        fua: bool,
    },
    Flush,
    /// Which parts hold data. The answer covers at most [`MAX_DATA_BYTES`].
    Status {
        offset: u64,
        length: u32,
    },
    /// Of an export: which parts may differ from another snapshot of the same volume. The answer is
    /// like that to `Status`, with a hole wherever they are the same.
    Changes {
        offset: u64,
        length: u32,
        /// From [`Event::Baselines`].
        since: LayerId,
    },
}

impl Request {
    pub(crate) fn is_write(&self) -> bool {
        matches!(self, Self::Write { .. } | Self::Zero { .. })
    }

    /// The bytes that it reads or changes, if there are any. They may lie outside the volume.
    pub(crate) fn bytes(&self) -> Option<Range<u64>> {
        let (offset, length) = match *self {
            Self::Write { offset, ref data, .. } => (offset, data.len() as u64),
            Self::Read { offset, length }
            | Self::Zero { offset, length, .. }
            | Self::Status { offset, length } => (offset, length.into()),
            Self::Flush | Self::Changes { .. } => return None,
        };
        Some(offset..offset.checked_add(length)?).filter(|bytes| !bytes.is_empty())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Completion {
    pub client: ClientId,
    pub tag: u64,
    pub result: Result<Answer, Error>,
    /// Comes with [`Error::NoSpace`], unless nothing was written.
    pub rest: Option<Rest>,
    /// Until it is given back, no request that overlaps this write starts.
    pub receipt: Option<Receipt>,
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
    Data(Bytes),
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
    #[error("a snapshot is read-only; clone it to write")]
    ReadOnly,
    #[error("the snapshot to compare with does not exist; see `holdfast snapshot list`")]
    NoBaseline,
    #[error("the volume is being detached and takes no new clients")]
    Releasing,
    #[error("this gateway no longer serves the volume; see `holdfast volume show`")]
    Revoked,
    #[error(
        "the volume may have changed since this guest last had it; restart the guest, with the \
         address that `holdfast volume uri` now prints"
    )]
    Barred,
    #[error("a guest on another host has the volume; stop this one")]
    Superseded,
    #[error("the gateway cannot tell or record who the client is; see its log, and connect again")]
    Unidentified,
}

/// A change in what guests can do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A gateway of the same name is running on another host, so this one must stop.
    NameTaken,
    /// Guests can connect, whether the lane owns the volume or visits it. A handover is no event.
    Attached(VolumeSpec),
    Grown(VolumeSpec),
    /// Time alone has given a rate-limited volume room again.
    Unthrottled(VolumeId),
    /// An export can now be compared with these snapshots, and with no others. A client must keep
    /// the id of the one that it chose, because its name can pass to another.
    Baselines {
        volume: VolumeId,
        snapshots: Vec<(LayerId, String)>,
    },
    /// A client over TCP has been disconnected, since what it sends may be older than what another
    /// has done. If it is alive it will connect again.
    Dismissed(ClientId),
    /// Its clients' requests have all been answered, and any more will fail.
    Detached {
        volume: VolumeId,
        name: String,
    },
}
