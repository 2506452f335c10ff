//! Deleting, undeleting and purging.

use holdfast_block::LayerId;
use holdfast_manager::api::*;
use holdfast_map::Endpoint;
use holdfast_wire::control::{
    self, Headroom, LaneReport, LayerMerge, Shortage, ToManager, VolumeReport,
};
use holdfast_wire::usage::{GroupUsage, LayerUsage};

use crate::intents::assert_waits;
use crate::late_calls::revision;
use crate::projects::{create_in, project};
use crate::snapshots::{clone, rollback, run, take, world_with};
use crate::volumes::{attach, grants, lane, refusal, start, volume_report};
use crate::world::{ManagerNode, World, create};

const SIZE: u64 = 1 << 30;

pub fn trash(name: &str) -> Request {
    Request::MoveToTrash { name: name.into(), id: None, with_snapshots: true }
}

fn purge(name: &str) -> Request {
    Request::Delete { name: name.into(), id: None, with_snapshots: true }
}

pub fn keep_for(project: &str, seconds: u64) -> Request {
    let settings = ProjectSettings { trash_seconds: Some(seconds), ..ProjectSettings::default() };
    Request::Project(ProjectRequest::Set { name: project.into(), settings })
}

pub fn entries(world: &mut World) -> Vec<TrashInfo> {
    match world.call(0, Request::Trash(TrashRequest::List(TrashListing::default()))) {
        Ok(Response::Trash(entries)) => entries,
        other => panic!("{other:?}"),
    }
}

pub fn names_in_trash(world: &mut World) -> Vec<String> {
    entries(world).into_iter().map(|it| it.name).collect()
}

fn undelete(entry: &TrashInfo, name: Option<&str>) -> Request {
    Request::Trash(TrashRequest::Undelete { id: entry.id.clone(), name: name.map(Into::into) })
}

fn dropped_layers(world: &World) -> Vec<u32> {
    let merges = world.servers.iter().flat_map(|it| &it.merges);
    let layers =
        merges.filter(|it| matches!(it, LayerMerge::Drop(_))).flat_map(|it| it.layers().iter());
    std::collections::BTreeSet::from_iter(layers.map(|it| it.0)).into_iter().collect()
}

#[test]
fn a_volume_comes_back_with_its_snapshots_and_no_late_call_takes_it_again() {
    let mut world = world_with("db");
    start(&mut world, 0, "a", 1);
    run(
        &mut world,
        [take("db@s"), Request::Export { snapshot: "db@s".parse().unwrap(), gateway: None }],
    );
    let (before, seen) =
        (world.volume(0, Request::Show { name: "db".into() }), revision(&mut world));
    let delete =
        Request::MoveToTrash { name: "db".into(), id: Some(before.id), with_snapshots: true };
    world.call_as_of(0, delete.clone(), seen).unwrap();
    assert_eq!(grants(&mut world, "a"), []);
    run(&mut world, [create("db", SIZE, 9), delete.clone()]);
    let (entry, seen_in_trash) = (entries(&mut world).remove(0), revision(&mut world));
    assert_eq!(refusal(&mut world, take(&format!("_trash.{}@t", entry.id))), ErrorKind::NotFound);
    assert_eq!(refusal(&mut world, undelete(&entry, None)), ErrorKind::Conflict);
    run(&mut world, [purge("db"), undelete(&entry, None)]);
    assert_eq!(world.volume(1, undelete(&entry, None)), before);
    assert_eq!(world.call_as_of(2, delete.clone(), seen).unwrap_err().kind, ErrorKind::Outdated);
    let late = Request::Trash(TrashRequest::Purge { id: entry.id.clone() });
    assert_eq!(refusal(&mut world, late.clone()), ErrorKind::Conflict);
    run(&mut world, [delete]);
    assert_eq!(world.call_as_of(2, late, seen_in_trash).unwrap_err().kind, ErrorKind::Outdated);
    assert_eq!(world.volume(1, undelete(&entry, Some("other"))).name, "other");
}

#[test]
fn it_is_purged_in_its_time_whatever_a_clock_says() {
    let mut world = world_with("db");
    run(&mut world, [keep_for("default", 30), trash("db")]);
    world.managers[2] = ManagerNode::new(world.now);
    world.managers[1..].iter_mut().for_each(|it| it.core.handle_clock(u64::MAX));
    world.run(20);
    assert_eq!(names_in_trash(&mut world), ["db"]);
    world.run(12);
    assert_eq!((entries(&mut world).len(), world.status(0).purging_volumes), (0, 0));
}

