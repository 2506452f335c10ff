use std::num::NonZeroU64;

use holdfast_manager::api::{self, Attach, ErrorKind, Request, Response, VolumeInfo};
use holdfast_map::{Endpoint, GatewayId, Grant, LaneId, Move, RateLimits};
use holdfast_wire::control::{
    FromManager, GatewayInfo, LaneReport, ToManager, VolumeReport, VolumeState,
};

use crate::world::{World, create};

const SIZE: u64 = 1 << 30;
const YIELD: (VolumeState, Option<Move>) = (VolumeState::Serving, Some(Move::Yield));

pub fn lane(gateway: &str) -> LaneId {
    LaneId { gateway: GatewayId::named(gateway), index: 0 }
}

pub fn start(world: &mut World, manager: usize, name: &str, nonce: u64) -> u64 {
    start_with(world, manager, name, nonce, vec![])
}

pub fn start_with(
    world: &mut World,
    manager: usize,
    name: &str,
    nonce: u64,
    old_guests: Vec<(String, holdfast_block::VolumeId)>,
) -> u64 {
    let gateway = GatewayInfo {
        name: name.into(),
        host: 1,
        incarnation: Default::default(),
        lanes: 1,
        socket_dir: "/run".into(),
    };
    world.tell(
        manager,
        Endpoint::Lane(lane(name)),
        ToManager::StartLane { nonce, gateway, receipt: None, old_guests },
    );
    world.run(1);
    let started = |(_, message): &(_, FromManager)| match message {
        FromManager::LaneStarted { start, .. } => Some(*start),
        _ => None,
    };
    world.to_lanes.iter().rev().find_map(started).unwrap()
}

pub fn grants(world: &mut World, gateway: &str) -> Vec<Grant> {
    world.run(1);
    let granted = |(to, message): &(_, FromManager)| match message {
        FromManager::Grants { grants, .. } if *to == lane(gateway) => Some(grants.clone()),
        _ => None,
    };
    world.to_lanes.iter().rev().find_map(granted).unwrap()
}

fn report(world: &mut World, gateway: &str, of: &VolumeInfo, state: VolumeState) -> VolumeInfo {
    let serial = grants(world, gateway).first().map_or(0, |it| it.attachments.serial);
    report_as_of(world, gateway, of, (state, None), serial)
}

fn report_as_of(
    world: &mut World,
    gateway: &str,
    of: &VolumeInfo,
    (state, step): (VolumeState, Option<Move>),
    serial: u64,
) -> VolumeInfo {
    let volumes = vec![VolumeReport { serial, step, ..volume_report(of, state) }];
    let report = LaneReport { revision: 0, volumes, ..LaneReport::default() };
    world.tell(0, Endpoint::Lane(lane(gateway)), ToManager::LaneReport(report));
    world.run(1);
    world.volume(0, Request::Show { name: of.name.clone() })
}

pub fn volume_report(of: &VolumeInfo, state: VolumeState) -> VolumeReport {
    VolumeReport {
        serial: 0,
        step: None,
        volume: of.id,
        generation: of.generation,
        size_bytes: SIZE,
        state,
        clients: 0,
        remote_clients: 0,
        is_writing: false,
        vacated_below: Default::default(),
        left_jointly: None,
        has_two_machines: false.into(),
        parents: holdfast_wire::control::Parents::Needed,
        has_opened: Default::default(),
    }
}

pub fn attach(gateway: &str, force: bool) -> Request {
    let how = Attach { gateway: Some(gateway.into()), force, ..Attach::default() };
    Request::Attach { name: "db".into(), how }
}

pub fn refusal(world: &mut World, request: Request) -> ErrorKind {
    world.call(0, request).unwrap_err().kind
}

