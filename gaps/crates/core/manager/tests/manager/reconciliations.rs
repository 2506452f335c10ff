//! After a loss or a rebuild of the map, the groups' fences and the map come to agree again.

use std::collections::BTreeSet;

use holdfast_manager::api::{Attach, MapRebuildState, Request, VolumeInfo};

use crate::loss::{accept, leave_one_drive};
use crate::map_rebuild::{APPLY, lose_etcd_and_managers, names, rebuild};
use crate::old_maps::restart_managers;
use crate::snapshots::{clone, run, take};
use crate::volumes::{attach, start};
use crate::world::{World, create};

fn accept_every_loss(world: &mut World) {
    let groups = Vec::from_iter(world.groups().iter().map(|group| group.id));
    world.call(0, Request::AcceptLoss(accept(&groups))).unwrap();
}

fn recover(world: &mut World) {
    world.script.primaries_say = None;
    world.run_until_healthy(60);
    world.run(30);
}

fn lose_every_group(world: &mut World) {
    accept_every_loss(world);
    recover(world);
}

fn rebuild_the_map(world: &mut World) {
    lose_etcd_and_managers(world);
    assert_eq!(rebuild(world, 0, APPLY).state, MapRebuildState::Done);
}

fn delete(world: &mut World, volume: &VolumeInfo) {
    world
        .call(
            0,
            Request::Delete {
                name: volume.name.clone(),
                id: Some(volume.id),
                with_snapshots: true,
            },
        )
        .unwrap();
    world.run(5);
    assert_eq!(world.status(0).purging_volumes, 0);
}

fn erased_in(world: &World, volume: &VolumeInfo) -> usize {
    volume.groups.iter().filter(|&&it| world.catalogs.has_erased(it, volume.id)).count()
}

/// Every group is about to go on from a copy that was away while the volume was deleted.
fn with_a_missed_delete(meanwhile: impl FnOnce(&mut World)) -> (World, VolumeInfo) {
    let mut world = World::healthy(3, 3, 1);
    world.volume(0, create("db", 1 << 20, 1));
    let gone = world.volume(0, create("gone", 1 << 20, 1));
    let old_copy = (world.catalogs.entries.clone(), world.catalogs.fences.clone());
    delete(&mut world, &gone);
    meanwhile(&mut world);
    leave_one_drive(&mut world, false);
    (world.catalogs.entries, world.catalogs.fences) = old_copy;
    (world, gone)
}

#[test]
fn a_loss_brings_no_deleted_volume_back_even_if_the_map_is_rebuilt_before_and_after() {
    for meanwhile in [|_: &mut World| {}, rebuild_the_map] {
        let (mut world, gone) = with_a_missed_delete(meanwhile);
        lose_every_group(&mut world);
        assert_eq!(erased_in(&world, &gone), gone.groups.len(), "its space is not freed");
        rebuild_the_map(&mut world);
        assert_eq!(names(&mut world), ["db"], "the deleted volume is back");
    }
}

/// Release 1 listed no deletes, and the list holds only so many.
#[test]
#[should_panic(expected = "the deleted volume is back")]
fn known_bug_an_unlisted_delete_is_undone_by_a_loss_and_a_rebuild() {
    let mut world = World::healthy(3, 3, 1);
    world.volume(0, create("db", 1 << 20, 1));
    let gone = world.volume(0, create("gone", 1 << 20, 1));
    let old_copy = (world.catalogs.entries.clone(), world.catalogs.fences.clone());
    delete(&mut world, &gone);
    world.etcd.entries.retain(|key, _| !key.starts_with("holdfast/deleted/"));
    restart_managers(&mut world);
    world.run_until_healthy(30);
    leave_one_drive(&mut world, false);
    (world.catalogs.entries, world.catalogs.fences) = old_copy;
    lose_every_group(&mut world);
    rebuild_the_map(&mut world);
    assert_eq!(names(&mut world), ["db"], "the deleted volume is back");
}

