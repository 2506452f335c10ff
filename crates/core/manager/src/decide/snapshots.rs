//! The life of a snapshot: create, export, roll back to, delete.
//!
//! Invariant: each is one swap of the volume's record, so a cut leaves it done or not done. Nobody
//! may read a snapshot until every group has sealed it.

use holdfast_block::{LayerId, VolumeId};

use super::lookup::Found;
use super::usage::Contents;
use super::{Step, checks, layers, lookup, projects, tenancy, tokens, volumes};
use crate::api::{
    Error, ErrorKind, ExportInfo, Listing, Owners, SnapshotInfo, SnapshotName, SnapshotState,
};
use crate::fleet::View;
use crate::mirror::{Edit, MIXTURE, Mirror, Record, Snapshot, SnapshotKind, Trashed, VolumeRecord};

/// No caller can give a snapshot this owner.
pub const OWNER: &str = "schedule";
/// A volume and all its pages are deleted in one transaction, which etcd limits to 128 keys.
const MOST_SNAPSHOTS: usize = 1000;
/// Of the layers that a volume reads. Each branch that a rollback left, and a snapshot keeps, adds one.
const MOST_RUNS: usize = 128;
/// Of all of one volume's snapshots together, which may share a page.
const MOST_EXPORTS: usize = 4096;
const MOST_CLONES_NAMED: usize = 100;
/// Each takes ten bytes in every later change of the volume.
const ROLLBACKS_REMEMBERED: usize = 256;

pub fn create<'a>(
    map: &'a Mirror,
    new: &SnapshotName,
    owners: &Owners,
    token: u64,
    unix_time: u64,
) -> Result<Step<Found<'a>>, Error> {
    checks::check_name(&new.name, "snapshot")?;
    check_owners(map, owners, |volume| *volume == new.volume)?;
    if let Ok((volume, snapshot)) = lookup::snapshot(map, new) {
        return (snapshot.token == token)
            .then_some(Step::Done((volume, snapshot)))
            .ok_or_else(|| name_is_taken(new));
    }
    let mut volume = lookup::volume(map, &new.volume)?.clone();
    *take(map, &mut volume, &new.name, token, unix_time)?.owner =
        owners.get(&new.volume).map(|it| it.as_str().into());
    Ok(Step::Edit(projects::save_within_quota(map, volume)?))
}

pub fn check_owners(
    map: &Mirror,
    owners: &Owners,
    is_taken: impl Fn(&String) -> bool,
) -> Result<(), Error> {
    owners.iter().try_for_each(|(volume, owner)| {
        checks::check_name(owner, "snapshot's owner")?;
        if owner == OWNER {
            Err(ErrorKind::Invalid.because(format!("the owner {owner:?} is kept for the managers")))
        } else if !is_taken(volume) {
            let why = format!("{volume:?} is given an owner, but gets no snapshot");
            Err(ErrorKind::Invalid.because(why))
        } else {
            checks::check_is_release_4(map, "a snapshot can have an owner")
        }
    })
}

pub fn name_is_taken(name: &SnapshotName) -> Error {
    ErrorKind::Conflict.because(format!("{name} already exists; choose another name"))
}

pub fn take<'a>(
    map: &Mirror,
    volume: &'a mut VolumeRecord,
    name: &str,
    token: u64,
    unix_time: u64,
) -> Result<&'a mut Snapshot, Error> {
    let layers = add(volume, name, token, unix_time)?.layers.clone();
    layers::start_layer(map, volume, layers);
    Ok(volume.history.snapshots.last_mut().expect("just added"))
}

/// Its caller must have the volume leave its writing layer.
fn add<'a>(
    volume: &'a mut VolumeRecord,
    name: &str,
    token: u64,
    unix_time: u64,
) -> Result<&'a mut Snapshot, Error> {
    if volume.history.snapshots.len() >= MOST_SNAPSHOTS {
        let why = format!(
            "{} has {MOST_SNAPSHOTS} snapshots already, with those in the trash; delete some",
            volume.spec.name
        );
        return Err(ErrorKind::Conflict.because(why));
    }
    checks::check_room_for_a_layer(volume)?;
    let layers = layers::live(volume);
    volume.history.snapshots.push(Snapshot {
        name: name.to_owned(),
        token,
        unix_time,
        size_bytes: volume.spec.size_bytes,
        layers,
        exports: Vec::new(),
        was_cloned: false,
        shared_exports: Default::default(),
        trashed: None.into(),
        kind: Default::default(),
        owner: None.into(),
    });
    Ok(volume.history.snapshots.last_mut().expect("just added"))
}

