//! What operators ask of a manager. The HTTP API and the commands are thin layers over this.
//!
//! Invariant: every request can be repeated, to any manager, and is judged against a map at least
//! as new as the request. If it names the revision that its caller saw, it does no harm however late it
//! arrives. None waits for a gateway: the caller watches [`VolumeInfo::state`].

mod activity;
mod attachments;
mod jobs;
mod limits;
mod limps;
mod losses;
mod map_rebuild;
mod peers;
mod places;
mod pools;
mod projects;
mod schedules;
mod slow_commits;
mod snapshots;
mod status;
mod trash;
mod unfinished;
mod upgrades;
mod volumes;

use holdfast_block::{GroupId, VolumeId};
use holdfast_map::{CacheMode, RateLimits};
use holdfast_wire::notice::Serial;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub use crate::decide::names::{import_name, is_of_an_import, serial_for};
pub use activity::{Activity, BusyVolume, Event, Rebuild, Sample, Tone};
pub use attachments::{Attach, AttachmentInfo, AttachmentState, GatewayInfo, Use, VisitorInfo};
pub use jobs::{Copied, JobInfo, JobListing, JobRequest, JobState, NewJob};
pub use limits::NewLimits;
pub use limps::{LimpAction, LimpKind, LimpStatus};
pub use losses::{AcceptLoss, Affected, TrustSurvivors};
pub use map_rebuild::{
    Findings, FoundVolume, MapRebuild, MapRebuildState, NeededDrive, RebuildMap,
};
pub use peers::{EtcdDatabase, Peer, PeerCondition, PeerState, PeerStatus};
pub use places::{DrainStatus, Duty, Maintenance, MaintenanceStatus, Place, PlaceKind};
pub use pools::{DEFAULT_POOL, NewPool, PoolInfo, PoolRequest, PoolSettings};
pub use projects::{
    Charge, DEFAULT_PROJECT, Labels, NewProject, NewQuota, ProjectInfo, ProjectRequest,
    ProjectSettings, Quota, TierUse,
};
pub use schedules::{PerSchedule, Schedule, Schedules};
pub use slow_commits::SlowCommitInfo;
pub use snapshots::{ExportInfo, NewClone, Owners, SnapshotInfo, SnapshotName, SnapshotState};
pub use status::{
    DriveCondition, DriveStatus, Failover, GatewayStatus, GroupCounts, LostBlock, Problem,
    Severity, Status,
};
pub use trash::{TrashInfo, TrashListing, TrashRequest};
pub use unfinished::{FILLER, Finish, Unfinished};
pub use upgrades::{FinishUpgrade, ProcessBuild, UpgradeStatus};
pub use volumes::{Listing, VolumeSettings, VolumeUse};

/// Listings come in pages, so that neither an answer nor the time to make it grows with the map.
pub const PAGE_ITEMS: usize = 1000;

/// Chosen by the caller, to match a response to its request.
pub type CallId = u64;

