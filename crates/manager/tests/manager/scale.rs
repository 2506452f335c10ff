//! Nothing that managers write, read or send grows without bound as the map does.

use holdfast_manager::api::{Request, Response, SnapshotInfo};
use holdfast_manager::etcd::{Change, Event, Swap};

use crate::snapshots::{clone, delete, rollback, run, take, world_with};
use crate::world::{Seat, World, assert_says};

/// The most bytes that any one transaction writes, until the requests' work is done.
fn largest_write(world: &mut World, requests: impl IntoIterator<Item = Request>) -> usize {
    let before = world.etcd.revision();
    run(world, requests);
    let size = |revision| match world.etcd.change(revision) {
        Event::Changed { changes, .. } => changes.iter().map(Change::size_bytes).sum(),
        other => panic!("{other:?}"),
    };
    (before + 1..=world.etcd.revision()).map(size).max().unwrap()
}

fn ask_all(world: &mut World, requests: impl IntoIterator<Item = Request>) {
    requests.into_iter().for_each(|request| drop(world.call(0, request).unwrap()));
    while world.volume(0, Request::Show { name: "db".into() }).tidying {
        world.run(1);
    }
    world.run(4);
}

fn snapshots(world: &mut World, manager: usize) -> Vec<SnapshotInfo> {
    match world.call(manager, Request::ListAllSnapshots { after: None }) {
        Ok(Response::Snapshots(all)) => all,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_snapshot_costs_the_same_however_many_the_volume_has() {
    let mut world = world_with("db");
    let name = |n: usize| format!("db@hourly-{n:04}");
    ask_all(&mut world, (0..95).map(|n| take(&name(n))));
    let among_few = largest_write(&mut world, [take(&name(95)), delete(&name(40))]);
    ask_all(&mut world, (96..999).map(|n| take(&name(n))));
    // Thinning leaves a gap in the layers beside every snapshot that stays.
    ask_all(&mut world, (100..400).step_by(2).map(|n| delete(&name(n))));
    let among_many = largest_write(&mut world, [take(&name(999)), delete(&name(700))]);
    assert!(among_many < among_few * 3 / 2, "{among_few} bytes, and then {among_many}");
}

#[test]
fn a_clone_costs_the_same_however_many_the_snapshot_has() {
    let mut world = world_with("db");
    run(&mut world, [take("db@gold")]);
    let first = largest_write(&mut world, [clone("db@gold", "c000")]);
    ask_all(&mut world, (1..300).map(|n| clone("db@gold", &format!("c{n:03}"))));
    let last = largest_write(&mut world, [clone("db@gold", "c300")]);
    assert!(last < first + 16, "{first} bytes, and then {last}");
}

#[test]
fn pages_stay_dense_and_load_as_they_were_written() {
    let mut world = world_with("db");
    let name = |n: usize| format!("db@s{n}");
    ask_all(&mut world, (0..200).map(|n| take(&name(n))));
    ask_all(&mut world, [rollback(&name(150), 1), take(&name(200))]);
    ask_all(&mut world, (0..200).map(|n| n * 77 % 200).take(170).map(|n| delete(&name(n))));
    let pages = |world: &World| {
        let is_page = |key: &&String| key.matches('/').count() == 3;
        world.etcd.entries.keys().filter(is_page).count()
    };
    assert_eq!(pages(&world), 1);

    world.managers[1] = Seat::new(world.now);
    world.run(4);
    assert_eq!(snapshots(&mut world, 1).len(), 31);
    assert_eq!(snapshots(&mut world, 1), snapshots(&mut world, 0));
    assert!(!world.volume(1, Request::Show { name: "db".into() }).tidying);
    run(&mut world, [Request::Delete { name: "db".into(), id: None }]);
    assert_eq!(pages(&world), 0);
}

#[test]
fn a_volume_that_lacks_a_page_is_refused() {
    let mut world = world_with("db");
    ask_all(&mut world, (0..40).map(|n| take(&format!("db@s{n}"))));
    let key = world.etcd.entries.keys().find(|key| key.matches('/').count() == 3).unwrap().clone();
    world.etcd.transact(&[Swap { guards: Vec::new(), writes: vec![Change { key, value: None }] }]);
    world.managers[1] = Seat::new(world.now);
    world.run(4);
    for manager in [0, 1] {
        assert_says(&world.status(manager), "is damaged");
    }
}