#[test]
fn restarted_managers_go_by_the_time_that_was_watched_and_never_by_the_date() {
    let mut world = world_with("db");
    run(&mut world, [keep_for("default", 7400), trash("db")]);
    for _ in 0..2 {
        world.managers.fill_with(|| ManagerNode::new(world.now));
        world.managers[2].core.handle_clock(u64::MAX);
        world.run(3650);
        assert_eq!(names_in_trash(&mut world), ["db"]);
    }
    world.run(200);
    assert_eq!(entries(&mut world), []);
}

#[test]
fn an_undelete_that_is_stuck_outlasts_its_time() {
    let mut world = world_with("db");
    run(&mut world, [keep_for("default", 8), trash("db")]);
    let entry = entries(&mut world).remove(0);
    world.catalogs.deaf_groups.extend(world.groups().iter().map(|it| it.id));
    assert_waits(&mut world, undelete(&entry, None));
    world.run(10);
    world.catalogs.deaf_groups.clear();
    assert_eq!(world.volume(0, undelete(&entry, None)).name, "db");
}

#[test]
fn only_its_own_projects_writes_have_it_purged_early_and_the_oldest_goes_first() {
    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "a", 1);
    project(&mut world, "p", Quota::default());
    run(
        &mut world,
        [
            create("theirs", SIZE, 1),
            create_in("p", "newer"),
            create_in("p", "older"),
            create_in("p", "db"),
        ],
    );
    run(&mut world, ["theirs", "older", "newer"].map(trash));
    let db = world.volume(0, attach("a", false));
    let volume =
        VolumeReport { is_writing: true, ..volume_report(&db, control::VolumeState::Serving) };
    let report =
        ToManager::LaneReport(LaneReport { volumes: vec![volume], ..LaneReport::default() });
    let mut after = |seconds, is_out_of_room, is_held_up| {
        let writes = db.groups.iter().filter(|_| is_held_up).map(|&group| (group, db.id));
        let shortage = Shortage { is_out_of_room, held_up: writes.collect() };
        for bay in world.servers.iter_mut().flat_map(|it| &mut it.bays) {
            (bay.headroom, bay.shortage) = (Headroom::Critical, shortage.clone());
        }
        for _ in 0..seconds {
            (0..3)
                .for_each(|manager| world.tell(manager, Endpoint::Lane(lane("a")), report.clone()));
            world.run(1);
        }
        names_in_trash(&mut world)
    };
    assert_eq!(after(5, false, true), ["theirs", "newer", "older"]);
    assert_eq!(after(1, false, false), ["theirs", "newer", "older"]);
    assert_eq!(after(5, true, false), ["theirs", "newer", "older"]);
    assert_eq!(after(2, true, true), ["theirs", "newer"]);
    assert_eq!(after(10, true, true), ["theirs"]);
}

/// The stores count all but one block of the oldest entry in layer 0, as they do what release 1 wrote.
#[test]
fn an_entry_that_may_free_enough_is_purged_alone() {
    let mut world = world_with("db");
    let snapshot = "db@s".parse().unwrap();
    run(&mut world, [take("db@s")]);
    let db = world.volume(0, Request::Rollback { snapshot, id: None, token: None, purge: false });
    world.run(4);
    let newer = world.volume(0, create("newer", SIZE, 2));
    run(&mut world, [trash("newer")]);
    let parts = [(db.id, 0, 1 << 14), (db.id, 1, 1), (newer.id, 0, 1)];
    run_short(&mut world, &db, parts);
    world.run(2);
    assert_eq!(names_in_trash(&mut world), ["newer"]);
}

#[test]
fn another_projects_empty_volumes_hold_up_no_purge_for_room() {
    let mut world = world_with("old");
    let db = world.volume(0, create("db", SIZE, 1));
    project(&mut world, "p", Quota::default());
    let names = Vec::from_iter((0..50).map(|it| format!("v{it}")));
    names.iter().for_each(|it| drop(world.volume(0, create_in("p", it))));
    run(&mut world, [trash("old")]);
    for name in &names {
        world.call(0, purge(name)).unwrap();
        for bay in world.servers.iter_mut().flat_map(|it| &mut it.bays) {
            let held_up = db.groups.iter().map(|&group| (group, db.id)).collect();
            bay.shortage = Shortage { is_out_of_room: true, held_up };
        }
        (0..5).for_each(|_| world.tick());
    }
    assert_eq!(entries(&mut world), []);
}

