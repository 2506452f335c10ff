//! One lane's part in a handover, one step at a time. `migrations.rs` has several lanes.

use std::time::Duration;

use holdfast_gateway::*;
use holdfast_map::*;
use holdfast_wire::relay::{self, Body, Question, QuestionId, Relay};
use holdfast_wire::{Message, Node, stream};

use crate::identity::{NEWCOMER, SECOND, attach_anew, running};
use crate::rig::*;

const HEAR: Move = Move::Hear { is_qemu: false };
const THEIRS: AttachmentId = AttachmentId { volume: VOLUME, number: 200 };

pub fn step(rig: &Rig) -> Option<Move> {
    rig.lane.report().volumes[0].step
}

pub fn they(rig: &mut Rig, step: Move) {
    rig.order(|it| it.after(THERE, it.serial, step));
}

/// Another gateway has a client, and becomes the successor.
pub fn open_elsewhere(rig: &mut Rig, migrates: bool) {
    rig.order(|it| it.offering(Attachment::new(THEIRS, THERE)));
    they(rig, Move::Open { migrates });
}

pub fn hear_migration(rig: &mut Rig) {
    open_elsewhere(rig, true);
    assert_eq!(rig.obey(), Some(HEAR));
}

pub fn ask_for_volume(rig: &mut Rig) {
    hear_migration(rig);
    they(rig, Move::Ask);
}

pub fn question_id(number: u64) -> QuestionId {
    QuestionId { volume: VOLUME, start: 1, number, attachment: THEIRS }
}

pub fn relay_from(rig: &mut Rig, gateway: GatewayId, id: QuestionId, body: Body) {
    let relay = Relay { peer: LaneId { gateway, index: 0 }, id, body, permit: None };
    rig.lane.handle_message(rig.now, Endpoint::Shard(rig.groups[0].shard()), Message::Relay(relay));
    rig.settle();
}

/// The volume is held elsewhere.
fn offered() -> Rig {
    let mut rig = Rig::unstarted(HERE, Limits::default());
    let own = Attachment::new(rig.id(), HERE);
    rig.order(|_| Attachments::default().attaching(Attachment::new(THEIRS, THERE))?.offering(own));
    rig
}

/// A migration's destination, which the holder has heard of.
fn destination() -> Rig {
    let mut rig = offered();
    rig.host.set_program(GUEST, Program::IncomingQemu);
    assert_eq!(rig.greet(CLIENT, rig.by_full_name(GUEST)), None);
    they(&mut rig, HEAR);
    assert_eq!(rig.verdict(CLIENT), ADMITTED);
    rig
}

/// As when the source has quit.
fn take_volume(rig: &mut Rig) {
    they(rig, Move::Yield);
    assert_eq!(rig.obey(), Some(Move::Take));
}

/// The second write is under way when the migration opens.
#[test]
fn a_holder_hears_of_a_migration_only_when_all_that_it_acknowledges_is_durable() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.order(|it| it.offering(Attachment::new(THEIRS, THERE)));
    let tag = rig.submit_as(CLIENT, write(1, 2));
    they(&mut rig, Move::Open { migrates: true });
    assert_eq!((rig.answer(tag), step(&rig)), (None, None));
    rig.restart();
    assert_ne!(step(&rig), Some(HEAR));
    rig.save();
    assert_eq!(step(&rig), Some(HEAR));
}

#[test]
fn a_holder_yields_only_what_is_durable_even_after_a_restart() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    let own = rig.id();
    rig.order(|it| it.releasing(own));
    assert_eq!(step(&rig), None);
    rig.restart();
    assert_eq!(step(&rig), None);
    rig.save();
    assert_eq!(step(&rig), Some(Move::Yield));
}

#[test]
fn a_write_at_the_holder_waits_and_calls_the_handover_off() {
    let mut rig = Rig::new();
    ask_for_volume(&mut rig);
    let (before, tag) = (rig.messages, rig.begin(write(0, 1)));
    assert_eq!((rig.answer(tag), rig.messages, step(&rig)), (None, before, Some(Move::Keep)));
    rig.obey();
    assert_eq!(rig.answer(tag), DONE);
}

