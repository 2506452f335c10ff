//! Finds the volume, snapshot or gateway that a request names.
//!
//! Invariant: when there is none, the error says how to list those that there are.

use holdfast_map::{GatewayId, Source};

use crate::api::{Error, ErrorKind, SnapshotName};
use crate::mirror::{GatewayRecord, Mirror, Snapshot, VolumeRecord};

/// One transaction has room for only so many.
pub const MOST_VOLUMES: usize = 16;

pub type Found<'a> = (&'a VolumeRecord, &'a Snapshot);

pub fn volume<'a>(map: &'a Mirror, name: &str) -> Result<&'a VolumeRecord, Error> {
    map.volume_named(name).ok_or_else(|| no_such_volume(name))
}

pub fn no_such_volume(name: &str) -> Error {
    ErrorKind::NotFound
        .because(format!("there is no volume named {name:?}; see `holdfast volume list`"))
}

pub fn snapshot<'a>(map: &'a Mirror, wanted: &SnapshotName) -> Result<Found<'a>, Error> {
    let volume = volume(map, &wanted.volume)?;
    let snapshot = volume.history.live_snapshots().find(|it| it.name == wanted.name);
    snapshot.map(|snapshot| (volume, snapshot)).ok_or_else(|| {
        ErrorKind::NotFound.because(format!(
            "there is no snapshot {wanted}; see `holdfast snapshot list {}`",
            wanted.volume
        ))
    })
}

pub fn ready_snapshot<'a>(map: &'a Mirror, wanted: &SnapshotName) -> Result<Found<'a>, Error> {
    let (volume, snapshot) = snapshot(map, wanted)?;
    if volume.history.has_failed(snapshot) {
        let why = format!(
            "{wanted} missed the instant of the snapshots that were taken with it; delete it"
        );
        return Err(ErrorKind::Conflict.because(why));
    }
    volume.history.is_ready(snapshot).then_some((volume, snapshot)).ok_or_else(|| {
        ErrorKind::Conflict.because(format!(
            "{wanted} is still waiting for the volume's gateway or one of its groups; see \
             `holdfast status`, and try again when `holdfast snapshot list` shows it ready"
        ))
    })
}

pub fn snapshot_at<'a>(map: &'a Mirror, source: &Source) -> Option<Found<'a>> {
    let volume = map.volumes.get(&source.volume)?;
    Some((volume, volume.history.snapshot_at(source.layers.highest()?)?))
}

/// The clones that read the snapshot.
pub fn clones_of<'a>(
    map: &'a Mirror,
    (volume, snapshot): Found,
) -> impl Iterator<Item = &'a VolumeRecord> {
    map.readers_of((volume.spec.id, snapshot.top())).filter_map(|id| map.volumes.get(&id))
}

pub fn gateway<'a>(map: &'a Mirror, name: Option<&str>) -> Result<&'a GatewayRecord, Error> {
    let mut present = map.present_gateways();
    let Some(first) = present.next() else {
        return Err(ErrorKind::Unavailable.because("no gateway has started yet; start one"));
    };
    let Some(name) = name else {
        let why = "the cluster has several gateways; name one with --gateway";
        return present.next().map_or(Ok(first), |_| Err(ErrorKind::Invalid.because(why)));
    };
    match map.gateways.get(&GatewayId::named(name)) {
        Some(gateway) if !*gateway.is_removed => Ok(gateway),
        Some(_) => Err(ErrorKind::NotFound
            .because(format!("gateway {name} has been removed; restart it to use it again"))),
        None => Err(ErrorKind::NotFound.because(format!(
            "no gateway named {name:?} has started; see `holdfast gateway list`"
        ))),
    }
}

pub fn gateway_name<'a>(map: &'a Mirror, volume: &VolumeRecord) -> &'a str {
    map.gateway_of(volume).map_or("?", |gateway| &gateway.info.name)
}

pub fn has_clones(map: &Mirror, volume: &VolumeRecord) -> bool {
    volume.history.snapshots.iter().any(|snapshot| is_needed(map, (volume, snapshot)))
}

/// Until its groups have shut it out, a purged clone's old gateway could still read through it, so that counts.
pub fn is_needed(map: &Mirror, (volume, snapshot): Found) -> bool {
    map.readers_of((volume.spec.id, snapshot.top())).next().is_some()
}

/// The first, and those that may be taken with it.
pub fn together<'a>(
    map: &'a Mirror,
    first: &str,
    with: &[String],
) -> Result<Vec<&'a VolumeRecord>, Error> {
    if with.len() >= MOST_VOLUMES {
        return Err(ErrorKind::Invalid
            .because(format!("one snapshot can span at most {MOST_VOLUMES} volumes")));
    }
    let first = volume(map, first)?;
    let (mut volumes, project) = (vec![first], &first.tenancy.project);
    for name in with {
        // A project's credential has been checked only against the first.
        let Some(volume) = volume(map, name).ok().filter(|it| it.tenancy.project == *project)
        else {
            return Err(
                ErrorKind::NotFound.because(format!("project {project} has no volume {name:?}"))
            );
        };
        if volumes.iter().any(|it| it.spec.id == volume.spec.id) {
            return Err(ErrorKind::Invalid.because(format!("{name} is named twice")));
        }
        volumes.push(volume);
    }
    Ok(volumes)
}
