use std::collections::BTreeSet;

use holdfast_block::{LayerId, Layers};
use holdfast_manager::api::*;
use holdfast_map::{Endpoint, PermitKey};
use holdfast_wire::control::{self, LaneReport, LayerMerge, Parents, ToManager, VolumeReport};

use crate::server::DRIVE_BLOCKS;
use crate::trash::names_in_trash;
use crate::volumes::{attach, grants, lane, refusal, start};
use crate::world::{World, assert_notes, create};

const SIZE: u64 = 1 << 30;

fn named(name: &str) -> SnapshotName {
    name.parse().unwrap()
}

pub fn take(name: &str) -> Request {
    Request::CreateSnapshot {
        snapshot: named(name),
        owners: [].into(),
        token: Some(1),
        unix_time: 0,
    }
}

pub fn delete(name: &str) -> Request {
    Request::DeleteSnapshot { snapshot: named(name), id: None }
}

pub fn rollback(name: &str, token: u64) -> Request {
    Request::Rollback { snapshot: named(name), token: Some(token), id: None, purge: true }
}

pub fn clone(of: &str, name: &str) -> Request {
    let clone = NewClone {
        name: name.into(),
        cache: Default::default(),
        token: Some(crate::world::token_for(name, 2)),
        ..Default::default()
    };
    Request::Clone { snapshot: named(of), clone }
}

pub fn run(world: &mut World, requests: impl IntoIterator<Item = Request>) {
    for request in requests {
        world.call(0, request).unwrap();
        world.run(4);
    }
}

pub fn world_with(volume: &str) -> World {
    let mut world = World::healthy(3, 3, 1);
    world.volume(0, create(volume, SIZE, 1));
    world
}

/// Saying that it is gone would be wrong: it comes back when the map is rebuilt.
#[test]
fn an_old_map_does_not_claim_to_have_deleted_what_it_never_had() {
    let mut world = world_with("db");
    let id = world.volume(0, Request::Show { name: "db".into() }).id;
    let snapshot = |number: u32| Request::DeleteSnapshot {
        snapshot: named("db@a"),
        id: Some(u64::from(number) << 32),
    };
    let mut other = world_with("db");
    let later = other.volume(0, create("later", SIZE, 2)).id;
    let volume = Request::Delete { name: "later".into(), id: Some(later), with_snapshots: true };
    for request in [snapshot(id.number()), snapshot(later.number()), volume] {
        assert_eq!(world.call(0, request).unwrap_err().kind, ErrorKind::Unavailable);
    }
    run(&mut world, [take("db@a"), snapshot(id.number()), snapshot(id.number())]);
}

fn state(world: &mut World, name: &str) -> SnapshotState {
    match world.call(1, Request::ShowSnapshot { snapshot: named(name) }) {
        Ok(Response::Snapshot(snapshot)) => snapshot.state,
        other => panic!("{other:?}"),
    }
}

fn report(world: &mut World, of: &VolumeInfo, vacated_below: u32, parents: Parents) {
    send_report(world, of, vacated_below, parents);
    world.run(4);
}

fn send_report(world: &mut World, of: &VolumeInfo, vacated_below: u32, parents: Parents) {
    let volumes = vec![VolumeReport {
        serial: 0,
        step: None,
        volume: of.id,
        generation: of.generation,
        size_bytes: SIZE,
        state: control::VolumeState::Serving,
        clients: 0,
        remote_clients: 0,
        is_writing: false,
        vacated_below: LayerId(vacated_below),
        left_jointly: None,
        has_two_machines: false.into(),
        parents,
        has_opened: Default::default(),
    }];
    let report = LaneReport { revision: 0, volumes, ..LaneReport::default() };
    world.tell(0, Endpoint::Lane(lane("a")), ToManager::LaneReport(report));
}

fn layers(ids: &[u32]) -> Layers {
    ids.iter().copied().map(LayerId).collect()
}

/// Those asked for since the last call.
fn merges(world: &mut World) -> Vec<LayerMerge> {
    let asked = world.servers.iter_mut().flat_map(|server| std::mem::take(&mut server.merges));
    asked.collect::<BTreeSet<_>>().into_iter().collect()
}

#[test]
fn a_snapshot_is_sealed_only_after_its_gateway_has_left_it() {
    let mut world = world_with("db");
    start(&mut world, 0, "a", 1);
    let db = world.volume(0, attach("a", false));
    world.managers[0].answers_lost = 1;
    run(&mut world, [take("db@a"), take("db@a")]);
    assert_eq!(grants(&mut world, "a")[0].volume.layer, LayerId(1));
    report(&mut world, &db, 0, Parents::Needed);
    report(&mut world, &VolumeInfo { generation: 0, ..db.clone() }, 1, Parents::Needed);
    assert_eq!(state(&mut world, "db@a"), SnapshotState::Pending);
    assert_eq!(refusal(&mut world, clone("db@a", "copy")), ErrorKind::Conflict);
    report(&mut world, &db, 1, Parents::Needed);
    assert_eq!(state(&mut world, "db@a"), SnapshotState::Ready);
    assert_eq!(refusal(&mut world, rollback("db@a", 1)), ErrorKind::Conflict);
}

