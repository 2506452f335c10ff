//! Who may use a volume. The rules are in [`holdfast_map::Attachments`], and docs/design/attachments.md
//! explains them.
//!
//! Invariant: every holder has a higher generation than the last. Only force takes a volume from a gateway
//! that has not said that its writes are durable.

mod attach;
mod describe;
mod end;
pub mod gateways;

use holdfast_block::VolumeId;
use holdfast_map::{AttachmentId, Attachments, GatewayId, LaneId, Move};
use holdfast_wire::catalog::Subject;

pub use self::attach::{attach, invite};
pub use self::describe::{deposed, is_fencing, live, show, visitors};
pub use self::end::{detach, detached, dismiss, release};
use super::{Step, layers};
use crate::api::{Error, ErrorKind};
use crate::mirror::{
    Edit, GatewayRecord, Key, Mirror, Orphans, Record, Saving, VolumeRecord, Work,
};

type Outcome<'a> = Result<Step<&'a VolumeRecord>, Error>;

/// What a lane reported.
#[derive(Clone, Copy)]
pub struct Proposal {
    pub lane: LaneId,
    pub start: u64,
    /// Of the map that its grants came from.
    pub revision: u64,
    /// Of the attachments that it was meant for.
    pub serial: u64,
    pub step: Move,
}

impl Proposal {
    /// Whether it says that a TCP client has gone, and may come from a process that another has followed.
    ///
    /// A dead process's start can be counted after the running one's. The running one then shows that it is the
    /// later by having seen that count: the two have one shared memory, so they never ran at once.
    pub fn may_be_outlived(&self, map: &Mirror) -> bool {
        let LaneId { gateway, index } = self.lane;
        let is_latest = |it: &GatewayRecord| {
            it.is_latest_start(index, self.start)
                || self.revision >= map.modified(Key::Gateway(gateway))
        };
        self.step == Move::RemoteClient(false) && !map.gateways.get(&gateway).is_some_and(is_latest)
    }
}

pub fn parse_id(text: &str) -> Result<AttachmentId, Error> {
    text.parse().map_err(|why| ErrorKind::Invalid.because(format!("{why}")))
}

/// `None` if the move is out of date, or not this gateway's to make.
pub fn apply(map: &Mirror, id: VolumeId, proposal: Proposal) -> Option<Edit> {
    let Proposal { lane, serial, step, .. } = proposal;
    let volume = map.volumes.get(&id).filter(|_| !proposal.may_be_outlived(map))?;
    let before = &volume.attachments;
    if let Move::Open { migrates } = step {
        map.attachments_of(volume).may_open(before.at(lane.gateway)?.1, migrates).ok()?;
    }
    let mut after = with(volume, before.after(lane.gateway, serial, step)?);
    if matches!(step, Move::Yield | Move::Abandon) && before.leaving.is_some() {
        map.note_saved(&mut after, volume.generation);
    }
    if let Move::Admit { .. } = step {
        return note_client(map, after, lane.gateway);
    }
    let edit = layers::save(map, after);
    if step != Move::RemoteClient(false) {
        return Some(edit);
    }
    // A later process may have let the client in again, relying on the record. So this must not wait in an
    // intent, and land after that one's start.
    Some(at_once(map, id, edit)?.and(map.guard(Key::Gateway(lane.gateway)).saved(Saving::Never)))
}

/// `volume` has the client's ticket. A job that would destroy it was begun by someone who had not seen that.
fn note_client(map: &Mirror, mut volume: VolumeRecord, by: GatewayId) -> Option<Edit> {
    if let Some(Work::Delete { .. } | Work::Rollback { .. }) = map.errand_of(&volume) {
        let kept = volume.attachments.after(by, volume.attachments.serial, Move::Keep);
        (volume.attachments, volume.errand) = (kept.unwrap_or(volume.attachments), None);
        return Some(layers::save(map, volume));
    }
    // No request from before a rebuild of the map is heeded after it, so the drives need not have this.
    at_once(map, volume.spec.id, layers::save(map, volume))
}

/// Goes with a gateway's first start after release 1, and lists those of its guests that the record does not
/// account for. No later word counts, since a hypervisor could then hinder any volume's migrations at will.
pub fn depose_old_guests(map: &Mirror, gateway: GatewayId, guests: &Orphans) -> Edit {
    let is_upgrade = map.gateways.get(&gateway).is_some_and(|it| !*it.is_upgraded);
    let is_held = |id: AttachmentId| {
        let own = map.volumes.get(&id.volume).and_then(|it| it.attachments.at(gateway));
        own.is_some_and(|it| it.1.release_1_term.is_some())
    };
    let deposed = Orphans::from_iter(guests.iter().filter(|it| !is_held(it.1.id)).cloned());
    match is_upgrade && !deposed.is_empty() {
        true => map.put(Record::Orphans(&map.orphans.shared() | &deposed)),
        false => Edit::default(),
    }
}

/// The gateway has no guest of this ended attachment.
pub fn forget(map: &Mirror, by: GatewayId, id: AttachmentId) -> Option<Edit> {
    let Some(volume) = map.record_with(id) else {
        return without_orphans(map, |it| (it.gateway, it.id) == (by, id));
    };
    // Until its forced detach has been saved, this is how an evacuation knows that it has not been.
    if map.intents.contains_key(&Subject::Volume(id.volume)) {
        return None;
    }
    let after = with(volume, volume.attachments.forgetting(by, id)?);
    at_once(map, id.volume, layers::save(map, after))
}

/// For a change that a rebuilt map can do without. `None` while it would cancel another.
fn at_once(map: &Mirror, id: VolumeId, edit: Edit) -> Option<Edit> {
    map.lock_on(Subject::Volume(id)).is_none().then(|| edit.saved(Saving::Never))
}

fn without_orphans(map: &Mirror, goes: impl Fn(&holdfast_map::Deposed) -> bool) -> Option<Edit> {
    Some(map.put(map.orphans.without(goes)?))
}

fn with(volume: &VolumeRecord, attachments: Attachments) -> VolumeRecord {
    let is_new =
        attachments.holder_id().is_some_and(|it| Some(it) != volume.attachments.holder_id());
    let generation = volume.generation + u64::from(is_new);
    let mut after = VolumeRecord { generation, attachments, ..volume.clone() };
    after.mark_mixed(volume.is_mixed() || after.is_mixed());
    after
}

/// `None` leaves the volume as it is.
fn change<'a>(
    map: &Mirror,
    volume: &'a VolumeRecord,
    attachments: Option<Attachments>,
) -> Step<&'a VolumeRecord> {
    attachments.map_or(Step::Done(volume), |it| Step::Edit(layers::save(map, with(volume, it))))
}
