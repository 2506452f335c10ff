//! Recovery after `W` has taken the place of `C` by the sixth operation of an epoch.

use holdfast_map::Proposal;
use holdfast_wire::peer::{Delta, Lineage};

use super::*;
use crate::context::fixture::{A, B, C, W, record};
use crate::copy::tail::{Way, judge_shared};

const EPOCH: Epoch = Epoch { config: 2, round: 1 };
const CHANGE: u64 = 6;

fn version(number: u64) -> Version {
    EPOCH.at_after(number, (number >= CHANGE).into())
}

fn changed() -> GroupRecord {
    let (whole, counted, witnesses) = (record(&[A, B, C], &[]), vec![A, B], vec![W]);
    let drop =
        Proposal { group: whole.id, config: 2, primary: A, counted, witnesses, close_vote: false };
    whole.after(&drop).unwrap()
}

fn copy(number: u64) -> ReplicaInfo {
    let (head, lineage) = (version(number), Lineage::default().extended_to(version(number)));
    ReplicaInfo { activated: EPOCH, head, lineage, is_whole: true, ..ReplicaInfo::default() }
}

/// It has followed since the fourth.
fn witness(number: u64) -> ReplicaInfo {
    let (base, is_whole, is_of_survivor) = (version(4), false, false);
    let delta =
        Delta { base, is_whole, is_of_survivor, epoch: EPOCH, settled: base, intact_through: None };
    ReplicaInfo { activated: Epoch::ZERO, delta: Some(delta), is_whole: false, ..copy(number) }
}

fn second_of(own: u64, others: &[(DriveId, &ReplicaInfo)]) -> Option<Seconded> {
    second::find(&changed(), others, (A, &copy(own)))
}

#[test]
fn a_witness_that_has_taken_the_change_is_not_taken_for_idle() {
    let rolled_forward = Some(Seconded::AfterRollingForward(W));
    assert_eq!(second_of(6, &[(W, &witness(9)), (C, &copy(6))]), rolled_forward);
    assert_eq!(second_of(5, &[(W, &witness(5)), (C, &copy(5))]), Some(Seconded::AsItIs));
    assert_eq!(second_of(6, &[(C, &copy(6))]), None);
}

#[test]
fn a_late_witness_rolls_forward_no_image_from_before_its_delta() {
    assert!(second_of(4, &[(W, &witness(9))]).is_some());
    assert_eq!(second_of(3, &[(W, &witness(9))]), None);
}

/// It has come back, and skipped the seventh.
fn returned() -> ReplicaInfo {
    ReplicaInfo { is_whole: false, intact_through: Some(version(CHANGE)), ..copy(9) }
}

#[test]
fn a_head_shows_no_write_that_was_skipped() {
    assert!(holds(&returned(), version(6)) && !holds(&returned(), version(7)));
    let (idle, own) = (witness(5), returned());
    assert!(!successor::is_up_to_date(&changed(), &[(C, &own), (W, &idle)], C, &own, 1));
}

#[test]
fn the_dropped_copy_seconds_no_fallback_source() {
    let (image, damaged, dropped) = (copy(7), copy(9), copy(6));
    let chosen = source(&changed(), &[(A, &image), (B, &damaged), (C, &dropped)], B, &[B]);
    assert_eq!(chosen, Err(Stall::NewestIsDamaged { intact: A }));
}

#[test]
fn voters_go_back_only_to_a_drive_that_their_next_write_waited_for() {
    let way = |drive, said: ReplicaInfo| {
        let (own, said) = (copy(9), ReplicaInfo { unbroken: true, ..said });
        judge_shared(&changed(), &[(A, &own), (B, &own), (drive, &said)], (A, &own), &[])
    };
    assert!(matches!(way(W, witness(7)), Ok(Way::BackTo(W))));
    assert!(matches!(way(C, copy(5)), Ok(Way::BackTo(C))));
    assert!(
        !matches!(way(W, witness(5)), Ok(Way::BackTo(_))),
        "it lacks saved writes of its backlog"
    );
    assert!(!matches!(way(C, copy(6)), Ok(Way::BackTo(_))), "it was sent no more");
}
