use std::time::Duration;

use holdfast_map::{GroupRecord, ManagerId, Proposal};
use holdfast_wire::control::Orders;
use holdfast_wire::peer::{Body, Delta, Lineage, Order};

use super::*;
use crate::context::fixture::{A, B, C, Fixture, INSTANT, W, record};

const LAST: Epoch = Epoch { config: 2, round: 1 };

fn at(sequence: u64) -> ReplicaInfo {
    let head = LAST.at(sequence);
    let lineage = Lineage::default().extended_to(head);
    ReplicaInfo { activated: LAST, head, lineage, ..ReplicaInfo::default() }
}

struct Rig {
    it: Fixture,
    peering: Peering,
    serial: u64,
}

impl Rig {
    /// The drives that are not among the `answers` are unavailable.
    fn new(mut it: Fixture, damaged: &[DriveId], answers: &[(DriveId, ReplicaInfo)]) -> Self {
        let mut peering = Peering::start(&mut it.cx(), LAST, None);
        peering.damaged = damaged.to_vec();
        [A, B, C, W].into_iter().for_each(|it| peering.prepare_round().record_unavailable(it));
        let mut rig = Self { it, peering, serial: 0 };
        answers.iter().for_each(|(drive, info)| rig.answer(*drive, info.clone()));
        rig.it.sent();
        assert!(matches!(rig.advance(Duration::ZERO), Outcome::Pending));
        rig
    }

    fn syncing_all_three() -> Self {
        Self::new(Fixture::new(record(&[A, B, C], &[])), &[], &[A, B, C].map(|it| (it, at(5))))
    }

    fn answer(&mut self, drive: DriveId, info: ReplicaInfo) {
        let answer = Answer { drive, incarnation: Some(1), info };
        assert_eq!(self.peering.handle_answer(self.it.shared.last_nonce, answer), None);
    }

    /// The standby is silent, so nothing is proposed until these have shown that they are still there.
    fn answer_again(&mut self, drives: &[DriveId]) {
        assert_eq!(self.it.proposed(), None);
        for &drive in drives {
            let info = self.peering.answer(drive).info.clone();
            self.answer(drive, info);
        }
        self.advance(Duration::ZERO);
    }

    fn ack(&mut self, drive: DriveId, ready: bool) {
        self.serial += 1;
        let ack = Ack { serial: self.serial, ready, ..Ack::default() };
        self.peering.handle_ack(self.it.shared.now, drive, 1, ack);
    }

    fn advance(&mut self, span: Duration) -> Outcome {
        self.it.pass(span);
        self.peering.advance(&mut self.it.cx())
    }

    fn told_to_follow(&mut self) -> Vec<(DriveId, Follow)> {
        let follow = |(drive, body)| match body {
            Body::Order { order: Order::Follow(follow), .. } => Some((drive, follow)),
            _ => None,
        };
        self.it.sent().into_iter().filter_map(follow).collect()
    }
}

#[test]
fn only_a_copy_that_is_not_ready_is_told_again_to_follow() {
    let mut rig = Rig::syncing_all_three();
    assert_eq!(rig.told_to_follow().len(), 3);
    [A, B].into_iter().for_each(|drive| rig.ack(drive, true));
    rig.it.pass(rig.it.shared.timing.retry());
    rig.peering.tick(&mut rig.it.cx());
    assert!(matches!(rig.told_to_follow()[..], [(C, _)]));
}

#[test]
fn a_copy_is_late_once_it_has_taken_twice_as_long_as_the_others_and_the_silence_too() {
    for (others_take, grace) in [(100, 450), (1000, 1000)] {
        let [others_take, grace] = [others_take, grace].map(Duration::from_millis);
        let mut rig = Rig::syncing_all_three();
        rig.answer(W, ReplicaInfo::default());
        rig.it.pass(others_take);
        [A, B].into_iter().for_each(|drive| rig.ack(drive, true));
        for span in [Duration::ZERO, grace] {
            rig.advance(span);
            assert_eq!(rig.it.proposed(), None);
        }
        rig.advance(INSTANT);
        assert_eq!(rig.it.proposed(), Some((vec![A, B], vec![W])));
    }
}

