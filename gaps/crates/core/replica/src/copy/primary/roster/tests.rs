use holdfast_wire::lateness::Lateness;
use holdfast_wire::peer::{Body, ReplicaInfo};

use super::*;
use crate::commit::rig::Rig;
use crate::context::fixture::{A, B, C, W, record};

/// No standby can relieve it, and only a copy that writes do not wait for can show that it no longer limps.
#[test]
fn a_witness_on_probation_is_counted_once_it_is_whole() {
    let mut rig = Rig::new(&[A, B, C]);
    rig.it.route.record = holdfast_map::GroupRecord {
        standbys: Vec::new(),
        excused: vec![C],
        on_probation: Some(C),
        ..record(&[A, B], &[C])
    };
    let mut roster = Roster::new(&rig.it.cx());
    rig.hear(C, |ack| ack.ready = true);
    roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
    [A, B, C].into_iter().for_each(|drive| _ = rig.ack(drive, 1, 1));
    roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
    assert_eq!(rig.it.proposed(), Some((vec![A, B, C], vec![])));
}

/// It was called back when `B` failed, and became a witness because it had much to pull.
#[test]
fn a_copy_in_maintenance_catches_up_and_is_counted_beside_a_lone_survivor() {
    let mut rig = Rig::new(&[A, C]);
    rig.sequencer.dismiss(B);
    rig.it.route.record =
        holdfast_map::GroupRecord { standbys: Vec::new(), excused: vec![C], ..record(&[A], &[C]) };
    let mut roster = Roster::new(&rig.it.cx());
    rig.hear(C, |ack| ack.ready = true);
    roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
    let last = rig.sequencer.last();
    [A, C].into_iter().for_each(|drive| _ = rig.ack(drive, last, last));
    roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
    for (drive, body) in rig.it.sent() {
        let Body::Poll { nonce, .. } = body else { continue };
        let answer = Answer { drive, incarnation: None, info: ReplicaInfo::default() };
        roster.handle_answer(&mut rig.it.cx(), &mut rig.sequencer, nonce, answer);
    }
    roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
    assert_eq!(rig.it.proposed(), Some((vec![A, C], vec![])));
}

/// `C` is on probation, and takes `delay` longer than the others over each write. Gives the first proposal.
fn proposal_beside_a_slow_copy(delay: u32, standby_rests: bool) -> Option<Vec<DriveId>> {
    let mut rig = Rig::new(&[A, B, C]);
    let record = &mut rig.it.route.record;
    (record.on_probation, record.excused) = (Some(C), vec![C]);
    let mut roster = Roster::new(&rig.it.cx());
    for sequence in 1..=20 {
        rig.append();
        [A, B].into_iter().for_each(|drive| _ = rig.ack(drive, sequence, sequence));
        for _ in 0..delay / 10 {
            rig.it.pass(Duration::from_millis(10));
            roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
            for (drive, body) in rig.it.sent() {
                let Body::Poll { nonce, .. } = body else { continue };
                let info =
                    ReplicaInfo { resting: drive == W && standby_rests, ..Default::default() };
                let answer = Answer { drive, incarnation: None, info };
                roster.handle_answer(&mut rig.it.cx(), &mut rig.sequencer, nonce, answer);
            }
            if let Some((counted, witnesses)) = rig.it.proposed() {
                return Some([counted, witnesses].concat());
            }
        }
        rig.ack(C, sequence, sequence);
    }
    None
}

#[test]
fn a_limping_copy_is_waited_for_until_a_witness_can_take_its_place_or_it_is_stuck() {
    for delay in [10, 200, 1500] {
        assert_eq!(proposal_beside_a_slow_copy(delay, false), Some(vec![A, B, W]));
        assert_eq!(proposal_beside_a_slow_copy(delay, true), None);
    }
    assert_eq!(proposal_beside_a_slow_copy(2000, true), Some(vec![A, B]));
}

/// `C` is on probation and not counted. It has caught up by the time that `W` has answered a poll.
fn proposal_without_a_witness(change: fn(&mut Rig), standby_rests: bool) -> Option<Vec<DriveId>> {
    let mut rig = Rig::new(&[A, B]);
    let record = &mut rig.it.route.record;
    (record.on_probation, record.excused) = (Some(C), vec![C]);
    rig.hear(C, |ack| ack.ready = false);
    let mut roster = Roster::new(&rig.it.cx());
    roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
    for (drive, body) in rig.it.sent() {
        let Body::Poll { nonce, .. } = body else { continue };
        let info = ReplicaInfo { resting: drive == W && standby_rests, ..Default::default() };
        let answer = Answer { drive, incarnation: None, info };
        roster.handle_answer(&mut rig.it.cx(), &mut rig.sequencer, nonce, answer);
    }
    rig.hear(C, |ack| ack.ready = true);
    change(&mut rig);
    roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
    rig.it.proposed().map(|(counted, witnesses)| [counted, witnesses].concat())
}

#[test]
fn a_group_that_has_no_witness_calls_its_limping_copy_back_once_that_has_caught_up() {
    assert_eq!(proposal_without_a_witness(|_| (), true), Some(vec![A, B, C]));
    assert_eq!(proposal_without_a_witness(|_| (), false), Some(vec![A, B, W]));
    let is_behind = |rig: &mut Rig| rig.hear(C, |ack| ack.ready = false);
    assert_eq!(proposal_without_a_witness(is_behind, true), None);
    let has_three_drives = |rig: &mut Rig| rig.it.route.record.standbys.clear();
    assert_eq!(proposal_without_a_witness(has_three_drives, true), None);
}

