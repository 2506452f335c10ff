//! Drives that fail, and drives that lie.
//!
//! Invariant: a failing drive costs no acknowledged change. A lying one can, but the store still
//! shows exactly a prefix of its history or says what is lost, so its heads never vouch for data
//! that it lacks and other copies can repair it.

use holdfast_drive::sim::Faults;
use holdfast_store::{Failure, OpenError, Refusal};
use rand::Rng;

use crate::campaign::{SHADOWS, Tally, campaign, campaign_by_method, campaign_from};
use crate::model::{Damage, Step};
use crate::rig::Rig;
use crate::workload::{Workload, pick};

fn warmed_up(seed: u64) -> (Rig, Workload) {
    let mut rig = Rig::varied_or_large(seed);
    let mut work = Workload::new(seed, rig.store().space().capacity);
    work.always_move_head = true;
    let actions = work.random.random_range(0..1500);
    work.run(&mut rig, actions);
    (rig, work)
}

#[test]
fn a_failed_write_or_barrier_stops_the_store_and_loses_nothing() {
    let tally = campaign(1000, |seed, tally| {
        let (mut rig, mut work) = warmed_up(seed);
        for _ in 0..5 {
            let (write_error, barrier_error) = pick(&mut work.random, &[(0.02, 0.0), (0.0, 0.1)]);
            let faults = Faults { write_error, barrier_error, ..Faults::default() };
            rig.drive.set_faults(faults);
            run_into_failure(&mut rig, &mut work, tally);
            if work.random.random() {
                rig.kill();
            } else {
                rig.power_cut();
            }
            // Recovery meets the same faults, and must not open a store on the strength of them.
            let errors =
                |rig: &Rig| rig.drive.counters().write_errors + rig.drive.counters().barrier_errors;
            let before = errors(&rig);
            let opened = rig.open(false);
            rig.drive.set_faults(Faults::default());
            assert_eq!(opened.is_ok(), errors(&rig) == before, "{opened:?}");
            if opened.is_err() {
                tally.hit("failed recoveries");
                rig.kill();
                rig.open(false).unwrap();
            }
            rig.verify();
            rig.audit();
        }
    });
    tally.require_each(&["failed writes", "failed barriers", "failed recoveries"]);
}

fn run_into_failure(rig: &mut Rig, work: &mut Workload, tally: &mut Tally) {
    let before = rig.drive.counters();
    work.run(rig, 1000);
    let after = rig.drive.counters();
    match &rig.failure {
        Some(Failure::Write { .. }) => tally.hit("failed writes"),
        Some(Failure::Barrier(_)) => tally.hit("failed barriers"),
        other => {
            assert_eq!(*other, None);
            let errors = [before, after].map(|c| (c.write_errors, c.barrier_errors));
            return assert_eq!(errors[0], errors[1], "an error went unnoticed");
        }
    }
    // Later successes prove nothing: the drive may have dropped its cache with the error.
    let acknowledged = rig.history.acknowledged;
    assert_eq!(rig.submit(Step::Starts(1)), Err(Refusal::Failed));
    rig.settle();
    assert_eq!(rig.history.acknowledged, acknowledged, "acknowledged after a failure");
}

#[test]
fn a_read_error_is_never_taken_for_the_end_of_the_journal() {
    let tally = campaign(3000, |seed, tally| {
        let (mut rig, mut work) = warmed_up(seed);
        rig.damage = Damage::Possible;
        let read_error = pick(&mut work.random, &[0.02, 0.2, 0.6]);
        rig.drive.set_faults(Faults { read_error, ..Faults::default() });
        let actions = pick(&mut work.random, &[0, 300]);
        work.run(&mut rig, actions);
        rig.power_cut();
        let opened = rig.open(false);
        rig.drive.set_faults(Faults::default());
        if opened.is_err() {
            tally.hit("refused to open");
            rig.open(false).expect("a refusal harms nothing");
        }
        rig.verify();
        rig.audit();
        tally.add("read errors", rig.drive.counters().read_errors);
    });
    tally.require_each(&["read errors", "refused to open"]);
}

fn lies(work: &mut Workload) -> Faults {
    let (honest, chance) = (Faults::default(), pick(&mut work.random, &[0.01, 0.05, 0.3]));
    let lies = [
        Faults { lost_write: chance, ..honest },
        Faults { misdirected_write: chance, ..honest },
        Faults { ignored_barrier: pick(&mut work.random, &[0.5, 1.0]), ..honest },
        Faults { bit_rot: chance, ..honest },
    ];
    pick(&mut work.random, &lies)
}