#[test]
fn a_late_copy_is_waited_for_longer_if_no_standby_can_take_its_place() {
    let mut rig = Rig::syncing_all_three();
    [A, B].into_iter().for_each(|drive| rig.ack(drive, true));
    for span in [Duration::ZERO, rig.it.shared.timing.patience(), INSTANT] {
        rig.advance(span);
        assert_eq!(rig.it.proposed(), None);
    }
    rig.answer_again(&[A, B]);
    assert_eq!(rig.it.proposed(), Some((vec![A, B], vec![])));
}

#[test]
fn a_witness_must_have_answered_but_need_not_be_ready_and_may_not_object() {
    let answers = [(A, at(5)), (B, at(5)), (W, ReplicaInfo::default())];
    let mut rig = Rig::new(Fixture::new(record(&[A, B], &[W])), &[], &answers);
    let terms = |(drive, it): (DriveId, Follow)| (drive, it.background, it.may_object);
    let told = Vec::from_iter(rig.told_to_follow().into_iter().map(terms));
    assert_eq!(told, [(A, false, true), (B, false, true), (W, true, false)]);
    [A, B].into_iter().for_each(|drive| rig.ack(drive, true));
    assert!(matches!(rig.advance(INSTANT), Outcome::Pending));
    rig.ack(W, false);
    assert!(matches!(rig.advance(INSTANT), Outcome::Activated(_)));
}

#[test]
fn a_damaged_source_is_reported_once_and_read_again_much_later() {
    let it = Fixture::new(record(&[A, B], &[]));
    let mut rig = Rig::new(it, &[B], &[(A, at(5)), (B, at(9))]);
    let stall = Some(Stall::NewestIsDamaged { intact: A });
    assert_eq!(rig.peering.stall(&rig.it.cx()), stall);
    assert!(std::mem::take(&mut rig.it.shared.post.has_news));
    assert!(matches!(rig.advance(rig.it.shared.timing.silence * REREAD_AFTER), Outcome::Pending));
    assert!(!rig.it.shared.post.has_news);
    assert!(matches!(rig.advance(2 * INSTANT), Outcome::Restart));

    // The next attempt goes on reporting it, until its answers show some other trouble.
    rig.peering = Peering::start(&mut rig.it.cx(), LAST, Some(&rig.peering));
    assert_eq!(rig.peering.stall(&rig.it.cx()), stall);
    rig.answer(A, at(5));
    rig.answer(B, at(9));
    rig.advance(INSTANT);
    assert_eq!((rig.told_to_follow().len(), rig.peering.stall(&rig.it.cx())), (2, stall));
}

fn recruiting() -> Rig {
    let answers = [(A, ReplicaInfo { unbroken: true, ..at(5) }), (C, ReplicaInfo::default())];
    Rig::new(Fixture::new(record(&[A, B], &[])), &[], &answers)
}

#[test]
fn a_recruit_that_takes_longer_than_the_silence_becomes_a_witness() {
    let mut rig = recruiting();
    [A, C].into_iter().for_each(|drive| rig.ack(drive, drive == A));
    rig.advance(rig.it.shared.timing.silence);
    assert_eq!(rig.it.proposed(), None);
    assert!(matches!(rig.advance(2 * INSTANT), Outcome::Pending));
    rig.answer_again(&[A]);
    assert_eq!(rig.it.proposed(), Some((vec![A], vec![C])));
}

#[test]
fn nobody_is_dropped_until_a_recruit_has_the_survivors_tail() {
    let mut rig = recruiting();
    assert!(rig.told_to_follow().iter().all(|(_, it)| it.tail_after == Some(LAST.at(0))));
    rig.ack(A, true);
    let ack = Ack { serial: 1, owes_delta: true, ..Ack::default() };
    rig.peering.handle_ack(rig.it.shared.now, C, 1, ack);
    rig.advance(rig.it.shared.timing.silence + 2 * INSTANT);
    rig.answer_again(&[A]);
    assert_eq!(rig.it.proposed(), None);
}

