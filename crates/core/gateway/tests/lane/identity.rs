//! Something else has taken the name of a gateway, a volume or a guest.

use std::time::Duration;

use holdfast_block::VolumeId;
use holdfast_gateway::*;
use holdfast_map::{AttachmentId, Move, Reason, Terms};
use holdfast_wire::control::{Tenure, VolumeState};
use holdfast_wire::relay::{self, Body, Question, QuestionId};

use crate::moving::{HERE, THERE, ask_for_volume, change_visits, hand_over, relay_from, step};
use crate::rig::*;

const SUPERSEDED: Option<Result<Answer, Error>> = Some(Err(Error::Superseded));
const PROGRAMS: [Program; 4] =
    [Program::BootedQemu, Program::QemuTool, Program::Other, Program::Unseen];
const SECOND: ClientId = ClientId(2);
const NEWCOMER: GuestId = GuestId(78);

/// What a new connection to the granted volume is told. It then hangs up.
fn ask_anew(rig: &mut Rig, guest: GuestId, request: Request) -> Option<Result<Answer, Error>> {
    ask_by_name(rig, Origin::Local(guest), None, request)
}

fn ask_by_name(
    rig: &mut Rig,
    origin: Origin,
    named: Option<AttachmentId>,
    request: Request,
) -> Option<Result<Answer, Error>> {
    let (client, volume) = (ClientId(9), rig.grant.as_ref().unwrap().volume.id);
    rig.settle();
    rig.lane.connect_named(client, volume, origin, named).unwrap();
    let tag = rig.submit_as(client, request);
    let answer = rig.answer(tag);
    rig.lane.disconnect(client);
    answer
}

fn full_name(rig: &Rig) -> Option<AttachmentId> {
    rig.grant.as_ref().map(|grant| grant.attachment())
}

fn attach_anew(rig: &mut Rig, volume: VolumeId) {
    change_visits(rig, |grant| {
        (grant.volume.id, grant.releasing, grant.visiting) = (volume, false, None);
        let first = grant.generation + 2;
        grant.generation = first;
        grant.visits.terms = Terms { first, current: first, previous: None };
    });
}

fn dismissed(rig: &mut Rig) -> Vec<ClientId> {
    let events = std::iter::from_fn(|| rig.lane.poll_event());
    events.filter_map(|it| if let Event::Dismissed(id) = it { Some(id) } else { None }).collect()
}

#[test]
fn writes_that_were_retained_before_a_twin_are_not_sent_after_it() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.groups[0].cut_power();
    rig.kill();
    rig.tenure.since += 2;
    assert_eq!(ask_anew(&mut rig, NEWCOMER, read(0)), filled(0));
    assert_eq!(ask_anew(&mut rig, GUEST, Request::Flush), BARRED);
}

#[test]
fn an_idle_guest_does_not_go_on_after_a_twin() {
    for program in PROGRAMS {
        let mut rig = Rig::new();
        rig.host.set_program(GUEST, program);
        rig.kill();
        rig.tenure.since += 2;
        for _ in 0..2 {
            assert_eq!(ask_anew(&mut rig, GUEST, read(0)), BARRED, "{program:?}");
        }
        let named = full_name(&rig);
        assert_eq!(ask_by_name(&mut rig, Origin::Local(GUEST), named, read(0)), BARRED);
    }
}

#[test]
fn a_running_lane_that_hears_of_a_twin_serves_and_says_nothing_more() {
    let mut rig = Rig::new();
    rig.tenure.since += 1;
    rig.change_grant(|_| {});
    assert_eq!(rig.ask(read(0)), Some(Err(Error::Revoked)));
    let reports = rig.reports;
    attach_anew(&mut rig, VOLUME);
    rig.pass(3000);
    assert_eq!((rig.lane.volume(VOLUME), rig.reports), (None, reports));
}

#[test]
fn a_guest_that_may_have_used_a_lost_memory_gets_errors() {
    for program in PROGRAMS {
        let (mut rig, uptime) = (Rig::new(), Duration::from_secs(60));
        rig.host.set_program(GUEST, program);
        assert_eq!(rig.ask(write(0, 1)), DONE);
        rig.groups[0].cut_power();
        rig.host.lose_memory();
        rig.tenure = Tenure { since: 2, unknown_before: uptime };
        rig.host.set_started_at(NEWCOMER, uptime);
        for volume in [VOLUME, VolumeId(6)] {
            rig.grant.as_mut().unwrap().volume.id = volume;
            rig.kill();
            assert_eq!(ask_anew(&mut rig, GUEST, Request::Flush), BARRED, "{program:?}");
            assert_eq!(ask_anew(&mut rig, NEWCOMER, read(0)), filled(0));
        }
    }
}

/// None has an unflushed write. So only its note can tell, whichever lane the next volume falls to.
#[test]
fn no_program_goes_on_with_a_disk_that_was_taken_by_force() {
    for program in PROGRAMS {
        for (is_down, next) in [false, true].into_iter().flat_map(|it| [(it, 5), (it, 6)]) {
            let mut rig = Rig::new();
            rig.host.set_program(GUEST, program);
            if is_down {
                rig.kill();
            }
            attach_anew(&mut rig, VolumeId(next));
            rig.lane.disconnect(CLIENT);
            rig.pass(3000);
            for _ in 0..2 {
                assert_eq!(ask_anew(&mut rig, GUEST, read(0)), BARRED, "{program:?}");
            }
        }
    }
}

#[test]
fn a_program_that_hangs_up_on_being_fenced_has_still_lost_its_disk() {
    let mut rig = Rig::new();
    rig.host.set_program(GUEST, Program::Other);
    rig.groups[0].fence.generation += 1;
    assert_eq!(rig.ask(read(0)), Some(Err(Error::Revoked)));
    rig.lane.disconnect(CLIENT);
    attach_anew(&mut rig, VolumeId(6));
    assert_eq!(ask_anew(&mut rig, GUEST, read(0)), BARRED);
}

