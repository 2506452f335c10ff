//! The rules of an upgrade from the last release to this one.

use holdfast_manager::Config;
use holdfast_manager::api::{FinishUpgrade, MapRebuildState, Request, Response};
use holdfast_map::{Endpoint, GatewayId, LaneId, ManagerId};
use holdfast_wire::notice::Notice;
use holdfast_wire::{Build, Message, Node, Release};

use crate::map_rebuild::{APPLY, lose_etcd_and_managers, rebuild};
use crate::volumes::start;
use crate::world::{ManagerNode, World, assert_says};

const NEW: u8 = Release::LATEST.number();
const OLD: u8 = Release::PREVIOUS.number();

fn build(release: u8) -> Build {
    Build { release: Release::numbered(release), commit: 1 }
}

fn connect(world: &mut World, from: Endpoint, release: u8) {
    world.managers.iter_mut().for_each(|it| it.core.handle_build(from, build(release)));
}

fn server(world: &World, index: usize) -> Endpoint {
    Endpoint::Shard(world.servers[index].id)
}

fn manager_of(world: &World, release: u8) -> ManagerNode {
    ManagerNode::with(world.now, Config { build: build(release), ..Config::default() })
}

fn install_managers(world: &mut World, release: u8) {
    world.managers = world.managers.iter().map(|_| manager_of(world, release)).collect();
}

fn all_upgraded() -> World {
    let mut world = World::new(3, 4, 1);
    install_managers(&mut world, OLD);
    world.introduce_managers();
    world.run_until_healthy(20);
    install_managers(&mut world, NEW);
    world.introduce_managers();
    world.run_until_healthy(20);
    let managers = (0..3).map(|it| Endpoint::Manager(ManagerId(it)));
    for from in Vec::from_iter(managers.chain((0..4).map(|it| server(&world, it)))) {
        connect(&mut world, from, NEW);
    }
    world
}

fn finish(world: &mut World, release: u8) -> Result<(), String> {
    let request = Request::FinishUpgrade(FinishUpgrade { release });
    world.call(0, request).map(drop).map_err(|it| it.message)
}

#[test]
fn founding_picks_the_newest_release_that_every_process_speaks() {
    for oldest in [OLD, NEW] {
        let mut world = World::new(3, 4, 1);
        install_managers(&mut world, NEW);
        world.introduce_managers();
        connect(
            &mut world,
            Endpoint::Lane(LaneId { gateway: GatewayId::named("a"), index: 0 }),
            oldest,
        );
        world.run_until_healthy(20);
        assert_eq!(world.status(0).active_release, oldest);

        lose_etcd_and_managers(&mut world);
        world.run(5);
        assert_eq!(rebuild(&mut world, 0, APPLY).state, MapRebuildState::Done);
        world.run_until_healthy(20);
        assert_eq!(world.status(0).active_release, oldest);
    }
}

#[test]
fn one_old_process_holds_an_upgrade_back() {
    let mut world = all_upgraded();
    let name = format!("server {}", world.servers[1].name);
    for (old, name) in [(server(&world, 1), &*name), (Endpoint::Manager(ManagerId(2)), "manager 2")]
    {
        connect(&mut world, old, OLD);
        assert!(finish(&mut world, NEW).unwrap_err().contains(&format!(": {name}.")));
        connect(&mut world, old, NEW);
    }
    assert_eq!(world.status(1).active_release, OLD);
    assert_eq!(
        [NEW + 1, NEW, NEW, OLD, 0, NEW + 1].map(|it| finish(&mut world, it).is_ok()),
        [false, true, true, false, false, false]
    );
    assert_eq!(world.status(1).active_release, NEW);
}

#[test]
fn so_does_one_that_is_down_until_it_returns_or_is_removed() {
    let mut world = all_upgraded();
    start(&mut world, 0, "a", 1);
    assert!(finish(&mut world, NEW).unwrap_err().contains(": gateway a."));
    world.run(20);
    world.call(0, Request::RemoveGateway { gateway: "a".into() }).unwrap();
    world.servers[3].up = false;
    assert!(finish(&mut world, NEW).unwrap_err().contains(&world.servers[3].name));
    world.servers[3].up = true;
    world.run(2);
    finish(&mut world, NEW).unwrap();
}

#[test]
fn an_old_build_is_served_until_the_finish_and_refused_afterwards() {
    let mut world = all_upgraded();
    let old = server(&world, 0);
    let ping = |world: &mut World| {
        connect(world, old, OLD);
        let core = &mut world.managers[1].core;
        core.handle_message(world.now, old, Message::Ping { sent: 5 });
        let answers =
            Vec::from_iter(std::iter::from_fn(|| core.poll_message()).map(|it| it.message));
        connect(world, old, NEW);
        answers
    };
    assert_eq!(ping(&mut world), [Message::Pong { sent: 5 }]);
    finish(&mut world, NEW).unwrap();
    world.managers[2] = manager_of(&world, OLD);
    world.run(5);
    assert_eq!(ping(&mut world), [Message::Notice(Notice::Unspoken(build(NEW).release))]);
    let unspoken = [1, 2].map(|it| world.managers[it].core.unspoken_release());
    assert_eq!(unspoken, [None, Some(build(NEW).release)]);
}