#[test]
fn a_survivor_whose_tail_is_damaged_only_reads_until_the_others_are_given_up() {
    for tail_given_up in [false, true] {
        let mut rig = recruiting();
        rig.it.route.record.tail_given_up_on.extend(tail_given_up.then_some(B));
        let ack = Ack { serial: 1, source_is_damaged: true, ..Ack::default() };
        rig.peering.handle_ack(rig.it.shared.now, C, 1, ack);
        assert!(matches!(rig.advance(INSTANT), Outcome::Restart));
        rig.peering = Peering::start(&mut rig.it.cx(), LAST, Some(&rig.peering));
        [B, W].into_iter().for_each(|it| rig.peering.prepare_round().record_unavailable(it));
        rig.answer(A, ReplicaInfo { unbroken: true, ..at(5) });
        rig.answer(C, ReplicaInfo::default());
        rig.it.sent();
        rig.advance(INSTANT);
        let told = Vec::from_iter(rig.told_to_follow().into_iter().map(|it| it.1.tail_after));
        if tail_given_up {
            assert_eq!(told, [None; 2]);
        } else {
            let stall = Stall::SurvivorIsDamaged { survivor: A, missing: vec![B] };
            assert_eq!((told, rig.peering.stall(&rig.it.cx())), (vec![], Some(stall)));
            assert!(rig.peering.as_lone_survivor(&rig.it.cx()).is_some());
        }
    }
}

#[test]
fn a_survivor_answers_reads_while_its_recruit_waits_for_room() {
    let mut rig = recruiting();
    rig.ack(A, true);
    let ack = Ack { serial: 1, owes_delta: true, ..Ack::default() };
    rig.peering.handle_ack(rig.it.shared.now, C, 1, ack);
    assert!(rig.peering.as_lone_survivor(&rig.it.cx()).is_none());
    rig.advance(rig.it.shared.timing.silence + 2 * INSTANT);
    assert!(rig.peering.as_lone_survivor(&rig.it.cx()).is_some());
}

/// `A` and `B` took their last writes in a config that also waited for `third`. They have dropped it since.
fn with_a_shared_tail(third: DriveId, said: Option<ReplicaInfo>, other_voter: ReplicaInfo) -> Rig {
    let before = if third == W { record(&[A, B], &[W]) } else { record(&[A, B, C], &[]) };
    let (group, counted, witnesses) = (before.id, vec![A, B], Vec::new());
    let drop = Proposal { group, config: 2, primary: A, counted, witnesses, close_vote: true };
    let mut rig = Rig::new(Fixture::new(before.after(&drop).unwrap()), &[], &[]);
    let answers = [(A, at(5)), (B, other_voter)].into_iter().chain(said.map(|it| (third, it)));
    rig.attempt(&Vec::from_iter(answers));
    rig
}

impl Rig {
    /// Begins the next attempt, in which only these answer.
    fn attempt(&mut self, answers: &[(DriveId, ReplicaInfo)]) {
        self.peering = Peering::start(&mut self.it.cx(), LAST, Some(&self.peering));
        [A, B, C, W].into_iter().for_each(|it| self.peering.prepare_round().record_unavailable(it));
        answers.iter().for_each(|(drive, said)| self.answer(*drive, said.clone()));
        self.it.sent();
        self.advance(INSTANT);
    }

    /// `A` cannot read its tail back. Gives the last write of the history that the next attempt follows.
    fn fail_check(&mut self) -> Result<u64, Stall> {
        let told = self.told_to_follow();
        assert!(told.iter().any(|(to, it)| *to == A && it.check_after.is_some()), "{told:?}");
        let ack = Ack { serial: 1, source_is_damaged: true, ..Ack::default() };
        self.peering.handle_ack(self.it.shared.now, A, 1, ack);
        assert!(matches!(self.advance(INSTANT), Outcome::Restart));
        let answers = self.peering.prepare_round.replica_infos();
        self.attempt(&Vec::from_iter(answers.into_iter().map(|(it, said)| (it, said.clone()))));
        let last = self.told_to_follow().pop().map(|(_, it)| it.lineage.last().sequence);
        last.ok_or_else(|| self.peering.stall(&self.it.cx()).unwrap())
    }
}

