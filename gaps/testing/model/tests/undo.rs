//! The rules about the blocks beneath unsettled writes hold in every state within the bounds, and fail as
//! soon as any one is left out.

use holdfast_model::undo::{Rule, Undo};

fn violation_without(without: Option<Rule>) -> Option<&'static str> {
    Undo { without }.check(1).violation.map(|(property, _)| property)
}

#[test]
fn holds_wherever_a_history_is_cut_off() {
    assert_eq!(violation_without(None), None);
}

#[test]
fn fails_if_nothing_is_kept() {
    let property = "a copy that has missed nothing loses nothing";
    for rule in [Rule::KeepWhatLiesBeneath, Rule::FillingWaitsUntilSettled] {
        assert_eq!(violation_without(Some(rule)), Some(property), "{rule:?}");
    }
}

#[test]
fn fails_if_a_copy_with_a_gap_believes_what_it_has_kept() {
    for rule in [Rule::OnlyIfComplete, Rule::SyncsNoteTheirGap, Rule::GapsAreFilledForGood] {
        assert_eq!(violation_without(Some(rule)), Some("no stale block is uncovered"), "{rule:?}");
    }
}
