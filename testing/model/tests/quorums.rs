//! The rules about the map's quorums hold in every state within these bounds, and fail as soon as any
//! one is left out.

use holdfast_model::quorums::{Quorums, Rule};

fn violation_without(without: Option<Rule>) -> Option<&'static str> {
    let verdict = Quorums { changes: 3, without }.check(2);
    println!("without {without:?}: {verdict:?}");
    assert!(without.is_some() || verdict.reached == ["a fork finishes a command"]);
    verdict.violation.map(|(property, _)| property)
}

#[test]
fn holds_while_the_electorate_changes_and_etcd_is_restored_or_forked() {
    assert_eq!(violation_without(None), None);
}

#[test]
fn fails_if_readers_and_writers_need_not_meet() {
    for rule in [Rule::NoteElections, Rule::BothConfirm, Rule::ConfirmByMajority] {
        assert_eq!(violation_without(Some(rule)), Some("no old map is confirmed"), "{rule:?}");
    }
}

#[test]
fn fails_if_half_of_the_drives_may_change_a_volume() {
    assert_eq!(violation_without(Some(Rule::ChangeByMajority)), Some("no fork undoes a command"));
}
