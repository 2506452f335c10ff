//! Snapshots on a schedule, and what is overdue.

use holdfast_manager::api::*;

use crate::map_rebuild::{APPLY, rebuild};
use crate::old_maps::set_up;
use crate::returns::{rebuilt_without, resize};
use crate::snapshots::{run, take, world_with};
use crate::volumes::{attach, start};
use crate::world::{World, assert_says};

const START: u64 = 1_800_000_000;

pub fn every(seconds: u32, keep: u16) -> Option<Option<Schedule>> {
    Some(Some(Schedule {
        every_seconds: seconds.try_into().unwrap(),
        keep: keep.try_into().unwrap(),
    }))
}

fn set(settings: VolumeSettings) -> Request {
    Request::Set { name: "db".into(), settings }
}

pub fn of_snapshots(snapshot_schedule: Option<Option<Schedule>>) -> Request {
    set(VolumeSettings { snapshot_schedule, ..Default::default() })
}

/// The first manager's clock is ahead by `skew`.
pub fn pass(world: &mut World, seconds: std::ops::Range<u64>, skew: u64) {
    for second in seconds {
        world.managers.iter_mut().for_each(|it| it.core.handle_clock(START + second));
        world.managers[0].core.handle_clock(START + second + skew);
        world.run(1);
    }
}

pub fn scheduled(keep: u16) -> World {
    let mut world = world_with("db");
    pass(&mut world, 0..1, 0);
    run(&mut world, [take("db@auto-mine"), of_snapshots(every(60, keep))]);
    world
}

pub fn snapshots(world: &mut World) -> Vec<SnapshotInfo> {
    match world.call(0, Request::ListSnapshots { volume: "db".into() }) {
        Ok(Response::Snapshots(snapshots)) => snapshots,
        other => panic!("{other:?}"),
    }
}

#[test]
fn each_period_gets_one_and_only_its_own_idle_ones_expire() {
    let mut world = scheduled(2);
    start(&mut world, 0, "a", 1);
    let first = "auto-20270115T080000Z";
    run(
        &mut world,
        [Request::Export { snapshot: format!("db@{first}").parse().unwrap(), gateway: None }],
    );
    pass(&mut world, 1..300, 0);
    world.run(4);
    let kept = snapshots(&mut world);
    assert_eq!((kept.len(), &*kept[0].name, &*kept[1].name), (4, "auto-mine", first));
    assert!(kept[3].unix_time - kept[2].unix_time == 60 && kept[3].unix_time >= START + 240);
    assert_eq!(world.status(0).overdue_snapshots, 0);

    run(&mut world, [of_snapshots(Some(None))]);
    pass(&mut world, 900..940, 0);
    assert_eq!(snapshots(&mut world), kept);
    for wrong in [every(59, 1), every(60, 501)] {
        assert_eq!(world.call(0, of_snapshots(wrong)).unwrap_err().kind, ErrorKind::Invalid);
    }
}

#[test]
fn a_manager_with_the_wrong_date_does_not_push_out_the_old_ones() {
    let mut world = scheduled(4);
    let before = snapshots(&mut world);
    pass(&mut world, 1..60, 1_000_000);
    assert!(before.len() == 2 && snapshots(&mut world).starts_with(&before));
}

#[test]
fn a_shorter_period_takes_effect_at_once() {
    let mut world = world_with("db");
    pass(&mut world, 0..1, 0);
    run(&mut world, [of_snapshots(every(7 * 86_400, 9))]);
    pass(&mut world, 1..5, 0);
    run(&mut world, [of_snapshots(every(60, 9))]);
    pass(&mut world, 5..70, 0);
    assert!(snapshots(&mut world).len() > 1);
}

#[test]
fn a_volume_in_doubt_gets_them_again_once_the_missing_drives_are_given_up() {
    let (mut world, _) = rebuilt_without([], [resize()]);
    set_up(&mut world, |server| server > 0);
    world.run(10);
    rebuild(&mut world, 0, APPLY);
    world.run(10);
    run(&mut world, [of_snapshots(every(60, 9))]);
    pass(&mut world, 0..130, 0);
    assert_eq!(snapshots(&mut world), []);
    assert_says(&world.status(0), "remove the drives that were missing");
    let name = world.servers[0].bays[0].drive.to_string();
    let place = Place { kind: PlaceKind::Drive, name };
    run(&mut world, [Request::Job(JobRequest::Remove { place })]);
    pass(&mut world, 130..190, 0);
    assert!(!snapshots(&mut world).is_empty());
}

#[test]
fn one_that_stays_pending_pushes_out_none_and_is_overdue() {
    let mut world = scheduled(1);
    start(&mut world, 0, "a", 1);
    run(&mut world, [attach("a", false)]);
    pass(&mut world, 1..200, 0);
    let states = Vec::from_iter(snapshots(&mut world).iter().map(|it| it.state));
    assert_eq!(states, [SnapshotState::Ready, SnapshotState::Ready, SnapshotState::Pending]);
    assert_says(&world.status(0), "snapshot is overdue for volume db");
}

#[test]
fn a_backup_is_overdue_after_two_periods_until_one_is_noted() {
    let mut world = scheduled(1);
    run(
        &mut world,
        [set(VolumeSettings { backup_schedule: every(3600, 1), ..Default::default() })],
    );
    pass(&mut world, 7200..7201, 0);
    assert_eq!(world.status(0).overdue_backups, 0);
    pass(&mut world, 7201..7202, 0);
    assert_says(&world.status(0), "backup is overdue for volume db");
    for (noted, overdue) in [(1_000_000, 1), (7000, 0)] {
        run(
            &mut world,
            [set(VolumeSettings { backed_up_at: Some(START + noted), ..Default::default() })],
        );
        assert_eq!(world.status(0).overdue_backups, overdue);
    }
}

#[test]
fn the_volumes_of_one_project_do_not_wait_for_each_others_snapshots() {
    let mut world = World::healthy(3, 3, 1);
    pass(&mut world, 0..1, 0);
    for name in (0..100).map(|it| format!("v{it}")) {
        world.volume(0, crate::world::create(&name, 1 << 30, 1));
        let settings = VolumeSettings { snapshot_schedule: every(60, 2), ..Default::default() };
        world.volume(0, Request::Set { name, settings });
    }
    world.run(31);
    pass(&mut world, 600..604, 0);
    let all = world.call(0, Request::ListAllSnapshots(Default::default()));
    let Ok(Response::Snapshots(all)) = all else { panic!("{all:?}") };
    assert_eq!(all.iter().filter(|it| it.unix_time >= START + 600).count(), 100);
}
