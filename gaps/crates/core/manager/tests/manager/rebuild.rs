use std::time::Duration;

use holdfast_block::DriveId;
use holdfast_manager::Config;
use holdfast_manager::api::{Place, PlaceKind, Request};
use holdfast_map::RackId;
use holdfast_wire::control::{CopyState, DriveState};

use crate::server::Bay;
use crate::world::{GRACE_S, ManagerNode, World, assert_says};

fn members(world: &World) -> Vec<Vec<DriveId>> {
    world.groups().iter().map(|group| group.members.iter().map(|m| m.drive).collect()).collect()
}

#[test]
fn a_server_is_rebuilt_only_after_the_grace_period() {
    let mut world = World::healthy(4, 8, 2);
    let drives: Vec<_> = world.servers[0].working().collect();
    let before = members(&world);
    world.servers[0].up = false;
    world.run(GRACE_S - 5);
    assert_eq!(members(&world), before);
    assert_says(&world.status(0), "server0:slot0");
    world.run_until_healthy(20);
    assert!(drives.iter().all(|&drive| world.load(drive) == 0));
    assert!(world.groups().iter().all(|group| world.racks_of(group) == 3));
}

#[test]
fn a_failed_drive_is_rebuilt_at_once() {
    let mut world = World::healthy(3, 3, 2);
    world.servers[1].bays[0].state = DriveState::Failed("replace it".into());
    world.run_until_healthy(10);
    assert_eq!(world.load(world.servers[1].bays[1].drive), 12);
    assert_says(&world.status(0), "server1:slot0 has failed");
}

/// After a power cut it may only be late. Taking it for destroyed would also let it pass the gate.
#[test]
fn a_drive_that_cannot_be_opened_is_waited_for_like_one_that_is_dark() {
    let mut world = World::healthy(3, 3, 2);
    let drive = world.servers[1].bays[0].drive;
    let load = world.load(drive);
    world.servers[1].bays[0].state = DriveState::Unopened("it does not exist".into());
    world.run(GRACE_S - 2);
    assert_eq!((world.load(drive), world.most_members()), (load, 3), "it is written off");
    assert_says(&world.status(0), "server1:slot0 cannot be opened");
    world.run_until_healthy(30);
    assert_eq!(world.load(drive), 0);
}

#[test]
fn a_server_that_can_open_no_drive_is_not_called_dark() {
    let mut world = World::healthy(3, 3, 1);
    world.servers[1].bays[0].state = DriveState::Unopened("it does not exist".into());
    world.run(GRACE_S - 2);
    let status = world.status(0);
    assert_says(&status, "server1:slot0 cannot be opened");
    assert!(!format!("{:?}", status.problems).contains("Nothing is heard"), "{status:#?}");
}

#[test]
fn a_new_drive_takes_over_from_the_old_one_in_its_slot() {
    let mut world = World::healthy(4, 4, 2);
    let (old, groups) = (world.servers[0].bays[0].drive, world.groups().len());
    let load = world.load(old);
    world.servers[0].bays[0] = Bay::blank(DriveId(99));
    world.run_until_healthy(10);
    assert_eq!((world.load(old), world.load(DriveId(99))), (0, load));
    assert_eq!(world.groups().len(), groups);
}

#[test]
fn a_replacement_is_dropped_if_the_original_is_back_first() {
    let mut world = World::healthy(4, 4, 1);
    let before = members(&world);
    world.script.slow_catch_up = true;
    world.servers[0].up = false;
    world.run(GRACE_S + 5);
    assert_eq!(world.most_members(), 4);
    world.servers[0].up = true;
    world.script.slow_catch_up = false;
    world.run_until_healthy(10);
    assert_eq!(members(&world), before);
}

