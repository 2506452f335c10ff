//! Whose trash must make room on a drive, and how much of it.
//!
//! Invariant: only servers are believed, and only about a write with data that would otherwise be refused.
//! Every doubt about what a purge frees is settled by purging less, and looking again.

use std::collections::BTreeSet;

use holdfast_block::{DriveId, GroupId, VolumeId};
use holdfast_map::GroupRecord;

use crate::decide::{trash, usage};
use crate::fleet::View;
use crate::mirror::{Key, Mirror, TrashId, VolumeRecord};

/// What one round of purges may free on a drive before it takes no further entry. A few of the largest writes fit.
const ENOUGH_BYTES: u64 = 8 << 20;

/// Those whose writes wait for the drive.
fn groups_on(map: &Mirror, drive: DriveId) -> impl Iterator<Item = &GroupRecord> {
    map.groups_on(drive).map(|id| &map.groups[&id]).filter(move |it| it.awaits(drive))
}

pub fn projects_held_up_by(view: View<'_>, drive: DriveId) -> BTreeSet<&str> {
    let map = view.map;
    if !view.bay(drive).is_some_and(|it| it.shortage.is_out_of_room) {
        return BTreeSet::new();
    }
    let writes = groups_on(map, drive).filter_map(|group| {
        let held_up = &view.bay(group.primary)?.shortage.held_up;
        Some(held_up.range((group.id, VolumeId(0))..=(group.id, VolumeId::MAX)))
    });
    let volumes = writes.flatten().filter_map(|(_, id)| map.volumes.get(id));
    volumes.map(|it| it.tenancy.project.as_str()).collect()
}

/// Whether the drive has yet to free enough of what has been purged already.
pub fn is_room_coming(view: View, project: &str, drive: DriveId) -> bool {
    let map = view.map;
    let is_here = |id: &GroupId| map.groups.get(id).is_some_and(|it| it.awaits(drive));
    let mut merges = map.volumes_of(project, None).flat_map(|it| &it.history.merging);
    let serving = groups_on(map, drive).filter(|it| view.is_serving(it));
    let purged = serving.flat_map(|it| map.purges_in(it.id));
    let layers = purged.flat_map(|(group, volume)| view.fleet.ledger.layers_in(group, volume));
    usage::bytes(layers.map(|it| it.data_blocks).sum()) >= ENOUGH_BYTES
        || merges.any(|it| it.groups.iter().any(is_here))
}

/// The project's oldest entries of those that may free anything on the drive.
pub fn relief(view: View, project: &str, drive: DriveId) -> Vec<TrashId> {
    let map = view.map;
    let volumes = map.volumes_of(project, None).filter(|it| it.doubts.is_empty());
    let by_age = BTreeSet::from_iter(volumes.flat_map(VolumeRecord::trash_ids).filter_map(|id| {
        let (_, trashed) = map.trashed(id).filter(|it| !it.1.is_purged())?;
        Some((trashed.deleted_at, map.modified(Key::Volume(id.volume)), id))
    }));
    let (mut due, mut freed) = (Vec::new(), 0);
    for (.., id) in by_age {
        let most = most_freed(view, id, drive).unwrap_or(ENOUGH_BYTES);
        // Its change may be another manager's purge.
        if most > 0 && !trash::is_settled(map, &map.volumes[&id.volume]) {
            break;
        }
        due.extend((most > 0).then_some(id));
        freed += most;
        if freed >= ENOUGH_BYTES {
            break;
        }
    }
    due
}

/// All that its volume has on the drive, because a store does not always know which layer has a block.
fn most_freed(view: View, id: TrashId, drive: DriveId) -> Option<u64> {
    let (map, ledger) = (view.map, &view.fleet.ledger);
    // Its parent may be free to go after it.
    let is_in_trash = |(volume, top)| {
        [None, Some(top)].iter().any(|&snapshot| map.trash.contains(&TrashId { volume, snapshot }))
    };
    if id.snapshot.is_none() && map.volumes[&id.volume].history.parent_ids().any(is_in_trash) {
        return None;
    }
    let mut groups = map.volumes[&id.volume].spec.groups.clone();
    groups.retain(|it| map.groups.get(it).is_some_and(|it| it.awaits(drive)));
    if groups.is_empty() || usage::freeable_in_trash(view, id)? == 0 {
        return Some(0);
    }
    let layers = groups.iter().flat_map(|&group| ledger.layers_in(group, id.volume));
    Some(usage::bytes(layers.map(|it| it.data_blocks).sum()))
}
