use holdfast_wire::control::Stall;

use super::*;
use crate::context::fixture::{A, B, C, Fixture, INSTANT, W, record};

const EPOCH: Epoch = Epoch { config: 2, round: 1 };

fn start(counted: &[DriveId], witnesses: &[DriveId]) -> (Fixture, PrepareRound) {
    let mut it = Fixture::new(record(counted, witnesses));
    let round = PrepareRound::start(&mut it.cx(), Question::Prepare(EPOCH));
    (it, round)
}

fn answer(drive: DriveId) -> Answer {
    let info = ReplicaInfo { activated: EPOCH, ..ReplicaInfo::default() };
    Answer { drive, incarnation: Some(1), info }
}

#[test]
fn only_drives_that_are_silent_and_seem_alive_are_asked_again() {
    let (mut it, mut round) = start(&[A, B, C], &[]);
    assert_eq!(it.addressed(), [A, B, C]);
    round.record(answer(A));
    let retry = it.shared.timing.retry();
    for (span, asked) in [(retry - INSTANT, vec![]), (INSTANT, vec![B, C])] {
        it.pass(span);
        round.tick(&mut it.cx());
        assert_eq!(it.addressed(), asked);
    }
}

#[test]
fn a_silent_copy_is_given_up_after_the_silence_and_an_unavailable_one_at_once() {
    let without_c = Some(Verdict::Recount { counted: vec![A, B] });
    let (mut it, mut round) = start(&[A, B, C], &[]);
    [A, B].into_iter().for_each(|drive| round.record(answer(drive)));
    it.pass(it.shared.timing.silence);
    assert_eq!(round.verdict(&mut it.cx()), None);
    it.pass(2 * INSTANT);
    assert_eq!(round.verdict(&mut it.cx()), without_c);

    let (mut it, mut round) = start(&[A, B, C], &[]);
    round.record_unavailable(C);
    [A, B].into_iter().for_each(|drive| round.record(answer(drive)));
    assert_eq!(round.verdict(&mut it.cx()), without_c);

    // It came back, and then may have restarted, so it is waited for again.
    round.record(answer(C));
    round.forget(C);
    assert_eq!(round.verdict(&mut it.cx()), None);
}

#[test]
fn a_poll_is_stale_after_twice_the_silence() {
    let (mut it, round) = start(&[A, B, C], &[]);
    it.pass(it.shared.timing.silence * 2);
    assert!(!round.is_stale(&it.cx()));
    it.pass(INSTANT);
    assert!(round.is_stale(&it.cx()));
}

#[test]
fn standbys_are_asked_as_soon_as_a_copy_that_has_not_answered_is_in_doubt() {
    for (is_patient, asked) in [(false, vec![W]), (true, vec![])] {
        let (mut it, mut round) = start(&[A, B, C], &[]);
        if is_patient {
            it.local.patience = crate::context::Patience::begin(it.shared.now, &it.shared.timing);
        }
        it.sent();
        round.tick(&mut it.cx());
        assert_eq!(it.addressed(), []);
        it.suspect(C);
        round.tick(&mut it.cx());
        assert_eq!(it.addressed(), asked);
    }
}

#[test]
fn a_stall_is_declared_only_once_the_standbys_have_had_their_say() {
    let (mut it, mut round) = start(&[A, B, C], &[]);
    round.record(answer(A));
    [B, C].into_iter().for_each(|drive| round.record_unavailable(drive));
    it.sent();
    assert_eq!((round.verdict(&mut it.cx()), it.addressed()), (None, vec![W]));
    round.record_unavailable(W);
    let verdict = round.verdict(&mut it.cx());
    assert!(matches!(verdict, Some(Verdict::Stalled(Stall::TooFewVotes { .. }))));
}

