//! Handovers and visits, one step at a time. The simulator runs whole migrations.

use holdfast_gateway::*;
use holdfast_map::*;
use holdfast_wire::relay::{self, Body, Question, QuestionId, Relay};
use holdfast_wire::{Message, Node, stream};

use crate::rig::*;

pub const HERE: GatewayId = GatewayId(1);
pub const THERE: GatewayId = GatewayId(2);

pub fn step(rig: &Rig) -> Option<Move> {
    rig.lane.report().volumes[0].step
}

/// Unless `change` says otherwise, the owner is known to have heard of it.
pub fn change_visits(rig: &mut Rig, change: impl FnOnce(&mut Grant)) {
    rig.change_grant(|grant| {
        grant.visits.serial += 1;
        grant.visits.heard = grant.visits.date();
        change(grant);
    });
}

pub fn ask_for_volume(rig: &mut Rig, reason: Reason) {
    change_visits(rig, |grant| {
        grant.visits.visitors = vec![Visitor {
            gateway: THERE,
            since: 0,
            offered_since: 0,
            is_invited: true,
            extensions: 0,
            is_present: false,
            refused: None,
        }];
        grant.visits.handover = Some(Handover { to: THERE, reason, asker: Some(Asker(9)) });
    });
}

pub fn hand_over(rig: &mut Rig, to: GatewayId) {
    change_visits(rig, |grant| {
        let (from, terms) = (if to == HERE { THERE } else { HERE }, &mut grant.visits.terms);
        grant.generation += 1;
        terms.previous = Some(std::mem::replace(&mut terms.current, grant.generation));
        grant.visiting = (to == THERE).then_some(LaneId { gateway: THERE, index: 0 });
        grant.visits.visitors = vec![Visitor {
            gateway: from,
            since: 0,
            offered_since: 0,
            is_invited: true,
            extensions: 0,
            is_present: false,
            refused: None,
        }];
        grant.visits.handover = None;
    });
}

pub fn relay_from(rig: &mut Rig, gateway: GatewayId, id: QuestionId, body: Body) {
    let relay = Relay { peer: LaneId { gateway, index: 0 }, id, body, permit: None };
    rig.lane.handle_message(rig.now, Endpoint::Shard(rig.groups[0].shard()), Message::Relay(relay));
    rig.settle();
}

/// A visitor whose only guest has not had the volume.
fn destination() -> Rig {
    let mut rig = Rig::new();
    ask_for_volume(&mut rig, Reason::Arrival);
    hand_over(&mut rig, THERE);
    rig.host.set_program(GUEST, Program::Other);
    rig.lane.disconnect(CLIENT);
    rig.connect();
    rig
}

#[test]
fn an_owner_yields_only_what_is_durable_even_after_a_restart() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    ask_for_volume(&mut rig, Reason::Arrival);
    assert_eq!(step(&rig), None);
    rig.restart();
    assert_eq!(step(&rig), None);
    rig.save();
    assert_eq!(step(&rig), Some(Move::Yield));
}

#[test]
fn a_write_at_the_owner_waits_and_calls_the_handover_off() {
    let mut rig = Rig::new();
    ask_for_volume(&mut rig, Reason::Arrival);
    let (before, tag) = (rig.messages, rig.begin(write(0, 1)));
    assert_eq!((rig.answer(tag), rig.messages, step(&rig)), (None, before, Some(Move::Keep)));
    change_visits(&mut rig, |grant| grant.visits.handover = None);
    assert_eq!(rig.answer(tag), DONE);
}

#[test]
fn a_guest_that_has_not_reconnected_still_counts() {
    let mut rig = Rig::new();
    rig.kill();
    ask_for_volume(&mut rig, Reason::Vacancy);
    assert_eq!(step(&rig), Some(Move::Keep));
    rig.host.end_guest(GUEST);
    rig.pass(1100);
    assert_eq!(step(&rig), Some(Move::Yield));

    let mut rig = destination();
    rig.kill();
    rig.pass(700_000);
    assert_eq!(step(&rig), Some(Move::Present));
}

#[test]
fn a_guest_that_ends_before_it_reconnects_stops_counting_at_once() {
    for reason in [Reason::Vacancy, Reason::Stranger] {
        let mut rig = Rig::new();
        rig.kill();
        ask_for_volume(&mut rig, reason);
        assert_eq!(step(&rig), Some(Move::Keep));
        rig.host.end_guest(GUEST);
        assert_eq!(step(&rig), Some(Move::Yield));
    }
}

