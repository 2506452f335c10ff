//! What operators do to a volume's attachments. The managers decide whether they may.
//!
//! Invariant: each gives `None` if it has nothing to change. Only those named for force end a holder
//! that has not yielded.

use super::{Attachment, Attachments, Leaving, Phase, Role, Successor};
use crate::{AttachmentId, GatewayId};

impl Attachments {
    /// Makes the first holder.
    pub fn attaching(&self, new: Attachment) -> Option<Self> {
        self.changed(|next| self.holder.is_none().then(|| next.replace_holder(Some(new))))
    }

    /// Adds an offer, in the place of any that its gateway has. One with a name is the successor at once, so
    /// that it outlasts its clients.
    pub fn offering(&self, new: Attachment) -> Option<Self> {
        self.holder.as_ref()?;
        if self.at(new.gateway).is_some_and(|(role, _)| role != Role::Offer) {
            return None;
        }
        self.changed(|next| {
            let attachment = Attachment { since: next.serial, ..new };
            next.offers.retain(|it| it.gateway != attachment.gateway);
            if attachment.name.is_some() {
                self.may_open(&attachment, true).ok()?;
                next.successor = Some(Successor::opened(attachment, true));
            } else {
                next.push_offer(attachment);
            }
            Some(())
        })
    }

    /// Starts the time of an offer or a successor afresh.
    pub fn renewing(&self, id: AttachmentId) -> Option<Self> {
        self.changed(|next| {
            let since = next.serial;
            let renewed = next.live_mut().skip(1).find(|it| it.id == id)?;
            (renewed.since, renewed.extensions) = (since, 0);
            Some(())
        })
    }

    /// The operator says that the guest is at this attachment, so an open migration is to end that way.
    pub fn settling(&self, guest_at: AttachmentId) -> Option<Self> {
        let successor = self.successor.as_ref()?;
        self.changed(|next| {
            match self.get(guest_at)?.0 {
                Role::Holder => next.end_successor(),
                Role::Successor(Phase::Heard) if successor.migrates => {
                    next.successor.as_mut()?.phase = Phase::Asked;
                }
                _ => return None,
            }
            Some(())
        })
    }

    /// Asks the holder to end if it is not in use.
    pub fn detaching(&self) -> Option<Self> {
        let is_free = self.holder.as_ref()?.name.is_none() && self.successor.is_none();
        self.changed(|next| {
            (is_free && self.leaving.is_none()).then(|| next.leaving = Some(Leaving::Detach))
        })
    }

    /// The operator says that this attachment's guest has gone. A holder ends once it has saved its writes.
    pub fn releasing(&self, id: AttachmentId) -> Option<Self> {
        self.changed(|next| {
            match self.get(id).map(|it| it.0) {
                Some(Role::Holder) if self.phase() == Some(Phase::Yielded) => next.hand_over(),
                Some(Role::Holder) if self.leaving == Some(Leaving::Release) => return None,
                Some(Role::Holder) => next.leaving = Some(Leaving::Release),
                Some(Role::Successor(_)) => {
                    next.successor.as_mut()?.attachment.has_remote_client = false;
                    next.end_successor();
                }
                Some(Role::Offer) => next.offers.retain(|it| it.id != id),
                None => drop(next.deposed.remove(self.deposed.iter().position(|it| it.id == id)?)),
            }
            Some(())
        })
    }

    /// Ends the successor and the offers.
    pub fn dismissing(&self) -> Option<Self> {
        self.live().nth(1)?;
        self.changed(|next| {
            next.end_successor();
            next.offers.clear();
            Some(())
        })
    }

    /// Ends every live attachment.
    pub fn detaching_by_force(&self) -> Option<Self> {
        self.holder.as_ref()?;
        self.changed(|next| {
            next.end_successor();
            next.replace_holder(None);
            Some(())
        })
    }

    /// Ends every live attachment but that of `new`'s gateway, which becomes the holder. `new` stands in for
    /// it if there is none, or if it has another name, or is for a migration that was never heard of: the
    /// guest of that one may believe in writes that are lost with the holder.
    pub fn attaching_by_force(&self, new: Attachment) -> Option<Self> {
        let kept = self.at(new.gateway).filter(|&(role, known)| {
            let is_sound = match role {
                Role::Holder => false,
                Role::Successor(_) => self.has_sound_successor(),
                Role::Offer => known.from.is_none(),
            };
            is_sound && (new.name.is_none() || new.name == known.name)
        });
        self.changed(|next| {
            next.successor.take_if(|it| kept.is_some_and(|kept| kept.1.id == it.attachment.id));
            next.end_successor();
            next.offers.clear();
            next.replace_holder(Some(kept.map_or(new, |it| it.1.clone())));
            Some(())
        })
    }

    /// Ends this gateway's attachment without its word. If that is the holder, a sound successor takes its place.
    pub fn ending_by_force(&self, gateway: GatewayId) -> Option<Self> {
        match self.at(gateway)? {
            (Role::Holder, _) if self.has_sound_successor() => self.changed(|next| {
                next.promote();
                Some(())
            }),
            (Role::Holder, _) => self.detaching_by_force(),
            (Role::Successor(_), _) => self.settling(self.holder_id()?),
            (Role::Offer, offer) => self.releasing(offer.id),
        }
    }

    fn has_sound_successor(&self) -> bool {
        self.successor.as_ref().is_some_and(|it| !it.migrates || it.phase >= Phase::Heard)
    }
}