#[test]
fn a_standby_becomes_a_witness_unless_it_is_resting_slow_or_gone() {
    let choose = |change: fn(&mut Fixture, &mut Answer), too_slow: &[DriveId]| {
        let (mut it, mut round) = start(&[A, B, C], &[]);
        round.record_unavailable(C);
        assert_eq!(round.witnesses_for(&mut it.cx(), &[A, B, C], None, &[]), Some(vec![]));
        assert_eq!(round.witnesses_for(&mut it.cx(), &[A, B], None, &[]), None);
        let mut said = answer(W);
        change(&mut it, &mut said);
        round.record(said);
        round.tick(&mut it.cx());
        // If the standby is gone, this asks the copies again whether they are still there.
        let first = round.witnesses_for(&mut it.cx(), &[A, B], None, too_slow);
        assert_eq!(first.is_none(), it.cx().suspects(W));
        [A, B].into_iter().for_each(|drive| round.record(answer(drive)));
        round.witnesses_for(&mut it.cx(), &[A, B], None, too_slow).unwrap()
    };
    assert_eq!(choose(|_, _| {}, &[]), [W]);
    assert_eq!(choose(|_, _| {}, &[W]), []);
    assert_eq!(choose(|_, said| said.info.resting = true, &[]), []);
    assert_eq!(choose(|it, _| it.route.record.excused.push(W), &[]), [W], "there is no other");
    assert_eq!(choose(|it, _| it.route.record.excused.extend([C, W]), &[]), []);
    assert_eq!(choose(|it, _| it.suspect(W), &[]), []);
}

#[test]
fn a_member_is_a_witness_even_if_slow_where_no_write_could_do_without_it() {
    let (mut it, mut round) = start(&[A, B], &[]);
    [C, W].into_iter().for_each(|drive| round.record(answer(drive)));
    round.record_unavailable(B);
    let mut choose = |counted: &[DriveId], too_slow: &[DriveId]| {
        round.witnesses_for(&mut it.cx(), counted, Some(C), too_slow).unwrap()
    };
    assert_eq!(choose(&[A], &[C, W]), [C]);
    assert_eq!(choose(&[A], &[]), [C, W]);
    assert_eq!(choose(&[A, B], &[C]), [W]);
    assert_eq!(choose(&[A, B], &[]), [C]);
}

#[test]
fn an_answer_to_an_earlier_round_is_not_for_this_one() {
    let (mut it, earlier) = start(&[A, B, C], &[]);
    let nonce = it.shared.last_nonce;
    let later = PrepareRound::start(&mut it.cx(), Question::Prepare(EPOCH));
    assert!(earlier.asked(nonce) && !later.asked(nonce));
}

#[test]
fn three_counted_copies_do_not_wait_to_hear_from_the_witness_that_they_relieve() {
    let (mut it, mut round) = start(&[A, B], &[W]);
    assert_eq!(round.witnesses_for(&mut it.cx(), &[A, B, C], None, &[]), Some(vec![]));
}

#[test]
fn a_copy_that_still_heard_the_primary_is_asked_again_once_that_is_given_up() {
    let mut it = Fixture::new(holdfast_map::GroupRecord { primary: B, ..record(&[A, B], &[]) });
    let mut poll = PrepareRound::start(&mut it.cx(), Question::Poll { adrift: false });
    let info = ReplicaInfo { hears_primary: true, ..ReplicaInfo::default() };
    poll.record(Answer { info, ..answer(C) });
    for is_given_up in [false, true] {
        it.sent();
        if is_given_up {
            it.suspect(B);
        }
        it.pass(it.shared.timing.retry());
        poll.tick(&mut it.cx());
        assert_eq!(it.addressed().contains(&C), is_given_up);
    }
}

/// A copy is moving from `B` to another drive of its rack, and `C` is dropped.
#[test]
fn three_counted_copies_in_two_racks_need_a_witness() {
    let (mut record, to) = (record(&[A, B, C], &[]), DriveId(5));
    record.members.push(holdfast_map::Member { drive: to, ..record.members[1] });
    let mut it = Fixture::new(record);
    let mut round = PrepareRound::start(&mut it.cx(), Question::Prepare(EPOCH));
    [A, B, to, W].into_iter().for_each(|drive| round.record(answer(drive)));
    assert_eq!(round.witnesses_for(&mut it.cx(), &[A, B, to], None, &[]), Some(vec![W]));
    assert_eq!(round.witnesses_for(&mut it.cx(), &[A, C, to], None, &[]), Some(vec![]));
}

#[test]
fn an_excused_witness_stays_until_another_can_take_its_place() {
    let other = DriveId(5);
    let mut record = record(&[A, B], &[W]);
    record.standbys.push(other);
    // With the third copy excused too, the witness would not be named as a last resort.
    let cases = [vec![W], vec![W, C]].map(|it| [(true, W, it.clone()), (false, other, it)]);
    for (is_resting, witness, excused) in cases.into_iter().flatten() {
        record.excused = excused;
        let mut it = Fixture::new(record.clone());
        let mut round = PrepareRound::start(&mut it.cx(), Question::Prepare(EPOCH));
        [A, B, W].into_iter().for_each(|drive| round.record(answer(drive)));
        assert_eq!(round.witnesses_for(&mut it.cx(), &[A, B], None, &[]), None);
        let mut said = answer(other);
        said.info.resting = is_resting;
        round.record(said);
        assert_eq!(round.witnesses_for(&mut it.cx(), &[A, B], None, &[]), Some(vec![witness]));
    }
}

