//! When writes and flushes are answered, and when they are not.

use std::time::Duration;

use holdfast_gateway::{ClientId, Limits, Origin, Request};
use holdfast_map::{CacheMode, Endpoint};
use holdfast_wire::Node;
use holdfast_wire::control::VolumeState;

use crate::rig::*;

pub const JUST_TOO_OLD: Duration = Duration::from_nanos(2_000_001);

#[test]
fn a_flush_waits_for_every_earlier_write_and_no_later_one() {
    let mut rig = Rig::new();
    assert_eq!((rig.ask(write(0, 1)), rig.ask(write(FAR, 2))), (DONE, DONE));
    let flush = rig.begin(Request::Flush);
    rig.groups[0].save();
    assert_eq!(rig.answer(flush), None);
    assert_eq!(rig.ask(write(0, 3)), DONE);
    rig.groups[1].save();
    assert_eq!(rig.answer(flush), DONE);
}

#[test]
fn no_flush_consumes_the_work_of_another() {
    let mut rig = Rig::new();
    rig.open(ClientId(2), VOLUME, Origin::Local(GUEST));
    assert_eq!(rig.ask(write(0, 1)), DONE);
    let flushes = [CLIENT, ClientId(2)].map(|client| rig.submit_as(client, Request::Flush));
    assert_eq!(flushes.map(|flush| rig.answer(flush)), [None, None]);
    rig.save();
    assert_eq!(flushes.map(|flush| rig.answer(flush)), [DONE, DONE]);
}

#[test]
fn a_clean_flush_checks_one_group_and_needs_no_manager() {
    let mut rig = Rig::new();
    rig.managers_up = false;
    let messages = rig.messages;
    for _ in 0..100 {
        rig.pass(333);
        assert_eq!(rig.ask(Request::Flush), DONE);
    }
    assert_eq!((rig.messages - messages, checks(&rig)), (100, [0, 100]));
}

pub fn checks(rig: &Rig) -> [u64; 2] {
    rig.groups.each_ref().map(|group| group.checks)
}

#[test]
fn a_flush_that_waits_for_its_own_writes_sends_nothing() {
    let mut rig = Rig::new();
    assert_eq!((rig.ask(write(0, 1)), rig.ask(write(FAR, 2))), (DONE, DONE));
    rig.pass(2);
    let messages = rig.messages;
    let flushes = [(); 3].map(|()| rig.begin(Request::Flush));
    rig.pass(10);
    rig.save();
    assert_eq!(flushes.map(|flush| rig.answer(flush)), [DONE; 3]);
    assert_eq!(rig.messages, messages);
}

#[test]
fn a_report_is_fresh_for_2_ms_from_when_its_write_was_sent_in_either_order() {
    for (age, expected) in [(Duration::from_millis(2), 0), (JUST_TOO_OLD, 1)] {
        for report_comes_first in [false, true] {
            let mut rig = Rig::new();
            assert_eq!(rig.ask(write(0, 1)), DONE);
            rig.now = rig.now + age;
            if report_comes_first {
                rig.save();
            }
            let flush = rig.begin(Request::Flush);
            rig.save();
            assert_eq!((rig.answer(flush), checks(&rig)), (DONE, [expected, 0]));
        }
    }
}

#[test]
fn a_flush_needs_fresh_word_from_each_group_that_took_writes_or_else_from_one() {
    // The blocks that are written and saved, and the groups whose followers then go.
    let cases =
        [(&[][..], 0..2), (&[0], 0..1), (&[FAR], 1..2), (&[0, FAR], 0..1), (&[0, FAR], 1..2)];
    for (blocks, gone) in cases {
        for fua in [false, true] {
            let mut rig = Rig::new();
            assert_eq!(rig.ask(Request::Flush), DONE);
            for block in blocks {
                rig.begin(Request::zero(block * BLOCK, 4096, fua));
            }
            rig.save();
            rig.groups[gone.clone()].iter_mut().for_each(|it| it.is_alone = true);
            rig.now = rig.now + JUST_TOO_OLD;
            let flush = rig.begin(Request::Flush);
            rig.pass(10_000);
            assert_eq!(rig.answer(flush), None);
            rig.groups.iter_mut().for_each(|it| it.is_alone = false);
            rig.pass(20_000);
            assert_eq!(rig.answer(flush), DONE);
        }
    }
}

#[test]
fn flushes_that_wait_together_share_a_check_that_was_sent_after_them_all() {
    for follows_a_write in [false, true] {
        let mut rig = Rig::new();
        if follows_a_write {
            assert_eq!(rig.ask(write(FAR, 1)), DONE);
            rig.save();
            rig.pass(3);
        }
        let first = [(); 50].map(|()| rig.submit_as(CLIENT, Request::Flush));
        rig.collect();
        rig.groups[1].step();
        rig.now = rig.now + JUST_TOO_OLD;
        let later = [(); 50].map(|()| {
            rig.collect();
            rig.submit_as(CLIENT, Request::Flush)
        });
        rig.groups[1].frozen = true;
        assert_eq!(first.map(|flush| rig.answer(flush)), [DONE; 50]);
        assert!(later.iter().all(|&flush| rig.answer(flush).is_none()));
        rig.groups[1].frozen = false;
        assert_eq!(later.map(|flush| rig.answer(flush)), [DONE; 50]);
        assert_eq!(checks(&rig), [0, 2]);
    }
}