#[test]
fn nothing_is_merged_until_a_rollback_has_sealed_the_old_writers_layer() {
    let mut world = world_with("db");
    run(&mut world, [take("db@a"), take("db@b"), delete("db@b")]);
    world.run(10);
    world.servers.iter_mut().for_each(|server| server.merged_under.clear());
    let before = world.volume(0, Request::Show { name: "db".into() });
    run(&mut world, [rollback("db@a", 1)]);
    world.run(10);
    let under: BTreeSet<_> = world.servers.iter().flat_map(|it| it.merged_under.clone()).collect();
    assert!(!before.merging);
    // Two snapshots and the delete each began a layer, so the rollback began layer 4.
    assert_eq!(under, BTreeSet::from([LayerId(4)]));
}

#[test]
fn only_layers_with_the_same_readers_are_merged() {
    let mut world = world_with("db");
    run(&mut world, [take("db@a"), take("db@b"), take("db@c")]);
    assert_eq!(merges(&mut world), []);
    run(&mut world, [rollback("db@a", 1), take("db@d"), rollback("db@a", 1)]);
    assert_eq!(merges(&mut world), [LayerMerge::Drop(layers(&[3]))]);
    // Layer 0 is where c's branch and d's part.
    run(&mut world, [delete("db@a")]);
    assert_eq!(merges(&mut world), []);
    run(&mut world, [delete("db@b")]);
    assert_eq!(merges(&mut world), [LayerMerge::Merge(layers(&[1, 2]))]);
    run(&mut world, [delete("db@c")]);
    assert_eq!(
        merges(&mut world),
        [LayerMerge::Merge(layers(&[0, 4])), LayerMerge::Drop(layers(&[1]))]
    );
    run(&mut world, [delete("db@d")]);
    // Layer 4 is named again, for any copy that missed its merge.
    assert_eq!(merges(&mut world), [LayerMerge::Merge(layers(&[0, 4, 5]))]);
    assert!(!world.volume(0, Request::Show { name: "db".into() }).merging);
    world.run(10);
    assert_eq!(merges(&mut world), []);
}

#[test]
fn of_a_rival_clone_and_delete_only_one_succeeds() {
    let mut world = world_with("base");
    for (round, order) in [[0, 1], [1, 0]].into_iter().enumerate() {
        let name = format!("base@s{round}");
        run(&mut world, [take(&name)]);
        let calls = [
            world.ask(order[0], clone(&name, &format!("c{round}"))),
            world.ask(order[1], delete(&name)),
        ];
        let [cloned, deleted] = calls.map(|call| world.answer(call).is_ok());
        world.run(4);
        assert!(deleted);
        assert_eq!(cloned, names_in_trash(&mut world).contains(&name));
    }
}

#[test]
fn a_parent_is_kept_until_no_gateway_can_be_using_it() {
    let mut world = world_with("base");
    start(&mut world, 0, "a", 1);
    run(&mut world, [take("base@gold"), clone("base@gold", "db"), clone("base@gold", "db")]);
    let db = world.volume(0, attach("a", false));
    run(&mut world, [Request::Flatten { name: "db".into() }]);
    let parents = grants(&mut world, "a").remove(0).backing.sources;
    let receipts = PermitKey::new([7; 32]).all_copied((db.id, 0), &db.groups, &parents);
    report(&mut world, &db, 1, Parents::Copied(receipts));
    assert_eq!(grants(&mut world, "a")[0].backing, Default::default());
    run(
        &mut world,
        [
            delete("base@gold"),
            Request::Delete { name: "base".into(), id: None, with_snapshots: false },
        ],
    );
    assert_eq!(names_in_trash(&mut world), ["base", "base@gold"]);
    report(&mut world, &db, 1, Parents::Unused);
    world.run(4);
    assert_eq!(names_in_trash(&mut world), [""; 0]);
}

#[test]
fn chains_of_clones_are_bounded() {
    let mut world = world_with("c0");
    for n in 0..5 {
        run(
            &mut world,
            [take(&format!("c{n}@s")), clone(&format!("c{n}@s"), &format!("c{}", n + 1))],
        );
    }
    run(&mut world, [take("c5@s")]);
    assert!(world.call(0, clone("c5@s", "c6")).unwrap_err().message.contains("flatten"));
}