/// It was connected when the gateway died. Its next job and its old one ask in either order.
#[test]
fn a_program_that_a_detach_did_not_wait_for_gets_a_later_disk_only_by_its_full_name() {
    for (next, new_job_is_first) in [5, 6].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut rig, guest) = (Rig::new(), Origin::Local(GUEST));
        let old = full_name(&rig);
        rig.host.set_program(GUEST, Program::Other);
        rig.kill();
        change_visits(&mut rig, |grant| grant.releasing = true);
        assert_eq!(rig.state(), VolumeState::Released);
        rig.kill();
        attach_anew(&mut rig, VolumeId(next));
        let new = full_name(&rig);
        for named in [new, None, old, new, None].into_iter().skip((!new_job_is_first).into()) {
            let answer = if named == new { filled(0) } else { BARRED };
            assert_eq!(ask_by_name(&mut rig, guest, named, read(0)), answer, "{named:?}");
        }
    }
}

#[test]
fn a_program_goes_on_if_the_detach_that_did_not_wait_for_it_is_called_off() {
    let mut rig = Rig::new();
    rig.host.set_program(GUEST, Program::Other);
    rig.kill();
    for releasing in [true, false] {
        change_visits(&mut rig, |grant| grant.releasing = releasing);
    }
    assert_eq!(ask_anew(&mut rig, GUEST, read(0)), filled(0));
    attach_anew(&mut rig, VOLUME);
    assert_eq!(ask_anew(&mut rig, GUEST, read(0)), filled(0));
}

#[test]
fn a_full_name_helps_no_qemu_and_no_program_that_has_lost_writes() {
    for program in PROGRAMS {
        let mut rig = Rig::new();
        rig.host.set_program(GUEST, program);
        if !program.reconnects() {
            assert_eq!(rig.ask(write(0, 1)), DONE);
        }
        rig.kill();
        attach_anew(&mut rig, VOLUME);
        for named in [full_name(&rig); 2] {
            assert_eq!(ask_by_name(&mut rig, Origin::Local(GUEST), named, read(0)), BARRED);
        }
    }
}

#[test]
fn a_full_name_never_opens_another_volume() {
    let mut rig = Rig::new();
    let old = full_name(&rig);
    attach_anew(&mut rig, VolumeId(6));
    for origin in [Origin::Local(NEWCOMER), Origin::Remote] {
        assert_eq!(ask_by_name(&mut rig, origin, old, read(0)), BARRED);
    }
}

#[test]
fn only_a_guest_that_has_lost_its_volume_can_connect_without_one() {
    let mut rig = Rig::new();
    rig.kill();
    assert_eq!(rig.lane.stranded().count(), 0, "the managers have yet to say");
    rig.grant = None;
    rig.settle();
    assert_eq!(rig.lane.connect(SECOND, VOLUME, Origin::Local(NEWCOMER)), Err(Error::Revoked));
    rig.connect();
    assert_eq!(rig.ask(Request::Flush), BARRED);
    rig.lane.disconnect(CLIENT);
    assert!(rig.lane.stranded().map(|it| it.name).eq([Name::new("db")]));
    rig.host.end_guest(GUEST);
    rig.pass(1100);
    assert_eq!(rig.lane.stranded().count(), 0);
}

#[test]
fn a_guest_that_cannot_be_looked_at_is_turned_away_and_not_forgotten() {
    let mut rig = Rig::new();
    rig.host.set_blind(true);
    rig.kill();
    attach_anew(&mut rig, VOLUME);
    assert_eq!(rig.lane.connect(CLIENT, VOLUME, Origin::Local(GUEST)), Err(Error::Unidentified));
    rig.host.set_blind(false);
    assert_eq!(ask_anew(&mut rig, GUEST, read(0)), BARRED);
}

/// A visitor whose guest, [`NEWCOMER`], has migrated here and has yet to write.
fn with_arrival(origin: Origin) -> Rig {
    let mut rig = Rig::new();
    rig.lane.disconnect(CLIENT);
    ask_for_volume(&mut rig, Reason::Arrival);
    hand_over(&mut rig, THERE);
    rig.lane.connect(CLIENT, VOLUME, origin).unwrap();
    rig
}

fn hear_of_a_later_writer(rig: &mut Rig) {
    change_visits(rig, |grant| grant.visits.newest_writer = grant.visits.serial);
}

#[test]
fn a_guest_that_has_only_read_is_refused_once_a_later_one_has_written() {
    let mut rig = with_arrival(Origin::Local(NEWCOMER));
    let tag = rig.begin(write(0, 1));
    // Its own source.
    change_visits(&mut rig, |grant| grant.visits.newest_writer = 1);
    assert!(matches!(step(&rig), Some(Move::Ask(_))));
    hear_of_a_later_writer(&mut rig);
    assert_eq!((rig.answer(tag), rig.ask(read(0))), (SUPERSEDED, SUPERSEDED));
    rig.kill();
    assert_eq!(ask_anew(&mut rig, NEWCOMER, write(0, 1)), SUPERSEDED);
    hand_over(&mut rig, HERE);
    assert_eq!(ask_anew(&mut rig, NEWCOMER, write(0, 1)), SUPERSEDED);
}

/// The gateway is down from before its host is sent away until it has been invited again.
#[test]
fn a_destination_of_an_earlier_visit_is_refused_even_if_it_is_seen_to_wait() {
    for awaits in [false, true] {
        let mut rig = with_arrival(Origin::Local(NEWCOMER));
        rig.host.set_awaiting(NEWCOMER, awaits);
        rig.kill();
        change_visits(&mut rig, |grant| {
            grant.visits.visitors[0].offered_since = grant.visits.date()
        });
        assert_eq!(ask_anew(&mut rig, NEWCOMER, write(0, 1)), SUPERSEDED);
        assert_eq!(ask_anew(&mut rig, GuestId(79), write(0, 1)), None);
    }
}

