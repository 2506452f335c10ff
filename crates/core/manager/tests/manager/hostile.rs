//! A gateway with a genuine credential, that says what it likes.

use holdfast_block::{GroupId, VolumeId};
use holdfast_manager::api::{Request, Response};
use holdfast_map::{Endpoint, LaneId, Move};
use holdfast_wire::control::{
    FromManager, GatewayInfo, LaneReport, Parents, ToManager, VolumeReport, VolumeState,
};
use holdfast_wire::traffic::{Traffic, VolumeTraffic};

use crate::volumes::{attach, lane, start};
use crate::world::{World, create};

fn info(name: &str) -> GatewayInfo {
    GatewayInfo {
        name: name.into(),
        host: 1,
        incarnation: Default::default(),
        lanes: 1,
        socket_dir: "/run".into(),
    }
}

/// Whether a lane that sends this is given its start.
fn is_started(world: &mut World, gateway: GatewayInfo) -> bool {
    let (from, nonce) = (lane(&gateway.name), world.now.0);
    world.tell(
        0,
        Endpoint::Lane(from),
        ToManager::StartLane { nonce, gateway, receipt: None, old_guests: vec![] },
    );
    world.run(1);
    let is_start = |it: &FromManager| matches!(it, FromManager::LaneStarted { .. });
    world.to_lanes.drain(..).any(|(to, message)| to == from && is_start(&message))
}

fn moving(volume: VolumeId) -> VolumeReport {
    VolumeReport {
        volume,
        generation: 1,
        size_bytes: 0,
        state: VolumeState::Serving,
        clients: 0,
        remote_clients: 0,
        is_writing: false,
        vacated_below: Default::default(),
        left_jointly: None,
        has_two_machines: false.into(),
        parents: Parents::Needed,
        serial: u64::MAX,
        step: Some(Move::Leave),
        has_opened: Default::default(),
    }
}

fn report(world: &mut World, from: LaneId, report: LaneReport) {
    world.tell(0, Endpoint::Lane(from), ToManager::LaneReport(report));
}

#[test]
fn a_gateway_registers_only_a_plain_name_and_a_plain_directory() {
    let mut world = World::healthy(3, 3, 1);
    assert!(is_started(&mut world, info("honest")));
    for name in ["x".repeat(65), "\x1b[2J".into()] {
        assert!(!is_started(&mut world, info(&name)), "{name:?}");
    }
    for dir in ["/x -drive file=/etc/shadow", "/run/db.sock&x=", "/x,y", &"/x".repeat(27)] {
        assert!(!is_started(&mut world, GatewayInfo { socket_dir: dir.into(), ..info("evil") }));
    }
}

#[test]
fn a_flood_of_moves_keeps_no_other_gateway_from_starting() {
    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "evil", 1);
    world.volume(0, create("db", 1 << 20, 1));
    let own = world.volume(0, attach("evil", false)).id;
    let steps = |volumes| LaneReport { revision: u64::MAX, volumes, ..LaneReport::default() };
    // For one volume that does not exist, for many, and again and again for its own.
    let floods = [
        vec![steps(vec![moving(VolumeId(1)); 40_000])],
        vec![steps((1..40_000).map(VolumeId).map(moving).collect())],
        vec![steps(vec![moving(own)]); 40_000],
    ];
    for flood in floods {
        flood.into_iter().for_each(|it| report(&mut world, lane("evil"), it));
        assert!(is_started(&mut world, info("honest")));
    }
    for nonce in 0..40_000 {
        let start = ToManager::StartLane {
            nonce,
            gateway: info("evil"),
            receipt: None,
            old_guests: vec![],
        };
        world.tell(0, Endpoint::Lane(lane("evil")), start);
    }
    assert!(is_started(&mut world, info("honest")));
}

/// `pester` is called in every tick, with the serial of the attachments in the gateway's last grant.
fn revisions_in_the_last_ten_of_90_seconds(pester: impl Fn(&mut World, VolumeId, u64)) -> u64 {
    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "evil", 1);
    world.volume(0, create("db", 1 << 20, 1));
    let (own, mut serial) = (world.volume(0, attach("evil", false)).id, 0);
    let [_, revisions] = [80, 10].map(|seconds| {
        let before = world.etcd.revision();
        for _ in 0..seconds * 100 {
            for (_, message) in world.to_lanes.drain(..) {
                let FromManager::Grants { grants, .. } = message else { continue };
                serial = grants.first().map_or(serial, |it| it.attachments.serial);
            }
            pester(&mut world, own, serial);
            world.tick();
        }
        world.etcd.revision() - before
    });
    revisions
}

#[test]
fn a_gateway_changes_the_map_only_so_often() {
    let starts = revisions_in_the_last_ten_of_90_seconds(|world, _, _| {
        let start = ToManager::StartLane {
            nonce: world.now.0,
            gateway: info("evil"),
            receipt: None,
            old_guests: vec![],
        };
        world.tell(0, Endpoint::Lane(lane("evil")), start);
    });
    let moves = revisions_in_the_last_ten_of_90_seconds(|world, own, serial| {
        let step = Some(Move::RemoteClient(serial % 2 == 1));
        let volumes = vec![VolumeReport { serial, step, ..moving(own) }];
        report(
            world,
            lane("evil"),
            LaneReport { start: 1, revision: u64::MAX, volumes, ..Default::default() },
        );
    });
    // Two changes a second, each of which takes two revisions.
    assert!([starts, moves].iter().all(|it| (20..=50).contains(it)), "{starts} and {moves}");
}

#[test]
fn more_lanes_get_a_gateway_no_more_routes() {
    let mut world = World::healthy(3, 3, 1);
    for index in 0..LaneId::MOST {
        let lost_groups = (0..20_000).map(GroupId).collect();
        let asking = LaneReport { lost_groups, ..LaneReport::default() };
        report(&mut world, LaneId { index, ..lane("evil") }, asking);
    }
    world.run(1);
    assert_eq!(world.to_lanes.len(), 4);
}

#[test]
fn a_gateway_cannot_show_anothers_volume_as_stalled() {
    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "honest", 1);
    world.volume(0, create("db", 1 << 20, 1));
    let volume = world.volume(0, attach("honest", false)).id;
    for (gateway, shown) in [("evil", 0), ("honest", 1)] {
        let (per_second, commit_p99) = Default::default();
        let stalled_for = Some(std::time::Duration::from_secs(9));
        let busiest = vec![VolumeTraffic { volume, per_second, commit_p99, stalled_for }];
        let traffic = Traffic { busiest, ..Traffic::default() };
        report(&mut world, lane(gateway), LaneReport { traffic, ..LaneReport::default() });
        let Ok(Response::Activity(activity)) = world.call(0, Request::Activity) else { panic!() };
        assert_eq!(activity.busiest.len(), shown);
    }
}
