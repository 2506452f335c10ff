//! The managers' dealings with etcd.

use holdfast_block::{DriveId, GroupId};
use holdfast_manager::api::{ErrorKind, Request, Response};
use holdfast_manager::etcd::{Change, Swap};
use holdfast_map::{Endpoint, GatewayId, GroupRecord, LaneId, PermitKey, Proposal};
use holdfast_wire::control::{GatewayInfo, LaneReport, ToManager};
use holdfast_wire::{Message, Node};

use crate::etcd::Etcd;
use crate::server::{Bay, proposing};
use crate::volumes::lane;
use crate::world::{ManagerNode, World, assert_says, create};

pub fn without(group: &GroupRecord, position: usize) -> Proposal {
    let counted = vec![group.primary, group.members[position].drive];
    let (primary, config) = (group.primary, group.config);
    Proposal { group: group.id, config, primary, counted, witnesses: Vec::new(), close_vote: false }
}

#[test]
fn of_two_rival_proposals_one_wins_and_the_rest_of_the_batch_goes_through() {
    let mut world = World::healthy(3, 3, 2);
    world.script.slow_catch_up = true;
    let (before, revision) = (world.groups(), world.etcd.revision());
    let from = Endpoint::Shard(world.servers[0].id);
    world.tell(0, from, proposing(vec![without(&before[0], 1)]));
    world.tell(1, from, proposing(before.iter().map(|g| without(g, 2)).collect()));
    world.tick();
    assert_eq!(world.etcd.revision(), revision + 2);
    world.tick();
    let after = world.groups();
    let accepted =
        |it: &GroupRecord, place| it.after(&without(it, place)).unwrap().succeeding(it, it.config);
    assert_eq!(after[0], accepted(&before[0], 1));
    for (before, after) in before.iter().zip(&after).skip(1) {
        assert_eq!(*after, accepted(before, 2));
        assert!(world.servers.iter().all(|server| server.routes[&after.id].record == *after));
    }
}

#[test]
fn a_manager_with_a_stalled_watch_never_answers_from_its_old_map() {
    let mut world = World::healthy(3, 3, 1);
    world.managers[1].watch_stalled = true;
    let created = world.volume(0, create("db", 1 << 30, 1));
    assert_eq!(world.volume(1, Request::Show { name: "db".into() }), created);
}

#[test]
fn an_old_image_of_a_drive_is_told_how_often_it_has_started() {
    let mut world = World::healthy(3, 3, 1);
    let mut start = |starts, port| {
        let server = &mut world.servers[0];
        (server.bays[0].starts, server.bays[0].known_starts, server.port) = (starts, None, port);
        world.run(2);
        let route = &world.servers[1].routes[&GroupId(0)];
        let site = route.site(world.servers[0].bays[0].drive).unwrap();
        (world.servers[0].bays[0].known_starts, site.address.port())
    };
    assert_eq!(start(5, 2), (Some(5), 2));
    assert_eq!(start(3, 3), (Some(5), 2));
    assert_eq!(start(6, 3), (Some(6), 3));
}

/// Peers ping a shard at an address from some route, and give it up if that is an old one.
#[test]
fn a_dead_drive_follows_its_server_to_a_new_address() {
    let mut world = World::healthy(3, 3, 2);
    let server = &mut world.servers[0];
    server.bays.truncate(1);
    (server.bays[0].starts, server.bays[0].known_starts, server.port) = (5, None, 2);
    let shard = server.id;
    world.run(2);
    let sites = world.servers[1].routes.values().flat_map(|route| &route.sites);
    let ports: Vec<_> = sites.filter(|it| it.shard == shard).map(|it| it.address.port()).collect();
    assert!(!ports.is_empty() && ports.iter().all(|&port| port == 2), "{ports:?}");
}

/// The records of drives that were replaced long ago move too.
#[test]
fn a_shard_with_more_drives_than_fit_a_transaction_changes_its_address() {
    let mut world = World::healthy(3, 3, 1);
    let server = &mut world.servers[0];
    server.bays.extend((0..150).map(|it| Bay::blank(DriveId(50_000 + it))));
    world.run(5);
    let server = &mut world.servers[0];
    server.bays.truncate(1);
    (server.bays[0].starts, server.bays[0].known_starts, server.port) = (5, None, 2);
    let shard = server.id;
    world.run(2);
    assert_eq!(world.servers[0].bays[0].known_starts, Some(5));
    let sites = world.servers[1].routes.values().flat_map(|route| &route.sites);
    let ports: Vec<_> = sites.filter(|it| it.shard == shard).map(|it| it.address.port()).collect();
    assert!(!ports.is_empty() && ports.iter().all(|&port| port == 2), "{ports:?}");
}

