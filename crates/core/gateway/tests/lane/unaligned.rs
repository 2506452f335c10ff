//! Writes that begin or end inside a block, which the primary merges with what it holds.

use holdfast_block::Content;
use holdfast_gateway::{Answer, ClientId, Error, Origin, Request};
use holdfast_wire::stream::WINDOW_BLOCKS;

use crate::rig::*;

/// 8 KiB from the second sector on, so that it touches three blocks.
fn shifted(byte: u8) -> Request {
    Request::Write { offset: 512, data: vec![byte; 8192].into(), fua: false }
}

/// With ones, twos and threes saved in the first three blocks.
fn filled_rig() -> Rig {
    let mut rig = Rig::new();
    (0..3).for_each(|block| assert_eq!(rig.ask(write(block, block as u8 + 1)), DONE));
    rig.save();
    rig
}

fn expect_shifted(rig: &mut Rig, byte: u8) {
    let expected = [vec![1; 512], vec![byte; 8192], vec![3; 3584]].concat();
    let found = rig.ask(Request::Read { offset: 0, length: 3 * BLOCK as u32 });
    assert!(found == Some(Ok(Answer::Data(expected.into()))), "the blocks are not as written");
}

#[test]
fn a_short_unaligned_write_is_one_message() {
    let mut rig = filled_rig();
    let before = rig.messages;
    assert_eq!(rig.ask(shifted(9)), DONE);
    assert_eq!(rig.messages - before, 1);
    expect_shifted(&mut rig, 9);
}

/// Replayed as a patch, it could land on a later write and leave a block that is a mix of the two.
#[test]
fn it_is_retained_and_replayed_as_whole_blocks() {
    for gateway_restarts in [false, true] {
        let mut rig = filled_rig();
        assert_eq!(rig.ask(shifted(9)), DONE);
        let reads = rig.groups[0].reads;
        rig.groups[0].cut_power();
        if gateway_restarts {
            rig.restart();
        }
        rig.settle();
        assert_eq!(rig.groups[0].reads, reads);
        expect_shifted(&mut rig, 9);
    }
}

#[test]
fn a_report_that_overtakes_the_merged_blocks_is_not_believed() {
    let mut rig = filled_rig();
    let tag = rig.submit_as(CLIENT, shifted(9));
    rig.collect();
    rig.groups[0].step();
    rig.groups[0].outbox.pop_front();
    assert_eq!(rig.answer(tag), DONE);
    rig.groups[0].cut_power();
    rig.restart();
    expect_shifted(&mut rig, 9);
}

#[test]
fn after_a_power_cut_it_waits_for_the_write_that_it_builds_on() {
    let mut rig = Rig::new();
    (0..3).for_each(|block| assert_eq!(rig.ask(write(block, block as u8 + 1)), DONE));
    let tag = rig.submit_as(CLIENT, shifted(9));
    rig.collect();
    rig.groups[0].inbox.clear();
    rig.groups[0].cut_power();
    rig.groups[0].tight_lipped = true;
    assert_eq!((rig.answer(tag), rig.groups[0].reads), (None, 0));
    rig.groups[0].tight_lipped = false;
    rig.groups[0].report();
    assert_eq!(rig.answer(tag), DONE);
    expect_shifted(&mut rig, 9);
}

#[test]
fn a_lost_block_fails_it_only_if_some_of_that_block_is_to_be_kept() {
    let mut rig = filled_rig();
    rig.groups[0].durable.insert(1, Content::Lost);
    assert_eq!(rig.ask(shifted(9)), DONE);
    expect_shifted(&mut rig, 9);
    rig.save();
    rig.groups[0].durable.insert(0, Content::Lost);
    assert_eq!(rig.ask(shifted(8)), Some(Err(Error::Damaged)));
    assert_eq!((rig.ask(write(3, 4)), rig.ask(read(1))), (DONE, filled(9)));
}

/// The primary may have carried it out, so an error would leave behind a write that could vanish.
#[test]
fn damaged_answers_delay_it_and_never_fail_it() {
    let mut rig = filled_rig();
    rig.groups[0].garble = 12;
    let tag = rig.begin(shifted(9));
    rig.pass(5000);
    assert_eq!(rig.answer(tag), DONE);
    expect_shifted(&mut rig, 9);
}

