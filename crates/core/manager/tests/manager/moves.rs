//! A volume's move to another pool: when each step is taken, and what a rebuild of the map makes of it.

use holdfast_block::{DriveId, LayerId, Time, VolumeId};
use holdfast_manager::api::{
    Error, ErrorKind, JobInfo, JobRequest, JobState, MapRebuildState, NewJob, ProjectRequest,
    ProjectSettings, RebuildMap, Request, Response, SnapshotName, SnapshotState, VolumeInfo,
};
use holdfast_map::{Right, VolumeSpec};
use holdfast_wire::control::{
    CopyState, FromManager, Headroom, LaneReport, Stall, VolumeReport, VolumeState,
};

use crate::attachments::{show, tell};
use crate::jobs::{ask, crash_managers, of_db};
use crate::loss::accept;
use crate::map_rebuild::{APPLY, lose_etcd_and_managers, names, rebuild};
use crate::pools::{create_in, with_pools};
use crate::server::Bay;
use crate::snapshots::{clone, delete, run, take};
use crate::volumes::{attach, grants, refusal, start, volume_report};
use crate::world::{GRACE_S, World};

/// `db` is in the default pool, which has the first six servers.
fn two_pools() -> World {
    let mut world = World::new(3, 9, 1);
    // A rebuild gives the first two ids to the members of a group that it has not found.
    world.servers[0].bays[0] = Bay::blank(DriveId(2));
    let mut world = with_pools(world, &[("", "", 6), ("fast", "nvme", 3)]);
    create_in(&mut world, "db", (None, None)).unwrap();
    world
}

fn attached() -> World {
    let mut world = two_pools();
    start(&mut world, 0, "a", 1);
    run(&mut world, [attach("a", false)]);
    world
}

fn to(pool: &str) -> JobRequest {
    of_db(NewJob::Move { pool: Some(pool.into()), tier: None })
}

/// Only here does the managers' clock advance.
fn look(world: &mut World, job: &JobInfo) -> JobInfo {
    for _ in 0..20 {
        let seconds = (world.now - Time::default()).as_secs();
        world.managers.iter_mut().for_each(|it| it.core.handle_clock(seconds));
        world.run(1);
    }
    ask(world, JobRequest::Show { id: job.id.clone() })
}

fn body_of(job: &JobInfo) -> VolumeId {
    job.id.rsplit(':').next().unwrap().parse().unwrap()
}

fn spec(world: &mut World) -> VolumeSpec {
    tell(world, "a", LaneReport::default());
    grants(world, "a").pop().unwrap().volume
}

/// The holder has left all but its newest layer, and may have reached the new body.
fn holder_follows(world: &mut World, has_opened: bool) {
    let spec = spec(world);
    let has_opened = spec.new_body().filter(|_| has_opened).map(|it| it.body.id).into();
    let blank = volume_report(&show(world), VolumeState::Serving);
    let volumes = vec![VolumeReport { vacated_below: spec.layer, has_opened, ..blank }];
    for _ in 0..8 {
        tell(world, "a", LaneReport { volumes: volumes.clone(), ..LaneReport::default() });
        world.run(1);
    }
}

fn turned() -> (World, JobInfo) {
    let mut world = attached();
    let job = ask(&mut world, to("fast"));
    world.run(2);
    holder_follows(&mut world, true);
    assert!(spec(&mut world).second_home().is_some());
    (world, job)
}

fn is_erased(world: &World, body: VolumeId, volume: &VolumeInfo) -> bool {
    volume.groups.iter().any(|&group| world.catalogs.has_erased(group, body))
}

fn delete_volume(world: &mut World, name: &str) {
    run(world, [Request::Delete { name: name.into(), id: None, with_snapshots: true }]);
    world.run(10);
}

fn rebuild_map(world: &mut World) {
    lose_etcd_and_managers(world);
    assert_eq!(rebuild(world, 0, APPLY).state, MapRebuildState::Done);
    world.run(10);
}