/// What a call's credential says.
#[derive(Clone, Debug)]
pub struct Caller {
    /// Its own and its authorities'. The call is refused if the map has revoked any.
    pub serials: Vec<Serial>,
    /// The [`ProjectInfo::id`] that it is confined to.
    pub project: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    Pool(PoolRequest),
    Project(ProjectRequest),
    Trash(TrashRequest),
    Job(JobRequest),
    Create(NewVolume),
    /// The next volumes in the order of their names, at most [`PAGE_ITEMS`].
    List(Listing),
    Show {
        name: String,
    },
    /// Refused while a gateway serves the volume or one of its snapshots. With its id, a repeat succeeds.
    Rename {
        name: String,
        id: VolumeId,
        to: String,
    },
    /// Says that an unfinished volume, which is detached, has all of its image.
    Finish {
        name: String,
        how: Finish,
    },
    Set {
        name: String,
        settings: VolumeSettings,
    },
    /// A volume can only grow.
    Resize {
        name: String,
        size_bytes: u64,
    },
    /// A resize whose size was worked out from the last. It fails if another request has got there first.
    Grow {
        name: String,
        size_bytes: u64,
        token: u64,
    },
    /// Has its gateways close its NBD connections, once for each size that it has.
    Reconnect {
        name: String,
    },
    /// An attached volume obeys them as soon as its gateway hears.
    Limit {
        name: String,
        limits: NewLimits,
    },
    /// For good. Refused while the volume is attached or protected, or has snapshots that are not to go too.
    /// With `id`, a repeat succeeds, and cannot delete a later volume of the same name.
    Delete {
        name: String,
        id: Option<VolumeId>,
        with_snapshots: bool,
    },
    /// Likewise, but it can be undone for a while.
    MoveToTrash {
        name: String,
        id: Option<VolumeId>,
        with_snapshots: bool,
    },
    ListSlowCommits {
        name: String,
    },
    /// Changes nothing. Refused as that would be once the volume is detached, so that no guest is disturbed in vain.
    CheckDelete {
        name: String,
        with_snapshots: bool,
    },
    Attach {
        name: String,
        how: Attach,
    },
    /// Has another gateway offer an attached volume too, so that its guest can migrate there. The
    /// caller watches [`AttachmentInfo::ready`]. It lapses after ten minutes without a client.
    Invite {
        name: String,
        gateway: Option<String>,
    },
    /// Ends every attachment but the holder, and with them the right to read or take the volume.
    Dismiss {
        name: String,
    },
    /// Asks the gateway to make its writes durable and let go. It refuses while a guest has the volume
    /// open, and the state then goes back to what it was. With `force` it is not asked.
    Detach {
        name: String,
        force: bool,
    },
    ShowAttachment {
        id: String,
    },
    /// Says that the attachment's guest has gone. A holder ends once its gateway has saved its writes, and
    /// any successor then takes its place. With `force` the gateway is not waited for.
    Release {
        id: String,
        force: bool,
    },
    ListGateways,
    /// Ends all its attachments and exports by force. Refused while it reports, unless with `force`.
    Evacuate {
        gateway: String,
        force: bool,
    },
    /// Refused while it reports, or serves anything.
    RemoveGateway {
        gateway: String,
    },
    /// The caller then watches [`SnapshotInfo::state`]. `token` is as in [`NewVolume`].
    CreateSnapshot {
        snapshot: SnapshotName,
        owners: Owners,
        token: Option<u64>,
        unix_time: u64,
    },
    /// Likewise. The volumes in `with` get snapshots of the same name and instant.
    CreateJointSnapshot {
        snapshot: SnapshotName,
        with: Vec<String>,
        owners: Owners,
        token: Option<u64>,
        unix_time: u64,
    },
    ShowSnapshot {
        snapshot: SnapshotName,
    },
    ListSnapshots {
        volume: String,
    },
    /// Those of the next volumes that have any, in the order of the volumes' names. It ends with the
    /// volume that brings it to [`PAGE_ITEMS`].
    ListAllSnapshots(Listing),
    /// Its data stays for as long as a clone reads it. `id` is as in `Delete`.
    DeleteSnapshot {
        snapshot: SnapshotName,
        id: Option<u64>,
    },
    /// Makes a detached volume read as the snapshot does. Later snapshots stay. A repeat with the
    /// same token does not undo what has been written since. With `id`, it is refused if the snapshot is another.
    Rollback {
        snapshot: SnapshotName,
        id: Option<u64>,
        token: Option<u64>,
        /// Otherwise what it replaces goes to the trash.
        purge: bool,
    },
    Clone {
        snapshot: SnapshotName,
        clone: NewClone,
    },
    /// Has a clone's gateway, whenever it has one, copy what the clone reads of its parents. The
    /// caller watches [`VolumeInfo::parents`]. It also merges the layers that deleted snapshots left.
    Flatten {
        name: String,
    },
    /// The clone keeps its parents, and also what has been copied of them.
    CancelFlatten {
        name: String,
    },
    /// Has a gateway serve the snapshot, read-only.
    Export {
        snapshot: SnapshotName,
        gateway: Option<String>,
    },
    /// Ends its exports on every gateway.
    Unexport {
        snapshot: SnapshotName,
    },
    /// Ends only the export that has this id.
    EndExport {
        snapshot: SnapshotName,
        id: VolumeId,
    },
    /// With `fresh`, only reports that servers sent after this request count, which takes about a
    /// second.
    Status {
        fresh: bool,
    },
    /// For a caller to name in its next change. See [`crate::Manager::handle_call_as_of`].
    ShowRevision,
    /// Answered at once, from what this manager has heard.
    Activity,
    /// Begins to make a current map from the drives, and is answered at once.
    RebuildMap(RebuildMap),
    /// How that is going. Only the same manager knows.
    ShowMapRebuild,
    /// Has this one manager use the map although too few drives have confirmed it. Refused if any
    /// drive or gateway has seen a later map.
    ConfirmMap,
    /// Puts the managers of this one's cluster file in the place of those that are lost. It gives up no drive.
    GiveUpManagers,
    ShowUpgrade,
    /// Raises the active release, for ever. Refused unless every process is up and speaks it.
    FinishUpgrade(FinishUpgrade),
    /// Starts a round of scrubbing on every drive.
    Scrub,
    /// Moves every copy away from it, and puts no more there. The caller watches
    /// [`Status::drains`]. Refused if the rest of the cluster could not hold them.
    Drain {
        place: Place,
    },
    /// A drain that also ends the wait of groups whose last writes only its absent drives may have.
    GiveUp {
        place: Place,
    },
    /// Puts it back in service after a drain or a removal.
    Undrain {
        place: Place,
    },
    /// What a `Remove` would mean by this name. A slot may have had several drives.
    FindToRemove {
        place: Place,
    },
    /// Retires its drives for good. Refused until they are drained, and while they may have blocks that no
    /// other drive has, unless those are given up.
    Remove {
        place: Place,
        give_up_blocks: bool,
    },
    /// Has its groups serve without it, and rebuilds none of them while it is away. The caller
    /// watches [`Status::maintenance`]. Refused while another rack has anything in maintenance.
    StartMaintenance {
        place: Place,
        maintenance: Maintenance,
    },
    EndMaintenance {
        place: Place,
    },
    /// Stops or resumes evening out. Moves that have begun, drains and rebuilds go on.
    PauseBalancer {
        paused: bool,
    },
    /// Has every process refuse these certificates and authorities for ever. Never the caller's own.
    Revoke {
        serials: Vec<Serial>,
    },
    /// Lets each group go on with the one counted copy that is left, which loses nothing unless its
    /// drive was restored from an image.
    TrustSurvivors(TrustSurvivors),
    /// Lets groups that have no whole copy go on. Their blocks read as errors until rewritten.
    AcceptLoss(AcceptLoss),
    /// Stops status from naming a volume, and its snapshots, for the losses accepted so far.
    DismissLoss {
        name: String,
    },
}

