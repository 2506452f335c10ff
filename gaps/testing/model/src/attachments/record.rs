//! A volume's record, small enough to copy and hash, and what the managers do with it.
//!
//! Invariant: every change is made by the product's own [`Attachments`]. Serials are left out, since
//! [`Gate::sent`](super::gateway::Gate::sent) keeps what they decide.

use holdfast_block::VolumeId;
use holdfast_map::{
    Attachment, AttachmentId, Attachments, Deposed, GatewayId, Leaving, Phase, Role, Successor,
};

use super::{HOSTS, Handovers, Rule};

pub type Id = u8;
pub type Host = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub id: Id,
    pub from: Option<Id>,
    pub has_remote_client: bool,
    pub refusals: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    /// Each host's live attachment. Any but the holder and the successor is an offer.
    pub at: [Option<Entry>; HOSTS],
    pub holder: Option<Host>,
    /// With whether it migrates.
    pub successor: Option<(Host, bool, Phase)>,
    pub is_detaching: bool,
    pub is_releasing: bool,
    /// For each host, one bit for each id.
    pub deposed: [u8; HOSTS],
}

pub fn id_of(id: Id) -> AttachmentId {
    AttachmentId { volume: VolumeId(1), number: id.into() }
}

pub fn gateway(host: Host) -> GatewayId {
    GatewayId(host.into())
}

pub fn bits(set: u8) -> impl Iterator<Item = Id> {
    (0..8).filter(move |id| set >> id & 1 == 1)
}

impl Record {
    pub fn entry(&self, host: Host) -> Option<Entry> {
        self.at[usize::from(host)]
    }

    /// `None` unless this attachment is live on this host.
    pub fn role(&self, host: Host, id: Id) -> Option<Role> {
        self.entry(host).filter(|it| it.id == id)?;
        Some(match self.successor {
            _ if self.holder == Some(host) => Role::Holder,
            Some((at, _, phase)) if at == host => Role::Successor(phase),
            _ => Role::Offer,
        })
    }

    pub fn holder_id(&self) -> Option<Id> {
        Some(self.entry(self.holder?)?.id)
    }

    pub fn phase(&self) -> Option<Phase> {
        self.successor.map(|it| it.2)
    }

    pub fn is_leaving(&self) -> bool {
        self.is_detaching || self.is_releasing
    }

    pub fn has_deposed(&self) -> bool {
        self.deposed != [0; HOSTS]
    }
}

impl Handovers {
    pub(super) fn attachment(&self, host: Host, id: Id, from: Option<Id>) -> Attachment {
        let name = self.is_named.then(String::new);
        Attachment { name, from: from.map(id_of), ..Attachment::new(id_of(id), gateway(host)) }
    }

    pub(super) fn expand(&self, record: &Record) -> Attachments {
        let at = |host: Host| {
            let Entry { id, from, has_remote_client, refusals } = record.entry(host)?;
            let refusals = refusals.into();
            Some(Attachment { has_remote_client, refusals, ..self.attachment(host, id, from) })
        };
        let is_offer =
            |&it: &Host| record.holder != Some(it) && record.successor.is_none_or(|at| at.0 != it);
        let deposed = |host: Host| {
            let ids = bits(record.deposed[usize::from(host)]);
            ids.map(move |id| Deposed::local(id_of(id), gateway(host)))
        };
        Attachments {
            holder: record.holder.and_then(at),
            leaving: (record.is_detaching.then_some(Leaving::Detach))
                .or(record.is_releasing.then_some(Leaving::Release)),
            successor: record.successor.and_then(|(host, migrates, phase)| {
                Some(Successor { attachment: at(host)?, migrates, is_qemu: true, phase })
            }),
            offers: (0..HOSTS as Host).filter(is_offer).filter_map(at).collect(),
            deposed: (0..HOSTS as Host).flat_map(deposed).collect(),
            ..Attachments::default()
        }
    }

    /// `None` if `change` is refused.
    pub(super) fn changed(
        &self,
        record: &Record,
        change: impl FnOnce(&Attachments) -> Option<Attachments>,
    ) -> Option<Record> {
        let after = change(&self.expand(record))?;
        let host = |it: &Attachment| it.gateway.0 as Host;
        let mut next = Record {
            holder: after.holder.as_ref().map(host),
            successor: after
                .successor
                .as_ref()
                .map(|it| (host(&it.attachment), it.migrates, it.phase)),
            is_detaching: after.leaving == Some(Leaving::Detach),
            is_releasing: after.leaving == Some(Leaving::Release),
            ..Record::default()
        };
        for (_, it) in after.live() {
            let (id, from) = (it.id.number as Id, it.from.map(|it| it.number as Id));
            let (has_remote_client, refusals) = (it.has_remote_client, it.refusals as u8);
            let entry = Entry { id, from, has_remote_client, refusals };
            let other = next.at[usize::from(host(it))].replace(entry);
            assert!(other.is_none(), "a gateway has two live attachments");
        }
        // Over TCP the list only refuses more, so it is left out.
        if self.front.is_silent() && self.obeys(Rule::ListTheDeposed) {
            after
                .deposed
                .iter()
                .for_each(|it| next.deposed[it.gateway.0 as usize] |= 1 << it.id.number);
        }
        Some(next)
    }

    /// What `volume uri` or `volume attach` makes of the record for a guest on this host, as in the
    /// manager's `decide/attachments/attach.rs`. `None` if it fails, or has to wait.
    pub(super) fn asked_for(
        &self,
        record: &Record,
        (host, id): (Host, Id),
        from: Option<Id>,
    ) -> Option<Record> {
        let new = self.attachment(host, id, from);
        let Some(holder) = record.holder_id() else {
            return self.changed(record, |it| it.attaching(new).filter(|_| from.is_none()));
        };
        if record.is_leaving() || from.is_some_and(|it| it != holder) {
            return None;
        }
        if let Some(known) = record.entry(host).filter(|_| record.holder != Some(host)) {
            let passes = self.is_named || !self.obeys(Rule::FromIsNotHandedOn);
            let is_like = known.from == from || (from.is_none() && passes);
            if is_like && (record.successor.is_none() || from.is_none() || self.is_named) {
                return Some(*record);
            }
        }
        let settled = from.and_then(|from| self.changed(record, |it| it.settling(id_of(from))));
        let now = settled.unwrap_or(*record);
        match now.holder == Some(host) {
            true => now.successor.is_none().then_some(now),
            false => self.changed(&now, |it| it.offering(new)),
        }
    }
}
