//! The rules about the map's quorums hold in every state within these bounds, and fail as soon as any
//! one is left out.

use holdfast_model::quorums::{Quorums, Rule};

const OLD_MAP: Option<&str> = Some("no old map is confirmed");
const UNDONE: Option<&str> = Some("no fork undoes a command");

fn violation(forks: bool, without: Option<Rule>) -> Option<&'static str> {
    let verdict = Quorums { changes: 3, forks, without }.check(2);
    println!("without {without:?}: {verdict:?}");
    let has_reached = |it| without.is_some() || verdict.reached.contains(&it);
    assert!(has_reached("half make themselves a majority"));
    assert!(!forks || has_reached("a fork finishes a command"));
    verdict.violation.map(|(property, _)| property)
}

#[test]
fn holds_while_the_electorate_changes_and_etcd_is_restored_or_rebuilt() {
    assert_eq!(violation(false, None), None);
}

#[test]
fn holds_while_the_electorate_changes_and_etcd_is_restored_or_forked() {
    assert_eq!(violation(true, None), None);
}

#[test]
fn fails_if_readers_and_writers_need_not_meet() {
    use Rule::*;
    for rule in [NoteElections, BothConfirm, ConfirmByMajority, RebuildByMajority] {
        assert_eq!(violation(false, Some(rule)), OLD_MAP, "{rule:?}");
    }
}

#[test]
fn fails_if_drives_that_have_failed_are_left_out() {
    assert_eq!(violation(false, Some(Rule::CountFailedDrives)), OLD_MAP);
}

#[test]
fn fails_if_half_of_the_drives_may_change_a_volume() {
    assert_eq!(violation(true, Some(Rule::ChangeByMajority)), UNDONE);
}

#[test]
fn fails_if_both_halves_may_take_the_casting_vote() {
    for rule in [Rule::ManagersBreakTies, Rule::TestifyAfterNoting] {
        assert_eq!(violation(true, Some(rule)), UNDONE, "{rule:?}");
    }
}
