//! Something else has taken the name of a gateway, a volume or a guest.

use std::time::Duration;

use holdfast_block::VolumeId;
use holdfast_gateway::*;
use holdfast_map::{Attachment, AttachmentId, Attachments, Move, Refusal};
use holdfast_wire::control::Tenure;

use crate::moving::step;
use crate::rig::*;

const PROGRAMS: [Program; 4] =
    [Program::BootedQemu, Program::QemuTool, Program::Other, Program::Unseen];
pub const SECOND: ClientId = ClientId(2);
pub const NEWCOMER: GuestId = GuestId(78);

/// Its guest is connected.
pub fn running(program: Program) -> Rig {
    let mut rig = Rig::unstarted(HERE, Limits::default());
    rig.host.set_program(GUEST, program);
    rig.connect();
    rig
}

/// What a new connection to the granted volume is told. It then says goodbye.
pub fn ask_anew(rig: &mut Rig, guest: GuestId, request: Request) -> Option<Result<Answer, Error>> {
    ask_by_name(rig, Origin::Local(guest), Asked::Bare, request)
}

pub fn ask_by_name(
    rig: &mut Rig,
    origin: Origin,
    asked: Asked,
    request: Request,
) -> Option<Result<Answer, Error>> {
    let (client, volume) = (ClientId(9), rig.id().volume);
    let hello = Hello { volume, origin, frontend: Frontend::Nbd, asked };
    rig.settle();
    let is_stale = rig.lane.is_stale(&hello);
    assert_eq!(rig.greet(client, hello), if is_stale { ERRORS_ONLY } else { ADMITTED });
    let tag = rig.submit_as(client, request);
    let answer = rig.answer(tag);
    rig.leave(client);
    answer
}

fn full_name(rig: &Rig) -> Asked {
    Asked::Attachment(rig.id())
}

/// By force. With another id, it is another volume of the same name.
pub fn attach_anew(rig: &mut Rig, volume: VolumeId) {
    let id = AttachmentId { volume, number: rig.id().number + 1 };
    rig.grant.as_mut().unwrap().volume.id = volume;
    rig.order(|it| it.detaching_by_force()?.attaching(Attachment::new(id, HERE)));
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
        let mut rig = running(program);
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
        let (mut rig, uptime) = (running(program), Duration::from_secs(60));
        assert_eq!(rig.ask(write(0, 1)), DONE);
        rig.groups[0].cut_power();
        rig.host.lose_memory();
        rig.tenure = Tenure { since: 2, unknown_before: uptime };
        rig.host.set_started_at(NEWCOMER, uptime);
        for volume in [VOLUME, VolumeId(6)] {
            rig.kill();
            if volume != VOLUME {
                attach_anew(&mut rig, volume);
            }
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
            let mut rig = running(program);
            if is_down {
                rig.kill();
            }
            attach_anew(&mut rig, VolumeId(next));
            rig.leave(CLIENT);
            rig.pass(3000);
            for _ in 0..2 {
                assert_eq!(ask_anew(&mut rig, GUEST, read(0)), BARRED, "{program:?}");
            }
        }
    }
}

#[test]
fn a_program_that_hangs_up_on_being_fenced_has_still_lost_its_disk() {
    let mut rig = running(Program::Other);
    rig.groups[0].fence.generation += 1;
    assert_eq!(rig.ask(read(0)), Some(Err(Error::Revoked)));
    rig.leave(CLIENT);
    attach_anew(&mut rig, VolumeId(6));
    assert_eq!(ask_anew(&mut rig, GUEST, read(0)), BARRED);
}

/// It was connected when the gateway died. Its next job and its old one ask in either order.
#[test]
fn a_program_that_a_detach_did_not_wait_for_gets_a_later_disk_only_by_its_full_name() {
    for (next, new_job_is_first) in [5, 6].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut rig, guest) = (running(Program::Other), Origin::Local(GUEST));
        let old = full_name(&rig);
        rig.kill();
        rig.order(Attachments::detaching);
        assert_eq!(step(&rig), Some(Move::Yield));
        rig.kill();
        attach_anew(&mut rig, VolumeId(next));
        let new = full_name(&rig);
        for named in
            [new, Asked::Bare, old, new, Asked::Bare].into_iter().skip((!new_job_is_first).into())
        {
            let answer = if named == new { filled(0) } else { BARRED };
            assert_eq!(ask_by_name(&mut rig, guest, named, read(0)), answer, "{named:?}");
        }
    }
}

#[test]
fn a_program_goes_on_if_the_detach_that_did_not_wait_for_it_is_called_off() {
    let mut rig = running(Program::Other);
    rig.kill();
    rig.order(Attachments::detaching);
    assert_eq!(rig.lane.greet(SECOND, Hello::local(VOLUME, GUEST)), None, "it may have yielded");
    rig.order(|it| it.after(HERE, it.serial, Move::Keep));
    assert_eq!(rig.verdict(SECOND), ADMITTED);
    rig.leave(SECOND);
    assert_eq!(ask_anew(&mut rig, GUEST, read(0)), filled(0));
    attach_anew(&mut rig, VOLUME);
    assert_eq!(ask_anew(&mut rig, GUEST, read(0)), filled(0));
}

#[test]
fn a_full_name_helps_no_program_that_has_lost_writes() {
    for program in PROGRAMS {
        let mut rig = running(program);
        assert_eq!(rig.ask(write(0, 1)), DONE);
        rig.kill();
        attach_anew(&mut rig, VOLUME);
        for named in [full_name(&rig); 2] {
            assert_eq!(ask_by_name(&mut rig, Origin::Local(GUEST), named, read(0)), BARRED);
        }
    }
}

