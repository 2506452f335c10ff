//! What a lane is told when a client comes and goes, and what it answers.
//!
//! Invariant: a client submits no request before its verdict, and has exactly one.

use holdfast_block::{LayerId, VolumeId};
use holdfast_map::{AttachmentId, Refusal, VolumeSpec};

use crate::guest::{ClientId, GuestId, Origin};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    pub volume: VolumeId,
    pub origin: Origin,
    pub frontend: Frontend,
    pub asked: Asked,
}

impl Hello {
    /// From a process on this host that gives the bare name over NBD.
    pub fn local(volume: VolumeId, guest: GuestId) -> Self {
        Self { volume, origin: Origin::Local(guest), frontend: Frontend::Nbd, asked: Asked::Bare }
    }

    pub fn remote(id: AttachmentId) -> Self {
        let asked = Asked::Attachment(id);
        Self { volume: id.volume, origin: Origin::Remote, frontend: Frontend::Nbd, asked }
    }

    pub(crate) fn guest(&self) -> Option<GuestId> {
        match self.origin {
            Origin::Local(guest) => Some(guest),
            Origin::Remote => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Frontend {
    Nbd,
    /// A guest has no way to say goodbye.
    VhostUser,
}

/// What a client has called its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asked {
    Bare,
    /// By the bare name, but with a certificate that holds this very volume by its id.
    Certified,
    Attachment(AttachmentId),
    /// Likewise, and this connection is to be the volume's only user. It cannot be made again after a cut.
    Alone(AttachmentId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Admitted,
    /// It may have had another disk by this name. Finish its handshake, and every request will fail: to
    /// turn it away would look like a restart, which QEMU waits out.
    ErrorsOnly,
    /// Fail its handshake with this. The lane has forgotten it.
    Refused(Refusal),
}

/// How a connection has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parting {
    /// The client has sent `NBD_CMD_DISC`.
    Goodbye,
    /// It has closed its end without that.
    HangUp,
    /// The connection has broken, or the gateway has had to end it.
    CutOff,
}

/// A change in what guests can do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A gateway of the same name is running on another host, so this one must stop.
    NameTaken,
    /// The volume has a new attachment here, so clients can connect. A change of its role is no event.
    Attached(VolumeSpec),
    Grown(VolumeSpec),
    /// For a client whose handshake has had to wait.
    Verdict(ClientId, Verdict),
    /// Time alone has given a rate-limited volume room again.
    Unthrottled(VolumeId),
    /// An export can now be compared with these snapshots, and with no others. A client must keep
    /// the id of the one that it chose, because its name can pass to another.
    Baselines {
        volume: VolumeId,
        snapshots: Vec<(LayerId, String)>,
    },
    /// The attachment has ended. Its clients' requests have all been answered, and any more will fail.
    Detached {
        volume: VolumeId,
        name: String,
    },
}
