use std::collections::{BTreeMap, BTreeSet, VecDeque};

use holdfast_block::DriveId;
use holdfast_manager::api::{MapRebuildState, Response};

use crate::map_rebuild::{APPLY, lose_etcd_and_managers, rebuild};
use crate::server::Server;
use crate::world::{World, assert_says, create};

fn span<T>(counts: &BTreeMap<T, usize>) -> (usize, usize) {
    (*counts.values().min().unwrap(), *counts.values().max().unwrap())
}

fn tally<T: Ord>(things: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
    things.fold(BTreeMap::new(), |mut counts, thing| {
        *counts.entry(thing).or_default() += 1;
        counts
    })
}

#[test]
fn a_tiny_cluster_gets_few_groups() {
    assert_eq!(World::healthy(3, 3, 1).groups().len(), 3);
    let groups = World::healthy(3, 3, 2).groups();
    assert_eq!(groups.len(), 12);
    assert_eq!(span(&tally(groups.iter().map(|group| group.primary))), (2, 2));
}

#[test]
fn two_racks_are_not_enough() {
    let mut world = World::new(2, 4, 2);
    world.run(20);
    assert_says(&world.status(0), "2 of the 3 racks");
    assert!(world.call(0, create("early", 1 << 30, 1)).is_err());
    world.servers.push(Server::new(4, 2, 2));
    world.run_until_healthy(20);
    assert!(world.servers.iter().flat_map(Server::working).all(|drive| world.load(drive) > 0));
}

#[test]
fn drives_added_later_are_used() {
    let mut world = World::healthy(3, 3, 2);
    world.servers.push(Server::new(3, 0, 2));
    world.run(1);
    world.run_until_healthy(20);
    assert!(world.servers[3].working().all(|drive| world.load(drive) == 5));
    assert_eq!(world.groups().len(), 22);
    assert!(world.groups().iter().all(|group| world.racks_of(group) == 3));
}

/// The fewest and the most other drives that any one shares a group with.
fn partners_in_an_even_fleet(world: &World) -> (usize, usize) {
    let groups = world.groups();
    assert!(groups.iter().all(|group| world.racks_of(group) == 3));
    let loads = span(&tally(groups.iter().flat_map(|group| group.counted())));
    let leads = span(&tally(groups.iter().map(|group| group.primary)));
    let mut partners = BTreeMap::<DriveId, BTreeSet<DriveId>>::new();
    for (group, drive) in groups.iter().flat_map(|g| g.counted().map(move |drive| (g, drive))) {
        partners.entry(drive).or_default().extend(group.counted().filter(|&other| other != drive));
    }
    let partners = span(&partners.iter().map(|(drive, set)| (drive, set.len())).collect());
    println!("{} groups; a drive is in {loads:?}, leads {leads:?}", groups.len());
    println!("and has {partners:?} partners");
    assert!(loads.0 >= 32 && loads.1 <= 33 && leads.0 >= 8 && leads.1 <= 13);
    partners
}

/// It has too few groups to put several on one copyset.
#[test]
fn a_drive_of_a_middling_cluster_has_other_partners_in_nearly_every_group() {
    assert!(partners_in_an_even_fleet(&World::healthy(14, 28, 12)).0 >= 52);
}

