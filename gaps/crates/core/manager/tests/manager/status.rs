use std::time::Duration;

use holdfast_block::{DriveId, GroupId, Time, Version};
use holdfast_manager::api::{
    Attach, DriveCondition, EtcdDatabase, LostBlock, Peer, PeerCondition, PeerState, Request,
    Response, ScrubRound, Status,
};
use holdfast_manager::etcd;
use holdfast_map::{Endpoint, RateLimits};
use holdfast_wire::Node;
use holdfast_wire::control::{CopyState, LaneReport, Loss, Stall, ToManager, VolumeState};
use holdfast_wire::traffic::{Counts, Traffic, VolumeTraffic};

use crate::old_maps::restart_managers;
use crate::server::{Bay, Server};
use crate::snapshots::{clone, delete, run, take, world_with};
use crate::volumes::{attach, lane, start, volume_report};
use crate::world::{ManagerNode, World, assert_notes, assert_says, create};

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

#[test]
fn both_ends_of_a_broken_path_are_named_once_a_stand_in_leads() {
    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "a", 1);
    let status = |world: &mut World| {
        world.run(2);
        let unreached = vec![world.servers[0].id.server];
        let report = LaneReport { unreached, ..LaneReport::default() };
        world.tell(0, Endpoint::Lane(lane("a")), ToManager::LaneReport(report));
        world.managers[0].core.status(world.now)
    };
    assert_eq!(status(&mut world).problems, []);
    world.script.primaries_stand_in = true;
    assert_says(&status(&mut world), "Gateway a cannot reach server0");
}

#[test]
fn a_guest_that_gets_no_answers_is_named_although_every_group_serves() {
    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "a", 1);
    world.volume(0, create("db", 1 << 30, 1));
    let volume = world.volume(0, attach("a", false)).id;
    let status_after = |world: &mut World, seconds| {
        let (per_second, stalled_for) = (Default::default(), Some(Duration::from_secs(seconds)));
        let busiest = vec![VolumeTraffic { volume, per_second, commit_p99: None, stalled_for }];
        let report = LaneReport {
            traffic: Traffic { busiest, ..Traffic::default() },
            ..LaneReport::default()
        };
        world.tell(0, Endpoint::Lane(lane("a")), ToManager::LaneReport(report));
        world.managers[0].core.status(world.now)
    };
    world.run(2);
    let status = status_after(&mut world, 2);
    assert_eq!(status.problems, []);
    assert_notes(&status, "gateway a to take up a change: volume db");
    let status = status_after(&mut world, 20);
    assert_says(&status, "volume db get no answers: their groups serve, but not through gateway a");

    world.call(0, Request::Detach { name: "db".into(), force: false }).unwrap();
    assert_notes(&status_after(&mut world, 20), "before a detach: volume db");
    world.servers.iter_mut().for_each(|server| server.up = false);
    world.run(4);
    assert_says(&status_after(&mut world, 20), "get no answers: a group is not serving");
}

#[test]
fn a_wait_that_was_reported_before_the_map_was_loaded_is_named() {
    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "a", 1);
    world.volume(0, create("db", 1 << 30, 1));
    let volume = world.volume(0, attach("a", false)).id;
    restart_managers(&mut world);
    world.managers[0].cut_from_etcd = true;
    let (per_second, stalled_for) = (Default::default(), Some(Duration::from_secs(20)));
    let busiest = vec![VolumeTraffic { volume, per_second, commit_p99: None, stalled_for }];
    let traffic = Traffic { busiest, ..Traffic::default() };
    let report = LaneReport { traffic, ..LaneReport::default() };
    world.tell(0, Endpoint::Lane(lane("a")), ToManager::LaneReport(report));
    world.managers[0].cut_from_etcd = false;
    world.run(2);
    let status = world.managers[0].core.status(world.now);
    assert!(status.map_current);
    assert_says(&status, "volume db get no answers");
}

#[test]
fn a_manager_that_started_without_etcd_notices_its_return_within_seconds() {
    let mut world = World::healthy(3, 3, 1);
    restart_managers(&mut world);
    world.managers[0].cut_from_etcd = true;
    world.run(27);
    world.managers[0].cut_from_etcd = false;
    world.run(8);
    assert!(world.managers[0].core.status(world.now).map_current);
}

