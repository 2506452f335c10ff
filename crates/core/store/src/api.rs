//! What callers hand to the store and get back.
//!
//! Invariant: only this drive's word, for a barrier or for writes with FUA, can make a [`Durable`] cover a [`Ticket`].

use bytes::Bytes;
use holdfast_block::{
    Block, BlockSet, ChecksumKey, ClusterId, DriveId, Extent, GroupId, LayerId, Layers, ObjectKey,
    Payload, Version, VolumeId,
};
use holdfast_drive::{DriveError, SyncMethod};
use serde::{Deserialize, Serialize};

use crate::{Opener, Owner};

/// The group under which a drive keeps the metadata that belongs to none of its copies.
pub const OF_THE_DRIVE: GroupId = GroupId(u32::MAX - 1);

/// Whose drive this is. Fixed by the format.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub cluster: ClusterId,
    pub drive: DriveId,
    pub key: ChecksumKey,
}

/// One step in a group's state on this drive. It survives a crash whole or not at all.
#[derive(Clone, Debug)]
pub struct Entry {
    pub group: GroupId,
    pub change: Change,
    /// If given, becomes the group's head together with the change. It may move backwards.
    pub head: Option<Version>,
}

/// The store applies changes in order and never compares their versions.
#[derive(Clone, Debug)]
pub enum Change {
    Write {
        extent: Extent,
        version: Version,
        payload: Payload,
    },
    /// Frees the data and leaves a versioned marker in each block.
    Zero {
        extent: Extent,
        version: Version,
    },
    /// Sets these blocks (indices ascending) to exactly what another copy holds, which may be
    /// older than what is here. An object whose blocks are all absent ceases to exist.
    Restore {
        object: ObjectKey,
        blocks: Vec<(u16, Block)>,
    },
    /// As a `Restore` of all its blocks as absent.
    Erase {
        object: ObjectKey,
    },
    /// Removes the group's objects of the volume, in every layer.
    Delete {
        volume: VolumeId,
    },
    /// Sets or removes a small value, of at most [`MAX_METADATA_BYTES`], that the caller keeps with the
    /// group. A group may have thousands.
    Metadata {
        name: u64,
        value: Option<Bytes>,
    },
    /// Removes the group's objects, metadata and head.
    DropGroup,
}

/// What comes with a change that may yet be taken back.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Unsettled {
    /// The group's earlier changes are settled up to here.
    pub settled: Version,
    /// Given if the blocks that it covers may lack the writes after this one. It is then taken back only
    /// for a caller that wants none of those.
    pub complete_through: Option<Version>,
}

pub const MAX_METADATA_BYTES: usize = 96;

/// A submitted change's place in the store's order. Meaningless after a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub(crate) u64);

/// Proof that a prefix of the submitted changes will survive a power cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Durable {
    pub(crate) through: u64,
}

impl Durable {
    /// Borrows the proof, so one waiter cannot consume what another is waiting for.
    pub fn covers(&self, ticket: Ticket) -> bool {
        ticket.0 <= self.through
    }
}

/// Why a change was not accepted. The store is as it was.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the drive is full; delete or trim data, or add drives")]
    Full,
    #[error("the change is malformed or its data does not match its checksums")]
    Invalid,
    #[error("the drive has failed")]
    Failed,
}

/// Room for more data, in blocks, after all that has been submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    /// The data that an empty store can take.
    pub capacity: u64,
    /// Data that the store holds, counting overwritten blocks until it has noticed them.
    pub used: u64,
    /// This many more data blocks will be accepted, however they are scattered. The store's own
    /// reserve for its index, checkpoints and compaction is already taken off.
    pub writable: u64,
    /// Whether background work that may raise `writable` is still to finish. The store hurries
    /// that work when `writable` is low, so "low and not reclaiming" means really full.
    pub reclaiming: bool,
}

/// Reads blocks as they are at the call, whatever is submitted afterwards.
#[derive(Clone, Copy, Debug)]
pub struct Read {
    pub token: u64,
    pub group: GroupId,
    pub object: ObjectKey,
    pub blocks: BlockSet,
    /// If false, only the index is read and every `Content::Data` comes back with empty bytes.
    pub with_data: bool,
}

/// Lists, in key order, a group's objects that hold a block newer than `newer_than`. From zero it lists
/// them all, since a marker may have that version.
///
/// It may list more than that, never fewer, and never an object that has no block at all. It may
/// have to read the index, and then judges each object as it is at some moment before the answer.
/// With a recent version it must be cheap even for a huge group, because failover waits for it.
#[derive(Clone, Copy, Debug)]
pub struct List {
    pub token: u64,
    pub group: GroupId,
    pub after: Option<ObjectKey>,
    pub newer_than: Version,
    pub limit: usize,
}

/// What memory alone can tell of the layers at one place of a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Peek {
    Nothing,
    Layer(LayerId),
    /// That part of the index would have to be read.
    Unknown,
}