/// 300 servers of 12 drives in 15 racks, with three managers founding at once.
#[test]
fn a_large_fleet_is_filled_evenly() {
    let mut world = World::new(15, 300, 12);
    // On smaller drives than Harrowgate's, these volumes would count as large.
    let bays = world.servers.iter_mut().flat_map(|it| &mut it.bays);
    bays.for_each(|bay| bay.blocks = 15_000_000_000_000 / 4096);
    world.run_until_healthy(20);
    let groups = world.groups();
    assert_eq!(partners_in_an_even_fleet(&world), (6, 6));
    let copysets = tally(groups.iter().map(|group| BTreeSet::from_iter(group.counted())));
    assert_eq!((copysets.len(), span(&copysets)), (3600, (10, 11)));

    // Nobody needs the servers' reports to place volumes.
    world.script.nobody_reports = true;
    world.managers.truncate(1);
    let mut shares = BTreeMap::<DriveId, usize>::new();
    // Each change waits for a round of noting by thousands of drives, which calls made together share.
    let gibibytes = |number: u64| 50 + number * 7919 % 451;
    let mut calls = VecDeque::new();
    for number in 0..40_000 {
        if calls.is_empty() {
            let request = |it| create(&format!("v{it}"), gibibytes(it) << 30, it);
            calls.extend((number..number + 20).map(|it| world.ask(0, request(it))));
        }
        let answer = world.answer_soon(calls.pop_front().unwrap());
        let Ok(Response::Volume(volume)) = answer else { panic!("{answer:?}") };
        assert_eq!(BTreeSet::from_iter(&volume.groups).len(), 4);
        for drive in volume.groups.iter().flat_map(|id| groups[id.0 as usize].counted()) {
            *shares.entry(drive).or_default() += gibibytes(number) as usize;
        }
    }
    let fullest = span(&shares).1 as f64 * 3600.0 / shares.values().sum::<usize>() as f64;
    println!("with 40,000 volumes of 50-500G the fullest drive has {fullest:.3} of the mean");
    assert!(fullest < 1.1);
}

/// Each group is founded by a swap of its own, and here one of those is lost.
#[test]
fn a_founding_that_fails_leaves_no_hole_for_a_rebuild_to_doubt() {
    let mut world = World::new(3, 6, 1);
    world.managers.truncate(1);
    world.etcd.loses_once = Some("holdfast/groups/1");
    world.run_until_healthy(20);
    world.run(5);
    assert_eq!(world.etcd.loses_once, None);
    assert!(world.groups().iter().zip(0..).all(|(group, number)| group.id.0 == number));
    lose_etcd_and_managers(&mut world);
    world.servers[0].up = false;
    assert_eq!(rebuild(&mut world, 0, APPLY).state, MapRebuildState::Done);
}

#[test]
fn servers_that_fall_silent_during_the_founding_cause_no_moves() {
    let mut world = World::new(15, 30, 12);
    while world.groups().is_empty() {
        world.tick();
    }
    // A rack is silent for a while, and etcd is too slow for the founding to end before that shows.
    for (is_up, is_cut, seconds) in [(false, true, 4), (false, false, 3), (true, false, 0)] {
        (world.servers[0].up, world.servers[15].up) = (is_up, is_up);
        world.managers.iter_mut().for_each(|it| it.cut_from_etcd = is_cut);
        world.run(seconds);
    }
    world.run_until_healthy(20);
    assert_eq!(world.most_members(), 3);
    assert!(world.status(0).balanced);
}

/// Release 1 founded each group in a swap of its own.
#[test]
fn a_hole_that_an_earlier_founding_left_is_filled() {
    let mut world = World::healthy(3, 6, 1);
    assert!(world.etcd.entries.remove("holdfast/groups/1").is_some());
    world.servers.iter_mut().for_each(|it| it.routes.retain(|id, _| id.0 != 1));
    crate::old_maps::restart_managers(&mut world);
    world.run(60);
    assert!(world.groups().iter().zip(0..).all(|(group, number)| group.id.0 == number));
}

/// Nothing that runs has seen the old map, and only the managers' files of marks show that there was one.
#[test]
fn blank_drives_found_a_cluster_in_an_emptied_etcd_only_on_an_operators_word() {
    let mut world = World::healthy(3, 3, 1);
    let mut marks = holdfast_map::ProgressMarks::default();
    marks.raise(&world.groups()[0], holdfast_block::Epoch { config: 1, round: 1 }.at(7));
    world.servers.iter_mut().for_each(|it| it.up = false);
    crate::map_rebuild::lose_etcd_and_managers(&mut world);
    world.managers.iter_mut().for_each(|it| it.core.handle_marks(&marks));
    world.catalogs = Default::default();
    world.servers.extend((3..6).map(|it| crate::server::Server::new(it, it % 3, 1)));
    world.run(30);
    assert!(world.groups().is_empty(), "a second cluster has been founded");
    assert!(world.status(0).problems.iter().any(|it| it.remedy.contains("map confirm")));
    // It has confirmed the map, but has no group to save that in yet.
    world.call(0, holdfast_manager::api::Request::ConfirmMap).unwrap_err();
    world.run_until_healthy(30);
}
