//! The memory that holds a volume's unflushed writes: how it grows, and when it is given back.

use holdfast_block::BLOCK_BYTES;
use holdfast_gateway::{Answer, Limits, MAX_DATA_BYTES, Request};

use crate::rig::*;

/// The region grows by chunks, each of which holds fifteen blocks.
const CHUNK: usize = 64 << 10;

#[test]
fn the_region_doubles_when_it_is_full_and_can_be_filled_to_its_limit() {
    let mut rig = Rig::with_limits(Limits { retained_bytes: 9 * CHUNK, ..Limits::default() });
    let mut growth = Vec::new();
    for block in 0..9 * 15 {
        let before = rig.host.used_bytes();
        assert_eq!(rig.ask(write(block, 1)), DONE);
        growth.extend(
            (rig.host.used_bytes() > before).then(|| (block, rig.host.used_bytes() / CHUNK)),
        );
    }
    assert_eq!(growth, [(0, 1), (15, 2), (30, 4), (60, 8), (120, 9)]);
    assert_eq!(rig.ask(write(200, 1)), None);
}

#[test]
fn one_write_may_take_all_the_room_that_is_left() {
    let mut rig = Rig::with_limits(Limits { retained_bytes: 2 * CHUNK, ..Limits::default() });
    assert_eq!(rig.ask(write(0, 1)), DONE);
    let data = vec![2; 29 * BLOCK_BYTES].into();
    assert_eq!(rig.ask(Request::Write { offset: BLOCK, data, fua: false }), DONE);
}

#[test]
fn each_block_of_a_long_write_outlives_the_gateway() {
    let mut rig = Rig::new();
    let data = [[1; BLOCK_BYTES], [2; BLOCK_BYTES], [3; BLOCK_BYTES]].concat();
    assert_eq!(rig.ask(Request::Write { offset: 0, data: data.clone().into(), fua: false }), DONE);
    rig.groups[0].cut_power();
    rig.restart();
    let found = rig.ask(Request::Read { offset: 0, length: data.len() as u32 });
    assert!(found == Some(Ok(Answer::Data(data.into()))));
}

#[test]
fn memory_is_given_back_only_by_a_volume_that_is_idle_and_has_nothing_unflushed() {
    let mut rig = Rig::new();
    (0..40).for_each(|block| assert_eq!(rig.ask(write(block, 1)), DONE));
    rig.pass(11_000);
    assert_eq!(rig.host.used_bytes(), 4 * CHUNK);
    rig.begin(read(0));
    rig.save();
    rig.pass(9000);
    assert_eq!(rig.host.used_bytes(), 4 * CHUNK);
    rig.pass(2000);
    assert_eq!(rig.host.used_bytes(), CHUNK);
}

#[test]
fn flushes_that_wait_count_towards_a_volumes_memory() {
    let mut rig = Rig::with_limits(Limits {
        volume_bytes: 2 * BLOCK_BYTES,
        guaranteed_bytes: 1,
        ..Limits::default()
    });
    assert_eq!(rig.ask(write(0, 1)), DONE);
    let accepted =
        (0..100).take_while(|_| rig.lane.has_room(CLIENT) && rig.begin(Request::Flush) > 0);
    assert_eq!(accepted.count(), 16);
}

#[test]
fn requests_that_wait_behind_a_write_are_charged_what_they_will_cost() {
    let long_read = Request::Read { offset: 0, length: MAX_DATA_BYTES };
    let long_trim = Request::zero(0, 128 << 20, false);
    for (request, most) in [(long_read, 1), (long_trim, 8)] {
        let mut rig = Rig::new();
        rig.groups[0].frozen = true;
        rig.begin(write(0, 1));
        let accepted =
            (0..100).take_while(|_| rig.lane.has_room(CLIENT) && rig.begin(request.clone()) > 0);
        assert_eq!(accepted.count(), most);
    }
}

#[test]
fn a_gateway_that_stops_removes_a_region_only_if_it_holds_nothing() {
    for is_saved in [false, true] {
        let mut rig = Rig::new();
        assert_eq!(rig.ask(write(0, 1)), DONE);
        if is_saved {
            rig.save();
        }
        rig.kill().close();
        assert_eq!(rig.host.used_bytes() == 0, is_saved);
    }
}

#[test]
fn a_region_that_the_host_had_no_memory_for_is_not_written_to() {
    let mut rig = Rig::new();
    rig.host.set_full(true);
    let tag = rig.begin(write(0, 1));
    rig.change_grant(|grant| grant.volume.size_bytes *= 2);
    rig.save();
    assert_eq!((rig.answer(tag), rig.host.used_bytes()), (DONE, 0));
}
