//! Volumes that are scheduled together, and the owners of snapshots.

use holdfast_block::LayerId;
use holdfast_manager::api::*;
use holdfast_map::Endpoint;
use holdfast_wire::control::{self, LaneReport, Parents, ToManager, VolumeReport};

use crate::schedules::{every, pass};
use crate::snapshots::{run, world_with};
use crate::volumes::{lane, start};
use crate::world::{World, assert_says, create};

fn schedule(names: &[&str], snapshot_schedule: Option<Option<Schedule>>) -> Request {
    let scheduled_with = names[1..].iter().map(|&it| it.into()).collect();
    let settings = VolumeSettings { snapshot_schedule, scheduled_with, ..Default::default() };
    Request::Set { name: names[0].into(), settings }
}

fn three_volumes() -> World {
    let mut world = world_with("db");
    pass(&mut world, 0..1, 0);
    run(&mut world, [create("wal", 1 << 30, 1), create("logs", 1 << 30, 1)]);
    world
}

fn show(world: &mut World, name: &str) -> VolumeInfo {
    world.volume(0, Request::Show { name: name.into() })
}

fn partners(world: &mut World, name: &str) -> Vec<String> {
    show(world, name).scheduled_with.unwrap().snapshots
}

fn snapshots(world: &mut World, volume: &str) -> Vec<SnapshotInfo> {
    match world.call(0, Request::ListSnapshots { volume: volume.into() }) {
        Ok(Response::Snapshots(snapshots)) => snapshots,
        other => panic!("{other:?}"),
    }
}

fn instants(world: &mut World, volume: &str) -> Vec<Option<u64>> {
    snapshots(world, volume).iter().map(|it| it.instant).collect()
}

fn refusal(world: &mut World, request: Request) -> String {
    world.call(0, request).unwrap_err().message
}

#[test]
fn each_period_gives_all_members_one_instant() {
    let mut world = three_volumes();
    run(&mut world, [schedule(&["logs"], every(60, 2)), schedule(&["wal", "db"], every(60, 2))]);
    pass(&mut world, 1..250, 0);
    world.run(4);
    let (kept, of_db) = (snapshots(&mut world, "wal"), instants(&mut world, "db"));
    assert!(kept.len() == 2 && kept[1].unix_time - kept[0].unix_time == 60, "{kept:?}");
    assert!(kept.iter().all(|it| it.instant.is_some() && it.owner.as_deref() == Some("schedule")));
    assert_eq!(instants(&mut world, "wal"), of_db);
    assert_eq!(instants(&mut world, "logs"), [None, None]);

    run(&mut world, [schedule(&["db", "wal", "logs"], every(60, 2))]);
    pass(&mut world, 250..400, 0);
    world.run(4);
    let of_db = instants(&mut world, "db");
    assert_eq!((instants(&mut world, "wal"), instants(&mut world, "logs")), (of_db.clone(), of_db));
    assert_eq!(world.status(0).overdue_snapshots, 0);
}

#[test]
fn a_member_leaves_only_when_it_is_told_to() {
    let mut world = three_volumes();
    run(&mut world, [schedule(&["db", "wal"], every(600, 2))]);
    for names in [&["db"][..], &["db", "logs"], &["logs", "db"]] {
        assert!(refusal(&mut world, schedule(names, every(60, 2))).contains("Name wal too"));
    }
    assert!(refusal(&mut world, schedule(&["db", "wal", "db"], every(60, 2))).contains("twice"));
    assert!(refusal(&mut world, schedule(&["db", "wal"], None)).contains("goes with a schedule"));
    assert_eq!(show(&mut world, "logs").schedules.snapshots, None);

    let id = show(&mut world, "wal").id;
    run(&mut world, [Request::Rename { name: "wal".into(), id, to: "redo".into() }]);
    assert_eq!(partners(&mut world, "db"), ["redo"]);
    run(&mut world, [schedule(&["redo"], Some(None))]);
    assert!(partners(&mut world, "db").is_empty() && partners(&mut world, "redo").is_empty());
    run(&mut world, [schedule(&["redo"], every(600, 2))]);
    assert!(partners(&mut world, "db").is_empty());
}

#[test]
fn members_that_share_no_gateway_get_none_and_are_overdue() {
    let mut world = three_volumes();
    start(&mut world, 0, "a", 1);
    let attach = Request::Attach { name: "db".into(), how: Default::default() };
    run(&mut world, [attach, schedule(&["db", "wal"], every(60, 2))]);
    pass(&mut world, 1..130, 0);
    assert!(snapshots(&mut world, "db").is_empty() && snapshots(&mut world, "wal").is_empty());
    assert_says(&world.status(0), "must be on one gateway");
}