fn unbroken_at(sequence: u64) -> ReplicaInfo {
    ReplicaInfo { unbroken: true, ..at(sequence) }
}

#[test]
fn a_tail_is_read_back_only_if_a_drive_without_a_vote_may_lack_it() {
    let checks = |mut rig: Rig| rig.told_to_follow().pop().unwrap().1.check_after;
    assert_eq!(checks(Rig::syncing_all_three()), None);
    assert_eq!(checks(with_a_shared_tail(C, None, at(5))), Some(LAST.at(0)));
    let knows = |settled| ReplicaInfo { settled: LAST.at(settled), ..at(5) };
    assert_eq!(checks(with_a_shared_tail(W, None, knows(4))), Some(LAST.at(4)));
    assert_eq!(checks(with_a_shared_tail(W, None, knows(5))), None);
}

#[test]
fn voters_take_a_damaged_tail_back_only_if_a_drive_proves_that_it_was_never_saved() {
    let witness = |said: ReplicaInfo| {
        let (base, settled) = (Version::ZERO, Version::ZERO);
        let (is_whole, is_of_survivor, intact_through) = (false, false, None);
        let delta = Delta { base, is_whole, is_of_survivor, epoch: LAST, settled, intact_through };
        ReplicaInfo { activated: Epoch::ZERO, delta: Some(delta), ..said }
    };
    let erased = ReplicaInfo { unbroken: true, ..ReplicaInfo::default() };
    let knows_it_is_saved = ReplicaInfo { settled: LAST.at(4), ..at(5) };
    let away = |it| Err(Stall::SurvivorIsDamaged { survivor: A, missing: vec![it] });
    for (third, said, other_voter, outcome) in [
        (C, None, at(5), away(C)),
        (W, None, at(5), away(W)),
        (C, Some(at(3)), at(5), Err(Stall::NewestIsDamaged { intact: C })),
        (C, Some(unbroken_at(3)), at(5), Ok(3)),
        (W, Some(witness(unbroken_at(3))), at(5), Ok(3)),
        // Only one of the two can be an old image.
        (C, Some(at(3)), at(4), Ok(4)),
        (C, Some(unbroken_at(5)), at(5), Ok(5)),
        // The damage may have cut both voters' journals short.
        (C, Some(at(7)), at(5), Ok(7)),
        (C, Some(unbroken_at(3)), knows_it_is_saved, Ok(5)),
        (C, Some(ReplicaInfo { outdated: true, ..unbroken_at(3) }), at(5), Ok(5)),
        (W, Some(erased), at(5), Ok(5)),
    ] {
        let mut rig = with_a_shared_tail(third, said.clone(), other_voter);
        assert_eq!(rig.fail_check(), outcome, "{said:?}");
    }
}

/// `A` pulled the tail from `B` in an attempt that was abandoned, and had missed the third write too.
#[test]
fn voters_go_back_from_one_that_has_the_blocks_beneath() {
    for (intact_beneath, source) in [(None, A), (Some(3), A), (Some(2), B)] {
        let whole = ReplicaInfo { is_whole: true, ..at(5) };
        let own =
            ReplicaInfo { intact_beneath: intact_beneath.map(|it| LAST.at(it)), ..whole.clone() };
        let mut rig = with_a_shared_tail(C, None, at(5));
        rig.peering.failed_check = Some(A);
        rig.attempt(&[(A, own), (B, whole), (C, unbroken_at(3))]);
        let (_, follow) = rig.told_to_follow().pop().unwrap();
        assert_eq!((follow.source, follow.lineage.last()), (source, LAST.at(3)));
    }
}

/// The other voter lacks only the last write, and an earlier one is damaged on both.
#[test]
fn what_is_left_of_a_tail_is_read_back_again() {
    let mut rig = with_a_shared_tail(C, None, unbroken_at(4));
    assert_eq!(rig.fail_check(), Ok(4));
    [A, B].into_iter().for_each(|drive| rig.ack(drive, true));
    assert!(matches!(rig.advance(INSTANT), Outcome::Restart));
    rig.attempt(&[(A, unbroken_at(4)), (B, unbroken_at(4))]);
    assert_eq!(rig.fail_check(), Err(Stall::SurvivorIsDamaged { survivor: A, missing: vec![C] }));
}

