//! A group has one history under a fork and a split network, but not if any one rule is left out.

use holdfast_model::splits::{Rule, Splits};

fn has_one_history(without: Option<Rule>, has_no_ties: bool) -> bool {
    let verdict = Splits { without, has_no_ties }.check(2);
    println!("without {without:?}: {verdict:?}");
    assert!(without.is_some() || verdict.reached.len() == 2);
    verdict.violation.is_none()
}

#[test]
fn holds_however_the_network_is_split() {
    assert!(has_one_history(None, false));
}

#[test]
fn fails_without_any_one_rule() {
    use Rule::*;
    let for_survivors = [ManagersTestify, NoneHasRestarted, BreakTies, TestifyAfterAnnouncing];
    for rule in for_survivors.into_iter().chain([FailoverIsEndorsed, EndorsedByAReadQuorum]) {
        assert!(!has_one_history(Some(rule), false), "{rule:?}");
    }
}

/// The side without a quorum makes an ordinary failover, which needs none.
#[test]
fn breaking_ties_is_not_enough() {
    assert!(!has_one_history(Some(Rule::ManagersTestify), true));
}