#[test]
fn a_group_that_refuses_a_clone_is_sealed_again() {
    let mut world = world_with("base");
    start(&mut world, 0, "a", 1);
    run(&mut world, [take("base@gold"), clone("base@gold", "db"), attach("a", false)]);
    let lost = grants(&mut world, "a")[0].backing.sources[0].groups[0];
    let report = LaneReport {
        revision: 0,
        volumes: Vec::new(),
        lost_groups: vec![lost],
        ..LaneReport::default()
    };
    world.tell(0, Endpoint::Lane(lane("a")), ToManager::LaneReport(report));
    let is_sealed_again = |world: &World| {
        let mut layer_tasks = world.servers.iter().flat_map(|server| &server.layer_tasks);
        layer_tasks
            .any(|(group, layer_task)| *group == lost && layer_task.sealed_below == LayerId(1))
    };
    assert!((0..10).any(|_| {
        world.tick();
        is_sealed_again(&world)
    }));
}

#[test]
fn a_filling_drive_has_its_volumes_layers_merged_but_an_idle_one_does_not() {
    let mut world = world_with("db");
    let id = world.volume(0, Request::Show { name: "db".into() }).id;
    run(&mut world, [take("db@a"), delete("db@a")]);
    let merges_after = |world: &mut World, change: &dyn Fn(&mut World)| {
        merges(world);
        change(world);
        world.run(30);
        let has_merged = !merges(world).is_empty();
        world.run(30);
        assert_eq!(merges(world), [], "it goes on merging");
        has_merged
    };
    let fill = |percent: u64| {
        move |world: &mut World| {
            let groups = world.groups();
            let size = DRIVE_BLOCKS * percent / 100 / groups.len() as u64;
            world.script.sizes = groups.iter().map(|group| (group.id, size)).collect();
        }
    };
    world.run(30);
    let merged = [80, 87, 88, 80, 87].map(|percent| merges_after(&mut world, &fill(percent)));
    assert_eq!(merged, [false, true, false, false, true]);
    let trim = |count| move |world: &mut World| world.script.hiding_trims = [(id, count)].into();
    assert!(!merges_after(&mut world, &trim(9)), "there is room enough");
    assert!(merges_after(&mut world, &|world| world.servers[0].bays[0].full = true));

    assert!(merges_after(&mut world, &trim(1)) && !merges_after(&mut world, &trim(1)));
    // It is put off while a copy is away.
    merges_after(&mut world, &|world| world.servers[2].up = false);
    assert!(!merges_after(&mut world, &trim(2)));
    assert!(merges_after(&mut world, &|world| world.servers[2].up = true));
}

/// Its gateway keeps reporting, but has not left the snapshot's layer after a quarter of an hour.
#[test]
fn status_names_a_snapshot_that_stays_pending() {
    let mut world = world_with("db");
    start(&mut world, 0, "a", 1);
    let db = world.volume(0, attach("a", false));
    run(&mut world, [take("db@a")]);
    for _ in 0..15 * 60 {
        world.run(1);
        send_report(&mut world, &db, 0, Parents::Needed);
    }
    assert_eq!(state(&mut world, "db@a"), SnapshotState::Pending);

    let status = world.status(0);
    assert!(status.gateways[0].up);
    let mut said = status.problems.iter().map(|it| &it.what).chain(&status.notes);
    assert!(
        said.any(|it| it.contains("db@a") || it.contains("snapshot")),
        "status says nothing of the snapshot"
    );
    assert_notes(&status, "gateway a to save what was written before: snapshot db@a");

    world.servers.iter_mut().for_each(|server| server.up = false);
    report(&mut world, &db, 1, Parents::Needed);
    assert_notes(&world.status(0), "Waiting for enough drives to save a change: volume db");
}

/// Writes go into that snapshot until every lane has heard of it, so some could land beyond its end.
#[test]
fn a_volume_does_not_grow_while_a_snapshot_across_disks_waits_for_its_instant() {
    let mut world = world_with("db");
    start(&mut world, 0, "a", 1);
    let attach_log = Request::Attach { name: "log".into(), how: Default::default() };
    let (snapshot, with) = ("db@both".parse().unwrap(), vec!["log".into()]);
    let both = Request::CreateJointSnapshot {
        snapshot,
        with,
        owners: [].into(),
        token: None,
        unix_time: 0,
    };
    run(&mut world, [create("log", 1 << 20, 9), attach("a", false), attach_log, both]);
    let grow = Request::Resize { name: "db".into(), size_bytes: 4 << 30 };
    assert_eq!(world.call(0, grow.clone()).unwrap_err().kind, ErrorKind::Conflict);
    run(&mut world, [delete("db@both"), grow]);
}
