//! The planned quorums for each pool hold in every state within these bounds, let a pool go on while
//! most of the fleet is dark, and fail as soon as any one rule is left out.

use holdfast_model::pools::Rule::*;
use holdfast_model::pools::{LARGE, Pools, Rule};

const GUESTS_GO_ON: &str = "the small pool's guests go on under a restored map";

/// The broken property, and the situations that were reached.
fn check(
    changes: u8,
    dark: u8,
    without: Option<Rule>,
) -> (Option<&'static str>, Vec<&'static str>) {
    let verdict = Pools { changes, dark, without }.check(1);
    println!("{changes} changes, dark {dark:05b}, without {without:?}: {verdict:?}");
    (verdict.violation.map(|it| it.0), verdict.reached)
}

#[test]
fn holds_while_etcd_is_restored_or_forked() {
    assert_eq!(check(3, 0, None), (None, vec![GUESTS_GO_ON, "two pools go on in two histories"]));
}

#[test]
fn holds_with_a_fourth_change() {
    assert_eq!(check(4, 0, None).0, None);
}

#[test]
fn a_small_pool_goes_on_beside_a_dark_one_only_with_its_own_quorums() {
    assert_eq!(check(3, LARGE, None), (None, vec![GUESTS_GO_ON]));
    assert_eq!(check(3, LARGE, Some(EachPoolVotes)), (None, vec![]));
}

#[test]
fn fails_if_the_drives_that_note_a_change_are_not_those_that_confirm() {
    for rule in [ConfirmEachPool, AnnounceInThePool, StartInEachPool, NoteInThePool, NoteWhereItWas]
    {
        assert_eq!(check(1, 0, Some(rule)).0, Some("nobody acts on an old record"), "{rule:?}");
    }
}

#[test]
fn fails_if_a_pool_gives_out_names_by_itself() {
    assert_eq!(check(2, 0, Some(FleetKeepsNames)).0, Some("no fork undoes a command"));
}