/// `id` is the snapshot that was meant, once that is known.
pub fn delete(view: View, name: &SnapshotName, id: &mut Option<u64>) -> Result<Step<()>, Error> {
    let map = view.map;
    let found = lookup::snapshot(map, name);
    if let Some(id) = *id
        && !found.as_ref().is_ok_and(|&found| id_of(found) == id)
    {
        return check_gone(map, name, id);
    }
    let (volume, snapshot) = found?;
    *id = Some(id_of((volume, snapshot)));
    if !lookup::is_needed(map, (volume, snapshot)) {
        return Ok(Step::Edit(layers::save(map, without(map, volume.clone(), snapshot))));
    } else if !snapshot.exports.is_empty() {
        return Ok(unexport(map, name, None)?.map(drop));
    }
    let hidden = with(volume, snapshot, |it| put_snapshot(it, view.fleet.unix_time, 0));
    Ok(Step::Edit(layers::save(map, hidden)))
}

/// No clone may need the snapshot.
pub fn without(map: &Mirror, mut volume: VolumeRecord, snapshot: &Snapshot) -> VolumeRecord {
    volume.history.snapshots.retain(|it| it.name != snapshot.name);
    // Later data is about to be merged into its layers, which its former clones could read.
    match snapshot.was_cloned {
        true => volume.history.end_permits_of_this_shape(),
        false => volume.history.shape += 1,
    }
    if layers::read_only_by_the_volume(&volume).any(|layer| snapshot.layers.contains(layer)) {
        layers::absorb_writing_layer(map, &mut volume);
    }
    volume
}

pub fn rollback<'a>(
    view: View<'a>,
    to: &SnapshotName,
    id: Option<u64>,
    token: u64,
    purges: bool,
) -> Result<Step<&'a VolumeRecord>, Error> {
    let volume = lookup::volume(view.map, &to.volume)?;
    let next = rolled_back(view, volume, (to, id), token, purges)?;
    next.map_or(Ok(Step::Done(volume)), |it| save_rollback(view.map, it).map(Step::Edit))
}

/// `None` if an earlier try has done it.
pub fn rolled_back(
    view: View,
    volume: &VolumeRecord,
    (to, id): (&SnapshotName, Option<u64>),
    token: u64,
    purges: bool,
) -> Result<Option<VolumeRecord>, Error> {
    let (map, unix_time) = (view.map, view.fleet.unix_time);
    let token = tokens::rollback_token(token, &to.name, id, purges);
    if token.is_repeat_of(&volume.history.rollbacks)? {
        return Ok(None);
    }
    let (_, snapshot) = lookup::ready_snapshot(map, to)?;
    if id.is_some_and(|id| id != id_of((volume, snapshot))) {
        return Err(ErrorKind::Outdated.because(format!(
            "{to} has another id, so nothing was rolled back. It may have been deleted and taken \
             again meanwhile"
        )));
    }
    tenancy::check_unprotected(volume)?;
    checks::check_detached(map, volume)?;
    checks::check_room_for_a_layer(volume)?;
    let mut volume = volume.clone();
    let keep_seconds = if purges { 0 } else { map.project_of(&volume).trash_seconds };
    if keep_seconds > 0 {
        let mark = if volume.is_unfinished() { MIXTURE } else { "" };
        let name = format!("{mark}before-rollback-{}", volume.spec.layer.0);
        let replaced = add(&mut volume, &name, token.stamp, unix_time).map_err(or_purge)?;
        put_snapshot(replaced, unix_time, keep_seconds);
    }
    let below = snapshot.layers.clone();
    layers::start_layer(map, &mut volume, below);
    if volume.spec.below.run_count() >= MOST_RUNS {
        let rest = match layers::may_have_leftovers(map, &volume) {
            true => "of a volume that has lost data; clone it and flatten the clone instead",
            false => {
                "whose later snapshots all still exist; delete some of those snapshots, or purge them from the trash"
            }
        };
        let why = format!("{to} was taken after {MOST_RUNS} rollbacks {rest}");
        return Err(ErrorKind::Conflict.because(why));
    }
    volume.mark_mixed(false);
    volume.generation += 1;
    volume.history.rollbacks.insert(0, token.stamp);
    volume.history.rollbacks.truncate(ROLLBACKS_REMEMBERED);
    Ok(Some(volume))
}

