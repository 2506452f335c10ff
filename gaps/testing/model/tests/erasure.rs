//! The rules about markers and erasure hold in every state within these bounds, and fail as soon as
//! any one is left out.

use holdfast_model::erasure::{Erasure, Rule};

fn violation_without(without: Option<Rule>) -> Option<&'static str> {
    let verdict = Erasure { writes: 1, rots: 2, without }.check(2);
    println!("without {without:?}: {verdict:?}");
    assert!(without.is_some() || verdict.reached == ["every counted copy has lost the block"]);
    verdict.violation.map(|(property, _)| property)
}

#[test]
fn holds_while_copies_rot_and_are_replaced() {
    assert_eq!(violation_without(None), None);
}

#[test]
fn fails_if_an_unproven_block_is_believed() {
    for rule in [Rule::MarkerReplacesTheRest, Rule::RepairNeedsProof] {
        assert_eq!(violation_without(Some(rule)), Some("no counted copy is stale"), "{rule:?}");
    }
}

#[test]
fn fails_if_a_good_block_is_given_up() {
    use Rule::*;
    for rule in
        [MarkerSparesAProvenBlock, MarkersAreDurable, EraseOnlyBesideThreeCopies, AskBeforeErasing]
    {
        let broken = violation_without(Some(rule));
        assert_eq!(broken, Some("only damage destroys a saved block"), "{rule:?}");
    }
}

#[test]
fn fails_if_a_drive_is_erased_while_no_copy_has_been_read() {
    let check = |without| Erasure { writes: 0, rots: 3, without }.check(2).violation.map(|it| it.0);
    assert_eq!(check(None), None);
    assert_eq!(check(Some(Rule::VerifyBeforeErasing)), Some("only damage destroys a saved block"));
}

#[test]
fn fails_if_a_drive_that_was_dark_relies_on_an_old_decision() {
    let broken = violation_without(Some(Rule::AskAgainOnReturn));
    assert_eq!(broken, Some("only damage destroys a saved block"));
}
