//! A try of a call that arrives after its repeat has succeeded undoes nothing that was done since.

mod answers;
mod destruction;
mod operators;

use std::num::NonZeroU64;

use holdfast_block::GroupId;
use holdfast_manager::api::{
    AcceptLoss, ErrorKind, Maintenance, Place, PlaceKind, Request, Response,
};
use holdfast_manager::etcd::Revision;
use holdfast_map::RateLimits;

use crate::loss::leave_one_drive;
use crate::snapshots::{clone, delete, rollback, run, take};
use crate::volumes::{attach, start};
use crate::world::{ManagerNode, World, create};

const SIZE: u64 = 1 << 30;

/// Two gateways, and the detached volume db with the snapshot db@s.
fn world() -> World {
    let mut world = World::healthy(4, 8, 1);
    start(&mut world, 0, "a", 1);
    start(&mut world, 0, "b", 1);
    run(&mut world, [create("db", SIZE, 1), take("db@s")]);
    world
}

pub fn revision(world: &mut World) -> Revision {
    let Ok(Response::Revision(it)) = world.call(0, Request::ShowRevision) else { panic!() };
    it.revision
}

/// It is refused by a manager that saw all this happen, and by one that has started since.
#[track_caller]
fn assert_too_late(before: &[Request], late: Request, since: &[Request]) {
    let mut world = world();
    run(&mut world, before.to_vec());
    let seen = revision(&mut world);
    for manager in [0, 1] {
        world.call_as_of(manager, late.clone(), seen).expect("a repeat succeeds");
    }
    run(&mut world, since.to_vec());
    world.managers[2] = ManagerNode::new(world.now);
    world.run(2);
    for manager in [1, 2] {
        let outcome = world.call_as_of(manager, late.clone(), seen);
        assert_eq!(outcome.map_err(|it| it.kind), Err(ErrorKind::Outdated), "{late:?}");
    }
}

fn detach() -> Request {
    Request::Detach { name: "db".into(), force: true }
}

fn invite() -> Request {
    Request::Invite { name: "db".into(), gateway: Some("b".into()) }
}

fn limit(iops: u64) -> Request {
    let limits =
        RateLimits { iops: NonZeroU64::new(iops), bytes_per_second: None, ..Default::default() };
    Request::Limit { name: "db".into(), limits: limits.into() }
}

fn delete_volume(name: &str) -> Request {
    Request::Delete { name: name.into(), id: None, with_snapshots: true }
}

fn place(kind: PlaceKind, name: &str) -> Place {
    Place { kind, name: name.into() }
}

fn maintain(place: Place) -> Request {
    let token = Some(place.name.bytes().map(u64::from).sum());
    Request::StartMaintenance { place, maintenance: Maintenance { seconds: 600, token } }
}

#[test]
fn a_late_call_takes_no_volume_from_its_next_guest() {
    let attached = &[attach("a", false)];
    assert_too_late(attached, detach(), &[attach("b", false)]);
    assert_too_late(attached, detach(), attached);
    assert_too_late(&[], detach(), attached);
    assert_too_late(attached, attach("b", true), &[attach("a", true)]);
    assert_too_late(&[], attach("a", false), &[detach()]);
    let ask_to_detach = Request::Detach { name: "db".into(), force: false };
    assert_too_late(attached, ask_to_detach, &[attach("b", true)]);
    let dismiss = Request::Dismiss { name: "db".into() };
    assert_too_late(attached, dismiss.clone(), &[invite()]);
    assert_too_late(attached, invite(), &[dismiss]);
}

#[test]
fn a_late_call_spares_later_limits_and_exports_and_brings_nothing_back() {
    assert_too_late(&[], limit(100), &[limit(200)]);
    let snapshot = || "db@s".parse().unwrap();
    let export = || Request::Export { snapshot: snapshot(), gateway: Some("a".into()) };
    let unexport = || Request::Unexport { snapshot: snapshot() };
    assert_too_late(&[export()], unexport(), &[export()]);
    assert_too_late(&[], export(), &[unexport()]);
    assert_too_late(&[], create("new", SIZE, 2), &[delete_volume("new")]);
    assert_too_late(&[], clone("db@s", "new"), &[delete_volume("new")]);
    assert_too_late(&[], take("db@t"), &[delete("db@t")]);
}

