//! Volumes that grow, leave, and are taken away.

use holdfast_block::VolumeId;
use holdfast_gateway::{ClientId, Error, Event, GuestId, Host, Origin, Request};
use holdfast_map::{Move, Terms};
use holdfast_wire::control::VolumeState;

use crate::rig::*;

#[test]
fn a_volume_grows_under_its_client() {
    let mut rig = Rig::new();
    let beyond = (128 << 20) / BLOCK;
    assert_eq!(rig.ask(write(beyond, 1)), Some(Err(Error::OutOfRange)));
    rig.change_grant(|grant| grant.volume.size_bytes *= 2);
    assert_eq!(rig.ask(write(beyond, 1)), DONE);
    let events = [rig.lane.poll_event(), rig.lane.poll_event(), rig.lane.poll_event()];
    assert!(matches!(events, [Some(Event::Attached(_)), Some(Event::Grown(_)), None]));
}

#[test]
fn a_detach_waits_until_every_write_is_durable() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.lane.disconnect(CLIENT);
    rig.change_grant(|grant| grant.releasing = true);
    assert_eq!(rig.lane.connect(ClientId(2), VOLUME, Origin::Local(GUEST)), Err(Error::Releasing));
    assert_eq!(rig.state(), VolumeState::Serving);
    rig.save();
    assert_eq!(rig.state(), VolumeState::Released);
    rig.kill();
    rig.settle();
    assert_eq!(rig.state(), VolumeState::Released);

    rig.push_grants(rig.revision + 1, None);
    assert_eq!(rig.lane.connect(ClientId(2), VOLUME, Origin::Local(GUEST)), Err(Error::Revoked));
    assert!(rig.host.regions().is_empty() && !rig.host.is_barred(GUEST, "db"));
}

/// Its state, its count of clients and its move.
fn usage(rig: &mut Rig) -> (VolumeState, u32, Option<Move>) {
    rig.settle();
    let report = rig.lane.report().volumes.remove(0);
    (report.state, report.clients, report.step)
}

const KEPT: (VolumeState, u32, Option<Move>) = (VolumeState::Serving, 1, Some(Move::Keep));

#[test]
fn a_detach_is_refused_while_a_guest_has_the_volume_open() {
    let mut rig = Rig::new();
    rig.change_grant(|grant| grant.releasing = true);
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.save();
    assert_eq!(usage(&mut rig), KEPT);
    rig.kill();
    assert_eq!(usage(&mut rig), KEPT);
    rig.host.end_guest(GUEST);
    assert_eq!(usage(&mut rig).0, VolumeState::Released);
}

#[test]
fn a_tcp_client_is_remembered_even_when_the_gateways_host_reboots() {
    let mut rig = Rig::new();
    rig.lane.disconnect(CLIENT);
    rig.lane.connect(ClientId(2), VOLUME, Origin::Remote).unwrap();
    assert_eq!(usage(&mut rig).2, Some(Move::RemoteClients(true)));
    rig.change_grant(|grant| (grant.visits.has_remote_clients, grant.releasing) = (true, true));
    rig.host = Default::default();
    rig.kill();
    assert_eq!(usage(&mut rig), KEPT);
    rig.lane.connect(ClientId(3), VOLUME, Origin::Remote).unwrap();
    rig.lane.disconnect(ClientId(3));
    assert_eq!(usage(&mut rig).2, Some(Move::RemoteClients(false)));
    rig.change_grant(|grant| grant.visits.has_remote_clients = false);
    assert_eq!(usage(&mut rig), (VolumeState::Released, 0, None));
}

#[test]
fn a_guest_never_carries_on_with_a_disk_that_was_taken_from_it() {
    for (gateway_was_down, is_made_anew) in [(false, false), (true, false), (true, true)] {
        let mut rig = Rig::new();
        if gateway_was_down {
            rig.kill();
        }
        let id = if is_made_anew { VolumeId(6) } else { VOLUME };
        rig.change_grant(|grant| {
            (grant.volume.id, grant.generation) = (id, 3);
            grant.visits.terms = Terms { first: 3, current: 3, previous: None };
        });
        rig.lane.disconnect(CLIENT);
        for client in [ClientId(2), ClientId(3)] {
            rig.lane.connect(client, id, Origin::Local(GUEST)).unwrap();
            let tag = rig.submit_as(client, read(0));
            assert_eq!(rig.answer(tag), Some(Err(Error::Barred)));
            rig.lane.disconnect(client);
        }
    }
}

