//! Which of a primary's replies a lane believes, and when it starts a stream afresh.

use holdfast_block::Epoch;
use holdfast_gateway::{Error, Request};
use holdfast_map::Claim;
use holdfast_wire::control::VolumeState;
use holdfast_wire::stream::{self, Closure, Reply, StreamId, ToLane, WINDOW_BLOCKS};

use crate::rig::*;

#[test]
fn an_answer_from_another_epoch_settles_nothing() {
    let mut rig = Rig::new();
    rig.groups[0].tight_lipped = true;
    let tags = [rig.begin(write(0, 1)), rig.submit_as(CLIENT, read(1))];
    rig.collect();
    let group = &mut rig.groups[0];
    while group.step() {}
    group.save();
    group.reply(Reply::NoSpace { epoch: group.epoch, number: 1 });
    for ToLane { reply, .. } in &mut group.outbox {
        match reply {
            Reply::Progress(report) => report.epoch.round += 1,
            Reply::Blocks { epoch, .. } | Reply::NoSpace { epoch, .. } => epoch.round += 1,
            other => panic!("{other:?}"),
        }
    }
    assert_eq!(tags.map(|tag| rig.answer(tag)), [None, None]);
}

#[test]
fn a_repeated_open_ends_the_stream_only_if_it_reached_a_later_epoch() {
    for (round, is_ended) in [(0, false), (1, false), (2, true)] {
        let mut rig = Rig::new();
        let before = rig.groups[0].stream;
        rig.groups[0].reply(Reply::Opened { epoch: Epoch { config: 1, round } });
        rig.pass(10);
        assert_eq!(rig.groups[0].stream != before, is_ended, "in round {round}");
    }
}

#[test]
fn a_fence_against_an_earlier_claim_is_no_news_but_a_deletion_is() {
    let mut rig = Rig::new();
    let present = rig.groups[0].stream.unwrap();
    let earlier = StreamId { claim: Claim::default(), ..present };
    let revoked = Some(Err(Error::Revoked));
    for (stream, closure, answer) in
        [(earlier, Closure::Fenced, DONE), (present, Closure::Deleted, revoked)]
    {
        rig.groups[0].outbox.push_back(ToLane { stream, reply: Reply::Closed(closure) });
        rig.settle();
        assert_eq!(rig.ask(Request::Flush), answer);
    }
}

#[test]
fn a_volume_whose_stream_is_closed_waits_or_says_that_it_was_turned_away() {
    for closure in [Closure::Reset, Closure::TooManyVolumes] {
        let mut rig = Rig::new();
        let is_turned_away = closure == Closure::TooManyVolumes;
        rig.groups[0].frozen = true;
        rig.groups[0].reply(Reply::Closed(closure));
        rig.settle();
        match rig.state() {
            VolumeState::Waiting => assert!(!is_turned_away),
            VolumeState::Failed(_) => assert!(is_turned_away),
            other => panic!("{other:?}"),
        }
        rig.groups[0].frozen = false;
        rig.settle();
        assert_eq!(rig.state(), VolumeState::Serving);
    }
}

#[test]
fn a_volume_whose_receipt_is_refused_says_so_until_its_stream_opens() {
    let mut rig = Rig::new();
    for (closure, state) in
        [(Closure::Behind, VolumeState::Doubted), (Closure::Reset, VolumeState::Waiting)]
    {
        rig.groups[0].frozen = true;
        rig.groups[0].reply(Reply::Closed(closure));
        rig.settle();
        assert_eq!(rig.state(), state);
        rig.groups[0].frozen = false;
        rig.pass(1000);
        assert_eq!(rig.state(), VolumeState::Serving);
    }
}

/// So that a primary which is only overloaded is not buried in resends.
#[test]
fn patience_with_a_write_that_never_becomes_durable_doubles_three_times() {
    let mut rig = Rig::new();
    rig.begin(write(0, 1));
    let mut waits = Vec::new();
    for _ in 0..5 {
        let (stream, since) = (rig.groups[0].stream, rig.now);
        while rig.groups[0].stream == stream && (rig.now - since).as_secs() < 60 {
            rig.pass(100);
        }
        waits.push((rig.now - since).as_secs());
    }
    assert_eq!(waits, [2, 4, 8, 16, 16]);
}

#[test]
fn an_open_that_goes_unanswered_is_repeated_about_twice_a_second() {
    let mut rig = Rig::new();
    rig.groups[0].frozen = true;
    rig.groups[0].reply(Reply::Closed(Closure::Reset));
    rig.pass(1400);
    let asked = rig.groups[0].inbox.iter();
    assert_eq!(asked.filter(|it| matches!(it.request, stream::Request::Open { .. })).count(), 3);
}

#[test]
fn a_lane_asks_for_the_followers_once_when_an_epoch_shows_its_route_to_be_old() {
    let mut rig = Rig::new();
    // The primary's route stays as it was, so the lane's remains old after the first question.
    for (config, questions) in [(1, 0), (2, 1), (2, 0)] {
        let before = rig.messages;
        let group = &mut rig.groups[0];
        group.reply(Reply::Closed(Closure::Reset));
        group.epoch = Epoch { config, round: 2 };
        rig.settle();
        assert_eq!(rig.messages - before, 1 + questions, "an open, and its questions");
    }
}

#[test]
fn refused_writes_give_their_room_in_the_window_back_and_the_stream_goes_on() {
    let mut rig = Rig::new();
    let stream = rig.groups[0].stream;
    rig.groups[0].full = true;
    for _ in 0..=WINDOW_BLOCKS {
        assert!(matches!(rig.ask(write(0, 1)), Some(Err(_))));
    }
    rig.groups[0].full = false;
    assert_eq!((rig.ask(write(0, 1)), rig.groups[0].stream), (DONE, stream));
}

#[test]
fn a_write_that_is_stuck_is_overdue_from_when_it_was_sent() {
    let mut rig = Rig::new();
    let forced = |block: u64| Request::zero(block * BLOCK, 4096, true);
    rig.pass(500);
    rig.begin(forced(0));
    rig.pass(30);
    assert_eq!(rig.ask(Request::Flush), DONE);
    rig.begin(forced(1));
    rig.pass(30);
    assert!(rig.ask(read(2)).is_some());
    assert_eq!(rig.ask(Request::Flush), None);
}

#[test]
fn a_permit_for_a_larger_volume_is_shown_on_the_streams_that_are_open() {
    let mut rig = Rig::new();
    let (before, stream) = (rig.messages, rig.groups[0].stream);
    rig.change_grant(|grant| grant.volume.size_bytes *= 2);
    assert_eq!((rig.messages - before, rig.groups[0].stream), (2, stream));
}

#[test]
fn the_managers_hear_at_once_that_a_stream_has_opened() {
    let mut rig = Rig::new();
    rig.pass(300);
    let before = rig.reports;
    rig.groups[0].cut_power();
    rig.pass(100);
    assert!(rig.reports > before);
}

/// The new primary may lack the write until it says that it holds it.
#[test]
fn a_read_waits_until_a_write_that_was_sent_again_is_held_again() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.groups[0].tight_lipped = true;
    rig.groups[0].cut_power();
    rig.settle();
    let tag = rig.begin(read(0));
    assert_eq!(rig.answer(tag), None);
    rig.groups[0].report();
    assert_eq!(rig.answer(tag), filled(1));
}