#[test]
fn a_detached_volume_moves_and_back_and_outlasts_its_managers_and_etcd() {
    let mut world = two_pools();
    let first = show(&mut world);
    run(&mut world, [take("db@a")]);
    let job = ask(&mut world, to("fast"));
    assert_eq!(ask(&mut world, to("fast")).id, job.id, "a repeat begins no other");
    crash_managers(&mut world);
    assert_eq!(look(&mut world, &job).state, JobState::Done);
    let moved = show(&mut world);
    assert_eq!((moved.id, &*moved.pool, moved.snapshots), (first.id, "fast", 1));
    assert!(is_erased(&world, first.id, &first) && !is_erased(&world, body_of(&job), &moved));
    assert_eq!(ask(&mut world, to("fast")), look(&mut world, &job));

    rebuild_map(&mut world);
    assert_eq!(show(&mut world).groups, moved.groups);
    let back = ask(&mut world, to("default"));
    assert_eq!(look(&mut world, &back).state, JobState::Done);
    let last = show(&mut world);
    delete_volume(&mut world, "db");
    assert!(is_erased(&world, body_of(&back), &last));
    rebuild_map(&mut world);
    assert_eq!(names(&mut world), [""; 0]);
}

#[test]
fn a_neighbours_gap_spares_the_new_body() {
    let mut world = two_pools();
    create_in(&mut world, "before", (Some("fast"), None)).unwrap();
    let job = ask(&mut world, to("fast"));
    create_in(&mut world, "after", (Some("fast"), None)).unwrap();
    for name in ["before", "after"] {
        delete_volume(&mut world, name);
    }
    assert_eq!(look(&mut world, &job).state, JobState::Done);
    let moved = show(&mut world);
    assert!(!is_erased(&world, body_of(&job), &moved));
}

#[test]
fn the_turn_waits_for_the_holders_streams_and_the_end_for_its_writes() {
    let mut world = attached();
    let (first, job) = (show(&mut world), ask(&mut world, to("fast")));
    world.run(2);
    holder_follows(&mut world, false);
    assert_eq!(look(&mut world, &job).waiting_for.unwrap(), "gateway a to reach the pool fast");
    assert!(spec(&mut world).second_home().is_none());
    holder_follows(&mut world, true);
    assert_eq!(look(&mut world, &job).waiting_for.unwrap(), "gateway a to save its writes");
    assert_eq!(show(&mut world).moving_to.unwrap(), "fast");
    holder_follows(&mut world, true);
    assert_eq!(show(&mut world).pool, "fast");
    assert!(!is_erased(&world, first.id, &first), "its gateway has not said that it has heard");
    assert_eq!(look(&mut world, &job).state, JobState::Done);
}

#[test]
fn a_permit_lets_each_layer_be_written_only_in_its_home() {
    let (mut world, _) = turned();
    let spec = spec(&mut world);
    let permits = world.to_lanes.iter().rev().find_map(|(_, it)| match it {
        FromManager::Grants { permits, .. } => Some(permits.clone()),
        _ => None,
    });
    let mut writable = Vec::new();
    for permit in permits.unwrap().into_iter().map(|it| it.1.permit) {
        let Right::Attachment { scope, .. } = permit.right else { panic!() };
        let object = |layer| holdfast_block::ObjectKey { volume: permit.volume, index: 0, layer };
        let layers = (0..=spec.layer.0).map(LayerId).filter(|&it| scope.covers(object(it), false));
        writable.push(Vec::from_iter(layers.map(|it| it.0)));
    }
    assert_eq!(writable, [vec![0, 1], vec![2]]);
}

#[test]
fn after_the_turn_no_snapshot_is_ready_and_nothing_merges_until_the_old_body_is_erased() {
    let (mut world, job) = turned();
    let state = |world: &mut World| {
        let snapshot = SnapshotName { volume: "db".into(), name: "late".into() };
        let Ok(Response::Snapshot(it)) = world.call(0, Request::ShowSnapshot { snapshot }) else {
            panic!()
        };
        it.state
    };
    run(&mut world, [take("db@late"), take("db@brief"), delete("db@brief")]);
    // So the new body lacks a copy.
    world.servers[8].up = false;
    world.run(10);
    holder_follows(&mut world, true);
    assert!(look(&mut world, &job).waiting_for.unwrap().contains("to serve with three copies"));
    assert_eq!((state(&mut world), &*show(&mut world).pool), (SnapshotState::Pending, "default"));
    assert!(world.servers.iter().all(|it| it.merges.is_empty()));
    world.servers[8].up = true;
    assert_eq!([(); 2].map(|()| look(&mut world, &job).state)[1], JobState::Done);
    assert_eq!(state(&mut world), SnapshotState::Ready);
    assert!(world.servers.iter().any(|it| !it.merges.is_empty()));
}

