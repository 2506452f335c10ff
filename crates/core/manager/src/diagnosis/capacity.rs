//! Whether the other racks could take over the copies of any one rack.
//!
//! Invariant: it goes by the room that rebuilds themselves go by. It treats a rack's drives in a pool
//! as one, which is close enough, since a drive holds about a hundred groups.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_map::RackId;
use holdfast_wire::control::Headroom;

use super::some;
use crate::COPIES;
use crate::api::Status;
use crate::decide::placement::FULLEST;
use crate::decide::placement::Placer;
use crate::fleet::View;

/// `view` is of one pool.
pub fn examine(view: View, placer: &Placer, status: &mut Status) {
    let mut rooms = placer.room_by_rack();
    // The placer leaves out drives that are full.
    for (_, drive) in view.drives().filter(|it| view.headroom(it.0) != Headroom::Enough) {
        rooms.entry(&drive.rack).or_default();
    }
    // With only as many racks as copies, a rack is never rebuilt, however empty the others are.
    if rooms.len() <= COPIES {
        return;
    }
    let mut blocks_by_racks = BTreeMap::<Vec<RackId>, f64>::new();
    for group in view.groups() {
        let counted = group.members.iter().filter(|member| member.counted_since.is_some());
        let mut racks: Vec<_> = counted.map(|member| member.rack).collect();
        racks.sort_unstable();
        *blocks_by_racks.entry(racks).or_default() += placer.size(group.id);
    }
    let by_id: Vec<_> = rooms.iter().map(|(name, &room)| (RackId::named(name), room)).collect();
    let too_large =
        |name: &&&str| !can_absorb(RackId::named(name), &blocks_by_racks, by_id.clone());
    let racks = Vec::from_iter(rooms.keys().filter(too_large).map(|&it| it.to_owned()));
    let all = &mut status.racks_without_spare_room;
    *all = Vec::from_iter(BTreeSet::from_iter(all.iter().chain(&racks).cloned()));
    if !racks.is_empty() {
        status.warn(
            format!(
                "The cluster is too full to make up for the loss of {}{}. Some groups would be left \
                 with two copies.",
                some("rack", &racks), view.in_pool()
            ),
            format!(
                "Add drives, or delete volumes or snapshots. A rebuild fills no drive beyond {}%, \
                 so that guests can go on writing.",
                (FULLEST * 100.0).round()
            ),
        );
    }
}

/// Spreads each of the lost rack's copies over the racks that have no other copy of its group, in
/// proportion to their room.
fn can_absorb(
    lost: RackId,
    blocks_by_racks: &BTreeMap<Vec<RackId>, f64>,
    mut rooms: Vec<(RackId, f64)>,
) -> bool {
    let mut to_rebuild =
        blocks_by_racks.iter().filter(|&(racks, &blocks)| racks.contains(&lost) && blocks > 0.0);
    to_rebuild.all(|(racks, &blocks)| {
        let is_free = |rack: &RackId| !racks.contains(rack);
        let room: f64 = rooms.iter().filter(|it| is_free(&it.0)).map(|it| it.1).sum();
        rooms.iter_mut().filter(|it| is_free(&it.0)).for_each(|it| it.1 *= 1.0 - blocks / room);
        blocks <= room
    })
}