/// A group that really lacks saved writes stops serving. A restart of the gateway would hide that loss.
#[test]
fn a_gateway_that_a_group_refuses_is_to_be_restarted_only_while_the_group_serves() {
    let mut world = world_with("db");
    start(&mut world, 0, "a", 1);
    let volume = world.volume(0, attach("a", false));
    let status = |world: &mut World| {
        let (per_second, stalled_for) = (Default::default(), Some(Duration::from_secs(20)));
        let busiest =
            vec![VolumeTraffic { volume: volume.id, per_second, commit_p99: None, stalled_for }];
        let report = LaneReport {
            volumes: vec![volume_report(&volume, VolumeState::Doubted)],
            traffic: Traffic { busiest, ..Traffic::default() },
            ..LaneReport::default()
        };
        world.tell(0, Endpoint::Lane(lane("a")), ToManager::LaneReport(report));
        world.managers[0].core.status(world.now)
    };
    let says_restart = |it: &Status| format!("{:?}", it.problems).contains("restart the gateway");
    let refused = status(&mut world);
    assert_says(&refused, "refuses gateway a, which has missed so many of its restarts");
    assert!(says_restart(&refused));

    let stall = Stall::BehindGateway { saved: Version::MAX, holder: None };
    world.script.primaries_say = Some(CopyState::Stalled(stall));
    world.run(2);
    assert!(!says_restart(&status(&mut world)));
}

#[test]
fn a_group_that_cannot_begin_to_serve_beside_a_full_drive_is_said_to_wait_for_room() {
    let mut world = World::healthy(3, 3, 1);
    world.script.primaries_say = Some(CopyState::Peering);
    world.run(2);
    assert_says(&world.status(0), "are agreeing on a new epoch.");
    world.servers[1].bays[0].full = true;
    world.run(2);
    let status = world.status(0);
    assert_says(&status, &format!("waiting for room on drive {}", world.servers[1].bays[0].drive));
    assert_eq!(status.groups.not_serving, status.groups.total);
}

#[test]
fn a_long_wait_behind_a_volumes_own_limit_is_only_a_note() {
    let mut world = world_with("db");
    start(&mut world, 0, "a", 1);
    let volume = world.volume(0, attach("a", false)).id;
    let limits = RateLimits { iops: 10.try_into().ok(), ..RateLimits::default() };
    run(&mut world, [Request::Limit { name: "db".into(), limits: limits.into() }]);
    let mut status_at = |writes| {
        let (per_second, stalled_for) =
            (Counts { writes, ..Counts::default() }, Some(Duration::from_secs(20)));
        let busiest = vec![VolumeTraffic { volume, per_second, commit_p99: None, stalled_for }];
        let traffic = Traffic { busiest, ..Traffic::default() };
        let report = LaneReport { traffic, ..LaneReport::default() };
        world.tell(0, Endpoint::Lane(lane("a")), ToManager::LaneReport(report));
        world.managers[0].core.status(world.now)
    };
    assert_eq!(status_at(10).problems, []);
    assert_notes(&status_at(10), "volume db wait long, probably for rate limits");
    assert_says(&status_at(2), "volume db get no answers");
}

#[test]
fn a_backup_that_gets_no_answers_is_named_with_the_gateway_of_its_export() {
    let mut world = world_with("db");
    start(&mut world, 0, "b", 1);
    run(&mut world, [take("db@a")]);
    let export = Request::Export { snapshot: "db@a".parse().unwrap(), gateway: Some("b".into()) };
    let Ok(Response::Snapshot(snapshot)) = world.call(0, export) else { panic!("no export") };
    let (volume, stalled_for) = (snapshot.exports[0].id, Some(Duration::from_secs(20)));
    let stalled =
        VolumeTraffic { volume, per_second: Default::default(), commit_p99: None, stalled_for };
    let traffic = Traffic { busiest: vec![stalled], ..Traffic::default() };
    let report = LaneReport { traffic, ..LaneReport::default() };
    world.tell(0, Endpoint::Lane(lane("b")), ToManager::LaneReport(report));
    let status = world.managers[0].core.status(world.now);
    assert_says(&status, "db@a get no answers: their groups serve, but not through gateway b");
}

