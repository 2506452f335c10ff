//! Drives that `map rebuild --accept-missing` went on without return with a later record of a volume.

use holdfast_block::GroupId;
use holdfast_manager::api::{
    MapRebuildState as State, RebuildMap, Request, SnapshotName, TrashRequest, VolumeInfo,
};
use holdfast_map::GroupRecord;
use holdfast_wire::catalog::{Entry, Subject};

use crate::intents::snapshot;
use crate::map_rebuild::{APPLY, lose_etcd_and_managers, names, rebuild};
use crate::old_maps::set_up;
use crate::snapshots::{clone, run};
use crate::volumes::{attach, start};
use crate::world::{World, assert_says, create};

const SIZE: u64 = 1 << 30;
const ACCEPT: RebuildMap = RebuildMap { accept_missing: true, ..APPLY };
/// Of seven servers, so the others are a read quorum.
const AWAY: u64 = 3;

pub fn resize() -> Request {
    Request::Resize { name: "db".into(), size_bytes: 2 * SIZE }
}

fn first() -> SnapshotName {
    SnapshotName { volume: "db".into(), name: "first".into() }
}

fn show(world: &mut World) -> VolumeInfo {
    world.volume(0, Request::Show { name: "db".into() })
}

/// Only groups that have two copies on the servers that are away have the `missed` changes. The map is
/// rebuilt without them, and the other groups serve. Gives what the stalled groups have.
pub fn rebuilt_without<const A: usize, const B: usize>(
    found: [Request; A],
    missed: [Request; B],
) -> (World, Vec<(GroupId, Entry)>) {
    let (mut world, away) = rebuilt_unchecked(found, missed);
    assert_eq!(show(&mut world).size_bytes, SIZE);
    (world, away)
}

/// Likewise, but `db` need not exist afterwards.
fn rebuilt_unchecked<const A: usize, const B: usize>(
    found: [Request; A],
    missed: [Request; B],
) -> (World, Vec<(GroupId, Entry)>) {
    let mut world = World::healthy(7, 7, 1);
    start(&mut world, 0, "a", 1);
    let volume = world.volume(0, create("db", SIZE, 1));
    let is_stalled = |it: &GroupRecord| it.counted().filter(|it| it.0 < AWAY * 256).count() > 1;
    let (stalled, serving): (Vec<_>, _) = world.groups().into_iter().partition(is_stalled);
    world.catalogs.deaf_groups = stalled.iter().map(|it| it.id).collect();
    run(&mut world, found);
    let stalled = std::mem::replace(
        &mut world.catalogs.deaf_groups,
        serving.iter().map(|it| it.id).collect(),
    );
    let old_entries = world.catalogs.entries.clone();
    run(&mut world, missed);
    // No group has got as far as erasing a volume.
    world.catalogs.fences.values_mut().for_each(|it| _ = it.remove(&volume.id));
    lose_etcd_and_managers(&mut world);
    let entries = std::mem::replace(&mut world.catalogs.entries, old_entries).into_iter();
    let away = entries.filter(|(key, _)| stalled.contains(&key.0));
    let away = away.filter(|(key, _)| matches!(key.1, Subject::Volume(_)));
    let away = away.map(|(key, entry)| (key.0, entry)).collect();

    world.catalogs.deaf_groups = stalled;
    set_up(&mut world, |server| server as u64 >= AWAY);
    assert_eq!(rebuild(&mut world, 0, ACCEPT).state, State::Done);
    world.run(10);
    (world, away)
}

/// The drives return, and the rebuild is done again. Gives what it could not recover.
fn bring_back(world: &mut World, away: Vec<(GroupId, Entry)>) -> Vec<String> {
    world.catalogs.entries.extend(away.into_iter().map(|(group, it)| ((group, it.subject), it)));
    world.catalogs.deaf_groups.clear();
    set_up(world, |_| true);
    world.run(10);
    assert_says(&world.status(0), "Run `holdfast map rebuild` again");
    let done = rebuild(world, 0, APPLY);
    assert_eq!(done.state, State::Done);
    world.run_until_healthy(20);
    done.findings.unwrap().unrecoverable
}

