//! Who else has a volume open, for a live migration. docs/design/migration.md explains it.
//!
//! Invariant: `serial` rises with every change and never falls, not even across attachments, so it
//! names one state for ever.

use serde::{Deserialize, Serialize};

use crate::GatewayId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Visits {
    pub serial: u64,
    /// How many of those changes [`Self::date`] passes over.
    pub undated: u64,
    /// Never the owner.
    pub visitors: Vec<Visitor>,
    /// The owner has said that its last guest has gone.
    pub is_vacant: bool,
    /// While there is one, the owner starts no request.
    pub handover: Option<Handover>,
    /// The owner has agreed to that handover, which the visitor may now complete.
    pub is_yielded: bool,
    pub terms: Terms,
    /// The owner has TCP clients, or had when it stopped. They run on other machines, so unlike its
    /// own guests they outlive the notes that it keeps in its host's memory.
    pub has_remote_clients: bool,
    /// A guest that opened the volume at this [date](Self::date) has written to it. So any that opened it
    /// earlier, and has yet to be given it, is out of date.
    pub newest_writer: u64,
    /// The latest [date](Self::date) that the owner is known to have heard of.
    pub heard: u64,
    /// The latest invitation was the owner's own, so it still holds if the volume now moves away.
    pub is_owner_invited: bool,
    /// As [`Visitor::offered_since`], for the owner.
    pub offered_since: u64,
}

/// A gateway that offers the volume to its guests, and serves them through the owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Visitor {
    pub gateway: GatewayId,
    /// The serial at which it was last invited, or else lost the volume.
    pub since: u64,
    /// The [date](Visits::date) from which it has offered the volume without a break, as visitor or owner.
    pub offered_since: u64,
    /// If not, it is only the volume's last owner. It may flush, and have the volume back until a guest has
    /// had that elsewhere.
    pub is_invited: bool,
    /// How many times its invitation has been [extended](Move::Extend).
    pub extensions: u32,
    /// It has a guest that has yet to be given the volume.
    pub is_present: bool,
    /// Its last guest that the owner turned down.
    pub refused: Option<Asker>,
}

/// Stands for a guest, to its own gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Asker(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    pub to: GatewayId,
    pub reason: Reason,
    /// `None` if no request waits for it, and the owner has only said that it is vacant.
    pub asker: Option<Asker>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// What may be a migration's destination wants to write. The owner yields unless one of its own
    /// guests does too.
    Arrival,
    /// Likewise, but it is no virtual machine, and so cannot take the place of one.
    Stranger,
    /// A guest of the previous term wants to go on. The owner yields if it has taken no write.
    Return,
    /// The owner yields if it has no guest.
    Vacancy,
}

/// The periods in which one host's guests have had the volume, each known by the generation in
/// which it began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// Begun by the operator's attach. Anything earlier is forgotten.
    pub first: u64,
    pub current: u64,
    /// Ended by the handover that began this generation, if one did.
    pub previous: Option<u64>,
}

/// What a gateway wants done to the [`Visits`] that it has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Move {
    Present,
    Absent,
    Leave,
    Vacant,
    Ask(Handover),
    Withdraw,
    /// Every write is durable, no request is under way, and none will start.
    Yield,
    /// The guest that asked is still there, and the owner has yielded.
    Take,
    /// Refuses the pending handover or detach.
    Keep,
    RemoteClients(bool),
    /// Raises [`Visits::newest_writer`]. A visitor that has asked must think again.
    NewWriter(u64),
    /// Ends a visit that has lasted too long. It holds for any serial, which the visitor could keep changing.
    Dismiss {
        gateway: GatewayId,
        since: u64,
    },
    /// Charges an invitation for more time, in advance, so that the owner's successor knows how much
    /// of it is left. It too holds for any serial.
    Extend {
        gateway: GatewayId,
        since: u64,
        extensions: u32,
    },
    /// The owner has heard of the present date, and so of every visitor that has a guest.
    Heard,
}

impl Visits {
    /// Puts guests in the order in which they opened the volume. It never falls, and rises with the
    /// serial, but not for a change that only tidies up. Gateways make those unasked and hear of them
    /// at different times, so the earlier of two guests could seem the later.
    pub fn date(&self) -> u64 {
        self.serial.saturating_sub(self.undated)
    }

    /// A destination on this gateway's host is out of date if it opened the volume before this date.
    /// While the host had no part in the volume, nobody noted for its sake who wrote.
    pub fn least_date(&self, gateway: GatewayId) -> u64 {
        self.newest_writer.max(self.offered_by_since(gateway))
    }

    pub fn offered_by_since(&self, gateway: GatewayId) -> u64 {
        self.visitor(gateway).map_or(self.offered_since, |it| it.offered_since)
    }

    pub fn is_any_present(&self) -> bool {
        self.visitors.iter().any(|it| it.is_present)
    }

    /// Whether the owner would give a new guest today's date, or a later one.
    pub fn is_heard(&self) -> bool {
        self.heard >= self.date()
    }

    pub fn visitor(&self, gateway: GatewayId) -> Option<&Visitor> {
        self.visitors.iter().find(|visitor| visitor.gateway == gateway)
    }
}
