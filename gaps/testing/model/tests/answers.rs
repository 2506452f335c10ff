//! No answer is stale under a fork and a split network, but one is if any one rule is left out.

use holdfast_model::answers::{Answers, Rule};

#[test]
fn holds_with_any_number_of_managers() {
    for managers in 1..=5 {
        let verdict = Answers { without: None, managers }.check(2);
        assert!(verdict.violation.is_none() && verdict.reached.len() == 1, "{verdict:?}");
    }
}

#[test]
fn fails_without_any_one_rule() {
    use Rule::*;
    for rule in [MostFollow, FollowAfterNoting, MostAgree, AgreeAfterArrival, ConfirmedFirst] {
        let verdict = Answers { without: Some(rule), managers: 3 }.check(2);
        assert!(verdict.violation.is_some(), "{rule:?}");
    }
}
