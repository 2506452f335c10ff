//! The rules for sharing word among groups hold in every state within the bounds, and fail as soon as
//! any one is left out.

use holdfast_model::word::{Rule, Word};

fn violation_without(without: Option<Rule>) -> Option<&'static str> {
    let verdict = Word { without }.check(1);
    println!("without {without:?}: {verdict:?}");
    verdict.violation.map(|(property, _)| property)
}

#[test]
fn holds_while_copies_stop_and_join_and_gateways_are_fenced() {
    assert_eq!(violation_without(None), None);
}

#[test]
fn fails_without_any_one_rule() {
    for rule in [
        Rule::StintEndsWithACopy,
        Rule::StintEndsWithAFence,
        Rule::StintEndsWithAJoin,
        Rule::StintsFollowTheQuestion,
        Rule::EveryShardCounts,
    ] {
        let expected = Some("no group has word from after it went out");
        assert_eq!(violation_without(Some(rule)), expected, "{rule:?}");
    }
}