#[test]
fn a_late_call_spares_the_next_volume_of_that_name() {
    let anew = &[delete_volume("db"), create("db", SIZE, 2), take("db@s")];
    assert_too_late(&[], rollback("db@s", 1), anew);
    assert_too_late(&[], Request::Resize { name: "db".into(), size_bytes: 2 * SIZE }, anew);
}

/// `first` and `second` are both given as of one revision. Returns what the second is told.
fn after_a_rival(first: Request, second: Request) -> Result<(), ErrorKind> {
    let mut world = world();
    let seen = revision(&mut world);
    world.call_as_of(0, first, seen).expect("the first succeeds");
    world.call_as_of(1, second, seen).map(drop).map_err(|it| it.kind)
}

fn resize(size_bytes: u64) -> Request {
    Request::Resize { name: "db".into(), size_bytes }
}

#[test]
fn a_delete_takes_no_snapshot_that_its_caller_has_not_seen() {
    assert_eq!(after_a_rival(take("db@t"), delete_volume("db")), Err(ErrorKind::Outdated));
    assert_eq!(after_a_rival(limit(100), delete_volume("db")), Ok(()));
}

#[test]
fn a_resize_does_not_build_on_a_size_that_has_changed() {
    assert_eq!(after_a_rival(resize(2 * SIZE), resize(3 * SIZE)), Err(ErrorKind::Outdated));
}

/// These are the requests of two `volume resize --size +1G` that have both seen the old size.
#[test]
fn of_two_equal_growths_at_once_only_one_succeeds_and_so_does_its_repeat() {
    let grow = |token| Request::Grow { name: "db".into(), size_bytes: 2 * SIZE, token };
    assert_eq!(after_a_rival(grow(1), grow(2)), Err(ErrorKind::Outdated));
    assert_eq!(after_a_rival(resize(2 * SIZE), grow(2)), Err(ErrorKind::Outdated));
    assert_eq!(after_a_rival(grow(1), grow(1)), Ok(()));
    assert_eq!(after_a_rival(grow(1), resize(2 * SIZE)), Ok(()));

    // Both managers plan the same edit, and only one of the swaps lands.
    let mut world = world();
    let calls = [0, 1].map(|manager| world.ask(manager, grow(manager as u64)));
    world.run(3);
    assert_eq!(calls.iter().filter(|&&it| world.answer_soon(it).is_ok()).count(), 1);
}

#[test]
fn a_late_call_spares_later_drains_and_maintenance() {
    let (server, rack) =
        (|| place(PlaceKind::Server, "server0"), || place(PlaceKind::Rack, "rack0"));
    let (drain, undrain) =
        (Request::Drain { place: server() }, Request::Undrain { place: server() });
    assert_too_late(&[], drain.clone(), std::slice::from_ref(&undrain));
    assert_too_late(&[], undrain, &[drain]);
    assert_too_late(&[], maintain(server()), &[Request::EndMaintenance { place: rack() }]);
    assert_too_late(&[], Request::EndMaintenance { place: rack() }, &[maintain(server())]);
    let pause = |paused| Request::PauseBalancer { paused };
    assert_too_late(&[], pause(true), &[pause(false)]);
}

#[test]
fn a_late_call_accepts_no_later_loss() {
    let mut world = World::healthy(3, 3, 1);
    leave_one_drive(&mut world, false);
    let seen = revision(&mut world);
    let accept = Request::AcceptLoss(AcceptLoss { groups: vec![GroupId(0)], ..Default::default() });
    world.call_as_of(0, accept.clone(), seen).unwrap();
    world.run(2);
    assert_eq!(world.call_as_of(1, accept, seen).unwrap_err().kind, ErrorKind::Outdated);
}

#[test]
fn a_call_is_not_refused_for_changes_that_it_does_not_depend_on() {
    let mut world = world();
    run(&mut world, [attach("a", false)]);
    let seen = revision(&mut world);
    let neighbour = maintain(place(PlaceKind::Server, "server4"));
    run(&mut world, [take("db@t"), delete("db@t"), invite(), neighbour]);
    let requests = [limit(100), detach(), maintain(place(PlaceKind::Server, "server0"))];
    requests.into_iter().for_each(|request| drop(world.call_as_of(1, request, seen).unwrap()));
}
