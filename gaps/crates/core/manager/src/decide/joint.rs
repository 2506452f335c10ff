//! Snapshots of several volumes at one instant.
//!
//! Invariant: all are made in one swap. Each becomes ready only on the word of the gateway that held its
//! volume then, that it met the others. So any two that are ready hold the same instant, whatever befalls the rest.

use holdfast_map::Joint;

use super::lookup::Found;
use super::tokens::{self, Token};
use super::{Step, checks, layers, lookup, projects, snapshots};
use crate::api::{Charge, Error, ErrorKind, Owners, SnapshotName};
use crate::mirror::{Edit, Mirror, Snapshot, SnapshotKind, VolumeRecord};

/// The volumes in `with` get snapshots of the same name.
pub fn create<'a>(
    map: &'a Mirror,
    (new, with): (&SnapshotName, &[String]),
    owners: &Owners,
    token: u64,
    unix_time: u64,
) -> Result<Step<Found<'a>>, Error> {
    checks::check_name(&new.name, "snapshot")?;
    snapshots::check_owners(map, owners, |it| *it == new.volume || with.contains(it))?;
    let (given, token) = (token, Token::new(token, &with));
    if let Ok(found) = lookup::snapshot(map, new)
        && token.is_repeat_of(&[found.1.token])?
    {
        // A plain snapshot keeps its bare token.
        if found.1.token != token.stamp {
            return Err(tokens::reused(given));
        }
        return check_whole(map, found, with).map(|()| Step::Done(found));
    }
    let volumes = lookup::together(map, &new.volume, with)?;
    let taken = take(map, &volumes, &new.name, owners, token.stamp, unix_time)?;
    let added = Charge { snapshots: taken.len() as u64, ..Charge::default() };
    let tally = projects::admit(map, &map.project_of(volumes[0]), added)?;
    Ok(Step::Edit(taken.into_iter().map(|it| layers::save(map, it)).fold(tally, Edit::and)))
}

/// The volumes, each with its new snapshot. They must be saved in one swap.
pub fn take(
    map: &Mirror,
    volumes: &[&VolumeRecord],
    name: &str,
    owners: &Owners,
    token: u64,
    unix_time: u64,
) -> Result<Vec<VolumeRecord>, Error> {
    check_can_meet(map, volumes, name)?;
    let all = Vec::from_iter(volumes.iter().map(|it| (it.spec.id, it.spec.layer)));
    let (mut id, count) = (None, volumes.len() as u8);
    let with_snapshot = |&volume: &&VolumeRecord| {
        let mut volume = volume.clone();
        *snapshots::take(map, &mut volume, name, token, unix_time)?.owner =
            owners.get(&volume.spec.name).map(|it| it.as_str().into());
        let last = volume.history.snapshots.len() - 1;
        let id = *id.get_or_insert(volume.snapshot_number(&volume.history.snapshots[last]));
        volume.history.snapshots[last].kind = match volume.is_attached() {
            true => SnapshotKind::Unmet(Joint { id, volumes: count }),
            false => SnapshotKind::Joint(id),
        }
        .into();
        volume.history.last_joint = all.clone().into();
        Ok(volume)
    };
    volumes.iter().map(with_snapshot).collect()
}

/// The instant that it holds, or was to hold.
pub fn instant_of(snapshot: &Snapshot) -> Option<u64> {
    match *snapshot.kind {
        SnapshotKind::Unmet(Joint { id, .. }) | SnapshotKind::Joint(id) => Some(id),
        SnapshotKind::Plain | SnapshotKind::Scheduled => None,
    }
}

fn check_whole(map: &Mirror, (first, snapshot): Found, with: &[String]) -> Result<(), Error> {
    let mut names =
        with.iter().map(|it| SnapshotName { volume: it.clone(), name: snapshot.name.clone() });
    let is_kin = |(volume, it): Found| {
        it.token == snapshot.token && volume.tenancy.project == first.tenancy.project
    };
    names.find(|name| !lookup::snapshot(map, name).is_ok_and(is_kin)).map_or(Ok(()), |name| {
        Err(ErrorKind::Conflict.because(format!(
            "this snapshot has been taken, but is no longer whole: it lacks {name}. Delete the rest, and take another"
        )))
    })
}

fn check_can_meet(map: &Mirror, volumes: &[&VolumeRecord], name: &str) -> Result<(), Error> {
    let gateway = |it| map.lane_of(it).map(|lane| lane.gateway);
    if let Some(apart) = volumes.iter().find(|it| gateway(it) != gateway(volumes[0])) {
        let [one, other] = [volumes[0], apart].map(|it| match it.is_attached() {
            true => format!("{} is on {}", it.spec.name, lookup::gateway_name(map, it)),
            false => format!("{} is detached", it.spec.name),
        });
        return Err(ErrorKind::Conflict.because(format!(
            "{one} and {other}. They share no instant unless one gateway has both, or both are detached. If \
             their guest is migrating, try again afterwards"
        )));
    }
    for volume in volumes {
        let name = SnapshotName { volume: volume.spec.name.clone(), name: name.to_owned() };
        if lookup::snapshot(map, &name).is_ok() {
            return Err(snapshots::name_is_taken(&name));
        } else if volume.history.open_joint().is_some() {
            let why = format!(
                "an earlier snapshot of {} with others is still pending; try again",
                name.volume
            );
            return Err(ErrorKind::Conflict.because(why));
        }
    }
    Ok(())
}