#[test]
fn a_holder_that_has_yielded_starts_nothing_until_it_has_kept_the_volume() {
    let mut rig = Rig::new();
    ask_for_volume(&mut rig);
    assert_eq!(rig.obey(), Some(Move::Yield));
    rig.restart();
    let tags = [read(0), write(0, 1)].map(|it| rig.begin(it));
    assert_eq!(tags.map(|it| rig.answer(it)), [None, None]);
    assert_eq!(rig.obey(), Some(Move::Keep));
    assert_eq!(tags.map(|it| rig.answer(it)), [filled(0), DONE]);
}

#[test]
fn a_guest_that_has_not_reconnected_counts_until_it_ends() {
    for program in [Program::BootedQemu, Program::Other] {
        let mut rig = running(program);
        rig.kill();
        open_elsewhere(&mut rig, false);
        assert_eq!(step(&rig), Some(Move::Keep));
    }
    let mut rig = Rig::new();
    rig.kill();
    rig.settle();
    rig.host.end_guest(GUEST);
    open_elsewhere(&mut rig, false);
    assert_eq!(step(&rig), Some(Move::Yield), "a refusal is for good, so it must look at once");

    let mut rig = destination();
    rig.kill();
    rig.pass(700_000);
    assert_eq!(step(&rig), None);
    rig.host.end_guest(GUEST);
    assert_eq!(step(&rig), Some(Move::Withdraw));
}

#[test]
fn an_offer_lapses_ten_minutes_after_its_last_client() {
    let mut rig = destination();
    rig.pass(700_000);
    rig.leave(CLIENT);
    assert_eq!(rig.obey(), Some(Move::Withdraw));
    rig.pass(590_000);
    assert_eq!(step(&rig), None);
    rig.pass(20_000);
    assert_eq!(step(&rig), Some(Move::Leave));
}

fn extend(rig: &mut Rig) {
    if let Some(Move::Extend { .. }) = step(rig) {
        rig.obey();
    }
}

#[test]
fn a_holder_dismisses_an_offer_that_does_not_leave() {
    let mut rig = Rig::new();
    rig.order(|it| it.offering(Attachment::new(THEIRS, THERE)));
    rig.pass(890_000);
    extend(&mut rig);
    assert_eq!(step(&rig), None);
    rig.pass(20_000);
    assert!(matches!(step(&rig), Some(Move::Dismiss { id: THEIRS, .. })));
}

#[test]
fn an_invitation_runs_out_after_a_day_of_writes_whatever_the_successor_says() {
    let mut rig = Rig::new();
    hear_migration(&mut rig);
    let write_after = |rig: &mut Rig, hours: u64| {
        rig.now = rig.now + Duration::from_secs(hours * 3600);
        rig.pass(5000);
        extend(rig);
        assert_eq!(step(rig), None, "its guest may be the one that is running");
        let tag = rig.begin(write(0, 1));
        rig.save();
        assert_eq!(rig.answer(tag), DONE);
        matches!(step(rig), Some(Move::Dismiss { id: THEIRS, .. }))
    };
    assert!(!write_after(&mut rig, 23));
    they(&mut rig, Move::Withdraw);
    they(&mut rig, Move::Open { migrates: true });
    assert_eq!(rig.obey(), Some(HEAR));
    assert!(write_after(&mut rig, 2));
    rig.order(|it| it.renewing(THEIRS));
    assert!(!write_after(&mut rig, 23));
}

fn is_read_for_visitor(rig: &mut Rig) -> bool {
    let question = Body::Question(Question::Read { offset: 0, length: 512 });
    relay_from(rig, THERE, question_id(rig.now.0), question);
    rig.relayed.pop().is_some()
}