#[test]
fn a_visit_lapses_ten_minutes_after_its_last_guest() {
    let mut rig = destination();
    rig.pass(700_000);
    rig.lane.disconnect(CLIENT);
    rig.pass(590_000);
    assert_eq!(step(&rig), None);
    rig.pass(20_000);
    assert_eq!(step(&rig), Some(Move::Leave));
}

#[test]
fn an_invitation_runs_out_after_a_day_of_writes_whatever_the_visitor_says() {
    let mut rig = Rig::new();
    let visitor = Visitor {
        gateway: THERE,
        since: 7,
        offered_since: 0,
        is_invited: true,
        extensions: 0,
        is_present: true,
        refused: None,
    };
    change_visits(&mut rig, |grant| grant.visits.visitors = vec![visitor]);
    let write_after = |rig: &mut Rig, hours: u64| {
        rig.now = rig.now + std::time::Duration::from_secs(hours * 3600);
        rig.pass(5000);
        if let Some(Move::Extend { extensions, .. }) = step(rig) {
            change_visits(rig, |grant| grant.visits.visitors[0].extensions = extensions);
        }
        assert_eq!(step(rig), None, "its guest may be the one that is running");
        let tag = rig.begin(write(0, 1));
        rig.save();
        assert_eq!(rig.answer(tag), DONE);
        step(rig).filter(|it| matches!(it, Move::Dismiss { .. }))
    };
    assert_eq!(write_after(&mut rig, 23), None);
    for is_present in [false, true] {
        change_visits(&mut rig, |grant| grant.visits.visitors[0].is_present = is_present);
    }
    assert_eq!(write_after(&mut rig, 2), Some(Move::Dismiss { gateway: THERE, since: 7 }));
    change_visits(&mut rig, |grant| grant.visits.visitors[0].since = 9);
    assert_eq!(write_after(&mut rig, 23), None);
}

fn is_read_for_visitor(rig: &mut Rig) -> bool {
    let id =
        QuestionId { volume: VOLUME, start: 1, number: rig.now.0, joined: None, last_writer: None };
    relay_from(rig, THERE, id, Body::Question(Question::Read { offset: 0, length: 512 }));
    rig.relayed.pop().is_some()
}

