//! An answer is true whatever has happened between a caller's look and its request, or between a plan and its swap.

use holdfast_manager::api::*;
use holdfast_map::Move;
use holdfast_wire::control::{self, LaneReport, VolumeReport};

use crate::attachments::{show, tell};
use crate::intents::assert_waits;
use crate::jobs::{self, ask, attached, gateway_makes, of_db};
use crate::map_rebuild::{APPLY, lose_etcd_and_managers, rebuild};
use crate::snapshots::{clone, delete, rollback, run, take, world_with};
use crate::trash::trash;
use crate::volumes::{attach, refusal, start, volume_report};
use crate::world::{World, create};

const SIZE: u64 = 1 << 30;

fn rename(world: &mut World, name: &str, to: &str) {
    let id = world.volume(0, Request::Show { name: name.into() }).id;
    run(world, [Request::Rename { name: name.into(), id, to: to.into() }]);
}

fn set_quota(quota: NewQuota) -> Request {
    let settings = ProjectSettings { quota, ..Default::default() };
    Request::Project(ProjectRequest::Set { name: "default".into(), settings })
}

fn take_with_wal(name: &str) -> Request {
    let (snapshot, with) = (name.parse().unwrap(), vec!["wal".into()]);
    Request::CreateJointSnapshot { snapshot, with, owners: [].into(), token: Some(1), unix_time: 0 }
}

fn snapshots(world: &mut World) -> Vec<SnapshotInfo> {
    let all = world.call(0, Request::ListAllSnapshots(Listing::default()));
    let Ok(Response::Snapshots(all)) = all else { panic!("{all:?}") };
    all
}

/// The first request's swap reaches etcd only after the others have succeeded.
fn overtaken(world: &mut World, slow: Request, others: &[Request]) -> Result<Response, ErrorKind> {
    world.run(4);
    world.managers[1].held_edits = Some(Vec::new());
    let call = world.ask(1, slow);
    (0..5).for_each(|_| world.tick());
    others.iter().for_each(|it| drop(world.call(0, it.clone()).unwrap()));
    world.release_edits(1);
    world.answer(call).map_err(|it| it.kind)
}

#[test]
fn a_token_makes_one_volume_whatever_becomes_of_its_name() {
    for request in [create("new", SIZE, 5), clone("db@s", "new")] {
        let mut world = world_with("db");
        run(&mut world, [take("db@s"), request.clone()]);
        rename(&mut world, "new", "other");
        assert_eq!(refusal(&mut world, request.clone()), ErrorKind::Conflict);
        run(&mut world, [trash("other")]);
        assert_eq!(refusal(&mut world, request), ErrorKind::Conflict);
    }
}

fn purge(name: &str) -> Request {
    Request::Delete { name: name.into(), id: None, with_snapshots: true }
}

#[test]
fn a_clones_token_outlasts_a_move_of_its_source() {
    let (mut world, request) = (world_with("db"), clone("db@s", "new"));
    run(&mut world, [take("db@s"), request.clone(), new_project("acme")]);
    rename(&mut world, "new", "other");
    let settings = VolumeSettings { project: Some("acme".into()), ..Default::default() };
    run(&mut world, [Request::Set { name: "db".into(), settings }]);
    assert_eq!(refusal(&mut world, request.clone()), ErrorKind::Conflict);
    run(&mut world, [purge("other")]);
    assert_eq!(refusal(&mut world, request), ErrorKind::Conflict);
}

#[test]
fn a_token_outlasts_a_move_a_purge_and_a_rebuild_of_the_map() {
    for (request, moves) in [(create("new", SIZE, 5), true), (clone("db@s", "new"), false)] {
        let mut world = world_with("db");
        run(&mut world, [take("db@s"), request.clone(), new_project("acme")]);
        rename(&mut world, "new", "other");
        if moves {
            let settings = VolumeSettings { project: Some("acme".into()), ..Default::default() };
            run(&mut world, [Request::Set { name: "other".into(), settings }]);
            assert_eq!(refusal(&mut world, request.clone()), ErrorKind::Conflict);
        }
        world.servers[0].up = false;
        run(&mut world, [purge("other")]);
        assert_eq!(refusal(&mut world, request.clone()), ErrorKind::Conflict);
        world.servers[0].up = true;
        world.run(20);
        assert_eq!(world.status(0).purging_volumes, 0);
        lose_etcd_and_managers(&mut world);
        rebuild(&mut world, 0, APPLY);
        world.run_until_healthy(30);
        assert_eq!(refusal(&mut world, request.clone()), ErrorKind::Conflict);
        // Cinder's driver makes its tokens from names. A caller that has seen the purge is not repeating itself.
        let seen = super::revision(&mut world);
        world.call_as_of(0, request, seen).unwrap();
    }
}