/// The third drive is a counted copy or a witness. It is late with its writes, or with its answer.
#[test]
fn a_slow_drive_is_let_go_without_a_witness_only_once_it_is_gone_or_stuck() {
    let ends: [fn(&mut Fixture, &mut PrepareRound, DriveId); 3] = [
        |it, _, third| it.suspect(third),
        |_, round, third| round.record_unavailable(third),
        |it, _, _| it.pass(it.shared.timing.patience()),
    ];
    for (third, has_answered) in [(C, true), (C, false), (W, true), (W, false)] {
        for end in ends {
            let (mut it, mut round) =
                if third == C { start(&[A, B, C], &[]) } else { start(&[A, B], &[W]) };
            let (mut full, slow) = (answer(W), Vec::from_iter(has_answered.then_some(third)));
            (full.info.resting, full.info.declines) = (true, true);
            (third == C).then(|| round.record(full));
            has_answered.then(|| round.record(answer(third)));
            it.pass(it.shared.timing.silence * 2);
            let choose = |it: &mut Fixture, round: &mut PrepareRound| {
                round.witnesses_for(&mut it.cx(), &[A, B], None, &slow);
                [A, B].into_iter().for_each(|drive| round.record(answer(drive)));
                round.witnesses_for(&mut it.cx(), &[A, B], None, &slow)
            };
            assert_eq!(choose(&mut it, &mut round), None);
            end(&mut it, &mut round, third);
            assert_eq!(choose(&mut it, &mut round), Some(vec![]));
        }
    }
}

#[test]
fn a_standby_that_rests_is_better_than_no_witness_when_a_server_is_lost() {
    for (declines, witnesses) in [(false, vec![W]), (true, vec![])] {
        let (mut it, mut round) = start(&[A, B, C], &[]);
        it.suspect(C);
        [A, B].into_iter().for_each(|drive| round.record(answer(drive)));
        let info = ReplicaInfo { resting: true, declines, ..ReplicaInfo::default() };
        round.record(Answer { info, ..answer(W) });
        assert_eq!(round.witnesses_for(&mut it.cx(), &[A, B], None, &[]), Some(witnesses));
    }
}

/// `B` is dead, and so is the standby. Its replacement has been filled from `A`, and is to be counted.
#[test]
fn a_recruit_is_counted_without_waiting_for_the_dead_copy_in_its_rack() {
    let (mut record, heir) = (record(&[A, B], &[]), DriveId(5));
    let member = holdfast_map::Member { drive: heir, counted_since: None, ..record.members[1] };
    record.members.push(member);
    let mut it = Fixture::new(record);
    let mut round = PrepareRound::start(&mut it.cx(), Question::Prepare(EPOCH));
    [B, C, W].into_iter().for_each(|drive| round.record_unavailable(drive));
    let info = ReplicaInfo { unbroken: true, ..answer(A).info };
    let survivor = || Answer { info: info.clone(), ..answer(A) };
    let info = ReplicaInfo { caught_up_in: EPOCH, ..ReplicaInfo::default() };
    let recruit = || Answer { info: info.clone(), ..answer(heir) };
    round.record(survivor());
    round.record(recruit());
    let counted = vec![A, B, heir];
    assert_eq!(round.verdict(&mut it.cx()), Some(Verdict::Recount { counted: counted.clone() }));
    // Both of the living are asked again, since they may have gone dark with the standby.
    for again in [survivor(), recruit()] {
        assert_eq!(round.witnesses_for(&mut it.cx(), &counted, None, &[]), None);
        round.record(again);
    }
    assert_eq!(round.witnesses_for(&mut it.cx(), &counted, None, &[]), Some(vec![]));
}

