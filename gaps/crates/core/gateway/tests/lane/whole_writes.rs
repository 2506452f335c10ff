//! A snapshot has all of a write or none, whatever befalls the write on its way.

use holdfast_block::{BLOCK_BYTES, Content, LayerId};
use holdfast_gateway::{Answer, ClientId, Error, GuestId, Host, Origin, Request, Rest};
use holdfast_map::{Attachments, Move};
use holdfast_wire::control::VolumeState;
use holdfast_wire::relay::{self, Body, Question};

use crate::layers::{report, snapshot};
use crate::moving::{ask_for_volume, hear_migration, question_id, relay_from, step};
use crate::rig::*;

/// The first byte of each of these blocks in the first snapshot, which must be ready.
fn in_snapshot<const N: usize>(rig: &Rig, blocks: [u64; N]) -> [u8; N] {
    assert_ne!(report(rig).vacated_below, LayerId(0));
    blocks.map(|block| match rig.groups[(block / FAR) as usize % 2].durable.get(&block) {
        Some(Content::Data { bytes, .. }) => bytes[0],
        _ => 0,
    })
}

fn bytes(offset: u64, length: usize, byte: u8) -> Request {
    Request::Write { offset, data: vec![byte; length].into(), fua: false }
}

/// The second group never hears of its half from the first process, and the guest does not resend.
#[test]
fn a_write_that_a_kill_leaves_half_done_is_finished_in_its_own_layer() {
    let trim = Request::zero((FAR - 1) * BLOCK, 2 * BLOCK as u32, false);
    let unaligned = bytes(FAR * BLOCK - BLOCK, BLOCK_BYTES + 512, 2);
    for (request, byte) in [(across_groups(2), 2), (unaligned, 2), (trim, 0)] {
        for is_snapshot_first in [false, true] {
            let mut rig = Rig::new();
            assert_eq!(rig.ask(across_groups(1)), DONE);
            rig.save();
            rig.groups[1].frozen = true;
            rig.begin(request.clone());
            if is_snapshot_first {
                rig.change_grant(snapshot);
            }
            for _ in 0..2 {
                rig.groups[1].inbox.clear();
                rig.restart();
            }
            rig.groups[1].frozen = false;
            if !is_snapshot_first {
                rig.change_grant(snapshot);
            }
            rig.pass(3000);
            // A patch goes to the second layer once it is saved in the first.
            (0..2).for_each(|_| rig.save());
            assert_eq!(in_snapshot(&rig, [FAR - 1, FAR]), [byte; 2]);
        }
    }
}

/// The storage loses power with the gateway, but for what the first group has saved if `is_lucky`.
#[test]
fn no_kill_tears_a_write_or_lets_it_land_over_a_later_one() {
    for (first, is_lucky) in [(FAR - 1, true), (FAR - 1, false), (0, false)] {
        for stores in 0.. {
            let mut rig = Rig::new();
            rig.host.kill_after(stores);
            let told = (1..=2)
                .take_while(|&byte| rig.ask(bytes(first * BLOCK, 2 * BLOCK_BYTES, byte)) == DONE);
            let told = told.count() as u8;
            let is_overwritten = told == 2 && rig.ask(write(first, 3)) == DONE;
            let was_killed = rig.host.is_killed();
            if is_lucky {
                rig.groups[0].harden(usize::MAX);
            }
            rig.groups.iter_mut().for_each(|group| group.cut_power());
            rig.restart();
            rig.change_grant(snapshot);
            rig.save();
            let found = in_snapshot(&rig, [first, first + 1]);
            let is_whole = found == [3, 2] || (found[0] == found[1] && !is_overwritten);
            assert!(is_whole && found[1] >= told, "{found:?} after {stores} stores");
            if !was_killed {
                break;
            }
        }
    }
}

#[test]
fn nothing_overtakes_a_write_that_the_next_process_is_finishing() {
    let mut rig = Rig::new();
    rig.groups[1].frozen = true;
    rig.begin(across_groups(1));
    rig.restart();
    let later = rig.begin(write(FAR - 1, 2));
    assert_eq!(rig.answer(later), None);
    rig.groups[1].frozen = false;
    rig.pass(3000);
    rig.save();
    assert_eq!(rig.answer(later), DONE);
    rig.restart();
    rig.save();
    assert_eq!([FAR - 1, FAR].map(|block| rig.ask(read(block))), [2, 1].map(filled));
}