#[test]
fn a_missed_change_comes_back_although_the_older_record_was_saved_again() {
    let (mut world, away) = rebuilt_without([], [resize(), snapshot("first")]);
    let (_, missed) = &away[0];
    let mut saved = world.catalogs.entries.values().filter(|it| it.subject == missed.subject);
    assert!(saved.any(|it| it.version > 1 << 32));
    assert_eq!(bring_back(&mut world, away), [""; 0]);
    for _ in 0..2 {
        let volume = show(&mut world);
        assert_eq!((volume.size_bytes, volume.snapshots), (2 * SIZE, 1));
        lose_etcd_and_managers(&mut world);
        assert_eq!(rebuild(&mut world, 0, APPLY).findings.unwrap().unrecoverable, [""; 0]);
    }
}

#[test]
fn a_missed_delete_comes_back_unless_the_volume_has_been_used_since() {
    for is_used in [false, true] {
        let (mut world, away) = rebuilt_without(
            [],
            [Request::Delete { name: "db".into(), id: None, with_snapshots: true }],
        );
        run(&mut world, is_used.then(|| attach("a", false)));
        assert_eq!(bring_back(&mut world, away).len(), usize::from(is_used));
        assert_eq!(names(&mut world).len(), usize::from(is_used));
    }
}

/// None of the volume's groups has saved the rebuilt record yet, and those that return would be first.
#[test]
fn a_group_that_returns_keeps_its_record_until_a_rebuild_has_read_it() {
    let (mut world, away) = rebuilt_without([], [resize()]);
    let groups = show(&mut world).groups;
    world.catalogs.deaf_groups.extend(&groups);
    world.call(0, attach("a", false)).unwrap_err();
    world
        .catalogs
        .entries
        .extend(away.iter().map(|(group, it)| ((*group, it.subject), it.clone())));
    away.iter().for_each(|(group, _)| _ = world.catalogs.deaf_groups.remove(group));
    set_up(&mut world, |_| true);
    world.run(10);
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    assert_eq!(show(&mut world).size_bytes, 2 * SIZE);
}

#[test]
fn a_second_rebuild_without_the_drives_does_not_forget_what_the_first_missed() {
    let (mut world, away) = rebuilt_without([], [resize(), snapshot("first")]);
    lose_etcd_and_managers(&mut world);
    assert_eq!(rebuild(&mut world, 0, ACCEPT).state, State::Done);
    world.run(10);
    assert_eq!(bring_back(&mut world, away), [""; 0]);
    assert_eq!(show(&mut world).snapshots, 1);
}

/// The groups have gone on from old copies, so the second rebuild is certain of them.
#[test]
fn a_second_rebuild_that_has_no_doubt_still_watches_for_the_drives_that_the_first_missed() {
    let (mut world, away) = rebuilt_without([], [resize(), snapshot("first")]);
    set_up(&mut world, |server| server > 0);
    world.run(10);
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    world.run(10);
    assert_eq!(bring_back(&mut world, away), [""; 0]);
    assert_eq!(show(&mut world).snapshots, 1);
}

#[test]
fn a_volume_that_was_changed_on_both_sides_keeps_the_later_change_and_the_size_and_is_named() {
    let (mut world, away) = rebuilt_without([], [resize(), snapshot("first")]);
    run(&mut world, [snapshot("second"), snapshot("third")]);
    assert!(bring_back(&mut world, away)[0].contains("Volume db"));
    let volume = show(&mut world);
    assert_eq!((volume.snapshots, volume.size_bytes), (2, 2 * SIZE));
}

/// The guest has gone on writing to the layer that the snapshot would have ended.
#[test]
fn a_missed_change_does_not_take_the_layer_from_a_guest() {
    let detach = Request::Detach { name: "db".into(), force: true };
    let (mut world, away) = rebuilt_without([attach("a", false)], [detach, snapshot("first")]);
    assert!(bring_back(&mut world, away)[0].contains("Volume db"));
    assert!(show(&mut world).gateway.is_some());
}

