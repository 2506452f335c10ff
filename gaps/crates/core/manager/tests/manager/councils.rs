//! The managers change, by any number at once, and there are never two majorities of them.

use holdfast_manager::api::{MapRebuildState, Request};

use crate::announcements::with_survivors_that_go_on;
use crate::map_rebuild::{APPLY, lose_etcd_and_managers, rebuild};
use crate::old_maps::{restart_managers, set_up};
use crate::splits::{is_stalled, lose_manager, may_read_alone, server};
use crate::world::{ManagerNode, World, assert_says, create};

const SIZE: u64 = 1 << 30;
const FIVE: [usize; 5] = [0, 1, 2, 3, 4];

fn with_a_volume() -> World {
    let mut world = World::healthy(3, 3, 1);
    world.introduce_managers();
    world.volume(0, create("db", SIZE, 1));
    world.run(2);
    world
}

/// Only they have the new cluster file.
fn start_two_more(world: &mut World) {
    for own in [3, 4] {
        world.managers.push(ManagerNode::new(world.now));
        world.list_managers(own, &FIVE);
    }
    world.run(3);
}

fn show() -> Request {
    Request::Show { name: "db".into() }
}

fn grow() -> Request {
    Request::Resize { name: "db".into(), size_bytes: 2 * SIZE }
}

fn answers_without(world: &mut World, mute: &[usize]) -> bool {
    mute.iter().for_each(|&it| world.managers[it].is_mute = true);
    let is_answered = world.call(0, show()).is_ok();
    mute.iter().for_each(|&it| world.managers[it].is_mute = false);
    is_answered
}

/// Managers from 2 on get a copy of etcd, and hear no server.
fn fork(world: &mut World) {
    world.managers[2].fork = Some(world.etcd.clone());
    for node in &mut world.managers[2..] {
        (node.shares_the_fork, node.deaf_to, node.is_walled_off) = (true, [0, 1, 2].into(), true);
    }
    world.wall = Some(3);
}

#[test]
fn two_managers_added_at_once_make_no_second_majority() {
    let mut world = with_a_volume();
    start_two_more(&mut world);
    fork(&mut world);
    world.list_managers(2, &FIVE);
    world.run(5);
    world.volume(0, grow());
    world.call(2, show()).expect_err("a stale answer");
}

/// Manager 1 is on another machine than the map says, and nobody knows whether the first still runs.
#[test]
fn nor_does_a_replacement_beside_the_machine_that_it_replaces() {
    let mut world = with_a_volume();
    world.managers[2].is_mute = true;
    [0, 1].into_iter().for_each(|own| world.list_managers(own, &[0, 11, 2]));
    world.run(3);
    world.call(0, show()).unwrap_err();
    assert_says(&world.status(0), "lists other managers");

    world.managers[2].is_mute = false;
    world.list_managers(2, &[0, 11, 2]);
    world.run(3);
    assert!(answers_without(&mut world, &[2]));
}

#[test]
fn three_become_five_and_three_again_in_one_step_each() {
    let mut world = with_a_volume();
    start_two_more(&mut world);
    assert!(!answers_without(&mut world, &[1, 2]) && answers_without(&mut world, &[2, 3, 4]));
    (0..3).for_each(|own| world.list_managers(own, &FIVE));
    world.run(3);
    assert!(answers_without(&mut world, &[1, 2]) && !answers_without(&mut world, &[2, 3, 4]));
    [3, 4].into_iter().for_each(|it| lose_manager(&mut world, it));
    (0..3).for_each(|own| world.list_managers(own, &[0, 1, 2]));
    world.run(3);
    assert!(answers_without(&mut world, &[2]) && world.status(0).problems.is_empty());
}

#[test]
fn a_change_that_could_not_end_is_not_begun() {
    let mut world = with_a_volume();
    (0..3).for_each(|own| world.list_managers(own, &[0, 1, 2, 3, 4, 5, 6]));
    world.run(5);
    world.volume(0, grow());
}

#[test]
fn a_change_ends_only_once_most_of_the_old_members_follow_it() {
    let mut world = with_a_volume();
    start_two_more(&mut world);
    (0..3).for_each(|own| world.list_managers(own, &FIVE));
    let is_changing = |world: &World| {
        let problems = world.managers[0].core.status(world.now).problems;
        problems.iter().any(|it| it.what.contains("managers are changing"))
    };
    let before = world.etcd.revision();
    while world.etcd.revision() == before {
        world.tick();
    }
    [1, 2].into_iter().for_each(|it| lose_manager(&mut world, it));
    world.run(5);
    assert!(is_changing(&world));
}

/// Two of the old three may have endorsed a failover under another etcd, and three of the five not know.
#[test]
fn a_new_council_helps_no_survivor_whose_rivals_it_has_not_heard() {
    let mut world = with_survivors_that_go_on(3, 12, 2);
    start_two_more(&mut world);
    let is_hit = |drive| [1, 2].contains(&server(drive));
    let mut groups = world.groups().into_iter();
    let group = groups.find(|it| it.counted().filter(|&it| is_hit(it)).count() == 2).unwrap();
    let survivor = group.counted().find(|&it| !is_hit(it)).unwrap();
    [1, 2].into_iter().for_each(|it| lose_manager(&mut world, it));
    set_up(&mut world, |server| server != 1 && server != 2);
    world.run(5);
    world.managers[1] = ManagerNode::new(world.now);
    [0, 1].into_iter().for_each(|own| world.list_managers(own, &FIVE));
    world.run(20);
    assert!(world.call(4, Request::List(Default::default())).is_ok());
    assert!(is_stalled(&world, &world.groups()[group.id.0 as usize]));
    assert!(!may_read_alone(&mut world, 0..5, group.id, survivor));
}