#[test]
fn a_gateway_that_stops_keeps_a_write_that_is_half_done() {
    let mut rig = Rig::new();
    rig.groups[1].frozen = true;
    let data = vec![1; 2 * BLOCK_BYTES].into();
    rig.begin(Request::Write { offset: (FAR - 1) * BLOCK, data, fua: true });
    rig.kill().close();
    assert_ne!(rig.host.used_bytes(), 0);
}

/// The second group refuses its half, and a snapshot is taken before or after it says so.
fn half_refused(request: Request, is_snapshot_first: bool) -> (Rig, Rest) {
    let mut rig = Rig::new();
    (rig.rests, rig.groups[1].full, rig.groups[1].frozen) =
        (Some([].into()), true, is_snapshot_first);
    let tag = rig.begin(request);
    rig.change_grant(snapshot);
    rig.groups[1].frozen = false;
    assert_eq!(rig.answer(tag), Some(Err(Error::NoSpace)));
    rig.save();
    rig.pass(3000);
    rig.groups[1].full = false;
    let rest = rig.rests.take().unwrap().remove(&tag).unwrap();
    (rig, rest)
}

#[test]
fn a_snapshot_waits_for_the_rest_of_a_write_that_waits_for_space() {
    for is_snapshot_first in [false, true] {
        let (mut rig, Rest { refused, pin }) = half_refused(across_groups(1), is_snapshot_first);
        assert_eq!(refused, Vec::from_iter(Some(FAR * BLOCK..(FAR + 1) * BLOCK)));
        assert_eq!(report(&rig).vacated_below, LayerId(0));
        assert_eq!(rig.ask_rest(write(FAR, 1), &pin), DONE);
        drop(pin);
        rig.save();
        assert_eq!(in_snapshot(&rig, [FAR - 1, FAR]), [1, 1]);
    }
}

#[test]
fn a_snapshot_does_not_wait_for_a_write_that_has_been_given_up() {
    let mut rig = Rig::new();
    rig.groups[1].full = true;
    assert_eq!(rig.ask(across_groups(1)), Some(Err(Error::NoSpace)));
    rig.change_grant(snapshot);
    rig.save();
    assert_eq!(report(&rig).vacated_below, LayerId(1));
}

#[test]
fn the_rest_of_a_write_is_not_hidden_by_a_neighbour_in_a_later_layer() {
    let (mut rig, Rest { pin, .. }) = half_refused(bytes(FAR * BLOCK - 512, 1024, 1), false);
    assert_eq!(rig.ask(bytes(FAR * BLOCK + 512, 512, 2)), DONE);
    assert_eq!(rig.ask_rest(bytes(FAR * BLOCK, 512, 1), &pin), DONE);
    let found = rig.ask(Request::Read { offset: FAR * BLOCK, length: 1024 });
    assert_eq!(found, Some(Ok(Answer::Data([[1; 512], [2; 512]].concat().into()))));
    drop(pin);
    rig.save();
    let Content::Data { bytes, .. } = &rig.groups[1].durable[&FAR] else { panic!("it is missing") };
    assert_eq!((bytes[0], bytes[512]), (1, 0));
}

#[test]
fn a_handover_waits_for_a_write_that_the_next_process_must_finish() {
    let mut rig = Rig::new();
    rig.groups[1].frozen = true;
    rig.begin(Request::Write { offset: (FAR - 1) * BLOCK, data: vec![1; 8192].into(), fua: true });
    ask_for_volume(&mut rig);
    rig.kill();
    rig.pass(100);
    assert_eq!(report(&rig).step, None);
}