#[test]
fn the_age_of_a_primarys_word_counts_against_the_same_2_ms() {
    let age = Duration::from_micros(1500);
    for (since, expected) in [(Duration::from_millis(2), 1), (JUST_TOO_OLD, 2)] {
        let mut rig = Rig::new();
        rig.groups[1].word_age = age;
        let first = rig.submit_as(CLIENT, Request::Flush);
        rig.collect();
        rig.now = rig.now + (since - age);
        let second = rig.submit_as(CLIENT, Request::Flush);
        assert_eq!(
            ([first, second].map(|it| rig.answer(it)), checks(&rig)),
            ([DONE; 2], [0, expected])
        );
    }
}

#[test]
fn a_flush_that_repeats_the_last_needs_word_from_after_its_answer() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.now = rig.now + Duration::from_micros(200);
    rig.save();
    assert_eq!((rig.ask(Request::Flush), checks(&rig)), (DONE, [0, 0]));
    rig.groups.iter_mut().for_each(|it| it.is_alone = true);
    rig.now = rig.now + Duration::from_micros(200);
    let flush = rig.begin(Request::Flush);
    rig.pass(1000);
    assert_eq!(rig.answer(flush), None);
}

#[test]
fn a_report_that_lay_in_a_socket_during_a_pause_is_not_fresh() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.groups[0].save();
    rig.groups[0].is_alone = true;
    rig.now = rig.now + Duration::from_millis(3);
    // The gateway wakes, and happens to read its guest's socket first.
    let flush = rig.submit_as(CLIENT, Request::Flush);
    assert!(rig.deliver(0));
    rig.pass(1000);
    assert_eq!(rig.answer(flush), None);
    rig.groups[0].is_alone = false;
    rig.pass(5000);
    assert_eq!(rig.answer(flush), DONE);
}

#[test]
fn a_check_that_is_lost_with_its_primary_goes_to_the_next() {
    let mut rig = Rig::new();
    (rig.groups[0].is_alone, rig.groups[1].frozen) = (true, true);
    let flush = rig.begin(Request::Flush);
    rig.groups[1].fail_over();
    rig.groups[1].frozen = false;
    rig.pass(50);
    assert_eq!(rig.answer(flush), DONE);
}

#[test]
fn fua_remote_and_write_through_writes_wait_until_durable() {
    let mut rig = Rig::new();
    rig.leave(CLIENT);
    rig.host.set_program(GUEST, holdfast_gateway::Program::Other);
    rig.connect();
    let fua = rig.begin(Request::Write { offset: 0, data: vec![1; 4096].into(), fua: true });
    assert_eq!(rig.ask(write(2, 3)), DONE);
    rig.change_grant(|grant| grant.volume.cache = CacheMode::WriteThrough);
    let through = rig.begin(write(3, 4));
    rig.change_grant(|grant| grant.volume.cache = CacheMode::WriteBack);
    rig.groups[0].report();
    assert_eq!([fua, through].map(|tag| rig.answer(tag)), [None, None]);
    rig.save();
    assert_eq!([fua, through].map(|tag| rig.answer(tag)), [DONE, DONE]);

    assert_eq!(rig.ask(write(2, 5)), DONE);
    rig.leave(CLIENT);
    rig.open(ClientId(2), VOLUME, Origin::Remote);
    let tags = [write(1, 2), read(2)].map(|request| rig.submit_as(ClientId(2), request));
    rig.settle();
    rig.groups[0].report();
    assert_eq!(tags.map(|tag| rig.answer(tag)), [None, None]);
    rig.save();
    assert_eq!(tags.map(|tag| rig.answer(tag)), [DONE, filled(5)]);
}

#[test]
fn a_write_that_cannot_be_retained_waits_until_durable() {
    let mut rig = Rig::new();
    rig.host.set_full(true);
    let tag = rig.begin(write(0, 1));
    assert_eq!(rig.answer(tag), None);
    rig.save();
    assert_eq!(rig.answer(tag), DONE);
    rig.host.set_full(false);
    rig.pass(1000);
    assert_eq!(rig.ask(write(0, 2)), DONE);
}