#[test]
fn a_visitor_and_a_guest_share_the_volumes_limit() {
    let mut rig = Rig::new();
    ask_for_volume(&mut rig, Reason::Arrival);
    change_visits(&mut rig, |grant| {
        grant.visits.handover = None;
        grant.volume.limits.iops = std::num::NonZeroU64::new(10);
    });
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
fn a_visitor_reads_no_write_after_its_day_however_often_the_owner_restarts() {
    for restarts_every in [1, 20, 1000] {
        let mut rig = Rig::new();
        ask_for_volume(&mut rig, Reason::Arrival);
        change_visits(&mut rig, |grant| {
            (grant.visits.handover, grant.visits.visitors[0].is_present) = (None, true);
        });
        let lasted = (1..400).find(|round| {
            rig.now = rig.now + std::time::Duration::from_secs(240);
            if round % restarts_every == 0 {
                rig.restart();
            }
            rig.pass(100);
            if let Some(Move::Extend { extensions, .. }) = step(&rig) {
                change_visits(&mut rig, |grant| grant.visits.visitors[0].extensions = extensions);
            }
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

#[test]
fn the_last_owner_has_the_volume_back_only_if_no_guest_has_had_it() {
    for (was_there, comes_later) in [(false, false), (true, false), (false, true)] {
        let mut rig = destination();
        if !was_there {
            rig.lane.disconnect(CLIENT);
        }
        hand_over(&mut rig, HERE);
        if comes_later {
            rig.connect();
        }
        rig.lane.disconnect(CLIENT);
        rig.save();
        ask_for_volume(&mut rig, Reason::Return);
        change_visits(&mut rig, |grant| grant.visits.visitors[0].is_invited = false);
        let expected = if was_there || comes_later { Move::Keep } else { Move::Yield };
        assert_eq!(step(&rig), Some(expected));
    }
}

/// A destination is waiting, and would keep the volume from it.
#[test]
fn a_source_that_has_only_lost_its_connection_keeps_the_volume() {
    for origin in [Origin::Local(GuestId(78)), Origin::Local(GuestId(0)), Origin::Remote] {
        let mut rig = Rig::new();
        rig.host.set_program(GuestId(0), Program::Unseen);
        rig.lane.disconnect(CLIENT);
        rig.host.end_guest(GUEST);
        rig.lane.connect(CLIENT, VOLUME, origin).unwrap();
        ask_for_volume(&mut rig, Reason::Arrival);
        change_visits(&mut rig, |grant| {
            (grant.visits.handover, grant.visits.visitors[0].is_present) = (None, true);
            grant.visits.visitors[0].extensions = 9;
        });
        rig.lane.disconnect(CLIENT);
        rig.pass(590_000);
        assert_eq!(step(&rig), None);
        rig.host.end_guest(GuestId(78));
        rig.pass(20_000);
        assert_eq!(step(&rig), Some(Move::Vacant));
    }
}

/// The owner would not answer its reads, and a guest must not wait for ever.
#[test]
fn a_new_guest_on_a_host_that_was_not_invited_back_asks_for_the_volume() {
    let mut rig = destination();
    change_visits(&mut rig, |grant| grant.visits.visitors[0].is_invited = false);
    assert_eq!(step(&rig), None);
    rig.begin(read(0));
    assert!(rig.relayed.is_empty() && matches!(step(&rig), Some(Move::Ask(_))));
}

#[test]
fn only_a_new_owner_that_knows_of_no_write_gives_the_volume_back() {
    for (restarts, writes) in [(false, false), (true, false), (false, true)] {
        let mut rig = destination();
        hand_over(&mut rig, HERE);
        rig.save();
        if writes {
            assert_eq!(rig.ask(write(0, 1)), DONE);
        }
        if restarts {
            rig.restart();
        }
        rig.save();
        ask_for_volume(&mut rig, Reason::Return);
        assert_eq!(step(&rig), Some(if restarts || writes { Move::Keep } else { Move::Yield }));
    }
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
    hand_over(&mut rig, HERE);
    assert!(is_handed_over(&rig));
    change_visits(&mut rig, |grant| {
        grant.generation += 1;
        grant.visits.terms =
            Terms { first: grant.generation, current: grant.generation, previous: None };
    });
    assert!(!is_handed_over(&rig));
}

#[test]
fn a_forced_attach_does_not_let_a_superseded_guest_back_in() {
    let mut rig = Rig::new();
    ask_for_volume(&mut rig, Reason::Arrival);
    hand_over(&mut rig, THERE);
    change_visits(&mut rig, |grant| {
        (grant.generation, grant.visiting) = (3, None);
        grant.visits.terms = Terms { first: 3, current: 3, previous: None };
    });
    assert_eq!(rig.ask(write(0, 1)), Some(Err(Error::Superseded)));
}

#[test]
fn a_visitors_flush_waits_for_the_owner() {
    let mut rig = destination();
    let tag = rig.begin(Request::Flush);
    rig.pass(3000);
    assert_eq!(rig.answer(tag), None);
    let id = rig.relayed[0].id;
    relay_from(
        &mut rig,
        THERE,
        QuestionId { start: id.start + 1, ..id },
        Body::Answer(relay::Answer::Flushed { newest_writer: 0 }),
    );
    assert_eq!(rig.answer(tag), None);
    relay_from(&mut rig, THERE, id, Body::Answer(relay::Answer::Flushed { newest_writer: 0 }));
    assert_eq!(rig.answer(tag), DONE);
}

#[test]
fn an_owner_answers_only_its_visitors_and_only_until_it_is_asked_to_yield() {
    let mut rig = Rig::new();
    let answers = |rig: &mut Rig, gateway| {
        let id =
            QuestionId { volume: VOLUME, start: 1, number: 1, joined: None, last_writer: None };
        relay_from(rig, gateway, id, Body::Question(Question::Read { offset: 0, length: 512 }));
        rig.relayed.pop().is_some()
    };
    ask_for_volume(&mut rig, Reason::Arrival);
    assert!(!answers(&mut rig, THERE));
    change_visits(&mut rig, |grant| grant.visits.handover = None);
    assert!(answers(&mut rig, THERE) && !answers(&mut rig, GatewayId(3)));
}

#[test]
fn a_guest_that_connects_during_a_handover_is_still_new_after_it() {
    let (mut rig, client) = (Rig::new(), ClientId(2));
    ask_for_volume(&mut rig, Reason::Arrival);
    rig.lane.connect(client, VOLUME, Origin::Local(GuestId(78))).unwrap();
    hand_over(&mut rig, THERE);
    rig.submit_as(client, write(0, 1));
    assert!(matches!(step(&rig), Some(Move::Ask(Handover { reason: Reason::Arrival, .. }))));
}

#[test]
fn a_visitor_takes_the_volume_only_for_a_guest_that_is_still_there() {
    for is_rebooted in [false, true] {
        let mut rig = destination();
        rig.begin(write(0, 1));
        let Some(Move::Ask(asked)) = step(&rig) else { panic!("it does not ask") };
        change_visits(&mut rig, |grant| grant.visits.handover = Some(asked));
        assert_eq!(step(&rig), None);
        if is_rebooted {
            rig.host = Default::default();
            rig.kill();
        }
        change_visits(&mut rig, |grant| grant.visits.is_yielded = true);
        assert_eq!(step(&rig), Some(if is_rebooted { Move::Withdraw } else { Move::Take }));
    }
}

#[test]
fn a_disk_that_is_plugged_into_a_migrated_guest_is_not_arriving() {
    let (mut rig, client, guest) = (destination(), ClientId(2), GuestId(78));
    rig.host.set_hot_plugged(guest);
    rig.lane.connect(client, VOLUME, Origin::Local(guest)).unwrap();
    rig.submit_as(client, write(0, 1));
    assert!(matches!(step(&rig), Some(Move::Ask(Handover { reason: Reason::Vacancy, .. }))));
}

/// The clock is read before the sockets are, so after a pause this flush would seem to follow the write closely.
#[test]
fn a_relayed_flush_goes_by_no_report_that_may_have_lain_in_a_socket() {
    let mut rig = Rig::new();
    ask_for_volume(&mut rig, Reason::Arrival);
    change_visits(&mut rig, |grant| grant.visits.handover = None);
    change_visits(&mut rig, |grant| grant.visits.visitors[0].is_present = false);
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.groups[0].is_alone = true;
    let id = QuestionId { volume: VOLUME, start: 1, number: 1, joined: None, last_writer: None };
    relay_from(&mut rig, THERE, id, Body::Question(Question::Flush));
    rig.save();
    assert!(rig.relayed.is_empty());
    rig.groups[0].is_alone = false;
    rig.pass(5000);
    assert_eq!(rig.relayed.len(), 1);
}

/// A visit keeps the groups' routes, but nothing would renew their receipts.
#[test]
fn a_receipt_is_not_kept_while_the_volume_is_away() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.save();
    ask_for_volume(&mut rig, Reason::Arrival);
    hand_over(&mut rig, THERE);
    rig.groups[0].frozen = true;
    hand_over(&mut rig, HERE);
    let open =
        stream::Request::Open { saved: SavedReceipt::NONE, handed_over: true, newest_writer: 0 };
    assert_eq!(rig.groups[0].inbox[0].request, open);
}

#[test]
fn a_read_that_the_last_owner_left_unanswered_comes_before_a_later_write() {
    let mut rig = destination();
    let [earlier, later] = [read(0), write(0, 1)].map(|it| rig.begin(it));
    hand_over(&mut rig, HERE);
    rig.save();
    assert_eq!([earlier, later].map(|it| rig.answer(it)), [filled(0), DONE]);
}

/// Its guest runs at the destination, and does not write. If no note is left, the source may have
/// been one that is about to reconnect, or to boot again.
#[test]
fn a_volume_follows_its_guest_although_the_source_ended_while_its_gateway_was_down() {
    for has_rebooted in [false, true] {
        let mut rig = Rig::new();
        ask_for_volume(&mut rig, Reason::Arrival);
        change_visits(&mut rig, |grant| {
            (grant.visits.handover, grant.visits.visitors[0].is_present) = (None, true);
            grant.visits.visitors[0].extensions = 9;
        });
        rig.host.end_guest(GUEST);
        if has_rebooted {
            (rig.host, rig.tenure.since) = (Default::default(), 2);
        }
        rig.kill();
        if has_rebooted {
            rig.pass(590_000);
            assert!(step(&rig) != Some(Move::Vacant));
        }
        rig.pass(20_000);
        assert_eq!(step(&rig), Some(Move::Vacant));
        change_visits(&mut rig, |grant| {
            grant.visits.handover =
                Some(Handover { to: THERE, reason: Reason::Vacancy, asker: None });
        });
        assert_eq!(step(&rig), Some(Move::Yield));
    }
}