#[test]
fn a_layer_is_not_vacated_while_a_staged_write_names_it() {
    let mut rig = Rig::new();
    rig.groups[1].frozen = true;
    rig.begin(bytes(FAR * BLOCK - BLOCK, BLOCK_BYTES + 512, 2));
    rig.change_grant(snapshot);
    rig.groups[1].inbox.clear();
    rig.groups[1].frozen = false;
    rig.restart();
    rig.groups[0].save();
    rig.groups[1].harden(1);
    rig.groups[1].report();
    rig.settle();
    // Its piece in the new layer is unsaved, so the next process would do all of it again.
    assert_eq!(report(&rig).vacated_below, LayerId(0));
    rig.save();
    assert_eq!(in_snapshot(&rig, [FAR - 1, FAR]), [2, 2]);
}

#[test]
fn the_rest_of_a_write_is_not_hidden_by_another_clients_patch() {
    let (mut rig, Rest { pin, .. }) = half_refused(across_groups(1), false);
    let patch = rig.begin(bytes(FAR * BLOCK, 512, 2));
    rig.save();
    assert_eq!(rig.answer(patch), DONE);
    assert_eq!(rig.ask_rest(write(FAR, 1), &pin), DONE);
    let Some(Ok(Answer::Data(found))) = rig.ask(read(FAR)) else { panic!("it cannot be read") };
    let found = found.joined();
    assert_eq!(found[4095], 1, "only the acknowledged write ever touched this sector");
    assert_eq!(found[0], 2, "the write took effect twice");
}

#[test]
fn the_memory_that_a_large_write_took_is_given_back_though_the_volume_stays_busy() {
    let mut rig = Rig::new();
    let tag = rig.begin(bytes(0, 16 << 20, 1));
    assert!(rig.host.used_bytes() > 16 << 20);
    while rig.answer(tag).is_none() {
        rig.save();
    }
    for _ in 0..3 {
        assert_eq!(rig.ask(write(0, 2)), DONE);
        rig.save();
        rig.pass(1000);
    }
    assert_eq!(rig.host.used_bytes(), 64 << 10);
}

/// Its pin dies with the process, or when QEMU stops the ring.
fn orphaned(is_killed: bool) -> Rig {
    let (mut rig, rest) = half_refused(across_groups(1), false);
    (rig.rests, rig.groups[1].full) = (Some([].into()), true);
    drop(rest);
    if is_killed {
        rig.restart();
    }
    for _ in 0..3 {
        rig.pass(1000);
        rig.save();
    }
    assert_eq!(report(&rig).vacated_below, LayerId(0));
    rig
}

#[test]
fn a_write_that_waits_for_space_outlives_its_pin() {
    for (is_killed, is_resent) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut rig = orphaned(is_killed);
        assert_eq!(rig.ask(read(FAR + 1)), filled(0));
        if is_resent {
            assert_eq!(rig.ask(across_groups(1)), Some(Err(Error::NoSpace)));
        }
        rig.groups[1].full = false;
        match is_resent {
            true => assert_eq!(rig.ask(across_groups(1)), DONE),
            false => rig.pass(1000),
        }
        rig.rests = None;
        rig.save();
        assert_eq!(in_snapshot(&rig, [FAR - 1, FAR]), [1, 1], "the snapshot has half a write");
        assert!(rig.lane.is_drained());
    }
}

/// The second group stays full until the request has been answered. The snapshot has all of the write.
#[test]
fn a_write_that_is_half_done_changes_nothing_that_has_since_been_read_or_written() {
    let trim = Request::zero(FAR * BLOCK, BLOCK as u32, true);
    let requests = [(read(FAR), 1), (trim, 0), (across_groups(1), 1), (across_groups(2), 1)];
    for (request, byte) in requests {
        let mut rig = orphaned(true);
        // The writes fail, and this client says so to its guest.
        rig.rests = None;
        let tag = rig.begin(request);
        (0..2).for_each(|_| rig.save());
        assert!(rig.answer(tag).is_some());
        assert_eq!(rig.ask(read(FAR)), filled(byte));
        rig.groups[1].full = false;
        rig.restart();
        rig.pass(3000);
        rig.save();
        assert_eq!(rig.ask(read(FAR)), filled(byte));
        assert_eq!(in_snapshot(&rig, [FAR - 1, FAR]), [1, 1], "the snapshot has half a write");
    }
}