/// Each answer makes room for one more small read, and never by itself for the three blocks.
#[test]
fn small_reads_that_fill_their_window_do_not_starve_it() {
    let mut rig = filled_rig();
    (0..WINDOW_BLOCKS).for_each(|_| _ = rig.submit_as(CLIENT, read(9)));
    let tag = rig.submit_as(CLIENT, shifted(9));
    for _ in 0..2 * WINDOW_BLOCKS {
        rig.submit_as(CLIENT, read(9));
        rig.collect();
        rig.groups[0].step();
        while rig.deliver(0) {}
    }
    assert_eq!(rig.answers.remove(&tag), DONE);
}

#[test]
fn small_writes_that_fill_their_window_do_not_starve_it() {
    let mut rig = filled_rig();
    let mut writes = (FAR..).filter(|block| (block / FAR).is_multiple_of(2)).map(|it| write(it, 4));
    writes.by_ref().take(WINDOW_BLOCKS as usize).for_each(|it| _ = rig.begin(it));
    let tag = rig.begin(shifted(9));
    assert!(rig.ask(read(20)) == filled(0), "a read waited for room that it does not need");
    for write in writes.take(10) {
        rig.begin(write);
        rig.groups[0].harden(1);
        rig.groups[0].report();
        rig.settle();
    }
    assert_eq!(rig.answer(tag), DONE);
}

/// Writes of so many bytes, one after another from the second sector on. Each is filled with its number.
fn begin_in_order(rig: &mut Rig, bytes: usize, count: u8) -> Vec<u64> {
    let write = |number: u8| {
        let (offset, data) = (512 + bytes as u64 * u64::from(number), vec![10 + number; bytes]);
        rig.submit_as(CLIENT, Request::Write { offset, data: data.into(), fua: false })
    };
    (0..count).map(write).collect()
}

#[test]
fn those_that_continue_each_other_go_together() {
    for (bytes, count, messages) in [(4096, 16, 2), (512, 16, 5), (512, 7, 2), (65536, 7, 3)] {
        let mut rig = filled_rig();
        let mut expected = [1, 2, 3].map(|byte| vec![byte; 4096]).concat();
        expected.resize(1 << 20, 0);
        (0..count).for_each(|it| expected[512 + bytes * usize::from(it)..][..bytes].fill(10 + it));
        let before = rig.messages;
        for tag in begin_in_order(&mut rig, bytes, count) {
            assert_eq!(rig.answer(tag), DONE);
        }
        assert_eq!(rig.messages - before, messages, "{bytes}");
        rig.groups[0].cut_power();
        rig.restart();
        let found = rig.ask(Request::Read { offset: 0, length: 1 << 20 });
        assert!(found == Some(Ok(Answer::Data(expected.into()))), "{bytes}");
    }
}

#[test]
fn none_joins_another_past_a_read_of_its_bytes() {
    let mut rig = filled_rig();
    rig.open(ClientId(2), VOLUME, Origin::Local(GUEST));
    let mut tags = begin_in_order(&mut rig, 4096, 2);
    tags.push(rig.submit_as(CLIENT, Request::Read { offset: 3 * BLOCK - 512, length: 512 }));
    let data = vec![12; 4096].into();
    tags.push(rig.submit_as(ClientId(2), Request::Write { offset: 512 + 8192, data, fua: false }));
    assert_eq!(rig.answer(tags[2]), Some(Ok(Answer::Data(vec![3; 512].into()))));
    assert_eq!(rig.answer(tags[3]), DONE);
}

#[test]
fn of_those_that_go_together_a_lost_block_fails_one_and_a_full_drive_all() {
    let mut rig = filled_rig();
    rig.groups[0].durable.insert(4, Content::Lost);
    let answers: Vec<_> =
        begin_in_order(&mut rig, 4096, 4).iter().map(|&it| rig.answer(it)).collect();
    assert_eq!(answers, [DONE, DONE, DONE, Some(Err(Error::Damaged))]);

    let mut rig = filled_rig();
    rig.groups[0].full = true;
    for tag in begin_in_order(&mut rig, 4096, 4) {
        assert_eq!(rig.answer(tag), Some(Err(Error::NoSpace)));
    }
    assert_eq!((rig.ask(read(1)), rig.lane.is_drained()), (filled(2), true));
}
