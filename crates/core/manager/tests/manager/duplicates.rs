//! A drive that was copied to another medium takes its original's place only if no group needs that.

use holdfast_manager::api::{DriveCondition, DriveStatus, MapRebuildState};
use holdfast_map::{Endpoint, Start};
use holdfast_wire::control::{Author, LeaseRequest, Medium, Past, Standing, Starter, ToManager};

use crate::map::without;
use crate::map_rebuild::{APPLY, lose_etcd_and_managers, rebuild};
use crate::server::Bay;
use crate::world::World;

fn starter(footing: u128, opening: Option<u64>) -> Starter {
    Starter { footing: Some(Medium(footing)), opening }
}

fn after_a_fifth_start() -> World {
    let mut world = World::healthy(3, 3, 1);
    let bay = &mut world.servers[0].bays[0];
    (bay.starts, bay.starter, bay.known_starts) = (5, starter(1, Some(1)), None);
    world.run(2);
    world
}

fn standing_of_a_duplicate(others_run: bool) -> Standing {
    standing_of(others_run, |bay| bay.is_duplicate = true)
}

fn standing_of(others_run: bool, change: impl FnOnce(&mut Bay)) -> Standing {
    standing_beside([others_run; 2], change)
}

/// The first server's drive returns, changed. `others_run` says which of the other two servers do.
fn standing_beside(others_run: [bool; 2], change: impl FnOnce(&mut Bay)) -> Standing {
    let mut world = after_a_fifth_start();
    world.servers[0].up = false;
    world.run(5);
    world.servers.iter_mut().skip(1).zip(others_run).for_each(|(it, runs)| it.up = runs);
    world.run(5);
    let bay = &mut world.servers[0].bays[0];
    bay.known_starts = None;
    change(bay);
    world.servers[0].up = true;
    world.run(2);
    world.servers[0].bays[0].standing
}

#[test]
fn a_duplicate_stands_aside_unless_its_groups_serve() {
    assert_eq!(standing_of_a_duplicate(true), Standing::Clear);
    assert_eq!(standing_of_a_duplicate(false), Standing::OriginalIsNeeded);
}

#[test]
fn of_two_media_that_count_the_same_start_the_second_is_told_so() {
    let mut world = World::healthy(3, 3, 1);
    let first = world.servers[0].bays[0].medium;
    for (medium, expected) in [(Medium(7), Standing::Displaced), (first, Standing::Clear)] {
        let bay = &mut world.servers[0].bays[0];
        (bay.medium, bay.known_starts) = (medium, None);
        world.run(2);
        assert_eq!(world.servers[0].bays[0].standing, expected);
    }
}

#[test]
fn an_earlier_start_of_a_drive_gets_no_lease_and_changes_no_group() {
    for (behind, asks_for_lease) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut world = World::healthy(3, 3, 1);
        let record = world.groups().remove(0);
        let (drive, group, config) = (record.primary, record.id, record.config);
        let server = world.servers.iter().position(|it| it.bays[0].drive == drive).unwrap();
        let from = Endpoint::Shard(world.servers[server].id);
        let author = Author { drive, starts: world.servers[server].bays[0].starts - behind };
        let is_granted = if asks_for_lease {
            let lease = LeaseRequest { author, group, config, nonce: 1 };
            (0..3).for_each(|manager| world.tell(manager, from, ToManager::AskLease(lease)));
            world.run(1);
            world.servers[server].may_read_alone(group)
        } else {
            let proposal = without(&record, 1);
            world.tell(0, from, ToManager::Propose(vec![(author, proposal.clone())]));
            (0..2).for_each(|_| world.tick());
            let after = world.groups().remove(0);
            after.counted().all(|it| proposal.counted.contains(&it))
        };
        assert_eq!(is_granted, behind == 0, "lease: {asks_for_lease}");
    }
}

/// Its manager has accepted it, and another then counts the clone's start before etcd has the swap.
#[test]
fn a_proposal_that_a_later_start_overtakes_changes_no_group() {
    for is_overtaken in [false, true] {
        let mut world = World::healthy(3, 3, 1);
        let record = world.groups().remove(0);
        let server =
            world.servers.iter().position(|it| it.bays[0].drive == record.primary).unwrap();
        let (from, starts) = (world.servers[server].id, world.servers[server].bays[0].starts);
        let proposal = (Author { drive: record.primary, starts }, without(&record, 1));
        world.script.nobody_reports = true;
        world.managers[0].held_edits = Some(Vec::new());
        world.tell(0, Endpoint::Shard(from), ToManager::Propose(vec![proposal]));
        world.servers[server].bays[0].starts += u64::from(is_overtaken);
        let enrolment = world.servers[server].enrolment(0);
        world.tell(1, Endpoint::Shard(from), ToManager::Enrol(enrolment));
        (0..20).for_each(|_| world.tick());
        assert_eq!(
            world.servers[server].bays[0].known_starts,
            Some(starts + u64::from(is_overtaken))
        );
        world.release_edits(0);
        world.run(2);
        assert_eq!(world.groups()[0].config == record.config, is_overtaken);
    }
}

