//! A volume's record as release 1 stored it, in etcd and in the drives' catalogs.
//!
//! Invariant: the holder keeps the id that its guests were given, so their names for it hold. Visitors are
//! dropped, and with them any handover that had not been taken.

use holdfast_format::{Release, Replaces, replaces};
use holdfast_map::{Attachment, AttachmentId, Attachments, GatewayId, Leaving, VolumeSpec};
use serde::{Deserialize, Serialize};

use super::{Doubt, History, VolumeRecord};

#[derive(Clone, Serialize, Deserialize)]
pub struct OldVolumeRecord {
    spec: VolumeSpec,
    token: u64,
    generation: u64,
    released: u64,
    attachment: Option<Owner>,
    history: History,
    visits: Visits,
    doubts: Vec<Doubt>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Owner {
    gateway: GatewayId,
    releasing: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Visits {
    serial: u64,
    undated: u64,
    visitors: Vec<Visitor>,
    is_vacant: bool,
    handover: Option<Handover>,
    is_yielded: bool,
    terms: Terms,
    has_remote_clients: bool,
    newest_writer: u64,
    heard: u64,
    is_owner_invited: bool,
    offered_since: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Visitor {
    gateway: GatewayId,
    since: u64,
    offered_since: u64,
    is_invited: bool,
    extensions: u32,
    is_present: bool,
    refused: Option<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Handover {
    to: GatewayId,
    reason: Reason,
    asker: Option<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Reason {
    Arrival,
    Stranger,
    Return,
    Vacancy,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Terms {
    first: u64,
    current: u64,
    previous: Option<u64>,
}

replaces!(VolumeRecord);
impl Replaces for VolumeRecord {
    const SINCE: Release = Release::TWO;
    type Old = OldVolumeRecord;

    fn from_old(old: OldVolumeRecord) -> Self {
        let OldVolumeRecord {
            spec,
            token,
            generation,
            released,
            attachment,
            history,
            visits,
            doubts,
        } = old;
        let id = AttachmentId { volume: spec.id, number: visits.terms.first };
        let attachments = Attachments {
            serial: visits.serial,
            holder: attachment.map(|owner| Attachment {
                has_remote_client: visits.has_remote_clients,
                release_1_term: Some(visits.terms.current),
                ..Attachment::new(id, owner.gateway)
            }),
            is_handed_over: attachment.is_some() && visits.terms.previous.is_some(),
            leaving: attachment.filter(|it| it.releasing).map(|_| Leaving::Detach),
            ..Attachments::default()
        };
        let (tenancy, trashed, errand) = Default::default();
        Self {
            spec,
            token,
            generation,
            released,
            attachments,
            history,
            doubts,
            tenancy,
            trashed,
            errand,
        }
    }

    /// What was dropped is taken to have been as the last attach left it.
    fn to_old(&self) -> Option<OldVolumeRecord> {
        let Self { spec, token, generation, released, attachments, history, doubts, .. } =
            self.clone();
        let Attachments { serial, holder, is_handed_over, leaving, .. } = attachments;
        let first = holder.as_ref().map_or(generation, |it| it.id.number);
        let current = holder.as_ref().map_or(Some(first), |it| it.release_1_term)?;
        let visits = Visits {
            serial,
            terms: Terms { first, current, previous: is_handed_over.then_some(first) },
            has_remote_clients: holder.as_ref().is_some_and(|it| it.has_remote_client),
            offered_since: serial.saturating_sub(u64::from(holder.is_none() || leaving.is_some())),
            ..Visits::default()
        };
        let attachment =
            holder.map(|it| Owner { gateway: it.gateway, releasing: leaving.is_some() });
        Some(OldVolumeRecord {
            spec,
            token,
            generation,
            released,
            attachment,
            history,
            visits,
            doubts,
        })
    }
}
