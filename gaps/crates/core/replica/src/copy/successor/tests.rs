use holdfast_block::{Epoch, GroupId};
use holdfast_map::{Member, Proposal, RackId};
use holdfast_wire::peer::{Delta, Lineage};

use super::*;

const A: DriveId = DriveId(1);
const B: DriveId = DriveId(2);
const C: DriveId = DriveId(3);
/// The new member, and the standby that is the other witness.
const N: DriveId = DriveId(4);
const W: DriveId = DriveId(5);
/// With three copies, and then with `A` alone.
const BEFORE: Epoch = Epoch { config: 1, round: 1 };
const ALONE: Epoch = Epoch { config: 2, round: 1 };

fn record() -> GroupRecord {
    let (group, members) = (GroupId(0), [A, B, C].map(|drive| (drive, RackId(drive.0))));
    let mut record = GroupRecord { standbys: vec![W], ..GroupRecord::found(group, &members) };
    record.members.push(Member::uncounted(N, RackId(N.0)));
    let (counted, witnesses) = (vec![A], vec![N, W]);
    let alone = Proposal { group, config: 1, primary: A, counted, witnesses, close_vote: true };
    record.after(&alone).unwrap()
}

fn old_copy(sequence: u64) -> ReplicaInfo {
    let head = BEFORE.at(sequence);
    let lineage = Lineage::default().extended_to(head);
    ReplicaInfo { activated: BEFORE, head, lineage, ..ReplicaInfo::default() }
}

/// The survivor had seven writes when it went on, of which five were settled.
fn witness(sequence: u64) -> ReplicaInfo {
    let head = ALONE.at(sequence);
    let lineage = old_copy(7).lineage.extended_to(head);
    ReplicaInfo { head, lineage, ..ReplicaInfo::default() }
}

fn with_delta(sequence: u64) -> ReplicaInfo {
    let base = BEFORE.at(5);
    let delta = Some(Delta {
        base,
        is_whole: false,
        is_of_survivor: true,
        epoch: ALONE,
        settled: base,
        intact_through: None,
    });
    ReplicaInfo { delta, ..witness(sequence) }
}

fn search(answers: &[(DriveId, ReplicaInfo)]) -> Search {
    find(&record(), &Vec::from_iter(answers.iter().map(|(drive, said)| (*drive, said))))
}

fn found(successor: DriveId, latest: DriveId, second: Option<DriveId>) -> Search {
    Search::Found(Succession { successor, latest, second })
}

#[test]
fn an_old_copy_succeeds_with_a_delta_that_is_seconded() {
    let seconded_by =
        |sequence| search(&[(B, old_copy(5)), (N, with_delta(3)), (W, witness(sequence))]);
    assert_eq!(seconded_by(3), found(B, N, None));
    assert_eq!(seconded_by(4), found(B, N, Some(W)));
}

#[test]
fn a_delta_with_no_second_must_not_have_restarted() {
    assert_eq!(search(&[(B, old_copy(5)), (N, with_delta(3))]), Search::Unproven(N));
    let unbroken = ReplicaInfo { unbroken: true, ..with_delta(3) };
    assert_eq!(search(&[(B, old_copy(5)), (N, unbroken)]), found(B, N, None));
}

#[test]
fn a_delta_ends_with_its_epoch() {
    let head = Epoch { round: 2, ..ALONE }.at(1);
    let moved_on = ReplicaInfo { unbroken: true, head, ..with_delta(3) };
    assert_eq!(search(&[(B, old_copy(5)), (N, moved_on)]), Search::Nobody);
}

#[test]
fn a_copy_that_lacks_the_base_succeeds_nobody() {
    let known_image = ReplicaInfo { outdated: true, ..old_copy(6) };
    let catching_up = ReplicaInfo { activated: BEFORE, ..witness(3) };
    let has_taken_it_back = ReplicaInfo { intact_through: Some(BEFORE.at(4)), ..old_copy(6) };
    for copy in [old_copy(4), known_image, catching_up, has_taken_it_back] {
        assert_eq!(search(&[(B, copy), (N, with_delta(3)), (W, witness(3))]), Search::Nobody);
    }
}

/// It was recruited, and the survivor was lost before it had been activated.
#[test]
fn a_copy_that_has_caught_up_holds_the_base_without_having_been_activated() {
    let recruit = ReplicaInfo { is_whole: true, ..witness(2) };
    assert_eq!(search(&[(B, recruit), (N, with_delta(3)), (W, witness(3))]), found(B, N, None));
}

/// It is an image from before the base, and has since been given the survivor's head with its delta.
#[test]
fn a_delta_is_not_taken_for_a_whole_copy() {
    let own = ReplicaInfo { delta: with_delta(0).delta, ..old_copy(7) };
    assert!(!holds_through(&record(), &own, BEFORE.at(5)));
}

