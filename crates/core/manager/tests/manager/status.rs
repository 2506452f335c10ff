use std::time::Duration;

use holdfast_block::{GroupId, Time};
use holdfast_manager::api::{
    EtcdDatabase, LostBlock, Peer, PeerCondition, PeerState, Request, Response, ScrubRound,
};
use holdfast_manager::etcd;
use holdfast_wire::Node;
use holdfast_wire::control::Loss;

use crate::world::{ManagerNode, World, assert_says, create};

#[test]
fn health_is_not_judged_from_reports_older_than_the_question() {
    let mut world = World::healthy(3, 3, 2);
    // They freeze, so no connection breaks and nobody is left to complain.
    world.servers.iter_mut().for_each(|server| server.up = false);
    assert!(!world.status(0).healthy);
}

#[test]
fn a_manager_that_has_just_started_waits_for_reports() {
    let mut world = World::healthy(3, 3, 2);
    world.managers[0] = ManagerNode::new(world.now);
    assert!(world.status(0).healthy);
}

#[test]
fn lost_blocks_and_full_drives_are_named() {
    let mut world = World::healthy(3, 3, 2);
    let volume = world.volume(0, create("db", 1 << 30, 1)).id;
    for server in &mut world.servers {
        server.bays[0].losses.push(Loss { group: GroupId(0), volume, block: 3 });
    }
    world.servers[2].bays[1].full = true;
    let status = world.status(1);
    assert_eq!(status.lost_blocks, [LostBlock { volume: "db".into(), offset_bytes: 12288 }]);
    assert_says(&status, "No space is left on drive server2:slot1");
}

#[test]
fn blocks_whose_copies_differ_are_named() {
    let mut world = World::healthy(3, 3, 2);
    let volume = world.volume(0, create("db", 1 << 30, 1)).id;
    world.servers[1].bays[0].disagreements.push((volume, 3));
    let status = world.status(1);
    assert_eq!(status.disputed_blocks, [LostBlock { volume: "db".into(), offset_bytes: 12288 }]);
    assert_says(&status, "hold different writes");
}

#[test]
fn a_scrub_reaches_a_server_that_was_away_when_it_began() {
    let mut world = World::healthy(3, 3, 2);
    world.servers[0].up = false;
    assert_eq!(world.call(0, Request::Scrub), Ok(Response::Scrub(ScrubRound { round: 1 })));
    world.run(1);
    assert_eq!(world.status(0).unscrubbed(1).count(), 2);
    world.servers[0].up = true;
    world.run(2);
    assert_eq!(world.status(0).unscrubbed(1).count(), 0);
}

#[test]
fn a_failover_is_timed_apart_from_earlier_changes() {
    let mut world = World::healthy(3, 3, 2);
    world.run(5);
    world.servers[0].up = false;
    world.run(5);
    let seen = (0..3).filter_map(|manager| world.status(manager).last_failover);
    let failover = seen.min_by_key(|failover| failover.seconds_ago).unwrap();
    assert!((1..=12).contains(&failover.changes) && failover.took_ms < 1000, "{failover:?}");
}

const MEMBER: Peer = Peer::EtcdMember(0);

fn world_with_a_member() -> World {
    let mut world = World::healthy(3, 3, 1);
    let addresses = [(Peer::Manager(0), "m".to_owned()), (MEMBER, "e".to_owned())];
    world.managers[0].core.expect_peers(0, addresses.into());
    world
}

#[test]
fn a_peer_is_ready_only_on_an_answer_that_was_asked_for_after_the_call() {
    let mut world = world_with_a_member();
    world.managers[0].core.handle_probe(MEMBER, world.now, PeerState::ready());
    world.tick();
    let status = world.status(0);
    assert!(status.healthy && !status.control_plane_whole);

    let call = world.ask(0, Request::Status { fresh: true });
    world.managers[0].core.handle_probe(MEMBER, world.now, PeerState::ready());
    assert!(matches!(world.answer(call), Ok(Response::Status(it)) if it.control_plane_whole));
}

#[test]
fn an_etcd_that_works_is_not_blamed() {
    let mut world = world_with_a_member();
    world.managers[0].cut_from_etcd = true;
    world.run(3);
    let mut said_after = |state| {
        world.managers[0].core.handle_probe(MEMBER, world.now, state);
        world.managers[0].core.status(world.now)
    };
    assert_says(&said_after(PeerState::ready()), "etcd works, but this manager");
    assert_says(&said_after(PeerCondition::Silent.because("refused")), "etcd does not answer");
    let database = Some(EtcdDatabase { is_full: true, ..EtcdDatabase::default() });
    assert_says(&said_after(PeerState { database, ..PeerState::ready() }), "reached its quota");
}

#[test]
fn a_long_load_is_not_begun_again_while_it_makes_progress() {
    let mut core = ManagerNode::new(Time(0)).core;
    core.advance(Time(0));
    let Some(etcd::Request::Load { id }) = core.poll_etcd() else { panic!("it does not load") };
    for step in 1..=600 {
        let now = Time(0) + Duration::from_millis(100) * step;
        core.handle_etcd(now, etcd::Event::Loading { id, bytes: (step as usize) << 20 });
        core.advance(now);
        assert_eq!(core.poll_etcd(), None);
        assert_says(&core.status(now), &format!("reading the map, and has {step} MiB"));
    }
}
