//! Which volumes, snapshots and clones depend on which groups.
//!
//! Invariant: whatever can read a block from a group is named, whether it reads its own block or a
//! parent's. Managers do not know which blocks a guest has written since, so they may name more.

use std::collections::BTreeSet;

use holdfast_block::{GroupId, VolumeId};

use super::{Step, layers, lookup};
use crate::api::{Affected, Error};
use crate::mirror::{Mirror, VolumeRecord, stripes_of};

/// All that stalls with these groups, and would lose data with them.
pub fn by_groups(map: &Mirror, groups: &BTreeSet<GroupId>) -> Affected {
    named(map, |volume| stripes(map, volume).any(|(_, group)| groups.contains(&group)))
}

/// All that has lost data to an accepted loss, unless an operator has since dismissed that.
pub fn by_accepted_losses(map: &Mirror) -> Affected {
    if map.groups.values().all(|group| group.lost.is_none()) {
        return Affected::default();
    }
    named(map, |volume| !losses(map, volume).is_subset(&volume.history.dismissed_losses))
}

/// The groups whose loss the volume has suffered, each with the config of its latest loss.
pub fn losses(map: &Mirror, volume: &VolumeRecord) -> BTreeSet<(GroupId, u32)> {
    let suffered = stripes(map, volume).filter_map(|(owner, id)| {
        let group = map.groups.get(&id)?;
        group.loss_of(owner).map(|_| (id, group.history_from))
    });
    let parents = volume.history.parents.iter().filter_map(|it| map.volumes.get(&it.volume));
    let copied = parents.chain([volume]).flat_map(|it| &it.history.copied_losses);
    suffered.chain(copied.copied()).collect()
}

/// Stops naming the volume and its snapshots for the losses so far. It changes no read.
pub fn dismiss<'a>(map: &'a Mirror, name: &str) -> Result<Step<&'a VolumeRecord>, Error> {
    let volume = lookup::volume(map, name)?;
    let mut next = volume.clone();
    next.history.dismissed_losses = losses(map, volume);
    Ok(layers::change(map, volume, next))
}

/// Each group that the volume reads from, with the body whose blocks it reads there.
pub fn stripes(
    map: &Mirror,
    volume: &VolumeRecord,
) -> impl Iterator<Item = (VolumeId, GroupId)> + use<> {
    let parents = map.parents_of(volume);
    let bodies = parents.iter().map(|it| (it.volume, &it.groups[..])).chain(volume.spec.homes());
    Vec::from_iter(stripes_of(bodies).map(|(group, body)| (body, group))).into_iter()
}

fn named(map: &Mirror, is_affected: impl Fn(&VolumeRecord) -> bool) -> Affected {
    let mut affected = Affected::default();
    for volume in map.volumes_by_name().filter(|volume| is_affected(volume)) {
        let (name, snapshots) = (&volume.spec.name, volume.history.live_snapshots());
        affected.volumes.push(name.clone());
        affected.snapshots.extend(snapshots.map(|snapshot| format!("{name}@{}", snapshot.name)));
    }
    for &id in &map.trash {
        if let Some((volume, trashed)) = map.trashed(id)
            && !trashed.is_purged()
            && is_affected(volume)
        {
            let owner = id.snapshot.map(|_| format!("{}@", volume.own_name()));
            affected.trash.push(owner.unwrap_or_default() + &trashed.name);
        }
    }
    affected
}
