//! No stale guest is served and no honest one fails, but not if any one rule is left out.

use holdfast_model::attachments::{Front, Handovers, Rule};

const FRONTS: [Front; 3] = [Front::Nbd, Front::VhostUser, Front::Tcp];

const TWO: Handovers = Handovers {
    without: None,
    front: Front::Nbd,
    is_named: false,
    hosts: 2,
    qemus: 2,
    crashes: 0,
    orders: 0,
    forces: 0,
    losses: 0,
    saves: false,
    has_twins: false,
    has_stopped: false,
};
const THREE: Handovers = Handovers { hosts: 3, qemus: 3, ..TWO };
const FAULTS: Handovers = Handovers { crashes: 1, orders: 1, forces: 1, ..TWO };
const STOPPED: Handovers =
    Handovers { front: Front::VhostUser, has_stopped: true, crashes: 2, ..TWO };

fn violation(model: Handovers) -> Option<&'static str> {
    let verdict = model.check(2);
    println!("{model:?}: {verdict:?}");
    let situations = if model.qemus > 2 { 3 } else { 2 };
    assert!(verdict.violation.is_some() || verdict.reached.len() == situations);
    verdict.violation.map(|it| it.0)
}

fn holds_on(fronts: &[Front], model: Handovers) {
    fronts.iter().for_each(|&front| assert_eq!(violation(Handovers { front, ..model }), None));
}

#[test]
fn holds_for_three_qemus_on_three_hosts() {
    holds_on(&FRONTS, THREE);
}

#[test]
fn holds_for_named_attachments() {
    holds_on(&FRONTS, Handovers { is_named: true, ..FAULTS });
    holds_on(&[Front::VhostUser], Handovers { is_named: true, orders: 1, ..THREE });
}

#[test]
fn holds_through_a_crash_a_release_and_force() {
    holds_on(&FRONTS, FAULTS);
    holds_on(&[Front::VhostUser], Handovers { hosts: 2, orders: 1, ..THREE });
}

#[test]
fn holds_for_saved_guests() {
    holds_on(&FRONTS, Handovers { saves: true, hosts: 2, ..THREE });
}

#[test]
fn the_copies_of_a_guest_that_is_run_twice_never_take_turns() {
    holds_on(&FRONTS, Handovers { has_twins: true, hosts: 2, ..THREE });
    holds_on(&FRONTS, Handovers { has_twins: true, saves: true, crashes: 1, ..TWO });
}

#[test]
fn holds_when_a_stopped_process_redials() {
    for is_named in [false, true] {
        assert_eq!(violation(Handovers { is_named, ..STOPPED }), None);
        assert_eq!(
            violation(Handovers { is_named, crashes: 1, orders: 1, forces: 1, ..STOPPED }),
            None
        );
    }
}

#[test]
fn holds_when_etcd_is_lost() {
    holds_on(&FRONTS, Handovers { losses: 1, forces: 0, ..FAULTS });
    holds_on(&FRONTS, Handovers { losses: 1, orders: 0, ..FAULTS });
}

#[test]
fn fails_without_any_one_rule() {
    use Rule::*;
    let vhost = Handovers { front: Front::VhostUser, ..THREE };
    let tcp = Handovers { front: Front::Tcp, orders: 1, ..TWO };
    for (rule, model) in [
        (OneSuccessor, THREE),
        (AskAtTheFirstWrite, TWO),
        (HolderAdmitsNobodyNew, THREE),
        (WaitToBeHeard, vhost),
        (SaveBeforeHearing, Handovers { forces: 1, ..TWO }),
        (ListTheDeposed, Handovers { forces: 1, ..vhost }),
        (ListTheDeposed, Handovers { forces: 1, ..THREE }),
        (NoGoodbyeAfterACut, Handovers { crashes: 1, ..TWO }),
        (LookAgain, Handovers { forces: 1, ..vhost }),
        (RefuseAtTheHandshake, vhost),
        (NoteTheProcess, Handovers { crashes: 1, forces: 1, ..TWO }),
        (BarWhoHasLostWrites, Handovers { forces: 1, losses: 1, ..TWO }),
        (OnlyAGoodbyeCounts, tcp),
        (OnlyTheLatestStartCounts, Handovers { crashes: 1, ..tcp }),
        (FromIsNotHandedOn, Handovers { front: Front::Tcp, ..THREE }),
        (RefuseASecondGuest, TWO),
        (FirstWriteBarsTheSource, TWO),
        (FoundIsNoSignOfLife, STOPPED),
        (DestinationsWaitForLife, STOPPED),
        (MindTwoMachines, THREE),
        (MindLosersOnThisHost, vhost),
        (DetachWaitsForLosers, Handovers { hosts: 2, orders: 1, ..vhost }),
    ] {
        assert!(violation(Handovers { without: Some(rule), ..model }).is_some(), "{rule:?}");
    }
}
