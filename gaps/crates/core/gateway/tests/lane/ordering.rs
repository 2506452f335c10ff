//! What reads see, and how requests of odd shapes and failed requests end.

use holdfast_block::Content;
use holdfast_gateway::{Answer, ClientId, Error, GuestId, Origin, Request, Span};

use crate::rig::*;

fn sector(offset: u64, byte: u8) -> Request {
    Request::Write { offset, data: vec![byte; 512].into(), fua: false }
}

fn sectors(bytes: [u8; 8]) -> Option<Result<Answer, Error>> {
    Some(Ok(Answer::Data(bytes.iter().flat_map(|&byte| [byte; 512]).collect::<Vec<_>>().into())))
}

#[test]
fn a_read_never_sees_a_write_that_could_still_vanish() {
    let mut rig = Rig::new();
    rig.open(ClientId(2), VOLUME, Origin::Local(GUEST));
    rig.groups[0].tight_lipped = true;
    rig.submit_as(ClientId(2), write(0, 1));
    rig.leave(ClientId(2));
    let behind = rig.begin(read(0));
    assert_eq!((rig.answer(behind), rig.ask(read(1))), (None, filled(0)));
    rig.groups[0].report();
    assert_eq!(rig.answer(behind), filled(1));
    assert!(rig.answers.is_empty(), "a dead connection is told nothing");
}

#[test]
fn a_write_waits_for_an_earlier_read_of_another_client() {
    let (mut rig, other) = (Rig::new(), holdfast_gateway::ClientId(77));
    rig.open(other, VOLUME, holdfast_gateway::Origin::Local(GUEST));
    assert_eq!(rig.ask(write(1, 2)), DONE);
    rig.groups[0].frozen = true;
    rig.begin(read(0));
    rig.submit_as(other, write(0, 1));
    rig.submit_as(other, write(2, 4));
    rig.collect();
    assert_eq!(rig.groups[0].inbox.len(), 2, "the read, and the write that may pass");
}

#[test]
fn a_write_waits_for_an_earlier_read_but_not_for_an_earlier_write_to_be_durable() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(1, 2)), DONE);
    rig.groups[0].frozen = true;
    for request in [read(0), write(0, 1), write(1, 3), write(2, 4)] {
        rig.begin(request);
    }
    assert_eq!(rig.groups[0].inbox.len(), 3);
}

#[test]
fn a_write_waits_until_the_answer_to_an_overlapping_one_has_left_the_gateway() {
    let mut rig = Rig::new();
    rig.undelivered = Some(Vec::new());
    assert_eq!(rig.ask(write(0, 1)), DONE);
    let behind = rig.begin(write(0, 2));
    assert_eq!((rig.answer(behind), rig.ask(write(1, 3))), (None, DONE));
    rig.undelivered.take().unwrap().into_iter().for_each(|it| rig.lane.confirm_delivery(it));
    assert_eq!(rig.answer(behind), DONE);

    // An answer that can no longer be delivered holds nobody up.
    rig.undelivered = Some(Vec::new());
    assert_eq!(rig.ask(write(0, 4)), DONE);
    rig.open(ClientId(2), VOLUME, Origin::Local(GUEST));
    let behind = rig.submit_as(ClientId(2), read(0));
    rig.leave(CLIENT);
    assert_eq!(rig.answer(behind), filled(4));
}

#[test]
fn a_write_that_is_retried_for_space_lands_over_no_later_one() {
    let mut rig = Rig::new();
    rig.groups[0].full = true;
    let requests = [across_groups(1), write(FAR, 2), write(FAR + 1, 3)];
    let tags = requests.map(|request| rig.submit_as(CLIENT, request));
    let refused = Some(Err(Error::NoSpace));
    assert_eq!(tags.map(|tag| rig.answer(tag)), [refused.clone(), refused, DONE]);
}

/// The last write overlaps only the second, which will be tried again too.
#[test]
fn a_refusal_for_space_reaches_along_a_chain_of_overlapping_writes() {
    let mut rig = Rig::new();
    rig.groups[0].full = true;
    let second = Request::Write { offset: FAR * BLOCK, data: vec![2; 8192].into(), fua: false };
    let tags = [across_groups(1), second, write(FAR + 1, 3)].map(|it| rig.submit_as(CLIENT, it));
    for tag in tags {
        assert_eq!(rig.answer(tag), Some(Err(Error::NoSpace)));
    }
}

#[test]
fn a_write_waits_for_an_unfinished_one_whose_client_has_gone() {
    let mut rig = Rig::new();
    rig.groups[0].frozen = true;
    rig.begin(across_groups(1));
    rig.open(ClientId(2), VOLUME, Origin::Local(GUEST));
    rig.leave(CLIENT);
    let behind = rig.submit_as(ClientId(2), write(FAR, 2));
    assert_eq!(rig.answer(behind), None);
    rig.groups[0].frozen = false;
    assert_eq!(rig.answer(behind), DONE);
}

#[test]
fn a_new_guest_is_shown_no_unsaved_write_of_a_dead_one() {
    for gateway_restarts in [false, true] {
        let mut rig = Rig::new();
        assert_eq!(rig.ask(write(0, 1)), DONE);
        if gateway_restarts {
            rig.restart();
        }
        rig.leave(CLIENT);
        rig.host.end_guest(GUEST);
        rig.open(ClientId(2), VOLUME, Origin::Local(GuestId(78)));
        let tag = rig.submit_as(ClientId(2), read(0));
        assert_eq!(rig.answer(tag), None);
        rig.save();
        assert_eq!(rig.answer(tag), filled(1));
    }
}

