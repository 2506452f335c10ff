use holdfast_wire::peer::{Body, Order};

use super::*;
use crate::commit::rig::{EARLIER, EPOCH, Rig, WRITE};
use crate::context::fixture::{A, B, C, INSTANT};

#[test]
fn an_operation_is_held_and_then_durable_once_it_is_so_on_every_drive_that_is_awaited() {
    let mut rig = Rig::new(&[A, B]);
    rig.append();
    let asks_if_held = |(_, body)| {
        matches!(body, Body::Order { order: Order::Append { report_held: true, .. }, .. })
    };
    assert_eq!(Vec::from_iter(rig.it.sent().into_iter().map(asks_if_held)), [true, true]);
    assert_eq!([rig.ack(C, 1, 1), rig.ack(A, 1, 1)], [(false, false); 2]);
    assert_eq!(rig.ack(B, 1, 0), (true, false));
    assert_eq!((rig.sequencer.settled(), rig.sequencer.is_idle()), (EARLIER.at(9), false));
    assert_eq!(rig.sequencer.lineage().last(), EPOCH.at(1));
    assert_eq!(rig.ack(B, 1, 1), (false, true));
    assert_eq!((rig.sequencer.settled(), rig.sequencer.is_idle()), (EPOCH.at(1), true));
    assert_eq!(Vec::from_iter(rig.it.sent().into_iter().map(asks_if_held)), [false]);
}

#[test]
fn an_ack_that_cannot_be_true_is_ignored() {
    for (held, durable) in [(0, 1), (2, 1), (2, 2)] {
        let mut rig = Rig::new(&[A, B]);
        rig.append();
        rig.ack(A, 1, 1);
        assert_eq!(rig.ack(B, held, durable), (false, false));
    }
}

#[test]
fn operations_without_data_are_bounded_too() {
    let mut rig = Rig::new(&[A, B, C]);
    for _ in 0..MAX_IN_FLIGHT {
        assert!(rig.sequencer.make_room(&mut rig.it.cx(), 0));
        rig.append();
    }
    assert!(!rig.sequencer.make_room(&mut rig.it.cx(), 0));
}

#[test]
fn only_an_idle_group_is_sounded_out() {
    let mut rig = Rig::new(&[A, B, C]);
    (0..2).for_each(|_| rig.sequencer.sound_out(&mut rig.it.cx()));
    assert_eq!(rig.sequencer.last, 1);
}

#[test]
fn a_follower_that_owes_nothing_is_prodded_seldom() {
    let mut rig = Rig::new(&[A, B, C]);
    let idle_check = rig.it.shared.timing.idle_check();
    assert_eq!(rig.prodded_after(idle_check - INSTANT), []);
    assert_eq!(rig.prodded_after(INSTANT), [A, B, C]);
    assert_eq!(rig.follower(B).spent, 0, "a drive with plenty of room keeps its credits");
}

#[test]
fn a_follower_that_owes_anything_is_prodded_after_a_heartbeat() {
    let debts: [fn(&mut Rig); 5] = [
        |rig| {
            rig.append();
            [A, C].into_iter().for_each(|drive| _ = rig.ack(drive, 1, 1));
        },
        |rig| rig.follower(B).wanted = 11,
        |rig| (rig.follower(B).status.space.room, rig.follower(B).spent) = (Room::Full, 10),
        |rig| rig.follower(B).told_settled = Version::ZERO,
        |rig| {
            let follower = rig.sequencer.awaited.remove(1);
            rig.sequencer.trailers.push(Trailer::new(follower, Backlog::default()));
        },
    ];
    for (number, debt) in debts.into_iter().enumerate() {
        let mut rig = Rig::new(&[A, B, C]);
        rig.follower(C).wanted = 10;
        debt(&mut rig);
        let heartbeat = rig.it.shared.timing.heartbeat;
        assert_eq!(rig.prodded_after(heartbeat - INSTANT), [], "debt {number}");
        assert_eq!(rig.prodded_after(INSTANT), [B], "debt {number}");
    }
}

#[test]
fn a_followers_silence_counts_from_the_oldest_operation_that_it_owes() {
    let mut rig = Rig::new(&[A, B, C]);
    let half = rig.it.shared.timing.heartbeat / 2;
    rig.it.pass(10 * half);
    for prodded in [vec![], vec![A, B, C]] {
        rig.append();
        assert_eq!(rig.prodded_after(half), prodded);
    }
}

#[test]
fn an_idle_group_gives_a_full_drives_credits_back_unless_it_is_asking_for_anothers() {
    let cases = [
        ((|_| {}) as fn(&mut Rig), true),
        (|rig| rig.follower(C).wanted = 10, true),
        (|rig| rig.follower(C).wanted = 11, false),
        (Rig::append, false),
    ];
    for (circumstance, gives_back) in cases {
        let mut rig = Rig::new(&[A, B, C]);
        rig.follower(B).status.space.room = Room::Reclaiming;
        circumstance(&mut rig);
        assert_eq!(rig.prodded_after(INSTANT), Vec::from_iter(gives_back.then_some(B)));
        assert_eq!(rig.follower(B).spent, if gives_back { 10 } else { 0 });
    }
}

#[test]
fn a_request_that_a_full_drive_cannot_grant_holds_up_no_smaller_one() {
    let mut rig = Rig::new(&[A, B]);
    [A, C].into_iter().for_each(|drive| rig.hear(drive, |ack| ack.credits = 100));
    rig.hear_of_reserve(10);
    let asked = [64, 1, 64].map(|blocks| {
        assert!(!rig.sequencer.make_room(&mut rig.it.cx(), blocks));
        rig.follower(B).wanted
    });
    assert_eq!(asked, [64, 1, 1]);
}

