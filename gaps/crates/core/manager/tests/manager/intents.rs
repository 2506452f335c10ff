//! A change takes effect only once enough groups have saved it.

use holdfast_manager::api::{ErrorKind, Request, SnapshotName};
use holdfast_map::Endpoint;
use holdfast_wire::control::ToManager;

use crate::map_rebuild::{APPLY, lose_etcd_and_managers, names, rebuild};
use crate::snapshots::{clone, run};
use crate::volumes::{attach, grants, start};
use crate::world::{ManagerNode, World, create};

const SIZE: u64 = 1 << 30;

pub fn snapshot(name: &str) -> Request {
    let snapshot = SnapshotName { volume: "db".into(), name: name.into() };
    Request::CreateSnapshot { snapshot, owners: [].into(), token: None, unix_time: 0 }
}

#[track_caller]
pub fn assert_waits(world: &mut World, request: Request) {
    let error = world.call(0, request).unwrap_err();
    assert!(error.message.contains("waiting to be saved"), "{error}");
}

#[test]
fn a_guest_stays_in_its_layer_until_three_groups_have_the_snapshot() {
    let mut world = World::healthy(3, 6, 2);
    start(&mut world, 0, "a", 1);
    let groups = world.volume(0, create("db", SIZE, 1)).groups;
    world.volume(0, attach("a", false));
    assert_eq!(groups.len(), 16);
    world.catalogs.deaf_groups.extend(&groups[..14]);
    assert_waits(&mut world, snapshot("first"));
    assert_eq!(grants(&mut world, "a")[0].volume.layer.0, 0);
    assert_eq!(world.volume(1, Request::Show { name: "db".into() }).snapshots, 0);

    // It needs neither its caller nor its manager, and any third group will do.
    world.managers[0] = ManagerNode::new(world.now);
    world.catalogs.deaf_groups.remove(&groups[9]);
    world.run(2);
    assert_eq!(grants(&mut world, "a")[0].volume.layer.0, 1);
    world.call(1, snapshot("second")).unwrap();
}

#[test]
fn a_late_report_about_an_earlier_change_saves_no_later_one() {
    let mut world = World::healthy(3, 6, 2);
    let groups = world.volume(0, create("db", SIZE, 1)).groups;
    world.catalogs.deaf_groups.extend(&groups);
    let call = world.ask(0, snapshot("first"));
    for _ in 0..20 {
        world.tick();
        let late = world.catalogs.entries.iter().map(|((group, _), entry)| entry.saved_in(*group));
        world.tell(0, Endpoint::Shard(world.servers[0].id), ToManager::Saved(late.collect()));
    }
    assert!(world.answer(call).unwrap_err().message.contains("waiting to be saved"));
}

/// It changes the parent's record too, and the two changes take effect together.
#[test]
fn a_clone_waits_for_its_parents_groups_as_well_as_its_own() {
    let mut world = World::healthy(3, 6, 2);
    let groups = world.volume(0, create("db", SIZE, 1)).groups;
    run(&mut world, [snapshot("gold")]);
    world.catalogs.deaf_groups.extend(&groups);
    assert_waits(&mut world, clone("db@gold", "copy"));
    world.catalogs.deaf_groups.clear();
    world.call(0, clone("db@gold", "copy")).unwrap();
}

