use holdfast_wire::peer::Lineage;

use super::*;
use crate::context::fixture::{A, B, C, W, record};
use crate::copy::tail::{Way, judge_damaged, judge_shared};
use crate::copy::votes::{Verdict, judge, source};

const EPOCH: Epoch = Epoch { config: 2, round: 1 };

/// It has so many operations, and has dropped so many more.
fn copy(sequence: u64, dropped: u64) -> ReplicaInfo {
    copy_in(EPOCH, sequence, dropped)
}

fn copy_in(activated: Epoch, sequence: u64, dropped: u64) -> ReplicaInfo {
    let head = activated.at(sequence);
    let lineage = Lineage::default().extended_to(head);
    let own = ReplicaInfo { activated, head, lineage, ..ReplicaInfo::default() };
    ReplicaInfo { doubted_through: Doubt::of(dropped).through(&own), ..own }
}

fn awaits(drive: DriveId) -> Verdict {
    Verdict::Stalled(Stall::TailInDoubt { missing: vec![drive] })
}

fn goes_on() -> Verdict {
    Verdict::Recount { counted: vec![A, B] }
}

#[test]
fn voters_wait_only_if_all_doubt_the_very_next_write() {
    for (a, b, verdict) in [
        (copy(5, 1), copy(5, 1), awaits(C)),
        (copy(5, 1), copy(5, u64::MAX), awaits(C)),
        (copy(5, 1), copy(3, 3), awaits(C)),
        (copy(900, 1), copy(3, 1000), awaits(C)),
        (copy(5, 1), copy(3, 2), goes_on()),
        (copy(5, 0), copy(3, u64::MAX), goes_on()),
        (copy(5, u64::MAX), copy(5, 0), goes_on()),
    ] {
        assert_eq!(judge(&record(&[A, B, C], &[]), &[(A, &a), (B, &b)]), verdict, "{a:?}\n{b:?}");
    }
}

#[test]
fn a_doubt_holds_up_nobody_once_no_drive_is_left_to_ask() {
    let (mut record, torn) = (record(&[A, B, C], &[]), copy(5, 1));
    let all = [A, B, C].map(|it| (it, &torn));
    assert_eq!(judge(&record, &all), Verdict::Proceed { authority: A });
    record.tail_given_up_on.insert(C);
    assert_eq!(
        judge(&record, &all[1..]),
        Verdict::Stalled(Stall::TailInDoubt { missing: vec![A] })
    );
    assert_eq!(judge(&record, &all[..2]), goes_on());
}

#[test]
fn a_drive_that_the_write_did_not_wait_for_settles_no_doubt() {
    let (torn, dropped) = (copy(5, 1), copy_in(Epoch { config: 1, round: 1 }, 0, 0));
    let answers = [(A, &torn), (B, &torn), (C, &dropped)];
    assert_eq!(judge(&record(&[A, B], &[W]), &answers), awaits(W));
}

#[test]
fn a_known_old_image_settles_no_doubt() {
    let torn = ReplicaInfo { settled: EPOCH.at(4), ..copy(5, 1) };
    assert_eq!(judge(&record(&[A, B, C], &[]), &[(A, &torn), (B, &copy(2, 0))]), awaits(C));
}

#[test]
fn ruined_journals_may_hide_an_epoch_with_a_witness() {
    let earlier = Epoch { config: 1, round: 1 };
    let (ruined, dropped) = (copy_in(earlier, 5, u64::MAX), copy_in(earlier, 5, 0));
    let answers = [(A, &ruined), (B, &ruined), (C, &dropped)];
    assert_eq!(judge(&record(&[A, B], &[W]), &answers), awaits(W));
}

#[test]
fn a_doubt_is_narrowed_only_by_the_receipts_of_all_its_writers() {
    let at = |sequence| Some(EPOCH.at(sequence));
    for (receipts, left) in [
        ([at(4), at(5)], 5),
        ([at(4), at(6)], 6),
        ([at(4), None], 7),
        ([at(4), Some(Version::ZERO)], 7),
    ] {
        let doubted_writers = [0, 1].map(|it| (VolumeId(it), Claim::default())).into();
        let mut said = ReplicaInfo { doubted_writers, ..copy(5, 2) };
        narrow(&mut said, |volume, _| receipts[volume.0 as usize]);
        assert_eq!(said.doubted_through, EPOCH.at(left));
    }
}

/// One of its two last writes is damaged, and the other may be saved and intact.
#[test]
fn a_damaged_history_is_not_cut_back_to_copies_that_doubt_the_rest() {
    let (record, long) = (record(&[A, B, C], &[]), copy(7, 0));
    for dropped in [0, 2] {
        let short = copy(5, dropped);
        let answers = [(A, &short), (B, &short), (C, &long)];
        let goes_back = [
            source(&record, &answers, C, &[C]).is_ok(),
            judge_shared(&record, &answers, (C, &long), &[]).is_ok(),
            matches!(judge_damaged(&record, &answers, C), Some(Verdict::Succeed(_))),
        ];
        assert_eq!(goes_back, [dropped == 0; 3]);
    }
}