#[test]
fn a_lying_drive_yields_a_prefix_or_an_error() {
    let [tally, with_fua] = campaign_by_method(6000, lie_and_reopen);
    for tally in [&tally, &with_fua] {
        tally.require_each(&[
            "lost writes",
            "misdirected writes",
            "ignored barriers",
            "rotted blocks",
        ]);
        tally.require_each(&["opened whole", "salvaged"]);
        assert!(
            tally.count("nodes found lost late") <= 1 + tally.count("stores that answered") / 1000
        );
    }
    // About 330 stores lose both copies of a page or a node. A store must not give up more readily.
    tally.require("stores that answered", 5600);
    with_fua.require("stores that answered", 2750);
}

#[test]
fn so_does_one_with_shadows() {
    for tally in campaign_from(SHADOWS, 600, lie_and_reopen) {
        tally.require_each(&["lost writes", "ignored barriers", "opened whole", "salvaged"]);
    }
}

fn lie_and_reopen(seed: u64, tally: &mut Tally) {
    let (mut rig, mut work) = warmed_up(seed);
    rig.damage = Damage::Possible;
    rig.drive.set_faults(lies(&mut work));
    let actions = pick(&mut work.random, &[30, 200, 1000]);
    work.run(&mut rig, actions);
    rig.drive.set_faults(Faults::default());
    // Once a store has written a seal honestly, no loss can pass for a torn tail.
    let has_seal = work.random.random();
    if has_seal && rig.failure.is_none() {
        rig.submit(Step::Starts(u64::MAX)).unwrap();
        rig.settle();
    }
    assert!(matches!(rig.failure, None | Some(Failure::LostNode { .. })), "{:?}", rig.failure);
    let has_seal = has_seal && rig.failure.is_none();
    rig.power_cut();
    let counters = rig.drive.counters();
    tally.add("lost writes", counters.lost_writes);
    tally.add("misdirected writes", counters.misdirected_writes);
    tally.add("ignored barriers", counters.ignored_barriers);
    tally.add("rotted blocks", counters.rotted_blocks);
    if reopen_after_lies(&mut rig, has_seal, tally) {
        tally.hit("stores that answered");
        // What the lies left must stay as it was found, under new writes and a second cut.
        let left_by_lies = rig.drive.image().clone();
        work.run(&mut rig, 200);
        rig.power_cut();
        rig.open(false).expect("the drive has been honest since it last opened");
        match (rig.try_survey(), &rig.failure) {
            (Some(found), _) => _ = rig.history.resume_from(&found, rig.damage),
            // No read needs a node whose entries are all hidden, so its loss can show late.
            (None, Some(Failure::LostNode { blocks })) => {
                let is_as_left = |at: &u64| rig.drive.image().block(*at) == left_by_lies.block(*at);
                assert!(blocks.iter().all(is_as_left), "a node was lost by an honest drive");
                tally.hit("nodes found lost late");
            }
            (None, failure) => panic!("{failure:?}"),
        }
    }
}

/// False if the store says that it cannot be opened at all.
fn reopen_after_lies(rig: &mut Rig, has_seal: bool, tally: &mut Tally) -> bool {
    let outcome = match rig.open(false) {
        Ok(()) if has_seal => Ok("opened whole"),
        Ok(()) => {
            rig.history.acknowledged = 0;
            Ok("opened, perhaps short")
        }
        Err(OpenError::HistoryLost { .. }) => rig.open(true).map(|()| {
            rig.history.lower_expectations(0);
            "salvaged"
        }),
        Err(error) => Err(error),
    };
    match outcome {
        Ok(outcome) => tally.hit(outcome),
        Err(OpenError::Failed(Failure::Metadata { .. })) => {
            tally.hit("beyond salvage");
            return false;
        }
        Err(OpenError::Foreign) if rig.drive.counters().misdirected_writes > 0 => {
            assert!([0, 1].iter().all(|n| !rig.drive.image().block(*n).starts_with(b"HOLDFAST")));
            tally.hit("front overwritten");
            return false;
        }
        Err(error) => panic!("{error}"),
    }
    // A start does not read the whole index, so this is where a node that was lost twice shows.
    let Some(found) = rig.try_survey() else {
        assert!(
            matches!(rig.failure, Some(Failure::LostNode { .. } | Failure::Unreadable { .. })),
            "{:?}",
            rig.failure
        );
        tally.hit("beyond salvage");
        return false;
    };
    rig.history.resume_from(&found, rig.damage);
    true
}