pub fn save_rollback(map: &Mirror, volume: VolumeRecord) -> Result<Edit, Error> {
    projects::save_within_quota(map, volume).map_err(or_purge)
}

fn or_purge(why: Error) -> Error {
    why.kind.because(format!(
        "{why}. A rollback keeps what it replaces as a snapshot, unless it is given --purge"
    ))
}

/// `made` remembers the export that this call has planned, which it does not take for another's.
pub fn export<'a>(
    map: &'a Mirror,
    name: &SnapshotName,
    gateway: Option<&str>,
    entropy: u64,
    made: &mut Option<u64>,
) -> Result<Step<Found<'a>>, Error> {
    let (volume, snapshot) = lookup::ready_snapshot(map, name)?;
    let gateway = lookup::gateway(map, gateway)?.id();
    if let Some(&(_, id)) = snapshot.exports.iter().find(|it| it.0 == gateway) {
        let is_news = *made != Some(id.0) && !snapshot.shared_exports.contains(&id);
        if !is_news {
            return Ok(Step::Done((volume, snapshot)));
        }
        let shared = with(volume, snapshot, |it| {
            it.shared_exports.retain(|&id| it.exports.iter().any(|it| it.1 == id));
            it.shared_exports.push(id);
        });
        // No new export shows that the snapshot is wanted, so this must stop earlier deletes.
        let bar =
            super::bars::Bar::Snapshot(volume.snapshot_number(snapshot)).raise(map, map.revision);
        return Ok(Step::Edit(bar.into_iter().fold(layers::save(map, shared), Edit::and)));
    }
    if volume.history.exports().count() >= MOST_EXPORTS {
        return Err(ErrorKind::Conflict.because(format!(
            "{}'s snapshots have {MOST_EXPORTS} exports already; end some with `holdfast volume detach`",
            name.volume
        )));
    }
    checks::check_room_at(map, gateway, Some(&volume.tenancy.project))?;
    let id = volumes::id_after(map.last_volume, entropy)?;
    *made = Some(id.0);
    let exporting = with(volume, snapshot, |it| it.exports.push((gateway, id)));
    Ok(Step::Edit(map.put(Record::LastVolume(id)).and(layers::save(map, exporting))))
}

/// Ends every export of the snapshot, or `only` that one.
pub fn unexport<'a>(
    map: &'a Mirror,
    name: &SnapshotName,
    only: Option<VolumeId>,
) -> Result<Step<Found<'a>>, Error> {
    let (volume, snapshot) = lookup::snapshot(map, name)?;
    let stays = |&(_, id): &(_, VolumeId)| only.is_some_and(|only| only != id);
    if snapshot.exports.iter().all(stays) {
        return Ok(Step::Done((volume, snapshot)));
    }
    let mut volume = with(volume, snapshot, |it| it.exports.retain(stays));
    // An export's permit holds only in one shape.
    volume.history.shape += 1;
    Ok(Step::Edit(layers::save(map, volume)))
}

/// The volume, with a change made to one of its snapshots.
pub fn with(
    volume: &VolumeRecord,
    snapshot: &Snapshot,
    change: impl FnMut(&mut Snapshot),
) -> VolumeRecord {
    let mut volume = volume.clone();
    volume.history.snapshots.iter_mut().filter(|it| it.name == snapshot.name).for_each(change);
    volume
}

pub fn list(view: View, volume: &VolumeRecord) -> impl Iterator<Item = SnapshotInfo> {
    let contents = volume.history.live_snapshots().next().and_then(|_| Contents::of(view, volume));
    volume
        .history
        .live_snapshots()
        .map(move |snapshot| describe_with(view, (volume, snapshot), contents.as_ref()))
}

pub fn list_all(view: View, listing: &Listing) -> Result<Vec<SnapshotInfo>, Error> {
    let mut page = Vec::new();
    for volume in tenancy::chosen(view, listing)? {
        page.extend(list(view, volume));
        if page.len() >= tenancy::page_items(listing) {
            break;
        }
    }
    Ok(page)
}

