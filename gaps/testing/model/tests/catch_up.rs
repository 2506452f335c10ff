//! The rules about catching up hold in every state within these bounds, and fail as soon as any one
//! is left out.

use holdfast_model::catch_up::{CatchUp, Rule};

fn violation_without(without: Option<Rule>) -> Option<&'static str> {
    let verdict = CatchUp { writes: 5, cuts: 2, without }.check(2);
    println!("without {without:?}: {verdict:?}");
    assert!(without.is_some() || verdict.reached == ["a copy catches up after a cut"]);
    verdict.violation.map(|(property, _)| property)
}

#[test]
fn holds_while_a_copy_catches_up() {
    assert_eq!(violation_without(None), None);
}

#[test]
fn fails_if_a_sync_ends_before_the_writes_that_it_skipped_arrive() {
    let broken = violation_without(Some(Rule::AwaitTheSourcesHead));
    assert_eq!(broken, Some("a copy holds all that it calls settled"));
}

#[test]
fn fails_if_a_joiner_can_come_by_an_unsaved_write() {
    for rule in [Rule::SendOnlyWhatIsSaved, Rule::BeginOnlyOnceSaved, Rule::PullOnlyWhatHasPassed] {
        assert!(violation_without(Some(rule)).is_some(), "{rule:?}");
    }
}
