use std::collections::BTreeSet;

use holdfast_block::DriveId;
use holdfast_manager::api::{Place, PlaceKind, Request};
use holdfast_map::Endpoint;
use holdfast_wire::control::{Headroom, ToManager};

use crate::old_maps::set_up;
use crate::server::{Bay, DRIVE_BLOCKS, Server};
use crate::world::{GRACE_S, World, assert_says};

/// One server in each rack, with its drives this full.
fn filled(racks: usize, percent: u64) -> World {
    let mut world = World::healthy(racks, racks, 4);
    let groups = world.groups();
    let size = DRIVE_BLOCKS * racks as u64 * 4 * percent / 100 / (3 * groups.len() as u64);
    world.script.sizes = groups.iter().map(|group| (group.id, size)).collect();
    world.run(2);
    world
}

fn fullest_percent(world: &mut World) -> u64 {
    let drives = world.status(0).drives;
    drives.iter().map(|drive| drive.used_bytes * 100 / drive.capacity_bytes).max().unwrap()
}

#[test]
fn a_rebuild_that_does_not_fit_is_foretold_and_stops_short() {
    let mut world = filled(4, 75);
    let status = world.status(0);
    assert!(status.healthy && status.racks_without_spare_room.len() == 4, "{status:#?}");
    assert_says(&status, "too full to make up for the loss of racks");

    world.servers[3].up = false;
    world.run(GRACE_S + 20);
    assert!((80..=90).contains(&fullest_percent(&mut world)));
    let status = world.status(0);
    assert_says(&status, "cannot be rebuilt");
    assert!(status.groups.degraded > 0 && status.groups.short_of_room == status.groups.degraded);
}

#[test]
fn a_rebuild_that_fits_is_not_warned_of() {
    let mut world = filled(5, 60);
    assert_eq!(world.status(0).problems, []);
    world.servers[3].up = false;
    world.run(5);
    assert_eq!(world.status(0).groups.short_of_room, 0);
    world.run_until_healthy(GRACE_S + 20);
}

#[test]
fn an_unfinished_copy_gives_way_to_guests() {
    let mut world = filled(4, 10);
    world.script.slow_catch_up = true;
    world.servers[3].up = false;
    world.run(GRACE_S + 5);
    let mut members_at = |headroom| {
        let bays = world.servers.iter_mut().flat_map(|server| &mut server.bays);
        bays.for_each(|bay| bay.headroom = headroom);
        world.run(5);
        world.most_members()
    };
    assert_eq!(members_at(Headroom::Low), 4);
    assert_eq!(members_at(Headroom::Critical), 3);
    assert_eq!(members_at(Headroom::Enough), 4);
}

/// Without it, writes would wait for one drive alone, and servers refuse such a route.
#[test]
fn a_lone_survivor_keeps_its_witness_however_full_that_is() {
    let mut world = filled(4, 10);
    (world.script.slow_catch_up, world.script.survivors_go_on) = (true, true);
    world.introduce_managers();
    world.servers[2].up = false;
    world.servers[3].up = false;
    world.run(GRACE_S);
    let alone = |world: &World| -> Vec<_> {
        let groups = world.groups().into_iter().filter(|group| group.counted().count() == 1);
        groups.map(|group| (group.id, group.witnesses)).collect()
    };
    let before = alone(&world);
    assert!(!before.is_empty());
    assert!(world.groups().iter().all(|it| !it.unannounced), "the survivors do not serve");

    let bays = world.servers.iter_mut().flat_map(|server| &mut server.bays);
    bays.for_each(|bay| bay.headroom = Headroom::Critical);
    world.run(5);
    assert_eq!(alone(&world), before);
}

