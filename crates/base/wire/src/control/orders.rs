//! What managers tell a server's shards to do.

use holdfast_block::{DriveId, GroupId, LayerId, Layers, VolumeId};
use holdfast_format::Since;
use holdfast_map::{Body, Route, Site, VersionVector};
use serde::{Deserialize, Serialize};

use crate::catalog;
use crate::peer::Gap;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orders {
    /// Routes that changed, or that a report showed to be missing or behind.
    pub routes: Vec<Route>,
    /// Each lets a drive erase its copy of a group, if the route that leaves it out has this
    /// [edition](holdfast_map::GroupRecord::edition).
    /// Repeated while the copy is reported as [`super::CopyState::LetGo`], and the group can spare it.
    pub releases: Vec<(DriveId, GroupId, u32)>,
    /// Each has a drive read all of its copy of a group, so that another copy can be erased. Repeated
    /// until [`super::CopyReport::is_verified`].
    pub verifications: Vec<(DriveId, GroupId)>,
    /// Deleted volumes, for the groups that the shard leads or has no room to catch up with.
    pub purges: Vec<(GroupId, Purge)>,
    /// For the groups that it leads. Repeated until `LayerTaskDone`.
    pub layer_tasks: Vec<(GroupId, LayerTask)>,
    /// For their merges. Repeated while the primary reports [`super::CopyReport::failed_readers`].
    pub covers: Vec<(GroupId, Cover)>,
    /// For the catalogs of the groups that it leads. Repeated until `Saved`.
    pub entries: Vec<(GroupId, catalog::Entry)>,
    /// Lost blocks of those catalogs that may be overwritten, because all that they can have held
    /// has been saved again. Repeated while they are reported lost.
    pub replaced_blocks: Vec<(GroupId, u64)>,
    /// Each tells a drive that, with `routes`, it has all its routes as of the announcement with this
    /// revision. Repeated until `Announced`.
    pub announcements: Vec<(DriveId, u64)>,
    /// Drives that are to say when they have made `versions` durable. Repeated until `Announced`.
    pub must_note: Vec<DriveId>,
    /// As of `versions`. A drive keeps them before it notes anything.
    pub posted: Box<PostedDeletes>,
    /// Drives that must enrol again, since the map lacks them or has a later start. A blank drive can
    /// have enrolled in an emptied etcd, which leaves it no version to show that.
    pub unknown_drives: Vec<DriveId>,
    /// Managers may yet make room by purging something, so a drive that runs out lets writes wait for a while.
    pub has_trash: bool,
    /// Raised by `holdfast scrub`. A drive that has not finished this round scrubs at once.
    pub scrub_round: u64,
    /// How much the sender counts towards endorsing a drop in `routes`.
    pub vote: holdfast_map::Vote,
    /// Of the map that these come from. A drive obeys nothing unless that contains its own version.
    pub versions: VersionVector,
    /// The primaries of the groups that `layer_tasks` carry from.
    pub sources: Since<4, Vec<(GroupId, Site)>>,
}

/// The last deletes that their volumes' groups could not save. Every drive keeps them instead.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostedDeletes {
    /// Of a map that had them all. A volume's entry with a higher version is from a map that lacks its delete.
    pub revision: u64,
    /// Oldest first.
    pub volumes: Vec<VolumeId>,
}

impl PostedDeletes {
    pub const MOST: usize = 64;
}

/// Removes a deleted volume from a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    pub volume: VolumeId,
    /// Around it, up to the group's live volumes on either side. One fence can stand for all of it.
    pub gap: Gap,
}

/// Brings a group up to date with a volume's layers and permits. crates/core/manager/README.md
/// explains the layers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LayerTask {
    /// One of its bodies.
    pub volume: VolumeId,
    /// Rises whenever a snapshot is deleted, or an export or a flattening ends.
    pub shape: u64,
    pub ended: EndedPermits,
    /// Lower layers take no more writes, and may be read without a stream.
    pub sealed_below: LayerId,
    /// Of sealed layers only. A group works on one at a time, and ignores others meanwhile.
    pub merge: Option<LayerMerge>,
    pub carry: Since<4, Option<Box<Carry>>>,
}

/// Copies another body's layers into the task's, from `from` up to the task's `sealed_below`. That number names
/// this work for ever, since no later carrying into the same body has it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Carry {
    pub source: Body,
    pub from: LayerId,
    /// Of the task's body.
    pub groups: Vec<GroupId>,
    /// The move can no longer be given up for nothing.
    pub may_use_headroom: bool,
}

impl Carry {
    /// Those of the source's groups that have objects of this one, each with its position.
    pub fn sources_of(&self, group: GroupId) -> impl Iterator<Item = (usize, GroupId)> {
        let place = self.groups.iter().position(|&it| it == group);
        let (mut period, mut rest) = (self.groups.len(), self.source.groups.len());
        while rest > 0 {
            (period, rest) = (rest, period % rest);
        }
        let sources = self.source.groups.iter().copied().enumerate();
        sources.filter(move |(at, _)| place.is_some_and(|place| place % period == at % period))
    }
}

impl LayerTask {
    /// A higher one supersedes a lower.
    pub fn urgency(&self) -> (u64, LayerId, EndedPermits) {
        (self.shape, self.sealed_below, self.ended)
    }
}

/// Tells a merge which of its blocks nobody can read any more. That stays true once it is, since every
/// new reader begins as one that there is already.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cover {
    pub layer_task: LayerTask,
    /// For each reader of the merged layers, all that it reads above the lowest of them. A reader is left
    /// out if it reads all of another's layers.
    pub readers: Vec<Layers>,
}

/// Which of a volume's permits no longer hold. Both numbers only rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EndedPermits {
    /// Those of the attachments up to this one.
    pub generation: u64,
    /// Those from a lower shape that let a clone read the volume, or let it be flattened.
    pub least_shape: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LayerMerge {
    /// Whoever reads any of these layers reads all of them, so they move into the lowest.
    Merge(Layers),
    /// Nobody reads these.
    Drop(Layers),
    /// A clone's layer 0, with what a flattening had copied when it was called off. A later one fills
    /// that layer again, so this task holds only until further permits are ended.
    DropCopies(Layers),
}

impl LayerMerge {
    pub fn layers(&self) -> &Layers {
        let (Self::Merge(layers) | Self::Drop(layers) | Self::DropCopies(layers)) = self;
        layers
    }
}
