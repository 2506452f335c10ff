//! Jobs, with managers that crash and volumes that change beneath them.

use holdfast_manager::api::*;
use holdfast_map::Move;
use holdfast_wire::control::{self, LaneReport, VolumeReport};

use crate::attachments::{show, tell};
use crate::late_calls::revision;
use crate::map_rebuild::{APPLY, lose_etcd_and_managers, rebuild};
use crate::snapshots::{clone, run, take, world_with};
use crate::volumes::{attach, grants, refusal, start, volume_report};
use crate::world::{ManagerNode, World};

pub fn attached() -> World {
    let mut world = world_with("db");
    start(&mut world, 0, "a", 1);
    run(&mut world, [take("db@then"), attach("a", false)]);
    world
}

pub fn ask(world: &mut World, request: JobRequest) -> JobInfo {
    match world.call(0, Request::Job(request)) {
        Ok(Response::Job(job)) => job,
        other => panic!("{other:?}"),
    }
}

pub fn of_db(job: NewJob) -> JobRequest {
    JobRequest::Begin { volume: "db".into(), job }
}

pub fn delete(world: &mut World) -> JobRequest {
    of_db(NewJob::Delete { id: show(world).id, with_snapshots: true, purge: false, force: false })
}

pub fn rollback(world: &mut World) -> JobRequest {
    let id = u64::from(show(world).id.number()) << 32;
    of_db(NewJob::Rollback { snapshot: "then".into(), id, token: 7, purge: true, force: false })
}

pub fn state(world: &mut World, job: &JobInfo) -> JobState {
    world.run(2);
    ask(world, JobRequest::Show { id: job.id.clone() }).state
}

fn kinds(world: &mut World) -> Vec<String> {
    match world.call(0, Request::Job(JobRequest::List(JobListing::default()))) {
        Ok(Response::Jobs(jobs)) => jobs.into_iter().map(|it| it.kind).collect(),
        other => panic!("{other:?}"),
    }
}

pub fn gateway_makes(world: &mut World, step: Move) {
    tell(world, "a", LaneReport::default());
    let Some(grant) = grants(world, "a").pop() else { return };
    let blank = volume_report(&show(world), control::VolumeState::Serving);
    let volumes =
        vec![VolumeReport { serial: grant.attachments.serial, step: Some(step), ..blank }];
    tell(world, "a", LaneReport { volumes, ..LaneReport::default() });
}

pub fn crash_managers(world: &mut World) {
    world.managers.fill_with(|| ManagerNode::new(world.now));
    world.run(4);
}

#[test]
fn a_volumes_jobs_outlast_every_manager_and_happen_once() {
    let mut world = attached();
    let (before, roll) = (show(&mut world), rollback(&mut world));
    let rename = of_db(NewJob::Rename { id: before.id, to: "new".into() });
    for (request, name, gateway) in [(roll, "db", Some("a")), (rename, "new", None)] {
        let job = ask(&mut world, request.clone());
        crash_managers(&mut world);
        assert_eq!((kinds(&mut world), job.state), (vec![job.kind.clone()], JobState::Running));
        assert_eq!(ask(&mut world, request.clone()), job);
        gateway_makes(&mut world, Move::Yield);
        assert_eq!(state(&mut world, &job), JobState::Done);
        assert_eq!(ask(&mut world, request).state, JobState::Done);
        let now = world.volume(0, Request::Show { name: name.into() });
        assert_eq!((now.gateway.as_deref(), now.generation), (gateway, before.generation + 2));
    }
}

#[test]
fn a_job_spares_a_volume_that_is_not_as_its_caller_left_it() {
    fn detach(force: bool) -> Request {
        Request::Detach { name: "db".into(), force }
    }
    let events: [fn(&mut World, &JobInfo); 5] = [
        |world, job| drop(ask(world, JobRequest::Cancel { id: job.id.clone() })),
        |world, _| gateway_makes(world, Move::Keep),
        |world, _| run(world, [detach(true)]),
        |world, _| run(world, [attach("a", true)]),
        |world, _| {
            lose_etcd_and_managers(world);
            rebuild(world, 0, APPLY);
            world.run_until_healthy(20);
        },
    ];
    for (number, event) in events.iter().enumerate() {
        for request in [delete, rollback] {
            let mut world = attached();
            let request = request(&mut world);
            let job = ask(&mut world, request);
            event(&mut world, &job);
            run(&mut world, [detach(false)]);
            gateway_makes(&mut world, Move::Yield);
            assert_eq!(state(&mut world, &job), JobState::Cancelled, "{number}: {job:?}");
            assert_eq!(show(&mut world).state, VolumeState::Detached, "{number}: {job:?}");
        }
    }
}