#[test]
fn bad_names_and_sizes_are_refused() {
    let mut world = World::healthy(3, 3, 1);
    for name in ["", ".", "-x", "a/b", "a b", "a@b", "é", &"x".repeat(49)] {
        assert_eq!(refusal(&mut world, create(name, SIZE, 1)), ErrorKind::Invalid, "{name}");
    }
    for size in [0, 512, SIZE + 1, u64::MAX - 4095] {
        assert_eq!(refusal(&mut world, create("db", size, 1)), ErrorKind::Invalid, "{size}");
    }
    world.volume(0, create("db", SIZE, 1));
    let resize = |size_bytes| Request::Resize { name: "db".into(), size_bytes };
    assert_eq!(refusal(&mut world, resize(SIZE / 2)), ErrorKind::Invalid);
    assert_eq!(world.volume(1, resize(SIZE * 2)).size_bytes, SIZE * 2);

    let limits = |rate| RateLimits {
        iops: None,
        bytes_per_second: NonZeroU64::new(rate),
        ..Default::default()
    };
    let limit = |rate| Request::Limit { name: "db".into(), limits: limits(rate).into() };
    assert_eq!(refusal(&mut world, limit(200)), ErrorKind::Invalid);
    assert_eq!(world.volume(2, limit(200 << 20)).limits, limits(200 << 20));
}

#[test]
fn one_of_three_rivals_gets_the_name() {
    let mut world = World::healthy(3, 3, 1);
    let calls = [0, 1, 2].map(|manager| world.ask(manager, create("db", SIZE, manager as u64)));
    let refusals = calls.map(|call| world.answer(call).err().map(|error| error.kind));
    assert_eq!(refusals, [None, Some(ErrorKind::Conflict), Some(ErrorKind::Conflict)]);
}

#[test]
fn creating_and_deleting_can_be_repeated_and_no_id_returns() {
    let mut world = World::healthy(3, 3, 2);
    world.managers[0].answers_lost = 2;
    let first = world.volume(0, create("db", SIZE, 7));
    assert_eq!(world.volume(1, create("db", SIZE, 7)), first);

    let delete = Request::Delete { name: "db".into(), id: Some(first.id), with_snapshots: true };
    world.call(0, delete.clone()).unwrap();
    let second = world.volume(2, create("db", SIZE, 8));
    world.call(1, delete).unwrap();
    assert!(second.id > first.id);
    assert_eq!(world.volume(0, Request::Show { name: "db".into() }), second);
}

#[test]
fn a_purge_waits_for_groups_that_are_away() {
    let mut world = World::healthy(3, 3, 2);
    let id = Some(world.volume(0, create("db", SIZE, 1)).id);
    world.servers.iter_mut().for_each(|server| server.up = false);
    let unsaved =
        world.call(0, Request::Delete { name: "db".into(), id, with_snapshots: true }).unwrap_err();
    assert!(unsaved.message.contains("waiting to be saved"), "{unsaved}");
    world.run(10);
    assert_eq!(world.status(0).purging_volumes, 1);
    world.servers.iter_mut().for_each(|server| server.up = true);
    world.call(1, Request::Delete { name: "db".into(), id, with_snapshots: true }).unwrap();
    world.run(5);
    assert_eq!(world.status(0).purging_volumes, 0);
}

#[test]
fn each_start_of_a_lane_is_higher() {
    let mut world = World::healthy(3, 3, 1);
    let starts = [(0, 10), (1, 10), (2, 11), (0, 12)];
    assert_eq!(starts.map(|(manager, nonce)| start(&mut world, manager, "a", nonce)), [1, 1, 2, 3]);
}