/// The counted copies and the witnesses that `A` and `B` go on with, if `limper` is the only other drive
/// that answers. It has missed no write, and the rest have hung.
fn crew_beside(limper: DriveId, record: &GroupRecord) -> Vec<DriveId> {
    let mut it = Fixture::new(record.clone());
    let mut round = PrepareRound::start(&mut it.cx(), Question::Prepare(EPOCH));
    record.drives().for_each(|drive| round.record_unavailable(drive));
    let info = ReplicaInfo { caught_up_in: EPOCH, ..ReplicaInfo::default() };
    round.record(Answer { info, ..answer(limper) });
    // The copies are asked a second time if a standby is silent.
    let crew = (0..2).find_map(|_| {
        [A, B].into_iter().for_each(|drive| round.record(answer(drive)));
        round.crew_for(&mut it.cx(), vec![A, B], &[])
    });
    let (counted, witnesses) = crew.expect("the group still waits");
    [counted, witnesses].concat()
}

/// `C` has hung, and so has its witness `W`. Managers have excused the other standby, because it limps.
#[test]
fn a_limping_standby_is_the_witness_of_last_resort() {
    let (mut record, limper) = (record(&[A, B], &[W]), DriveId(5));
    record.standbys.push(limper);
    assert_eq!(crew_beside(limper, &record), [A, B, limper]);
    record.excused.push(limper);
    assert_eq!(crew_beside(limper, &record), [A, B, limper], "writes reach only two drives");
}

/// `C` is on probation. The only standby has hung, and has been made a member, but the cluster
/// does have a fourth drive.
#[test]
fn a_limper_is_called_back_if_the_only_standby_has_become_a_member() {
    let (on_probation, excused) = (Some(C), vec![C]);
    let mut record = GroupRecord { on_probation, excused, ..record(&[A, B], &[]) };
    assert_eq!(crew_beside(C, &record), [A, B, C]);
    let rack = holdfast_map::RackId(W.0);
    record.members.push(holdfast_map::Member { drive: W, rack, ..record.members[2] });
    assert_eq!(crew_beside(C, &record), [A, B, C], "writes reach only two drives");
}

/// The copy and the only standby are in one rack, which could then never be stopped.
#[test]
fn a_standby_in_maintenance_stands_in_for_no_copy_in_maintenance() {
    let crew = |excused| crew_beside(W, &GroupRecord { excused, ..record(&[A, B], &[]) });
    assert_eq!((crew(vec![C, W]), crew(vec![W])), (vec![A, B], vec![A, B, W]));
}

#[test]
fn an_excused_standby_comes_after_every_other() {
    let (mut it, mut round) = start(&[A, B, C], &[]);
    let (record, fit) = (&mut it.route.record, DriveId(5));
    (record.standbys, record.excused) = (vec![W, fit], vec![W]);
    round.record_unavailable(C);
    [A, B, W].into_iter().for_each(|drive| round.record(answer(drive)));
    assert_eq!(round.witnesses_for(&mut it.cx(), &[A, B], None, &[]), None);
    round.record(answer(fit));
    assert_eq!(round.witnesses_for(&mut it.cx(), &[A, B], None, &[]), Some(vec![fit]));
}

/// `W` shares its server with the copies, and answers first. It may be the witness already.
#[test]
fn a_witness_shares_a_server_with_a_copy_only_if_no_other_standby_will_do() {
    let apart = DriveId(5);
    for present in [&[][..], &[W]] {
        for (is_resting, witness) in [(false, apart), (true, W)] {
            let mut record = record(&[A, B], present);
            record.standbys.push(apart);
            let mut it = Fixture::new(record);
            it.route.sites.last_mut().unwrap().shard.server = holdfast_map::ServerId(2);
            let mut round = PrepareRound::start(&mut it.cx(), Question::Prepare(EPOCH));
            [A, B, W].into_iter().for_each(|drive| round.record(answer(drive)));
            assert_eq!(round.witnesses_for(&mut it.cx(), &[A, B], None, &[]), None);
            let mut said = answer(apart);
            said.info.resting = is_resting;
            round.record(said);
            assert_eq!(round.witnesses_for(&mut it.cx(), &[A, B], None, &[]), Some(vec![witness]));
        }
    }
}

#[test]
fn a_copy_in_another_rack_than_the_record_says_promises_no_epoch() {
    for has_moved in [false, true] {
        let mut it = Fixture::new(record(&[A, B, C], &[]));
        if has_moved {
            it.route.sites[0].rack = it.route.sites[1].rack;
        }
        let mut member = crate::copy::member::Member::load(&it.cx());
        member.handle_prepare(&mut it.cx(), A, EPOCH, 1);
        assert_eq!(member.promised() == EPOCH, !has_moved);
    }
}
