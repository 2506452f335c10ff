//! Which place a request names, and which drive a drain or a removal means by `SERVER:SLOT`.
//!
//! Invariant: a slot that has had several drives stands only for one that is being drained. So a removal
//! that was meant for a drive never takes its successor, however often it is repeated. Nor does a drain, until the
//! earlier drives have been removed.

use holdfast_block::DriveId;

use crate::api::{Duty, Error, ErrorKind, Place, PlaceKind};
use crate::fleet::View;
use crate::mirror::{Notices, Scope};

fn drives_of(view: View, place: &Place) -> Vec<DriveId> {
    let slot = place.name.split_once(':').filter(|_| place.kind == PlaceKind::Drive);
    let drives = view.map.drives.iter().filter(|(_, it)| slot == Some((&it.server, &it.slot)));
    drives.map(|(&id, _)| id).collect()
}

pub fn check_drain(view: View, place: &Place) -> Result<(), Error> {
    let drives = drives_of(view, place);
    match drives.iter().filter(|&&it| view.map.duty(it) != Duty::Removed).count() {
        0 | 1 => Ok(()),
        _ => Err(ambiguous(view, place, &drives, "drain")),
    }
}

pub fn find_to_remove(view: View, place: &Place) -> Result<Scope, Error> {
    let drives = drives_of(view, place);
    if drives.len() < 2 {
        return find(view, place);
    }
    let is_drained = |it: &&DriveId| view.map.notices.draining.contains(&Scope::Drive(**it));
    if let [&drive] = Vec::from_iter(drives.iter().filter(is_drained))[..] {
        return Ok(Scope::Drive(drive));
    }
    Err(ambiguous(view, place, &drives, "remove"))
}

fn ambiguous(view: View, place: &Place, drives: &[DriveId], verb: &str) -> Error {
    let describe = |&id: &DriveId| match view.bay(id) {
        _ if view.map.duty(id) == Duty::Removed => format!("{id} has been removed"),
        Some(bay) if bay.drive == Some(id) => format!("{id} is there now"),
        Some(bay) if bay.drive.is_some() => format!("{id} has been taken out"),
        _ => format!("{id} is not heard, and has {} copies", view.map.load(id)),
    };
    ErrorKind::Conflict.because(format!(
        "{} has had several drives, so nothing has changed: {}. Name one with `holdfast {verb} \
         --drive ID`",
        place.name,
        Vec::from_iter(drives.iter().map(describe)).join("; ")
    ))
}

pub fn find(view: View, place: &Place) -> Result<Scope, Error> {
    let name = &place.name;
    let scope = match place.kind {
        PlaceKind::Drive => find_drive(view, name).map(Scope::Drive),
        PlaceKind::Server => Some(Scope::Server(name.clone())),
        PlaceKind::Rack => Some(Scope::Rack(name.clone())),
    };
    // Its drives may all have been taken to another server or rack since the notice was given.
    let Notices { draining, maintenance, .. } = &view.map.notices;
    let is_noted = |scope: &Scope| draining.contains(scope) || maintenance.contains_key(scope);
    scope.filter(|it| is_noted(it) || view.map.drives_in(it).next().is_some()).ok_or_else(|| {
        ErrorKind::NotFound.because(format!("there is no {place}; see `holdfast status --drives`"))
    })
}

/// Of the drives that have been in a slot, the one that is there now, or else the one in use.
fn find_drive(view: View, name: &str) -> Option<DriveId> {
    let slot = name.split_once(':');
    let named = (view.map.drives.iter())
        .filter(|(id, it)| slot == Some((&it.server, &it.slot)) || id.to_string() == name);
    let is_there = |id| view.bay(id).is_some_and(|bay| bay.drive == Some(id));
    named.map(|(&id, _)| id).max_by_key(|&id| (is_there(id), view.map.load(id)))
}