/// `db` finds no room. Each part is a volume, a layer, and its blocks in every group.
fn run_short<const N: usize>(
    world: &mut World,
    db: &VolumeInfo,
    parts: [(holdfast_block::VolumeId, u32, u64); N],
) {
    let layers = Vec::from(parts.map(|(volume, layer, blocks)| LayerUsage {
        volume,
        layer: LayerId(layer),
        data_blocks: blocks,
        covered_blocks: blocks,
    }));
    let usage =
        world.groups().into_iter().map(|it| GroupUsage { group: it.id, layers: layers.clone() });
    let usage = ToManager::Usage(usage.collect());
    // Each is believed only about the groups that it leads.
    for from in Vec::from_iter(world.servers.iter().map(|it| Endpoint::Shard(it.id))) {
        (0..3).for_each(|manager| world.tell(manager, from, usage.clone()));
    }
    for bay in world.servers.iter_mut().flat_map(|it| &mut it.bays) {
        let held_up = db.groups.iter().map(|&group| (group, db.id)).collect();
        bay.shortage = Shortage { is_out_of_room: true, held_up };
    }
}

#[test]
fn an_empty_clone_goes_before_newer_trash_if_it_keeps_a_deleted_parent() {
    let mut world = World::healthy(3, 3, 1);
    let [image, newer, db] =
        ["image", "newer", "db"].map(|it| world.volume(0, create(it, SIZE, 1)));
    run(&mut world, [take("image@s"), clone("image@s", "vm")]);
    run(&mut world, ["vm", "image", "newer"].map(trash));
    run_short(&mut world, &db, [(image.id, 0, 1 << 14), (newer.id, 0, 1)]);
    world.run(6);
    assert_eq!(names_in_trash(&mut world), ["newer"]);
}

#[test]
fn a_rollback_keeps_what_it_replaces() {
    let mut world = world_with("db");
    let back = Request::Rollback {
        snapshot: "db@s".parse().unwrap(),
        id: None,
        token: Some(1),
        purge: false,
    };
    run(&mut world, [take("db@s"), back.clone()]);
    assert_eq!(world.volume(1, back).snapshots, 1);
    assert_eq!(names_in_trash(&mut world), ["db@before-rollback-1"]);
    let entry = entries(&mut world).remove(0);
    run(&mut world, [undelete(&entry, None), rollback("db@before-rollback-1", 2)]);
    assert_eq!(dropped_layers(&world), [2]);
}

#[test]
fn a_purged_parent_keeps_only_what_its_clones_read_and_goes_with_the_last() {
    let mut world = world_with("base");
    run(
        &mut world,
        [
            take("base@gold"),
            take("base@spare"),
            clone("base@gold", "vm"),
            trash("vm"),
            purge("base"),
        ],
    );
    assert_eq!(dropped_layers(&world), [1, 2]);
    let [base, vm] = entries(&mut world).try_into().unwrap();
    assert_eq!((base.kept_until, base.clone_count), (None, 1));
    assert_eq!(refusal(&mut world, undelete(&base, None)), ErrorKind::NotFound);
    run(&mut world, [undelete(&vm, None), take("vm@s"), clone("vm@s", "leaf"), purge("vm")]);
    assert_eq!(
        world.volume(0, Request::Show { name: "leaf".into() }).parents,
        ["vm@s(deleted)", "base@gold(deleted)"]
    );
    run(&mut world, [purge("leaf")]);
    world.run(6);
    assert_eq!((entries(&mut world).len(), world.status(0).purging_volumes), (0, 0));
}

#[test]
fn a_protected_volume_is_neither_deleted_nor_rolled_back() {
    let mut world = world_with("db");
    let protect = |on| Request::Set {
        name: "db".into(),
        settings: VolumeSettings { protected: Some(on), ..VolumeSettings::default() },
    };
    run(&mut world, [take("db@s"), protect(true)]);
    let check = Request::CheckDelete { name: "db".into(), with_snapshots: true };
    for request in [trash("db"), purge("db"), rollback("db@s", 1), check] {
        assert!(world.call(0, request).unwrap_err().message.contains("is protected"));
    }
    run(&mut world, [protect(false), purge("db")]);
}