#[test]
fn a_volume_moves_only_when_released_or_forced() {
    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "a", 1);
    start(&mut world, 1, "b", 1);
    world.volume(0, create("db", SIZE, 1));
    let first = world.volume(0, attach("a", false));
    assert_eq!(world.volume(1, attach("a", true)), first);
    assert_eq!(grants(&mut world, "a")[0].generation, 1);
    let serving = report(&mut world, "a", &first, VolumeState::Serving);
    assert_eq!(serving.state, api::VolumeState::Serving);
    assert_eq!(refusal(&mut world, attach("b", false)), ErrorKind::Conflict);
    let delete = Request::Delete { name: "db".into(), id: None, with_snapshots: true };
    assert_eq!(refusal(&mut world, delete), ErrorKind::Conflict);

    let detach = Request::Detach { name: "db".into(), force: false };
    world.volume(2, detach.clone());
    assert!(grants(&mut world, "a")[0].attachments.is_letting_go());
    let serial = grants(&mut world, "a")[0].attachments.serial;
    assert_eq!(refusal(&mut world, attach("b", false)), ErrorKind::Conflict);
    let released = report_as_of(&mut world, "a", &first, YIELD, serial);
    assert_eq!((released.gateway, released.released, released.deposed), (None, 1, vec![]));
    assert_eq!(world.volume(0, attach("b", false)).generation, 2);

    assert_eq!(world.volume(0, attach("a", true)).generation, 3);
    assert_eq!(grants(&mut world, "b"), []);
    // A release of the first attachment says nothing about the third.
    world.volume(2, detach);
    let late = report_as_of(&mut world, "a", &first, YIELD, serial);
    assert_eq!(late.state, api::VolumeState::Detaching);
}

#[test]
fn a_gateway_may_refuse_a_detach_and_its_late_consent_answers_no_other() {
    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "a", 1);
    world.volume(0, create("db", SIZE, 1));
    let info = world.volume(0, attach("a", false));
    let detach = Request::Detach { name: "db".into(), force: false };
    world.volume(0, detach.clone());
    let serial = grants(&mut world, "a")[0].attachments.serial;
    let kept =
        report_as_of(&mut world, "a", &info, (VolumeState::Serving, Some(Move::Keep)), serial);
    assert_eq!(kept.state, api::VolumeState::Serving);
    world.volume(0, detach);
    let late = report_as_of(&mut world, "a", &info, YIELD, serial);
    assert_eq!(late.state, api::VolumeState::Detaching);
}

#[test]
fn creations_share_transactions_and_still_get_distinct_names_and_ids() {
    let mut world = World::healthy(3, 6, 2);
    let before = world.etcd.revision();
    // Each name is asked for twice, at different managers and with different tokens.
    let ask = |n: u64| world.ask(n as usize % 3, create(&format!("v{}", n / 2), 1 << 30, n));
    let calls: Vec<_> = (0..900).map(ask).collect();
    world.run(1);
    let answers: Vec<_> = calls.into_iter().map(|call| world.answer(call)).collect();
    // Twenty to order them, and as many to make them take effect once they are saved.
    assert!(world.etcd.revision() - before < 40);
    assert!(answers.chunks(2).all(|pair| pair[0].is_ok() != pair[1].is_ok()));

    let Ok(Response::Volumes(volumes)) = world.call(0, Request::List(Default::default())) else {
        panic!("no list")
    };
    let mut shares = [0; 48];
    volumes.iter().flat_map(|it| &it.groups).for_each(|group| shares[group.0 as usize] += 1);
    assert_eq!(shares, [450 * 16 / 48; 48]);
    assert_eq!(volumes.iter().map(|volume| volume.id.number()).max(), Some(450));
}

#[test]
fn status_says_that_a_hypervisors_shared_memory_is_full() {
    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "hv", 1);
    world.volume(0, create("db", SIZE, 1));
    let volume = world.volume(0, attach("hv", false));
    for state in [VolumeState::ShortOfMemory, VolumeState::Serving] {
        let is_full = state == VolumeState::ShortOfMemory;
        let shown = report_as_of(&mut world, "hv", &volume, (state, None), 0);
        assert_eq!(shown.state, api::VolumeState::Serving);
        let problems = format!("{:?}", world.status(0).problems);
        assert_eq!(problems.contains("the shared memory of gateway hv is full"), is_full);
    }
}