/// Its source opened the volume first, but at a gateway that had heard of one more change.
#[test]
fn a_destination_is_not_overtaken_because_its_gateway_missed_some_tidying_up() {
    let mut rig = with_arrival(Origin::Local(NEWCOMER));
    change_visits(&mut rig, |grant| grant.visits.undated += 1);
    rig.lane.connect(SECOND, VOLUME, Origin::Local(GuestId(79))).unwrap();
    let notes = rig.host.residents();
    let joined = |guest| notes.iter().find(|it| it.guest == guest).unwrap().joined;
    change_visits(&mut rig, |grant| grant.visits.newest_writer = joined(GuestId(79)));
    assert_eq!(rig.ask(write(0, 1)), None);
    assert!(matches!(step(&rig), Some(Move::Ask(_))));
}

/// The lane plays the visitor, and then the owner that gets the same question.
#[test]
fn an_overtaken_guest_cannot_read_even_before_the_managers_know() {
    let mut rig = with_arrival(Origin::Local(NEWCOMER));
    let tag = rig.begin(read(0));
    let id = rig.relayed.pop().unwrap().id;
    relay_from(&mut rig, THERE, id, Body::Answer(relay::Answer::Overtaken));
    assert_eq!(rig.answer(tag), SUPERSEDED);

    hand_over(&mut rig, HERE);
    rig.save();
    for (number, is_overtaken) in [(1, false), (2, true)] {
        if is_overtaken {
            assert_eq!(ask_anew(&mut rig, GuestId(79), write(FAR, 1)), DONE);
        }
        let question = Body::Question(Question::Read { offset: 0, length: 512 });
        relay_from(&mut rig, THERE, QuestionId { number, ..id }, question);
        let answer = rig.relayed.pop().unwrap().body;
        assert_eq!(answer == Body::Answer(relay::Answer::Overtaken), is_overtaken);
    }
}

#[test]
fn an_owner_has_its_newest_writer_recorded_before_it_yields() {
    for restarts in [false, true] {
        let mut rig = with_arrival(Origin::Local(NEWCOMER));
        let joined = rig.grant.as_ref().unwrap().visits.serial;
        hand_over(&mut rig, HERE);
        rig.save();
        assert_eq!(rig.ask(write(0, 1)), DONE);
        rig.save();
        if restarts {
            rig.kill();
        }
        ask_for_volume(&mut rig, Reason::Arrival);
        assert_eq!(step(&rig), Some(Move::NewWriter(joined)));
        change_visits(&mut rig, |grant| grant.visits.newest_writer = joined);
        assert_eq!(step(&rig), Some(Move::Yield));
    }
}

#[test]
fn a_guest_that_has_only_read_does_not_go_on_after_a_rollback() {
    let mut rig = with_arrival(Origin::Local(NEWCOMER));
    rig.kill();
    attach_anew(&mut rig, VOLUME);
    assert_eq!(ask_anew(&mut rig, NEWCOMER, read(0)), BARRED);
}

#[test]
fn a_superseded_guest_gains_nothing_by_a_second_connection() {
    let mut rig = Rig::new();
    ask_for_volume(&mut rig, Reason::Arrival);
    hand_over(&mut rig, THERE);
    change_visits(&mut rig, |grant| {
        (grant.generation, grant.visiting) = (3, None);
        grant.visits.terms = Terms { first: 3, current: 3, previous: None };
    });
    assert_eq!(ask_anew(&mut rig, GUEST, read(0)), BARRED);
}

#[test]
fn a_tcp_client_is_dismissed_when_a_local_guest_writes() {
    let mut rig = Rig::new();
    rig.lane.connect(SECOND, VOLUME, Origin::Remote).unwrap();
    assert_eq!((rig.ask(read(0)), dismissed(&mut rig)), (filled(0), vec![]));
    assert_eq!((rig.ask(write(0, 1)), dismissed(&mut rig)), (DONE, vec![SECOND]));
    rig.submit_as(SECOND, write(0, 2));
    rig.settle();
    rig.save();
    assert_eq!(rig.ask(read(0)), filled(1));
}

#[test]
fn a_tcp_client_is_dismissed_when_a_local_write_has_waited_for_a_handover() {
    let mut rig = with_arrival(Origin::Remote);
    rig.host.set_program(NEWCOMER, Program::Other);
    rig.lane.connect(SECOND, VOLUME, Origin::Local(NEWCOMER)).unwrap();
    rig.submit_as(SECOND, write(0, 1));
    hand_over(&mut rig, HERE);
    assert_eq!(dismissed(&mut rig), [CLIENT]);
}

#[test]
fn a_tcp_client_is_dismissed_when_a_later_one_writes_through_another_gateway() {
    let mut rig = with_arrival(Origin::Remote);
    rig.begin(write(0, 1));
    hear_of_a_later_writer(&mut rig);
    assert_eq!((dismissed(&mut rig), step(&rig)), (vec![CLIENT], None));
}

#[test]
fn a_tcp_client_that_reconnects_after_a_rollback_gets_errors() {
    let mut rig = Rig::new();
    let old = full_name(&rig);
    for named in [None, old] {
        assert_eq!(ask_by_name(&mut rig, Origin::Remote, named, read(0)), filled(0));
    }
    rig.host = Default::default();
    rig.kill();
    attach_anew(&mut rig, VOLUME);
    for (named, answer) in [(None, BARRED), (old, BARRED), (full_name(&rig), filled(0))] {
        assert_eq!(ask_by_name(&mut rig, Origin::Remote, named, read(0)), answer);
    }
    rig.lane.connect(SECOND, VOLUME, Origin::Remote).unwrap();
    change_visits(&mut rig, |grant| grant.releasing = true);
    assert_eq!(rig.state(), VolumeState::Released, "one that gets only errors is no user");
}

