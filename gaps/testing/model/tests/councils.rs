//! The set of managers can change by any number under a fork, but not if any one rule is left out.

use holdfast_model::councils::{Councils, Rule};

fn holds(lists: Vec<u8>) {
    let verdict = Councils { without: None, lists }.check(2);
    assert!(verdict.violation.is_none() && verdict.reached.len() == 1, "{verdict:?}");
    println!("{} states", verdict.states);
}

#[test]
fn holds_when_managers_are_added_removed_or_replaced() {
    holds(vec![0b001, 0b111]);
    holds(vec![0b011, 0b110]);
}

#[test]
fn holds_when_one_of_three_managers_is_replaced() {
    holds(vec![0b0111, 0b1110]);
}

#[test]
fn fails_without_any_one_rule() {
    use Rule::*;
    for rule in [CountByTheMap, MostOfTheOld, MostOfTheNew, FollowAfterNoting, HearRivalsAgain] {
        let verdict = Councils { without: Some(rule), lists: vec![0b001, 0b111] }.check(2);
        println!("{rule:?}: {:?}", verdict.violation);
        assert!(verdict.violation.is_some(), "{rule:?}");
    }
}
