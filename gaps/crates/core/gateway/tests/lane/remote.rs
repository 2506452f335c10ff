//! Clients over TCP, which a gateway cannot know again.

use holdfast_block::VolumeId;
use holdfast_gateway::*;
use holdfast_map::{Attachments, Move, Refusal};

use crate::attachment::{KEPT, YIELDED, usage};
use crate::identity::{SECOND, ask_by_name, attach_anew};
use crate::moving::{open_elsewhere, step};
use crate::rig::*;

const THIRD: ClientId = ClientId(3);

fn with_remote_client() -> Rig {
    let mut rig = Rig::new();
    rig.leave(CLIENT);
    rig.open(SECOND, VOLUME, Origin::Remote);
    rig
}

fn knock(rig: &mut Rig, hello: Hello) -> Option<Verdict> {
    rig.greet(THIRD, hello).or_else(|| {
        rig.pass(4000);
        rig.verdict(THIRD)
    })
}

fn come_and_go(rig: &mut Rig, origin: Origin, request: Request) {
    rig.settle();
    rig.open(THIRD, VOLUME, origin);
    rig.submit_as(THIRD, request);
    rig.settle();
    rig.save();
    rig.leave(THIRD);
}

#[test]
fn a_tcp_client_is_recorded_before_it_is_greeted_and_until_it_says_goodbye() {
    let mut rig = Rig::new();
    rig.leave(CLIENT);
    assert_eq!(rig.lane.greet(SECOND, Hello::remote(rig.id())), None);
    rig.pass(10_000);
    assert_eq!((rig.verdict(SECOND), rig.obey()), (None, Some(Move::RemoteClient(true))));
    assert_eq!((rig.verdict(SECOND), step(&rig)), (ADMITTED, None));
    assert_eq!(rig.lane.report().volumes[0].remote_clients, 1);
    rig.leave(SECOND);
    assert_eq!(rig.obey(), Some(Move::RemoteClient(false)));
    rig.order(Attachments::detaching);
    assert_eq!(usage(&mut rig), YIELDED);
}

#[test]
fn no_tcp_client_is_greeted_while_the_record_is_being_cleared() {
    let mut rig = with_remote_client();
    rig.leave(SECOND);
    assert_eq!(rig.lane.greet(THIRD, Hello::remote(rig.id())), None);
    let steps = [rig.obey(), rig.obey()];
    assert_eq!(steps, [false, true].map(|it| Some(Move::RemoteClient(it))));
    assert_eq!(rig.verdict(THIRD), ADMITTED);
}

#[test]
fn a_tcp_client_is_remembered_even_when_the_gateways_host_reboots() {
    let mut rig = with_remote_client();
    rig.order(Attachments::detaching);
    rig.host = Default::default();
    rig.kill();
    assert_eq!(usage(&mut rig), KEPT);
    rig.managers_up = false;
    assert_eq!(
        rig.lane.greet(THIRD, Hello::remote(rig.id())),
        ADMITTED,
        "a redial needs no manager"
    );
    rig.leave(THIRD);
    assert_eq!(usage(&mut rig), KEPT, "it may have been another");
}

/// It was killed, or reset, or its proxy has closed the connection.
fn with_missing_client() -> impl Iterator<Item = Rig> {
    [Parting::HangUp, Parting::CutOff].into_iter().map(|how| {
        let mut rig = with_remote_client();
        rig.lane.disconnect(SECOND, how);
        rig
    })
}

#[test]
fn no_other_client_passes_for_a_tcp_client_that_has_gone_without_a_goodbye() {
    for mut rig in with_missing_client() {
        come_and_go(&mut rig, Origin::Remote, Request::Flush);
        come_and_go(&mut rig, Origin::Remote, write(0, 1));
        come_and_go(&mut rig, Origin::Local(GUEST), write(0, 1));
        assert_eq!(usage(&mut rig), (1, None), "an idle guest passes for gone");
        rig.order(Attachments::detaching);
        assert_eq!(usage(&mut rig), KEPT);
    }
}

#[test]
fn a_second_guest_does_not_take_the_volume_from_a_missing_client() {
    for mut rig in with_missing_client() {
        open_elsewhere(&mut rig, false);
        assert_eq!(usage(&mut rig), KEPT, "an idle guest passes for gone");
    }
}