#[test]
fn the_copy_with_the_fewest_writes_that_were_cut_off_is_chosen() {
    let chosen =
        |b, c| search(&[(B, old_copy(b)), (C, old_copy(c)), (N, with_delta(3)), (W, witness(3))]);
    assert_eq!(chosen(8, 6), found(C, N, None));
    assert_eq!(chosen(9, 8), found(C, N, None));
    assert_eq!(chosen(7, 8), found(B, N, None));
}

#[test]
fn a_member_that_has_caught_up_succeeds_by_itself() {
    let whole = ReplicaInfo { settled: ALONE.at(2), ..with_delta(3) };
    assert_eq!(search(&[(N, whole), (W, witness(3))]), found(N, N, None));
}

#[test]
fn an_old_copy_goes_on_as_it_is_only_if_two_drives_show_that_nothing_was_saved_since() {
    let mut answers = vec![(B, old_copy(6)), (C, old_copy(5)), (N, ReplicaInfo::default())];
    assert_eq!(search(&answers), Search::Unproven(B));
    answers.push((W, ReplicaInfo::default()));
    assert_eq!(search(&answers), found(B, B, None));
}

/// `C` was dropped for the standby `W`, and `A` and `B` are silent.
fn without_c() -> GroupRecord {
    let (group, members) = (GroupId(0), [A, B, C].map(|drive| (drive, RackId(drive.0))));
    let record = GroupRecord { standbys: vec![W], ..GroupRecord::found(group, &members) };
    let (counted, witnesses) = (vec![A, B], vec![W]);
    let drop = Proposal { group, config: 1, primary: A, counted, witnesses, close_vote: true };
    record.after(&drop).unwrap()
}

fn trusting(drive: DriveId) -> GroupRecord {
    GroupRecord { trusted: Some(drive), ..without_c() }
}

fn standby(sequence: u64) -> ReplicaInfo {
    let delta = with_delta(sequence).delta.map(|it| Delta { is_of_survivor: false, ..it });
    ReplicaInfo { delta, ..witness(sequence) }
}

#[test]
fn an_old_copy_and_a_standby_go_on_only_once_the_copies_are_written_off() {
    let (old, running) = (old_copy(5), ReplicaInfo { unbroken: true, ..standby(3) });
    assert_eq!(find(&without_c(), &[(C, &old), (W, &running)]), Search::Unproven(W));
    let written_off = GroupRecord { copies_written_off: true, ..without_c() };
    assert_eq!(find(&written_off, &[(C, &old), (W, &running)]), found(C, W, None));
}

/// The survivor had `B` counted, and was lost before that had activated.
#[test]
fn a_copy_that_has_just_been_counted_succeeds_the_survivor_unless_it_would_give_blocks_up() {
    let (group, counted, witnesses) = (GroupId(0), vec![A, B], vec![W]);
    let count = Proposal { group, config: 2, primary: A, counted, witnesses, close_vote: true };
    let record = record().after(&count).unwrap();
    let delta = standby(3).delta.map(|it| Delta { epoch: Epoch { config: 3, round: 1 }, ..it });
    let running = ReplicaInfo { unbroken: true, delta, ..standby(3) };
    let search = |sequence| {
        find(&record, &[(B, &ReplicaInfo { is_whole: true, ..witness(sequence) }), (W, &running)])
    };
    assert_eq!(search(3), found(B, W, None));
    assert_eq!(search(4), Search::Unproven(W));
}

#[test]
fn a_standby_that_has_restarted_needs_an_operator() {
    let answers = [(C, &old_copy(5)), (W, &standby(3))];
    let written_off = GroupRecord { copies_written_off: true, ..without_c() };
    assert_eq!(find(&written_off, &answers), Search::Unproven(W));
    assert_eq!(find(&trusting(W), &answers), found(C, W, None));
}

/// The record changed, and the power went before the witness had its first operation.
#[test]
fn an_old_copy_beside_one_idle_witness_needs_an_operator() {
    let answers = [(C, &old_copy(5)), (W, &ReplicaInfo::default())];
    let written_off = GroupRecord { copies_written_off: true, ..without_c() };
    assert_eq!(find(&written_off, &answers), Search::Unproven(C));
    assert_eq!(find(&trusting(C), &answers), found(C, C, None));
}

/// It lacks what the next epoch began with, which a guest may have read.
#[test]
fn a_standbys_delta_is_void_in_a_later_epoch_even_if_it_is_trusted() {
    let head = Epoch { round: 2, ..ALONE }.at(1);
    let moved_on = ReplicaInfo { head, ..standby(3) };
    assert_eq!(find(&trusting(W), &[(C, &old_copy(5)), (W, &moved_on)]), Search::Nobody);
}

