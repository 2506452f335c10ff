//! Which drive a drain or a removal means by `SERVER:SLOT`.
//!
//! Invariant: a slot that has had several drives stands only for one that is being drained. So a removal
//! that was meant for a drive never takes its successor, however often it is repeated. Nor does a drain, until the
//! earlier drives have been removed.

use holdfast_block::DriveId;

use super::notices;
use crate::api::{Duty, Error, ErrorKind, Place, PlaceKind};
use crate::fleet::View;
use crate::mirror::Scope;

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
        return notices::find(view, place);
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
