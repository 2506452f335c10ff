//! Short histories, cut at every point, with every subset of the cached blocks surviving.
//!
//! Invariant: nothing is sampled but the order in which the drive completes requests.

use bytes::Bytes;
use holdfast_block::{Block, Extent, VolumeId};
use holdfast_drive::Drive;
use holdfast_drive::blocking;
use holdfast_store::Change;

use crate::campaign::{CLEAN, SHADOWS, Tally, campaign, campaign_from};
use crate::model::Step;
use crate::rig::Rig;
use crate::workload::{change, object, version, write};

/// Keeps the number of subsets at one point within 16,384.
const MOST_VOLATILE_BLOCKS: usize = 14;

#[derive(Clone)]
enum Line {
    /// Submits and starts the I/O, without waiting for any.
    Start(Step),
    /// Waits until all so far is acknowledged.
    Await,
    /// Asks for a checkpoint, and waits until the store is quiet.
    Checkpoint,
}

use Line::{Await, Checkpoint, Start};

/// Plays `script`, and after each submission and completion hands `then` every recovered outcome.
fn explore(rig: &mut Rig, script: &[Line], tally: &mut Tally, then: &dyn Fn(&mut Rig, &mut Tally)) {
    let mut last = None;
    let mut cut_here = |rig: &mut Rig| {
        let volatile = rig.drive.volatile();
        // Only a write, a barrier or an acknowledgement changes what a cut can do.
        let point = (volatile.addresses(), rig.history.acknowledged);
        assert!(point.0.len() <= MOST_VOLATILE_BLOCKS, "the script is too long: {point:?}");
        if last.replace(point.clone()) == Some(point) {
            return;
        }
        tally.hit("crash points");
        for (seed, image) in (0..).zip(volatile.every_outcome()) {
            tally.hit("outcomes");
            then(&mut rig.twin(image, seed), tally);
        }
    };
    for line in script {
        match line {
            Start(step) => rig.submit(step.clone()).unwrap(),
            Checkpoint => rig.store().request_checkpoint(),
            Await => {}
        }
        rig.run_until(|rig| {
            while rig.start_one() {}
            cut_here(rig);
            match line {
                Start(_) => true,
                Await => rig.history.unacknowledged() == 0,
                Checkpoint => false,
            }
        });
    }
}

fn recovers(rig: &mut Rig, tally: &mut Tally) {
    rig.open(false).expect("an honest drive always opens");
    tally.add("outcomes that lack changes", rig.verify() > 0);
    rig.audit();
}

fn explore_orders(orders: u64, script: &[Line], then: &(dyn Fn(&mut Rig, &mut Tally) + Sync)) {
    let tally = campaign(orders, |seed, tally| explore(&mut Rig::small(seed), script, tally, then));
    tally.require_each(&["outcomes that lack changes"]);
}

#[test]
fn overlapping_commits() {
    let writes = [(0, 2), (1, 1), (0, 1), (1, 2)];
    let [a, b, c, d] =
        std::array::from_fn(|n| Start(write(object(0), writes[n].0, writes[n].1, n as u64 + 1)));
    explore_orders(16, &[a, b, c, Await, d, Await], &recovers);
}

/// Whole blocks that are old or new are a clean cut.
#[test]
fn shadows_and_seals_in_turn_leave_no_doubt() {
    let [a, b, c, d] =
        [(1, 1), (1, 2), (4, 3), (1, 4)].map(|(n, it)| Start(write(object(0), 0, n, it)));
    let script = [a, b, Await, c, Await, d, Await];
    let recovers_without_doubt = |rig: &mut Rig, tally: &mut Tally| {
        recovers(rig, tally);
        assert_eq!(rig.store().dropped(crate::workload::GROUP), 0);
    };
    let case = |seed, tally: &mut _| {
        explore(&mut Rig::small(seed), &script, tally, &recovers_without_doubt)
    };
    for tally in campaign_from(SHADOWS + CLEAN, 6, case) {
        tally.require_each(&["outcomes that lack changes"]);
    }
}

#[test]
fn every_kind_of_change_and_a_checkpoint() {
    let extent = Extent { object: object(0), first: 1, count: 2 };
    let script = [
        Start(write(object(0), 0, 2, 1)),
        Start(change(Change::Metadata { name: 1, value: Some(Bytes::from("note")) }, 2)),
        Checkpoint,
        Start(change(Change::Zero { extent, version: version(3) }, 3)),
        Start(change(Change::Restore { object: object(0), blocks: vec![(0, Block::ABSENT)] }, 4)),
        Start(Step::Starts(5)),
        Await,
        Start(change(Change::Delete { volume: VolumeId(1) }, 6)),
        Start(write(object(0), 1, 1, 7)),
        Checkpoint,
    ];
    explore_orders(4, &script, &recovers);
}

#[test]
fn an_overwrite_during_a_checkpoint() {
    let script = [
        Start(write(object(0), 0, 1, 1)),
        Checkpoint,
        Start(write(object(0), 0, 1, 2)),
        Checkpoint,
        Start(write(object(0), 0, 1, 3)),
        Await,
    ];
    explore_orders(4, &script, &recovers);
}

/// What the first cut left beyond a hole must stay dead when new entries fill that hole, even if
/// the caller sends the very same write again.
#[test]
fn a_second_cut_revives_nothing() {
    let first = [1, 2, 3].map(|n| Start(write(object(0), n as u16, 1, n)));
    explore_orders(2, &first, &|rig, tally| {
        rig.open(false).unwrap();
        let mut twin = rig.twin(rig.drive.image().clone(), 0);
        twin.open(false).unwrap();
        twin.verify();
        rig.history = twin.history;
        let again =
            [Start(write(object(0), 1, 1, 1)), Await, Start(write(object(0), 3, 1, 9)), Await];
        explore(rig, &again, tally, &recovers);
    });
}

#[test]
fn a_recovery_can_be_cut_anywhere() {
    let script = [
        Start(write(object(0), 0, 1, 1)),
        Await,
        Start(write(object(0), 0, 1, 2)),
        Start(write(object(1), 0, 1, 3)),
    ];
    explore_orders(4, &script, &|rig, tally| {
        let mut recovery = rig.recovery(false);
        loop {
            while let Some(request) = recovery.poll_io() {
                rig.drive.submit(rig.now, request);
            }
            let volatile = rig.drive.volatile();
            for image in volatile.every_outcome().filter(|_| !volatile.addresses().is_empty()) {
                tally.hit("outcomes of a cut recovery");
                recovers(&mut rig.twin(image, 0), tally);
            }
            match blocking::wait(&mut rig.drive, &mut rig.now) {
                Some(completion) => recovery.handle_completion(completion),
                None => return assert!(recovery.poll_done().unwrap().is_ok()),
            }
        }
    });
}