fn sealing(said: ReplicaInfo) -> ReplicaInfo {
    ReplicaInfo { seals: true.into(), ..said }
}

#[test]
fn trust_in_a_copy_whose_seal_has_rotted_keeps_the_longer_history() {
    let trusting = |it| GroupRecord { trusted: Some(A), ..it };
    let (three, long) = (trusting(record(&[A, B, C], &[])), copy(7, 0));
    for dropped in [0, 2] {
        let short = sealing(copy(5, dropped));
        let trusted = ReplicaInfo { unbroken: true, ..short.clone() };
        let answers = [(A, &trusted), (B, &short), (C, &long)];
        let witness = ReplicaInfo { activated: Epoch::ZERO, ..long.clone() };
        let witnessed = judge(&trusting(record(&[A, B], &[W])), &[(A, &trusted), (W, &witness)]);
        let keeps_it = [
            source(&three, &answers, C, &[C]).unwrap().drive == C,
            matches!(judge_shared(&three, &answers, (C, &long), &[]), Ok(Way::On)),
            judge_damaged(&three, &answers, C).is_none(),
            witnessed == Verdict::RollForward { authority: A, second: W },
        ];
        assert_eq!(keeps_it, [dropped > 0; 4]);
    }
}

#[test]
fn trust_keeps_doubted_writes_in_an_unfinished_upgrade_too() {
    let record = GroupRecord { trusted: Some(A), ..record(&[A, B, C], &[]) };
    let oldest = holdfast_format::Release::PREVIOUS;
    let short: ReplicaInfo = oldest.decode(&oldest.encode(&sealing(copy(5, 2))).unwrap()).unwrap();
    let long = copy(7, 0);
    let trusted = ReplicaInfo { unbroken: true, ..short.clone() };
    let chosen = source(&record, &[(A, &trusted), (B, &short), (C, &long)], C, &[C]).unwrap();
    assert_eq!(chosen.drive, C, "writes that may be saved are taken back");
}

#[test]
fn it_takes_two_drives_to_settle_the_doubt_of_a_damaged_seal() {
    let (record, rotten, lacking) = (record(&[A, B, C], &[]), sealing(copy(5, 1)), copy(5, 0));
    let all = [(A, &rotten), (B, &lacking), (C, &lacking)];
    assert_eq!(judge(&record, &all[..2]), awaits(C));
    assert_eq!(judge(&record, &all), Verdict::Proceed { authority: A });
}

#[test]
fn a_write_that_may_have_rotted_with_its_seal_on_every_drive_stalls_the_group() {
    let (record, rotten, sound) = (record(&[A, B, C], &[]), sealing(copy(5, 1)), copy(5, 0));
    let with_third = |third| judge(&record, &[(A, &rotten), (B, &rotten), (C, third)]);
    assert_eq!(with_third(&rotten), Verdict::Stalled(Stall::NewestIsDamaged { intact: A }));
    assert_eq!(with_third(&sound), Verdict::Proceed { authority: A });
}

#[test]
fn giving_up_the_third_drive_does_not_settle_the_doubts_of_two_damaged_seals() {
    let (mut record, rotten) = (record(&[A, B, C], &[]), sealing(copy(5, 1)));
    assert_eq!(judge(&record, &[(A, &rotten), (B, &rotten)]), awaits(C));
    record.tail_given_up_on.insert(C);
    let stall = Verdict::Stalled(Stall::NewestIsDamaged { intact: A });
    assert_eq!(judge(&record, &[(A, &rotten), (B, &rotten)]), stall);
}

/// `A` alone answers. `C` may have been dropped for `W` by the next operation, and `B` and `C` are gone for good.
#[test]
fn a_doubt_may_hide_a_change_and_the_writes_that_followed_it() {
    let whole = record(&[A, B, C], &[]);
    let (group, counted, witnesses) = (whole.id, vec![A, B], vec![W]);
    let drop = holdfast_map::Proposal {
        group,
        config: 2,
        primary: A,
        counted,
        witnesses,
        close_vote: false,
    };
    let mut record = whole.after(&drop).unwrap();
    record.tail_given_up_on.extend([B, C]);
    let own = copy(5, 3);
    assert_eq!(await_missing(&record, &[(A, &own)], own.head), Ok(()));
    *record.planned = 3;
    assert_eq!(
        await_missing(&record, &[(A, &own)], own.head),
        Err(Stall::TailInDoubt { missing: vec![B, C, W] })
    );
}