#[test]
fn small_writes_to_one_block_all_count_and_read_it_once() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 9)), DONE);
    let tags = [1, 3, 4].map(|n| rig.submit_as(CLIENT, sector(512 * u64::from(n), n)));
    assert_eq!(tags.map(|tag| rig.answer(tag)), [DONE, DONE, DONE]);
    assert_eq!(rig.groups[0].reads, 1);
    assert_eq!(rig.ask(read(0)), sectors([9, 1, 9, 3, 4, 9, 9, 9]));
    assert_eq!((rig.ask(write(0, 8)), rig.ask(sector(0, 5))), (DONE, DONE));
    assert_eq!(rig.ask(read(0)), sectors([5, 8, 8, 8, 8, 8, 8, 8]));
}

#[test]
fn the_longest_requests_keep_within_the_window() {
    let mut rig = Rig::new();
    let data: bytes::Bytes = (0..32_u32 << 20).map(|n| (n / 509) as u8).collect();
    let tag = rig.begin(Request::Write { offset: 1536, data: data.clone(), fua: false });
    (0..4).for_each(|_| rig.save());
    assert_eq!(rig.answer(tag), DONE);
    let answer = rig.ask(Request::Read { offset: 1536, length: 32 << 20 });
    assert!(answer == Some(Ok(Answer::Data(data.into()))));

    assert_eq!(rig.ask(Request::zero(4608, 100 << 20, false)), DONE);
    let spans = [(8192 - 512, false), ((32 << 20) - 8192 + 512, true)];
    let spans = spans.map(|(length, hole)| Span { length, hole }).into();
    let status = rig.ask(Request::Status { offset: 512, length: 64 << 20 });
    assert_eq!(status, Some(Ok(Answer::Status(spans))));
}

#[test]
fn bad_requests_are_refused() {
    let mut rig = Rig::new();
    for (offset, length, error) in [
        (0, 0, Error::Malformed),
        (1, 512, Error::Malformed),
        (0, (32 << 20) + 512, Error::Malformed),
        (128 << 20, 512, Error::OutOfRange),
        (u64::MAX - 511, 1024, Error::OutOfRange),
    ] {
        assert_eq!(rig.ask(Request::Read { offset, length }), Some(Err(error)));
    }
}

#[test]
fn the_first_error_sticks() {
    let mut rig = Rig::new();
    rig.groups[0].full = true;
    assert_eq!(rig.ask(across_groups(1)), Some(Err(Error::NoSpace)));
}

#[test]
fn a_refused_write_vanishes_and_displaces_nothing() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.groups[0].full = true;
    assert_eq!(rig.ask(write(0, 2)), Some(Err(Error::NoSpace)));
    assert_eq!(rig.ask(sector(0, 3)), Some(Err(Error::NoSpace)));
    rig.groups[0].cut_power();
    assert_eq!(rig.ask(read(0)), filled(1));
    rig.groups[0].full = false;
    assert_eq!(rig.ask(sector(512, 4)), DONE);
    rig.groups[0].cut_power();
    rig.restart();
    assert_eq!(rig.ask(read(0)), sectors([1, 4, 1, 1, 1, 1, 1, 1]));
}

#[test]
fn a_refusal_that_goes_missing_is_not_taken_for_success() {
    let refused = (Some(Err(Error::NoSpace)), filled(0));
    for (stays_full, outcome) in [(false, (DONE, filled(1))), (true, refused)] {
        let mut rig = Rig::new();
        rig.groups[0].full = true;
        let tag = rig.submit_as(CLIENT, write(0, 1));
        rig.collect();
        rig.groups[0].step();
        rig.groups[0].outbox.clear();
        rig.groups[0].full = stays_full;
        rig.groups[0].report();
        assert_eq!((rig.answer(tag), rig.ask(read(0))), outcome);
    }
}

#[test]
fn a_lost_block_is_an_error_until_it_is_overwritten() {
    let mut rig = Rig::new();
    rig.groups[0].durable.insert(0, Content::Lost);
    assert_eq!(rig.ask(read(0)), Some(Err(Error::Damaged)));
    assert_eq!(rig.ask(sector(0, 1)), Some(Err(Error::Damaged)));
    assert_eq!(rig.ask(read(1)), filled(0));
    assert_eq!((rig.ask(write(0, 2)), rig.ask(read(0))), (DONE, filled(2)));
}

#[test]
fn a_damaged_answer_is_never_returned() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 2)), DONE);
    rig.save();
    for (garble, expected) in [(3, filled(2)), (u32::MAX, Some(Err(Error::Damaged)))] {
        rig.groups[0].garble = garble;
        let tag = rig.begin(read(0));
        rig.pass(1000);
        assert_eq!(rig.answer(tag), expected);
    }
}

#[test]
fn a_request_that_is_not_in_whole_sectors_is_refused() {
    let mut rig = Rig::new();
    for (offset, length) in [(1, 512), (512, 1), (1, 1)] {
        assert_eq!(rig.ask(Request::Read { offset, length }), Some(Err(Error::Malformed)));
    }
}

#[test]
fn a_write_waits_until_its_client_has_the_answer_to_an_earlier_read() {
    let mut rig = Rig::new();
    rig.undelivered = Some(Vec::new());
    assert_eq!(rig.ask(read(0)), filled(0));
    let behind = rig.begin(write(0, 2));
    assert_eq!((rig.answer(behind), rig.ask(write(1, 3))), (None, DONE));
    rig.undelivered.take().unwrap().into_iter().for_each(|it| rig.lane.confirm_delivery(it));
    assert_eq!(rig.answer(behind), DONE);
}