#[test]
fn a_guest_that_closed_its_disk_may_open_a_later_attachment() {
    let mut rig = Rig::new();
    rig.lane.disconnect(CLIENT);
    rig.kill();
    rig.change_grant(|grant| {
        grant.generation = 3;
        grant.visits.terms = Terms { first: 3, current: 3, previous: None };
    });
    rig.connect();
    assert_eq!(rig.ask(read(0)), filled(0));
}

#[test]
fn the_managers_hear_at_once_that_a_detach_may_go_ahead_and_nothing_of_ordinary_commits() {
    for is_releasing in [false, true] {
        let mut rig = Rig::new();
        assert_eq!(rig.ask(write(0, 1)), DONE);
        rig.change_grant(|grant| grant.releasing = is_releasing);
        rig.pass(300);
        let before = rig.reports;
        rig.save();
        rig.pass(100);
        assert_eq!(rig.reports > before, is_releasing);
    }
}

#[test]
fn a_fenced_gateway_fails_everything() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    let flush = rig.begin(Request::Flush);
    rig.groups[1].fence.generation += 1;
    let revoked = Some(Err(Error::Revoked));
    assert_eq!((rig.ask(read(FAR)), rig.answer(flush)), (revoked.clone(), revoked.clone()));
    assert_eq!((rig.ask(Request::Flush), rig.ask(read(0))), (revoked.clone(), revoked));
    assert!(matches!(rig.state(), VolumeState::Failed(_)));
}

#[test]
fn writes_of_an_old_attachment_are_discarded_and_their_guest_is_told() {
    for gateway_was_down in [false, true] {
        let mut rig = Rig::new();
        assert_eq!(rig.ask(write(0, 1)), DONE);
        rig.groups[0].cut_power();
        rig.groups[0].outbox.clear();
        if gateway_was_down {
            rig.grant.as_mut().unwrap().generation += 2;
            rig.kill();
            rig.settle();
        } else {
            rig.change_grant(|grant| grant.generation += 2);
            assert_eq!(rig.ask(read(0)), Some(Err(Error::Revoked)));
        }
        rig.restart();
        assert_eq!(rig.ask(Request::Flush), Some(Err(Error::Barred)));
        rig.lane.connect(ClientId(2), VOLUME, Origin::Local(GuestId(78))).unwrap();
        let tag = rig.submit_as(ClientId(2), read(0));
        assert_eq!(rig.answer(tag), filled(0));
    }
}

/// An idle guest over TCP, whose connection has been closed for a tool's, or for a local guest's.
fn with_displaced_guest(is_local: bool) -> Rig {
    let mut rig = Rig::new();
    rig.lane.disconnect(CLIENT);
    rig.lane.connect(ClientId(2), VOLUME, Origin::Remote).unwrap();
    rig.change_grant(|grant| grant.visits.has_remote_clients = true);
    if !is_local {
        rig.lane.displace(ClientId(2), ClientId(3));
    }
    let origin = if is_local { Origin::Local(GUEST) } else { Origin::Remote };
    come_and_go(&mut rig, ClientId(3), origin, Request::Flush);
    rig
}

fn come_and_go(rig: &mut Rig, client: ClientId, origin: Origin, request: Request) {
    rig.settle();
    rig.lane.connect(client, VOLUME, origin).unwrap();
    rig.submit_as(client, request);
    rig.save();
    rig.lane.disconnect(client);
}

