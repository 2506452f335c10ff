use holdfast_manager::api::{ErrorKind, Request, VolumeInfo};
use holdfast_map::{Endpoint, GatewayId, Handover, Move, Reason};
use holdfast_wire::control::{LaneReport, Parents, ToManager, VolumeReport, VolumeState};

use crate::volumes::{attach, grants, lane, refusal, start};
use crate::world::{World, create};

fn invite(gateway: &str) -> Request {
    Request::Invite { name: "db".into(), gateway: Some(gateway.into()) }
}

/// Gateway `a` owns the volume, and `b` visits it.
fn visited() -> World {
    let mut world = World::healthy(3, 3, 1);
    "abcdef".chars().for_each(|name| _ = start(&mut world, 0, &name.to_string(), 1));
    world.volume(0, create("db", 1 << 30, 1));
    assert_eq!(refusal(&mut world, invite("b")), ErrorKind::Conflict);
    world.volume(0, attach("a", false));
    world.volume(0, invite("b"));
    world
}

fn serial(world: &mut World) -> u64 {
    grants(world, "a")[0].visits.serial
}

fn make(world: &mut World, gateway: &str, visits_serial: u64, step: Move) -> VolumeInfo {
    let show = || Request::Show { name: "db".into() };
    let VolumeInfo { id: volume, generation, size_bytes, .. } = world.volume(0, show());
    let volumes = vec![VolumeReport {
        volume,
        generation,
        size_bytes,
        state: VolumeState::Serving,
        clients: 1,
        vacated_below: Default::default(),
        parents: Parents::Needed,
        visits_serial,
        step: Some(step),
    }];
    let report = LaneReport { volumes, ..LaneReport::default() };
    world.tell(0, Endpoint::Lane(lane(gateway)), ToManager::LaneReport(report));
    world.run(1);
    world.volume(0, show())
}

fn make_now(world: &mut World, gateway: &str, step: Move) -> VolumeInfo {
    let serial = serial(world);
    make(world, gateway, serial, step)
}

fn ask_for(gateway: &str) -> Move {
    Move::Ask(Handover { to: GatewayId::named(gateway), reason: Reason::Arrival, asker: None })
}

#[test]
fn a_late_yield_does_not_answer_a_later_request() {
    let mut world = visited();
    make_now(&mut world, "b", ask_for("b"));
    let first = serial(&mut world);
    make_now(&mut world, "b", Move::Withdraw);
    make_now(&mut world, "b", ask_for("b"));
    assert_eq!(make(&mut world, "a", first, Move::Yield).gateway.unwrap(), "a");
    let moved = make_now(&mut world, "a", Move::Yield);
    assert_eq!((&*moved.gateway.unwrap(), &*moved.visitors[0].gateway), ("b", "a"));
}

#[test]
fn only_a_visitor_asks_and_only_the_owner_yields() {
    let mut world = visited();
    let before = serial(&mut world);
    for (gateway, step) in [("c", ask_for("c")), ("a", ask_for("b")), ("a", Move::Yield)] {
        make_now(&mut world, gateway, step);
        assert_eq!(serial(&mut world), before, "{gateway} made the move {step:?}");
    }
    make_now(&mut world, "b", ask_for("b"));
    assert_eq!(make_now(&mut world, "b", Move::Yield).gateway.unwrap(), "a");
}

#[test]
fn an_idle_visitor_makes_room_and_a_detach_ends_all_visits() {
    let mut world = visited();
    make_now(&mut world, "b", Move::Present);
    let last = ["c", "d", "e", "f"].map(|gateway| world.volume(0, invite(gateway)));
    let visitors: Vec<_> = last[3].visitors.iter().map(|it| &*it.gateway).collect();
    assert_eq!(visitors, ["b", "d", "e", "f"]);
    world.volume(0, Request::Detach { name: "db".into(), force: false });
    assert_eq!(grants(&mut world, "b"), []);
}

#[test]
fn no_report_from_a_gateway_spoils_the_managers_answers() {
    let mut world = visited();
    let show = || Request::Show { name: "db".into() };
    let VolumeInfo { id: volume, generation, size_bytes, .. } = world.volume(0, show());
    for gateway in ["a", "b"] {
        let volumes = vec![VolumeReport {
            volume,
            generation,
            size_bytes,
            state: VolumeState::Failed("\x1b[2J".repeat(1 << 20)),
            clients: u32::MAX,
            vacated_below: Default::default(),
            parents: Parents::Needed,
            visits_serial: 0,
            step: None,
        }];
        let report = LaneReport { volumes, ..LaneReport::default() };
        world.tell(0, Endpoint::Lane(lane(gateway)), ToManager::LaneReport(report));
    }
    let VolumeInfo { clients, failure, .. } = world.volume(0, show());
    assert_eq!(clients, u32::MAX);
    assert!(failure.is_some_and(|why| why.len() < 2000 && !why.contains('\x1b')));
}