#[test]
fn a_flush_stalls_on_silence() {
    // What the followers' silence has used of promise 5's second, the primary's may not.
    for followers_unheard in [0, 200, 550] {
        let mut rig = Rig::new();
        rig.proof_age = Duration::from_millis(followers_unheard);
        for _ in 0..100 {
            rig.pass(10);
            assert_eq!(rig.ask(Request::Flush), DONE);
        }
        rig.groups[1].frozen = true;
        rig.pass(901 - followers_unheard);
        let flush = rig.begin(Request::Flush);
        rig.pass(10_000);
        assert_eq!(rig.answer(flush), None);
        rig.groups[1].frozen = false;
        rig.pass(600);
        assert_eq!(rig.answer(flush), DONE);
    }
}

type Trouble = fn(&mut Rig);

/// Of the first group, each with the milliseconds for which flushes go on without it.
const TROUBLES: [(Trouble, u64); 4] = [
    (|rig| rig.lane.handle_link_down(rig.now, Endpoint::Shard(rig.groups[0].shard())), 75),
    (|rig| rig.groups[0].cut_power(), 75),
    (|rig| _ = rig.begin(read(0)), 199),
    (|rig| _ = rig.begin(write(0, 1)), 49),
];

#[test]
fn a_flush_stalls_on_a_lost_link_an_ended_stream_or_an_unanswered_request_unless_that_is_brief() {
    for ((trouble, brief), earlier_flushes) in
        TROUBLES.into_iter().flat_map(|it| [(it, 0), (it, 1)])
    {
        let mut rig = Rig::new();
        (0..earlier_flushes).for_each(|_| assert_eq!(rig.ask(Request::Flush), DONE));
        rig.groups[0].frozen = true;
        trouble(&mut rig);
        rig.pass(brief);
        assert_eq!(rig.ask(write(FAR, 1)), DONE);
        rig.groups[1].save();
        assert_eq!((rig.ask(Request::Flush), rig.ask(Request::Flush)), (DONE, DONE));
        rig.pass(1);
        let flush = rig.begin(Request::Flush);
        rig.pass(500);
        assert_eq!(rig.answer(flush), None, "{brief}");
        rig.groups[0].frozen = false;
        rig.pass(600);
        assert_eq!(rig.answer(flush), DONE);
    }
}

#[test]
fn a_group_that_is_changing_holds_up_flushes_of_a_volume_that_writes_to_it() {
    for is_answered in [false, true] {
        let mut rig = Rig::new();
        rig.groups[0].frozen = !is_answered;
        rig.begin(write(0, 1));
        rig.groups[0].harden(1);
        rig.groups[0].frozen = true;
        rig.groups[0].cut_power();
        rig.pass(3);
        assert_eq!(rig.ask(Request::Flush), None);
    }
}

#[test]
fn a_change_adds_nothing_to_the_time_that_a_silent_group_is_believed() {
    let mut rig = Rig::new();
    rig.groups[0].frozen = true;
    rig.pass(890);
    rig.groups[0].cut_power();
    assert_eq!(rig.ask(Request::Flush), DONE);
    rig.pass(11);
    assert_eq!(rig.ask(Request::Flush), None);
}

#[test]
fn a_flush_does_not_wait_while_another_groups_lead_moves() {
    let mut rig = Rig::new();
    rig.groups[0].fail_over();
    rig.groups[0].frozen = true;
    rig.push_grants(rig.revision + 1, rig.grant.clone());
    rig.pass(75);
    assert_eq!((rig.ask(Request::Flush), rig.state()), (DONE, VolumeState::Waiting));
}

#[test]
fn answered_reads_do_not_excuse_a_write_that_is_stuck() {
    let mut rig = Rig::new();
    rig.begin(Request::zero(FAR * BLOCK, 4096, true));
    for _ in 0..6 {
        rig.pass(10);
        assert!(rig.ask(read(FAR + 1)).is_some());
    }
    let flush = rig.begin(Request::Flush);
    assert_eq!(rig.answer(flush), None);
    rig.groups[1].harden(1);
    rig.groups[1].report();
    rig.settle();
    assert_eq!(rig.answer(flush), DONE);
}

#[test]
fn a_busy_group_that_keeps_answering_holds_up_no_flush() {
    let mut rig = Rig::new();
    for block in FAR..FAR + 20 {
        rig.begin(Request::zero(block * BLOCK, 4096, true));
    }
    for _ in 0..19 {
        rig.groups[1].harden(1);
        rig.groups[1].report();
        rig.pass(40);
        assert_eq!(rig.ask(Request::Flush), DONE);
    }
}

#[test]
fn a_stalled_volume_stops_taking_requests_and_an_idle_one_gives_memory_back() {
    let limits = Limits { volume_bytes: 4 << 20, ..Limits::default() };
    let mut rig = Rig::with_limits(limits);
    let mut writes = 0;
    while rig.lane.has_room(CLIENT) {
        rig.begin(write(writes, 1));
        writes += 1;
    }
    assert_eq!(writes, 1024);
    rig.save();
    assert!(rig.lane.has_room(CLIENT) && rig.lane.is_drained());
    assert!(rig.host.used_bytes() >= 4 << 20);
    rig.pass(11_000);
    assert_eq!(rig.host.used_bytes(), 64 << 10);
}
