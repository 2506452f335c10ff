//! Volumes that name their hypervisor.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use holdfast_block::DriveId;
use holdfast_manager::Config;
use holdfast_manager::api::{ErrorKind, NewVolume, Request, Response, VolumeInfo};

use crate::world::{ManagerNode, World, create};

fn create_near(number: u64, hypervisor: &str) -> Request {
    let size_bytes = (50 + number * 7919 % 451) << 30;
    let Request::Create(new) = create(&format!("v{number}"), size_bytes, number) else { panic!() };
    Request::Create(NewVolume { hypervisor: Some(hypervisor.into()), ..new })
}

fn create_all(world: &mut World, count: u64, hypervisor: impl Fn(u64) -> u64) -> Vec<VolumeInfo> {
    let mut calls = VecDeque::new();
    let volumes = (0..count).map(|number| {
        if calls.is_empty() {
            let request = |it| create_near(it, &format!("gw{}", hypervisor(it)));
            calls.extend((number..number + 20).map(|it| world.ask(0, request(it))));
        }
        match world.answer_soon(calls.pop_front().unwrap()) {
            Ok(Response::Volume(volume)) => volume,
            other => panic!("{other:?}"),
        }
    });
    volumes.collect()
}

fn fullest_over_mean(world: &World, volumes: &[VolumeInfo]) -> f64 {
    let (groups, mut bytes) = (world.groups(), BTreeMap::<DriveId, u64>::new());
    for volume in volumes {
        assert_eq!(BTreeSet::from_iter(&volume.groups).len(), volume.groups.len());
        for drive in volume.groups.iter().flat_map(|id| groups[id.0 as usize].counted()) {
            *bytes.entry(drive).or_default() += volume.size_bytes / volume.groups.len() as u64;
        }
    }
    (bytes.values().max().unwrap() * bytes.len() as u64) as f64 / bytes.values().sum::<u64>() as f64
}

/// As in the full fleet, there are 11 volumes and one copyset for each drive.
fn small_fleet() -> World {
    let mut world = World::new(15, 30, 3);
    let config = Config { copysets: 90, groups_per_volume: 4, ..Config::default() };
    world.managers = vec![ManagerNode::with(world.now, config)];
    world.run_until_healthy(30);
    world
}

#[test]
fn a_hypervisors_volumes_share_three_drives() {
    let mut world = small_fleet();
    let volumes = create_all(&mut world, 1000, |number| number % 25);
    let groups = world.groups();
    let home = |(number, volume): (usize, &VolumeInfo)| {
        (number % 25, BTreeSet::from_iter(groups[volume.groups[3].0 as usize].counted()))
    };
    let homes = BTreeSet::from_iter(volumes.iter().enumerate().map(home)).len();
    let fullest = fullest_over_mean(&world, &volumes);
    assert!(homes <= 35 && fullest < 1.18, "{homes} homes, and {fullest:.3} of the mean");
}

#[test]
fn nobody_fills_a_drive_by_naming_one_hypervisor_for_everything() {
    let mut world = small_fleet();
    let volumes = create_all(&mut world, 1000, |_| 0);
    let fullest = fullest_over_mean(&world, &volumes);
    assert!(fullest < 1.18, "{fullest:.3}");
}

#[test]
fn a_hypervisors_name_is_checked_but_need_not_exist_or_be_repeated() {
    let mut world = World::healthy(3, 3, 2);
    assert_eq!(world.call(0, create_near(1, "no such")).unwrap_err().kind, ErrorKind::Invalid);
    let made = world.call(0, create_near(1, "gw1")).unwrap();
    let Response::Volume(volume) = &made else { panic!("{made:?}") };
    assert_eq!(BTreeSet::from_iter(&volume.groups).len(), 12);
    assert_eq!(world.call(0, create_near(1, "gw2")).unwrap(), made);
}
