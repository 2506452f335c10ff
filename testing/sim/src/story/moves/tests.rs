//! What a move costs, in virtual time, and the ways in which one must not harm its guest.

use std::time::Duration;

use holdfast_checker::Extent;
use holdfast_manager::api::{JobState, Request};

use super::super::succession::saved_write;
use crate::dice::millis;
use crate::guest::Workload;
use crate::pools::SECOND;
use crate::scenario::{Scenario, Topology};
use crate::world::{MachineId, Role, World};
use crate::{Failure, Profile};

const STRETCH: Duration = Duration::from_secs(8);

impl World<'_> {
    /// It is in the quick pool.
    fn with_a_database(seed: u64) -> Result<Self, Failure> {
        let mut world = World::beside_a_slow_pool(seed)?;
        world.unmeasured_pool = None;
        world.add_guests(1, "default", Workload::database())?;
        world.run_for(STRETCH)?;
        Ok(world)
    }

    fn servers_of_the_second_pool(&self) -> Vec<MachineId> {
        self.machines_of(Role::Server).split_off(3)
    }

    fn longest_wait(&mut self) -> Duration {
        std::mem::take(&mut self.disks[0].longest_wait)
    }

    fn carried(&self) -> u64 {
        self.count_in_shards("blocks carried to a new body")
    }
}

#[test]
fn a_move_keeps_commits_within_twice_the_slower_pools_and_no_request_waits_30_ms()
-> Result<(), Failure> {
    for seed in [1, 3, 5] {
        let mut world = World::with_a_database(seed)?;
        let moving = |world: &mut World, pool| {
            world.longest_wait();
            let there_and_then = |it: &mut World| {
                let id = it.begin_move(pool)?;
                assert_eq!(it.await_job(&id)?, JobState::Done);
                Ok(())
            };
            Ok::<_, Failure>((world.commit_p99(there_and_then)?, world.longest_wait()))
        };
        let there = moving(&mut world, SECOND)?;
        let calm = world.commit_p99(|it| it.run_for(STRETCH))?;
        let back = moving(&mut world, "default")?;
        println!(
            "seed {seed}: calm {calm:?}, p99 and longest wait there {there:?} and back {back:?}"
        );
        assert!([there, back].iter().all(|it| it.0 <= calm * 2 && it.1 <= millis(30)));
        world.calm()?;
        world.judge()?;
    }
    Ok(())
}

#[test]
fn a_move_costs_by_the_data_and_not_by_the_size() -> Result<(), Failure> {
    let mut costs = Vec::new();
    for size_bytes in [16 << 30, 8 << 40] {
        let mut world = World::with_a_database(1)?;
        world.call(Request::Resize { name: "vol0".to_owned(), size_bytes })?;
        world.nemesis.guests_rest = true;
        world.run_for(STRETCH)?;
        let (began, id) = (world.now, world.begin_move(SECOND)?);
        assert_eq!(world.await_job(&id)?, JobState::Done);
        costs.push((world.carried(), world.now - began));
    }
    println!("operations and time: {costs:?}");
    assert!(costs[0].0 > 0 && costs[1].0 <= costs[0].0 + 2 && costs[1].1 <= costs[0].1 * 2);
    Ok(())
}

#[test]
fn a_goal_that_goes_dark_before_the_turn_keeps_no_guest_waiting() -> Result<(), Failure> {
    let mut world = World::with_a_database(1)?;
    let id = world.begin_move(SECOND)?;
    assert!(world.run_until(STRETCH, |it| it.carried() > 0)?);
    world.longest_wait();
    world.servers_of_the_second_pool().into_iter().for_each(|it| world.cut_for(it, STRETCH));
    let answers = world.disks[0].answers;
    world.run_for(STRETCH / 2)?;
    assert!(world.disks[0].answers > answers + 1000);
    assert!(world.longest_wait() <= millis(30));
    world.run_for(STRETCH)?;
    assert_eq!(world.await_job(&id)?, JobState::Done);
    world.calm()?;
    world.judge()
}

