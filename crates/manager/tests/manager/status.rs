use holdfast_block::GroupId;
use holdfast_manager::api::{LostBlock, Request, Response, ScrubRound};
use holdfast_wire::control::Loss;

use crate::world::{Seat, World, assert_says, create};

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
    world.managers[0] = Seat::new(world.now);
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