/// Before the turn and after the end every layer beneath is sealed, so nothing else keeps a merge from beginning.
#[test]
fn no_merge_begins_before_the_turn_or_while_the_old_body_is_kept() {
    let has_merged = |world: &World| world.servers.iter().any(|it| !it.merges.is_empty());
    let mut world = attached();
    let job = ask(&mut world, to("fast"));
    world.run(2);
    for has_opened in [false, true, true] {
        holder_follows(&mut world, has_opened);
        assert!(!has_merged(&world));
    }
    assert_eq!(show(&mut world).pool, "fast");
    assert_eq!(look(&mut world, &job).state, JobState::Done);
    assert!(has_merged(&world));
}

#[test]
fn a_cancel_after_the_turn_keeps_the_new_body_until_its_writes_are_back() {
    let (mut world, job) = turned();
    let (first, new) = (show(&mut world), spec(&mut world).new_body().unwrap().body.clone());
    let is_gone =
        |world: &World| new.groups.iter().any(|&it| world.catalogs.has_erased(it, new.id));
    ask(&mut world, JobRequest::Cancel { id: job.id.clone() });
    assert_eq!(refusal(&mut world, Request::Job(to("fast"))), ErrorKind::Conflict);
    rebuild_map(&mut world);
    assert_eq!(look(&mut world, &job).state, JobState::Running);
    assert!(!is_gone(&world));
    start(&mut world, 0, "a", 2);
    assert_eq!(spec(&mut world).writing_body().0, first.id);
    holder_follows(&mut world, true);
    assert_eq!(look(&mut world, &job).state, JobState::Cancelled);
    assert!(is_gone(&world) && !is_erased(&world, first.id, &first));
    rebuild_map(&mut world);
    assert_eq!(show(&mut world).groups, first.groups);
}

#[test]
fn a_goal_that_fills_is_given_up_and_a_full_or_missing_one_is_refused() {
    let mut world = attached();
    let job = ask(&mut world, to("fast"));
    world.servers[6..]
        .iter_mut()
        .flat_map(|it| &mut it.bays)
        .for_each(|it| it.headroom = Headroom::Low);
    let job = look(&mut world, &job);
    assert_eq!(job.state, JobState::Cancelled);
    assert!(job.cancelled_because.unwrap().contains("has filled up"));
    let error = world.call(0, Request::Job(to("fast"))).unwrap_err();
    assert!(error.message.contains("too full to take db"), "{error}");
    assert_eq!(refusal(&mut world, Request::Job(to("nowhere"))), ErrorKind::NotFound);
    assert_eq!(show(&mut world).pool, "default");
}

#[test]
fn a_volume_that_is_deleted_while_it_moves_is_erased_from_both_bodies() {
    let (mut world, job) = turned();
    let (first, new) = (show(&mut world), spec(&mut world).new_body().unwrap().body.clone());
    let id = first.id;
    ask(&mut world, of_db(NewJob::Delete { id, with_snapshots: true, purge: true, force: true }));
    world.run(20);
    assert!(first.groups.iter().all(|&it| world.catalogs.has_erased(it, id)));
    assert!(new.groups.iter().all(|&it| world.catalogs.has_erased(it, body_of(&job))));
    rebuild_map(&mut world);
    assert_eq!(names(&mut world), [""; 0]);
}

#[test]
fn a_rebuild_without_the_new_pool_neither_deletes_a_moved_volume_nor_brings_its_old_self_back() {
    let cases: [fn() -> World; 2] = [
        || turned().0,
        || {
            let mut world = two_pools();
            let job = ask(&mut world, to("fast"));
            assert_eq!(look(&mut world, &job).state, JobState::Done);
            world
        },
    ];
    for case in cases {
        let mut world = case();
        let before = show(&mut world);
        lose_etcd_and_managers(&mut world);
        world.servers[6..].iter_mut().for_each(|it| it.up = false);
        let found =
            rebuild(&mut world, 0, RebuildMap { accept_missing: true, ..APPLY }).findings.unwrap();
        assert!(found.unrecoverable.iter().any(|it| it.contains("its data stays")), "{found:?}");
        world.run(10);
        assert_eq!(names(&mut world), [""; 0]);
        world.servers.iter_mut().for_each(|it| it.up = true);
        world.run(10);
        let again = rebuild(&mut world, 0, APPLY);
        assert_eq!(again.state, MapRebuildState::Done, "{again:?}");
        world.run(10);
        let after = show(&mut world);
        assert_eq!((after.groups, after.moving_to), (before.groups, before.moving_to));
    }
}