/// Only the second group's half is being tried, but the next process would do both again.
#[test]
fn nothing_starts_over_either_half_of_a_write_that_is_being_tried() {
    let data = vec![9; BLOCK_BYTES].into();
    let saved = Request::Write { offset: (FAR - 1) * BLOCK, data, fua: true };
    for (request, byte) in [(saved, 9), (bytes(0, 1 << 20, 9), 9), (read(FAR - 1), 1)] {
        let mut rig = orphaned(false);
        rig.groups[1].frozen = true;
        rig.pass(1000);
        let tag = rig.begin(request);
        rig.save();
        assert_eq!(rig.answer(tag), None);
        (rig.groups[1].frozen, rig.groups[1].full) = (false, false);
        rig.pass(100);
        (0..3).for_each(|_| rig.save());
        assert!(matches!(rig.answer(tag), Some(Ok(_))));
        rig.restart();
        rig.pass(1000);
        rig.save();
        assert_eq!([FAR - 1, FAR].map(|block| rig.ask(read(block))), [byte, 1].map(filled));
    }
}

/// The guest tries the refused write again, which would land on top of any that had gone ahead.
#[test]
fn a_write_behind_a_refused_one_is_refused_even_if_it_overlaps_another_that_is_being_tried() {
    let mut rig = Rig::new();
    assert_eq!([0, FAR].map(|block| rig.ask(write(block, 7))), [DONE, DONE]);
    rig.groups.iter_mut().for_each(|group| group.frozen = true);
    let both = bytes(FAR * BLOCK, 2 * BLOCK_BYTES, 3);
    let [_, refused, follower] =
        [across_groups(1), write(FAR + 1, 2), both].map(|it| rig.begin(it));
    (rig.groups[1].frozen, rig.groups[1].full) = (false, true);
    rig.pass(100);
    rig.save();
    assert_eq!(rig.answer(refused), Some(Err(Error::NoSpace)));
    assert_eq!(rig.answer(follower), Some(Err(Error::NoSpace)));
}

#[test]
fn nobody_else_makes_a_paused_guests_write_be_given_up() {
    for guest_ends in [false, true] {
        let (mut rig, tool) = (orphaned(true), ClientId(2));
        rig.open(tool, VOLUME, Origin::Local(GuestId(78)));
        let tag = rig.submit_as(tool, read(FAR));
        rig.pass(1000);
        assert_eq!(rig.answer(tag), None);
        match guest_ends {
            true => rig.host.end_guest(GUEST),
            false => rig.groups[1].full = false,
        }
        rig.pass(1000);
        rig.save();
        assert_eq!(rig.answer(tag), filled(1));
    }
}

#[test]
fn writes_that_wait_for_space_leave_memory_for_a_trim() {
    let mut rig = Rig::new();
    (rig.rests, rig.groups[1].full) = (Some([].into()), true);
    rig.change_grant(|grant| grant.volume.size_bytes = 1 << 30);
    for place in 0..128 {
        let tag = rig.begin(bytes(place << 21, 2 << 20, 1));
        rig.save();
        rig.save();
        assert_eq!(rig.answer(tag), Some(Err(Error::NoSpace)));
    }
    let trim = rig.begin(Request::zero(1 << 29, 4 << 20, false));
    rig.save();
    assert_eq!(rig.answer(trim), DONE);
    assert!(rig.host.used_bytes() < 48 << 20);
}

#[test]
fn a_host_without_shared_memory_starts_no_write_of_several_pieces() {
    let mut rig = Rig::new();
    rig.host.set_full(true);
    rig.groups[1].frozen = true;
    rig.begin(across_groups(1));
    rig.groups[1].inbox.clear();
    rig.groups[1].frozen = false;
    rig.restart();
    rig.change_grant(snapshot);
    rig.save();
    let [first, second] = in_snapshot(&rig, [FAR - 1, FAR]);
    assert_eq!(first, second, "the snapshot has half a write");

    let (large, small) = (rig.begin(across_groups(1)), rig.begin(write(0, 2)));
    rig.save();
    assert_eq!([large, small].map(|tag| rig.answer(tag)), [None, DONE]);
    rig.host.set_full(false);
    rig.pass(1000);
    assert_eq!(rig.answer(large), DONE);
}

