use holdfast_manager::api::{ErrorKind, Request, VolumeInfo};
use holdfast_map::{Endpoint, GatewayId, Handover, Move, Reason};
use holdfast_wire::control::{LaneReport, Parents, ToManager, VolumeReport, VolumeState};

use crate::late_calls::revision;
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

fn least_date(world: &mut World, gateway: &str) -> u64 {
    grants(world, gateway)[0].visits.least_date(GatewayId::named(gateway))
}

fn ask_for(gateway: &str) -> Move {
    Move::Ask(Handover { to: GatewayId::named(gateway), reason: Reason::Arrival, asker: None })
}

/// Its repeat found nothing to change, so only the handover shows that it is late.
#[test]
fn a_late_forced_attach_does_not_undo_a_handover() {
    let mut world = visited();
    let seen = revision(&mut world);
    world.call_as_of(0, attach("a", true), seen).unwrap();
    make_now(&mut world, "b", ask_for("b"));
    make_now(&mut world, "a", Move::Yield);
    assert_eq!(make_now(&mut world, "b", Move::Take).gateway.unwrap(), "b");
    assert_eq!(world.call_as_of(1, attach("a", true), seen).unwrap_err().kind, ErrorKind::Outdated);
}

#[test]
fn news_of_a_writer_voids_a_request_and_outlasts_the_visit() {
    let mut world = visited();
    make_now(&mut world, "b", ask_for("b"));
    let joined = serial(&mut world);
    make_now(&mut world, "b", Move::NewWriter(joined));
    make_now(&mut world, "a", Move::NewWriter(joined + 1));
    assert_eq!(serial(&mut world), joined);
    assert!(!make_now(&mut world, "a", Move::NewWriter(joined)).visitors[0].awaits_handover);
    assert_eq!(grants(&mut world, "a")[0].visits.newest_writer, joined);
    world.volume(0, Request::Dismiss { name: "db".into() });
    assert_eq!(grants(&mut world, "a")[0].visits.newest_writer, joined);
}

/// Its guest has arrived and stays idle. Others then write, of whom the owner has nobody to tell.
#[test]
fn a_destination_that_has_been_dismissed_is_out_of_date_and_a_later_one_is_not() {
    for is_by_owner in [false, true] {
        let mut world = visited();
        let visits = |world: &mut World| grants(world, "a")[0].visits.clone();
        make_now(&mut world, "b", Move::Present);
        let joined = visits(&mut world).date();
        let (gateway, since) = (GatewayId::named("b"), visits(&mut world).visitors[0].since);
        match is_by_owner {
            true => make_now(&mut world, "a", Move::Dismiss { gateway, since }),
            false => world.volume(0, Request::Dismiss { name: "db".into() }),
        };
        world.volume(0, attach("b", true));
        assert!(joined < least_date(&mut world, "b"), "a stale guest goes on");
        assert!(least_date(&mut world, "b") <= grants(&mut world, "b")[0].visits.date());
    }
}

#[test]
fn the_end_of_one_visit_spares_anothers_destination() {
    let mut world = visited();
    world.volume(0, invite("c"));
    let joined = grants(&mut world, "c")[0].visits.date();
    ["b", "c"].into_iter().for_each(|it| _ = make_now(&mut world, it, Move::Present));
    let (gateway, since) =
        (GatewayId::named("b"), grants(&mut world, "a")[0].visits.visitors[0].since);
    assert_eq!(make_now(&mut world, "a", Move::Dismiss { gateway, since }).visitors.len(), 1);
    assert_eq!(grants(&mut world, "a")[0].visits.newest_writer, 0);
    assert_eq!(least_date(&mut world, "c"), joined);
}

