//! A delete or a rollback takes effect only on the volume that its caller saw, and only if nobody has said no since.

use holdfast_manager::api::*;
use holdfast_map::Move;

use crate::attachments::show;
use crate::jobs::{self, ask, attached, gateway_makes, of_db};
use crate::late_calls::revision;
use crate::snapshots::{self, rollback, run, take, world_with};
use crate::trash::{names_in_trash, trash};
use crate::volumes::{attach, refusal, start};
use crate::world::{ManagerNode, World};

fn detached() -> World {
    let mut world = world_with("db");
    start(&mut world, 0, "a", 1);
    run(&mut world, [take("db@monday"), take("db@tuesday")]);
    world
}

fn destroyers() -> [Request; 3] {
    let purge = Request::Delete { name: "db".into(), id: None, with_snapshots: true };
    [purge, trash("db"), rollback("db@monday", 1)]
}

fn protect(on: bool) -> Request {
    let settings = VolumeSettings { protected: Some(on), ..Default::default() };
    Request::Set { name: "db".into(), settings }
}

fn export(snapshot: &str) -> Request {
    Request::Export { snapshot: snapshot.parse().unwrap(), gateway: None }
}

/// It is refused by a manager that saw all this happen, and by one that has started since.
#[track_caller]
fn assert_stopped_by(world: &mut World, late: Request, since: &[Request]) {
    let seen = revision(world);
    run(world, since.to_vec());
    world.managers[2] = ManagerNode::new(world.now);
    world.run(2);
    for manager in [1, 2] {
        let outcome = world.call_as_of(manager, late.clone(), seen).map_err(|it| it.kind);
        assert_eq!(outcome, Err(ErrorKind::Outdated), "{late:?} after {since:?}");
    }
}

#[test]
fn any_use_of_a_volume_makes_its_destruction_late() {
    let labels = [("keep".into(), Some("yes".into()))].into();
    let uses = [
        vec![attach("a", false), Request::Detach { name: "db".into(), force: true }],
        vec![rollback("db@tuesday", 2)],
        vec![take("db@today")],
        vec![export("db@tuesday")],
        vec![protect(true), protect(false)],
        vec![Request::Resize { name: "db".into(), size_bytes: 1 << 40 }],
        vec![Request::Set {
            name: "db".into(),
            settings: VolumeSettings { labels, ..Default::default() },
        }],
    ];
    for since in &uses {
        destroyers().into_iter().for_each(|late| assert_stopped_by(&mut detached(), late, since));
    }
}

#[test]
fn a_deleted_snapshot_and_its_merge_make_nothing_late() {
    for request in destroyers() {
        let mut world = detached();
        run(&mut world, [export("db@monday")]);
        let seen = revision(&mut world);
        run(&mut world, [snapshots::delete("db@tuesday")]);
        world.run(3);
        world.call_as_of(1, request, seen).unwrap();
    }
}

#[test]
fn a_request_that_finds_nothing_to_change_still_stops_earlier_ones() {
    let mut world = attached();
    let late = Request::Job(jobs::delete(&mut world));
    let cancel = JobRequest::Cancel { id: format!("delete:{}", show(&mut world).id) };
    assert_stopped_by(&mut world, late.clone(), &[Request::Job(cancel)]);
    assert_stopped_by(&mut world, late, &[attach("a", false)]);
    let detach = Request::Detach { name: "db".into(), force: true };
    assert_stopped_by(&mut world, detach, &[attach("a", false)]);
    run(&mut world, [export("db@then"), protect(true)]);
    assert_stopped_by(&mut world, snapshots::delete("db@then"), &[export("db@then")]);
    assert_stopped_by(&mut world, protect(false), &[protect(true)]);

    let mut world = World::healthy(4, 8, 1);
    let place = || Place { kind: PlaceKind::Server, name: "server0".into() };
    let (drain, undrain) = (Request::Drain { place: place() }, Request::Undrain { place: place() });
    assert_stopped_by(&mut world, drain, &[undrain]);
}