/// The snapshot had been cloned before, so a new clone does not change its volume's record.
#[test]
fn a_missed_change_does_not_take_the_snapshot_from_a_clone() {
    let delete = Request::Delete { name: "old".into(), id: None, with_snapshots: true };
    let found = [snapshot("first"), clone("db@first", "old"), delete];
    let (mut world, away) =
        rebuilt_without(found, [Request::DeleteSnapshot { snapshot: first(), id: None }]);
    run(&mut world, [clone("db@first", "new")]);
    assert!(bring_back(&mut world, away)[0].contains("Volume db"));
    assert_eq!(show(&mut world).snapshots, 1);
}

#[test]
fn a_missed_clone_is_left_out_if_its_snapshot_has_been_deleted_since() {
    let deletes = [
        Request::DeleteSnapshot { snapshot: first(), id: None },
        Request::Delete { name: "db".into(), id: None, with_snapshots: true },
    ];
    for delete in deletes {
        let (mut world, away) = rebuilt_without([snapshot("first")], [clone("db@first", "new")]);
        assert_eq!(names(&mut world), ["db"]);
        run(&mut world, [delete]);
        let said = bring_back(&mut world, away);
        assert!(!names(&mut world).contains(&"new".into()), "it reads its parent's later writes");
        assert!(said.iter().any(|it| it.contains("The clone new")), "{said:?}");
    }
}

/// No group that served has a fence of it, so nothing shows that its id is in use.
#[test]
fn a_missed_volume_is_not_covered_by_the_deletes_of_others() {
    let (mut world, away) = rebuilt_without([], [create("missed", SIZE, 2)]);
    let delete = |name: &str| Request::Delete { name: name.into(), id: None, with_snapshots: true };
    run(&mut world, [create("later", SIZE, 3), delete("db"), delete("later")]);
    bring_back(&mut world, away);
    assert_eq!(names(&mut world), ["missed"]);
}

#[test]
fn the_trash_keeps_a_volume_that_may_have_been_undeleted_on_the_missing_drives() {
    let (mut world, _) = rebuilt_without([crate::trash::keep_for("default", 5)], [resize()]);
    run(&mut world, [crate::trash::trash("db")]);
    world.run(10);
    assert_eq!(crate::trash::names_in_trash(&mut world), ["db"]);
}

#[test]
fn a_volume_in_doubt_that_an_operator_has_purged_goes_with_its_last_clone() {
    let delete = |name: &str| Request::Delete { name: name.into(), id: None, with_snapshots: true };
    for is_trashed_first in [false, true] {
        let found = [snapshot("first"), clone("db@first", "new")];
        let (mut world, _) = rebuilt_without(found, [resize()]);
        set_up(&mut world, |server| server > 0);
        world.run(10);
        assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
        world.run(10);
        run(&mut world, is_trashed_first.then(|| crate::trash::trash("db")));
        let entry = crate::trash::entries(&mut world).pop();
        let purge = entry.map(|it| Request::Trash(TrashRequest::Purge { id: it.id }));
        run(&mut world, [purge.unwrap_or(delete("db")), delete("new")]);
        world.run(10);
        assert_eq!(world.status(0).trashed_volumes, 0);
    }
}

#[test]
fn a_parent_purged_before_a_rebuild_goes_with_its_last_clone() {
    let delete = |name: &str| Request::Delete { name: name.into(), id: None, with_snapshots: true };
    let found = [snapshot("first"), clone("db@first", "new"), delete("db")];
    let (mut world, _) = rebuilt_unchecked(found, []);
    set_up(&mut world, |server| server > 0);
    world.run(10);
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    world.run(10);
    run(&mut world, [delete("new")]);
    world.run(30);
    let left = crate::trash::entries(&mut world);
    run(
        &mut world,
        left.iter().map(|it| Request::Trash(TrashRequest::Purge { id: it.id.clone() })),
    );
    world.run(10);
    assert_eq!(world.status(0).trashed_volumes, 0, "a second purge does not help");
    assert!(left.is_empty(), "the parent outlasts its last clone");
}