#[test]
fn a_tcp_client_that_is_killed_keeps_its_volume_in_use_until_that_is_released() {
    for mut rig in with_missing_client() {
        let id = rig.id();
        rig.order(|it| it.releasing(id));
        assert_eq!(rig.obey(), Some(Move::Yield));
        assert_eq!(rig.lane.greet(THIRD, Hello::remote(id)), ERRORS_ONLY);
    }
}

#[test]
fn a_second_guest_is_refused_though_one_of_the_two_cannot_be_known_again() {
    use Program::{BootedQemu, Unseen};
    let kinds = [None, Some(Unseen), Some(BootedQemu)];
    for (first, second) in kinds.into_iter().flat_map(|it| kinds.map(|second| (it, second))) {
        let mut rig = Rig::new();
        rig.leave(CLIENT);
        let [first, second] = [(first, 8), (second, 9)].map(|(program, number)| {
            let guest = GuestId(if program == Some(Unseen) { 0 } else { number });
            program.inspect(|&it| rig.host.set_program(guest, it));
            program.map_or(Hello::remote(rig.id()), |_| Hello::local(VOLUME, guest))
        });
        assert_eq!(rig.greet(SECOND, first), ADMITTED);
        assert!(
            matches!(knock(&mut rig, second), Some(Verdict::Refused(_))),
            "{first:?} {second:?}"
        );
        // A redial may come before its last connection is seen to end.
        let verdict = rig.lane.greet(THIRD, first);
        rig.lane.disconnect(SECOND, Parting::CutOff);
        assert_eq!(verdict.or_else(|| rig.verdict(THIRD)), ADMITTED);
    }
}

#[test]
fn a_tool_only_reads_while_a_tcp_client_may_send_a_write_again() {
    for mut rig in with_missing_client().chain([with_remote_client()]) {
        rig.open(CLIENT, VOLUME, Origin::Local(GUEST));
        assert_eq!(
            (rig.ask(write(0, 1)), rig.ask(read(0))),
            (Some(Err(Error::ReadOnly)), filled(0))
        );
    }
}

#[test]
fn a_tcp_client_that_reconnects_after_a_rollback_gets_errors() {
    let mut rig = Rig::new();
    rig.leave(CLIENT);
    let old = Asked::Attachment(rig.id());
    for asked in [Asked::Certified, old] {
        assert_eq!(ask_by_name(&mut rig, Origin::Remote, asked, read(0)), filled(0));
    }
    rig.host = Default::default();
    rig.kill();
    attach_anew(&mut rig, VOLUME);
    let new = Asked::Attachment(rig.id());
    for (asked, answer) in [(Asked::Certified, BARRED), (old, BARRED), (new, filled(0))] {
        assert_eq!(ask_by_name(&mut rig, Origin::Remote, asked, read(0)), answer);
    }
    rig.obey();
    assert_eq!(
        rig.lane.greet(SECOND, Hello { asked: old, ..Hello::remote(rig.id()) }),
        ERRORS_ONLY
    );
    rig.order(Attachments::detaching);
    assert_eq!(usage(&mut rig), YIELDED, "one that gets only errors is no user");
}

#[test]
fn a_bare_name_over_plain_tcp_opens_no_volume() {
    let mut rig = Rig::new();
    for volume in [VOLUME, VolumeId(6)] {
        if volume != VOLUME {
            attach_anew(&mut rig, volume);
        }
        let hello = Hello { asked: Asked::Bare, ..Hello::remote(rig.id()) };
        assert_eq!(rig.lane.greet(SECOND, hello), refused(Refusal::BareName));
    }
}

#[test]
fn a_new_tcp_client_stops_no_local_writer() {
    let mut rig = Rig::new();
    rig.leave(CLIENT);
    rig.host.set_program(GUEST, Program::Other);
    rig.connect();
    let hello = Hello::remote(rig.id());
    assert_eq!(knock(&mut rig, hello), refused(Refusal::Connected));
    assert_eq!(rig.ask(write(0, 1)), DONE);
}

/// The second passes for the first one's redial.
#[test]
#[should_panic = "a write was done twice"]
fn known_bug_a_redialling_client_repeats_its_write_over_a_second_tcp_clients() {
    let mut rig = with_remote_client();
    rig.undelivered = Some(Vec::new());
    rig.submit_as(SECOND, write(0, 1));
    rig.settle();
    rig.save();
    rig.undelivered = None;
    rig.kill();
    come_and_go(&mut rig, Origin::Remote, write(0, 2));
    come_and_go(&mut rig, Origin::Remote, write(0, 1));
    rig.connect();
    assert!(rig.ask(read(0)) == filled(2), "a write was done twice");
}