#[test]
fn a_bare_name_over_tcp_never_opens_the_next_volume_of_that_name() {
    for reboots in [false, true] {
        let mut rig = Rig::new();
        rig.lane.connect(SECOND, VOLUME, Origin::Remote).unwrap();
        if reboots {
            (rig.host, rig.tenure.since) = (Default::default(), 2);
        }
        rig.kill();
        change_visits(&mut rig, |grant| grant.volume.id = VolumeId(6));
        let answer = ask_by_name(&mut rig, Origin::Remote, None, read(0));
        assert!(answer == BARRED, "it goes on with another disk");
        let named = full_name(&rig);
        assert_eq!(ask_by_name(&mut rig, Origin::Remote, named, read(0)), filled(0));
    }
}

/// Tools come and go after the gateway's restart, before the idle guest has reconnected.
#[test]
fn one_unseen_process_does_not_hang_up_for_another() {
    for was_connected in [true, false] {
        let mut rig = Rig::new();
        rig.host.set_program(GUEST, Program::Unseen);
        if !was_connected {
            rig.lane.disconnect(CLIENT);
        }
        for _ in 0..2 {
            rig.kill();
            assert_eq!(ask_anew(&mut rig, GUEST, read(0)), filled(0));
        }
        attach_anew(&mut rig, VOLUME);
        let named = full_name(&rig);
        assert_eq!(ask_by_name(&mut rig, Origin::Local(GUEST), named, read(0)), filled(0));
        let answer = if was_connected { BARRED } else { filled(0) };
        assert_eq!(ask_anew(&mut rig, GUEST, read(0)), answer);
    }
}

#[test]
fn a_destination_that_is_seen_to_wait_is_not_overtaken_by_its_source() {
    for restarts in [false, true] {
        let mut rig = with_arrival(Origin::Local(NEWCOMER));
        rig.host.set_awaiting(NEWCOMER, true);
        if restarts {
            rig.kill();
        }
        hear_of_a_later_writer(&mut rig);
        assert_eq!(rig.lane.report().volumes[0].clients, 1);
        rig.host.set_awaiting(NEWCOMER, false);
        if restarts {
            rig.kill();
            rig.settle();
            rig.lane.connect(CLIENT, VOLUME, Origin::Local(NEWCOMER)).unwrap();
        }
        let tag = rig.begin(write(0, 1));
        assert!(matches!(step(&rig), Some(Move::Ask(_))), "a rightful guest gets errors");
        hand_over(&mut rig, HERE);
        rig.save();
        assert_eq!(rig.answer(tag), DONE);
        // Every other destination that has a guest by now is out of date, whenever it started.
        let today = rig.grant.as_ref().unwrap().visits.date();
        ask_for_volume(&mut rig, Reason::Arrival);
        assert_eq!(step(&rig), Some(Move::NewWriter(today)));
    }
}

#[test]
fn a_destination_that_has_waited_is_overtaken_once_its_guest_has_arrived() {
    let mut rig = with_arrival(Origin::Local(NEWCOMER));
    for awaits in [true, false] {
        rig.host.set_awaiting(NEWCOMER, awaits);
        hear_of_a_later_writer(&mut rig);
    }
    assert_eq!(rig.ask(write(0, 1)), SUPERSEDED);
}

/// The destination has not run yet, and so is not out of date. But with `-incoming defer` it looks
/// like one that has.
#[test]
#[should_panic(expected = "a rightful guest gets errors")]
fn known_bug_a_destination_that_starts_before_its_source_is_refused() {
    let mut rig = with_arrival(Origin::Local(NEWCOMER));
    hear_of_a_later_writer(&mut rig);
    assert!(rig.ask(write(0, 1)) != SUPERSEDED, "a rightful guest gets errors");
}

#[test]
fn the_loss_of_one_volumes_retained_file_fails_that_volume() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.groups[0].cut_power();
    rig.host.lose_region(VOLUME);
    for _ in 0..2 {
        rig.kill();
        assert_eq!(ask_anew(&mut rig, GUEST, Request::Flush), Some(Err(Error::Revoked)));
    }
    attach_anew(&mut rig, VOLUME);
    rig.kill();
    assert_eq!(ask_anew(&mut rig, GUEST, Request::Flush), BARRED);
    assert_eq!(ask_anew(&mut rig, NEWCOMER, read(0)), filled(0));
}

/// All of the file is zeroed, or one sector of it. Sixteen writes take two chunks.
#[test]
fn no_zeros_in_a_retained_file_pass_for_an_empty_place() {
    let sectors = (0..128 << 10).step_by(512).map(|start| (start, 512));
    for (start, length) in sectors.chain([(0, 128 << 10), (64 << 10, 64 << 10)]) {
        let mut rig = Rig::new();
        (0..16).for_each(|block| assert_eq!(rig.ask(write(block, 1)), DONE));
        rig.groups[0].cut_power();
        rig.host.open(VOLUME).unwrap().write(start, &vec![0; length]);
        rig.restart();
        let flush = rig.begin(Request::Flush);
        rig.save();
        let is_flushed = rig.answer(flush) == DONE;
        let is_whole = (0..16).all(|block| rig.ask(read(block)) == filled(1));
        assert!(!is_flushed || is_whole, "a flush hides the loss at {start}");
    }
}

/// The volume is taken by force while the gateway is down. To be turned away looks like a restart,
/// which QEMU waits out.
fn assert_deposed_client_gets_errors(mut rig: Rig, origin: Origin) {
    let named = full_name(&rig);
    rig.kill();
    rig.grant = None;
    rig.pass(3000);
    let outcome = rig.lane.connect_named(SECOND, VOLUME, origin, named);
    assert!(outcome.is_ok(), "it is turned away, and so waits");
    let tag = rig.submit_as(SECOND, read(0));
    assert_eq!(rig.answer(tag), BARRED);
}

#[test]
fn a_deposed_client_over_tcp_gets_errors() {
    let mut rig = Rig::new();
    rig.lane.disconnect(CLIENT);
    rig.lane.connect(SECOND, VOLUME, Origin::Remote).unwrap();
    assert_deposed_client_gets_errors(rig, Origin::Remote);
}

