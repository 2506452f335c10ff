//! The rules about what a head proves hold in every state within the bounds, and fail as soon as any
//! one is left out.

use holdfast_model::proofs::{Proofs, Rule};

fn violation_without(without: Option<Rule>) -> Option<&'static str> {
    let verdict = Proofs { without }.check(1);
    println!("without {without:?}: {verdict:?}");
    verdict.violation.map(|(property, _)| property)
}

#[test]
fn holds_while_syncs_are_begun_and_abandoned() {
    assert_eq!(violation_without(None), None);
}

#[test]
fn fails_if_only_what_is_settled_is_a_proof() {
    assert_eq!(violation_without(Some(Rule::HeadIsAProof)), Some("a good block is proven"));
}

#[test]
fn fails_if_a_head_is_believed_in_the_middle_of_a_sync() {
    for rule in [Rule::NoteWhatIsTakenBack, Rule::NoteBeforeTheHeadMoves] {
        assert_eq!(violation_without(Some(rule)), Some("no stale block is proven"), "{rule:?}");
    }
}