/// Whatever holds them up, and even if that is nothing which `status` knows as a fault.
#[test]
fn a_flattening_a_merge_a_scrub_and_a_delete_are_named_until_they_end() {
    let mut world = world_with("db");
    start(&mut world, 0, "a", 1);
    world.script.merges_wait = true;
    let other = create("other", 1 << 30, 7);
    run(&mut world, [take("db@a"), take("db@b"), delete("db@a"), clone("db@b", "vm"), other]);
    let how = Attach { gateway: Some("a".into()), ..Attach::default() };
    let name = || "vm".to_owned();
    run(&mut world, [Request::Attach { name: name(), how }, Request::Flatten { name: name() }]);
    let status = world.status(0);
    assert_notes(&status, "gateway a to copy the parents, in a flattening: volume vm");
    assert_notes(&status, "to free the space of old layers: volume db");

    world.script.nobody_reports = true;
    world.call(0, Request::Scrub).unwrap();
    world
        .call(0, Request::Delete { name: "other".into(), id: None, with_snapshots: true })
        .unwrap();
    let status = world.managers[0].core.status(world.now);
    assert_notes(&status, "Waiting for scrub 1 to finish: drives server0:slot0, ");
    assert_notes(&status, "to erase the data: deleted volume ");

    (world.script.nobody_reports, world.script.merges_wait) = (false, false);
    run(&mut world, [Request::CancelFlatten { name: name() }, Request::Scrub]);
    let notes = world.status(0).notes;
    assert!(notes.iter().all(|it| !it.contains("Waiting") || it.contains("take up")), "{notes:?}");
}

#[test]
fn two_servers_under_one_name_are_named_and_neither_passes_for_a_replacement() {
    let mut world = World::healthy(4, 4, 1);
    let is_named = |world: &World| {
        let problems = world.managers[0].core.status(world.now).problems;
        problems.iter().any(|it| it.what.contains("Two servers are running under the name server0"))
    };
    let mut twin = Server::new(0, 0, 1);
    twin.bays[0] = Bay { known_starts: Some(1), ..Bay::blank(DriveId(99)) };
    let report = ToManager::Report(twin.report(&Default::default(), &world.script));
    let hear_twin = |world: &mut World| world.tell(0, Endpoint::Shard(twin.id), report.clone());
    hear_twin(&mut world);
    assert!(!is_named(&world), "the drive may have been replaced");
    world.run(1);
    hear_twin(&mut world);
    assert!(is_named(&world));
    world.servers[0].up = false;
    for _ in 0..7 {
        let drives = world.managers[0].core.status(world.now).drives;
        assert!(drives.iter().all(|it| it.condition != DriveCondition::Replaced));
        world.run(1);
        hear_twin(&mut world);
    }
    world.servers[0].up = true;
    world.run(35);
    assert!(!is_named(&world));
}

/// The first machine reports again a moment later.
#[test]
fn a_twin_servers_first_report_does_not_pass_for_a_replacement() {
    let mut world = World::healthy(4, 4, 1);
    world.script.slow_catch_up = true;
    let mut twin = Server::new(0, 0, 1);
    twin.bays[0] = Bay::blank(DriveId(99));
    let first = std::mem::replace(&mut world.servers[0], twin);
    world.run(2);
    world.servers[0] = first;
    world.run(1);
    let is_rebuilding = world.groups().iter().any(|it| it.members.len() > 3 && it.moving.is_none());
    assert!(!is_rebuilding, "a drive that works is written off");
}

/// The first machine reports its drive all along, but as hung or starting.
#[test]
fn a_twins_first_report_does_not_replace_a_drive_that_is_reported_but_not_up() {
    use holdfast_wire::control::DriveState;
    for state in [DriveState::Starting, DriveState::Hung] {
        let mut world = World::healthy(4, 4, 1);
        world.script.slow_catch_up = true;
        world.servers[0].bays[0].state = state.clone();
        world.run(6);
        let mut twin = Server::new(0, 0, 1);
        twin.bays[0] = Bay { known_starts: Some(1), ..Bay::blank(DriveId(99)) };
        let report = ToManager::Report(twin.report(&Default::default(), &world.script));
        world.tell(0, Endpoint::Shard(twin.id), report);
        let drives = world.managers[0].core.status(world.now).drives;
        assert!(drives.iter().all(|it| it.condition != DriveCondition::Replaced), "{state:?}");
    }
}

#[test]
fn a_dark_rack_or_server_is_one_problem_that_sums_up_the_rest() {
    for (servers, noun) in [(&[1, 5][..], "rack"), (&[1][..], "server")] {
        let mut world = World::healthy(4, 8, 2);
        servers.iter().for_each(|&it| world.servers[it].up = false);
        world.run(8);
        let mut status = world.status(0);
        assert!(status.problems[0].what.starts_with(&format!("Nothing is heard from {noun} ")));
        status.problems.retain(|it| !status.consequences.contains(&it.what));
        status.problems.retain(|it| !it.what.contains("no witness"));
        assert_eq!(status.problems.len(), 1, "{:#?}", status.problems);
    }
}
