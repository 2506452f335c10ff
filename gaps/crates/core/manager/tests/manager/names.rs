//! A volume takes another name.

use holdfast_manager::api::{ErrorKind, Request, TrashRequest, VolumeInfo};

use crate::intents::assert_waits;
use crate::late_calls::revision;
use crate::map_rebuild::{APPLY, lose_etcd_and_managers, names, rebuild};
use crate::snapshots::run;
use crate::volumes::{attach, refusal, start};
use crate::world::{ManagerNode, World, create};

const SIZE: u64 = 1 << 30;

fn rename(volume: &VolumeInfo, to: &str) -> Request {
    Request::Rename { name: volume.name.clone(), id: volume.id, to: to.into() }
}

#[test]
fn it_needs_a_free_name_and_a_volume_that_no_gateway_serves() {
    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "a", 1);
    let [db, other] = [("db", 1), ("other", 2)].map(|it| world.volume(0, create(it.0, SIZE, it.1)));
    assert_eq!(refusal(&mut world, rename(&db, "other")), ErrorKind::Conflict);
    assert_eq!(refusal(&mut world, rename(&db, "_importing.db")), ErrorKind::Invalid);
    let mistaken = VolumeInfo { id: other.id, ..db.clone() };
    assert_eq!(refusal(&mut world, rename(&mistaken, "new")), ErrorKind::NotFound);
    run(&mut world, [attach("a", false)]);
    assert_eq!(refusal(&mut world, rename(&db, "new")), ErrorKind::Conflict);
}

#[test]
fn one_that_is_stuck_keeps_the_name_and_outlives_its_manager_and_etcd() {
    let mut world = World::healthy(3, 6, 2);
    let old = world.volume(0, create("old", SIZE, 1));
    world.catalogs.deaf_groups.extend(&old.groups);
    assert_waits(&mut world, rename(&old, "db"));
    assert_waits(&mut world, create("db", SIZE, 2));
    world.managers[0] = ManagerNode::new(world.now);
    world.catalogs.deaf_groups.clear();
    world.run(4);
    assert_eq!(world.volume(1, rename(&old, "db")).id, old.id);
    lose_etcd_and_managers(&mut world);
    world.run(4);
    rebuild(&mut world, 0, APPLY);
    world.run(4);
    assert_eq!(names(&mut world), ["db"]);
}

#[test]
fn of_a_rename_and_a_creation_at_once_only_one_gets_the_name() {
    let mut world = World::healthy(3, 3, 1);
    let old = world.volume(0, create("old", SIZE, 1));
    let calls = [world.ask(0, rename(&old, "db")), world.ask(1, create("db", SIZE, 2))];
    assert_eq!(calls.map(|it| world.answer(it)).iter().filter(|it| it.is_ok()).count(), 1);
}

#[test]
fn a_late_call_spares_both_names() {
    let mut world = World::healthy(3, 3, 1);
    let before = revision(&mut world);
    let old = world.volume(0, create("old", SIZE, 1));
    let seen = revision(&mut world);
    run(&mut world, [rename(&old, "db")]);
    let delete = Request::Delete { name: "db".into(), id: None, with_snapshots: false };
    for (late, seen) in [(create("old", SIZE, 1), before), (delete, seen)] {
        assert_eq!(world.call_as_of(0, late, seen).unwrap_err().kind, ErrorKind::Outdated);
    }
}

#[test]
fn a_reload_sees_a_name_pass_to_an_older_volume() {
    let mut world = World::healthy(3, 3, 1);
    let old = world.volume(0, create("old", SIZE, 1));
    world.volume(0, create("db", SIZE, 2));
    world.run(2);
    world.managers[1].watch_stalled = true;
    let delete = Request::Delete { name: "db".into(), id: None, with_snapshots: false };
    world.managers[1].cut_from_etcd = true;
    run(&mut world, [delete, rename(&old, "db")]);
    world.managers[1].cut_from_etcd = false;
    world.run(20);
    assert_eq!(world.volume(1, Request::Show { name: "db".into() }).id, old.id);
    assert!(!world.managers[1].watch_stalled, "it has not loaded the map again");
}

#[test]
fn a_serial_number_follows_neither_the_trashs_name_nor_an_imports() {
    let mut world = World::healthy(3, 3, 1);
    let name = "harrowgate-postgres-data";
    let db = world.volume(0, create(name, SIZE, 1));
    let serials = [None, Some("old".to_owned())].map(|to| {
        run(&mut world, [crate::trash::trash(name)]);
        let undelete = TrashRequest::Undelete { id: db.id.to_string(), name: to };
        world.volume(0, Request::Trash(undelete)).serial
    });
    assert_eq!(serials, [&db.serial, "old"]);
    let new = world.volume(0, create("_importing.customer-db1", SIZE, 2));
    assert_eq!(new.serial, new.name[..20]);
}
