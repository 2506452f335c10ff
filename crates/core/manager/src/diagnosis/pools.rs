//! Pools that cannot be used, that mix fast and slow drives, or whose room a large volume cannot reach.
//!
//! Invariant: a cluster that has only the default pool is told of no pool.

use std::collections::BTreeSet;

use holdfast_map::{COPIES, PoolId};

use super::{losses, some};
use crate::api::{Duty, PoolInfo, Status};
use crate::decide::pools;
use crate::fleet::View;

pub fn examine(view: View, status: &mut Status) {
    status.pools = pools::describe_all(view);
    for info in status.pools.clone() {
        let pool = PoolId::named(&info.name);
        examine_start(view, &info, status);
        examine_speeds(view, pool, status);
        examine_large_volumes(view.of_pool(pool), &info, status);
    }
    for pool in view.map.pools.with_drives().filter(|&it| view.map.pool(it).is_none()) {
        examine_strays(view.of_pool(pool), pool, status);
    }
}

fn examine_start(
    view: View,
    PoolInfo { name, groups, drives_up, racks, .. }: &PoolInfo,
    status: &mut Status,
) {
    if *groups == 0 && *drives_up > 0 && *racks < COPIES && !view.map.groups.is_empty() {
        status.warn(
            format!("The pool {name} has no groups yet: its drives are up in {racks} of the {COPIES} racks needed."),
            format!("Add drives in more racks, each formatted with `--pool {name}`."),
        );
    }
}

/// Drives whose pool has yet to be created, or has been deleted.
fn examine_strays(view: View, pool: PoolId, status: &mut Status) {
    let (map, name) = (view.map, view.map.pool_name(pool));
    let drives = view.drives().map(|it| it.0).filter(|&it| map.duty(it) != Duty::Removed);
    let copies: usize = drives.clone().map(|it| map.load(it)).sum();
    let up = BTreeSet::from_iter(drives.filter(|&it| view.is_up(it)));
    if map.is_deleted_pool(pool) && copies > 0 {
        status.notes.push(format!(
            "The drives of the deleted pool {name} are being emptied: {copies} copies are left."
        ));
    } else if map.is_deleted_pool(pool) && !up.is_empty() {
        status.notes.push(format!(
            "The pool {name} has been deleted. `holdfast remove` retires {}.",
            losses::name(view, up)
        ));
    } else if !up.is_empty() {
        status.warn(
            format!("There is no pool {name}, so {} cannot be used.", losses::name(view, up)),
            format!(
                "Run `holdfast pool create {name}`. If the name is a mistake, format them again."
            ),
        );
    }
}

fn examine_speeds(view: View, pool: PoolId, status: &mut Status) {
    let Some((mut slow, least)) = view.fleet.limps.slower_kind(pool) else { return };
    slow.retain(|&it| view.map.duty(it) == Duty::InService);
    // Fewer stand out, and are dealt with as limpers.
    if slow.len() >= COPIES {
        status.warn(
            format!(
                "Most writes take over {} ms on {}, and hardly any do on the fastest drives{}. Every volume \
                 that has a group on one of them waits that long.",
                least.as_millis(),
                losses::name(view, BTreeSet::from_iter(slow)),
                view.of_pool(pool).in_pool()
            ),
            "If they are of a slower kind, give them a pool of their own: see docs/guides/pools.md.",
        );
    }
}

/// A volume keeps its groups, so one that has grown a lot can fill their drives while others are empty.
fn examine_large_volumes(view: View, pool: &PoolInfo, status: &mut Status) {
    let (map, mut names) = (view.map, BTreeSet::new());
    if pool.used_bytes > pool.capacity_bytes / 3 * 2 {
        return;
    }
    let bays = view.drives().filter_map(|(id, _)| Some((id, view.bay(id).filter(|it| it.full)?)));
    for (drive, bay) in bays {
        for group in map.groups_on(drive) {
            let blocks =
                |id| view.fleet.ledger.layers_in(group, id).map(|it| it.data_blocks).sum::<u64>();
            let large = map.bodies_in(group).filter(|&id| blocks(id) > bay.capacity_blocks / 3);
            names.extend(large.filter_map(|id| map.volume_with_body(id)).map(|it| it.own_name()));
        }
    }
    if !names.is_empty() {
        status.critical(
            format!(
                "Drives are full while others have room, because {} grew beyond what so few groups can hold.",
                some("volume", &Vec::from_iter(names))
            ),
            "More drives will not help. Run `holdfast volume move` on it, which spreads it over more groups.",
        );
    }
}