#[test]
fn a_deposed_client_gets_errors_if_the_shared_memory_was_lost() {
    let mut rig = Rig::new();
    rig.host.lose_memory();
    rig.tenure = Tenure { since: 2, unknown_before: Duration::from_secs(60) };
    assert_deposed_client_gets_errors(rig, Origin::Local(GUEST));
}

/// One destination starts before the source, and one just after it, so that it has the source's date.
/// The guest goes to the first, stays idle, goes on to the second and writes. The first is then continued.
#[test]
fn a_destination_that_has_waited_is_overtaken_by_one_that_has_its_sources_date() {
    let mut first = with_arrival(Origin::Local(NEWCOMER));
    first.host.set_awaiting(NEWCOMER, true);
    hear_of_a_later_writer(&mut first);
    first.host.set_awaiting(NEWCOMER, false);
    let date = first.grant.as_ref().unwrap().visits.newest_writer;

    let mut second = with_arrival(Origin::Local(GuestId(80)));
    second.lane.disconnect(CLIENT);
    hear_of_a_later_writer(&mut second);
    assert_eq!(second.grant.as_ref().unwrap().visits.date(), date);
    second.lane.connect(CLIENT, VOLUME, Origin::Local(GuestId(81))).unwrap();
    let tag = second.begin(write(0, 1));
    hand_over(&mut second, HERE);
    second.save();
    assert_eq!(second.answer(tag), DONE);
    ask_for_volume(&mut second, Reason::Arrival);
    if let Some(Move::NewWriter(newest)) = step(&second) {
        change_visits(&mut first, |grant| grant.visits.newest_writer = newest);
    }
    let is_refused = first.ask(write(0, 2)) == SUPERSEDED;
    assert!(is_refused || step(&second) != Some(Move::Yield), "a stale guest takes the volume");
}

/// The guest passes through it without writing, and writes at a destination that was started earlier.
/// The flush is QEMU's, as the guest leaves. The record has yet to name the writer before it.
#[test]
fn a_destination_that_has_flushed_is_overtaken_by_any_other_writer() {
    for (restarts, newest_writer) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
        let mut rig = with_arrival(Origin::Local(NEWCOMER));
        for newest_writer in [1, newest_writer] {
            let tag = rig.begin(Request::Flush);
            let id = rig.relayed.pop().unwrap().id;
            relay_from(&mut rig, THERE, id, Body::Answer(relay::Answer::Flushed { newest_writer }));
            assert_eq!(rig.answer(tag), DONE);
        }
        rig.begin(read(0));
        assert_eq!(rig.relayed.pop().unwrap().id.last_writer, Some(1));
        if restarts {
            rig.kill();
        }
        change_visits(&mut rig, |grant| grant.visits.newest_writer = newest_writer);
        let answer = ask_anew(&mut rig, NEWCOMER, write(0, 1));
        assert_eq!(answer, SUPERSEDED.filter(|_| newest_writer == 2));
    }
}

#[test]
fn an_owner_tells_a_flush_its_newest_writer_and_holds_the_guests_reads_to_that() {
    let mut rig = with_arrival(Origin::Local(NEWCOMER));
    hand_over(&mut rig, HERE);
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.save();
    let mut ask = |number, last_writer, question| {
        let id = QuestionId { volume: VOLUME, start: 1, number, joined: Some(9), last_writer };
        relay_from(&mut rig, THERE, id, Body::Question(question));
        rig.relayed.pop().unwrap().body
    };
    let flushed = Body::Answer(relay::Answer::Flushed { newest_writer: 2 });
    assert_eq!(ask(1, None, Question::Flush), flushed);
    for writer in [1, 2] {
        let answer = ask(1 + writer, Some(writer), Question::Read { offset: 0, length: 512 });
        assert_eq!(answer == Body::Answer(relay::Answer::Overtaken), writer == 1);
    }
}

/// Its guest has not arrived, but an operator makes it flush. Its source, which opened the disk before it,
/// then writes for the first time, in the middle of the migration.
fn is_refused_after_an_early_flush(flushes: bool, is_seen_to_wait: bool) -> bool {
    let mut rig = with_arrival(Origin::Local(NEWCOMER));
    rig.host.set_awaiting(NEWCOMER, is_seen_to_wait);
    if flushes {
        let tag = rig.begin(Request::Flush);
        let id = rig.relayed.pop().unwrap().id;
        relay_from(&mut rig, THERE, id, Body::Answer(relay::Answer::Flushed { newest_writer: 0 }));
        assert_eq!(rig.answer(tag), DONE);
    }
    rig.host.set_awaiting(NEWCOMER, false);
    change_visits(&mut rig, |grant| grant.visits.newest_writer = 1);
    rig.ask(write(0, 1)) == SUPERSEDED
}

#[test]
fn the_flush_of_a_destination_that_is_seen_to_wait_shows_no_arrival() {
    assert!(!is_refused_after_an_early_flush(true, true), "a rightful guest gets errors");
}

/// With `-incoming defer` it looks just like a guest that has passed through.
#[test]
#[should_panic(expected = "a rightful guest gets errors")]
fn known_bug_a_destination_that_flushes_before_its_source_writes_is_refused() {
    assert!(!is_refused_after_an_early_flush(false, false), "the flush is not the cause");
    assert!(!is_refused_after_an_early_flush(true, false), "a rightful guest gets errors");
}

/// A guest passes through it over vhost-user, and writes at a destination that was started earlier. It was
/// paused all the while, so there is no flush. That looks just like a guest that comes from the earlier one.
#[test]
#[should_panic(expected = "a stale guest takes the volume")]
fn known_bug_a_source_that_was_started_after_its_destination_can_be_continued() {
    let mut rig = with_arrival(Origin::Local(NEWCOMER));
    change_visits(&mut rig, |grant| grant.visits.newest_writer = 1);
    assert!(rig.ask(write(0, 1)) == SUPERSEDED, "a stale guest takes the volume");
}

