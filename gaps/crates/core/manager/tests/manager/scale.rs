//! Nothing that managers write, read or send grows without bound as the map does.

use holdfast_block::LayerId;
use holdfast_manager::api::{PAGE_ITEMS, Request, Response, SnapshotInfo};
use holdfast_manager::etcd::{Change, Event, Swap};
use holdfast_wire::frame::MAX_BODY_BYTES;

use crate::snapshots::{clone, delete, rollback, run, take, world_with};
use crate::volumes::{attach, grants, start};
use crate::world::{ManagerNode, World, assert_says, create};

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
    while world.volume(0, Request::Show { name: "db".into() }).merging {
        world.run(1);
    }
    world.run(4);
}

fn snapshots(world: &mut World, manager: usize) -> Vec<SnapshotInfo> {
    match world.call(manager, Request::ListAllSnapshots(Default::default())) {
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

    world.managers[1] = ManagerNode::new(world.now);
    world.run(4);
    assert_eq!(snapshots(&mut world, 1).len(), 31);
    assert_eq!(snapshots(&mut world, 1), snapshots(&mut world, 0));
    assert!(!world.volume(1, Request::Show { name: "db".into() }).merging);
    run(&mut world, [Request::Delete { name: "db".into(), id: None, with_snapshots: true }]);
    assert_eq!(pages(&world), 0);
}

#[test]
fn a_volume_that_lacks_a_page_is_refused() {
    let mut world = world_with("db");
    ask_all(&mut world, (0..40).map(|n| take(&format!("db@s{n}"))));
    let key = world.etcd.entries.keys().find(|key| key.matches('/').count() == 3).unwrap().clone();
    world.etcd.transact(&[Swap { guards: Vec::new(), writes: vec![Change { key, value: None }] }]);
    world.managers[1] = ManagerNode::new(world.now);
    world.run(4);
    for manager in [0, 1] {
        assert_says(&world.status(manager), "is damaged");
    }
}

#[test]
fn rollbacks_do_not_lengthen_reads_for_ever() {
    let mut world = world_with("db");
    let name = |n: u64| format!("db@s{n}");
    run(&mut world, [take(&name(0)), take("db@aside")]);
    for n in 0..60 {
        run(&mut world, [rollback(&name(n), n), take(&name(n + 1)), delete(&name(n))]);
    }
    start(&mut world, 0, "a", 1);
    world.volume(0, attach("a", false));
    let below = grants(&mut world, "a").remove(0).volume.below;
    assert!(below.run_count() <= 17, "{below:?}");
    assert!(
        below.contains(LayerId(0)) && !below.contains(LayerId(1)),
        "it reads db@aside: {below:?}"
    );
}

#[test]
fn a_lane_with_many_exports_is_offered_the_nearest_baselines() {
    let mut world = world_with("db");
    start(&mut world, 0, "a", 1);
    let name = |n: usize| format!("db@{n:048}");
    ask_all(&mut world, (0..1000).map(|n| take(&name(n))));
    let export = |n| Request::Export { snapshot: name(n).parse().unwrap(), gateway: None };
    ask_all(&mut world, [export(500)]);
    assert_eq!(grants(&mut world, "a")[0].backing.baselines.len(), 999);

    for n in 0..125 {
        world.to_lanes.clear();
        world.call(0, export(n)).unwrap();
    }
    let all = grants(&mut world, "a");
    assert!(postcard::to_stdvec(&all).unwrap().len() < MAX_BODY_BYTES / 5);
    let middle = all.iter().find(|it| it.backing.sources[0].layers.highest() == Some(LayerId(500)));
    let has = |n| middle.unwrap().backing.baselines.iter().any(|it| name(n).ends_with(&it.name));
    assert!(has(499) && has(501) && !has(0));
}

#[test]
fn listings_come_in_pages() {
    let mut world = world_with("db");
    let name = |n: usize| format!("v{n:04}");
    let calls = Vec::from_iter((0..PAGE_ITEMS).map(|n| world.ask(0, create(&name(n), 4096, 1))));
    calls.into_iter().for_each(|call| drop(world.answer(call).unwrap()));
    let mut names_after = |after| match world
        .call(0, Request::List(holdfast_manager::api::Listing { after, ..Default::default() }))
    {
        Ok(Response::Volumes(page)) => Vec::from_iter(page.into_iter().map(|it| it.name)),
        other => panic!("{other:?}"),
    };
    let first = names_after(None);
    assert_eq!(first.len(), PAGE_ITEMS);
    assert_eq!(names_after(first.last().cloned()), [name(PAGE_ITEMS - 1)]);
    assert_eq!(names_after(Some(name(PAGE_ITEMS - 1))), [""; 0]);
}