/// The writer has ended, and its successor reads the refused half while the drive is still full.
#[test]
fn a_successors_read_leaves_no_half_of_a_write_in_a_snapshot() {
    let (mut rig, successor) = (orphaned(false), ClientId(2));
    rig.leave(CLIENT);
    rig.host.end_guest(GUEST);
    rig.open(successor, VOLUME, Origin::Local(GuestId(78)));
    rig.submit_as(successor, read(FAR));
    rig.pass(1000);
    rig.groups[1].full = false;
    rig.pass(3000);
    rig.save();
    let [first, second] = in_snapshot(&rig, [FAR - 1, FAR]);
    assert_eq!(first, second, "the snapshot has half a write");
}

#[test]
fn a_large_write_that_waits_for_shared_memory_is_reported() {
    let mut rig = Rig::new();
    rig.host.set_full(true);
    let before = report(&rig);
    assert_eq!(before.state, VolumeState::Serving);
    let tag = rig.begin(across_groups(1));
    for _ in 0..60 {
        rig.pass(1000);
        rig.save();
    }
    let is_silent = rig.answer(tag).is_none() && report(&rig) == before;
    assert!(!is_silent, "the write waits, and the managers hear nothing of it");
    assert_eq!(rig.state(), VolumeState::ShortOfMemory);
    rig.host.set_full(false);
    rig.pass(1000);
    assert_eq!((rig.answer(tag), rig.state()), (DONE, VolumeState::Serving));
}

/// QEMU has stopped the source's ring, and the destination has asked for the volume.
#[test]
fn a_handover_does_not_wait_for_space_while_a_write_is_half_done() {
    let mut rig = orphaned(false);
    ask_for_volume(&mut rig);
    let [while_full, with_space] = [true, false].map(|is_full| {
        rig.groups[1].full = is_full;
        for _ in 0..10 {
            rig.pass(1000);
            rig.save();
        }
        step(&rig)
    });
    assert_eq!(with_space, Some(Move::Yield));
    assert_eq!(while_full, Some(Move::Yield), "the handover waits for space");
}

/// The last trim is a new request, but has the same bytes as the first, like a resend.
#[test]
fn a_repeat_of_a_write_that_is_being_tried_overtakes_no_refused_one() {
    let mut rig = Rig::new();
    assert_eq!([0, FAR].map(|block| rig.ask(write(block, 7))), [DONE, DONE]);
    rig.groups.iter_mut().for_each(|group| group.frozen = true);
    let trim = Request::zero((FAR - 1) * BLOCK, 2 * BLOCK as u32, true);
    let both = bytes(FAR * BLOCK, 2 * BLOCK_BYTES, 3);
    let [_, _, earlier, later] =
        [trim.clone(), write(FAR + 1, 2), both, trim].map(|it| rig.begin(it));
    (rig.groups[1].frozen, rig.groups[1].full) = (false, true);
    rig.pass(100);
    rig.save();
    (rig.groups[0].frozen, rig.groups[1].full) = (false, false);
    rig.pass(100);
    (0..4).for_each(|_| rig.save());
    let answers = [earlier, later].map(|tag| rig.answer(tag));
    assert_ne!(answers, [Some(Err(Error::NoSpace)), DONE], "a write overtook a refused one");
}

/// The guest is paused, not gone, and the tool's second write is refused without having started.
#[test]
fn a_refused_neighbour_does_not_make_a_paused_guests_write_be_given_up() {
    let (mut rig, tool) = (orphaned(true), ClientId(2));
    rig.open(tool, VOLUME, Origin::Local(GUEST));
    rig.rests = None;
    rig.pass(100);
    let both = bytes(FAR * BLOCK, 2 * BLOCK_BYTES, 3);
    for tag in [write(FAR + 1, 2), both].map(|it| rig.submit_as(tool, it)) {
        assert_eq!(rig.answer(tag), Some(Err(Error::NoSpace)));
    }
    (rig.rests, rig.groups[1].full) = (Some([].into()), false);
    assert_eq!(rig.ask(across_groups(1)), DONE);
    rig.pass(3000);
    (0..2).for_each(|_| rig.save());
    assert_eq!(in_snapshot(&rig, [FAR - 1, FAR]), [1, 1], "the snapshot has half a write");
}