/// Since the cancel the guest has written to the old body, in a layer that the new one has not heard of.
#[test]
fn a_rebuild_without_the_old_pool_does_not_undo_a_cancel() {
    let (mut world, job) = turned();
    ask(&mut world, JobRequest::Cancel { id: job.id });
    let cancelled = spec(&mut world);
    assert_eq!(cancelled.writing_body(), cancelled.main_body());
    lose_etcd_and_managers(&mut world);
    world.servers[..6].iter_mut().for_each(|it| it.up = false);
    let done = rebuild(&mut world, 0, RebuildMap { accept_missing: true, ..APPLY });
    assert_eq!(done.state, MapRebuildState::Done, "{done:?}");
    world.run(10);
    assert_eq!(names(&mut world), [""; 0], "it would be served without those writes");
    world.servers.iter_mut().for_each(|it| it.up = true);
    world.run(10);
    assert_eq!(rebuild(&mut world, 0, APPLY).state, MapRebuildState::Done);
    world.run(10);
    start(&mut world, 0, "a", 2);
    assert_eq!(spec(&mut world), cancelled);
}

#[test]
#[should_panic = "so it stays in both places"]
fn known_bug_a_loss_after_the_turn_leaves_a_volume_in_both_pools() {
    let (mut world, job) = turned();
    let lost = show(&mut world).groups[0];
    let group = world.groups().into_iter().find(|it| it.id == lost).unwrap();
    let stall = Stall::TooFewVotes { voters: vec![], outdated: vec![], missing: vec![] };
    world.script.primaries_say = Some(CopyState::Stalled(stall));
    for bay in world.servers.iter_mut().flat_map(|it| &mut it.bays) {
        if group.counts(bay.drive) && bay.drive != group.primary {
            *bay = Bay::blank(DriveId(bay.drive.0 + 1));
        }
    }
    world.run(2 * GRACE_S);
    run(&mut world, [Request::AcceptLoss(accept(&[lost]))]);
    world.script.primaries_say = None;
    world.run(2 * GRACE_S);
    holder_follows(&mut world, true);
    assert_eq!(world.status(0).stalled_groups, []);
    // Either way out would do.
    if look(&mut world, &job).state == JobState::Running {
        world.call(0, Request::Job(JobRequest::Cancel { id: job.id.clone() })).ok();
        holder_follows(&mut world, true);
    }
    let job = look(&mut world, &job);
    assert_ne!(job.state, JobState::Running, "{job:?}");
}

#[test]
fn a_moving_volume_counts_in_both_tiers() {
    let mut world = attached();
    let mut set_quota = |bytes: u64| {
        let (name, tier_quotas) = ("default".into(), [("nvme".into(), Some(bytes))].into());
        let settings = ProjectSettings { tier_quotas, ..Default::default() };
        run(&mut world, [Request::Project(ProjectRequest::Set { name, settings })]);
        world.call(0, Request::Job(to("fast"))).map(drop).map_err(|it: Error| it.kind)
    };
    assert_eq!(set_quota(1 << 29), Err(ErrorKind::OverQuota));
    assert_eq!(set_quota(1 << 30), Ok(()));
    let more = create_in(&mut world, "more", (Some("fast"), None));
    assert_eq!(more.unwrap_err().kind, ErrorKind::OverQuota);
    let grow = Request::Resize { name: "db".into(), size_bytes: 2 << 30 };
    assert_eq!(refusal(&mut world, grow), ErrorKind::OverQuota);
    let delete = Request::Pool(holdfast_manager::api::PoolRequest::Delete { name: "fast".into() });
    assert_eq!(refusal(&mut world, delete), ErrorKind::Conflict);
}

#[test]
fn a_clone_follows_its_parent_and_is_not_flattened_while_it_moves() {
    let mut world = two_pools();
    start(&mut world, 0, "a", 1);
    create_in(&mut world, "image", (None, None)).unwrap();
    delete_volume(&mut world, "db");
    run(&mut world, [take("image@a")]);
    world.run(3);
    run(&mut world, [clone("image@a", "db"), attach("a", false)]);
    let job = NewJob::Move { pool: None, tier: Some("nvme".into()) };
    let job = ask(&mut world, JobRequest::Begin { volume: "image".into(), job });
    assert_eq!(look(&mut world, &job).state, JobState::Done);
    spec(&mut world);
    assert_eq!(grants(&mut world, "a")[0].backing.sources[0].volume, body_of(&job));
    ask(&mut world, to("fast"));
    assert_eq!(refusal(&mut world, Request::Flatten { name: "db".into() }), ErrorKind::Conflict);
}
