//! Volumes that grow, leave, and are taken away.

use holdfast_block::VolumeId;
use holdfast_gateway::*;
use holdfast_map::{Attachment, AttachmentId, Attachments, Move, Refusal};
use holdfast_wire::control::VolumeState;

use crate::identity::{NEWCOMER, SECOND, attach_anew};
use crate::moving::step;
use crate::rig::*;

#[test]
fn a_volume_grows_under_its_client() {
    let mut rig = Rig::new();
    let beyond = (128 << 20) / BLOCK;
    assert_eq!(rig.ask(write(beyond, 1)), Some(Err(Error::OutOfRange)));
    rig.change_grant(|grant| grant.volume.size_bytes *= 2);
    assert_eq!(rig.ask(write(beyond, 1)), DONE);
    let events = [rig.lane.poll_event(), rig.lane.poll_event()];
    assert!(matches!(events, [Some(Event::Grown(_)), None]));
}

#[test]
fn a_detach_waits_until_every_write_is_durable() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.leave(CLIENT);
    rig.order(Attachments::detaching);
    assert_eq!(rig.lane.greet(SECOND, Hello::local(VOLUME, GUEST)), None);
    rig.pass(3000);
    assert_eq!((rig.verdict(SECOND), step(&rig)), (refused(Refusal::Leaving), None));
    rig.save();
    assert_eq!(step(&rig), Some(Move::Yield));
    rig.kill();
    rig.settle();
    assert_eq!(rig.obey(), Some(Move::Yield));

    assert_eq!(rig.lane.greet(SECOND, Hello::local(VOLUME, GUEST)), refused(Refusal::NotOffered));
    assert!(rig.host.regions().is_empty() && !rig.host.is_barred(GUEST, "db"));
}

/// Its count of clients, and its move.
pub fn usage(rig: &mut Rig) -> (u32, Option<Move>) {
    rig.settle();
    let report = rig.lane.report().volumes.remove(0);
    (report.clients, report.step)
}

pub const KEPT: (u32, Option<Move>) = (1, Some(Move::Keep));
pub const YIELDED: (u32, Option<Move>) = (0, Some(Move::Yield));

#[test]
fn a_detach_is_refused_while_a_guest_has_the_volume_open() {
    let mut rig = Rig::new();
    rig.order(Attachments::detaching);
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.save();
    assert_eq!(usage(&mut rig), KEPT);
    rig.kill();
    assert_eq!(usage(&mut rig), KEPT);
    rig.host.end_guest(GUEST);
    rig.pass(1100);
    assert_eq!(usage(&mut rig), YIELDED);
}

#[test]
fn a_release_saves_every_write_and_waits_for_no_client() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    let id = rig.id();
    rig.order(|it| it.releasing(id));
    let late = rig.begin(write(1, 1));
    assert_eq!(step(&rig), None);
    rig.save();
    assert_eq!(rig.obey(), Some(Move::Yield));
    assert_eq!(rig.answer(late), REVOKED);
    assert!(rig.groups[0].durable.keys().eq(&[0]));
}

/// It has no guest yet.
pub fn named() -> Rig {
    let mut rig = Rig::unstarted(HERE, Limits::default());
    rig.grant.as_mut().unwrap().attachments.holder.as_mut().unwrap().name = Some("vm-7".into());
    rig.settle();
    rig
}

#[test]
fn a_named_attachment_is_in_use_while_its_guest_is_switched_off() {
    let mut rig = named();
    let offer = Attachment::new(AttachmentId { number: 7, ..rig.id() }, THERE);
    rig.order(|it| it.offering(offer));
    rig.order(|it| it.after(THERE, it.serial, Move::Open { migrates: false }));
    assert_eq!(step(&rig), Some(Move::Keep));
}

#[test]
fn every_client_of_a_named_attachment_must_give_its_id_and_only_the_first_over_tcp_waits() {
    let mut rig = named();
    rig.managers_up = false;
    let older = AttachmentId { number: 7, ..rig.id() };
    let by = |asked| Hello { asked, ..Hello::local(VOLUME, NEWCOMER) };
    let verdicts = [
        (by(Asked::Bare), refused(Refusal::BareName)),
        (by(Asked::Attachment(older)), ERRORS_ONLY),
        (
            Hello { frontend: Frontend::VhostUser, ..by(Asked::Attachment(older)) },
            refused(Refusal::Ended),
        ),
        (by(Asked::Attachment(rig.id())), ADMITTED),
        (Hello::remote(rig.id()), None),
    ];
    for (id, (hello, verdict)) in (1..).zip(verdicts) {
        let given = rig.lane.greet(ClientId(id), hello).or_else(|| {
            // A ticket is waited for only that long.
            rig.pass(1000);
            rig.verdict(ClientId(id))
        });
        assert_eq!(given, verdict, "{hello:?}");
    }
    rig.managers_up = true;
    assert!(matches!(rig.obey(), Some(Move::Admit { .. })));
    rig.leave(ClientId(4));
    assert_eq!((rig.obey(), rig.verdict(ClientId(5))), (Some(Move::RemoteClient(true)), ADMITTED));
    rig.managers_up = false;
    rig.lane.disconnect(ClientId(5), Parting::CutOff);
    assert_eq!(rig.lane.greet(ClientId(6), Hello::remote(rig.id())), ADMITTED);
}