/// No program comes by the present id by reconnecting. A QEMU does so when a disk is plugged in.
#[test]
fn a_guest_that_has_lost_a_disk_gets_another_only_by_the_present_id() {
    for program in PROGRAMS {
        let mut rig = running(program);
        let old = full_name(&rig);
        rig.kill();
        attach_anew(&mut rig, VOLUME);
        let new = full_name(&rig);
        for named in [old, new, old, Asked::Bare, new] {
            let answer = if named == new { filled(0) } else { BARRED };
            assert_eq!(ask_by_name(&mut rig, Origin::Local(GUEST), named, read(0)), answer);
            rig.pass(1100);
        }
    }
}

#[test]
fn a_new_process_may_give_an_older_full_name() {
    let mut rig = Rig::new();
    let old = full_name(&rig);
    attach_anew(&mut rig, VOLUME);
    assert_eq!(ask_by_name(&mut rig, Origin::Local(NEWCOMER), old, read(0)), filled(0));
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
    assert_eq!(
        rig.lane.greet(SECOND, Hello::local(VOLUME, NEWCOMER)),
        refused(Refusal::NotOffered)
    );
    rig.connect();
    assert_eq!(rig.ask(Request::Flush), BARRED);
    rig.leave(CLIENT);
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
    assert_eq!(rig.lane.greet(CLIENT, Hello::local(VOLUME, GUEST)), refused(Refusal::Unidentified));
    rig.host.set_blind(false);
    assert_eq!(ask_anew(&mut rig, GUEST, read(0)), BARRED);
}

/// Tools come and go after the gateway's restart, before the idle guest has reconnected.
#[test]
fn one_unseen_process_does_not_hang_up_for_another() {
    for was_connected in [true, false] {
        let mut rig = running(Program::Unseen);
        if !was_connected {
            rig.leave(CLIENT);
        }
        for _ in 0..2 {
            rig.kill();
            assert_eq!(ask_anew(&mut rig, GUEST, read(0)), filled(0));
        }
        rig.order(Attachments::detaching);
        assert_eq!(step(&rig), Some(if was_connected { Move::Keep } else { Move::Yield }));
        attach_anew(&mut rig, VOLUME);
        let named = full_name(&rig);
        assert_eq!(ask_by_name(&mut rig, Origin::Local(GUEST), named, read(0)), filled(0));
        let answer = if was_connected { BARRED } else { filled(0) };
        assert_eq!(ask_anew(&mut rig, GUEST, read(0)), answer);
    }
}

/// They never seem to end, so nothing else would let the next of them in.
#[test]
fn a_disk_that_the_unseen_have_lost_becomes_a_bar() {
    let mut rig = running(Program::Unseen);
    rig.kill();
    attach_anew(&mut rig, VOLUME);
    rig.deposed.clear();
    rig.change_grant(|_| {});
    rig.pass(1100);
    assert!(rig.host.notes().iter().all(|it| it.standing == Standing::Closed));
    assert!(rig.host.is_barred(GUEST, "db~"));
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
    let hello = Hello { origin, ..Hello::remote(rig.id()) };
    rig.kill();
    rig.grant = None;
    rig.pass(3000);
    assert_eq!(rig.lane.greet(SECOND, hello), ERRORS_ONLY, "it is turned away, and so waits");
    let tag = rig.submit_as(SECOND, read(0));
    assert_eq!(rig.answer(tag), BARRED);
}

#[test]
fn a_deposed_client_over_tcp_gets_errors() {
    let mut rig = Rig::new();
    rig.leave(CLIENT);
    rig.open(SECOND, VOLUME, Origin::Remote);
    assert_deposed_client_gets_errors(rig, Origin::Remote);
}

#[test]
fn a_deposed_client_gets_errors_if_the_shared_memory_was_lost() {
    let mut rig = Rig::new();
    rig.host.lose_memory();
    rig.tenure = Tenure { since: 2, unknown_before: Duration::from_secs(60) };
    assert_deposed_client_gets_errors(rig, Origin::Local(GUEST));
}

#[test]
fn a_guest_that_the_gateway_has_cut_off_has_not_hung_up() {
    for program in PROGRAMS {
        let mut rig = running(program);
        rig.lane.disconnect(CLIENT, Parting::CutOff);
        rig.order(Attachments::detaching);
        let is_new_job = program == Program::Other;
        assert_eq!(step(&rig) == Some(Move::Yield), is_new_job, "{program:?}");
        attach_anew(&mut rig, VOLUME);
        let answer = if is_new_job { filled(0) } else { BARRED };
        assert_eq!(ask_anew(&mut rig, GUEST, read(0)), answer, "{program:?}");
    }
}

/// It says goodbye to a disk that is unplugged. Otherwise it is about to reconnect, or it is ending.
#[test]
fn a_qemu_that_hangs_up_without_a_goodbye_has_its_disk_until_it_ends() {
    for is_ending in [false, true] {
        let mut rig = running(Program::BootedQemu);
        if is_ending {
            rig.host.set_program(GUEST, Program::Other);
        }
        rig.lane.disconnect(CLIENT, Parting::HangUp);
        rig.order(Attachments::detaching);
        assert_eq!(step(&rig), Some(if is_ending { Move::Yield } else { Move::Keep }));
    }
}