#[test]
fn a_creation_that_is_stuck_keeps_its_name_and_its_id_and_holds_up_no_other() {
    let mut world = World::healthy(3, 6, 2);
    let all: Vec<_> = world.groups().iter().map(|group| group.id).collect();
    let doomed: Vec<_> =
        (0..3).map(|n| world.volume(0, create(&format!("old{n}"), SIZE, n))).collect();
    world.catalogs.deaf_groups.extend(&all);
    assert_waits(&mut world, create("db", SIZE, 7));
    assert_waits(&mut world, create("db", SIZE, 8));
    for volume in doomed {
        world
            .call(
                0,
                Request::Delete { name: volume.name, id: Some(volume.id), with_snapshots: true },
            )
            .ok();
    }

    world.catalogs.deaf_groups.clear();
    assert_eq!(world.call(1, create("db", SIZE, 8)).unwrap_err().kind, ErrorKind::Conflict);
    let volume = world.volume(2, create("db", SIZE, 7));
    let fences = volume.groups.iter().filter_map(|group| world.catalogs.fences.get(group));
    let gaps: Vec<_> = fences.flat_map(|it| it.values()).filter_map(|it| it.holder.gap()).collect();
    assert!(!gaps.is_empty() && !gaps.iter().any(|gap| gap.contains(volume.id)), "{gaps:?}");

    world.catalogs.deaf_groups.extend(&volume.groups);
    assert_waits(&mut world, snapshot("stuck"));
    world.volume(0, create("other", SIZE, 9));
}

#[test]
fn a_volume_whose_groups_save_nothing_can_still_be_detached_and_purged() {
    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "a", 1);
    let volume = world.volume(0, create("db", SIZE, 1));
    world.volume(0, attach("a", false));
    world.catalogs.deaf_groups.extend(&volume.groups);
    assert_waits(&mut world, snapshot("stuck"));
    world.volume(0, Request::Detach { name: "db".into(), force: true });
    // The purges are its proof, if nothing else is.
    world
        .call(0, Request::Delete { name: "db".into(), id: Some(volume.id), with_snapshots: true })
        .ok();
    world.run(3);
    assert!(
        volume.groups.iter().all(|group| world.catalogs.fences[group].contains_key(&volume.id))
    );
}

/// Only the clone's groups save anything, so they have an entry for it that must be superseded.
#[test]
fn a_forced_detach_cancels_a_clone_that_is_stuck() {
    let mut world = World::healthy(3, 9, 2);
    start(&mut world, 0, "a", 1);
    let groups = world.volume(0, create("db", SIZE, 1)).groups;
    run(&mut world, [snapshot("gold"), attach("a", false)]);
    world.catalogs.deaf_groups.extend(&groups);
    assert_waits(&mut world, clone("db@gold", "copy"));
    assert_eq!(world.volume(0, Request::Detach { name: "db".into(), force: true }).gateway, None);

    world.catalogs.deaf_groups.clear();
    world.run(3);
    assert_eq!(names(&mut world), ["db"]);
    lose_etcd_and_managers(&mut world);
    rebuild(&mut world, 0, APPLY);
    assert_eq!(names(&mut world), ["db"]);
    world.call(0, clone("db@gold", "copy")).unwrap();
}

#[test]
fn a_new_volume_avoids_groups_that_do_not_serve() {
    let mut world = World::healthy(3, 12, 1);
    (0..2).for_each(|server| world.servers[server].up = false);
    world.run(5);
    let is_stalled = |group: &holdfast_map::GroupRecord| {
        group.counted().filter(|drive| drive.0 / 256 < 2).count() == 2
    };
    let stalled: Vec<_> = world.groups().into_iter().filter(is_stalled).map(|it| it.id).collect();
    assert!(!stalled.is_empty());
    for number in 0..4 {
        let volume = world.volume(0, create(&format!("v{number}"), SIZE, number));
        assert!(volume.groups.len() == 16 && !volume.groups.iter().any(|it| stalled.contains(it)));
    }
}

/// No group saves its entry, but all except one have erased the volume.
#[test]
fn a_delete_that_enough_gaps_prove_does_not_wait_for_a_stalled_group() {
    let mut world = World::healthy(3, 6, 2);
    let volume = world.volume(0, create("db", SIZE, 1));
    world.catalogs.deaf_groups.extend(&volume.groups);
    world.script.nobody_reports = true;
    let delete = Request::Delete { name: "db".into(), id: Some(volume.id), with_snapshots: true };
    assert_waits(&mut world, delete.clone());
    for &group in &volume.groups[1..] {
        let purged = ToManager::Purged { group, volume: volume.id };
        world.tell(0, Endpoint::Shard(world.servers[0].id), purged);
    }
    world.call(0, delete).unwrap();
}
