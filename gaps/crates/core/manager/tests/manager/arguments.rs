//! A request does what its arguments say, and neither more nor what an earlier one's said.

use std::num::NonZeroU64;

use holdfast_manager::api::*;
use holdfast_map::{CacheMode, RateLimits};

use crate::snapshots::{clone, delete, rollback, run, take, world_with};
use crate::world::{World, create};

const SIZE: u64 = 1 << 30;

fn show(world: &mut World, name: &str) -> VolumeInfo {
    world.volume(0, Request::Show { name: name.into() })
}

#[track_caller]
fn assert_refused(world: &mut World, request: Request, words: &str) {
    let refusal = world.call(1, request).unwrap_err();
    assert!(refusal.message.contains(words), "{refusal}");
}

fn limited(name: &str) -> NewVolume {
    let limits = RateLimits {
        iops: NonZeroU64::new(100),
        bytes_per_second: NonZeroU64::new(2 << 20),
        ..Default::default()
    };
    let cache = CacheMode::WriteThrough;
    NewVolume {
        name: name.into(),
        size_bytes: SIZE,
        cache,
        limits,
        token: Some(crate::world::token_for(name, 2)),
        ..Default::default()
    }
}

#[test]
fn a_delete_takes_snapshots_only_when_it_is_told_to() {
    let mut world = world_with("db");
    run(&mut world, [take("db@keep")]);
    let check = |with_snapshots| Request::CheckDelete { name: "db".into(), with_snapshots };
    let delete = |with_snapshots| Request::Delete { name: "db".into(), id: None, with_snapshots };
    assert_refused(&mut world, check(false), "has snapshots");
    assert_refused(&mut world, delete(false), "has snapshots");
    run(&mut world, [check(true)]);
    assert_eq!(show(&mut world, "db").snapshots, 1);
    run(&mut world, [delete(true)]);
    assert_refused(&mut world, check(true), "no volume named");
}

#[test]
fn a_creation_is_repeated_only_with_the_same_arguments() {
    let mut world = world_with("base");
    let first = limited("db");
    run(&mut world, [Request::Create(first.clone()), take("base@a"), take("base@b")]);
    run(&mut world, [clone("base@a", "vm")]);
    let others = [
        Request::Create(NewVolume { size_bytes: 2 * SIZE, ..first.clone() }),
        Request::Create(NewVolume { cache: CacheMode::WriteBack, ..first.clone() }),
        Request::Create(NewVolume { limits: RateLimits::default(), ..first.clone() }),
        clone("base@a", "db"),
        clone("base@b", "vm"),
        create("vm", SIZE, 2),
    ];
    others.into_iter().for_each(|other| assert_refused(&mut world, other, "other arguments"));
    assert_refused(&mut world, create("db", SIZE, 3), "already exists");

    // What has become of the volume since does not make a repeat another request.
    run(&mut world, [Request::Resize { name: "db".into(), size_bytes: 2 * SIZE }]);
    run(&mut world, [Request::Create(first), clone("base@a", "vm")]);
}

#[test]
fn a_rollback_does_not_pass_for_one_to_another_snapshot() {
    let mut world = world_with("db");
    run(&mut world, [take("db@a"), take("db@b"), rollback("db@a", 7)]);
    let generation = show(&mut world, "db").generation;
    assert_refused(&mut world, rollback("db@b", 7), "other arguments");
    run(&mut world, [rollback("db@a", 7)]);
    assert_eq!(show(&mut world, "db").generation, generation);
}

#[test]
fn a_rollback_refuses_a_later_snapshot_of_the_same_name() {
    let mut world = world_with("db");
    let Ok(Response::Snapshot(first)) = world.call(0, take("db@a")) else { panic!() };
    run(&mut world, [delete("db@a"), take("db@a")]);
    let snapshot = "db@a".parse().unwrap();
    let late = Request::Rollback { snapshot, id: Some(first.id), token: None, purge: true };
    assert_refused(&mut world, late, "nothing was rolled back");
}

/// Windows are timed by their tokens, so the second would end early.
#[test]
fn a_maintenance_is_repeated_only_with_the_same_arguments() {
    let mut world = World::healthy(3, 6, 1);
    let start = |name: &str, seconds| Request::StartMaintenance {
        place: Place { kind: PlaceKind::Server, name: name.into() },
        maintenance: Maintenance { seconds, token: Some(7) },
    };
    run(&mut world, [start("server0", 60), start("server0", 60)]);
    assert_refused(&mut world, start("server0", 600), "other arguments");
    assert_refused(&mut world, start("server3", 60), "other arguments");
}

#[test]
fn a_clone_keeps_write_through_and_the_limits() {
    let mut world = World::healthy(3, 3, 1);
    run(&mut world, [Request::Create(limited("db")), take("db@a"), clone("db@a", "heir")]);
    let clone = NewClone {
        name: "own".into(),
        cache: Some(CacheMode::WriteBack),
        token: None,
        ..Default::default()
    };
    run(&mut world, [Request::Clone { snapshot: "db@a".parse().unwrap(), clone }]);
    for (name, cache) in [("heir", CacheMode::WriteThrough), ("own", CacheMode::WriteBack)] {
        let clone = show(&mut world, name);
        assert_eq!((clone.cache, clone.limits), (cache, limited("db").limits));
    }
}