fn new_project(name: &str) -> Request {
    let (name, quota) = (name.into(), Quota::default());
    Request::Project(ProjectRequest::Create(NewProject {
        tier_quotas: Default::default(),
        name,
        quota,
        trash_seconds: None,
        token: None,
    }))
}

#[test]
fn one_projects_token_is_nothing_to_another() {
    let mut world = world_with("db");
    let Request::Create(new) = create("new", SIZE, 5) else { unreachable!() };
    let in_acme = Request::Create(NewVolume { project: Some("acme".into()), ..new.clone() });
    run(&mut world, [new_project("acme"), Request::Create(new), purge("new"), in_acme]);
}

#[test]
fn a_rollback_relies_on_its_token_only_while_none_is_forgotten() {
    let mut world = world_with("db");
    run(&mut world, [take("db@s")]);
    (0..256).for_each(|token| drop(world.volume(0, rollback("db@s", token))));
    let before = show(&mut world).generation;
    assert_eq!(world.volume(0, rollback("db@s", 0)).generation, before, "it was made again");
    let seen = super::revision(&mut world);
    world.call_as_of(0, rollback("db@s", 256), seen).unwrap();
    assert_eq!(refusal(&mut world, rollback("db@s", 0)), ErrorKind::Invalid);
}

#[test]
fn a_snapshot_that_lives_on_under_another_name_is_not_called_deleted() {
    let mut world = world_with("db");
    run(&mut world, [take("db@s")]);
    let id = Some(snapshots(&mut world)[0].id);
    let request = Request::DeleteSnapshot { snapshot: "db@s".parse().unwrap(), id };
    rename(&mut world, "db", "other");
    assert_eq!(refusal(&mut world, request.clone()), ErrorKind::Conflict);
    rename(&mut world, "other", "db");
    run(&mut world, [trash("db")]);
    assert_eq!(refusal(&mut world, request), ErrorKind::Conflict);
}

#[test]
fn a_joint_snapshot_succeeds_only_with_every_member() {
    let mut world = world_with("db");
    run(
        &mut world,
        [create("wal", SIZE, 1), take("db@s"), take_with_wal("db@t"), take_with_wal("db@t")],
    );
    assert_eq!(refusal(&mut world, take_with_wal("db@s")), ErrorKind::Conflict);
    run(&mut world, [delete("wal@t")]);
    assert_eq!(refusal(&mut world, take_with_wal("db@t")), ErrorKind::Conflict);
}

#[test]
fn a_rebuild_keeps_all_of_a_joint_snapshot_or_none() {
    let mut world = World::healthy(3, 6, 2);
    let [db, wal] = ["db", "wal"].map(|name| world.volume(0, create(name, SIZE, 1)));
    world.catalogs.deaf_groups.extend(wal.groups);
    assert!(db.groups.iter().filter(|it| !world.catalogs.deaf_groups.contains(it)).count() >= 3);
    assert_waits(&mut world, take_with_wal("db@s"));
    for members in [0, 2] {
        lose_etcd_and_managers(&mut world);
        world.catalogs.deaf_groups.clear();
        rebuild(&mut world, 0, APPLY);
        world.run_until_healthy(30);
        assert_eq!(snapshots(&mut world).len(), members);
        run(&mut world, [take_with_wal("db@s")]);
    }
}

#[test]
fn a_resize_that_was_planned_before_a_first_quota_is_judged_again() {
    let resize = Request::Resize { name: "db".into(), size_bytes: 2 * SIZE };
    let quota = set_quota(NewQuota { size_bytes: Some(Some(2 * SIZE)), ..Default::default() });
    let outcome = overtaken(&mut world_with("db"), resize, &[quota, create("wal", SIZE, 1)]);
    assert_eq!(outcome, Err(ErrorKind::OverQuota));
}

#[test]
fn of_an_attach_and_the_removal_of_its_gateway_only_one_succeeds() {
    let remove = Request::RemoveGateway { gateway: "a".into() };
    for (slow, quick) in [(attach("a", false), remove.clone()), (remove, attach("a", false))] {
        let mut world = world_with("db");
        start(&mut world, 0, "a", 1);
        start(&mut world, 0, "b", 1);
        overtaken(&mut world, slow, &[quick]).unwrap_err();
        let Ok(Response::Gateways(all)) = world.call(0, Request::ListGateways) else { panic!() };
        assert_eq!(show(&mut world).gateway.is_some(), all.iter().any(|it| it.name == "a"));
    }
}

#[test]
fn a_quota_holds_up_no_schedule() {
    let mut world = World::healthy(3, 3, 1);
    run(&mut world, [set_quota(NewQuota { snapshots: Some(Some(0)), ..Default::default() })]);
    let schedule = Schedule { every_seconds: 60.try_into().unwrap(), keep: 1.try_into().unwrap() };
    for name in (0..100).map(|it| format!("v{it}")) {
        world.volume(0, create(&name, SIZE, 1));
        let settings =
            VolumeSettings { snapshot_schedule: Some(Some(schedule)), ..Default::default() };
        world.volume(0, Request::Set { name, settings });
    }
    run(&mut world, [set_quota(NewQuota { snapshots: Some(Some(90)), ..Default::default() })]);
    assert_eq!(snapshots(&mut world).len(), 90);
}