/// An owner whose guest has migrated, and stays idle. It then loses touch with the managers.
fn cut_off_source() -> Rig {
    let mut owner = Rig::new();
    ask_for_volume(&mut owner, Reason::Arrival);
    change_visits(&mut owner, |grant| grant.visits.handover = None);
    change_visits(&mut owner, |grant| grant.visits.visitors[0].is_present = true);
    owner.managers_up = false;
    owner
}

/// Nothing holds the write up, and the first group is all that it needs.
fn boot_a_second_guest(owner: &mut Rig) {
    owner.groups[1..].iter_mut().for_each(|it| it.frozen = true);
    owner.lane.connect(SECOND, VOLUME, Origin::Local(GuestId(79))).unwrap();
    let tag = owner.submit_as(SECOND, write(0, 1));
    owner.settle();
    owner.save();
    assert_eq!(owner.answer(tag), DONE);
}

/// The lane plays the owner, and then the destination's gateway. An operator forces the volume across, and
/// the one group that knows of the writer is the last to answer.
#[test]
fn a_writer_that_the_managers_never_hear_of_overtakes_a_destination() {
    for (is_booted, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut owner = cut_off_source();
        if is_booted {
            boot_a_second_guest(&mut owner);
        }
        let mut rig = with_arrival(Origin::Local(NEWCOMER));
        (rig.groups[0].newest_writer, rig.groups[0].frozen) = (owner.groups[0].newest_writer, true);
        change_visits(&mut rig, |grant| {
            (grant.generation, grant.visiting, grant.visits.visitors) = (3, None, vec![]);
            grant.visits.terms = Terms { first: 3, current: 3, previous: None };
        });
        if restarts {
            rig.kill();
            rig.settle();
            rig.lane.connect(CLIENT, VOLUME, Origin::Local(NEWCOMER)).unwrap();
        }
        let tag = rig.begin(write(FAR, 2));
        assert_eq!(rig.answer(tag), None, "it does not wait for every group");
        rig.groups[0].frozen = false;
        rig.settle();
        assert_eq!(rig.answer(tag), if is_booted { SUPERSEDED } else { DONE });
    }
}

/// The second guest has ended, and its note has gone, by the time that the owner reaches the managers again.
#[test]
fn an_owner_that_has_forgotten_a_writer_hears_of_it_before_it_answers_a_visitor() {
    let mut rig = cut_off_source();
    let date = rig.grant.as_ref().unwrap().visits.date();
    boot_a_second_guest(&mut rig);
    rig.lane.disconnect(SECOND);
    rig.host.end_guest(GuestId(79));
    rig.pass(1100);
    rig.groups[1].inbox.clear();
    (rig.groups[0].frozen, rig.groups[1].frozen) = (true, false);
    rig.managers_up = true;
    rig.restart();
    let id = QuestionId { volume: VOLUME, start: 1, number: 1, joined: Some(1), last_writer: None };
    let relay = Body::Question(Question::Read { offset: FAR * 4096, length: 512 });
    relay_from(&mut rig, THERE, id, relay);
    ask_for_volume(&mut rig, Reason::Arrival);
    assert_eq!((rig.relayed.len(), step(&rig)), (0, None));
    rig.groups[0].frozen = false;
    rig.settle();
    assert_eq!(step(&rig), Some(Move::NewWriter(date)));
}

/// A destination that is seen to wait takes that date. If the owner were cut off before it had heard of a later
/// one, it would give its next guest the same.
#[test]
fn an_owner_names_a_writer_only_once_it_has_heard_of_a_later_date() {
    let mut rig = cut_off_source();
    let date = rig.grant.as_ref().unwrap().visits.date();
    boot_a_second_guest(&mut rig);
    assert_eq!(step(&rig), Some(Move::NewWriter(date - 1)));
    rig.managers_up = true;
    change_visits(&mut rig, |grant| grant.visits.newest_writer = date - 1);
    assert_eq!(step(&rig), Some(Move::NewWriter(date)));
}

#[test]
fn a_date_that_is_yet_to_come_is_not_believed_of_a_group() {
    let mut rig = with_arrival(Origin::Local(NEWCOMER));
    rig.groups[0].newest_writer = rig.grant.as_ref().unwrap().visits.date() + 2;
    hand_over(&mut rig, HERE);
    change_visits(&mut rig, |_| {});
    assert_eq!(rig.ask(read(0)), filled(0));
    ask_for_volume(&mut rig, Reason::Arrival);
    assert_eq!(step(&rig), Some(Move::Yield));
}

/// The lane plays the visitor, and then the owner.
#[test]
fn a_destination_is_not_greeted_until_the_owner_has_heard_of_it() {
    let mut rig = with_arrival(Origin::Local(NEWCOMER));
    for (is_invited, is_heard) in [(false, true), (true, false), (true, true)] {
        change_visits(&mut rig, |grant| {
            let visits = &mut grant.visits;
            (visits.visitors[0].is_invited, visits.visitors[0].is_present) =
                (is_invited, is_invited);
            visits.heard -= u64::from(!is_heard);
        });
        assert_eq!(rig.lane.is_unannounced(CLIENT), !(is_invited && is_heard));
    }
    let mut owner = cut_off_source();
    owner.managers_up = true;
    change_visits(&mut owner, |grant| {
        (grant.visits.heard, grant.visits.visitors[0].extensions) = (0, 9);
    });
    assert_eq!(step(&owner), Some(Move::Heard));
}