#[test]
fn a_displaced_drive_stands_aside_too_unless_an_operator_has_vouched_for_it() {
    for (past, starts, others_run, expected) in [
        (Past::Recorded, 4, false, Standing::OriginalIsNeeded),
        (Past::Recorded, 5, false, Standing::OriginalIsNeeded),
        (Past::Recorded, 4, true, Standing::Displaced),
        (Past::Unrecorded, 4, false, Standing::OriginalIsNeeded),
        (Past::Unrecorded, 5, false, Standing::Displaced),
        (Past::VouchedFor, 4, false, Standing::Displaced),
    ] {
        let change = |it: &mut Bay| (it.medium, it.past, it.starts) = (Medium(7), past, starts);
        assert_eq!(standing_of(others_run, change), expected, "{past:?} {starts}");
    }
}

/// The survivor may be a copy that was falsely adopted as the newest, and would overwrite it.
#[test]
fn a_lone_survivor_is_given_a_duplicate_but_no_displaced_drive() {
    for others_run in [[true, false], [false, true]] {
        let displaced =
            |it: &mut Bay| (it.medium, it.past, it.starts) = (Medium(7), Past::Recorded, 4);
        assert_eq!(standing_beside(others_run, displaced), Standing::OriginalIsNeeded);
        assert_eq!(standing_beside(others_run, |it| it.is_duplicate = true), Standing::Clear);
    }
}

#[test]
fn media_of_one_name_are_told_apart_by_their_footings_and_their_openings() {
    for (said, expected) in [
        (starter(1, None), Standing::Clear),
        (starter(1, Some(2)), Standing::Displaced),
        (starter(2, None), Standing::Displaced),
    ] {
        assert_eq!(standing_of(true, |it| it.starter = said), expected);
    }
}

#[test]
fn the_report_of_an_earlier_start_shows_no_drive() {
    let mut world = after_a_fifth_start();
    for (count, expected) in [(5, 3), (4, 2)] {
        world.servers[0].bays[0].start = Start::number(count);
        world.run(2);
        let is_up = |it: &&_| matches!(it, DriveStatus { condition: DriveCondition::Up, .. });
        assert_eq!(world.status(0).drives.iter().filter(is_up).count(), expected);
    }
}

/// Its clone made the fifth start and has died, and no drive that answers the rebuild has heard of that.
#[test]
#[should_panic(expected = "the original counts as current")]
fn known_bug_a_woken_original_is_current_once_the_map_has_lost_its_clones_start() {
    let mut world = World::healthy(3, 3, 1);
    let catalogs = world.catalogs.entries.clone();
    (world.servers[0].bays[0].starts, world.servers[0].bays[0].known_starts) = (5, None);
    world.run(2);
    lose_etcd_and_managers(&mut world);
    world.catalogs.entries = catalogs;
    let bay = &mut world.servers[0].bays[0];
    (bay.starts, bay.start) = (4, Start::number(4));
    let routes = world.servers.iter_mut().flat_map(|it| it.routes.values_mut());
    routes.flat_map(|it| &mut it.sites).for_each(|it| it.start = Start::number(1));
    assert_eq!(rebuild(&mut world, 0, APPLY).state, MapRebuildState::Done);
    world.run(5);
    let is_up = |it: &DriveStatus| it.condition == DriveCondition::Up;
    assert!(!world.status(0).drives.iter().all(is_up), "the original counts as current");
}

/// Release 2 recorded no footing, and the names of its medium were copied with the disk.
#[test]
#[should_panic(expected = "the clone is believed")]
fn known_bug_a_clone_from_release_2_is_believed_if_it_is_upgraded_first() {
    let mut world = World::healthy(3, 3, 1);
    world.servers.iter_mut().for_each(|it| it.up = false);
    world.run(5);
    let clone = &mut world.servers[0];
    (clone.up, clone.bays[0].starter, clone.bays[0].known_starts) = (true, starter(2, None), None);
    clone.bays[0].past = Past::Recorded;
    world.run(2);
    assert!(world.servers[0].bays[0].known_starts.is_some());
    assert_ne!(world.servers[0].bays[0].standing, Standing::Clear, "the clone is believed");
}