/// The first trim is the resend. The last is a new request, although an orphan with its bytes is being tried.
#[test]
fn a_second_repeat_of_an_orphan_overtakes_no_refused_write() {
    let mut rig = Rig::new();
    assert_eq!([0, FAR].map(|block| rig.ask(write(block, 7))), [DONE, DONE]);
    rig.save();
    rig.groups[0].frozen = true;
    let trim = Request::zero((FAR - 1) * BLOCK, 2 * BLOCK as u32, true);
    rig.begin(trim.clone());
    rig.groups[0].inbox.clear();
    rig.restart();
    rig.save();
    rig.groups[1].frozen = true;
    let both = bytes(FAR * BLOCK, 2 * BLOCK_BYTES, 3);
    let [_, _, earlier, later] =
        [trim.clone(), write(FAR + 1, 2), both, trim].map(|it| rig.begin(it));
    (rig.groups[1].frozen, rig.groups[1].full) = (false, true);
    rig.pass(100);
    rig.groups[1].save();
    rig.settle();
    (rig.groups[0].frozen, rig.groups[1].full) = (false, false);
    rig.pass(3000);
    (0..6).for_each(|_| rig.save());
    let answers = [earlier, later].map(|tag| rig.answer(tag));
    assert_ne!(answers, [Some(Err(Error::NoSpace)), DONE], "a write overtook a refused one");
}

/// The tool's last write has the same bytes as the paused guest's, but is not its resend.
#[test]
fn a_refused_lookalike_does_not_make_a_paused_guests_write_be_given_up() {
    let (mut rig, tool) = (orphaned(true), ClientId(2));
    rig.open(tool, VOLUME, Origin::Local(GUEST));
    rig.rests = None;
    rig.pass(100);
    let both = bytes(FAR * BLOCK, 2 * BLOCK_BYTES, 3);
    for tag in [write(FAR + 1, 2), both, across_groups(1)].map(|it| rig.submit_as(tool, it)) {
        assert_eq!(rig.answer(tag), Some(Err(Error::NoSpace)));
    }
    (rig.rests, rig.groups[1].full) = (Some([].into()), false);
    assert_eq!(rig.ask(across_groups(1)), DONE);
    rig.pass(3000);
    (0..2).for_each(|_| rig.save());
    assert_eq!(in_snapshot(&rig, [FAR - 1, FAR]), [1, 1], "the snapshot has half a write");
}

/// Likewise, but it is started, and refused by the drive.
#[test]
fn a_lookalike_that_finds_no_space_does_not_make_a_paused_guests_write_be_given_up() {
    let (mut rig, tool) = (orphaned(true), ClientId(2));
    rig.open(tool, VOLUME, Origin::Local(GUEST));
    rig.rests = None;
    rig.pass(100);
    rig.submit_as(tool, across_groups(1));
    rig.settle();
    rig.save();
    (rig.rests, rig.groups[1].full) = (Some([].into()), false);
    let tag = rig.begin(across_groups(1));
    rig.pass(3000);
    (0..4).for_each(|_| rig.save());
    assert_eq!(rig.answer(tag), DONE);
    assert_eq!(in_snapshot(&rig, [FAR - 1, FAR]), [1, 1], "the snapshot has half a write");
}

/// The guest still holds its pin, and dies with it once the tool has trimmed the block.
#[test]
fn another_clients_write_leaves_no_half_of_one_that_ends_inside_a_block() {
    let ((mut rig, rest), tool) =
        (half_refused(bytes(FAR * BLOCK - 512, 1024, 1), false), ClientId(2));
    rig.groups[1].full = true;
    rig.open(tool, VOLUME, Origin::Local(GuestId(78)));
    let trim = Request::zero((FAR - 1) * BLOCK, BLOCK as u32, true);
    let tag = rig.submit_as(tool, trim);
    (0..4).for_each(|_| rig.save());
    assert_eq!(rig.answer(tag), DONE);
    drop(rest);
    rig.pass(1000);
    assert!(rig.groups[1].durable.contains_key(&FAR), "the snapshot has half a write");
    assert_eq!(in_snapshot(&rig, [FAR]), [1]);
    assert_eq!(rig.ask(read(FAR - 1)), filled(0));
}

