//! What an attachment may do just now, and how that changes. docs/design/attachments.md argues it.
//!
//! ```text
//! Offered <-> Opened -> Arriving -> Taking -> Holding <-> Contested
//!               |                     ^          ^           |
//!               +---------------------+          +-> Leaving <+
//! ```
//!
//! Invariant: the state follows from the record and from whether the attachment is in use, and from nothing
//! else. Only `Holding` admits a new user, so within one serial `Leaving` is final, and a `Yield` that
//! lands late is still true.

use holdfast_block::Time;
use holdfast_map::{Attachments, Leaving, Phase, Role};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It has sockets, and no client.
    Offered,
    /// The successor, whose client waits at its handshake for the holder's answer.
    Opened,
    /// The successor in a migration. It reads through the holder.
    Arriving,
    /// The successor, which has asked for the volume or been given it. Every request waits.
    Taking,
    /// The holder, with no rival. An export is always this.
    Holding,
    /// The holder, which serves the clients that it has while it answers a successor or a detach.
    Contested,
    /// The holder, which is to save its writes and yield. Every request waits.
    Leaving,
}

impl State {
    pub fn of(role: Role, record: &Attachments, is_in_use: impl FnOnce() -> bool) -> Self {
        match (role, record.leaving, record.phase()) {
            (Role::Offer, ..) => Self::Offered,
            (Role::Successor(Phase::Opened), ..) => Self::Opened,
            (Role::Successor(Phase::Heard), ..) => Self::Arriving,
            (Role::Successor(Phase::Asked | Phase::Yielded), ..) => Self::Taking,
            (Role::Holder, None, None) => Self::Holding,
            (Role::Holder, Some(Leaving::Release), _) => Self::Leaving,
            (Role::Holder, _, Some(Phase::Asked | Phase::Yielded)) => Self::Leaving,
            (Role::Holder, ..) if is_in_use() => Self::Contested,
            (Role::Holder, ..) => Self::Leaving,
        }
    }

    pub fn is_successor(self) -> bool {
        matches!(self, Self::Opened | Self::Arriving | Self::Taking)
    }

    /// Whether requests reach the volume's streams from here.
    pub fn serves(self) -> bool {
        matches!(self, Self::Holding | Self::Contested)
    }
}

/// Of a holder's volume.
#[derive(Clone, Copy)]
pub struct Progress {
    pub written_at: Time,
    /// Its guest could outlive this host with no loss.
    pub is_ready_to_migrate: bool,
    /// It could be taken with no loss.
    pub is_at_rest: bool,
}

/// Where a client's next request goes. It is all that a request needs to know of attachments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Direct,
    /// Likewise, but its attachment must be told before a write starts, since that shuts somebody out.
    Watched,
    /// Its writes fail, since it or another client [could send an older one again](super::repeats).
    ReadOnly,
    /// To the holder. A write waits, and so does all that follows it.
    Relayed,
    Parked,
    /// Its attachment has ended under it.
    Revoked,
    /// It had lost its disk when it connected, or has lost it to another guest.
    Barred,
}