/// An epoch has numbered an operation since, so a guest may have read the tail.
#[test]
fn a_tail_that_the_group_has_gone_on_with_is_never_taken_back() {
    let later = Epoch { config: 3, round: 1 };
    let lineage = at(5).lineage.extended_to(later.at(1));
    let voter = ReplicaInfo { activated: later, head: later.at(1), lineage, ..at(5) };
    let mut rig = with_a_shared_tail(C, None, at(5));
    rig.peering.failed_check = Some(A);
    rig.attempt(&[(A, voter.clone()), (B, voter), (C, unbroken_at(3))]);
    assert_eq!(rig.told_to_follow().pop().unwrap().1.lineage.last(), later.at(1));
}

/// `C` has been counted again, and has no vote yet.
#[test]
fn a_copy_that_is_counted_before_it_votes_still_shows_that_a_tail_was_not_saved() {
    let mut rig = with_a_shared_tail(C, None, at(5));
    let record = &mut rig.it.route.record;
    let (group, counted, witnesses) = (record.id, vec![A, B, C], Vec::new());
    let count = Proposal { group, config: 3, primary: A, counted, witnesses, close_vote: true };
    *record = record.after(&count).unwrap();
    let caught_up_in = Epoch { config: 3, round: 1 };
    rig.attempt(&[(A, at(5)), (B, at(5)), (C, ReplicaInfo { caught_up_in, ..unbroken_at(3) })]);
    assert_eq!(rig.fail_check(), Ok(3));
}

#[test]
fn a_copy_that_returns_ends_the_wait_for_a_recruit() {
    let mut rig = recruiting();
    rig.answer(B, at(5));
    assert!(matches!(rig.advance(INSTANT), Outcome::Restart));
}

#[test]
fn a_copy_rolls_forward_only_from_a_second_that_is_sound_and_still_there() {
    let witness = ReplicaInfo { head: LAST.at(7), ..ReplicaInfo::default() };
    let start = |damaged| {
        Rig::new(Fixture::new(record(&[A, B], &[W])), damaged, &[(A, at(5)), (W, witness.clone())])
    };
    let mut rig = start(&[W]);
    assert_eq!(rig.peering.stall(&rig.it.cx()), Some(Stall::TailInDoubt { missing: vec![B] }));
    rig.it.route.record.tail_given_up_on.insert(B);
    rig.advance(INSTANT);
    assert_eq!(rig.peering.stall(&rig.it.cx()), Some(Stall::NewestIsDamaged { intact: A }));

    let mut rig = start(&[]);
    let [(A, follow)] = &rig.told_to_follow()[..] else { panic!("only the copy follows") };
    let second = Supplier {
        drive: W,
        incarnation: 1,
        newer_than: LAST.at(5),
        has_delta: false,
        reached: LAST.at(7),
        is_overtaken: false,
        is_link: false,
    };
    assert_eq!((follow.source, &follow.roll_forward[..]), (W, &[second][..]));
    assert_eq!(follow.lineage.last(), LAST.at(7));
    assert!(matches!(rig.advance(INSTANT), Outcome::Pending));
    rig.peering.prepare_round().forget(W);
    assert!(matches!(rig.advance(INSTANT), Outcome::Restart));
}

