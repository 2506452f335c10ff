//! Nothing that an old map could undo takes effect until a quorum of drives knows of it.

use holdfast_manager::api::Request;
use holdfast_map::{Endpoint, GroupRecord};
use holdfast_wire::control::{FromManager, GatewayInfo, ToManager};

use crate::intents::assert_waits;
use crate::map_rebuild::grow;
use crate::old_maps::{restart_managers, set_up};
use crate::volumes::lane;
use crate::world::{GRACE_S, World, assert_says, create};

pub fn with_survivors_that_go_on(racks: usize, servers: usize, drives: u64) -> World {
    let mut world = World::healthy(racks, servers, drives);
    (world.script.slow_catch_up, world.script.survivors_go_on) = (true, true);
    world.introduce_managers();
    world.run(1);
    world
}

pub fn gone_on_alone(world: &World) -> Vec<GroupRecord> {
    world.groups().into_iter().filter(|group| group.counted().count() == 1).collect()
}

fn take_announcements(world: &mut World, takes_them: impl Fn(usize) -> bool) {
    for (number, server) in world.servers.iter_mut().enumerate() {
        server.bays.iter_mut().for_each(|bay| bay.takes_announcements = takes_them(number));
    }
}

/// Asks once, and gives the answer if there is one within a tenth of a second.
pub fn try_to_start(world: &mut World, nonce: u64) -> Option<u64> {
    let gateway = GatewayInfo {
        name: "a".into(),
        host: 1,
        incarnation: Default::default(),
        lanes: 1,
        socket_dir: String::new(),
    };
    let request = ToManager::StartLane { nonce, gateway, receipt: None, old_guests: vec![] };
    world.tell(0, Endpoint::Lane(lane("a")), request);
    (0..10).for_each(|_| world.tick());
    world.to_lanes.drain(..).find_map(|(_, message)| match message {
        FromManager::LaneStarted { start, .. } => Some(start),
        _ => None,
    })
}

/// The dark drives could confirm a copy of etcd from before, and serve what they remember.
#[test]
fn a_rack_and_a_few_drives_do_not_go_on_alone_unless_an_operator_says_so() {
    let mut world = with_survivors_that_go_on(3, 12, 2);
    set_up(&mut world, |server| server % 3 == 0 || server == 1);
    world.run(GRACE_S + 10);
    assert_eq!(gone_on_alone(&world), []);
    assert_eq!(try_to_start(&mut world, 1), None);
    assert_says(&world.status(0), "So few drives are running");

    (0..3).for_each(|manager| drop(world.call(manager, Request::ConfirmMap).unwrap()));
    world.run(5);
    assert!(gone_on_alone(&world).iter().any(|group| !group.unannounced));
    assert!(try_to_start(&mut world, 1).is_some());
}

#[test]
fn a_lone_survivor_goes_on_only_once_a_quorum_has_noted_that() {
    let mut world = with_survivors_that_go_on(3, 12, 2);
    take_announcements(&mut world, |server| server % 3 == 0 || server == 4);
    set_up(&mut world, |server| server != 1 && server != 2);
    world.run(20);
    let waiting = gone_on_alone(&world);
    assert!(!waiting.is_empty() && waiting.iter().all(|group| group.unannounced));

    take_announcements(&mut world, |server| server % 3 == 0 || server == 4 || server == 5);
    world.run(3);
    assert!(world.groups().iter().all(|group| !group.unannounced));
}

/// The power goes before any drive could have heard of the start in answer to a report.
#[test]
fn a_start_that_a_lane_has_been_given_is_never_given_again() {
    let mut world = World::healthy(3, 3, 1);
    try_to_start(&mut world, 1);
    world.run(2);
    let old = world.etcd.clone();
    world.script.nobody_reports = true;
    assert!(try_to_start(&mut world, 2).is_some());

    (world.etcd, world.script.nobody_reports) = (old, false);
    restart_managers(&mut world);
    world.run(3);
    assert_eq!(try_to_start(&mut world, 3), None);
    assert_says(&world.status(0), "holdfast map rebuild");
}

/// It may have been cut off and dropped by the two others, under a map that etcd has since lost.
#[test]
fn a_survivor_waits_if_the_manager_has_never_heard_the_other_copies() {
    let mut world = with_survivors_that_go_on(3, 12, 2);
    set_up(&mut world, |server| server != 1 && server != 2);
    restart_managers(&mut world);
    world.run(20);
    assert_eq!(gone_on_alone(&world), []);
    assert_says(&world.status(0), "may know of a newer one");

    (0..3).for_each(|manager| drop(world.call(manager, Request::ConfirmMap).unwrap()));
    world.run(5);
    assert!(gone_on_alone(&world).iter().any(|group| !group.unannounced));
}

/// Two of the three old servers lose power just as groups are founded on new ones. They still take
/// themselves for a read quorum, so the others must not become a write quorum without them.
#[test]
fn new_groups_make_no_write_quorum_until_the_former_one_knows_of_them() {
    let mut world = World::healthy(3, 3, 1);
    for bay in world.servers[..2].iter_mut().flat_map(|server| &mut server.bays) {
        bay.notes_versions = false;
    }
    grow(&mut world);
    assert!(world.groups()[3..].iter().all(GroupRecord::is_new));
    assert_waits(&mut world, create("db", 1 << 30, 1));

    world.servers[0].bays[0].notes_versions = true;
    world.run(5);
    assert!(!world.groups().iter().any(GroupRecord::is_new));
    world.volume(0, create("db", 1 << 30, 1));
}
