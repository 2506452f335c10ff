use std::collections::BTreeSet;

use holdfast_block::DriveId;
use holdfast_manager::api::{Maintenance, Place, PlaceKind, Request};
use holdfast_map::{Endpoint, GroupRecord, Proposal};
use holdfast_wire::Node;
use holdfast_wire::control::ToManager;

use crate::server::{latest_start, proposing};
use crate::world::{World, assert_notes, assert_says};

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

#[test]
fn a_group_whose_standbys_are_silent_gets_others_before_it_needs_a_witness() {
    let mut world = World::healthy(5, 15, 2);
    world.script.slow_catch_up = true;
    let group = world.groups().remove(0);
    let copies = group.members[1..].iter().map(|member| member.drive);
    let victims: Vec<_> = copies.chain(group.standbys).map(|it| server_of(&world, it)).collect();
    victims.into_iter().for_each(|server| world.servers[server].up = false);
    world.run(20);
    let group = world.groups().remove(0);
    assert!(group.members.len() > 3, "{group:?}");
    let working: Vec<_> = world.servers.iter().flat_map(|server| server.working()).collect();
    assert!(group.standbys.iter().any(|drive| working.contains(drive)), "{group:?}");
}

/// The proposal outlives its author, whose connections have all been lost. None of those offered answers.
#[test]
fn a_drop_without_a_witness_is_accepted_only_once_other_drives_have_been_offered() {
    let mut world = World::healthy(5, 15, 2);
    let before = world.groups().remove(0);
    let from = Endpoint::Shard(world.servers[server_of(&world, before.primary)].id);
    let servers = before.drives().map(|it| server_of(&world, it)).collect::<BTreeSet<_>>();
    let counted = Vec::from_iter(before.counted().take(2));
    for server in &mut world.servers {
        server.up = false;
        world.managers[0].core.handle_link_down(world.now, Endpoint::Shard(server.id));
    }
    let [offered, dropped] = [(); 2].map(|()| {
        let GroupRecord { id: group, config, primary, .. } = world.groups().remove(0);
        let (counted, witnesses) = (counted.clone(), Vec::new());
        let drop = Proposal { group, config, primary, counted, witnesses, close_vote: false };
        world.tell(0, from, ToManager::ProposeUnwitnessed(latest_start(drop.primary), drop));
        (0..5).for_each(|_| world.tick());
        world.groups().remove(0)
    });
    assert_eq!(offered.members, before.members);
    let all = BTreeSet::from_iter(offered.drives().map(|it| it.0 as usize / 256));
    assert!(all.is_superset(&servers) && all.len() >= servers.len() + 2, "{offered:?}");
    assert!(dropped.counted().eq(counted) && dropped.standbys == offered.standbys);

    world.servers.iter_mut().for_each(|server| server.up = true);
    world.run(20);
    assert_well_placed(&world, 5);
}

/// These stand-in servers never name one.
#[test]
fn status_shows_groups_that_serve_without_a_witness() {
    let mut world = World::healthy(3, 6, 2);
    world.servers[0].up = false;
    world.run(5);
    assert_says(&world.status(0), "no witness");
}

/// The first group of a cluster of 15 servers has lost a copy and a standby. Its other standby became
/// its witness, and has then been put in maintenance.
fn with_a_witness_in_maintenance() -> (World, DriveId) {
    let mut world = World::healthy(5, 15, 2);
    let group = world.groups().remove(0);
    let [witness, other] = group.standbys[..] else { panic!("{group:?} lacks a standby") };
    for drive in [group.members[2].drive, other] {
        let server = server_of(&world, drive);
        world.servers[server].up = false;
    }
    world.run(5);
    propose_witnesses(&mut world, vec![witness]);
    let name = world.servers[server_of(&world, witness)].name.clone();
    let place = Place { kind: PlaceKind::Server, name };
    let maintenance = Maintenance { seconds: 3600, token: Some(1) };
    world.call(0, Request::StartMaintenance { place, maintenance }).unwrap();
    world.run(2);
    (world, witness)
}