/// Once the other has gone too, the owner has nobody to tell of its writers.
#[test]
fn an_invitation_that_runs_out_beside_another_overtakes_its_destination() {
    let mut world = visited();
    let visits = |world: &mut World| grants(world, "a")[0].visits.clone();
    world.volume(0, invite("c"));
    ["b", "c"].into_iter().for_each(|it| _ = make_now(&mut world, it, Move::Present));
    let joined = visits(&mut world).date();
    let (gateway, since) = (GatewayId::named("b"), visits(&mut world).visitors[0].since);
    make_now(&mut world, "a", Move::Dismiss { gateway, since });
    assert_eq!(make_now(&mut world, "c", Move::Leave).visitors.len(), 0);
    world.volume(0, attach("b", true));
    assert!(joined < least_date(&mut world, "b"), "a stale guest goes on");
}

/// Its gateway never said that it had a guest, so the owner recorded no writer for it.
#[test]
fn however_a_visit_ends_its_destination_is_out_of_date_in_the_next() {
    let run_out = |world: &mut World| {
        let (gateway, since) =
            (GatewayId::named("b"), grants(world, "a")[0].visits.visitors[0].since);
        make_now(world, "a", Move::Dismiss { gateway, since });
    };
    let crowd_out =
        |world: &mut World| _ = ["c", "d", "e", "f"].map(|it| world.volume(0, invite(it)));
    let dismiss = |world: &mut World| _ = world.volume(0, Request::Dismiss { name: "db".into() });
    for end in [run_out, crowd_out, dismiss] {
        let mut world = visited();
        let joined = least_date(&mut world, "b");
        end(&mut world);
        world.volume(0, invite("b"));
        let today = grants(&mut world, "b")[0].visits.date();
        assert!(joined < today && least_date(&mut world, "b") == today, "a stale guest goes on");
        make_now(&mut world, "b", ask_for("b"));
        make_now(&mut world, "a", Move::Yield);
        make_now(&mut world, "b", Move::Take);
        assert_eq!(least_date(&mut world, "b"), today);
    }
}

#[test]
fn no_destination_is_put_out_of_date_while_its_host_offers_the_volume() {
    let mut world = visited();
    let least_dates = |world: &mut World| ["a", "b"].map(|it| least_date(world, it));
    let before = least_dates(&mut world);
    assert_eq!(before[1], grants(&mut world, "b")[0].visits.date());
    world.volume(0, invite("b"));
    make_now(&mut world, "b", ask_for("b"));
    make_now(&mut world, "a", Move::Yield);
    make_now(&mut world, "b", Move::Take);
    assert_eq!(least_dates(&mut world), before);
    world.volume(0, attach("a", true));
    assert_eq!(least_date(&mut world, "a"), before[0]);
}

/// The visitor's guests go on, so one that has been overtaken must still be known.
#[test]
fn news_of_a_writer_outlasts_a_forced_attach() {
    let mut world = visited();
    let joined = serial(&mut world);
    make_now(&mut world, "a", Move::NewWriter(joined));
    world.volume(0, attach("b", true));
    assert_eq!(grants(&mut world, "b")[0].visits.newest_writer, joined);
}

#[test]
fn an_owner_cannot_overtake_guests_that_have_yet_to_start() {
    let mut world = visited();
    for any in [true, false, true, false] {
        make_now(&mut world, "a", Move::RemoteClients(any));
    }
    let beyond_the_date = serial(&mut world);
    make_now(&mut world, "a", Move::NewWriter(beyond_the_date));
    let visits = &grants(&mut world, "a")[0].visits;
    assert!(visits.newest_writer <= visits.date());
}

#[test]
fn only_the_owner_charges_an_invitation_and_only_a_new_one_is_free() {
    let mut world = visited();
    let visitor = |world: &mut World| grants(world, "a")[0].visits.visitors[0];
    let (gateway, since) = (GatewayId::named("b"), visitor(&mut world).since);
    for (by, extensions) in [("a", 5), ("a", 2), ("b", 0), ("b", 9)] {
        make(&mut world, by, 0, Move::Extend { gateway, since, extensions });
        assert_eq!(visitor(&mut world).extensions, 5);
    }
    world.volume(0, invite("b"));
    make_now(&mut world, "a", Move::Extend { gateway, since, extensions: 6 });
    assert_eq!(visitor(&mut world).extensions, 0);
}