#[test]
fn a_guest_never_carries_on_with_a_disk_that_was_taken_from_it() {
    for (gateway_was_down, is_made_anew) in [(false, false), (true, false), (true, true)] {
        let mut rig = Rig::new();
        if gateway_was_down {
            rig.kill();
        }
        let id = if is_made_anew { VolumeId(6) } else { VOLUME };
        attach_anew(&mut rig, id);
        rig.leave(CLIENT);
        for client in [ClientId(2), ClientId(3)] {
            rig.open(client, id, Origin::Local(GUEST));
            let tag = rig.submit_as(client, read(0));
            assert_eq!(rig.answer(tag), BARRED);
            rig.leave(client);
        }
    }
}

#[test]
fn a_guest_that_closed_its_disk_may_open_a_later_attachment() {
    let mut rig = Rig::new();
    rig.leave(CLIENT);
    rig.kill();
    attach_anew(&mut rig, VOLUME);
    rig.connect();
    assert_eq!(rig.ask(read(0)), filled(0));
}

#[test]
fn the_managers_hear_at_once_that_a_detach_may_go_ahead_and_nothing_of_ordinary_commits() {
    for is_detaching in [false, true] {
        let mut rig = Rig::new();
        assert_eq!(rig.ask(write(0, 1)), DONE);
        rig.leave(CLIENT);
        if is_detaching {
            rig.order(Attachments::detaching);
        }
        rig.pass(300);
        let before = rig.reports;
        rig.save();
        rig.pass(100);
        assert_eq!(rig.reports > before, is_detaching);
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
        rig.open(ClientId(2), VOLUME, Origin::Local(GuestId(78)));
        let tag = rig.submit_as(ClientId(2), read(0));
        assert_eq!(rig.answer(tag), filled(0));
    }
}

#[test]
fn a_list_may_only_name_a_grant_if_the_lane_has_it() {
    let mut rig = Rig::new();
    let known = rig.lane.report().revision;
    rig.push_unchanged(known + 10, known + 1);
    assert_eq!(rig.lane.report().revision, known, "it would have missed a change");
    rig.push_unchanged(known + 10, known);
    assert_eq!(rig.lane.report().revision, known + 10);
    rig.ask(write(0, 7));
    assert_eq!(rig.ask(read(0)), filled(7));
}

fn idle() -> Rig {
    let mut rig = Rig::unstarted(HERE, Limits::default());
    rig.settle();
    rig
}

#[test]
fn a_new_client_is_recorded_before_it_is_greeted_and_a_redial_is_not() {
    let mut rig = idle();
    assert_eq!(rig.lane.greet(CLIENT, Hello::local(VOLUME, GUEST)), None);
    let admit = Move::Admit { id: rig.id(), ticket: 1 };
    assert_eq!((rig.obey(), rig.verdict(CLIENT)), (Some(admit), ADMITTED));
    rig.kill();
    rig.settle();
    assert_eq!(rig.lane.greet(CLIENT, Hello::local(VOLUME, GUEST)), ADMITTED);
    assert_eq!(step(&rig), None);
    assert_eq!(rig.lane.greet(SECOND, Hello::local(VOLUME, NEWCOMER)), None);
    assert_eq!(step(&rig), Some(Move::Admit { id: rig.id(), ticket: 2 }));
}

#[test]
fn a_client_that_came_without_the_managers_is_recorded_before_the_volume_is_given_up() {
    let mut rig = idle();
    assert_eq!(rig.lane.greet(CLIENT, Hello::local(VOLUME, GUEST)), None);
    rig.pass(1000);
    assert_eq!((rig.verdict(CLIENT), rig.ask(write(0, 1))), (ADMITTED, DONE));
    rig.leave(CLIENT);
    assert_eq!(rig.lane.greet(SECOND, Hello::local(VOLUME, NEWCOMER)), ADMITTED);
    rig.leave(SECOND);
    rig.save();
    rig.order(Attachments::detaching);
    let admit = Move::Admit { id: rig.id(), ticket: 2 };
    assert_eq!([rig.obey(), rig.obey()], [Some(admit), Some(Move::Yield)]);
}

/// A forced delete does not wait for the gateway, and is late only if the record has changed.
#[test]
#[should_panic(expected = "nothing would stop a late forced delete")]
fn known_bug_a_client_that_comes_without_the_managers_saves_writes_unrecorded() {
    let mut rig = idle();
    let record = |rig: &Rig| rig.grant.as_ref().unwrap().attachments.clone();
    let before = record(&rig);
    rig.managers_up = false;
    assert_eq!(rig.lane.greet(CLIENT, Hello::local(VOLUME, GUEST)), None);
    rig.pass(10_000);
    let has_written = rig.verdict(CLIENT) == ADMITTED && rig.ask(write(0, 1)) == DONE;
    assert!(!has_written || record(&rig) != before, "nothing would stop a late forced delete");
}

#[test]
fn a_lasting_id_is_refused_with_a_reason_beside_a_named_holder() {
    let mut rig = idle();
    rig.change_grant(|it| it.attachments.holder.as_mut().unwrap().name = Some("vm".into()));
    let asked = Asked::Attachment(rig.id().lasting("db"));
    let hello = Hello { asked, ..Hello::local(VOLUME, GUEST) };
    assert_eq!(rig.lane.greet(CLIENT, hello), refused(Refusal::BareName));
}