#[test]
fn only_a_manager_that_reaches_etcd_answers_pings() {
    let mut world = World::healthy(3, 3, 1);
    world.managers[2].cut_from_etcd = true;
    world.run(1);
    let from = Endpoint::Shard(world.servers[0].id);
    for node in &mut world.managers {
        node.core.handle_message(world.now, from, Message::ping(world.now));
    }
    world.tick();
    assert_eq!(world.pongs, [0, 1].into());
    assert_eq!(
        world.call(2, Request::List(Default::default())).unwrap_err().kind,
        ErrorKind::Unavailable
    );
    assert_says(&world.status(2), "etcd does not answer");
    world.managers[2].cut_from_etcd = false;
    world.run(10);
    assert!(world.status(2).healthy);
}

/// Swaps etcd for an earlier state, and then puts the right one back.
fn refused_until_restored(earlier: impl Fn(&World) -> Etcd, restart_managers: bool) {
    let mut world = World::healthy(3, 3, 1);
    let old = earlier(&world);
    world.servers[0].up = false;
    world.run(3);
    world.servers[0].up = true;
    world.run_until_healthy(10);

    let (old_revision, right) = (old.revision(), std::mem::replace(&mut world.etcd, old));
    if restart_managers {
        world.managers.fill_with(|| ManagerNode::new(world.now));
        world.servers.iter_mut().for_each(|server| server.bays[0].known_starts = None);
    }
    world.run(20);
    for manager in 0..3 {
        let status = world.status(manager);
        assert!(!status.healthy);
        assert_says(&status, "gone backwards");
        assert!(world.call(manager, create("db", 1 << 30, 1)).is_err());
    }
    assert_eq!(world.etcd.revision(), old_revision);
    world.etcd = right;
    world.run_until_healthy(20);
}

#[test]
fn an_old_map_is_refused_by_managers_that_saw_the_new() {
    refused_until_restored(|world| world.etcd.clone(), false);
}

#[test]
fn an_old_map_is_refused_on_the_servers_word() {
    refused_until_restored(|world| world.etcd.clone(), true);
}

/// No server has heard of the change, so none can tell.
#[test]
fn an_old_map_is_refused_on_a_gateways_word() {
    let mut world = World::healthy(3, 3, 1);
    let old = world.etcd.clone();
    let servers = std::mem::take(&mut world.servers);
    world.call(0, Request::Scrub).unwrap();
    world.servers = servers;
    let newer = std::mem::replace(&mut world.etcd, old);
    world.managers.fill_with(|| ManagerNode::new(world.now));
    world.run(1);
    let lane = Endpoint::Lane(LaneId { gateway: GatewayId(1), index: 0 });
    let receipt = Some(PermitKey::new([7; 32]).receipt(newer.version()));
    let report = LaneReport { revision: newer.revision(), receipt, ..LaneReport::default() };
    assert!(world.status(0).healthy);
    world.tell(0, lane, ToManager::LaneReport(report));
    world.run(10);
    assert_says(&world.status(0), "gone backwards");
}

#[test]
fn an_empty_etcd_is_not_taken_for_a_new_cluster() {
    refused_until_restored(|_| Etcd::default(), true);
}

#[test]
fn an_empty_etcd_starts_no_gateway_that_asks_before_the_servers_report() {
    let mut world = World::healthy(3, 3, 1);
    world.etcd = Etcd::default();
    world.managers.fill_with(|| ManagerNode::new(world.now));
    world.servers.iter_mut().for_each(|server| server.up = false);
    world.run(1);
    let gateway = GatewayInfo {
        name: "a".into(),
        host: 1,
        incarnation: Default::default(),
        lanes: 1,
        socket_dir: String::new(),
    };
    world.tell(
        0,
        Endpoint::Lane(lane("a")),
        ToManager::StartLane { nonce: 1, gateway, receipt: None, old_guests: vec![] },
    );
    world.run(3);
    assert_eq!(world.to_lanes, []);
    assert!(world.etcd.entries.is_empty(), "it began to start the gateway");
    let shown = world.call(0, Request::Show { name: "db".into() });
    assert_eq!(shown.unwrap_err().kind, ErrorKind::Unavailable);
}

#[test]
fn a_record_of_a_later_format_stops_the_manager_and_a_foreign_key_does_not() {
    let mut world = World::healthy(3, 3, 1);
    let put = |world: &mut World, key: &str, value: Vec<u8>| {
        let writes = vec![Change { key: key.into(), value: Some(value) }];
        world.etcd.transact(&[Swap { guards: Vec::new(), writes }]);
    };
    put(&mut world, "other/key", vec![0xff]);
    assert_eq!(world.call(0, Request::List(Default::default())), Ok(Response::Volumes(Vec::new())));
    let mut value = world.etcd.entries["holdfast/groups/0"].value.clone();
    value[0] += 1;
    put(&mut world, "holdfast/groups/0", value.clone());
    assert_says(&world.status(0), "newer release");

    let mut world = World::healthy(3, 3, 1);
    value[0] = 12;
    put(&mut world, "holdfast/groups/0", value);
    assert_says(&world.status(0), "older than release 1");
}