/// The gateway says of each that it has left the layer of its newest snapshot, and whether with the others.
fn report(world: &mut World, met: &[(&str, bool)]) {
    let of_one = |&(name, has_met): &(&str, bool)| {
        let (volume, top) = (show(world, name), snapshots(world, name).pop().unwrap().id as u32);
        VolumeReport {
            serial: 0,
            step: None,
            volume: volume.id,
            generation: volume.generation,
            size_bytes: volume.size_bytes,
            state: control::VolumeState::Serving,
            clients: 0,
            remote_clients: 0,
            is_writing: false,
            vacated_below: LayerId(top + 1),
            left_jointly: has_met.then_some(LayerId(top)),
            has_two_machines: false.into(),
            parents: Parents::Needed,
            has_opened: Default::default(),
        }
    };
    let report = LaneReport { volumes: met.iter().map(of_one).collect(), ..LaneReport::default() };
    world.tell(0, Endpoint::Lane(lane("a")), ToManager::LaneReport(report));
    world.run(10);
}

#[test]
fn an_instant_that_one_member_misses_pushes_out_none_and_is_taken_again() {
    let mut world = three_volumes();
    run(&mut world, [schedule(&["db", "wal"], every(60, 1))]);
    let whole = instants(&mut world, "db");
    assert!(matches!(whole[..], [Some(_)]));
    start(&mut world, 0, "a", 1);
    run(
        &mut world,
        ["db", "wal"].map(|it| Request::Attach { name: it.into(), how: Default::default() }),
    );
    pass(&mut world, 1..70, 0);

    report(&mut world, &[("db", true)]);
    let of_db = snapshots(&mut world, "db");
    assert!(of_db.len() == 2 && of_db[1].state == SnapshotState::Ready, "{of_db:?}");
    report(&mut world, &[("db", true), ("wal", false)]);
    pass(&mut world, 70..110, 0);
    for volume in ["db", "wal"] {
        let kept = snapshots(&mut world, volume);
        assert!(kept.len() == 2 && kept[0].instant == whole[0], "{kept:?}");
        assert!(kept[1].state == SnapshotState::Pending && kept[1].name != of_db[1].name);
    }

    report(&mut world, &[("db", true), ("wal", true)]);
    let newest = instants(&mut world, "db");
    assert!(newest.len() == 1 && newest != whole && newest == instants(&mut world, "wal"));
}

#[test]
fn a_quota_gives_a_set_all_its_snapshots_or_none() {
    let mut world = World::healthy(3, 3, 1);
    pass(&mut world, 0..1, 0);
    let quota = NewQuota { snapshots: Some(Some(39)), ..Default::default() };
    let settings = ProjectSettings { quota, ..Default::default() };
    run(&mut world, [Request::Project(ProjectRequest::Set { name: "default".into(), settings })]);
    let sets = Vec::from_iter((0..8).map(|set| [0, 1, 2, 3, 4].map(|it| format!("v{set}-{it}"))));
    for names in &sets {
        names.iter().for_each(|it| drop(world.volume(0, create(it, 1 << 30, 1))));
        world.volume(0, schedule(&names.each_ref().map(String::as_str), every(6000, 2)));
    }
    world.run(10);
    let mut counts =
        sets.iter().map(|set| set.each_ref().map(|it| snapshots(&mut world, it).len()));
    assert!(counts.by_ref().take(7).all(|it| it == [1; 5]));
    assert_eq!(counts.next(), Some([0; 5]));
}

fn take_owned(of: &str, owner: &str) -> Request {
    let (snapshot, owners) = ("db@a".parse().unwrap(), [(of.into(), owner.into())].into());
    Request::CreateSnapshot { snapshot, owners, token: None, unix_time: 0 }
}

#[test]
fn an_owner_is_recorded_and_no_caller_can_pass_for_the_schedule() {
    let mut world = three_volumes();
    assert!(refusal(&mut world, take_owned("db", "schedule")).contains("kept for the managers"));
    assert!(refusal(&mut world, take_owned("wal", "tool")).contains("gets no snapshot"));
    assert!(refusal(&mut world, take_owned("db", &"x".repeat(49))).contains("cannot name"));
    run(&mut world, [take_owned("db", "tool")]);
    assert_eq!(snapshots(&mut world, "db")[0].owner.as_deref(), Some("tool"));
}

#[test]
fn neither_is_stored_until_release_4_is_active() {
    let mut world = crate::unfinished::amid_an_upgrade();
    run(&mut world, [create("wal", 1 << 30, 1), schedule(&["db"], every(600, 2))]);
    assert_eq!(show(&mut world, "db").scheduled_with, None);
    for request in [take_owned("db", "tool"), schedule(&["db", "wal"], every(60, 2))] {
        assert!(refusal(&mut world, request).contains("upgrade to release 4"));
    }
}