/// It keeps the block beneath each later write, and a full drive has no room for that under a whole delta.
#[test]
fn a_successor_is_told_how_much_of_the_delta_is_saved() {
    let (before, base) = (record(&[A, B, C], &[]), LAST.at(5));
    let (group, config, counted, witnesses) = (before.id, before.config, vec![B, C], vec![W]);
    let drop = Proposal { group, config, primary: C, counted, witnesses, close_vote: true };
    let mut record = before.after(&drop).unwrap();
    let epoch = Epoch { config: record.config, round: 1 };
    (record.config, record.primary, record.trusted) = (record.config + 1, A, Some(W));
    record.members[0].counted_since = Some(record.config);
    let (head, settled) = (epoch.at(90), epoch.at(80));
    let delta = Some(Delta {
        base,
        is_whole: false,
        is_of_survivor: false,
        epoch,
        settled,
        intact_through: None,
    });
    let lineage = at(5).lineage.extended_to(head);
    let witness = ReplicaInfo { head, lineage, delta, ..ReplicaInfo::default() };
    let mut rig = Rig::new(Fixture::new(record), &[], &[(A, at(5)), (W, witness)]);
    let [(A, follow)] = &rig.told_to_follow()[..] else { panic!("only the successor follows") };
    assert_eq!((follow.roll_forward.len(), follow.settled), (1, settled));
}

/// It is a witness too, with a narrower delta, and may have unsettled writes over the gap before that.
#[test]
fn a_successor_with_a_gap_first_takes_the_last_delta_as_it_was_at_its_own_base() {
    let (record, epoch) = (record(&[A, B], &[W]), Epoch { config: 2, round: 2 });
    let with_a_delta_from = |base: Version, head| {
        let (is_whole, is_of_survivor, intact_through) = (false, false, None);
        let delta = Delta { base, is_whole, is_of_survivor, epoch, settled: base, intact_through };
        let lineage = at(9).lineage.extended_to(head);
        ReplicaInfo { head, lineage, delta: Some(delta), ..ReplicaInfo::default() }
    };
    let own = ReplicaInfo { settled: LAST.at(5), ..with_a_delta_from(LAST.at(8), epoch.at(1)) };
    let mut rig = Rig::new(Fixture::new(record), &[], &[]);
    rig.answer(A, own);
    rig.answer(W, with_a_delta_from(LAST.at(5), epoch.at(2)));
    let follow = rig.peering.follow_forward(&mut rig.it.cx(), A, W, None);
    let passes = follow.roll_forward.iter().map(|it| (it.drive, it.is_link, it.reached));
    assert_eq!(Vec::from_iter(passes), [(W, true, LAST.at(8)), (W, false, epoch.at(2))]);
}

#[test]
fn only_the_survivor_itself_serves_alone() {
    for survivor in [A, B] {
        let answers = [(survivor, ReplicaInfo { unbroken: true, ..at(5) })];
        let mut rig = Rig::new(Fixture::new(record(&[A, B, C], &[])), &[], &answers);
        assert_eq!(rig.peering.as_lone_survivor(&rig.it.cx()).is_some(), survivor == A);
    }
}

#[test]
fn the_last_round_is_used_and_then_a_new_config_is_proposed() {
    for (round, is_used) in [(LAST_ROUND, true), (LAST_ROUND + 1, false)] {
        let mut it = Fixture::new(record(&[A, B, C], &[]));
        let peering = Peering::start(&mut it.cx(), Epoch { round: round - 1, ..LAST }, None);
        assert_eq!(matches!(it.sent()[0], (_, Body::Prepare { .. })), is_used);
        let mut rig = Rig { it, peering, serial: 0 };
        rig.answer(A, at(5));
        assert_eq!(rig.peering.prepare_round().answer(A).is_some(), is_used);
        rig.advance(INSTANT);
        assert_eq!(rig.it.proposed().is_none(), is_used);
    }
}

/// No guest waits for its older blocks, so it has no claim on the room that its drive's guests need.
#[test]
fn a_member_that_is_a_witness_leaves_its_drives_headroom_alone() {
    let answers = [(A, at(5)), (B, at(5)), (C, ReplicaInfo::default())];
    let mut rig = Rig::new(Fixture::new(record(&[A, B], &[C])), &[], &answers);
    let follows = rig.told_to_follow().into_iter();
    let told: Vec<_> = follows.map(|(drive, follow)| (drive, follow.may_use_headroom)).collect();
    assert_eq!(told, [(A, true), (B, true), (C, false)]);
}