#[test]
fn the_surplus_stays_until_the_group_serves_without_it() {
    let mut world = World::healthy(3, 3, 2);
    world.script.primaries_say = Some(CopyState::Peering);
    let failed = world.servers[1].bays[0].drive;
    world.servers[1].bays[0].state = DriveState::Failed("replace it".into());
    world.run(20);
    assert!(world.groups().iter().all(|group| group.counted().count() == 3));
    assert_eq!(world.load(failed), 6);
    world.script.primaries_say = None;
    world.run_until_healthy(10);
    assert_eq!(world.load(failed), 0);
}

#[test]
fn a_group_with_one_copy_gets_a_second_sooner() {
    let mut world = World::healthy(5, 5, 1);
    world.introduce_managers();
    (world.servers[0].up, world.servers[1].up) = (false, false);
    world.run(3);
    assert_says(&world.status(0), "no second copy");
    world.run(15);
    assert_eq!(world.status(0).groups.not_serving, 0);
}

/// So many racks of two servers, of which `racks` lose power one after another.
fn going_dark(all: usize, racks: usize, seconds_apart: u64) -> World {
    let mut world = World::healthy(all, all * 2, 2);
    world.introduce_managers();
    for rack in 0..racks {
        world.run(seconds_apart);
        (world.servers[rack].up, world.servers[rack + all].up) = (false, false);
    }
    world
}

#[test]
fn no_group_goes_on_from_one_copy_while_the_site_is_losing_power() {
    let mut world = going_dark(7, 3, 15);
    world.run(GRACE_S - 35);
    assert_eq!(world.most_members(), 3);
    assert_says(&world.status(0), "no second copy");
    world.run(15);
    assert!(world.most_members() > 3, "the first rack has had its grace");
}

#[test]
fn draining_a_dark_rack_ends_the_wait_for_it() {
    let mut world = going_dark(5, 2, 0);
    world.run(20);
    assert!(world.status(0).groups.not_serving > 0);
    let place = Place { kind: PlaceKind::Rack, name: "rack0".into() };
    world.call(0, Request::Drain { place }).unwrap();
    world.run(10);
    assert_eq!(world.status(0).groups.not_serving, 0);
}

#[test]
fn a_rack_that_has_been_retired_does_not_count_as_dark() {
    let mut world = World::healthy(6, 12, 1);
    let config = Config { urgent_grace: Duration::from_secs(2), ..Config::default() };
    world.managers.fill_with(|| ManagerNode::with(world.now, config.clone()));
    world.introduce_managers();
    world.run(2);
    let place = Place { kind: PlaceKind::Rack, name: "rack5".into() };
    world.call(0, Request::Drain { place: place.clone() }).unwrap();
    world.run(120);
    world.call(0, Request::Remove { place, give_up_blocks: false }).unwrap();
    world.servers.iter_mut().enumerate().for_each(|(number, it)| it.up = number % 6 < 3);
    world.run(8);
    assert!(world.status(0).groups.not_serving > 0, "two dark racks are waited for");
    world.run(15);
    assert_eq!(world.status(0).groups.not_serving, 0);
}

#[test]
fn two_copies_never_share_a_rack() {
    let mut world = World::healthy(3, 3, 2);
    (world.servers[0].up, world.servers[1].up) = (false, false);
    world.run(3 * GRACE_S);
    assert_eq!(world.most_members(), 3);
}

#[test]
fn a_manager_that_hears_only_some_servers_moves_nothing() {
    let mut world = World::healthy(4, 8, 1);
    let before = world.groups();
    world.managers[1].deaf_to.extend(0..3);
    world.run(3 * GRACE_S);
    assert_eq!(world.groups(), before);
}

#[test]
fn a_manager_does_not_count_its_own_absence() {
    let mut world = World::healthy(4, 8, 1);
    let before = members(&world);
    world.managers[1].deaf_to.extend(0..8);
    world.run(2 * GRACE_S);
    world.servers[0].up = false;
    world.run(5);
    world.managers[1].deaf_to.clear();
    world.run(GRACE_S / 2);
    assert_eq!(members(&world), before);
}