#[test]
fn the_active_release_survives_a_rebuild_of_the_map() {
    let mut world = all_upgraded();
    finish(&mut world, NEW).unwrap();
    lose_etcd_and_managers(&mut world);
    install_managers(&mut world, NEW);
    world.run(5);
    assert_eq!(rebuild(&mut world, 0, APPLY).state, MapRebuildState::Done);
    world.run_until_healthy(20);
    assert_eq!(world.status(0).active_release, NEW);
}

/// It takes effect whenever the drives save it, so an operator must not think that the old build can go back.
#[test]
fn a_finish_that_has_timed_out_is_shown_as_done() {
    let mut world = all_upgraded();
    world.catalogs.deaf_groups.extend(world.servers.iter().flat_map(|it| it.routes.keys()));
    assert!(finish(&mut world, NEW).unwrap_err().contains("waiting to be saved"));
    let Ok(Response::Upgrade(status)) = world.call(1, Request::ShowUpgrade) else { panic!() };
    assert_eq!((status.active_release, world.status(1).active_release), (NEW, NEW));
}

#[test]
fn a_cancelled_flattening_gives_its_room_back_before_the_upgrade_is_finished() {
    use crate::snapshots::{clone, run, take};
    let (mut world, name) = (all_upgraded(), || "vm".to_owned());
    let is_dropped = |world: &World| world.servers.iter().any(|it| !it.merges.is_empty());
    world.script.slow_verification = true;
    run(&mut world, [crate::world::create("db", 1 << 30, 1), take("db@a"), clone("db@a", "vm")]);
    run(&mut world, [Request::Flatten { name: name() }, Request::CancelFlatten { name: name() }]);
    assert!(!is_dropped(&world), "the parent has not been read");
    world.script.slow_verification = false;
    world.run(10);
    assert!(is_dropped(&world) && !world.volume(0, Request::Show { name: name() }).merging);
    assert_eq!(world.status(0).active_release, OLD);
}

const ACTIVE_RELEASE: &str = "holdfast/active-release";

/// Such a map has no record of its release. The managers start again, and have heard of no build.
pub fn as_of_release_2(world: &mut World) {
    world.etcd.entries.remove(ACTIVE_RELEASE).unwrap();
    install_managers(world, NEW);
}

fn left_by_release_2() -> World {
    let mut world = all_upgraded();
    as_of_release_2(&mut world);
    world.introduce_managers();
    world
}

/// The other managers may be serving processes of release 2, which this build cannot hear.
#[test]
fn a_lone_new_manager_changes_nothing_in_a_map_of_release_2() {
    let mut world = left_by_release_2();
    let before = world.etcd.revision();
    (0..3).for_each(|it| connect(&mut world, Endpoint::Manager(ManagerId(it)), OLD));
    world.run(20);
    assert_eq!(world.etcd.revision(), before);
    assert_says(&world.status(0), "run `holdfast upgrade finish` first");
}

#[test]
fn a_map_of_release_2_is_raised_once_that_shuts_nobody_out_who_could_be_served() {
    for are_managers_new in [false, true] {
        let mut world = left_by_release_2();
        let release = if are_managers_new { NEW } else { OLD };
        (0..3).for_each(|it| connect(&mut world, Endpoint::Manager(ManagerId(it)), release));
        for index in (0..4).filter(|_| !are_managers_new) {
            let from = server(&world, index);
            connect(&mut world, from, OLD);
        }
        world.run_until_healthy(20);
        assert!(world.etcd.entries.contains_key(ACTIVE_RELEASE));
        assert_eq!(world.status(0).active_release, OLD);
    }
}

/// A manager of release 3 could not write such a record again while it took release 2 to be active.
#[test]
fn a_new_map_names_its_release_before_it_has_any_drive() {
    let mut world = World::new(3, 4, 1);
    world.servers.iter_mut().for_each(|it| it.up = false);
    world.run(5);
    assert!(world.etcd.entries.is_empty(), "an etcd that may have been emptied is written to");
    world.servers.iter_mut().for_each(|it| it.up = true);
    while !world.etcd.entries.keys().any(|it| it.starts_with("holdfast/drives/")) {
        world.run(1);
    }
    let entries = &world.etcd.entries;
    let drives = entries.iter().filter(|it| it.0.starts_with("holdfast/drives/"));
    assert!(drives.map(|it| it.1.modified).min() > Some(entries[ACTIVE_RELEASE].modified));
}