pub fn describe(view: View, found: Found) -> SnapshotInfo {
    describe_with(view, found, Contents::of(view, found.0).as_ref())
}

fn describe_with(
    view: View,
    (volume, snapshot): Found,
    contents: Option<&Contents>,
) -> SnapshotInfo {
    let export = |&(gateway, id): &(_, VolumeId)| {
        let gateway = view.map.gateways.get(&gateway)?;
        let report = view.lane(gateway.lane_of(id)).and_then(|lane| lane.get(&id));
        let attachment = holdfast_map::AttachmentId::of_export(id, volume.spec.id, snapshot.top());
        Some(ExportInfo {
            id,
            gateway: gateway.info.name.clone(),
            uri: gateway.info.uri(&volume.export_name(snapshot), attachment),
            vhost_user_socket: gateway.info.vhost_user_socket(
                &volume.export_name(snapshot),
                attachment,
                false,
            ),
            shared: snapshot.shared_exports.contains(&id),
            serving: report
                .is_some_and(|it| it.state == holdfast_wire::control::VolumeState::Serving),
            clients: report.map_or(0, |it| it.clients),
            remote_clients: report.map_or(0, |it| it.remote_clients),
        })
    };
    let readers = || lookup::clones_of(view.map, (volume, snapshot));
    let state = match volume.history.is_ready(snapshot) {
        true => SnapshotState::Ready,
        false if volume.history.has_failed(snapshot) => SnapshotState::Failed,
        false => SnapshotState::Pending,
    };
    SnapshotInfo {
        id: id_of((volume, snapshot)),
        volume: volume.spec.name.clone(),
        name: snapshot.name.clone(),
        size_bytes: snapshot.size_bytes,
        used_bytes: contents.map(|it| it.used_by(snapshot)),
        freeable_bytes: contents.map(|it| it.freeable_by(snapshot)),
        unix_time: snapshot.unix_time,
        state,
        instant: if let SnapshotKind::Joint(id) = *snapshot.kind { Some(id) } else { None },
        owner: owner_of(snapshot).map(String::from),
        clones: readers()
            .filter(|it| it.trashed.is_none())
            .take(MOST_CLONES_NAMED)
            .map(|it| it.spec.name.clone())
            .collect(),
        clone_count: readers().count(),
        exports: snapshot.exports.iter().filter_map(export).collect(),
    }
}

/// Volumes and their layers are numbered in rising order, and a snapshot's id is made of both.
fn check_gone(map: &Mirror, name: &SnapshotName, id: u64) -> Result<Step<()>, Error> {
    let (number, top) = ((id >> 32) as u32, LayerId(id as u32));
    let next = map.volumes.range(VolumeId::new(number, 0)..).next();
    match next.filter(|(id, _)| id.number() == number) {
        Some((_, volume)) if volume.history.live_snapshots().any(|it| it.top() == top)
            && !volume.trashed.as_ref().is_some_and(Trashed::is_purged) =>
        {
            Err(ErrorKind::Conflict.because(format!(
                "the snapshot with that id is not named {name} now, so it was not deleted. Its volume may \
                 have been renamed, or be in the trash; see `holdfast snapshot list` and `holdfast trash list`"
            )))
        }
        Some((_, volume)) => checks::deleted_already(name, top < volume.spec.layer),
        None => checks::deleted_already(name, number <= map.last_volume.number()),
    }
}

fn id_of((volume, snapshot): Found) -> u64 {
    volume.snapshot_number(snapshot)
}

/// For its caller to save.
pub fn put_snapshot(snapshot: &mut Snapshot, deleted_at: u64, keep_seconds: u64) {
    let hidden = format!("_trash.{}", snapshot.top().0);
    let name = std::mem::replace(&mut snapshot.name, hidden);
    *snapshot.trashed = Some(Box::new(Trashed::new(name, deleted_at, keep_seconds)));
}

pub fn owner_of(snapshot: &Snapshot) -> Option<&str> {
    if *snapshot.kind == SnapshotKind::Scheduled { Some(OWNER) } else { snapshot.owner.as_deref() }
}

/// Whether the volume's list of tokens is full.
pub fn may_forget_a_rollback(volume: &VolumeRecord) -> bool {
    volume.history.rollbacks.len() >= ROLLBACKS_REMEMBERED
}