#[derive(Debug)]
pub enum Event {
    /// One block for each index asked for, ascending. Data has been verified; a block that fails
    /// is `Content::Lost`, and `lost_in` has the layers of such blocks. Writing or restoring one
    /// repairs it. `top_layer` is the highest layer that any of the blocks came from.
    /// `unreadable` are the lost blocks whose every read failed. Those may be intact.
    Read {
        token: u64,
        blocks: Vec<Block>,
        lost_in: Layers,
        unreadable: BlockSet,
        top_layer: Option<LayerId>,
    },
    /// `more` says that the listing stopped early, after the last of `objects`.
    Listed { token: u64, objects: Vec<ObjectKey>, more: bool },
    /// The store does nothing more. Reads in flight are never answered.
    Failed(Failure),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error(
        "a flush failed ({0}); recent writes may be lost on this copy, so the drive is offline. \
         Check the kernel log, then restart its server. Replace it if it fails again"
    )]
    Barrier(DriveError),
    #[error(
        "writing block {block} failed ({source}), so the drive is offline. Check the kernel log, \
         then restart its server. Replace it if it fails again"
    )]
    Write { block: u64, source: DriveError },
    #[error(
        "neither copy of the index node in blocks {blocks:?} could be read, so the drive is \
         offline. Check the kernel log, then restart its server or replace it"
    )]
    Unreadable { blocks: [u64; 2] },
    #[error(
        "reads fail all over the drive, so it cannot be opened. A server keeps trying. \
         Check the kernel log, and replace the drive if the errors go on"
    )]
    ErraticReads,
    #[error(
        "both copies of the index node in blocks {blocks:?} are damaged, so the drive is offline. \
         Format or replace it"
    )]
    LostNode { blocks: [u64; 2] },
    #[error(
        "every copy of {what} is damaged, so the drive is offline. If the kernel log shows read \
         errors, restart its server once they have ended. Otherwise format or replace it"
    )]
    Metadata { what: String },
}

/// Why a drive could not be opened. Nothing has been written to it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error("the drive is blank; format it with `holdfast drive format`")]
    Blank,
    #[error("the drive's format was cut short; run `holdfast drive format` again")]
    HalfFormatted,
    #[error("the drive holds something that is not a Holdfast store; check the path")]
    Foreign,
    #[error("the drive has format {found} and this program reads up to {supported}; upgrade it")]
    NewerFormat { found: u32, supported: u32 },
    #[error(
        "the drive has format {found}, which this program no longer reads (it has {supported}). \
         Export its volumes with the program that wrote it, then format it"
    )]
    OlderFormat { found: u32, supported: u32 },
    #[error("the drive belongs to cluster {found}, not {expected}; check the path")]
    OtherCluster { found: ClusterId, expected: ClusterId },
    #[error("the drive belongs to {0}")]
    OtherOwner(Owner),
    #[error("the drive has {found} blocks and needs at least {needed}")]
    TooSmall { found: u64, needed: u64 },
    #[error("a store cannot be laid out on {blocks} blocks with this tuning; the limit is 256 TiB")]
    Unsupported { blocks: u64 },
    #[error(
        "durable changes are missing because {what} is damaged; other copies must restore them"
    )]
    HistoryLost { what: String },
    #[error("the drive is too full to be given shadows; free some room on it, and try again")]
    NoShadows,
    #[error(transparent)]
    Failed(#[from] Failure),
}

/// How to open a store.
#[derive(Clone, Debug, Default)]
pub struct OpenOptions {
    /// Refuse a drive of any other cluster.
    pub cluster: Option<ClusterId>,
    pub opener: Opener,
    /// Instead of [`OpenError::HistoryLost`], open with the longest intact prefix of the changes
    /// and with [`Store::starts`](crate::Store::starts) durably reset to 0, which marks the drive
    /// as outdated.
    // Keeps a damaged drive in use; the gain was not measured. Off because it drops changes that
    // may have been saved. Turn it on only where other copies have them, as a server does. No
    // journal entry covers the choice; see docs/design/on-disk-format.md.
    pub salvage: bool,
    /// Fresh randomness for each opening, since the store has no source of its own.
    pub entropy: u64,
    /// For commits. Checkpoints and recovery always use barriers. Nothing on the drive depends on
    /// it, so it may differ at each opening.
    // Barriers unless the caller picks FUA, which took a lone commit from 76 system calls to 44 on
    // a device with no cache, but cut the best rate by 40% on a disk with a cache and no native
    // FUA. Pick it for a drive that has it natively, or has no cache. See journal/fua.md.
    pub sync_method: SyncMethod,
    /// Declares whether a cut leaves each of the drive's sectors old or new, and so chooses its
    /// [`Proof`](crate::Proof). The drive keeps that for later openings.
    // Shadows save a commit one of its two flushes, and write small batches twice. Off because a drive whose
    // cuts leave garbage would then often make its group wait. Turn it on for a drive that flushes slowly and
    // is known to tear cleanly. See journal/shadows.md.
    pub tears_cleanly: Option<bool>,
}
