//! No woken original makes a read stale, and each listener's check is needed for that.

use holdfast_model::starts::{Rule, Starts};

#[test]
fn holds_whenever_the_originals_wake() {
    let verdict = Starts { without: None }.check(2);
    println!("{verdict:?}");
    assert_eq!((verdict.violation, verdict.reached.len()), (None, 1));
}

#[test]
fn fails_without_any_one_rule() {
    use Rule::*;
    for rule in [
        ManagersCheck,
        PeersRemember,
        RoutesHaveCounts,
        ConfigsHaveCounts,
        GatewaysName,
        OnlyAcceptedCounts,
    ] {
        let violation = Starts { without: Some(rule) }.check(1).violation;
        println!("{rule:?}: {violation:?}");
        assert!(violation.is_some(), "{rule:?}");
    }
}