#[test]
fn an_invitation_or_a_new_guest_moves_the_date_on_and_tidying_up_does_not() {
    let mut world = visited();
    let date = |world: &mut World| grants(world, "a")[0].visits.date();
    let first = date(&mut world);
    world.volume(0, invite("c"));
    make_now(&mut world, "b", Move::Present);
    assert_eq!(date(&mut world), first + 2);
    let before = serial(&mut world);
    for (by, step) in [("b", Move::Absent), ("c", Move::Leave), ("a", Move::RemoteClients(true))] {
        make_now(&mut world, by, step);
    }
    assert_eq!((serial(&mut world), date(&mut world)), (before + 3, first + 2));
    world.volume(0, Request::Dismiss { name: "db".into() });
    assert_eq!(date(&mut world), first + 3);
}

#[test]
fn only_the_owner_says_that_it_has_heard_and_a_new_guest_needs_that_again() {
    let mut world = visited();
    let is_heard = |world: &mut World| grants(world, "b")[0].visits.is_heard();
    for _ in 0..2 {
        let before = serial(&mut world);
        make_now(&mut world, "b", Move::Present);
        make_now(&mut world, "b", Move::Heard);
        make(&mut world, "a", before, Move::Heard);
        assert!(!is_heard(&mut world));
        make_now(&mut world, "a", Move::Heard);
        assert!(is_heard(&mut world));
    }
}

#[test]
fn a_late_yield_does_not_answer_a_later_request() {
    let mut world = visited();
    make_now(&mut world, "b", ask_for("b"));
    let first = serial(&mut world);
    make_now(&mut world, "b", Move::Withdraw);
    make_now(&mut world, "b", ask_for("b"));
    make(&mut world, "a", first, Move::Yield);
    assert_eq!(make_now(&mut world, "b", Move::Take).gateway.unwrap(), "a");
    make_now(&mut world, "a", Move::Yield);
    let moved = make_now(&mut world, "b", Move::Take);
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
    make_now(&mut world, "b", Move::Yield);
    assert_eq!(make_now(&mut world, "b", Move::Take).gateway.unwrap(), "a");
    make_now(&mut world, "a", Move::Yield);
    assert_eq!(make_now(&mut world, "c", Move::Take).gateway.unwrap(), "a");
}

/// Its host lost power with the request on its way. Given the volume, it could never tell whether
/// it had written, and would refuse the guest that has meanwhile booted at the owner.
#[test]
fn a_visitor_that_dies_after_asking_is_not_given_the_volume() {
    let mut world = visited();
    make_now(&mut world, "b", ask_for("b"));
    let before = grants(&mut world, "a")[0].visits.terms;
    assert_eq!(make_now(&mut world, "a", Move::Yield).gateway.unwrap(), "a");
    make_now(&mut world, "b", Move::Withdraw);
    let visits = &grants(&mut world, "a")[0].visits;
    assert_eq!((visits.handover, visits.is_yielded, visits.terms), (None, false, before));
}

#[test]
fn an_idle_visitor_makes_room_and_a_detach_ends_all_visits() {
    let mut world = visited();
    make_now(&mut world, "b", Move::Present);
    let last = ["c", "d", "e", "f"].map(|gateway| world.volume(0, invite(gateway)));
    let visitors: Vec<_> = last[3].visitors.iter().map(|it| &*it.gateway).collect();
    assert_eq!(visitors, ["b", "d", "e", "f"]);
    let detach = |force| Request::Detach { name: "db".into(), force };
    make_now(&mut world, "b", Move::Present);
    assert_eq!(refusal(&mut world, detach(false)), ErrorKind::Conflict);
    world.volume(0, detach(true));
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