#[test]
fn a_clone_and_an_export_that_miss_the_whole_move_wait_and_then_read_on() -> Result<(), Failure> {
    let mut world = World::with_a_database(1)?;
    let (snapshot, host) = (world.take_snapshot_of(0)?, world.machines_of(Role::Gateway)[0]);
    world.insist("no snapshot", |it| Ok(it.confirm_snapshots()?.then_some(())))?;
    assert!(world.clone_from(snapshot, host)?);
    // The clone's would soon have overwritten all that it has from its parent.
    world.stop_guests(|_| true);
    world.back_up(snapshot, host)?;
    world.detach(0, false)?;
    let wall = world.build_wall(&[host], &world.machines_of(Role::Manager), (true, true));
    world.undo_after(STRETCH * 2, wall);
    let (began, id) = (world.now, world.begin_move(SECOND)?);
    assert_eq!(world.await_job(&id)?, JobState::Done);
    assert!(world.now - began < STRETCH);
    world.start_guest(1, host);
    world.attach(0, host, false)?;
    world.settle_archive()?;
    world.judge()?;
    assert!(
        world.into_tally().count("lane", "gateway: clone's read followed its parent's move") > 0
    );
    Ok(())
}

/// A volume of one group, in a pool of nine drives, has grown to the size of one and a half.
fn with_a_grown_volume() -> Result<World<'static>, Failure> {
    let mut scenario = Scenario::draw(0, Some(Profile::MovePlots));
    let (servers_per_rack, drives_per_shard, drive_blocks) = (3, 1, 4096);
    let (groups_per_drive, groups_per_volume) = (4, 1);
    scenario.topology = Topology {
        servers_per_rack,
        drives_per_shard,
        drive_blocks,
        groups_per_drive,
        groups_per_volume,
        ..scenario.topology
    };
    scenario.spreads = true;
    let mut world = World::new(scenario, None);
    world.boot()?;
    world.await_balance()?;
    (world.nemesis.guests_rest, world.excuses.has_filled_drives) = (true, true);
    let [small, large] = [1, drive_blocks * 3 / 2].map(|it| Workload::filler(&mut world.dice, it));
    world.create_volume(small)?;
    assert_eq!(world.disks[0].info.groups.len(), 1);
    world.call(Request::Resize { name: "vol0".to_owned(), size_bytes: large.volume_bytes() })?;
    world.run_for(STRETCH)?;
    world.disks[0].workload = large;
    Ok(world)
}

/// Writes these, with a pause after each, and gives those that were refused.
fn fill(world: &mut World, regions: Vec<Extent>, pause: Duration) -> Result<Vec<Extent>, Failure> {
    let mut refused = Vec::new();
    for region in regions {
        let before = world.tally.count("guest-error", "no-space");
        world.dictate(0, &[saved_write(region)]);
        world.await_answers()?;
        refused.extend((world.tally.count("guest-error", "no-space") > before).then_some(region));
        world.run_for(pause)?;
    }
    Ok(refused)
}

#[test]
fn a_grown_volume_is_spread_as_it_fills_but_not_while_the_balancer_is_paused() -> Result<(), Failure>
{
    let mut world = with_a_grown_volume()?;
    let mut first = Vec::from_iter(world.disks[0].workload.regions());
    let rest = first.split_off(first.len() / 4);
    let has_moved = |it: &World| it.mover.bodies_of(it.disks[0].info.id).next().is_some();
    world.call(Request::PauseBalancer { paused: true })?;
    assert_eq!(fill(&mut world, first, Duration::ZERO)?, []);
    assert!(!world.run_until(STRETCH * 2, has_moved)?);
    world.call(Request::PauseBalancer { paused: false })?;
    assert!(world.run_until(STRETCH, has_moved)?);
    assert_eq!(fill(&mut world, rest, millis(1000))?, []);
    world.quiesce()?;
    world.judge()
}

#[test]
#[should_panic = "the pool has room"]
fn known_bug_a_grown_volume_that_is_filled_quickly_is_refused_room() {
    let mut world = with_a_grown_volume().unwrap();
    let all = Vec::from_iter(world.disks[0].workload.regions());
    let refused = fill(&mut world, all, Duration::ZERO).unwrap();
    world.run_for(STRETCH * 4).unwrap();
    assert_eq!(fill(&mut world, refused.clone(), millis(100)).unwrap(), [], "it is not spread");
    assert_eq!(refused, [], "the pool has room");
}