#[test]
fn without_a_reserve_only_the_requests_for_a_half_done_writes_bytes_wait() {
    let mut rig = orphaned(true);
    rig.groups[1].has_no_reserve = true;
    let tag = rig.begin(read(FAR));
    for place in 1..4 {
        let trim = Request::zero((FAR + place) * BLOCK, 4096, false);
        assert_eq!((rig.ask(trim), rig.answer(tag)), (DONE, None));
        rig.save();
        rig.pass(1000);
    }
    rig.groups[1].has_no_reserve = false;
    rig.pass(2000);
    rig.save();
    assert_eq!(rig.answer(tag), filled(1));
    assert_eq!(in_snapshot(&rig, [FAR - 1, FAR]), [1, 1]);
}

#[test]
#[should_panic(expected = "the read waits for room")]
fn known_bug_a_half_done_write_of_a_paused_guest_stops_reads_beyond_the_reserve() {
    let mut rig = orphaned(true);
    rig.groups[1].has_no_reserve = true;
    assert!(read_at_last(&mut rig).is_some(), "the read waits for room");
}

fn read_at_last(rig: &mut Rig) -> Option<Result<Answer, Error>> {
    let tag = rig.begin(read(FAR));
    rig.groups[1].frozen = false;
    for _ in 0..5 {
        rig.pass(1000);
        rig.save();
    }
    rig.answer(tag)
}

#[test]
fn a_kill_does_not_make_a_write_that_may_fail_wait_for_room() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(across_groups(1)), DONE);
    rig.save();
    rig.groups[1].frozen = true;
    rig.begin(across_groups(2));
    rig.groups[1].inbox.clear();
    rig.restart();
    (rig.groups[1].full, rig.groups[1].has_no_reserve) = (true, true);
    assert!(read_at_last(&mut rig) == filled(1), "the read waits for room");
    rig.groups[1].full = false;
    rig.restart();
    assert!(read_at_last(&mut rig) == filled(1), "a block has changed without a write");
}

#[test]
fn a_detach_does_not_discard_a_write_that_is_half_done() {
    let mut rig = orphaned(false);
    rig.leave(CLIENT);
    rig.order(Attachments::detaching);
    assert_eq!(step(&rig), None, "the snapshot would keep half a write");
    rig.pass(1000);
    rig.save();
    assert_eq!((step(&rig), in_snapshot(&rig, [FAR - 1, FAR])), (Some(Move::Yield), [1, 1]));
}

#[test]
fn a_visitors_read_waits_for_a_write_that_is_half_done() {
    let mut rig = orphaned(false);
    hear_migration(&mut rig);
    let id = question_id(1);
    let question = Body::Question(Question::Read { offset: FAR * BLOCK, length: 512 });
    relay_from(&mut rig, THERE, id, question.clone());
    assert!(rig.relayed.is_empty(), "it has seen bytes that will change");
    rig.pass(1000);
    rig.save();
    relay_from(&mut rig, THERE, id, question);
    let body = rig.relayed.pop().unwrap().body;
    assert!(matches!(body, Body::Answer(relay::Answer::Data { bytes, .. }) if bytes[0] == 1));
    assert_eq!(in_snapshot(&rig, [FAR - 1, FAR]), [1, 1]);
}

#[test]
fn a_staged_write_that_is_damaged_under_a_running_gateway_is_not_sent() {
    let mut rig = orphaned(false);
    let mut region = rig.host.open(VOLUME).unwrap();
    region.write(BLOCK_BYTES, &vec![9; region.length() - BLOCK_BYTES]);
    rig.groups[1].full = false;
    rig.pass(1000);
    rig.save();
    assert!(!rig.groups[1].durable.contains_key(&FAR), "it wrote what nobody had");
    assert!(matches!(rig.state(), VolumeState::Failed(_)));
}

