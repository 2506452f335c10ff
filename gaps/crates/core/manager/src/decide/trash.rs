//! Deleting, undeleting and purging.
//!
//! Invariant: nothing is erased while a clone reads it. Whatever is deleted meanwhile waits in the trash. What
//! cannot wait to be saved gives no group a task, since a rebuilt map could then lack what its groups have obeyed.

use std::ops::Bound;

use holdfast_block::{Layers, VolumeId};
use holdfast_wire::catalog::Subject;

use super::{Step, checks, layers, lookup, names, projects, snapshots, tenancy, usage, volumes};
use crate::api::{Error, ErrorKind, PAGE_ITEMS, Response, TrashInfo, TrashListing, TrashRequest};
use crate::fleet::View;
use crate::mirror::{
    Edit, Key, Mirror, OrphanList, PurgeRecord, Record, Saving, Snapshot, TrashId, Trashed,
    VolumeRecord,
};

/// Those of a project share one value in etcd.
const MOST_ORPHANS: usize = 4096;

pub fn decide(view: View, request: &TrashRequest) -> Result<Step<Response>, Error> {
    Ok(match request {
        TrashRequest::List(listing) => Step::Done(Response::Trash(list(view, listing)?)),
        TrashRequest::Undelete { id, name } => undelete(view.map, parse_id(id)?, name.as_deref())?
            .map(|volume| Response::Volume(volumes::describe(view, volume))),
        TrashRequest::Purge { id } => {
            purge_on_request(view.map, parse_id(id)?)?.map(|()| Response::Done {})
        }
    })
}

fn parse_id(text: &str) -> Result<TrashId, Error> {
    text.parse().map_err(|()| {
        ErrorKind::Invalid
            .because(format!("{text:?} is not an id as `holdfast trash list` shows them"))
    })
}

pub fn no_such(id: impl std::fmt::Display) -> Error {
    ErrorKind::NotFound
        .because(format!("{id} has been purged, or has never been; see `holdfast trash list`"))
}

/// `id` is the volume that was meant, once that is known.
pub fn delete(
    view: View,
    (name, id): (&str, &mut Option<VolumeId>),
    with_snapshots: bool,
    purges: bool,
) -> Result<Step<()>, Error> {
    let map = view.map;
    let volume = match *id {
        None => lookup::volume(map, name)?,
        Some(id) => match map.volumes.get(&id) {
            Some(volume) if volume.own_name() == name => volume,
            Some(_) => return Err(names::no_such_pair(name, id)),
            None => return checks::deleted_already(name, id <= map.last_volume),
        },
    };
    let whole = TrashId { volume: volume.spec.id, snapshot: None };
    if volume.trashed.is_some() {
        return Ok(purge(map, whole).filter(|_| purges).map_or(Step::Done(()), Step::Edit));
    }
    let edit = put(view, volume, with_snapshots, purges)?;
    *id = Some(volume.spec.id);
    Ok(Step::Edit(edit))
}

/// The next step in deleting a volume that is not in the trash.
pub fn put(
    view: View,
    volume: &VolumeRecord,
    with_snapshots: bool,
    purges: bool,
) -> Result<Edit, Error> {
    let (map, name) = (view.map, &volume.spec.name);
    check_may_go(volume, with_snapshots)?;
    checks::check_detached(map, volume)?;
    let keep_seconds = if purges || names::is_of_an_import(name) {
        0
    } else {
        map.project_of(volume).trash_seconds
    };
    if keep_seconds == 0 && !lookup::has_clones(map, volume) {
        return Ok(erase(map, volume).and(keep_deposed(map, volume)?));
    }
    if let Some(edit) = end_exports(map, volume) {
        return Ok(edit);
    }
    let mut next = volume.clone();
    let name = std::mem::replace(&mut next.spec.name, format!("_trash.{}", volume.spec.id));
    next.trashed = Some(Trashed::new(name, view.fleet.unix_time, keep_seconds));
    next.attachments.deposed.clear();
    next.strike_lapsed_errand();
    Ok(at_once(map, next).and(keep_deposed(map, volume)?))
}

/// It is a step by itself on the way to the trash, since it must be saved first.
pub fn end_exports(map: &Mirror, volume: &VolumeRecord) -> Option<Edit> {
    volume.history.exports().next()?;
    let mut next = volume.clone();
    next.history.snapshots.iter_mut().for_each(|it| it.exports.clear());
    next.history.shape += 1;
    Some(layers::save(map, next))
}