#[test]
fn a_copy_that_returns_to_a_full_drive_is_rebuilt_elsewhere() {
    let mut world = filled(4, 10);
    world.script.slow_catch_up = true;
    world.servers[3].up = false;
    world.run(3);
    world.servers[3].up = true;
    world.run(5);
    assert_eq!(world.most_members(), 3);
    world.servers[3].bays.iter_mut().for_each(|bay| bay.headroom = Headroom::Low);
    world.run(5);
    let short = world.groups().into_iter().filter(|group| group.counted().count() < 3);
    assert!(short.map(|group| group.members.len()).all(|members| members == 4));
    assert_eq!(world.most_members(), 4);
}

#[test]
fn a_standby_that_has_no_room_to_witness_is_replaced_by_one_that_has_a_little() {
    let mut world = filled(4, 88);
    let full: Vec<_> = world.servers[3].bays.iter().map(|bay| bay.drive).collect();
    world.servers[3].bays.iter_mut().for_each(|bay| bay.headroom = Headroom::Critical);
    world.run(20);
    for group in world.groups() {
        assert_eq!(group.standbys.len(), 2);
        assert!(group.standbys.iter().all(|drive| !full.contains(drive)));
    }
}

/// A move puts its source last among the members, where a new copy would stand.
#[test]
fn a_copy_that_was_whole_is_never_given_up_as_unfinished() {
    let mut world = filled(5, 10);
    world.script.slow_catch_up = true;
    let place = Place { kind: PlaceKind::Server, name: "server0".into() };
    world.call(0, Request::Drain { place }).unwrap();
    world.run(10);
    let group = world.groups().into_iter().find(|group| group.moving.is_some()).unwrap();
    let from = group.moving.unwrap().from;

    // Its absence ends the move, and it returns to a drive that is full.
    world.servers[0].up = false;
    world.servers[0].bays.iter_mut().for_each(|bay| bay.headroom = Headroom::Critical);
    world.run(15);
    world.servers[0].up = true;
    world.run(10);
    let now = world.groups().remove(group.id.0 as usize);
    assert!(now.moving.is_none() && now.counted().count() == 2, "{now:?}");
    assert!(now.member(from).is_some(), "{now:?}");

    world.script.slow_catch_up = false;
    world.run_until_healthy(60);
}

/// The drives of the first server are swapped for ones of `blocks`.
fn with_replacements(percent: u64, blocks: u64) -> World {
    let mut world = filled(4, percent);
    world.script.slow_catch_up = true;
    for (number, bay) in (90..).zip(&mut world.servers[0].bays) {
        *bay = Bay { blocks, ..Bay::blank(DriveId(number)) };
    }
    world.run(10);
    assert_eq!(world.most_members(), 4);
    world
}

fn copies_on_replacements(world: &World) -> usize {
    world.servers[0].bays.iter().map(|bay| world.load(bay.drive)).sum()
}

#[test]
fn a_replacement_drive_is_given_no_copy_that_fits_only_elsewhere() {
    assert_eq!(copies_on_replacements(&with_replacements(10, DRIVE_BLOCKS / 1000)), 0);
}

#[test]
fn a_replacement_drive_that_fills_up_gives_way_if_there_is_room_elsewhere() {
    for (percent, gives_way) in [(10, true), (88, false)] {
        let mut world = with_replacements(percent, DRIVE_BLOCKS);
        let copies = copies_on_replacements(&world);
        assert!(copies > 0);
        world.servers[0].bays.iter_mut().for_each(|bay| bay.headroom = Headroom::Critical);
        world.run(10);
        assert_eq!(copies_on_replacements(&world), if gives_way { 0 } else { copies });
    }
}