fn ten_blocks() -> Operation {
    let extent = holdfast_block::Extent { object: ObjectKey::default(), first: 0, count: 10 };
    let key = holdfast_block::ChecksumKey::new(Default::default());
    let data = vec![0; 10 * holdfast_block::BLOCK_BYTES].into();
    Operation::Write { extent, payload: holdfast_block::Payload::checksummed(&key, extent, data) }
}

/// The sequence numbers in the orders that have been sent to the drive, and whether each is an append.
fn orders_to(rig: &mut Rig, drive: DriveId) -> Vec<(u64, bool)> {
    let sent = rig.it.sent().into_iter().filter(|(to, _)| *to == drive);
    let describe = |(_, body)| match body {
        Body::Order { order: Order::Append { header, .. }, .. } => (header.sequence, true),
        Body::Order { order: Order::Confirm { header, .. }, .. } => (header.sequence, false),
        Body::Order { order: Order::Follow(follow), .. } => (follow.after, false),
        other => panic!("{other:?}"),
    };
    sent.map(describe).collect()
}

#[test]
fn a_copy_on_probation_gets_every_operation_in_order_but_holds_none_back() {
    let mut rig = Rig::new(&[A, B]);
    rig.sequencer.trailers[0].backlog = Backlog::new(None, true);
    [A, B].into_iter().for_each(|drive| rig.hear(drive, |ack| ack.credits = 10_000));
    let write = |rig: &mut Rig| {
        assert!(rig.sequencer.make_room(&mut rig.it.cx(), 10));
        rig.sequencer.append(&mut rig.it.cx(), ten_blocks(), WRITE);
        rig.save();
    };
    (0..3).for_each(|_| write(&mut rig));
    rig.append();
    rig.save();
    assert_eq!(orders_to(&mut rig, C), [(1, true), (1, false)]);
    rig.hear(C, |ack| ack.credits = 30);
    assert_eq!(orders_to(&mut rig, C), [(2, true), (3, true), (4, true)]);

    (0..200).for_each(|_| write(&mut rig));
    assert!(rig.sequencer.trailers[0].backlog.has_overflowed());
    rig.hear(C, |ack| ack.credits = 10_000);
    assert_eq!(orders_to(&mut rig, C), [(4, false)]);
}

/// It would pull the first write, as one from before it joined, and be sent the second.
#[test]
fn a_joiner_hears_of_nothing_that_is_not_saved() {
    let mut rig = Rig::new(&[A, B]);
    rig.sequencer.dismiss(C);
    rig.append();
    let follow = Follow { source: A, after: 1, ..Follow::default() };
    rig.sequencer.enlist(&mut rig.it.cx(), (C, 1), follow, false);
    rig.append();
    rig.ack(A, 2, 2);
    assert_eq!(orders_to(&mut rig, C), []);
    assert!(!rig.prodded_after(Duration::from_secs(1)).contains(&C));

    rig.ack(B, 2, 1);
    assert_eq!(orders_to(&mut rig, C), [(1, false)]);
    rig.ack(B, 2, 2);
    assert_eq!(orders_to(&mut rig, C), [(2, true)]);
}

#[test]
fn a_joiner_holds_writes_back_only_while_its_backlog_is_full_of_saved_ones() {
    let mut rig = Rig::new(&[A, B]);
    [A, B].into_iter().for_each(|drive| rig.hear(drive, |ack| ack.credits = 10_000));
    for _ in 0..200 {
        assert!(rig.sequencer.make_room(&mut rig.it.cx(), 10));
        rig.sequencer.append(&mut rig.it.cx(), ten_blocks(), WRITE);
    }
    rig.save();
    assert!(!rig.sequencer.make_room(&mut rig.it.cx(), 10));
    rig.hear(C, |ack| ack.credits = 1000);
    assert!(rig.sequencer.make_room(&mut rig.it.cx(), 10));
}

#[test]
fn a_joiner_is_not_late_for_having_waited_until_the_others_were_done() {
    let mut rig = Rig::new(&[A, B]);
    rig.hear(C, |ack| ack.ready = true);
    for (sequence, took) in [(1, 15), (2, 25)] {
        rig.append();
        rig.it.pass(Duration::from_millis(10));
        rig.save();
        rig.it.pass(Duration::from_millis(took));
        rig.ack(C, sequence, sequence);
    }
    let report = rig.it.shared.timings.take_report(holdfast_map::RackId(0)).unwrap();
    let (_, joiner) = report.drives.iter().find(|(drive, _)| *drive == C).unwrap();
    assert_eq!((joiner.operations, joiner.on_the_way.late[0]), (2, 1));
}

#[test]
fn only_the_last_copy_is_late_and_only_if_it_doubles_the_wait() {
    let mut rig = Rig::new(&[A, B, C]);
    // When the first two answer, how much later the third does, and how long its drive took.
    for (sequence, (both, later, drive)) in (1..).zip([(1, 5, 0), (1, 9, 9), (30, 20, 50)]) {
        rig.append();
        rig.it.pass(Duration::from_millis(both));
        [A, B].into_iter().for_each(|drive| _ = rig.ack(drive, sequence, sequence));
        rig.it.pass(Duration::from_millis(later));
        rig.hear(C, |ack| {
            (ack.held, ack.durable, ack.drive_micros) = (sequence, sequence, drive * 1000)
        });
        assert!(rig.sequencer.next_durable(&mut rig.it.cx()).is_some());
    }
    let report = rig.it.shared.timings.take_report(holdfast_map::RackId(0)).unwrap();
    for (drive, it) in report.drives {
        let late =
            if drive == C { ([1, 1, 1, 0, 0, 0], [1, 1, 0, 0, 0, 0]) } else { Default::default() };
        assert_eq!((it.operations, (it.in_drive.late, it.on_the_way.late)), (3, late));
    }
}