/// It is saved lazily, so a copy that has restarted knows an older one.
#[test]
fn every_copy_is_given_the_latest_base_that_any_knows() {
    let knowing = |sequence| ReplicaInfo { shared_by_three: LAST.at(sequence), ..at(5) };
    let answers = [(A, knowing(2)), (B, knowing(4))];
    let mut rig = Rig::new(Fixture::new(record(&[A, B], &[])), &[], &answers);
    let bases = rig.told_to_follow().into_iter().map(|(_, it)| (it.source, it.shared_by_three));
    assert_eq!(Vec::from_iter(bases), [(A, LAST.at(4)); 2]);
}

/// The others are ready at once. Gives how long it then is until `C` is to be dropped.
fn wait_for_the_third(rig: &mut Rig) -> Duration {
    let began = rig.it.shared.now;
    rig.answer(W, ReplicaInfo::default());
    [A, B].into_iter().for_each(|drive| rig.ack(drive, true));
    while rig.it.proposed().is_none() {
        rig.advance(Duration::from_millis(1));
    }
    rig.it.shared.now - began
}

/// The proposal to drop it loses to a manager's change, and the group peers again.
#[test]
fn a_copy_that_was_just_found_late_is_not_waited_for_afresh() {
    let mut rig = Rig::syncing_all_three();
    let silence = rig.it.shared.timing.silence;
    assert!(wait_for_the_third(&mut rig) > silence);
    for (pause, is_patient) in [(Duration::ZERO, false), (silence, true)] {
        rig.it.pass(pause);
        rig = Rig::new(rig.it, &[], &[A, B, C].map(|it| (it, at(5))));
        assert_eq!(wait_for_the_third(&mut rig) > silence / 3, is_patient);
    }
}

/// Every 10 ms, `C` says how long its drive has been at its oldest request.
#[test]
fn a_drive_that_hangs_while_its_group_peers_is_told_from_one_with_much_to_sync() {
    for (has_hung, budget) in [(true, 75..110), (false, 450..500)] {
        let mut rig = Rig::syncing_all_three();
        rig.answer(W, ReplicaInfo::default());
        [A, B].into_iter().for_each(|drive| rig.ack(drive, true));
        let mut waited = 0;
        while rig.it.proposed().is_none() {
            waited += 10;
            let drive_micros = if has_hung { waited * 1000 } else { 60_000 };
            let ack = Ack { serial: waited.into(), drive_micros, ..Ack::default() };
            rig.peering.handle_ack(rig.it.shared.now, C, 1, ack);
            rig.advance(Duration::from_millis(10));
        }
        assert!(budget.contains(&waited), "{waited} ms");
    }
}

/// A and B have dropped C, and have been activated in no epoch since.
fn after_a_drop() -> Rig {
    let before = record(&[A, B, C], &[]);
    let (group, config, counted, witnesses) = (before.id, before.config, vec![A, B], Vec::new());
    let proposal = Proposal { group, config, primary: A, counted, witnesses, close_vote: false };
    let record = before.after(&proposal).unwrap().succeeding(&before, config);
    Rig::new(Fixture::new(record), &[], &[(A, at(5)), (B, at(5))])
}

impl Rig {
    /// Says whether the copies are then told to follow.
    fn hear_from(&mut self, manager: u16, orders: &Orders) -> bool {
        let shared = &mut self.it.shared;
        shared.endorsements.hear(shared.post.me, ManagerId(manager), orders);
        self.advance(INSTANT);
        !self.told_to_follow().is_empty()
    }

    fn route_in_orders(&self) -> Orders {
        let vote = holdfast_map::Vote::one_of(3, 0);
        Orders { routes: vec![self.it.route.clone()], vote, ..Orders::default() }
    }
}

#[test]
fn no_copy_is_activated_under_a_drop_until_most_managers_have_sent_it() {
    let mut rig = after_a_drop();
    let (orders, mut of_a_fork) = (rig.route_in_orders(), rig.route_in_orders());
    of_a_fork.routes[0].record.last_drop.as_mut().unwrap().drive = B;
    assert!(!rig.hear_from(0, &orders) && !rig.hear_from(0, &orders));
    assert!(!rig.hear_from(1, &of_a_fork));
    assert!(rig.hear_from(2, &orders));
    assert!(rig.it.shared.post.for_manager.is_empty());
}