/// A guest has only just migrated, and its next destination is started on the host that it has left. The volume
/// is still there, but on its way to an owner that knows nothing of that destination.
#[test]
fn a_destination_that_starts_while_its_host_hands_the_volume_over_is_not_greeted() {
    for is_called_off in [false, true] {
        let mut rig = Rig::new();
        rig.lane.disconnect(CLIENT);
        ask_for_volume(&mut rig, Reason::Arrival);
        rig.lane.connect(CLIENT, VOLUME, Origin::Local(NEWCOMER)).unwrap();
        assert!(rig.lane.is_unannounced(CLIENT), "the next owner has not heard of it");
        if is_called_off {
            change_visits(&mut rig, |grant| grant.visits.handover = None);
        } else {
            hand_over(&mut rig, THERE);
            assert_eq!((step(&rig), rig.lane.is_unannounced(CLIENT)), (Some(Move::Present), true));
            change_visits(&mut rig, |grant| grant.visits.visitors[0].is_present = true);
        }
        assert!(!rig.lane.is_unannounced(CLIENT));
    }
}

/// The source first writes after its destination has been greeted, and its host reboots while that report is on its
/// way. If a flush were told of an earlier writer, the report would overtake the guest that has migrated.
#[test]
fn a_flush_is_told_of_a_writer_whose_report_has_yet_to_be_recorded() {
    let mut rig = cut_off_source();
    let date = rig.grant.as_ref().unwrap().visits.date();
    boot_a_second_guest(&mut rig);
    rig.groups[1].inbox.clear();
    (rig.host, rig.groups[1].frozen, rig.managers_up) = (Default::default(), false, true);
    rig.restart();
    let id = QuestionId { volume: VOLUME, start: 1, number: 1, joined: None, last_writer: None };
    relay_from(&mut rig, THERE, id, Body::Question(Question::Flush));
    let flushed = Body::Answer(relay::Answer::Flushed { newest_writer: date });
    assert_eq!(rig.relayed.pop().unwrap().body, flushed);
}

/// Its guest is still at another visitor, which has not written. It gets the volume because their source has
/// ended, and loses it at that guest's first write.
#[test]
#[should_panic(expected = "a rightful guest gets errors")]
fn known_bug_a_destination_that_has_the_volume_before_its_guest_is_refused() {
    let mut rig = with_arrival(Origin::Local(NEWCOMER));
    hand_over(&mut rig, HERE);
    ask_for_volume(&mut rig, Reason::Arrival);
    hand_over(&mut rig, THERE);
    rig.begin(write(0, 1));
    // An owner that has taken a write gives the volume back to nobody.
    let is_returning = matches!(step(&rig), Some(Move::Ask(it)) if it.reason == Reason::Return);
    assert!(!is_returning, "a rightful guest gets errors");
}

/// The requests are those of the test above. But this time the guest has gone on from the other visitor, and
/// runs here. An operator continues the one that it left, which opened the volume earlier, and that writes.
#[test]
fn a_destination_that_has_had_the_volume_is_refused_once_an_earlier_one_has_written() {
    let mut rig = with_arrival(Origin::Local(NEWCOMER));
    hand_over(&mut rig, HERE);
    ask_for_volume(&mut rig, Reason::Arrival);
    hand_over(&mut rig, THERE);
    change_visits(&mut rig, |grant| grant.visits.newest_writer = 1);
    rig.begin(write(0, 1));
    let is_arriving = matches!(step(&rig), Some(Move::Ask(it)) if it.reason == Reason::Arrival);
    assert!(!is_arriving, "a stale guest takes the volume");
}

/// Its source has gone on, and has written. The host is then invited anew, and its gateway restarts.
#[test]
fn a_destination_that_has_been_turned_down_stays_so() {
    let mut rig = with_arrival(Origin::Local(NEWCOMER));
    let tag = rig.begin(write(0, 1));
    let Some(Move::Ask(asked)) = step(&rig) else { panic!("it does not ask") };
    change_visits(&mut rig, |grant| {
        (grant.visits.newest_writer, grant.visits.visitors[0].refused) = (1, asked.asker);
    });
    assert_eq!(rig.answer(tag), SUPERSEDED);
    change_visits(&mut rig, |grant| grant.visits.visitors[0].refused = None);
    rig.kill();
    assert!(ask_anew(&mut rig, NEWCOMER, write(0, 1)) == SUPERSEDED, "a stale guest asks again");
}

/// The destination of a migration that failed is still running. A guest that boots at the owner must
/// not get the date of the next, or its writes would not overtake that one.
#[test]
fn every_destination_moves_the_date_on_before_it_is_greeted() {
    let mut rig = with_arrival(Origin::Local(NEWCOMER));
    let report_presence = |rig: &mut Rig, client| {
        assert_eq!((step(rig), rig.lane.is_unannounced(client)), (Some(Move::Present), true));
        change_visits(rig, |grant| grant.visits.visitors[0].is_present = true);
        assert_eq!((step(rig), rig.lane.is_unannounced(client)), (None, false));
    };
    report_presence(&mut rig, CLIENT);
    rig.lane.connect(SECOND, VOLUME, Origin::Local(GuestId(79))).unwrap();
    assert!(!rig.lane.is_unannounced(CLIENT));
    report_presence(&mut rig, SECOND);
}

#[test]
fn a_guest_that_the_gateway_has_cut_off_has_not_hung_up() {
    for program in PROGRAMS {
        let mut rig = Rig::new();
        rig.host.set_program(GUEST, program);
        rig.lane.cut_off(CLIENT);
        change_visits(&mut rig, |grant| grant.releasing = true);
        let is_new_job = program == Program::Other;
        assert_eq!(rig.state() == VolumeState::Released, is_new_job, "{program:?}");
        attach_anew(&mut rig, VOLUME);
        let answer = if is_new_job { filled(0) } else { BARRED };
        assert_eq!(ask_anew(&mut rig, GUEST, read(0)), answer, "{program:?}");
    }
}

/// QEMU flushes as a guest leaves, and gives the migration up if that fails.
#[test]
fn a_guest_that_has_been_refused_cannot_flush() {
    let mut rig = with_arrival(Origin::Local(NEWCOMER));
    hear_of_a_later_writer(&mut rig);
    assert_eq!(rig.ask(Request::Flush), SUPERSEDED);
    hand_over(&mut rig, HERE);
    assert_eq!(rig.ask(Request::Flush), SUPERSEDED);
}