fn replace_every_machine(world: &mut World) {
    (0..3).for_each(|own| world.list_managers(own, &[10, 11, 12]));
    world.run(6);
}

#[test]
fn managers_that_are_all_lost_are_given_up_by_an_operator() {
    let mut world = with_a_volume();
    restart_managers(&mut world);
    replace_every_machine(&mut world);
    world.call(0, show()).unwrap_err();
    assert_says(&world.status(0), "holdfast map confirm");
    world.call(0, Request::ConfirmMap).unwrap();
    world.volume(1, grow());
}

#[test]
fn a_rebuild_keeps_the_council_even_if_it_is_made_by_other_managers() {
    let mut world = with_a_volume();
    start_two_more(&mut world);
    lose_etcd_and_managers(&mut world);
    world.list_managers(0, &FIVE);
    assert_eq!(rebuild(&mut world, 0, APPLY).state, MapRebuildState::Done);
    [1, 2].into_iter().for_each(|it| lose_manager(&mut world, it));
    world.run(5);
    world.call(0, show()).unwrap_err();

    world.managers.truncate(3);
    lose_etcd_and_managers(&mut world);
    replace_every_machine(&mut world);
    assert_eq!(rebuild(&mut world, 0, APPLY).state, MapRebuildState::Done);
    world.run(5);
    world.call(0, show()).unwrap_err();
    world.call(0, Request::ConfirmMap).unwrap();
    world.volume(1, grow());
}

/// Manager 2's machine is restored from a time when it was the only one, etcd and cluster file included.
#[test]
fn a_rebuild_under_an_old_cluster_file_makes_no_second_majority() {
    let mut world = with_a_volume();
    world.managers[2] = ManagerNode::new(world.now);
    world.list_managers(2, &[2]);
    world.managers[2].fork = Some(Default::default());
    world.managers[..2].iter_mut().for_each(|it| it.deaf_to = [0, 1, 2].into());
    world.managers[2].is_mute = true;
    world.run(5);
    assert_eq!(rebuild(&mut world, 2, APPLY).state, MapRebuildState::Done);
    world.run(5);
    let answers = [world.call(2, grow()), world.call(0, show())];
    assert!(answers.iter().any(Result::is_err), "a stale answer: {answers:?}");
}

/// The command goes to every manager, and the one that is left of the old three has yet to get the new file.
#[test]
fn a_confirmation_does_not_bring_lost_managers_back() {
    let mut world = with_a_volume();
    for own in [1, 2] {
        world.managers[own] = ManagerNode::new(world.now);
        world.list_managers(own, &[0, 11, 12]);
    }
    world.run(6);
    let have_agreed = [2, 1, 0].map(|it| world.call(it, Request::ConfirmMap).is_ok());
    assert_eq!(have_agreed, [true, true, false]);
    world.volume(1, grow());
}

#[test]
fn a_change_ends_wherever_the_managers_restart_or_etcd_is_lost() {
    for (steps, loses_etcd) in (1..=4).flat_map(|it| [(it, false), (it, true)]) {
        let mut world = with_a_volume();
        start_two_more(&mut world);
        (0..3).for_each(|own| world.list_managers(own, &FIVE));
        let until = world.etcd.revision() + steps;
        let has_come = (0..10_000).any(|_| {
            world.tick();
            world.etcd.revision() >= until
        });
        assert!(has_come);
        restart_managers(&mut world);
        if loses_etcd {
            world.etcd = Default::default();
            assert_eq!(rebuild(&mut world, 0, APPLY).state, MapRebuildState::Done);
        }
        world.run(10);
        assert!(answers_without(&mut world, &[1, 2]), "{steps} {loses_etcd}");
        assert!(!answers_without(&mut world, &[2, 3, 4]), "{steps} {loses_etcd}");
    }
}

#[test]
fn giving_up_lost_managers_gives_up_no_silent_drive() {
    let mut world = with_a_volume();
    set_up(&mut world, |server| server == 0);
    restart_managers(&mut world);
    world.run(10);
    world.call(0, show()).expect_err("the drives alone are reason to wait");
    restart_managers(&mut world);
    replace_every_machine(&mut world);
    world.run(10);
    world.call(0, Request::GiveUpManagers).unwrap_err();
    world.run(2);
    assert!(world.call(0, show()).is_err(), "the silent drives have lost their votes");

    set_up(&mut world, |server| server < 2);
    world.run(10);
    assert_says(&world.status(0), "holdfast map confirm --managers");
    let voters = world.etcd.entries["holdfast/electorate"].clone();
    world.call(0, Request::GiveUpManagers).unwrap();
    world.volume(1, show());
    assert_eq!(world.etcd.entries["holdfast/electorate"].value, voters.value);
}