#[test]
fn a_job_is_known_by_how_it_ended_and_not_by_what_is_so_now() {
    let mut world = attached();
    let id = show(&mut world).id;
    let job = ask(&mut world, of_db(NewJob::Rename { id, to: "second".into() }));
    gateway_makes(&mut world, Move::Yield);
    world.run(2);
    rename(&mut world, "second", "third");
    assert_eq!(jobs::state(&mut world, &job), JobState::Done);
    assert_eq!(ask(&mut world, JobRequest::Cancel { id: job.id }).state, JobState::Done);
    assert_eq!(
        ask(&mut world, JobRequest::Cancel { id: format!("delete:{id}") }).state,
        JobState::Unknown
    );
}

#[test]
fn the_flattening_of_a_deleted_clone_can_be_cancelled() {
    let mut world = world_with("base");
    run(&mut world, [take("base@s"), clone("base@s", "db")]);
    let id = format!("flatten:{}", world.volume(0, Request::Flatten { name: "db".into() }).id);
    run(&mut world, [trash("db")]);
    assert_eq!(ask(&mut world, JobRequest::Cancel { id }).state, JobState::Cancelled);
}

#[test]
fn a_later_holder_neither_hides_a_forced_detach_nor_a_clean_one() {
    let mut world = attached();
    for force in [false, true, false] {
        run(&mut world, [Request::Detach { name: "db".into(), force }]);
        gateway_makes(&mut world, Move::Yield);
        world.run(2);
        run(&mut world, [attach("a", false)]);
    }
    assert_eq!(show(&mut world).saved_generations, [3, 1]);
}

#[test]
fn a_silent_gateway_proves_no_volume_idle() {
    let mut world = attached();
    for (clients, expected) in [(1, Use::InUse), (0, Use::Idle)] {
        world.run(5);
        let silent = show(&mut world);
        assert_eq!((silent.usage, silent.attachments[0].usage), (Use::Unknown, Use::Unknown));
        let volumes =
            vec![VolumeReport { clients, ..volume_report(&silent, control::VolumeState::Serving) }];
        tell(&mut world, "a", LaneReport { volumes, ..LaneReport::default() });
        assert_eq!(show(&mut world).usage, expected);
    }
}

#[test]
fn an_evacuation_says_that_it_is_unsaved_although_its_gateway_has_no_guest() {
    let mut world = attached();
    let db = show(&mut world);
    world.catalogs.deaf_groups.extend(db.groups);
    let evacuate = Request::Evacuate { gateway: "a".into(), force: true };
    let call = world.ask(0, evacuate.clone());
    world.run(1);
    let forgotten = vec![db.attachments[0].id.parse().unwrap()];
    tell(&mut world, "a", LaneReport { forgotten, ..LaneReport::default() });
    world.answer_soon(call).unwrap();
    assert!(world.managers[0].core.is_unsaved(&evacuate));
}

#[test]
fn an_evacuation_also_ends_an_attach_that_waits_for_the_drives() {
    let mut world = world_with("db");
    start(&mut world, 0, "a", 1);
    world.catalogs.deaf_groups.extend(world.groups().iter().map(|it| it.id));
    assert_waits(&mut world, attach("a", false));
    let evacuate = Request::Evacuate { gateway: "a".into(), force: true };
    world.call(0, evacuate.clone()).unwrap();
    assert!(world.managers[0].core.is_unsaved(&evacuate));
    world.catalogs.deaf_groups.clear();
    world.run(10);
    assert_eq!(show(&mut world).gateway, None);
}

#[test]
fn a_volume_is_fencing_until_its_groups_have_shut_its_deposed_guest_out() {
    let mut world = attached();
    world.servers.iter_mut().for_each(|it| it.up = false);
    assert!(world.volume(0, Request::Detach { name: "db".into(), force: true }).fencing);
    world.servers.iter_mut().for_each(|it| it.up = true);
    world.run(5);
    assert!(!show(&mut world).fencing);
}

/// No server has heard, so the gateway's streams are still open.
#[test]
#[should_panic(expected = "the gateway's word is taken")]
fn known_bug_a_hostile_deposed_gateway_can_say_that_it_has_stopped() {
    let mut world = attached();
    world.servers.iter_mut().for_each(|it| it.up = false);
    assert!(world.volume(0, Request::Detach { name: "db".into(), force: true }).fencing);
    tell(&mut world, "a", LaneReport { start: 1, revision: u64::MAX, ..LaneReport::default() });
    assert!(show(&mut world).fencing, "the gateway's word is taken");
}
