//! Reasons to refuse a request, which volumes, snapshots and clones share.
//!
//! Invariant: each error says what the operator can do about it.

use std::fmt::Display;

use holdfast_block::VolumeId;
use holdfast_format::Release;
use holdfast_map::{GatewayId, VolumeSpec};

use super::Step;
use super::lookup;
use crate::LONGEST_NAME;
use crate::api::{Error, ErrorKind};
use crate::mirror::{Mirror, VolumeRecord};

/// Four for each snapshot that a volume may have, since layers that wait to be merged count too.
const MOST_LAYERS: usize = 4000;
/// They are in the volume's record, which is one value in etcd.
const MOST_DEPOSED: usize = 256;

pub fn check_name(name: &str, what: &str) -> Result<(), Error> {
    check_name_within(name, what, LONGEST_NAME)
}

pub fn check_name_within(name: &str, what: &str, longest: usize) -> Result<(), Error> {
    let sound = name.len() <= longest
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c));
    sound.then_some(()).ok_or_else(|| {
        ErrorKind::Invalid.because(format!(
            "{name:?} cannot name a {what}; use up to {longest} letters, digits, `-`, `_` \
             and `.`, beginning with a letter or digit"
        ))
    })
}

pub fn check_serial(serial: &str) -> Result<(), Error> {
    let most = VolumeSpec::SERIAL_BYTES;
    (serial.len() <= most && check_name(serial, "disk").is_ok()).then_some(()).ok_or_else(|| {
        ErrorKind::Invalid.because(format!(
            "{serial:?} cannot be a serial number; use up to {most} letters, digits, `-`, `_` and `.`, \
             beginning with a letter or digit"
        ))
    })
}

pub fn check_detached(map: &Mirror, volume: &VolumeRecord) -> Result<(), Error> {
    volume.attachments.holder.as_ref().map_or(Ok(()), |_| {
        let (name, gateway) = (&volume.spec.name, lookup::gateway_name(map, volume));
        Err(ErrorKind::Conflict
            .because(format!("{name} is attached to gateway {gateway}; detach it first")))
    })
}

pub fn check_room_to_attach(
    map: &Mirror,
    volume: &VolumeRecord,
    gateway: GatewayId,
) -> Result<(), Error> {
    let deposed = &volume.attachments.deposed;
    if deposed.len() >= MOST_DEPOSED {
        return Err(ErrorKind::Conflict.because(format!(
            "{} guests that have lost {} may still be running. Stop them, or run `holdfast volume release {}` if \
             that one has gone",
            deposed.len(),
            volume.spec.name,
            deposed[0].id
        )));
    }
    check_room_at(map, gateway, None)
}

/// Asked before the gateway is given another attachment, or an export of this project's.
pub fn check_room_at(
    map: &Mirror,
    gateway: GatewayId,
    exporter: Option<&str>,
) -> Result<(), Error> {
    map.served.has_room(gateway, exporter).then_some(()).ok_or_else(|| {
        ErrorKind::Conflict.because(
            "that gateway has as many volumes and exports as a manager can list to it; detach some, \
             or use another gateway",
        )
    })
}

pub fn check_room_for_a_layer(volume: &VolumeRecord) -> Result<(), Error> {
    (volume.history.occupied.iter().count() < MOST_LAYERS).then_some(()).ok_or_else(|| {
        ErrorKind::Conflict.because(format!(
            "{} has too many layers waiting to be merged; see `holdfast status`, and try later",
            volume.spec.name
        ))
    })
}

/// Not as "not found", which a caller might take to mean that the volume has been deleted.
pub fn check_was_made(map: &Mirror, id: VolumeId) -> Result<(), Error> {
    let known = deleted_already("a volume", id <= map.last_volume);
    known.map(drop).map_err(|why| ErrorKind::Conflict.because(why.message))
}

/// Answers a delete of something that is not in the map. An old map that the drives have not yet
/// exposed also lacks whatever was made later, and must not report that as deleted.
pub fn deleted_already(name: impl Display, was_ever_made: bool) -> Result<Step<()>, Error> {
    was_ever_made.then_some(Step::Done(())).ok_or_else(|| {
        ErrorKind::Unavailable.because(format!(
            "this map has never had {name} with that id, so either the id is wrong or the map is \
             old; see `holdfast status`"
        ))
    })
}

pub fn check_is_release_4(map: &Mirror, what: &str) -> Result<(), Error> {
    (map.active_release() >= Release::FOUR).then_some(()).ok_or_else(|| {
        ErrorKind::Conflict.because(format!(
            "{what} only once the upgrade to release 4 is finished; see `holdfast upgrade status`"
        ))
    })
}