pub fn check_may_go(volume: &VolumeRecord, with_snapshots: bool) -> Result<(), Error> {
    tenancy::check_unprotected(volume)?;
    if volume.history.live_snapshots().next().is_some() && !with_snapshots {
        return Err(ErrorKind::Conflict.because(format!(
            "{} has snapshots; delete them first, or use --with-snapshots, or in the API \
             ?with_snapshots=true",
            volume.spec.name
        )));
    }
    Ok(())
}

/// Full groups may be unable to serve until a purge has made room.
fn at_once(map: &Mirror, volume: VolumeRecord) -> Edit {
    layers::save_without_tasks(map, volume).saved(Saving::Afterwards)
}

pub fn erase(map: &Mirror, volume: &VolumeRecord) -> Edit {
    let purge = PurgeRecord { birth: Some(volume.birth()).into(), ..PurgeRecord::of(volume) };
    let purge = Record::Purge(volume.spec.id, purge);
    map.delete(Key::Volume(volume.spec.id)).and(map.put(purge)).saved(Saving::Afterwards)
}

/// Their guests could migrate onto a later volume of the same name.
pub fn keep_deposed(map: &Mirror, volume: &VolumeRecord) -> Result<Edit, Error> {
    let (name, deposed) = (&volume.spec.name, &volume.attachments.deposed);
    if deposed.is_empty() {
        return Ok(Edit::default());
    }
    let list = OrphanList::of(&volume.tenancy.project);
    let mut orphans = map.orphans.list(list);
    if orphans.len() >= MOST_ORPHANS {
        return Err(ErrorKind::Conflict.because(format!(
            "a guest that has lost {name} may still be running, as may those of {MOST_ORPHANS} deleted \
             volumes. Stop it, or run `holdfast volume release {}` if it has gone. `holdfast status` has the others",
            deposed[0].id
        )));
    }
    orphans.extend(deposed.iter().map(|&it| (name.clone(), it)));
    Ok(map.put(list.record(orphans)))
}

/// Otherwise an undelete may be waiting to be saved, or lie on drives that a rebuild of the map did not read.
/// None can follow a purge.
pub fn is_settled(map: &Mirror, volume: &VolumeRecord) -> bool {
    let is_purged = volume.trashed.as_ref().is_some_and(Trashed::is_purged);
    map.lock_on(Subject::Volume(volume.spec.id)).is_none()
        && (is_purged || volume.doubts.is_empty())
}

/// A manager has watched it lie in the trash, just as it is now, for so many seconds.
pub fn note_time_kept(map: &Mirror, id: TrashId, seconds: u64) -> Option<Edit> {
    let (volume, _) = map.trashed(id)?;
    let add = |it: &mut Trashed| *it.kept_seconds = it.kept_seconds.saturating_add(seconds);
    let mut next = volume.clone();
    match id.snapshot {
        Some(top) => {
            add(next.history.snapshots.iter_mut().find(|it| it.top() == top)?.trashed.as_mut()?)
        }
        None => add(next.trashed.as_mut()?),
    }
    Some(layers::save(map, next))
}

fn purge_on_request(map: &Mirror, id: TrashId) -> Result<Step<()>, Error> {
    let Some(volume) = map.volumes.get(&id.volume) else {
        return checks::deleted_already("a volume", id.volume <= map.last_volume);
    };
    if map.trashed(id).is_some() {
        return Ok(purge(map, id).map_or(Step::Done(()), Step::Edit));
    }
    match id.snapshot.filter(|&top| volume.history.snapshot_at(top).is_none()) {
        Some(top) => checks::deleted_already("a snapshot", top < volume.spec.layer),
        None => {
            Err(ErrorKind::Conflict
                .because(format!("{id} is not in the trash, so it was not purged")))
        }
    }
}

