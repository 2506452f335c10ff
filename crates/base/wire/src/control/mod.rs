//! Between managers and the shards and lanes that they steer. Never on the I/O path.
//!
//! Invariant: every request can be repeated, to any manager, and the asker repeats it until it
//! sees the effect. Outside etcd, managers keep only the groups' marks.

mod enrolment;
mod lanes;
mod orders;
mod reports;
mod sequels;

use holdfast_block::{DriveId, GroupId, VolumeId};
use holdfast_format::Since;
use holdfast_map::{
    AttachmentId, Grant, KnownVersions, MapReceipt, MapVersion, ProgressMarks, Proposal, Route,
    Signed, VersionVector,
};
use serde::{Deserialize, Serialize};

pub use self::enrolment::*;
pub use self::lanes::*;
pub use self::orders::*;
pub use self::reports::*;
pub use self::sequels::*;
use crate::catalog::{self, Inquiry, Saved};
use crate::lateness::LatenessReport;
use crate::usage::GroupUsage;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToManager {
    Enrol(Enrolment),
    /// From each shard to every manager, each second and soon after a change.
    Report(Report),
    /// Follows each regular `Report`, unless the shard has timed nothing since the last.
    Lateness(LatenessReport),
    /// The outcome arrives as routes in `Orders`: pushed to every member's shard if a proposal is
    /// accepted, and sent to the proposer if it is outdated. Guests are waiting for this.
    Propose(Vec<(Author, Proposal)>),
    /// Likewise, but it would leave two copies with no witness, because no standby will do. A manager that
    /// knows of other drives only makes those standbys too, so that the proposer can ask them.
    ProposeUnwitnessed(Author, Proposal),
    /// From a lone survivor that wants to answer reads, to every manager. Most must grant it.
    AskLease(LeaseRequest),
    /// From a primary that too few managers have sent its group's last drop, to every manager. The
    /// answer is the route.
    AskToEndorse(GroupId),
    /// The group has durably fenced the volume out and dropped its data.
    Purged {
        group: GroupId,
        volume: VolumeId,
    },
    /// Echoes a layer task that is now durable in the group.
    LayerTaskDone {
        group: GroupId,
        layer_task: LayerTask,
    },
    /// A lane has started and needs its `start`.
    StartLane {
        nonce: u64,
        gateway: GatewayInfo,
        /// As in [`LaneReport`].
        receipt: Option<MapReceipt>,
        /// The volumes, with their names, that a process on its host still has open from release 1.
        old_guests: Vec<(String, VolumeId)>,
    },
    /// From each lane to every manager, each second and soon after a change.
    LaneReport(LaneReport),
    /// To every manager, in answer to [`Orders::entries`].
    Saved(Vec<Saved>),
    /// To every manager, in answer to [`Orders::announcements`] or [`Orders::must_note`]. Each drive
    /// has made this durable.
    Announced(Vec<(DriveId, KnownVersions)>),
    Answer(Inquiry, catalog::Answer),
    /// To every manager, before anything is written to the drive. It needs no map.
    Claim(Claim),
    /// Follows a `Report`, for those of the groups that the shard leads whose counts have changed or are due.
    Usage(Vec<GroupUsage>),
    /// Since release 4: a proposal that nobody waits for, from a group that writes to three sound drives. A manager
    /// ignores it until the fleet has time for it, so it is repeated, though seldom.
    Suggest(Author, Proposal),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromManager {
    /// Sent only after an etcd transaction that began after the request arrived, and built from a
    /// map at least that new, so that a restarted drive never acts on an old config.
    Enrolled {
        nonce: u64,
        drive: DriveId,
        /// The highest `starts` that the drive has ever enrolled with, this time included.
        starts: u64,
        standing: Standing,
        /// Of the groups that list the drive, and of those that it said it holds.
        routes: Vec<Route>,
        /// As in [`Orders`].
        versions: VersionVector,
        /// Of those groups.
        #[serde(serialize_with = "Since::if_spoken")]
        marks: Since<3, ProgressMarks>,
    },
    Orders(Orders),
    /// The config was still the current one in an etcd transaction that began after the request.
    Lease {
        request: LeaseRequest,
        vote: holdfast_map::Vote,
        versions: VersionVector,
    },
    /// `start` is higher than any that this gateway's lanes were given before the request.
    LaneStarted {
        nonce: u64,
        start: u64,
        tenure: Tenure,
        /// Of a map that holds this start. Older `Grants` may predate what the last process knew.
        revision: u64,
    },
    /// The answer to `StartLane` while the gateway is running on another host.
    NameTaken {
        nonce: u64,
    },
    /// All of the lane's volumes, pushed on a change and in answer to a report that is behind.
    /// Only a list from a map that has grown out of the last one's replaces it.
    Grants {
        /// For the version of the map that they come from.
        receipt: MapReceipt,
        versions: VersionVector,
        /// [`Tenure::since`] in that map. The grants are not meant for a lane of an earlier one.
        tenure: u64,
        /// Those that may have changed.
        grants: Vec<Grant>,
        unchanged: Unchanged,
        /// The lane's attachments that are [listed as deposed](holdfast_map::Attachments::deposed), each with
        /// its volume's name. That volume may have been deleted.
        deposed: Vec<(String, AttachmentId)>,
        /// Each with the granted volume that needs it.
        permits: Vec<(VolumeId, Signed)>,
        routes: Vec<Route>,
    },
    Inquiry(Inquiry),
    /// The answer to a [`Claim`]: who last had the drive in another place, if anybody did lately.
    Holder {
        nonce: u64,
        drive: DriveId,
        holder: Option<Holder>,
        /// Of the groups that list the drive. The one manager that will enrol it may have missed reports.
        #[serde(serialize_with = "Since::if_spoken")]
        marks: Since<3, ProgressMarks>,
    },
    /// The answer to an enrolment that must not be counted. The text says why and what to do.
    NotEnrolled {
        nonce: u64,
        why: String,
    },
    /// The claim with this nonce was for a drive that is in use here, so there may be a copy of it.
    Claimed {
        nonce: u64,
        drive: DriveId,
    },
}

/// The grants that a list only names, because the lane has reported that it has them and their permits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unchanged {
    /// The list is of use only to a lane that has obeyed one of this revision, or a later one.
    pub since: u64,
    pub volumes: Vec<VolumeId>,
}

/// Who asks on a group's behalf. Managers refuse it once a later start of that drive has been counted,
/// since whatever made that start may have taken writes in its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    pub drive: DriveId,
    pub starts: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseRequest {
    pub author: Author,
    pub group: GroupId,
    pub config: u32,
    pub nonce: u64,
}

/// What one manager tells another, which needs to know whether its etcd lacks anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// A random number, which is drawn afresh at each start.
    pub process: u64,
    /// The newest version of the map that it has acted on.
    pub acted_on: Option<MapVersion>,
    /// Digests of its own address, and of all the managers in its cluster file.
    pub address: u64,
    pub listed: u64,
}