/// A drive's data alone would leave room for every copy, but their indexes take a third as much again.
#[test]
fn a_sparse_copy_is_begun_only_where_it_fits() {
    let mut world = filled(4, 80);
    (world.script.index_percent, world.script.slow_catch_up) = (25, true);
    world.run(2);
    world.servers[3].up = false;
    world.run(GRACE_S - 5);
    let members = |world: &World| -> BTreeSet<_> {
        let groups = world.groups().into_iter();
        groups
            .flat_map(|group| group.members.into_iter().map(move |it| (group.id, it.drive)))
            .collect()
    };
    let old = members(&world);
    let mut before = old.clone();
    for _ in 0..40 {
        world.run(3);
        let now = members(&world);
        assert!(now.is_superset(&before), "a copy was begun where it did not fit, and given up");
        for bay in world.servers.iter_mut().flat_map(|server| &mut server.bays) {
            let copies = now.iter().filter(|(_, drive)| *drive == bay.drive);
            let taken: u64 = copies.map(|&(group, _)| world.script.size(group)).sum();
            bay.headroom = if taken > bay.blocks { Headroom::Critical } else { Headroom::Enough };
        }
        before = now;
    }
    assert!(before.len() > old.len(), "those that fit are rebuilt");
}

/// A rack is lost. As its grace ends, two servers of another report at once, each to one of `managers`.
fn fullest_after_reports_to(managers: [usize; 2]) -> u64 {
    let mut world = World::healthy(4, 8, 2);
    let groups = world.groups();
    let size = DRIVE_BLOCKS * 16 * 75 / 100 / (3 * groups.len() as u64);
    world.script.sizes = groups.iter().map(|group| (group.id, size)).collect();
    world.script.slow_catch_up = true;
    world.run(2);
    set_up(&mut world, |server| server % 4 != 3);
    world.run(GRACE_S - 1);
    world.script.nobody_reports = true;
    world.run(2);
    assert_eq!(world.most_members(), 3);

    let working = world.servers.iter().flat_map(Server::working).collect();
    for (manager, server) in managers.into_iter().zip([0, 4]) {
        let report = world.servers[server].report(&working, &world.script);
        world.tell(manager, Endpoint::Shard(world.servers[server].id), ToManager::Report(report));
    }
    world.tick();
    world.script.nobody_reports = false;
    world.run(10);
    fullest_percent(&mut world)
}

#[test]
fn two_managers_do_not_give_the_same_room_to_different_rebuilds() {
    assert!(fullest_after_reports_to([0, 0]) <= 90);
    let fullest = fullest_after_reports_to([0, 1]);
    assert!(fullest <= 90, "rebuilds are given the same room: a drive is {fullest}% full");
}

/// The manager misses two seconds of one server's reports as the rebuilds begin. So a copy is counted
/// although its drive's last report does not show it yet.
#[test]
fn a_copy_that_is_made_between_two_reports_keeps_its_room() {
    let [unfinished, finished] = [true, false].map(|slow_catch_up| {
        let mut world = filled(4, 75);
        world.managers.truncate(1);
        (world.script.slow_catch_up, world.servers[3].up) = (slow_catch_up, false);
        world.run(GRACE_S - 1);
        world.managers[0].deaf_to = [0].into();
        world.run(2);
        world.managers[0].deaf_to.clear();
        world.run(20);
        fullest_percent(&mut world)
    });
    assert!(unfinished <= 90);
    assert!(
        finished <= 90,
        "a finished copy's room is given out again: a drive is {finished}% full"
    );
}

/// Rebuilds share a swap. This group's record changes between every plan and its transaction.
#[test]
fn a_group_that_keeps_changing_holds_up_no_other_rebuild() {
    let mut world = filled(4, 10);
    world.managers.truncate(1);
    (world.script.slow_catch_up, world.servers[3].up) = (true, false);
    world.run(GRACE_S - 2);
    let short: Vec<_> = world.groups().into_iter().filter(|it| it.counted().count() < 3).collect();
    let mut restless = short[0].clone();
    for _ in 0..500 {
        restless.config += 1;
        world.put_group(&restless);
        world.tick();
    }
    let groups = world.groups();
    let waiting = short[1..].iter().filter(|it| groups[it.id.0 as usize].members.len() < 4);
    assert_eq!(waiting.count(), 0);
}
