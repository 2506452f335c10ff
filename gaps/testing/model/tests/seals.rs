//! Seals keep every saved write and make no group wait after a cut, and each of their rules is needed.

use holdfast_model::seals::Rule::{self, *};
use holdfast_model::seals::Seals;

const GOES_BACK: Option<&str> = Some("no saved block goes back");
/// The rules that a seal in the journal's ring lacks, if doubts stay as they are.
const NOT_IN_THE_RING: [Rule; 3] = [SealHasItsOwnPlace, UnsealedIsNotDoubted, OneDoubtIsEnough];

/// The violation, and whether a cut alone can make the group wait for its third drive.
fn check(without: &[Rule], harms_per_drive: u8) -> (Option<&'static str>, bool) {
    let verdict = Seals { without: without.into(), harms_per_drive }.check(1);
    assert!(verdict.violation.is_some() || verdict.reached.contains(&"a saved block is an error"));
    let waits = verdict.reached.contains(&"a cut alone makes it wait");
    (verdict.violation.map(|(property, _)| property), waits)
}

#[test]
fn holds_whatever_tears_and_rots() {
    assert_eq!(check(&[], 2), (None, false));
}

#[test]
fn a_saved_block_goes_back_without_any_of_three_rules() {
    for rule in [ReportAfterSeal, GarbledSealIsDoubted, OneDoubtIsEnough] {
        assert_eq!(check(&[rule], 2).0, GOES_BACK, "{rule:?}");
    }
}

#[test]
fn a_torn_write_costs_the_block_beneath_without_either_of_the_others() {
    for rule in [SealHasItsOwnPlace, UnsealedIsNotDoubted] {
        assert_eq!(check(&[rule], 2).0, Some("a cut alone loses no block"), "{rule:?}");
    }
}

#[test]
fn a_seal_in_the_ring_outlasts_one_harm_on_each_drive_and_still_waits() {
    assert_eq!(check(&NOT_IN_THE_RING, 1), (None, true));
    assert_eq!(check(&NOT_IN_THE_RING, 2).0, GOES_BACK);
    assert_eq!(check(&[&NOT_IN_THE_RING[..], &[ReportAfterSeal]].concat(), 1).0, GOES_BACK);
}