#[test]
fn a_delete_spares_a_later_snapshot_protection_or_undelete() {
    let settings = VolumeSettings { protected: Some(true), ..Default::default() };
    for event in [Some(take("db@last")), Some(Request::Set { name: "db".into(), settings }), None] {
        let mut world = attached();
        let (id, request) = (show(&mut world).id.to_string(), delete(&mut world));
        let job = ask(&mut world, request);
        run(&mut world, event.clone());
        // So that no finished layer task rewrites the record while it is in the trash.
        world.script.nobody_reports = true;
        gateway_makes(&mut world, Move::Yield);
        if event.is_none() {
            assert_eq!(state(&mut world, &job), JobState::Done);
            run(&mut world, [Request::Trash(TrashRequest::Undelete { id, name: None })]);
        }
        let expected = if event.is_none() { JobState::Done } else { JobState::Cancelled };
        assert_eq!(state(&mut world, &job), expected, "{event:?}");
        assert_eq!(show(&mut world).name, "db");
    }
}

#[test]
fn a_job_does_not_follow_its_volume_into_another_project() {
    for request in [delete, rollback] {
        let mut world = attached();
        crate::projects::project(&mut world, "acme", Default::default());
        let request = request(&mut world);
        let job = ask(&mut world, request);
        let settings = VolumeSettings { project: Some("acme".into()), ..Default::default() };
        run(&mut world, [Request::Set { name: "db".into(), settings }]);
        gateway_makes(&mut world, Move::Yield);
        assert_eq!(state(&mut world, &job), JobState::Cancelled, "{job:?}");
    }
}

#[test]
fn a_job_that_is_late_or_would_be_refused_disturbs_no_gateway() {
    let mut world = attached();
    let (id, seen) = (show(&mut world).id, revision(&mut world));
    let unwilling = of_db(NewJob::Delete { id, with_snapshots: false, purge: true, force: false });
    assert_eq!(refusal(&mut world, Request::Job(unwilling)), ErrorKind::Conflict);
    assert_ne!(show(&mut world).state, VolumeState::Detaching);

    let (request, rival) = (delete(&mut world), rollback(&mut world));
    let id = ask(&mut world, request.clone()).id;
    assert_eq!(refusal(&mut world, Request::Job(rival)), ErrorKind::Conflict);
    ask(&mut world, JobRequest::Cancel { id });
    let late = world.call_as_of(1, Request::Job(request), seen);
    assert_eq!(late.unwrap_err().kind, ErrorKind::Outdated);
}

#[test]
fn a_clone_is_attached_only_for_as_long_as_it_is_flattened_unless_someone_wants_it() {
    for is_wanted in [false, true] {
        let mut world = world_with("image");
        start(&mut world, 0, "a", 1);
        run(&mut world, [take("image@gold"), clone("image@gold", "db")]);
        let job = ask(&mut world, of_db(NewJob::Flatten { gateway: None }));
        assert_eq!(job.waiting_for.unwrap(), "gateway a to copy its parents");
        run(&mut world, is_wanted.then(|| attach("a", false)));
        ask(&mut world, JobRequest::Cancel { id: job.id });
        crash_managers(&mut world);
        assert_eq!(show(&mut world).state == VolumeState::Detaching, !is_wanted);
    }
}

#[test]
fn a_removal_goes_on_by_itself_unless_it_is_cancelled() {
    let mut world = World::healthy(5, 5, 1);
    let drive = |it: usize| world.servers[it].bays[0].drive.to_string();
    let [spared, doomed] = [0, 1].map(|it| Place { kind: PlaceKind::Drive, name: drive(it) });
    let first = ask(&mut world, JobRequest::Remove { place: spared.clone() });
    ask(&mut world, JobRequest::Cancel { id: first.id.clone() });
    let misspelt = Request::Job(JobRequest::Cancel { id: "remove:server:sever4".into() });
    assert_eq!(refusal(&mut world, misspelt), ErrorKind::NotFound);
    run(&mut world, [Request::Drain { place: spared }]);
    let second = ask(&mut world, JobRequest::Remove { place: doomed });
    assert!(kinds(&mut world).contains(&second.kind));
    crash_managers(&mut world);
    world.run(120);
    assert_eq!(
        [first, second].map(|it| state(&mut world, &it)),
        [JobState::Cancelled, JobState::Done]
    );
    assert_eq!(kinds(&mut world), [""; 0]);
}
