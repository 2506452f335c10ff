//! A volume's layers and snapshots, as its record keeps them. The crate's README explains them.
//!
//! Invariant: `sealed_below <= vacated_below <=` the writing layer, and all three only rise. The
//! layers of a snapshot never change; only what each of them holds does.

use std::collections::BTreeSet;

use holdfast_block::{GroupId, LayerId, Layers, VolumeId};
use holdfast_format::Since;
use holdfast_map::{GatewayId, Joint, Source};
use holdfast_wire::control::{EndedPermits, LayerTask};
use serde::{Deserialize, Serialize};

use super::outcomes::Outcomes;
use super::{Birth, Move, Trashed};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Oldest first, and so in the order of their top layers.
    pub snapshots: Vec<Snapshot>,
    /// The layers beneath the writing one that may hold something. A clone's layer 0 is not
    /// among them until it has been flattened, so nothing merges it before.
    pub occupied: Layers,
    /// Rises whenever a snapshot is deleted, or an export or a flattening ends.
    pub shape: u64,
    /// The groups know this, or `sealing` is telling them.
    pub ended: EndedPermits,
    /// No gateway that has the volume still needs to write beneath this.
    pub vacated_below: LayerId,
    /// No group of the main body takes a write beneath this. It stays beneath the layers of a new body until the
    /// move has ended, so no snapshot that is ready has two homes.
    pub sealed_below: LayerId,
    /// These two are apart so that a long merge holds up no snapshot.
    pub sealing: Option<PendingLayerTask>,
    pub merging: Option<PendingLayerTask>,
    /// The snapshots that a clone reads through to, nearest first. They do not change when one of
    /// those volumes is flattened, because the clone's gateway might not hear of it.
    pub parents: Vec<Source>,
    pub flattening: bool,
    /// Flattening has copied the parents. They are kept until no gateway can still be using them.
    pub copied: bool,
    pub leftovers: Leftovers,
    /// The shape in which such leftovers had last been dropped.
    pub copies_since: u64,
    /// The stamps of the latest rollbacks.
    pub rollbacks: Vec<u64>,
    pub outcomes: Since<3, Outcomes>,
    /// Every member of its latest joint snapshot, so that a rebuild of the map can tell if it has only some.
    pub last_joint: Since<3, Vec<SnapshotId>>,
    /// Once it has moved to another project.
    pub birth: Since<3, Option<Birth>>,
    /// The token of the request that gave the volume its size, if that had one.
    pub grown_by: Since<2, Option<u64>>,
    /// The accepted losses that a clone had suffered when it let go of its parents. Each is a group,
    /// and the config in which its loss was accepted.
    pub copied_losses: BTreeSet<(GroupId, u32)>,
    /// The accepted losses that an operator has dealt with, so that status no longer names them.
    pub dismissed_losses: BTreeSet<(GroupId, u32)>,
    pub last_move: Since<4, Option<Box<Move>>>,
}

/// What a flattening had copied into layer 0 when it was called off.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leftovers {
    #[default]
    None,
    /// A parent was in trouble, so they may be all that is left of some of its blocks.
    Kept,
    /// No flattening copies anything until every group has finished with that.
    Dropping,
    /// The parents are being read in full, after which it is one of those two. Since release 3.
    Checking,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub name: String,
    /// Of the request that created it.
    pub token: u64,
    pub unix_time: u64,
    pub size_bytes: u64,
    /// The layer that was taking writes, and those that showed through it.
    pub layers: Layers,
    pub exports: Vec<(GatewayId, VolumeId)>,
    /// Some gateway may have a permit to read it as a clone's parent.
    pub was_cloned: bool,
    pub trashed: Since<2, Option<Box<Trashed>>>,
    pub kind: Since<2, SnapshotKind>,
    /// The exports that a second request has been given. Some may have ended.
    pub shared_exports: Since<3, Vec<VolumeId>>,
    /// The program that took it for its own use, and will delete it.
    pub owner: Since<4, Option<Box<str>>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotKind {
    #[default]
    Plain,
    /// It is to share its instant with other volumes. If its layer is vacated while it is still so, it has failed.
    Unmet(Joint),
    /// It holds the same instant as all others with this id.
    Joint(u64),
    /// The volume's schedule took it alone, and will delete it. One that is joint says so in its owner.
    Scheduled,
}

/// Names a snapshot for ever: its volume, and its top layer.
pub type SnapshotId = (VolumeId, LayerId);

/// A layer task, and the groups that have not yet done it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingLayerTask {
    pub layer_task: LayerTask,
    pub groups: Vec<GroupId>,
}

impl Snapshot {
    pub fn top(&self) -> LayerId {
        self.layers.highest().unwrap_or_default()
    }
}

impl History {
    pub fn snapshot_at(&self, top: LayerId) -> Option<&Snapshot> {
        Some(&self.snapshots[self.snapshots.binary_search_by_key(&top, Snapshot::top).ok()?])
    }

    /// Ends every permit to read the volume as a clone's parent, or to flatten it. Gateways that
    /// still need one are sent another.
    pub fn end_permits_of_this_shape(&mut self) {
        self.shape += 1;
        self.ended.least_shape = self.shape;
    }

    /// Whether a flattening is wanted, and may go on.
    pub fn may_copy(&self) -> bool {
        self.flattening && self.leftovers != Leftovers::Dropping
    }

    pub fn parent_ids(&self) -> impl Iterator<Item = SnapshotId> {
        self.parents.iter().filter_map(|it| Some((it.volume, it.layers.highest()?)))
    }

    pub fn is_ready(&self, snapshot: &Snapshot) -> bool {
        snapshot.top() < self.sealed_below && !self.has_failed(snapshot)
    }

    pub fn has_failed(&self, snapshot: &Snapshot) -> bool {
        matches!(*snapshot.kind, SnapshotKind::Unmet(_)) && snapshot.top() < self.vacated_below
    }

    /// The joint snapshot that the holder is to take part in, with its top layer. There is at most one.
    pub fn open_joint(&self) -> Option<(LayerId, Joint)> {
        let mut unvacated =
            self.snapshots.iter().rev().take_while(|it| it.top() >= self.vacated_below);
        unvacated.find_map(|it| match *it.kind {
            SnapshotKind::Unmet(joint) => Some((it.top(), joint)),
            _ => None,
        })
    }

    /// The holder says that it left this layer together with the other volumes, and has vacated it.
    pub fn note_meeting(&mut self, top: LayerId) {
        if let Some((_, joint)) = self.open_joint().filter(|it| it.0 == top)
            && let Some(snapshot) = self.snapshots.iter_mut().rfind(|it| it.top() == top)
        {
            snapshot.kind = SnapshotKind::Joint(joint.id).into();
        }
    }

    pub fn pending_tasks(&self) -> impl Iterator<Item = &PendingLayerTask> {
        let of_a_move = self.last_move.iter().flat_map(|it| it.sealing.iter().chain(&it.carrying));
        self.merging.iter().chain(&self.sealing).chain(of_a_move)
    }

    pub fn exported_as(&self, id: VolumeId) -> Option<&Snapshot> {
        self.exports().find_map(|(_, export, snapshot)| (export == id).then_some(snapshot))
    }

    pub fn exports(&self) -> impl Iterator<Item = (GatewayId, VolumeId, &Snapshot)> {
        self.snapshots.iter().flat_map(|it| it.exports.iter().map(move |&(at, id)| (at, id, it)))
    }
}
