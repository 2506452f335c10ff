//! Virtual machines, and the record of all that they send and get back.
//!
//! Invariant: a guest behaves as QEMU does. After a reconnect it resends what was unanswered, and
//! never what was acknowledged.

mod backup;
mod connections;
mod lifecycle;
mod moving;
mod requests;
mod workload;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use holdfast_block::Time;
use holdfast_checker::{ConnectionId, Extent, History, OpId, OutageId, Request};
use holdfast_gateway::{ClientId, Frontend, GuestId, Program};
use holdfast_manager::api::VolumeInfo;
use holdfast_map::{AttachmentId, Refusal};

use crate::world::{MachineId, Pid};
pub use backup::{Archive, Backup, Snapshot};
pub use moving::Part;
pub use workload::Workload;

/// A volume, as its successive guests have known it.
pub struct Disk {
    pub info: VolumeInfo,
    pub workload: Workload,
    pub history: History,
    /// Its guest runs on another machine than its gateway.
    pub remote: bool,
    pub frontend: Frontend,
    /// What its attachments are called, if they are named.
    pub holder: Option<String>,
    /// The machine on which its guest runs, and boots again after a power cut.
    pub host: Option<MachineId>,
    /// Where a guest that migrates last wrote. That machine's memory may hold unflushed writes too.
    pub written_at: Option<MachineId>,
    /// A migration or a second guest may have left a trace in its record.
    pub is_unsettled: bool,
    /// A process has ended at its first handshake, for which its gateway may yet ask to be the successor.
    pub may_be_opened_late: bool,
    /// The processes that have ended because they were turned away.
    pub refused: BTreeMap<GuestId, Refusal>,
    /// Of each attachment that a guest has dialled over TCP.
    pub remote_uses: BTreeMap<AttachmentId, RemoteUse>,
    pub deleted: bool,
    /// The volume goes on as another disk, with a new history.
    pub rolled_back: bool,
    /// The snapshots that it may read through to, by their places in the archive.
    pub ancestors: Vec<usize>,
    /// A guest was told that a block is damaged, since this was last cleared.
    pub met_damage: bool,
    /// What was written since the last read-back.
    pub touched: Vec<Extent>,
    /// It has a write that no flush has followed.
    pub dirty: bool,
    pub outage: Option<OutageId>,
    pub longest_wait: Duration,
    pub answers: u64,
}

impl Disk {
    pub fn is_live(&self) -> bool {
        !self.deleted && !self.rolled_back
    }
}

pub struct RemoteUse {
    /// The lane that was first dialled, and its life then. A later one cannot know of a goodbye.
    pub pid: Pid,
    pub life: u32,
    /// A connection has ended without a goodbye.
    pub is_unaccounted: bool,
}

/// One process.
pub struct Guest {
    pub disk: usize,
    pub id: GuestId,
    pub part: Part,
    pub program: Program,
    /// The one that it was started on, or that then admitted it.
    pub attachment: AttachmentId,
    /// Its gateway has had that attachment, so the operator has not had to wait any longer to start it.
    pub is_announced: bool,
    /// It has been admitted.
    pub has_disk: bool,
    /// For a migration's destination, until it has written or its guest has gone on.
    pub source: Option<GuestId>,
    /// It is a destination whose operator has said where the guest is.
    pub names_source: bool,
    /// It may be turned away at its first handshake.
    pub may_be_refused: bool,
    /// Its guest has sent a write from another process, or an operator has said that it is elsewhere.
    pub may_lose: bool,
    /// An operator has said that it has gone.
    pub is_released: bool,
    /// Its gateway has asked to take the volume for it.
    pub has_taken: bool,
    /// How many of its handshakes have been answered.
    greetings: usize,
    /// Another process has written what this one cannot know of.
    pub is_stale: bool,
    /// Its volume is being taken from it, so it may get errors, and cannot reconnect.
    pub deposed: bool,
    /// Empty while it is not connected.
    connections: Vec<(ClientId, ConnectionId)>,
    /// The connection whose handshake the gateway is holding up.
    knock: Option<ClientId>,
    unanswered: BTreeMap<u64, Sent>,
    /// What a lost connection left unanswered, which goes before the backlog.
    resends: VecDeque<(OpId, Request)>,
    /// Read-backs and a story's requests, which go before anything new.
    backlog: VecDeque<Request>,
    /// How many new requests it may send.
    credit: u32,
    /// One that has lost its disk gives up after a few errors.
    pub refusals: u32,
}

/// What may explain an error that a guest gets. `Guest` describes the fields.
#[derive(Clone, Copy)]
pub struct Circumstances {
    pub disk: usize,
    pub deposed: bool,
    pub may_lose: bool,
    /// All the request's blocks had been written since the last loss.
    pub was_rewritten: bool,
    /// The request overlaps an earlier write that was refused for want of room.
    pub follows_refusal: bool,
}

struct Sent {
    op: OpId,
    request: Request,
    at: Time,
    /// Its guest was stale when it sent this.
    must_fail: bool,
    /// All its blocks had been written since the last loss.
    was_rewritten: bool,
    /// It is a write, and an earlier one that it overlaps has meanwhile been refused for space.
    follows_refusal: bool,
}

impl Guest {
    pub fn is_idle(&self) -> bool {
        self.unanswered.is_empty() && self.unsent() == 0
    }

    fn unsent(&self) -> usize {
        self.resends.len() + self.backlog.len()
    }

    pub fn is_connected(&self) -> bool {
        !self.connections.is_empty() && self.knock.is_none()
    }

    pub fn is_writing(&self) -> bool {
        self.unanswered.values().any(|sent| sent.request.modifies())
    }

    pub fn flushes_in_flight(&self) -> usize {
        self.unanswered.values().filter(|sent| sent.request == Request::Flush).count()
    }

    /// It is connected, and waits for nothing that it sent before `time`.
    pub fn is_served_since(&self, time: Time) -> bool {
        self.deposed
            || !self.connections.is_empty()
                && self.unsent() == 0
                && self.unanswered.values().all(|sent| sent.at >= time)
    }

    pub fn has_waited_since(&self, time: Time) -> bool {
        self.unanswered.values().any(|sent| sent.at <= time)
    }

    pub fn describe(&self) -> String {
        let waiting: Vec<_> =
            self.unanswered.values().map(|sent| sent.request.to_string()).collect();
        let (connections, backlog) = (self.connections.len(), self.unsent());
        format!("{connections} connections, {backlog} requests unsent, waiting for {waiting:?}")
    }
}
