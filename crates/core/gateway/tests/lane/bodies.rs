//! A holder whose volume moves from the first group to the second.

use holdfast_block::{BLOCK_BYTES, GroupId, LayerId, VolumeId};
use holdfast_gateway::{Answer, Limits, Request};
use holdfast_map::{Bodies, Body, NewBody, VolumeSpec};
use holdfast_wire::control::VolumeState;
use holdfast_wire::stream::{Closure, Reply};

use crate::rig::{BLOCK, DONE, HERE, Rig, VOLUME, filled, read, write};

const NEW: VolumeId = VolumeId(VOLUME.0 + 1000);

fn leave_layer(spec: &mut VolumeSpec) -> Option<LayerId> {
    spec.below.insert(spec.layer);
    spec.layer.0 += 1;
    Some(spec.layer)
}

/// Block 0 holds ones.
fn begun() -> Rig {
    let mut rig = Rig::unstarted(HERE, Limits::default());
    rig.grant.as_mut().unwrap().volume.groups.truncate(1);
    rig.connect();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.save();
    rig.change_grant(|grant| {
        leave_layer(&mut grant.volume);
        let body = Body { id: NEW, groups: vec![GroupId(1)] };
        grant.volume.bodies.new = Some(Box::new(NewBody { body, from: None, until: None }));
    });
    rig.pass(1);
    rig
}

fn turn(rig: &mut Rig) {
    rig.change_grant(|grant| {
        let from = leave_layer(&mut grant.volume);
        grant.volume.bodies.new.as_mut().unwrap().from = from;
    });
}

fn turn_back(rig: &mut Rig) {
    rig.change_grant(|grant| {
        let until = leave_layer(&mut grant.volume);
        grant.volume.bodies.new.as_mut().unwrap().until = until;
    });
}

/// The second group is given all that the first has.
fn carry(rig: &mut Rig) {
    let key = crate::rig::key();
    for (&block, content) in &rig.groups[0].durable.clone() {
        let mut content = content.clone();
        if let holdfast_block::Content::Data { checksum, .. } = &mut content {
            let object = holdfast_block::ObjectKey { volume: VOLUME, index: 0, layer: LayerId(0) };
            *checksum = key.moved(*checksum, (object, block as u16), NEW);
        }
        rig.groups[1].layered.insert((NEW, LayerId(0), block), content);
    }
}

fn end(rig: &mut Rig) {
    rig.change_grant(|grant| {
        (grant.volume.groups, *grant.volume.bodies) =
            (vec![GroupId(1)], Bodies { main: Some(NEW), new: None });
    });
}

fn patch(sector: u64, byte: u8) -> Request {
    Request::Write { offset: sector * 512, data: vec![byte; 512].into(), fua: false }
}

#[test]
fn before_the_turn_nothing_waits_for_the_new_body() {
    let mut rig = begun();
    assert_eq!(*rig.lane.report().volumes[0].has_opened, Some(NEW));
    rig.groups[1].frozen = true;
    rig.restart();
    assert_eq!(*rig.lane.report().volumes[0].has_opened, None);
    assert_eq!((rig.ask(write(1, 2)), rig.ask(read(0))), (DONE, filled(1)));
    let flush = rig.begin(Request::Flush);
    rig.save();
    assert_eq!((rig.answer(flush), rig.state()), (DONE, VolumeState::Serving));
}

#[test]
fn a_flush_waits_for_both_bodies_and_each_write_is_resent_to_its_own() {
    let mut rig = begun();
    assert_eq!(rig.ask(write(1, 2)), DONE);
    turn(&mut rig);
    assert_eq!(rig.ask(write(2, 3)), DONE);
    rig.groups.iter_mut().for_each(|it| it.cut_power());
    rig.restart();
    let flush = rig.begin(Request::Flush);
    rig.groups[1].save();
    rig.pass(1);
    assert_eq!(rig.answer(flush), None);
    rig.save();
    assert_eq!(rig.answer(flush), DONE);
    assert_eq!(Vec::from_iter(rig.groups[1].layered.keys().copied()), [(NEW, LayerId(2), 2)]);
    assert_eq!([0, 1, 2].map(|it| rig.ask(read(it))), [1, 2, 3].map(filled));
}