#[test]
fn a_visitor_and_a_guest_share_the_volumes_limit() {
    let mut rig = Rig::new();
    hear_migration(&mut rig);
    rig.change_grant(|grant| grant.volume.limits.iops = std::num::NonZeroU64::new(10));
    for is_guest_busy in [false, true] {
        let (mut for_guest, mut for_visitor) = (0, 0);
        for _ in 0..1000 {
            while is_guest_busy && rig.lane.has_room(CLIENT) {
                assert_eq!(rig.ask(read(0)), filled(0));
                for_guest += 1;
            }
            for_visitor += u32::from(is_read_for_visitor(&mut rig));
            rig.pass(10);
        }
        assert!((98..=103).contains(&(for_guest + for_visitor)), "{for_guest} and {for_visitor}");
        assert!(
            for_visitor >= 45 && (for_guest >= 45) == is_guest_busy,
            "{for_guest} and {for_visitor}"
        );
    }
}

/// The rig plays the managers only so far as to extend the invitation.
#[test]
fn a_visitor_reads_no_write_after_its_day_however_often_the_holder_restarts() {
    for restarts_every in [1, 20, 1000] {
        let mut rig = Rig::new();
        hear_migration(&mut rig);
        let lasted = (1..400).find(|round| {
            rig.now = rig.now + Duration::from_secs(240);
            if round % restarts_every == 0 {
                rig.restart();
            }
            rig.pass(100);
            extend(&mut rig);
            let tag = rig.begin(write(0, 1));
            rig.save();
            assert_eq!(rig.answer(tag), DONE);
            !is_read_for_visitor(&mut rig)
        });
        let minutes = 4 * lasted.expect("it reads on");
        let restarts = minutes / 4 / restarts_every;
        assert!(minutes <= 24 * 60 && minutes + 15 * restarts >= 24 * 60, "{minutes} minutes");
        assert!(matches!(step(&rig), Some(Move::Dismiss { .. })));
    }
}

/// A destination is waiting, and would keep the volume from it.
#[test]
fn a_source_that_has_only_lost_its_connection_keeps_the_volume() {
    let sources = [
        (Origin::Local(NEWCOMER), Parting::HangUp),
        (Origin::Local(GuestId(0)), Parting::CutOff),
        (Origin::Remote, Parting::HangUp),
    ];
    for (origin, how) in sources {
        let mut rig = Rig::new();
        rig.host.set_program(GuestId(0), Program::Unseen);
        rig.leave(CLIENT);
        rig.open(CLIENT, VOLUME, origin);
        hear_migration(&mut rig);
        rig.lane.disconnect(CLIENT, how);
        rig.pass(700_000);
        extend(&mut rig);
        assert_eq!(step(&rig), None);
        rig.host.end_guest(NEWCOMER);
        rig.pass(1100);
        assert_eq!(step(&rig), (origin == Origin::Local(NEWCOMER)).then_some(Move::Yield));
    }
}

/// Its guest is about to outlive this host's memory.
#[test]
fn a_source_is_told_only_of_writes_that_are_durable() {
    let mut rig = Rig::new();
    hear_migration(&mut rig);
    let tag = rig.begin(write(0, 1));
    rig.groups[0].report();
    assert_eq!(rig.answer(tag), None);
    rig.save();
    assert_eq!(rig.answer(tag), DONE);
}

#[test]
fn only_a_handover_lets_the_groups_skip_the_lease() {
    let is_handed_over = |rig: &Rig| {
        let last = rig.groups[0].inbox.back().map(|it| &it.request);
        let Some(&stream::Request::Open { handed_over, .. }) = last else { panic!("{last:?}") };
        handed_over
    };
    let mut rig = destination();
    rig.groups[0].frozen = true;
    take_volume(&mut rig);
    assert!(is_handed_over(&rig));
    attach_anew(&mut rig, VOLUME);
    assert!(!is_handed_over(&rig));
}

#[test]
fn a_visitors_flush_waits_for_the_holder() {
    let mut rig = destination();
    let tag = rig.begin(Request::Flush);
    rig.pass(3000);
    assert_eq!(rig.answer(tag), None);
    let id = rig.relayed[0].id;
    relay_from(
        &mut rig,
        THERE,
        QuestionId { start: id.start + 1, ..id },
        Body::Answer(relay::Answer::Flushed),
    );
    assert_eq!(rig.answer(tag), None);
    relay_from(&mut rig, THERE, id, Body::Answer(relay::Answer::Flushed));
    assert_eq!(rig.answer(tag), DONE);
}

