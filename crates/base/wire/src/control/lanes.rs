//! What a gateway's lanes tell managers about themselves and their volumes.

use std::time::Duration;

use holdfast_block::{GroupId, LayerId, VolumeId};
use holdfast_format::Since;
use holdfast_map::{AttachmentId, MapReceipt, Move, Tag};
use serde::{Deserialize, Serialize};

use crate::traffic::Traffic;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayInfo {
    pub name: String,
    /// Stands for the place in which it retains writes. It outlasts a restart of the process, and
    /// changes when the machine boots.
    pub host: u64,
    pub incarnation: Incarnation,
    /// A volume is served by the lane that [`VolumeId::lane_among`] gives.
    pub lanes: u16,
    /// Where its volumes' sockets are. A gateway does not give whole URIs, because commands on other
    /// hosts print them: a hostile one could name another tenant's disk, or add options for QEMU.
    pub socket_dir: String,
}

impl GatewayInfo {
    /// A socket address holds 107 bytes: this, a slash, a name of 48 and `.sock`.
    const LONGEST_DIR: usize = 53;

    /// Short enough, and with nothing that a URI, a shell or QEMU's options would have to escape.
    pub fn suits_a_uri(dir: &[u8]) -> bool {
        let is_plain = |byte: &u8| byte.is_ascii_alphanumeric() || b"/._-".contains(byte);
        dir.len() <= Self::LONGEST_DIR && dir.iter().all(is_plain)
    }

    /// Where guests connect to the volume or export of this name.
    pub fn uri(&self, name: &str, attachment: AttachmentId) -> String {
        let export = attachment.full_name(name);
        format!("nbd+unix:///{export}?socket={}/{name}.sock", self.socket_dir)
    }

    /// Likewise.
    pub fn vhost_user_socket(&self, name: &str, id: AttachmentId, is_named: bool) -> String {
        let stem = match is_named {
            true => id.socket_stem(),
            false => id.lasting(name).socket_stem(),
        };
        format!("{}/{stem}.vblk", self.socket_dir)
    }
}

/// Tells a gateway's process from the others that have had its name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    /// No guest outlives its machine's boot.
    pub boot: u64,
    /// Drawn at random for each new shared memory, and lost with it.
    pub memory: u64,
    /// How long after the boot the process started.
    pub uptime: Duration,
}

/// A run of a gateway's processes that have all had the same shared memory. What that memory holds
/// from any other is void, because the volumes may have been written through another since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    /// The start that began it.
    pub since: u64,
    /// A guest that started before this uptime may have used a shared memory that is gone.
    pub unknown_before: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneReport {
    /// As given by `LaneStarted`. Only the lane's latest start may say that a TCP client has gone.
    pub start: u64,
    /// Of the last `Grants` applied; 0 before the first.
    pub revision: u64,
    /// For the newest map that the lane has obeyed, or that its retained writes were made under.
    pub receipt: Option<MapReceipt>,
    pub volumes: Vec<VolumeReport>,
    /// Those that the last `Grants` called deposed, and of which no guest is left.
    pub forgotten: Vec<AttachmentId>,
    /// Those of the others whose guest the gateway can see, so that it is sure.
    pub still_run: Vec<AttachmentId>,
    /// Groups that the lane cannot find. Answered with `Grants`, for the routes in it.
    pub lost_groups: Vec<GroupId>,
    /// The usual primaries' servers that do not answer the lane.
    pub unreached: Vec<holdfast_map::ServerId>,
    pub traffic: Traffic,
    pub sequel: Since<4, super::Sequel>,
    pub backlog: Since<4, Backlog>,
}

/// Whether a lane has had more to send in the last second than the way to most servers carries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Backlog {
    /// It has sent nothing.
    #[default]
    Unknown,
    Clear,
    Standing,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeReport {
    pub volume: VolumeId,
    pub generation: u64,
    pub size_bytes: u64,
    pub state: VolumeState,
    /// Connections, and the guests of an earlier process that have yet to connect again.
    pub clients: u32,
    /// How many of those are connections over TCP, which a credential may have let in.
    pub remote_clients: u32,
    /// Its guests have tried to write in the last few seconds, so they may need room.
    pub is_writing: bool,
    /// No request to a lower layer is left, every write to one is durable, and none will follow.
    pub vacated_below: LayerId,
    /// It left this layer at the same instant as the other volumes of a joint snapshot left theirs.
    pub left_jointly: Option<LayerId>,
    pub parents: Parents,
    /// Of the attachments in the lane's grant, and what it wants done to them.
    pub serial: u64,
    pub step: Option<Move>,
    /// Two virtual machines have it open, so a migration within this host has yet to end.
    pub has_two_machines: Since<3, bool>,
    /// The body that the volume is moving to, if the lane has an open stream to each of its groups.
    pub has_opened: Since<4, Option<VolumeId>>,
}

/// How far a gateway has got in flattening a clone. Once true, each stays true whoever says it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Parents {
    Needed,
    /// All that they hold is durable in the clone's layer 0. This is the sum of its groups' receipts.
    Copied(Tag),
    /// The lane has had a grant without them, has finished all that it began before, and has fenced
    /// out every earlier gateway. Later ones get later grants.
    Unused,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VolumeState {
    /// Guests can connect, but some group has not yet been fenced, or is not serving.
    Waiting,
    Serving,
    /// Its guests get errors. The text says why and what to do.
    Failed(String),
    /// It serves, but a write waits until the host has shared memory to stage it in.
    ShortOfMemory,
    /// It waits, because a group cannot show that it has the writes that this gateway saved.
    Doubted,
    /// It serves, but its guest has not got on since a write was refused for lack of space.
    StoppedForSpace,
    /// It serves, but ignores this queue, which its vhost-user guest has corrupted. From release 4.
    QueueBroken(u8),
}
