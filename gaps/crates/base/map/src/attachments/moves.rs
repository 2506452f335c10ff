//! What gateways do to a volume's attachments.
//!
//! Invariant: a move applies only to the state that its gateway saw, or, if it times an offer, to that
//! offer. A ticket only rises. So a late or repeated one does nothing.

use serde::{Deserialize, Serialize};

use super::{Attachment, Attachments, Leaving, Phase, Role, Successor};
use crate::{AttachmentId, GatewayId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Move {
    /// By an offer that has a client. It becomes the successor, if [`Attachments::may_open`].
    Open { migrates: bool },
    /// By an offer that has had no client for long. It ends.
    Leave,
    /// By the holder, of a migration. Every write that it has acknowledged, or will, is durable.
    Hear { is_qemu: bool },
    /// By a successor that has been heard, at its first write.
    Ask,
    /// By the holder: every write is durable, no request is under way, and none will start. If it is
    /// [`Leaving`] it ends at once. Otherwise the successor may take the volume.
    Yield,
    /// By the successor, after a `Yield`, if its client is still there. The holder ends.
    Take,
    /// By the holder, to refuse a detach or the successor. A migration's ends, and any other is an offer again.
    Keep,
    /// By a successor with no name, whose client has gone. It is an offer again.
    Withdraw,
    /// By the holder or the successor, to set [`has_remote_client`](super::Attachment::has_remote_client).
    RemoteClient(bool),
    /// By the holder. Ends an offer or a successor that has lasted too long. It holds for any serial, which
    /// the other gateway could keep changing.
    Dismiss { id: AttachmentId, since: u64 },
    /// By the holder. Charges such an attachment for more time, in advance, so that the holder's next
    /// process knows how much is left. It too holds for any serial.
    Extend { id: AttachmentId, since: u64, extensions: u32 },
    /// A `Yield` to a detach, by a holder that cannot say that it has no guest. It is listed as deposed.
    Abandon,
    /// By the holder, for a new local client. It makes any earlier request to destroy the volume late. It holds
    /// for any serial, and voids no other move.
    Admit { id: AttachmentId, ticket: u64 },
}

impl Attachments {
    /// `None` if the move is out of date, or not this gateway's to make. `serial` is the one that it saw.
    pub fn after(&self, by: GatewayId, serial: u64, step: Move) -> Option<Self> {
        let (role, own) = self.at(by)?;
        if let Move::Admit { id, ticket } = step {
            let mut next = self.clone();
            let is_news =
                |it: &&mut Attachment| (it.id, it.gateway) == (id, by) && *it.ticket < ticket;
            next.holder.as_mut().filter(is_news)?.ticket = ticket.into();
            return Some(next);
        }
        if serial != self.serial && !matches!(step, Move::Dismiss { .. } | Move::Extend { .. }) {
            return None;
        }
        let phase = self.phase();
        let migrates = self.is_migrating();
        let timed =
            |id, since| self.get(id).filter(|it| it.0 != Role::Holder && it.1.since == since);
        self.changed(|next| {
            match (role, step) {
                (Role::Offer, Move::Open { migrates }) => {
                    self.may_open(own, migrates).ok()?;
                    next.offers.retain(|it| it.id != own.id);
                    next.successor = Some(Successor::opened(own.clone(), migrates));
                }
                (Role::Offer, Move::Leave) => next.offers.retain(|it| it.id != own.id),
                (Role::Holder, Move::Hear { is_qemu })
                    if migrates && phase == Some(Phase::Opened) =>
                {
                    let successor = next.successor.as_mut()?;
                    (successor.phase, successor.is_qemu) = (Phase::Heard, is_qemu);
                }
                (Role::Successor(Phase::Heard), Move::Ask) => {
                    next.successor.as_mut()?.phase = Phase::Asked;
                }
                (Role::Holder, Move::Yield) => match self.leaving {
                    Some(Leaving::Release) => next.hand_over(),
                    // Its gateway has just said that it has no guest.
                    Some(Leaving::Detach) => {
                        next.replace_holder(None);
                        next.deposed.retain(|it| it.id != own.id);
                    }
                    None if phase? < Phase::Yielded => {
                        next.successor.as_mut()?.phase = Phase::Yielded;
                    }
                    None => return None,
                },
                (Role::Holder, Move::Abandon) if self.leaving == Some(Leaving::Detach) => {
                    next.replace_holder(None);
                }
                (Role::Successor(Phase::Yielded), Move::Take) => next.hand_over(),
                (Role::Holder, Move::Keep) => match self.leaving {
                    Some(Leaving::Release) => return None,
                    Some(Leaving::Detach) => next.leaving = None,
                    None if migrates => next.end_successor(),
                    None => {
                        let mut offer = next.successor.take()?.attachment;
                        offer.refusals = offer.refusals.wrapping_add(1);
                        offer.has_remote_client = false;
                        next.push_offer(offer);
                    }
                },
                (Role::Successor(_), Move::Withdraw)
                    if own.name.is_none() && !own.has_remote_client =>
                {
                    next.successor = None;
                    next.push_offer(own.clone());
                }
                (Role::Holder | Role::Successor(_), Move::RemoteClient(has))
                    if has != own.has_remote_client =>
                {
                    next.live_mut().find(|it| it.id == own.id)?.has_remote_client = has;
                }
                (Role::Holder, Move::Dismiss { id, since }) => match timed(id, since)?.0 {
                    Role::Offer => next.offers.retain(|it| it.id != id),
                    Role::Successor(Phase::Yielded) => return None,
                    _ => next.end_successor(),
                },
                (Role::Holder, Move::Extend { id, since, extensions }) if !self.is_letting_go() => {
                    timed(id, since).filter(|it| it.1.extensions < extensions)?;
                    next.live_mut().find(|it| it.id == id)?.extensions = extensions;
                }
                _ => return None,
            }
            Some(())
        })
    }

    /// The gateway has seen that this attachment has ended, and has no guest of it. No
    /// other can come, so that holds for any serial.
    pub fn forgetting(&self, by: GatewayId, id: AttachmentId) -> Option<Self> {
        let place = self.deposed.iter().position(|it| (it.id, it.gateway) == (id, by))?;
        self.changed(|next| {
            next.deposed.remove(place);
            Some(())
        })
    }
}