#[test]
fn a_holder_answers_only_the_successor_that_it_has_heard_of_and_only_until_it_is_asked_to_yield() {
    let mut rig = Rig::new();
    let answers = |rig: &mut Rig, gateway, attachment| {
        let id = QuestionId { attachment, ..question_id(1) };
        relay_from(rig, gateway, id, Body::Question(Question::Read { offset: 0, length: 512 }));
        rig.relayed.pop().is_some()
    };
    open_elsewhere(&mut rig, true);
    assert!(!answers(&mut rig, THERE, THEIRS));
    rig.obey();
    assert!(answers(&mut rig, THERE, THEIRS));
    assert!(!answers(&mut rig, GatewayId(3), THEIRS));
    assert!(!answers(&mut rig, THERE, AttachmentId { number: 199, ..THEIRS }));
    they(&mut rig, Move::Ask);
    assert!(!answers(&mut rig, THERE, THEIRS));
}

#[test]
fn a_destination_is_not_greeted_until_the_holder_has_heard_of_it() {
    let mut rig = offered();
    rig.host.set_program(GUEST, Program::IncomingQemu);
    assert_eq!(rig.lane.greet(CLIENT, rig.by_full_name(GUEST)), None);
    assert_eq!(rig.obey(), Some(Move::Open { migrates: true }));
    rig.pass(60_000);
    assert_eq!((rig.verdict(CLIENT), step(&rig)), (None, None));
    they(&mut rig, HEAR);
    assert_eq!((rig.verdict(CLIENT), step(&rig)), (ADMITTED, None));
}

/// A withdrawal may be on its way, and the holder's writes would then go unheard of.
#[test]
fn a_successor_admits_only_the_client_for_which_it_was_opened() {
    let mut rig = destination();
    rig.host.set_program(NEWCOMER, Program::IncomingQemu);
    rig.leave(CLIENT);
    assert_eq!(rig.lane.greet(SECOND, rig.by_full_name(NEWCOMER)), None);
    assert_eq!(rig.obey(), Some(Move::Withdraw));
    assert_eq!(rig.obey(), Some(Move::Open { migrates: true }));
    they(&mut rig, HEAR);
    assert_eq!(rig.verdict(SECOND), ADMITTED);
}

/// The destination has ended, and its `Open` lands when a tool is waiting.
#[test]
fn a_tool_is_not_taken_for_the_destination_that_came_before_it() {
    let mut rig = offered();
    assert_eq!(rig.lane.greet(CLIENT, Hello::local(VOLUME, GUEST)), None);
    rig.order(|it| it.after(HERE, it.serial, Move::Open { migrates: true }));
    they(&mut rig, HEAR);
    assert_eq!((rig.verdict(CLIENT), rig.obey()), (None, Some(Move::Withdraw)));
    assert_eq!(step(&rig), Some(Move::Open { migrates: false }));
}

#[test]
fn a_refusal_is_noticed_by_a_lane_that_missed_the_states_before_it() {
    let mut rig = offered();
    assert_eq!(rig.lane.greet(CLIENT, Hello::local(VOLUME, GUEST)), None);
    rig.order(|it| {
        let opened = it.after(HERE, it.serial, Move::Open { migrates: false })?;
        opened.after(THERE, opened.serial, Move::Keep)
    });
    assert_eq!((rig.verdict(CLIENT), step(&rig)), (refused(Refusal::InUse), None));
}

#[test]
fn a_successor_takes_the_volume_only_for_a_guest_that_is_still_there() {
    for is_rebooted in [false, true] {
        let mut rig = destination();
        rig.begin(write(0, 1));
        assert_eq!((rig.obey(), step(&rig)), (Some(Move::Ask), None));
        if is_rebooted {
            rig.host = Default::default();
            rig.kill();
        }
        they(&mut rig, Move::Yield);
        assert_eq!(step(&rig), Some(if is_rebooted { Move::Withdraw } else { Move::Take }));
    }
}