#[test]
fn a_read_of_the_old_body_follows_a_resend_there() {
    let mut rig = begun();
    assert_eq!(rig.ask(write(0, 2)), DONE);
    turn(&mut rig);
    rig.groups[0].cut_power();
    let tag = rig.begin(read(0));
    rig.pass(500);
    rig.save();
    assert_eq!(rig.answer(tag), filled(2));
}

#[test]
fn a_new_holder_writes_nothing_until_it_has_fenced_both_bodies() {
    let mut rig = begun();
    turn(&mut rig);
    rig.groups[0].frozen = true;
    rig.restart();
    let tag = rig.begin(write(0, 2));
    rig.pass(50);
    assert!(rig.answer(tag).is_none() && rig.groups[1].volatile.is_empty());
    rig.groups[0].frozen = false;
    rig.pass(50);
    assert_eq!(rig.answer(tag), DONE);
}

#[test]
fn patches_and_trims_see_through_both_turns() {
    let mut rig = begun();
    assert_eq!(rig.ask(write(1, 9)), DONE);
    rig.groups[0].frozen = true;
    let mut tags = vec![rig.begin(patch(1, 2))];
    turn(&mut rig);
    tags.push(rig.begin(patch(2, 3)));
    tags.push(rig.begin(Request::trim(BLOCK, BLOCK as u32, false)));
    turn_back(&mut rig);
    tags.push(rig.begin(patch(3, 4)));
    rig.groups[0].frozen = false;
    (0..6).for_each(|_| rig.save());
    assert!(tags.into_iter().all(|it| rig.answer(it) == DONE));
    let sectors = [1, 2, 3, 4, 1, 1, 1, 1].map(|it| vec![it; BLOCK_BYTES / 8]).concat();
    assert_eq!(rig.ask(read(0)), Some(Ok(Answer::Data(sectors.into()))));
    assert_eq!(rig.ask(read(1)), filled(0));
}

#[test]
fn a_read_that_finds_the_old_body_erased_waits_for_the_next_grant() {
    let mut rig = begun();
    turn(&mut rig);
    carry(&mut rig);
    rig.groups[0].frozen = true;
    let tag = rig.begin(read(0));
    rig.groups[0].reply(Reply::Closed(Closure::Deleted));
    rig.groups[0].frozen = false;
    rig.groups[0].is_starting = true;
    rig.pass(50);
    assert_eq!(rig.answer(tag), None);
    end(&mut rig);
    assert_eq!((rig.answer(tag), rig.ask(write(0, 2))), (filled(1), DONE));
    let flush = rig.begin(Request::Flush);
    rig.save();
    assert_eq!((rig.answer(flush), rig.ask(read(0))), (DONE, filled(2)));
}

/// The second patch waits for the first, so it has not been sent when the third asks for the block.
#[test]
fn a_patch_after_the_turn_includes_one_that_still_waited_for_the_old_body() {
    let mut rig = begun();
    rig.groups[0].frozen = true;
    let mut tags = vec![rig.begin(patch(1, 2)), rig.begin(patch(2, 3))];
    turn(&mut rig);
    tags.push(rig.begin(patch(3, 4)));
    rig.groups[0].frozen = false;
    (0..6).for_each(|_| rig.save());
    assert!(tags.into_iter().all(|it| rig.answer(it) == DONE));
    let sectors = [1, 2, 3, 4, 1, 1, 1, 1].map(|it| vec![it; BLOCK_BYTES / 8]).concat();
    assert_eq!(rig.ask(read(0)), Some(Ok(Answer::Data(sectors.into()))));
}