fn propose_witnesses(world: &mut World, witnesses: Vec<DriveId>) {
    let record = world.groups().remove(0);
    let (group, config, primary) = (record.id, record.config, record.primary);
    let counted = record.counted().collect();
    let proposal = Proposal { group, config, primary, counted, witnesses, close_vote: false };
    let from = Endpoint::Shard(world.servers[server_of(world, primary)].id);
    world.tell(0, from, proposing(vec![proposal]));
    world.run(2);
    assert!(world.groups()[0].config > config);
}

#[test]
fn a_witness_in_maintenance_gets_a_standby_that_can_relieve_it() {
    let (world, witness) = with_a_witness_in_maintenance();
    let group = world.groups().remove(0);
    assert!(group.is_witness(witness) && group.excused.contains(&witness), "{group:?}");
    let working: Vec<_> = world.servers.iter().flat_map(|server| server.working()).collect();
    assert!(group.standbys.iter().any(|it| *it != witness && working.contains(it)), "{group:?}");
}

/// Otherwise it would be named again, excused again, and so on without end.
#[test]
fn a_witness_that_has_been_let_go_stays_excused() {
    let (mut world, witness) = with_a_witness_in_maintenance();
    propose_witnesses(&mut world, Vec::new());
    let group = world.groups().remove(0);
    assert!(group.standbys.contains(&witness) && group.excused.contains(&witness), "{group:?}");
}

/// The first group's primary would drop its third copy, and has found no better witnesses than these.
fn seek_a_witness(world: &mut World, witnesses: Vec<DriveId>) -> GroupRecord {
    let record = world.groups().remove(0);
    let (group, config, primary) = (record.id, record.config, record.primary);
    let counted = record.counted().take(2).collect();
    let drop = Proposal { group, config, primary, counted, witnesses, close_vote: false };
    let from = Endpoint::Shard(world.servers[server_of(world, primary)].id);
    world.script.slow_catch_up = true;
    world.tell(0, from, ToManager::ProposeUnwitnessed(latest_start(primary), drop));
    while world.groups()[0].config == config {
        world.tick();
    }
    world.groups().remove(0)
}

/// With two drives to a server, the others could only be witnesses beside a copy.
#[test]
fn a_drained_drive_is_the_witness_if_no_other_server_can_be() {
    for drives in [1, 2] {
        let mut world = World::healthy(4, 4, drives);
        let place = Place { kind: PlaceKind::Server, name: "server3".to_owned() };
        world.call(0, Request::Drain { place }).unwrap();
        world.run(120);
        let before = world.groups().remove(0);
        let kept = Vec::from_iter(before.counted().take(2).map(|it| server_of(&world, it)));
        let beside = before.pure_standbys().find(|&it| kept.contains(&server_of(&world, it)));
        let offered = seek_a_witness(&mut world, Vec::from_iter(beside));
        assert_eq!(offered.members, before.members);
        let drained = offered.pure_standbys().find(|&it| server_of(&world, it) == 3).unwrap();
        let counted = Vec::from_iter(before.counted().take(2));
        let (group, config, primary) = (offered.id, offered.config, offered.primary);
        let witnesses = vec![drained];
        let drop = Proposal { group, config, primary, counted, witnesses, close_vote: false };
        world.put_group(&offered.after(&drop).unwrap());
        let dark = server_of(&world, before.members[2].drive);
        world.servers[dark].up = false;
        world.run(20);
        let group = world.groups().remove(0);
        assert!(group.is_witness(drained) && !group.excused.contains(&drained), "{group:?}");

        (world.servers[dark].up, world.script.slow_catch_up) = (true, false);
        world.run(30);
        assert_eq!(world.status(0).drains[0].copies_left, 0);
    }
}

#[test]
fn status_says_beforehand_that_a_witness_would_share_a_server_and_warns_when_one_does() {
    let notes = World::healthy(4, 4, 2).status(0).notes;
    assert!(notes.iter().all(|it| !it.contains("witness")), "{notes:?}");
    let mut world = World::healthy(3, 3, 2);
    assert_notes(&world.status(0), "no fourth server");
    let group = world.groups().remove(0);
    let third = server_of(&world, group.members[2].drive);
    let beside = group.pure_standbys().find(|&it| server_of(&world, it) != third).unwrap();
    assert!(seek_a_witness(&mut world, vec![beside]).is_witness(beside));
    world.run(3);
    assert_says(&world.status(0), "only two servers");
}
