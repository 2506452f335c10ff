//! Block status and discards cost by what a volume holds, and miss none of it.

use holdfast_block::LayerId;
use holdfast_gateway::*;

use crate::layers::{OLD, export, give_parent, on_parent, snapshot};
use crate::rig::*;

const SIZE: u32 = 2 << 30;

fn grown(mut rig: Rig) -> Rig {
    rig.change_grant(|grant| grant.volume.size_bytes = SIZE.into());
    rig.settle();
    rig
}

fn status(offset: u64, length: u32) -> Request {
    Request::Status { offset, length }
}

/// The blocks that are no holes, and how many requests it took to find them.
fn map(rig: &mut Rig, request: fn(u64, u32) -> Request) -> (Vec<u64>, usize) {
    let (mut blocks, mut requests, mut at) = (Vec::new(), 0, 0);
    while at < SIZE {
        let Some(Ok(Answer::Status(spans))) = rig.ask(request(at.into(), SIZE - at)) else {
            panic!("no answer at {at}")
        };
        for Span { length, hole } in spans {
            if !hole {
                blocks.extend(u64::from(at) / BLOCK..u64::from(at + length) / BLOCK);
            }
            at += length;
        }
        requests += 1;
    }
    (blocks, requests)
}

/// Returns how many messages it took.
fn discard_all(rig: &mut Rig) -> u64 {
    let (before, tag) = (rig.messages, rig.begin(Request::zero(0, SIZE, false)));
    await_done(rig, tag);
    rig.messages - before
}

fn await_done(rig: &mut Rig, tag: u64) {
    let answer = (0..3000).find_map(|_| {
        rig.save();
        rig.pass(1);
        rig.answer(tag)
    });
    assert_eq!(answer, DONE);
    rig.save();
}

#[test]
fn a_thin_volume_is_mapped_and_discarded_in_a_few_messages() {
    let (mut rig, blocks) = (grown(Rig::new()), [32 * FAR, 701 * FAR + 255, 2047 * FAR]);
    for block in blocks {
        assert_eq!(rig.ask(write(block, 1)), DONE);
        rig.save();
        rig.change_grant(snapshot);
    }
    assert_eq!(map(&mut rig, status), (blocks.into(), 4));
    let messages = discard_all(&mut rig);
    assert!(messages < 60, "{messages}");
    assert_eq!(blocks.map(|block| rig.ask(read(block))), [0; 3].map(filled));
}

#[test]
fn a_thin_clone_misses_nothing_of_its_parents() {
    let mut rig = grown(on_parent(snapshot));
    give_parent(&mut rig, 1, 901 * FAR, 7);
    assert_eq!(map(&mut rig, status), (vec![0, 1, FAR, 901 * FAR], 2));
    // The first scout in that group will find this, and so hear nothing from the parent.
    assert_eq!(rig.ask(write(FAR, 1)), DONE);
    rig.save();
    let messages = discard_all(&mut rig);
    assert!(messages < 100, "{messages}");
    assert_eq!([0, FAR, 901 * FAR].map(|block| rig.ask(read(block))), [0; 3].map(filled));
}

/// Of the clone's even objects, 0 lies on one of the parent's groups and 902 on the other.
#[test]
fn a_thin_clone_misses_nothing_of_a_parent_that_is_striped_otherwise() {
    let mut rig = grown(on_parent(|grant| {
        snapshot(grant);
        grant.backing.sources[0].groups = [0, 0, 1].map(|at| grant.volume.groups[at]).into();
    }));
    rig.groups.iter_mut().for_each(|group| group.layered.clear());
    give_parent(&mut rig, 1, 902 * FAR, 7);
    assert_eq!(map(&mut rig, status).0, [902 * FAR]);
    discard_all(&mut rig);
    assert_eq!(rig.ask(read(902 * FAR)), filled(0));
}

#[test]
fn a_thin_export_finds_its_changes_in_a_few_requests() {
    let mut rig = grown(export());
    give_parent(&mut rig, 0, 500 * FAR, 7);
    give_parent(&mut rig, 1, 901 * FAR, 7);
    assert_eq!(map(&mut rig, changes), (vec![901 * FAR], 2));
}

/// As [`map`], by a client that asks about an eighth of the volume at a time. It counts messages.
fn map_in_parts(rig: &mut Rig, request: fn(u64, u32) -> Request) -> (Vec<u64>, u64) {
    let (mut blocks, before, mut at) = (Vec::new(), rig.messages, 0);
    while at < SIZE {
        let asked = (SIZE - at).min(SIZE / 8);
        let Some(Ok(Answer::Status(spans))) = rig.ask(request(at.into(), asked)) else {
            panic!("no answer at {at}")
        };
        assert!(spans.iter().map(|it| it.length).sum::<u32>() <= asked);
        for Span { length, hole } in spans {
            if !hole {
                blocks.extend(u64::from(at) / BLOCK..u64::from(at + length) / BLOCK);
            }
            at += length;
        }
    }
    (blocks, rig.messages - before)
}

