//! Flushes with nothing to save take turns, and no commit waits for them.

use holdfast_block::VolumeId;
use holdfast_gateway::{ClientId, GuestId, Origin, Request};
use holdfast_map::{Attachment, AttachmentId, Attachments};
use holdfast_wire::stream::{self, ToPrimary};
use holdfast_wire::{Message, Node};

use crate::rig::*;

/// Forty other volumes flush, and their checks are lost. Returns how many those were. None waits for
/// another's, as if they were all on different shards.
fn crowd(rig: &mut Rig) -> usize {
    rig.groups.iter_mut().for_each(|it| it.stints = Default::default());
    crowd_on_the_same_shards(rig)
}

fn crowd_on_the_same_shards(rig: &mut Rig) -> usize {
    for number in 100..140 {
        let mut grant = rig.grant.clone().unwrap();
        grant.volume.id = VolumeId(number);
        grant.attachment = AttachmentId { volume: VolumeId(number), number };
        let attachment = Attachment::new(grant.attachment, HERE);
        grant.attachments = Attachments::default().attaching(attachment).unwrap();
        rig.neighbours.push(grant);
        rig.revision += 1;
        rig.push_grants(rig.revision, rig.grant.clone());
        rig.open(ClientId(number), VolumeId(number), Origin::Local(GuestId(number)));
    }
    assert_eq!(rig.ask(Request::Flush), DONE);
    rig.pass(3);
    for number in 100..140 {
        rig.lane.submit(rig.now, ClientId(number), number << 32, Request::Flush);
    }
    rig.lane.advance(rig.now);
    let is_check = |message| {
        matches!(
            message,
            Message::ToPrimary(ToPrimary { request: stream::Request::Check { .. }, .. })
        )
    };
    std::iter::from_fn(|| rig.lane.poll_message()).map(|it| usize::from(is_check(it.message))).sum()
}

#[test]
fn those_on_the_same_shards_share_one_check() {
    assert_eq!(crowd_on_the_same_shards(&mut Rig::new()), 1);
}

#[test]
fn few_check_at_once_and_those_that_get_no_answer_lose_their_turns() {
    let mut rig = Rig::new();
    assert_eq!(crowd(&mut rig), 16);
    let flush = rig.begin(Request::Flush);
    rig.pass(49);
    assert_eq!(rig.answer(flush), None);
    rig.pass(1);
    assert_eq!(rig.answer(flush), DONE);
}

#[test]
fn a_write_ends_the_wait_of_an_earlier_flush() {
    let mut rig = Rig::new();
    crowd(&mut rig);
    let flush = rig.begin(Request::Flush);
    assert_eq!(rig.answer(flush), None);
    assert_eq!(rig.ask(write(FAR, 1)), DONE);
    assert_eq!(rig.answer(flush), DONE);
}

#[test]
fn a_commit_needs_no_turn_even_if_another_flush_has_taken_its_write() {
    let mut rig = Rig::new();
    crowd(&mut rig);
    assert_eq!((rig.ask(write(0, 1)), rig.ask(write(1, 2))), (DONE, DONE));
    let flushes = [(); 2].map(|()| {
        rig.pass(3);
        rig.begin(Request::Flush)
    });
    rig.save();
    assert_eq!(flushes.map(|it| rig.answer(it)), [DONE, DONE]);
}

#[test]
fn trouble_in_line_or_in_a_turn_neither_answers_a_flush_nor_strands_it() {
    let troubles: [fn(&mut Rig); 3] = [
        |_| {},
        |rig| rig.groups.iter_mut().for_each(|it| it.fail_over()),
        |rig| rig.groups.iter_mut().for_each(|it| it.cut_power()),
    ];
    for (trouble, after) in troubles.into_iter().flat_map(|it| [10, 60, 200].map(|ms| (it, ms))) {
        let mut rig = Rig::new();
        crowd(&mut rig);
        rig.groups.iter_mut().for_each(|it| it.is_alone = true);
        let first = rig.begin(Request::Flush);
        rig.pass(after);
        trouble(&mut rig);
        let flushes = [first, rig.begin(Request::Flush)];
        rig.pass(500);
        assert_eq!(flushes.map(|it| rig.answer(it)), [None, None], "{after}");
        rig.groups.iter_mut().for_each(|it| it.is_alone = false);
        rig.pass(5000);
        assert_eq!(flushes.map(|it| rig.answer(it)), [DONE, DONE], "{after}");
    }
}