/// The gateway's own try is refused while the read waits for it. Or the guest has died with its pin, unnoticed.
#[test]
fn no_read_sees_the_gap_in_a_write_that_is_half_done() {
    for has_pin in [false, true] {
        let (mut rig, rest) = half_refused(across_groups(1), false);
        let _rest = has_pin.then_some(rest);
        (rig.groups[1].full, rig.groups[1].frozen) = (true, true);
        rig.pass(1000);
        let tag = rig.begin(read(FAR));
        rig.groups[1].frozen = false;
        rig.pass(100);
        (0..2).for_each(|_| rig.save());
        assert!(rig.answer(tag) == filled(1), "the block will change without a write");
    }
}

/// The gateway has finished the write for the tool's sake. The guest, which has kept its pin, then tries the rest.
#[test]
fn a_write_that_the_gateway_has_finished_does_not_take_effect_again() {
    let ((mut rig, Rest { pin, .. }), tool) = (half_refused(across_groups(1), false), ClientId(2));
    rig.open(tool, VOLUME, Origin::Local(GuestId(78)));
    let mut as_tool = |request| {
        let tag = rig.submit_as(tool, request);
        rig.settle();
        (0..3).for_each(|_| rig.save());
        rig.answer(tag)
    };
    assert_eq!(as_tool(read(FAR)), filled(1));
    assert_eq!([write(FAR, 2), Request::Flush].map(&mut as_tool), [DONE, DONE]);
    assert_eq!(rig.ask_rest(write(FAR, 1), &pin), DONE);
    assert!(rig.ask(read(FAR)) == filled(2), "a write took effect twice, over a saved one");
}

/// As above, but a write of the tool's fails in between. It touches only the other half.
#[test]
fn a_failed_neighbour_does_not_make_a_finished_write_take_effect_again() {
    let ((mut rig, Rest { pin, .. }), tool) = (half_refused(across_groups(1), false), ClientId(2));
    rig.open(tool, VOLUME, Origin::Local(GuestId(78)));
    let as_tool = |rig: &mut Rig, request| {
        let tag = rig.submit_as(tool, request);
        rig.settle();
        (0..3).for_each(|_| rig.save());
        rig.answer(tag)
    };
    assert_eq!(as_tool(&mut rig, read(FAR)), filled(1));
    assert_eq!([write(FAR, 2), Request::Flush].map(|it| as_tool(&mut rig, it)), [DONE, DONE]);
    rig.groups[0].full = true;
    assert_eq!(as_tool(&mut rig, bytes(0, 1 << 20, 3)), Some(Err(Error::NoSpace)));
    assert_eq!(rig.ask_rest(write(FAR, 1), &pin), DONE);
    assert!(rig.ask(read(FAR)) == filled(2), "a write took effect twice, over a saved one");
}

/// One half takes effect, but its stream ends before the lane has heard so. Then both drives are full.
#[test]
fn a_write_may_be_half_done_although_all_its_pieces_are_refused() {
    for request in [across_groups(1), bytes(FAR * BLOCK - BLOCK + 512, 2 * BLOCK_BYTES - 512, 1)] {
        let mut rig = Rig::new();
        (rig.rests, rig.groups[1].full) = (Some([].into()), true);
        let tag = rig.submit_as(CLIENT, request.clone());
        rig.collect();
        assert!(rig.groups[0].step());
        rig.groups[0].harden(usize::MAX);
        rig.groups[0].outbox.clear();
        rig.groups[0].cut_power();
        rig.groups[0].full = true;
        assert_eq!(rig.answer(tag), Some(Err(Error::NoSpace)));
        rig.change_grant(snapshot);
        rig.pass(3000);
        assert_eq!(report(&rig).vacated_below, LayerId(0), "a snapshot has half of the write");

        rig.rests = Some([].into());
        rig.groups.iter_mut().for_each(|group| group.full = false);
        let tag = rig.begin(request);
        (0..2).for_each(|_| rig.save());
        assert_eq!(rig.answer(tag), DONE);
        assert!(rig.groups[0].durable.contains_key(&(FAR - 1)) && in_snapshot(&rig, [FAR]) == [1]);
    }
}
