use std::collections::BTreeSet;

use holdfast_block::DriveId;
use holdfast_manager::api::{Place, PlaceKind, Request};

use crate::world::World;

/// In these worlds, server `n` stands in rack `n % racks`.
fn server_of(world: &World, drive: DriveId) -> usize {
    world.servers.iter().position(|server| server.working().any(|it| it == drive)).unwrap()
}

fn assert_well_placed(world: &World, racks: usize) {
    for group in world.groups() {
        let copies: BTreeSet<_> =
            group.members.iter().map(|it| server_of(world, it.drive)).collect();
        let standbys: Vec<_> = group.standbys.iter().map(|&it| server_of(world, it)).collect();
        let [first, second] = standbys[..] else { panic!("{group:?} lacks a standby") };
        assert_ne!(first % racks, second % racks);
        for standby in standbys {
            assert!(!copies.contains(&standby));
            assert!(copies.iter().any(|copy| copy % racks == standby % racks));
        }
    }
}

#[test]
fn standbys_stand_in_the_racks_of_two_copies_on_other_servers() {
    assert_well_placed(&World::healthy(3, 6, 2), 3);
    assert_well_placed(&World::healthy(5, 15, 2), 5);
}

#[test]
fn three_drives_have_no_standby() {
    assert!(World::healthy(3, 3, 1).groups().iter().all(|group| group.standbys.is_empty()));
}

#[test]
fn a_drained_server_is_nobodys_standby() {
    let mut world = World::healthy(3, 9, 2);
    let place = Place { kind: PlaceKind::Server, name: "server0".to_owned() };
    world.call(0, Request::Drain { place }).unwrap();
    world.run(120);
    assert_well_placed(&world, 3);
    let standbys = world.groups().into_iter().flat_map(|group| group.standbys);
    assert!(standbys.into_iter().all(|drive| server_of(&world, drive) != 0));
}