/// The shard has reported with no sign of the drop, while a manager's word for it was on its way. That
/// manager may have restarted before the report, and have testified for the dropped copy since.
#[test]
fn the_word_of_a_manager_counts_only_if_it_has_outlived_the_last_report() {
    let Rig { mut it, .. } = after_a_drop();
    let (earlier, reported) = (it.shared.now, it.shared.now + INSTANT);
    (it.shared.now, it.shared.endorsements.reported) = (reported, Some(reported));
    let mut rig = Rig::new(it, &[], &[(A, at(5)), (B, at(5))]);
    let (orders, late) = (rig.route_in_orders(), ManagerId(1));
    rig.it.shared.endorsements.handle_pong(ManagerId(0), reported);
    rig.it.shared.endorsements.handle_pong(late, earlier);
    assert!(!rig.hear_from(0, &orders) && !rig.hear_from(1, &orders));

    rig.it.shared.endorsements.handle_down(late);
    rig.it.shared.endorsements.handle_pong(late, reported);
    assert!(!rig.hear_from(0, &orders), "one process has answered for another");
    assert!(rig.hear_from(1, &orders));
}

#[test]
fn a_primary_that_has_one_managers_word_asks_for_the_others() {
    let mut rig = after_a_drop();
    let orders = rig.route_in_orders();
    assert!(!rig.hear_from(0, &orders));
    rig.advance(rig.it.shared.timing.redial());
    let record = rig.it.route.record.clone();
    assert_eq!(rig.it.shared.post.for_manager, [ToManager::AskToEndorse(record.id)]);
    rig.advance(rig.it.shared.timing.patience());
    assert_eq!(rig.peering.stall(&rig.it.cx()), Some(Stall::NeedsManager));

    assert!(rig.hear_from(1, &orders));
    assert_eq!(rig.peering.stall(&rig.it.cx()), None);
}

/// So a group that has served since its last drop needs no manager in order to peer again.
#[test]
fn a_copy_that_has_been_activated_under_a_drop_shows_that_it_was_endorsed() {
    let Rig { it, .. } = after_a_drop();
    let activated = Epoch { config: it.route.record.config, round: 1 };
    let mut rig = Rig::new(it, &[], &[(A, at(5)), (B, ReplicaInfo { activated, ..at(5) })]);
    assert_eq!(rig.told_to_follow().len(), 2);
}

/// `C` is on probation, and the witness `W` is the only standby. It has hung, or else it never takes its delta.
#[test]
fn a_copy_on_probation_is_counted_in_the_change_that_drops_the_last_witness() {
    let caught_up = ReplicaInfo { caught_up_in: LAST, ..ReplicaInfo::default() };
    let resting = ReplicaInfo { resting: true, ..caught_up.clone() };
    let behind = ReplicaInfo::default();
    for (said, counted) in [(caught_up, &[A, B, C][..]), (resting, &[A, B]), (behind, &[A, B])] {
        for has_hung in [true, false] {
            let (on_probation, excused) = (Some(C), vec![C]);
            let it = Fixture::new(GroupRecord { on_probation, excused, ..record(&[A, B], &[W]) });
            // An attempt with another witness has been activated since, but wrote nothing.
            let voter = ReplicaInfo { activated: Epoch { round: 2, ..LAST }, ..at(5) };
            let mut answers = vec![(A, voter.clone()), (B, voter), (C, said.clone())];
            answers.extend((!has_hung).then(|| (W, ReplicaInfo::default())));
            let mut rig = Rig::new(it, &[], &answers);
            if has_hung {
                rig.answer_again(&[A, B]);
            } else {
                [A, B].into_iter().for_each(|drive| rig.ack(drive, true));
                rig.advance(Duration::ZERO);
                rig.advance(rig.it.shared.timing.patience() + INSTANT);
            }
            assert_eq!(rig.it.proposed(), Some((counted.to_vec(), vec![])), "{said:?} {has_hung}");
        }
    }
}