/// The successor's host may have died, and its client has not been admitted.
#[test]
fn a_new_client_of_the_holder_comes_before_another_hosts() {
    let mut rig = Rig::new();
    rig.leave(CLIENT);
    open_elsewhere(&mut rig, false);
    assert_eq!(rig.obey(), Some(Move::Yield));
    assert_eq!(rig.lane.greet(SECOND, Hello::local(VOLUME, NEWCOMER)), None);
    assert_eq!((rig.obey(), rig.verdict(SECOND)), (Some(Move::Keep), None));
    assert!(matches!((rig.obey(), rig.verdict(SECOND)), (Some(Move::Admit { .. }), ADMITTED)));
}

/// The clock is read before the sockets are, so after a pause this flush would seem to follow the write closely.
#[test]
fn a_relayed_flush_goes_by_no_report_that_may_have_lain_in_a_socket() {
    let mut rig = Rig::new();
    hear_migration(&mut rig);
    rig.begin(write(0, 1));
    rig.groups.iter_mut().for_each(|it| it.is_alone = true);
    let id = question_id(1);
    relay_from(&mut rig, THERE, id, Body::Question(Question::Flush));
    rig.save();
    assert!(rig.relayed.is_empty());
    rig.groups.iter_mut().for_each(|it| it.is_alone = false);
    rig.pass(5000);
    assert_eq!(rig.relayed.len(), 1);
}

/// An offer keeps the groups' routes, but nothing would renew their receipts.
#[test]
fn a_receipt_is_not_kept_while_the_volume_is_away() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.save();
    ask_for_volume(&mut rig);
    assert_eq!(rig.obey(), Some(Move::Yield));
    let offer = Attachment::new(AttachmentId { number: 101, ..THEIRS }, HERE);
    rig.order(|it| it.after(THERE, it.serial, Move::Take)?.offering(offer));
    rig.groups[0].frozen = true;
    assert_eq!(rig.greet(SECOND, Hello::local(VOLUME, NEWCOMER)), None);
    take_volume(&mut rig);
    let open = stream::Request::Open { saved: SavedReceipt::NONE, handed_over: true };
    assert_eq!(rig.groups[0].inbox[0].request, open);
}

#[test]
fn a_read_that_the_last_holder_left_unanswered_comes_before_a_later_write() {
    let mut rig = destination();
    let [earlier, later] = [read(0), write(0, 1)].map(|it| rig.begin(it));
    take_volume(&mut rig);
    rig.save();
    assert_eq!([earlier, later].map(|it| rig.answer(it)), [filled(0), DONE]);
}

/// Its guest runs at the destination, and does not write.
#[test]
fn a_volume_follows_its_guest_although_the_source_ended_while_its_gateway_was_down() {
    for has_rebooted in [false, true] {
        let mut rig = Rig::new();
        hear_migration(&mut rig);
        rig.host.end_guest(GUEST);
        if has_rebooted {
            (rig.host, rig.tenure.since) = (Default::default(), 2);
        }
        rig.kill();
        rig.settle();
        assert_eq!(step(&rig), Some(Move::Yield));
    }
}

#[test]
fn a_guest_that_arrives_without_its_disk_is_barred_from_then_on() {
    let mut rig = destination();
    rig.lane.bar(CLIENT);
    assert_eq!((rig.ask(read(0)), rig.ask(write(0, 1))), (BARRED, BARRED));
    rig.restart();
    assert_eq!((rig.ask(write(0, 1)), step(&rig)), (BARRED, Some(Move::Withdraw)));
}

/// As when etcd has been restored. The holder may have taken any number of writes since.
#[test]
fn a_destination_whose_attachment_is_an_offer_again_has_lost_its_disk() {
    let mut rig = destination();
    rig.order(|it| it.after(HERE, it.serial, Move::Withdraw));
    assert_eq!(rig.ask(read(0)), BARRED);
    rig.kill();
    rig.order(|it| it.after(HERE, it.serial, Move::Open { migrates: true }));
    they(&mut rig, HEAR);
    rig.connect();
    assert_eq!(rig.ask(write(0, 1)), BARRED);
}
