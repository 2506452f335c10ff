//! The rules about a lone survivor's last write hold in every state, and fail as soon as any one is
//! left out.

use holdfast_model::tails::{Rule, Tails};

fn violation_without(rule: Rule) -> Option<&'static str> {
    Tails { without: Some(rule) }.check(1).violation.map(|(property, _)| property)
}

#[test]
fn holds_whenever_the_write_rots() {
    let verdict = Tails { without: None }.check(1);
    assert_eq!((verdict.violation, verdict.reached), (None, vec!["a rotten write is taken back"]));
}

#[test]
fn fails_if_the_group_goes_on_with_a_write_that_only_the_survivor_has() {
    for rule in [Rule::TailComesFirst, Rule::RecruitObjects] {
        assert_eq!(violation_without(rule), Some("one rotten block loses nothing"), "{rule:?}");
    }
}

#[test]
fn fails_if_one_returning_copy_is_believed() {
    for rule in [Rule::TwoMustLackIt, Rule::MarkerDisplaces] {
        assert_eq!(violation_without(rule), Some("no block goes back"), "{rule:?}");
    }
}