impl Request {
    /// The one change that a cluster without groups takes, since all its drives may be waiting for it.
    pub(crate) fn founds_a_pool(&self) -> bool {
        matches!(self, Self::Pool(PoolRequest::Create(_)))
    }

    /// The name of the volume that it creates or changes, if any.
    pub(crate) fn volume_changed(&self) -> Option<&str> {
        match self {
            Self::Create(NewVolume { name, .. })
            | Self::Clone { clone: NewClone { name, .. }, .. }
            | Self::Rename { to: name, .. }
            | Self::Resize { name, .. }
            | Self::Grow { name, .. }
            | Self::Limit { name, .. }
            | Self::Delete { name, .. }
            | Self::MoveToTrash { name, .. }
            | Self::Set { name, .. }
            | Self::Attach { name, .. }
            | Self::Invite { name, .. }
            | Self::Dismiss { name }
            | Self::Reconnect { name }
            | Self::Detach { name, .. }
            | Self::CancelFlatten { name }
            | Self::Flatten { name } => Some(name),
            Self::Finish { name, how } => Some(how.name.as_ref().unwrap_or(name)),
            Self::CreateSnapshot { snapshot, .. }
            | Self::CreateJointSnapshot { snapshot, .. }
            | Self::DeleteSnapshot { snapshot, .. }
            | Self::Rollback { snapshot, .. }
            | Self::Export { snapshot, .. }
            | Self::EndExport { snapshot, .. }
            | Self::Unexport { snapshot } => Some(&snapshot.volume),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewVolume {
    pub name: String,
    pub size_bytes: u64,
    #[serde(default)]
    pub cache: CacheMode,
    #[serde(default)]
    pub limits: RateLimits,
    /// If it is left out, the credential's own, or else `default`.
    pub project: Option<String>,
    /// Only an administrator may name one. With neither this nor a tier, it is `default`. If that is
    /// not in use, and all the others have one tier, it is one of those.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pool: Option<String>,
    /// It gets one of the pools that have this tier.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tier: Option<String>,
    #[serde(default)]
    pub labels: Labels,
    /// A protected volume can be neither deleted nor rolled back.
    #[serde(default)]
    pub protected: bool,
    /// What its guest sees, in up to 20 characters. If it is left out, the start of its name.
    pub serial: Option<String>,
    /// The name of the gateway that is expected to attach it. Volumes that name the same one are placed so that
    /// their empty flushes share messages. It is only advice, and is not recorded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hypervisor: Option<String>,
    /// Random. A repeat with the same token succeeds instead of finding the name taken. With other
    /// arguments it is refused.
    pub token: Option<u64>,
}

/// Serialises as its contents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
#[allow(clippy::large_enum_variant, reason = "most answers are volumes")]
pub enum Response {
    Volume(VolumeInfo),
    Volumes(Vec<VolumeInfo>),
    Pool(PoolInfo),
    Pools(Vec<PoolInfo>),
    Project(ProjectInfo),
    Projects(Vec<ProjectInfo>),
    Trash(Vec<TrashInfo>),
    Job(JobInfo),
    Jobs(Vec<JobInfo>),
    Attachment(AttachmentInfo),
    Gateway(GatewayInfo),
    Gateways(Vec<GatewayInfo>),
    Snapshot(SnapshotInfo),
    Snapshots(Vec<SnapshotInfo>),
    SlowCommits(Vec<SlowCommitInfo>),
    Status(Box<Status>),
    Activity(Activity),
    MapRebuild(Box<MapRebuild>),
    Scrub(ScrubRound),
    Upgrade(UpgradeStatus),
    Revision(MapRevision),
    Place(Place),
    Affected(Affected),
    Done {},
    /// The daemon wraps an answer in this if [the change is unsaved](crate::Manager::is_unsaved).
    Unsaved(Box<Self>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct MapRevision {
    /// It has every change that was done before the request.
    pub revision: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ScrubRound {
    pub round: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VolumeInfo {
    pub id: VolumeId,
    pub name: String,
    pub project: String,
    #[serde(default = "pools::default_pool")]
    pub pool: String,
    #[serde(default = "pools::default_pool")]
    pub tier: String,
    pub labels: Labels,
    /// In seconds since 1970. `null` for a volume that release 1 made.
    pub created_at: Option<u64>,
    pub protected: bool,
    /// An import or a restore has begun to fill it. Until that is finished, it has no guest and gets no snapshot.
    pub unfinished: Option<Unfinished>,
    pub size_bytes: u64,
    /// One copy of all that it and its snapshots hold, without what a clone reads of its parents. `null` until this
    /// manager has heard from all its groups.
    pub used_bytes: Option<u64>,
    /// What a purge would free now: all but what its clones read.
    pub freeable_bytes: Option<u64>,
    pub cache: CacheMode,
    #[serde(serialize_with = "limits::without_unset_bursts")]
    #[schemars(with = "RateLimits")]
    pub limits: RateLimits,
    /// As its guest sees it.
    pub serial: String,
    pub groups: Vec<GroupId>,
    /// Rises with every attach and every handover.
    pub generation: u64,
    /// The latest generation that ended with its gateway's word that every write was durable, or 0.
    pub released: u64,
    /// That, and those of the 64 before it which are known to have ended likewise. A detach or a release has
    /// saved its holder's writes only if the generation in which it was asked for is here.
    #[serde(default)]
    pub saved_generations: Vec<u64>,
    pub gateway: Option<String>,
    pub uri: Option<String>,
    pub state: VolumeState,
    #[serde(rename = "use", default)]
    pub usage: Use,
    /// Connections, and idle guests that have not reconnected since their gateway restarted, of all
    /// its attachments.
    pub clients: u32,
    /// It has a client over TCP, or one has left without a goodbye.
    pub has_remote_clients: bool,
    /// The one that has the volume comes first.
    pub attachments: Vec<AttachmentInfo>,
    /// Only in the answer to an attach: the revision at which the volume was attached. A detach that gives this as
    /// `holdfast-seen` is refused if the volume has been asked for again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attached_at_revision: Option<u64>,
    /// While there is one, a migration must say where its guest is. They outlast a delete, under the name.
    pub deposed: Vec<AttachmentInfo>,
    /// Some group has yet to confirm whom it must refuse, so a deposed guest's writes may still reach the volume.
    #[serde(default)]
    pub fencing: bool,
    pub visitors: Vec<VisitorInfo>,
    /// Why the state is [`VolumeState::Failed`].
    pub failure: Option<String>,
    pub snapshots: usize,
    pub schedules: Box<Schedules>,
    /// The other volumes that each of its schedules takes at the same instant. `null` until the upgrade to release 4
    /// is finished.
    pub scheduled_with: Option<Box<PerSchedule<String>>>,
    /// Digests of the last eight folders to which `holdfast backup` has begun to copy it, by which that knows one
    /// that is not mounted. `null` until the upgrade to release 3 is finished.
    pub backup_folders: Option<Vec<u32>>,
    /// The snapshots that a clone reads through to, nearest first.
    pub parents: Vec<String>,
    pub flattening: bool,
    /// It was attached only for that, and will be detached afterwards unless an attach is asked for.
    #[serde(default)]
    pub attached_to_flatten: bool,
    /// The pool, while it is being moved. `pool` and `groups` change as that ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moving_to: Option<String>,
    /// Space is still to come back from a deleted snapshot or a rollback.
    pub merging: bool,
}

impl VolumeInfo {
    /// Whether that generation's holder is known to have saved every write. Release 2 tells only of the latest.
    pub fn was_saved(&self, generation: u64) -> bool {
        self.released == generation || self.saved_generations.contains(&generation)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum VolumeState {
    Detached,
    /// Its gateway has not confirmed this attachment and size, or is down.
    Unconfirmed,
    /// Guests can connect, but some of its groups are not serving yet.
    Waiting,
    Serving,
    Detaching,
    Failed,
}

/// The message says what happened and what to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, JsonSchema)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum ErrorKind {
    Invalid,
    Unauthorized,
    /// The caller's role does not allow it.
    Forbidden,
    NotFound,
    Conflict,
    /// The project would have more than its quota allows.
    OverQuota,
    /// What the request depends on has changed since the revision that it names. An earlier try of it
    /// may have taken effect.
    Outdated,
    /// Try again, here or at another manager. The request may or may not have taken effect.
    Unavailable,
}

impl ErrorKind {
    pub fn because(self, message: impl Into<String>) -> Error {
        Error { kind: self, message: message.into() }
    }
}
