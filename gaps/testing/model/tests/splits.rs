//! A group has one history and no stale reads under a fork and a split network, but not if any one rule is left out.

use holdfast_model::splits::{Rule, Splits};

const FOR_READS: [Rule; 5] = [
    Rule::MostManagersLease,
    Rule::LeaseNeedsRivalsHeard,
    Rule::LeaseNeedsEveryRival,
    Rule::OnlyManagersEndorse,
    Rule::OnlyManagersBreakTies,
];

fn is_safe(without: Option<Rule>, has_no_ties: bool) -> bool {
    holds(Splits { without, has_no_ties, managers: 3, has_four_copies: false })
}

fn holds(model: Splits) -> bool {
    let without = model.without;
    let verdict = model.check(2);
    println!("without {without:?}: {verdict:?}");
    assert!(without.is_some() || verdict.reached.len() == 2);
    verdict.violation.is_none()
}

#[test]
fn holds_however_the_network_is_split() {
    assert!(is_safe(None, false));
}

#[test]
fn fails_without_any_one_rule() {
    use Rule::*;
    let for_survivors = [ManagersTestify, NoneHasRestarted, BreakTies, TestifyAfterAnnouncing];
    for rule in for_survivors.into_iter().chain([FailoverIsEndorsed]).chain(FOR_READS) {
        assert!(!is_safe(Some(rule), false), "{rule:?}");
    }
}

/// The side without a quorum makes an ordinary failover, which needs none.
#[test]
fn breaking_ties_is_not_enough() {
    assert!(!is_safe(Some(Rule::ManagersTestify), true));
}

/// Four managers take minutes.
#[test]
fn holds_with_an_even_number_of_managers_and_with_four_copies() {
    for (managers, has_four_copies) in [(2, false), (2, true), (3, true)] {
        assert!(holds(Splits { without: None, has_no_ties: false, managers, has_four_copies }));
    }
}

#[test]
fn half_of_the_managers_cannot_let_two_copies_of_four_go_on() {
    let without = Some(Rule::PairsBreakTies);
    assert!(!holds(Splits { without, has_no_ties: false, managers: 2, has_four_copies: true }));
}