/// `B` led the group, and has been replaced without being dropped. Managers have yet to say that it limps.
#[test]
fn a_copy_that_was_called_back_stays_until_managers_could_have_judged_the_other() {
    let mut rig = Rig::new(&[A, B, C]);
    let record = &mut rig.it.route.record;
    (record.on_probation, record.excused) = (Some(C), vec![C]);
    record.members.swap(0, 1);
    record.members[2].counted_since = Some(record.config);
    let mut roster = Roster::new(&rig.it.cx());
    let waited = (1..=100).find_map(|tenths| {
        rig.it.pass(Duration::from_millis(100));
        for _ in 0..2 {
            roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
            for (drive, body) in rig.it.sent() {
                let Body::Poll { nonce, .. } = body else { continue };
                let answer = Answer { drive, incarnation: None, info: ReplicaInfo::default() };
                roster.handle_answer(&mut rig.it.cx(), &mut rig.sequencer, nonce, answer);
            }
            if let Some(proposed) = rig.it.proposed() {
                return Some((tenths, proposed));
            }
        }
        None
    });
    let (tenths, proposed) = waited.expect("it is counted for ever");
    assert!((64..80).contains(&tenths), "the change was undone after {tenths} tenths of a second");
    assert_eq!(proposed, (vec![A, B], vec![W]));
}

/// Every drive answers at once for a tenth of a second. Gives what is proposed meanwhile.
fn prompt_proposal(rig: &mut Rig) -> Option<(Vec<DriveId>, Vec<DriveId>)> {
    let mut roster = Roster::new(&rig.it.cx());
    (0..10).find_map(|_| {
        rig.it.pass(Duration::from_millis(10));
        roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
        let last = rig.sequencer.last();
        [A, B, C].into_iter().for_each(|drive| _ = rig.ack(drive, last, last));
        for (drive, body) in rig.it.sent() {
            let Body::Poll { nonce, .. } = body else { continue };
            let answer = Answer { drive, incarnation: None, info: ReplicaInfo::default() };
            roster.handle_answer(&mut rig.it.cx(), &mut rig.sequencer, nonce, answer);
        }
        rig.it.proposed()
    })
}

/// `B` was called back from its probation, and `C` was then dropped for being late. That has emptied
/// its thin link, so it catches up at once. Its drive does not rest after a first drop.
#[test]
#[should_panic(expected = "counted again before managers could have judged it")]
fn known_bug_a_thin_link_beside_a_probation_is_counted_again_before_it_is_convicted() {
    let mut rig = Rig::new(&[A, B]);
    rig.it.route.record = record(&[A, B], &[W]);
    rig.it.route.record.members[1].counted_since = Some(rig.it.route.record.config);
    rig.it.shared.timings.note_overdue(rig.it.shared.now, C);
    rig.hear(C, |ack| ack.ready = true);
    let is_counted = prompt_proposal(&mut rig).is_some_and(|(counted, _)| counted.contains(&C));
    assert!(!is_counted, "counted again before managers could have judged it");
}

/// `C` has been called back, and a second takeover changes the record once more.
#[test]
#[should_panic(expected = "dropped again before managers could have judged the other")]
fn known_bug_a_thin_link_beside_a_probation_has_the_wrong_copy_dropped_again() {
    let mut rig = Rig::new(&[A, B, C]);
    let record = &mut rig.it.route.record;
    (record.on_probation, record.excused) = (Some(C), vec![C]);
    record.members[2].counted_since = Some(record.config);
    assert_eq!(prompt_proposal(&mut rig), None);
    rig.it.route.record.config += 1;
    let is_dropped = prompt_proposal(&mut rig).is_some_and(|(counted, _)| !counted.contains(&C));
    assert!(!is_dropped, "dropped again before managers could have judged the other");
}

/// `C` takes `millis` over one write, while the roster ticks. Gives what managers are told of it.
fn report_on_one_wait(rig: &mut Rig, millis: u32) -> Lateness {
    let mut roster = Roster::new(&rig.it.cx());
    let sequence = rig.sequencer.last() + 1;
    rig.append();
    [A, B].into_iter().for_each(|drive| _ = rig.ack(drive, sequence, sequence));
    rig.next_is_durable();
    for _ in 0..millis / 10 {
        rig.it.pass(Duration::from_millis(10));
        roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
    }
    rig.hear(C, |ack| {
        (ack.held, ack.durable, ack.drive_micros) = (sequence, sequence, millis * 1000)
    });
    rig.next_is_durable();
    let report = rig.it.shared.timings.take_report(holdfast_map::RackId(0)).unwrap();
    report.drives.iter().find(|(drive, _)| *drive == C).map(|it| it.1).unwrap_or_default()
}

/// The group has been idle, so the last that was heard of the copy's server is old.
#[test]
fn a_drives_hiccup_is_one_late_write_and_is_not_held_against_its_server() {
    for counted in [&[A, B, C][..], &[A, B]] {
        for (millis, is_hiccup) in [(190, true), (400, false)] {
            let mut rig = Rig::new(counted);
            rig.hear(C, |ack| (ack.ready, ack.echo) = (true, Some(0)));
            rig.it.pass(Duration::from_secs(1));
            let said = report_on_one_wait(&mut rig, millis);
            let is_once = (said.operations, said.in_drive.late[0]) == (1, 1);
            assert_eq!(is_once, is_hiccup, "{counted:?} {said:?}");
        }
    }
}

#[test]
fn a_copy_that_is_catching_up_is_judged_by_its_quick_writes_too() {
    let mut rig = Rig::new(&[A, B]);
    rig.hear(C, |ack| ack.ready = false);
    for (millis, late) in [(0, 0), (40, 0), (60, 1)] {
        let said = report_on_one_wait(&mut rig, millis);
        assert_eq!(
            (said.operations, said.in_drive.late[0], said.in_drive.took[0]),
            (1, late, late)
        );
    }
}