#[test]
fn managers_that_did_not_see_the_loss_accepted_erase_it_too() {
    let (mut world, gone) = with_a_missed_delete(|_| {});
    accept_every_loss(&mut world);
    restart_managers(&mut world);
    assert_eq!(erased_in(&world, &gone), 0);
    recover(&mut world);
    assert_eq!(erased_in(&world, &gone), gone.groups.len());
}

/// etcd is lost once the list has been saved again, and before any group has erased the volume again.
#[test]
fn a_rebuild_takes_the_list_of_deletes_for_proof() {
    let (mut world, gone) = with_a_missed_delete(|_| {});
    let fences = world.catalogs.fences.clone();
    lose_every_group(&mut world);
    world.catalogs.fences = fences;
    rebuild_the_map(&mut world);
    assert_eq!(names(&mut world), ["db"]);
    world.run(5);
    assert_eq!(erased_in(&world, &gone), gone.groups.len());
}

#[test]
fn the_groups_are_told_only_until_they_have_answered() {
    let (mut world, _) = with_a_missed_delete(|_| {});
    lose_every_group(&mut world);
    for _ in 0..300 {
        world.tick();
        assert!(world.servers.iter().all(|it| it.purges.is_empty() && it.layer_tasks.is_empty()));
    }
}

/// After a flattening has been called off, a group takes the next one's copies only if its fence
/// says that the first one's permits have ended. Only a layer task tells it so.
#[test]
fn a_flattening_after_a_loss_gets_the_fence_that_was_lost() {
    let mut world = World::healthy(3, 3, 1);
    world.volume(0, create("db", 1 << 20, 1));
    start(&mut world, 0, "host", 1);
    let name = || "vm".to_owned();
    let how = Attach { gateway: Some("host".into()), ..Attach::default() };
    let (flatten, cancel) =
        (Request::Flatten { name: name() }, Request::CancelFlatten { name: name() });
    let attach = Request::Attach { name: name(), how };
    for request in [take("db@a"), clone("db@a", "vm"), attach, flatten.clone(), cancel] {
        world.call(0, request).unwrap();
        world.run(5);
    }
    let told = |world: &World| world.catalogs.least_shapes.values().copied().max();
    let before = told(&world);
    assert!(before > Some(0));

    leave_one_drive(&mut world, false);
    world.catalogs.least_shapes.clear();
    lose_every_group(&mut world);
    start(&mut world, 0, "host", 2);
    world.call(0, flatten).unwrap();
    world.run(30);
    assert!(told(&world) >= before, "the group is not told again");
}

/// The group's old copy has no fence for such a volume, and a rebuild takes any gap for proof of a delete.
#[test]
fn a_delete_that_is_told_again_covers_no_later_volume_that_a_restored_etcd_lacks() {
    let mut world = World::healthy(3, 3, 1);
    let gone = world.volume(0, create("gone", 1 << 30, 1));
    delete(&mut world, &gone);
    let old = world.etcd.clone();
    let known = Vec::from_iter(world.servers.iter().map(|it| it.bays[0].map_versions));
    let lacked = ["x", "y", "z"].map(|name| world.volume(0, create(name, 1 << 30, 1)));

    // The drives that know better are dark.
    world.servers.iter_mut().zip(known).for_each(|(it, known)| it.bays[0].map_versions = known);
    world.etcd = old;
    restart_managers(&mut world);
    world.run(7);
    for name in ["a", "b", "c", "d"] {
        world.volume(0, create(name, 1 << 20, 2));
    }
    leave_one_drive(&mut world, false);
    world.catalogs.fences.clear();
    lose_every_group(&mut world);
    assert_eq!(erased_in(&world, &gone), gone.groups.len());
    assert_eq!(lacked.map(|it| erased_in(&world, &it)), [0; 3], "a live volume is in a gap");
}