#[test]
fn a_lane_is_sent_only_the_grants_that_have_changed() {
    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "host", 1);
    for (token, name) in (1..).zip(["db", "other"]) {
        world.volume(0, create(name, SIZE, token));
        let how = Attach { gateway: Some("host".into()), ..Attach::default() };
        world.volume(0, Request::Attach { name: name.into(), how });
    }
    assert_eq!(grants(&mut world, "host").len(), 2);
    let newest = world.to_lanes.iter().rev().find_map(|(_, message)| match message {
        FromManager::Grants { receipt, .. } => Some(receipt.version.revision),
        _ => None,
    });
    let report_having = |world: &mut World, revision| {
        for manager in 0..world.managers.len() {
            let report = LaneReport { revision, ..LaneReport::default() };
            world.tell(manager, Endpoint::Lane(lane("host")), ToManager::LaneReport(report));
        }
    };
    report_having(&mut world, newest.unwrap());
    world.volume(0, Request::Resize { name: "db".into(), size_bytes: SIZE * 2 });
    let sent = grants(&mut world, "host");
    assert_eq!(Vec::from_iter(sent.iter().map(|it| it.volume.size_bytes)), [SIZE * 2]);
    report_having(&mut world, 0);
    assert_eq!(grants(&mut world, "host").len(), 2, "a restarted lane has none");
}

pub fn date_from_release_1(world: &mut World, gateway: &str) {
    let name = [&[gateway.len() as u8], gateway.as_bytes()].concat();
    let is_old = |value: &[u8]| value.windows(name.len()).any(|it| it == name);
    let mut entries = world.etcd.entries.iter();
    let (key, entry) = entries.find(|it| it.0.contains("gateway") && is_old(&it.1.value)).unwrap();
    let (key, mut value) = (key.clone(), entry.value.clone());
    *value.last_mut().unwrap() = 0; // `is_upgraded`
    let writes = vec![holdfast_manager::etcd::Change { key, value: Some(value) }];
    world.etcd.transact(&[holdfast_manager::etcd::Swap { guards: Vec::new(), writes }]);
    world.run(1);
}

/// While any gateway may have guests of release 1, every grant says that one may have been deposed.
#[test]
fn a_grant_is_sent_again_when_another_gateway_has_been_upgraded() {
    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "host", 1);
    start(&mut world, 0, "old", 1);
    date_from_release_1(&mut world, "old");
    world.volume(0, create("db", SIZE, 1));
    let how = Attach { gateway: Some("host".into()), ..Attach::default() };
    world.volume(0, Request::Attach { name: "db".into(), how });
    assert_eq!(grants(&mut world, "host")[0].attachments.deposed.len(), 1);

    let newest = world.to_lanes.iter().rev().find_map(|(to, message)| match message {
        FromManager::Grants { receipt, .. } if *to == lane("host") => Some(receipt.version),
        _ => None,
    });
    for manager in 0..world.managers.len() {
        let report = LaneReport { revision: newest.unwrap().revision, ..LaneReport::default() };
        world.tell(manager, Endpoint::Lane(lane("host")), ToManager::LaneReport(report));
    }
    start(&mut world, 0, "old", 2);
    let sent = grants(&mut world, "host");
    assert_eq!(Vec::from_iter(sent.iter().map(|it| it.attachments.deposed.len())), [0]);
}

#[test]
fn long_names_that_begin_alike_get_different_serial_numbers() {
    let mut world = World::healthy(3, 3, 1);
    let [data, log] = ["data", "log"]
        .map(|it| world.volume(0, create(&format!("harrowgate-shop--db-{it}"), SIZE, 1)));
    assert!(data.serial != log.serial && log.serial.len() == 20);
    let rename = Request::Rename { name: log.name, id: log.id, to: "log".into() };
    assert_eq!(world.volume(0, rename).serial, "log");
}