fn changes(offset: u64, length: u32) -> Request {
    Request::Changes { offset, length, since: OLD }
}

#[test]
fn a_thin_export_asks_once_about_an_empty_stretch_however_many_requests_it_spans() {
    for request in [status, changes] {
        let mut rig = grown(export());
        let (_, before) = (rig.ask(request(0, MAX_DATA_BYTES)), rig.messages);
        rig.ask(request(0, MAX_DATA_BYTES));
        let for_one_request = rig.messages - before;
        assert_eq!(map_in_parts(&mut rig, request).1, for_one_request);
    }
}

#[test]
fn a_thin_exports_empty_stretch_ends_at_its_next_data_and_answers_no_other_question() {
    for object in [32, 255, 256, 257, 511, 512, 1023, 1024, 2047] {
        let mut rig = grown(export());
        let (old, new) = (object * FAR, 1500 * FAR + 255);
        give_parent(&mut rig, 0, old, 7);
        give_parent(&mut rig, 1, new, 7);
        for _ in 0..2 {
            assert_eq!(map_in_parts(&mut rig, changes).0, [new]);
            assert_eq!(map_in_parts(&mut rig, status).0, [0, 1, FAR, old.min(new), old.max(new)]);
        }
        let unknown = Request::Changes { offset: 1600 << 20, length: 4096, since: LayerId(9) };
        assert_eq!(rig.ask(unknown), Some(Err(Error::NoBaseline)));
    }
}

#[test]
fn a_thin_export_forgets_its_empty_stretches_with_their_baseline() {
    for is_under_way in [false, true] {
        let mut rig = grown(export());
        rig.groups[1].holds_back = is_under_way;
        let tag = rig.begin(changes(0, SIZE / 8));
        rig.change_grant(|grant| grant.backing.baselines.clear());
        rig.groups[1].holds_back = false;
        rig.pass(3000);
        assert!(matches!(rig.answer(tag), Some(Ok(_))));
        assert_eq!(rig.ask(changes(1 << 30, SIZE / 8)), Some(Err(Error::NoBaseline)));
    }
}

#[test]
fn a_thin_volume_that_can_be_written_is_asked_about_anew() {
    let mut rig = grown(Rig::new());
    assert!(map_in_parts(&mut rig, status).0.is_empty());
    assert_eq!(rig.ask(write(900 * FAR, 1)), DONE);
    rig.save();
    assert_eq!(map_in_parts(&mut rig, status).0, [900 * FAR]);
}

/// Each request looks up 32 objects before it looks ahead, and the next forgets what the groups told it.
#[test]
#[should_panic(expected = "messages for scattered changes")]
fn known_bug_scattered_changes_cost_more_to_find_than_close_ones() {
    let [close, scattered] = [1, 64].map(|objects_apart| {
        let mut rig = grown(export());
        let blocks = Vec::from_iter((0..32).map(|it| it * objects_apart * FAR));
        blocks.iter().for_each(|&block| give_parent(&mut rig, 1, block, 7));
        let before = rig.messages;
        assert_eq!(map(&mut rig, changes).0, blocks);
        rig.messages - before
    });
    assert!(scattered <= close * 2, "{scattered} messages for scattered changes, against {close}");
}

/// The group has lost an acknowledged write, and has no room to take it again.
#[test]
fn a_thin_volume_is_not_taken_for_empty_where_data_is_on_its_way() {
    let mut rig = grown(Rig::new());
    assert_eq!(rig.ask(write(900 * FAR, 1)), DONE);
    (rig.groups[0].full, rig.groups[0].has_no_reserve) = (true, true);
    rig.groups[0].cut_power();
    rig.pass(100);
    let tag = rig.begin(status(100 << 20, 1 << 30));
    rig.pass(100);
    let spans = vec![Span { length: MAX_DATA_BYTES, hole: true }];
    assert_eq!(rig.answer(tag), Some(Ok(Answer::Status(spans))));
}

#[test]
fn a_thin_discard_follows_a_write_that_is_yet_to_be_sent_again() {
    let mut rig = grown(Rig::new());
    assert_eq!(rig.ask(write(900 * FAR, 1)), DONE);
    (rig.groups[0].full, rig.groups[0].has_no_reserve) = (true, true);
    rig.groups[0].cut_power();
    rig.pass(100);
    let tag = rig.begin(Request::zero(880 << 20, 32 << 20, false));
    rig.pass(100);
    (rig.groups[0].full, rig.groups[0].has_no_reserve) = (false, false);
    await_done(&mut rig, tag);
    assert_eq!(rig.ask(read(900 * FAR)), filled(0));
}
