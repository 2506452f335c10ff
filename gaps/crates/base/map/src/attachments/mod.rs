//! Who may use a volume. docs/design/attachments.md explains it.
//!
//! ```text
//! offer -> opened -> heard -> asked -> yielded -> holder -> ended
//!          \__________ successor ___________/
//! ```
//!
//! Invariant: the right to write passes only from the holder to its one successor, or by an operator's
//! word, and an attachment that has ended never returns. A gateway has at most one live attachment.
//! Without a holder there is none at all. `serial` rises with every change but of a ticket, so it names one state for ever.

mod moves;
mod orders;
mod refusal;

use holdfast_block::VolumeId;
use holdfast_format::Since;
pub use moves::Move;
pub use refusal::Refusal;
use serde::{Deserialize, Serialize};

use crate::{AttachmentId, GatewayId};

/// A further offer ends the oldest.
pub const MOST_OFFERS: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachments {
    pub serial: u64,
    /// Only its gateway has streams.
    pub holder: Option<Attachment>,
    /// The last holder yielded to this one, and so has stopped reading.
    pub is_handed_over: bool,
    /// An operator wants the holder to end. Its gateway admits no client and starts no request.
    pub leaving: Option<Leaving>,
    /// While there is one, the holder admits no new process.
    pub successor: Option<Successor>,
    /// Oldest first. They have sockets, and no rights but to become the successor. None is named.
    pub offers: Vec<Attachment>,
    /// Ended attachments of which a guest may still be running. A guest can migrate
    /// without a word to anybody, so while there is one a destination must say where its guest is.
    pub deposed: Vec<Deposed>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    pub id: AttachmentId,
    pub gateway: GatewayId,
    /// Given by a platform. A named attachment is in use until it is released, and its clients must give its id.
    pub name: Option<String>,
    /// It is for the destination of a migration from this holder.
    pub from: Option<AttachmentId>,
    /// A client over TCP has it open, or has left without a goodbye.
    pub has_remote_client: bool,
    /// The serial at which it was last offered. An operator renews an offer by asking for it again.
    pub since: u64,
    /// How many times it has been [extended](Move::Extend) since then.
    pub extensions: u32,
    /// How often it has been opened for a client that the holder then [turned down](Move::Keep).
    pub refusals: u32,
    /// If release 1 made it, the term that was then current. That release's notes of guests name their
    /// terms, and a guest of any other had lost the volume.
    pub release_1_term: Option<u64>,
    /// The last that its gateway has [given a new local client](Move::Admit).
    pub ticket: Since<3, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leaving {
    /// Only if it is not in use. There is no successor, and the holder has no name.
    Detach,
    /// Whatever clients it has. Any successor then takes its place.
    Release,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Successor {
    pub attachment: Attachment,
    /// It is for the holder's own guest. Any other gets the volume only if that is not in use.
    pub migrates: bool,
    /// The holder has said that its guest is a QEMU, so no tool is the destination.
    pub is_qemu: bool,
    pub phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Phase {
    /// Its client's handshake waits.
    Opened,
    /// The holder knows of the migration, and answers its reads.
    Heard,
    /// Its guest wants to write. From here on the holder starts no request.
    Asked,
    /// The holder has nothing left to save.
    Yielded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Deposed {
    pub id: AttachmentId,
    pub gateway: GatewayId,
    /// It was taken from a client over TCP. No gateway can see that one end, so only an operator strikes this out.
    pub has_remote_client: bool,
}

/// The place of a live attachment in the record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Offer,
    Successor(Phase),
    Holder,
}

impl Attachment {
    pub fn new(id: AttachmentId, gateway: GatewayId) -> Self {
        Self {
            id,
            gateway,
            name: None,
            from: None,
            has_remote_client: false,
            since: 0,
            extensions: 0,
            refusals: 0,
            release_1_term: None,
            ticket: Since(0),
        }
    }
}

impl Deposed {
    const UNKNOWN: AttachmentId = AttachmentId { volume: VolumeId(0), number: 0 };

    /// In a grant, it stands for any guest of a gateway that has not started since release 1.
    pub fn unknown_at(gateway: GatewayId) -> Self {
        Self::local(Self::UNKNOWN, gateway)
    }

    /// For a destination that does not say where its guest is.
    pub fn refusal(&self) -> Refusal {
        if self.id == Self::UNKNOWN { Refusal::NotUpgraded } else { Refusal::Deposed(self.id) }
    }

    pub fn local(id: AttachmentId, gateway: GatewayId) -> Self {
        Self { id, gateway, has_remote_client: false }
    }
}

impl Successor {
    fn opened(attachment: Attachment, migrates: bool) -> Self {
        Self { attachment, migrates, is_qemu: false, phase: Phase::Opened }
    }
}

impl Attachments {
    /// The holder, the successor and the offers, in that order.
    pub fn live(&self) -> impl Iterator<Item = (Role, &Attachment)> {
        let holder = self.holder.iter().map(|it| (Role::Holder, it));
        let successor = self.successor.iter().map(|it| (Role::Successor(it.phase), &it.attachment));
        holder.chain(successor).chain(self.offers.iter().map(|it| (Role::Offer, it)))
    }

    pub fn at(&self, gateway: GatewayId) -> Option<(Role, &Attachment)> {
        self.live().find(|(_, it)| it.gateway == gateway)
    }

    /// `None` if it has ended.
    pub fn get(&self, id: AttachmentId) -> Option<(Role, &Attachment)> {
        self.live().find(|(_, it)| it.id == id)
    }

    pub fn holder_id(&self) -> Option<AttachmentId> {
        self.holder.as_ref().map(|it| it.id)
    }

    pub fn phase(&self) -> Option<Phase> {
        self.successor.as_ref().map(|it| it.phase)
    }

    pub fn is_migrating(&self) -> bool {
        self.successor.as_ref().is_some_and(|it| it.migrates)
    }

    /// The holder is to finish what it has begun, and to begin nothing more.
    pub fn is_letting_go(&self) -> bool {
        self.leaving.is_some() || self.phase() >= Some(Phase::Asked)
    }

    /// Whether this offer may become the successor now.
    pub fn may_open(&self, offer: &Attachment, migrates: bool) -> Result<(), Refusal> {
        if self.leaving.is_some() {
            return Err(Refusal::Leaving);
        }
        if self.successor.is_some() {
            return Err(Refusal::MigrationIsOpen);
        }
        match (offer.from, self.deposed.first()) {
            (Some(from), _) if Some(from) != self.holder_id() => Err(Refusal::NotTheHolder(from)),
            (None, Some(deposed)) if migrates => Err(deposed.refusal()),
            _ => Ok(()),
        }
    }

    /// The next state, as `change` leaves it.
    fn changed(&self, change: impl FnOnce(&mut Self) -> Option<()>) -> Option<Self> {
        let mut next = Self { serial: self.serial + 1, ..self.clone() };
        change(&mut next).map(|()| next)
    }

    fn live_mut(&mut self) -> impl Iterator<Item = &mut Attachment> {
        let successor = self.successor.iter_mut().map(|it| &mut it.attachment);
        self.holder.iter_mut().chain(successor).chain(&mut self.offers)
    }

    fn push_offer(&mut self, offer: Attachment) {
        self.offers.push(offer);
        self.offers.drain(..self.offers.len().saturating_sub(MOST_OFFERS));
    }

    fn depose(&mut self, Attachment { id, gateway, has_remote_client, .. }: Attachment) {
        self.deposed.push(Deposed { id, gateway, has_remote_client });
    }

    fn end_successor(&mut self) {
        if let Some(successor) = self.successor.take() {
            self.depose(successor.attachment);
        }
    }

    /// Ends the holder, and with it the offers that were for its guest alone, or that nobody is left to answer.
    fn replace_holder(&mut self, new: Option<Attachment>) {
        let new = new.map(|it| Attachment { from: None, refusals: 0, ..it });
        self.offers.retain(|it| new.is_some() && it.from.is_none());
        (self.leaving, self.is_handed_over) = (None, false);
        if let Some(old) = std::mem::replace(&mut self.holder, new) {
            self.depose(old);
        }
    }

    /// After the holder has yielded, and so its guest has left it.
    fn hand_over(&mut self) {
        self.holder.iter_mut().for_each(|it| it.has_remote_client = false);
        self.promote();
        self.is_handed_over = self.holder.is_some();
    }

    fn promote(&mut self) {
        let successor = self.successor.take();
        self.replace_holder(successor.map(|it| it.attachment));
    }
}