/// The next step in giving back its space. `None` if clones need all that is left, or it is not in the trash.
pub fn purge(map: &Mirror, id: TrashId) -> Option<Edit> {
    let (volume, trashed) = map.trashed(id)?;
    if let Some(snapshot) = id.snapshot.and_then(|top| volume.history.snapshot_at(top)) {
        if !lookup::is_needed(map, (volume, snapshot)) {
            return Some(layers::save(map, snapshots::without(map, volume.clone(), snapshot)));
        }
        let end = |it: &mut Snapshot| it.trashed.iter_mut().for_each(|it| it.keep_seconds = 0);
        return (!trashed.is_purged())
            .then(|| layers::save(map, snapshots::with(volume, snapshot, end)));
    } else if !lookup::has_clones(map, volume) {
        return Some(erase(map, volume));
    }
    let is_spare = |it: &&Snapshot| !lookup::is_needed(map, (volume, it));
    let spare = Vec::from_iter(volume.history.snapshots.iter().filter(is_spare));
    if trashed.is_purged() && spare.is_empty() && volume.spec.below.is_empty() {
        return None;
    }
    let mut next = VolumeRecord {
        trashed: Some(Trashed { keep_seconds: 0, ..trashed.clone() }),
        ..volume.clone()
    };
    layers::start_layer(map, &mut next, Layers::default());
    Some(layers::save(
        map,
        spare.into_iter().fold(next, |next, it| snapshots::without(map, next, it)),
    ))
}

fn undelete<'a>(
    map: &'a Mirror,
    id: TrashId,
    name: Option<&str>,
) -> Result<Step<&'a VolumeRecord>, Error> {
    let volume = map.volumes.get(&id.volume).ok_or_else(|| no_such(id))?;
    let snapshot = id
        .snapshot
        .map(|top| volume.history.snapshot_at(top).ok_or_else(|| no_such(id)))
        .transpose()?;
    if snapshot.is_some() && volume.trashed.is_some() {
        let why = format!(
            "its volume is in the trash; first run `holdfast volume undelete {}`",
            id.volume
        );
        return Err(ErrorKind::Conflict.because(why));
    }
    let Some((_, trashed)) = map.trashed(id) else {
        let now = snapshot.map_or(&volume.spec.name, |it| &it.name);
        let why =
            ErrorKind::Conflict.because(format!("{id} is not in the trash, and is named {now}"));
        return name.is_none_or(|name| name == now).then_some(Step::Done(volume)).ok_or(why);
    };
    if trashed.is_purged() {
        return Err(no_such(id));
    }
    let name = name.unwrap_or(&trashed.name);
    checks::check_name(name, if snapshot.is_some() { "snapshot" } else { "volume" })?;
    let is_taken = match snapshot {
        Some(_) => volume.history.snapshots.iter().any(|it| it.name == name),
        None => map.volume_named(name).is_some(),
    };
    if is_taken {
        let why = format!("the name {name:?} has been taken; give another with --name");
        return Err(ErrorKind::Conflict.because(why));
    } else if let Some(snapshot) = snapshot {
        let back = snapshots::with(volume, snapshot, |it| {
            (it.name, *it.trashed) = (name.to_owned(), None)
        });
        return Ok(Step::Edit(layers::save(map, back)));
    }
    Ok(Step::Edit(names::give(map, volume.clone(), name)))
}

fn list(view: View, listing: &TrashListing) -> Result<Vec<TrashInfo>, Error> {
    let map = view.map;
    if let Some(name) = listing.project.as_ref().filter(|it| map.charged_to(it).volumes == 0) {
        projects::find(map, name)?;
    }
    let after = listing.after.as_deref().map(parse_id).transpose()?;
    let ids = map.trash.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
    let is_in_project = |id: &&TrashId| {
        listing.project.as_ref().is_none_or(|it| *it == map.volumes[&id.volume].tenancy.project)
    };
    let all = ids.filter(is_in_project).filter_map(|&id| describe(view, id));
    let named = all
        .filter(|it| listing.name.as_ref().is_none_or(|name| [&it.name, &it.id].contains(&name)));
    Ok(named.take(PAGE_ITEMS).collect())
}

fn describe(view: View, id: TrashId) -> Option<TrashInfo> {
    let (volume, trashed) = view.map.trashed(id)?;
    let snapshot = id.snapshot.and_then(|top| volume.history.snapshot_at(top));
    let snapshots = snapshot.map_or(&volume.history.snapshots[..], std::slice::from_ref);
    let name = volume.own_name();
    Some(TrashInfo {
        id: id.to_string(),
        name: snapshot.map_or(name.to_owned(), |it| format!("{name}@{}", it.own_name())),
        project: volume.tenancy.project.clone(),
        size_bytes: snapshot.map_or(volume.spec.size_bytes, |it| it.size_bytes),
        freeable_bytes: usage::freeable_in_trash(view, id),
        deleted_at: trashed.deleted_at,
        kept_until: (!trashed.is_purged())
            .then(|| trashed.deleted_at.saturating_add(trashed.keep_seconds)),
        clone_count: snapshots
            .iter()
            .map(|it| lookup::clones_of(view.map, (volume, it)).count())
            .sum(),
    })
}