/// As for one that release 1 finished, or that has dropped off the list.
#[test]
fn a_delete_that_is_not_listed_may_be_undone_but_displaces_no_live_volume() {
    let mut successor = None;
    let (mut world, gone) = with_a_missed_delete(|world| {
        world.etcd.entries.retain(|key, _| !key.starts_with("holdfast/deleted/"));
        restart_managers(world);
        world.run(7);
        successor = Some(world.volume(0, create("gone", 1 << 20, 2)));
    });
    lose_every_group(&mut world);
    rebuild_the_map(&mut world);
    let back = VolumeInfo { name: format!("gone.{}", gone.id), ..gone };
    assert_eq!(names(&mut world), ["db", "gone", &back.name]);
    delete(&mut world, &back);
    assert_eq!(erased_in(&world, &back), back.groups.len());
    let successor = successor.unwrap();
    assert_eq!(world.volume(0, Request::Show { name: "gone".into() }).id, successor.id);
    assert_eq!(erased_in(&world, &successor), 0);
}

/// No group can save the delete of `db`.
fn with_an_unsaved_delete() -> (World, VolumeInfo) {
    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "host", 1);
    let db = world.volume(0, create("db", 1 << 30, 1));
    world.volume(0, create("other", 1 << 20, 1));
    world.catalogs.deaf_groups.extend(&db.groups);
    world.ask(0, Request::Delete { name: db.name.clone(), id: None, with_snapshots: true });
    (world, db)
}

/// What has been erased so far is on drives that the rebuild misses, or is erased only behind its back.
#[test]
fn whenever_etcd_is_lost_during_a_delete_the_volume_stays_whole_or_goes() {
    let mut outcomes = BTreeSet::new();
    for ticks in [0, 10, 55, 70, 90, 110, 130, 250] {
        let (mut world, db) = with_an_unsaved_delete();
        let fences = world.catalogs.fences.clone();
        (0..ticks).for_each(|_| world.tick());
        let has_begun = erased_in(&world, &db) > 0;
        world.etcd = Default::default();
        restart_managers(&mut world);
        world.catalogs.fences = fences;
        world.catalogs.deaf_groups.clear();
        assert_eq!(rebuild(&mut world, 0, APPLY).state, MapRebuildState::Done);
        let is_listed = names(&mut world).contains(&db.name);
        assert!(!(is_listed && has_begun), "a listed volume is half erased");
        outcomes.insert((is_listed, has_begun));
    }
    assert!(outcomes.contains(&(true, false)) && outcomes.contains(&(false, true)), "{outcomes:?}");
}

#[test]
fn a_posted_delete_erases_nothing_until_most_drives_have_it() {
    let (mut world, db) = with_an_unsaved_delete();
    (0..30).for_each(|_| world.tick());
    world.servers[1..].iter_mut().for_each(|it| it.bays[0].notes_versions = false);
    world.run(2);
    assert_eq!(
        (&world.servers[0].bays[0].posted.volumes[..], erased_in(&world, &db)),
        (&[db.id][..], 0)
    );
    world.servers[1].bays[0].notes_versions = true;
    world.run(3);
    assert_eq!(erased_in(&world, &db), db.groups.len());
}

/// It had reached only a drive that the first rebuild missed, so nothing was erased.
#[test]
fn a_second_rebuild_ignores_a_posted_delete_that_the_first_did_not_see() {
    let (mut world, db) = with_an_unsaved_delete();
    let fences = world.catalogs.fences.clone();
    world.run(2);
    lose_etcd_and_managers(&mut world);
    let posted =
        Vec::from_iter(world.servers.iter_mut().map(|it| std::mem::take(&mut it.bays[0].posted)));
    assert_eq!(posted[0].volumes, [db.id]);
    world.catalogs.fences = fences;
    world.catalogs.deaf_groups.clear();
    assert_eq!(rebuild(&mut world, 0, APPLY).state, MapRebuildState::Done);
    run(&mut world, [attach("host", false)]);
    world.servers[0].bays[0].posted = posted[0].clone();
    rebuild_the_map(&mut world);
    assert!(names(&mut world).contains(&db.name), "a volume in use is deleted");
}