#[test]
fn a_move_within_a_rack_that_became_a_rebuild_never_leaves_one_rack_counted() {
    let mut world = World::healthy(3, 6, 1);
    world.script.slow_catch_up = true;
    let place = Place { kind: PlaceKind::Server, name: "server0".into() };
    world.call(0, Request::Drain { place }).unwrap();
    world.run(10);
    let id = world.groups().iter().find(|group| group.moving.is_some()).unwrap().id;

    // The old end is written off and returns, while the other two racks go dark.
    world.servers[0].up = false;
    world.run(GRACE_S);
    (world.servers[0].up, world.script.slow_catch_up) = (true, false);
    world.script.primaries_say = Some(CopyState::Peering);
    world.run(5);
    assert_eq!(world.groups()[id.0 as usize].counted().count(), 4);
    [1, 2, 4, 5].into_iter().for_each(|server| world.servers[server].up = false);
    world.run(5);
    let counted: Vec<_> = world.groups()[id.0 as usize].counted().collect();
    assert!(counted.iter().any(|drive| drive.0 / 256 % 3 != 0), "only {counted:?} count");
}

#[test]
fn a_server_that_is_carried_to_another_rack_is_counted_there() {
    let mut world = World::healthy(4, 8, 1);
    let server = &mut world.servers[0];
    server.rack = "rack1".into();
    (server.bays[0].starts, server.bays[0].known_starts) = (2, None);
    world.run(5);
    world.run_until_healthy(20);
    for group in world.groups() {
        assert_eq!(world.racks_of(&group), 3);
        assert!(group.member(DriveId(0)).is_none_or(|it| it.rack == RackId::named("rack1")));
    }
}

/// The dark rack leaves 2,000 groups irregular, and reports name them faster than they are reviewed.
#[test]
fn busy_managers_rebuild_the_last_groups_as_well_as_the_first() {
    let mut world = World::healthy(4, 24, 12);
    (0..24).step_by(4).for_each(|server| world.servers[server].up = false);
    world.run(4);
    world.managers.iter_mut().for_each(|node| node.ticks_per_turn = 20);
    let failed = world.servers[1].bays[0].drive;
    world.servers[1].bays[0].state = DriveState::Failed("replace it".into());
    world.run(5);
    let mut waiting = world.groups();
    waiting.retain(|group| group.member(failed).is_some() && group.members.len() == 3);
    assert_eq!(Vec::from_iter(waiting.iter().map(|group| group.id)), []);
}

#[test]
fn a_move_back_to_a_drive_that_was_let_go_waits_for_a_full_reading() {
    let mut world = World::healthy(4, 8, 1);
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    let drive = world.servers[0].bays[0].drive;
    let group = world.groups().into_iter().find(|it| it.member(drive).is_some()).unwrap().id;
    world.servers[0].bays[0].kept.insert(group);
    world.servers[0].up = false;
    world.run(GRACE_S + 20);
    (world.servers[0].up, world.script.slow_verification) = (true, true);
    world.call(0, Request::PauseBalancer { paused: false }).unwrap();
    world.run(60);
    let moves_back = |world: &World| {
        let groups = world.groups().into_iter().filter(|it| it.let_go.contains(&drive));
        groups.filter(|it| it.counts(drive) && it.counted().count() == 4).count()
    };
    assert!(moves_back(&world) > 0);
    world.script.slow_verification = false;
    world.run(60);
    assert_eq!(moves_back(&world), 0);
}

#[test]
fn a_group_that_needs_four_old_copies_gets_no_third_until_one_returns() {
    let mut world = World::healthy(12, 12, 1);
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    let mut away = 0;
    for _ in 0..4 {
        let drive = world.groups()[0].counted().next().unwrap();
        away = world.servers.iter().position(|it| it.bays[0].drive == drive).unwrap();
        world.servers[away].up = false;
        world.script.needs.push(drive);
        world.run(GRACE_S + 20);
    }
    assert_eq!(world.groups()[0].counted().count(), 2);
    assert_says(&world.status(0), "too many old ones are listed");
    world.servers[away].up = true;
    world.run(20);
    assert_eq!(world.groups()[0].counted().count(), 3);
}