#[test]
fn a_tcp_client_that_has_been_displaced_still_uses_the_volume() {
    for is_local in [false, true] {
        let mut rig = with_displaced_guest(is_local);
        come_and_go(&mut rig, ClientId(4), Origin::Remote, read(0));
        rig.change_grant(|grant| grant.releasing = true);
        assert_eq!(usage(&mut rig), KEPT);
        come_and_go(&mut rig, ClientId(5), Origin::Remote, Request::Flush);
        assert_eq!(usage(&mut rig).2, Some(Move::RemoteClients(false)));
    }
}

#[test]
fn a_tcp_client_whose_connection_has_broken_still_uses_the_volume() {
    let mut rig = Rig::new();
    rig.lane.disconnect(CLIENT);
    rig.lane.connect(ClientId(2), VOLUME, Origin::Remote).unwrap();
    rig.change_grant(|grant| grant.visits.has_remote_clients = true);
    rig.lane.cut_off(ClientId(2));
    rig.change_grant(|grant| grant.releasing = true);
    assert_eq!(usage(&mut rig), KEPT);
    come_and_go(&mut rig, ClientId(3), Origin::Remote, Request::Flush);
    assert_eq!(usage(&mut rig).2, Some(Move::RemoteClients(false)));
}

/// As by Ctrl-C, with answers unread.
fn after_a_tcp_client_is_killed() -> Rig {
    let mut rig = Rig::new();
    rig.lane.disconnect(CLIENT);
    rig.lane.connect(ClientId(2), VOLUME, Origin::Remote).unwrap();
    rig.change_grant(|grant| grant.visits.has_remote_clients = true);
    rig.lane.cut_off(ClientId(2));
    rig
}

#[test]
fn a_local_guests_write_ends_the_wait_for_a_tcp_client_that_was_killed() {
    let mut rig = after_a_tcp_client_is_killed();
    come_and_go(&mut rig, ClientId(3), Origin::Local(GUEST), write(0, 1));
    assert_eq!(usage(&mut rig).2, Some(Move::RemoteClients(false)));
}

/// The price of that, if the client was an idle guest whose connection had been reset.
#[test]
#[should_panic(expected = "an idle guest passes for gone")]
fn known_bug_another_tcp_client_passes_for_it_or_a_local_one_that_writes() {
    let mut rig = after_a_tcp_client_is_killed();
    come_and_go(&mut rig, ClientId(3), Origin::Local(GUEST), write(0, 1));
    assert!(usage(&mut rig).2.is_none(), "an idle guest passes for gone");
}

#[test]
#[should_panic(expected = "the volume stays in use")]
fn known_bug_a_tcp_client_that_is_killed_keeps_its_volume_in_use() {
    let mut rig = after_a_tcp_client_is_killed();
    assert!(usage(&mut rig).2 == Some(Move::RemoteClients(false)), "the volume stays in use");
}

/// The gateway cannot know a client over TCP again.
#[test]
#[should_panic(expected = "an idle guest passes for gone")]
fn known_bug_another_tcp_client_passes_for_the_one_that_is_missing() {
    let mut rig = with_displaced_guest(false);
    come_and_go(&mut rig, ClientId(4), Origin::Remote, Request::Flush);
    assert!(usage(&mut rig).2.is_none(), "an idle guest passes for gone");
}

fn answer_to_a_boot_elsewhere(is_local: bool) -> Option<Move> {
    let mut rig = with_displaced_guest(is_local);
    crate::moving::ask_for_volume(&mut rig, holdfast_map::Reason::Vacancy);
    rig.save();
    crate::moving::step(&rig)
}

/// It may have been a tool, or an earlier connection of a guest that has ended since.
#[test]
fn a_missing_client_does_not_keep_the_volume_from_another_hosts_guest() {
    for is_local in [false, true] {
        assert_eq!(answer_to_a_boot_elsewhere(is_local), Some(Move::Yield));
    }
}

#[test]
#[should_panic(expected = "an idle guest passes for gone")]
fn known_bug_a_second_guest_takes_the_volume_from_a_missing_client() {
    assert!(answer_to_a_boot_elsewhere(false) == Some(Move::Keep), "an idle guest passes for gone");
}