/// A guest has booted on a visitor, and has made no request.
fn with_booted_visitor() -> Rig {
    let mut rig = with_arrival(Origin::Local(NEWCOMER));
    rig.host.set_program(NEWCOMER, Program::BootedQemu);
    reconnect_after_a_restart(&mut rig);
    rig
}

fn reconnect_after_a_restart(rig: &mut Rig) {
    rig.kill();
    rig.settle();
    rig.lane.connect(SECOND, VOLUME, Origin::Local(NEWCOMER)).unwrap();
}

/// Its refusal may have been forgotten, so it must ask again.
#[test]
fn a_second_guest_cannot_flush_without_the_volume() {
    let mut rig = with_booted_visitor();
    for request in [read(0), Request::Flush] {
        let tag = rig.submit_as(SECOND, request);
        let Some(Move::Ask(asked)) = step(&rig) else { panic!("it does not ask") };
        change_visits(&mut rig, |grant| grant.visits.visitors[0].refused = asked.asker);
        assert_eq!((asked.reason, rig.answer(tag)), (Reason::Vacancy, SUPERSEDED));
        change_visits(&mut rig, |grant| grant.visits.visitors[0].refused = None);
        reconnect_after_a_restart(&mut rig);
    }
}

fn flush_of_an_untouched_disk() -> bool {
    let mut rig = with_booted_visitor();
    let tag = rig.submit_as(SECOND, Request::Flush);
    rig.settle();
    let Some(relay::Relay { id, .. }) = rig.relayed.pop() else { return false };
    relay_from(&mut rig, THERE, id, Body::Answer(relay::Answer::Flushed { newest_writer: 0 }));
    rig.answer(tag) == DONE && !matches!(step(&rig), Some(Move::Ask(_)))
}

/// If it asked for the volume, its own destination would keep that from it.
#[test]
fn a_guest_that_has_not_touched_its_disk_can_migrate() {
    assert!(flush_of_an_untouched_disk());
}

/// Its gateway sees just the same if the owner has another guest, and the owner takes any flush.
#[test]
#[should_panic(expected = "a second guest can migrate")]
fn known_bug_a_second_guest_that_has_made_no_request_can_migrate() {
    assert!(!flush_of_an_untouched_disk(), "a second guest can migrate");
}

/// The owner refuses any question that names an older writer than its own newest.
#[test]
fn a_sources_flush_names_the_newest_writer_from_before_the_handover() {
    for restarts in [false, true] {
        let mut rig = Rig::new();
        ask_for_volume(&mut rig, Reason::Arrival);
        change_visits(&mut rig, |grant| grant.visits.newest_writer = 1);
        hand_over(&mut rig, THERE);
        hear_of_a_later_writer(&mut rig);
        if restarts {
            rig.restart();
        }
        let tag = rig.begin(Request::Flush);
        let id = rig.relayed.pop().unwrap().id;
        assert_eq!((id.joined, id.last_writer), (None, Some(1)));
        relay_from(&mut rig, THERE, id, Body::Answer(relay::Answer::Overtaken));
        assert_eq!(rig.answer(tag), SUPERSEDED);
    }
}

#[test]
fn a_guest_that_arrives_without_its_disk_is_barred_from_then_on() {
    let mut rig = with_arrival(Origin::Local(NEWCOMER));
    rig.lane.bar(CLIENT);
    assert_eq!((rig.ask(read(0)), rig.ask(write(0, 1))), (BARRED, BARRED));
    rig.kill();
    assert_eq!(ask_anew(&mut rig, NEWCOMER, write(0, 1)), BARRED);
    assert_eq!(step(&rig), None);
}

/// The newest writer that it reports, and the date at which the next destination opened the volume.
fn dates_after_waiting(restarts: bool) -> (u64, u64) {
    let mut rig = with_arrival(Origin::Local(NEWCOMER));
    rig.host.set_awaiting(NEWCOMER, true);
    hear_of_a_later_writer(&mut rig);
    rig.host.set_awaiting(NEWCOMER, false);
    hand_over(&mut rig, HERE);
    change_visits(&mut rig, |_| {});
    let next = rig.grant.as_ref().unwrap().visits.date();
    change_visits(&mut rig, |grant| grant.visits.visitors[0].is_present = true);
    if restarts {
        rig.kill();
    }
    rig.settle();
    rig.lane.connect(SECOND, VOLUME, Origin::Local(NEWCOMER)).unwrap();
    rig.submit_as(SECOND, write(0, 1));
    rig.save();
    ask_for_volume(&mut rig, Reason::Arrival);
    let Some(Move::NewWriter(writer)) = step(&rig) else { panic!("it names no writer") };
    (writer, next)
}

#[test]
fn a_destination_that_has_waited_does_not_overtake_one_that_starts_after_its_guest_arrived() {
    let (writer, next) = dates_after_waiting(false);
    assert!(writer < next, "a rightful guest gets errors");
}

#[test]
#[should_panic(expected = "a rightful guest gets errors")]
fn known_bug_a_destination_that_has_waited_overtakes_the_next_after_a_restart() {
    let (writer, next) = dates_after_waiting(true);
    assert!(writer <= next, "a rightful guest gets errors");
}

/// It is paused, or its gateway is down, so QEMU says nothing as it leaves. Its rings are not marked, and its
/// next process looks like any other destination.
#[test]
#[should_panic(expected = "a deposed guest takes the volume")]
fn known_bug_a_deposed_guest_that_leaves_unseen_is_let_in_again() {
    let mut rig = Rig::new();
    attach_anew(&mut rig, VOLUME);
    assert_eq!(ask_anew(&mut rig, GUEST, read(0)), BARRED);
    assert!(ask_anew(&mut rig, NEWCOMER, write(0, 1)) != DONE, "a deposed guest takes the volume");
}