/// Nothing had been written when the copy was dropped, so the standby has everything.
#[test]
fn a_standby_is_never_the_successor() {
    let delta = standby(3).delta.map(|it| Delta { base: Version::ZERO, ..it });
    let answers = [(C, &ReplicaInfo::default()), (W, &ReplicaInfo { delta, ..standby(3) })];
    assert_eq!(find(&trusting(W), &answers), found(C, W, None));
}

/// `C` is a witness too, but lacks the later base of its own delta.
#[test]
fn a_successor_that_is_ahead_of_the_standby_is_its_second() {
    let mut record = trusting(W);
    record.witnesses.push(holdfast_map::Witness { drive: C, since: ALONE.config });
    let delta = with_delta(4).delta.map(|it| Delta { base: BEFORE.at(7), ..it });
    let ahead = ReplicaInfo { activated: BEFORE, settled: BEFORE.at(5), delta, ..witness(4) };
    assert_eq!(find(&record, &[(C, &ahead), (W, &standby(3))]), found(C, W, Some(C)));
}

/// The standby has its delta and no operation, so the epoch has saved nothing and shown nothing.
#[test]
fn a_standby_that_has_only_its_delta_is_idle() {
    let waiting = ReplicaInfo { delta: standby(0).delta, ..old_copy(7) };
    let waiting = ReplicaInfo { activated: Epoch::ZERO, ..waiting };
    let answers = [(B, old_copy(6)), (C, old_copy(5)), (N, ReplicaInfo::default()), (W, waiting)];
    assert_eq!(search(&answers), found(B, B, None));
}

/// `W` was the witness, and has been replaced by `N`, whose delta begins at `W`'s third write.
fn after_a_change_of_witness() -> (GroupRecord, ReplicaInfo) {
    let record = GroupRecord { standbys: vec![N, W], ..trusting(N) };
    let (group, counted, witnesses) = (record.id, vec![A, B], vec![N]);
    let change = Proposal { group, config: 2, primary: A, counted, witnesses, close_vote: true };
    let (epoch, base) = (Epoch { config: 3, round: 1 }, ALONE.at(3));
    let delta = standby(3).delta.map(|it| Delta { base, settled: base, epoch, ..it });
    let lineage = witness(4).lineage.extended_to(epoch.at(2));
    (
        record.after(&change).unwrap(),
        ReplicaInfo { head: epoch.at(2), lineage, delta, ..witness(0) },
    )
}

#[test]
fn an_old_copy_and_two_witnesses_are_joined_before_the_second_has_widened_its_delta() {
    let ((record, latest), old) = (after_a_change_of_witness(), old_copy(5));
    let answers = [(C, &old), (N, &latest), (W, &standby(3))];
    assert_eq!(find(&record, &answers), found(C, N, None));
    let link = Link { drive: W, base: BEFORE.at(5), through: ALONE.at(3) };
    assert_eq!(earlier_deltas(&record, &answers, C, link.through), Some(vec![link]));
}

#[test]
fn two_deltas_are_not_joined_across_a_gap() {
    let ((record, latest), old) = (after_a_change_of_witness(), old_copy(5));
    assert_eq!(find(&record, &[(C, &old), (N, &latest), (W, &standby(2))]), Search::Nobody);
    assert_eq!(find(&record, &[(C, &old), (N, &latest)]), Search::Nobody);
}

/// It was the last copy's witness, from a later base than it holds itself.
#[test]
fn an_earlier_witness_fills_the_gap_in_an_old_copy_that_has_the_latest_delta() {
    let (mut record, latest) = after_a_change_of_witness();
    (record.witnesses[0].drive, record.trusted) = (C, Some(C));
    let latest = ReplicaInfo { activated: BEFORE, settled: BEFORE.at(5), ..latest };
    assert_eq!(find(&record, &[(C, &latest), (W, &standby(3))]), found(C, C, None));
    assert_eq!(find(&record, &[(C, &latest)]), Search::Nobody);
}

#[test]
fn a_survivor_that_is_an_old_image_is_succeeded_as_if_it_were_gone() {
    use crate::copy::votes::{Verdict, judge};
    let (image, old, latest, second) = (old_copy(2), old_copy(5), with_delta(3), witness(3));
    let succession = Verdict::Succeed(Succession { successor: B, latest: N, second: None });
    assert_eq!(judge(&record(), &[(B, &old), (N, &latest), (W, &second)]), succession);
    assert_eq!(judge(&record(), &[(A, &image), (B, &old), (N, &latest), (W, &second)]), succession);
}

/// It seems to show that nothing was saved since the copy was dropped.
#[test]
fn a_known_old_image_is_no_idle_drive() {
    let old = ReplicaInfo { settled: BEFORE.at(5), ..old_copy(5) };
    assert_eq!(find(&without_c(), &[(A, &old_copy(2)), (C, &old)]), Search::Nobody);
}