#[test]
fn a_cancel_stops_a_job_whose_first_edit_is_on_its_way_to_etcd() {
    let mut world = attached();
    let (late, seen) = (Request::Job(jobs::delete(&mut world)), revision(&mut world));
    let id = format!("delete:{}", show(&mut world).id);
    world.run(2);
    world.managers[1].held_edits = Some(Vec::new());
    let call = world.ask_as_of(1, late, seen);
    (0..5).for_each(|_| world.tick());
    assert_ne!(ask(&mut world, JobRequest::Cancel { id }).state, JobState::Done);
    world.release_edits(1);
    assert_eq!(world.answer(call).unwrap_err().kind, ErrorKind::Outdated);
}

#[test]
fn a_protect_ends_a_waiting_job_for_good() {
    for request in [jobs::delete, jobs::rollback] {
        let mut world = attached();
        let request = request(&mut world);
        let job = ask(&mut world, request);
        run(&mut world, [protect(true), protect(false)]);
        gateway_makes(&mut world, Move::Yield);
        assert_eq!(jobs::state(&mut world, &job), JobState::Cancelled);
    }
}

#[test]
fn a_forced_job_deposes_the_guest_only_if_it_is_done() {
    let mut world = attached();
    let id = show(&mut world).id;
    let roll_back = |purge| {
        let (snapshot, id) = ("then".into(), u64::from(id.number()) << 32);
        of_db(NewJob::Rollback { snapshot, id, token: 7, purge, force: true })
    };
    let delete =
        |with_snapshots| of_db(NewJob::Delete { id, with_snapshots, purge: false, force: true });
    let quota = NewQuota { snapshots: Some(Some(1)), ..Default::default() };
    let settings = ProjectSettings { quota, ..Default::default() };
    run(&mut world, [Request::Project(ProjectRequest::Set { name: "default".into(), settings })]);
    assert_eq!(refusal(&mut world, Request::Job(roll_back(false))), ErrorKind::OverQuota);
    assert_eq!(refusal(&mut world, Request::Job(delete(false))), ErrorKind::Conflict);
    assert_eq!(show(&mut world).attachments[0].state, AttachmentState::Active);

    assert_eq!(ask(&mut world, roll_back(true)).state, JobState::Done);
    let now = show(&mut world);
    assert_eq!((now.state, now.deposed.len()), (VolumeState::Detached, 1));
    run(&mut world, [attach("a", false), export("db@then")]);
    assert_eq!(ask(&mut world, roll_back(true)).state, JobState::Done);
    assert!(show(&mut world).gateway.is_some(), "a repeat deposed the next guest");
    let seen = revision(&mut world);
    world.call_as_of(1, Request::Job(delete(true)), seen).unwrap();
    assert_eq!(names_in_trash(&mut world), ["db"]);
}

fn admit(world: &mut World, ticket: u64) {
    let id = show(world).attachments[0].id.parse().unwrap();
    gateway_makes(world, Move::Admit { id, ticket });
}

#[test]
fn a_new_client_stops_an_earlier_job_whether_or_not_that_has_begun() {
    for request in [jobs::delete, jobs::rollback] {
        let mut world = attached();
        let (request, seen) = (request(&mut world), revision(&mut world));
        admit(&mut world, 1);
        let late = world.call_as_of(1, Request::Job(request.clone()), seen);
        assert_eq!(late.map_err(|it| it.kind), Err(ErrorKind::Outdated));

        let job = ask(&mut world, request.clone());
        admit(&mut world, 1);
        assert_eq!(jobs::state(&mut world, &job), JobState::Running, "a repeat is no new client");
        admit(&mut world, 2);
        assert_eq!(jobs::state(&mut world, &job), JobState::Cancelled);
        assert_eq!(show(&mut world).attachments[0].state, AttachmentState::Active);
    }
}
