//! An idle drive that answers every read, and treats writes in various ways.
//!
//! Invariant: it is given up within a second if it takes none, and never for being slow.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use holdfast_block::Time;
use holdfast_drive::sim::{Faults, SimDrive};
use holdfast_drive::{Drive, Operation, Request, blocking};
use holdfast_replica::{Bay, Shard};
use holdfast_store::PROBE_ADDRESSES;
use holdfast_wire::Node;
use holdfast_wire::control::DriveState;

use crate::{BLOCKS, answer_claims, formatted, new_shard};

const TURN_MILLIS: u64 = 10;
const FOR_EVER: Duration = Duration::from_secs(3600);

struct Rig {
    now: Time,
    drive: SimDrive,
    shard: Shard,
    /// Requests on their way to the drive, and when each will arrive.
    delayed: VecDeque<(Time, Request)>,
    written: Vec<u64>,
}

impl Rig {
    fn idle_for(millis: u64) -> Self {
        let (drive, mut shard) = (formatted(1), new_shard());
        shard.add_drive("idle".into(), BLOCKS, Default::default());
        let (delayed, written) = Default::default();
        let mut rig = Self { now: Time(0), drive, shard, delayed, written };
        assert!(!rig.pass(millis, |_| Duration::ZERO) && rig.shard.store(Bay(0)).is_some());
        rig.written.clear();
        rig
    }

    /// Returns whether the drive was reported as hung at any time.
    fn pass(&mut self, millis: u64, delay: impl Fn(&Operation) -> Duration) -> bool {
        let mut was_hung = false;
        for _ in 0..millis / TURN_MILLIS {
            self.now = self.now + Duration::from_millis(TURN_MILLIS);
            self.shard.advance(self.now);
            answer_claims(&mut self.shard, self.now, None);
            while let Some((_, request)) = self.shard.poll_io() {
                if let Operation::Write { block, .. } = request.operation {
                    let is_it = |it: &(Time, Request)| it.1.operation.range().contains(&block);
                    assert!(!self.delayed.iter().any(is_it), "two writes of one block overlap");
                    self.written.push(block);
                }
                self.delayed.push_back((self.now + delay(&request.operation), request));
            }
            while let Some(at) = self.delayed.iter().position(|(due, _)| *due <= self.now) {
                self.drive.submit(self.now, self.delayed.remove(at).unwrap().1);
                let completion = blocking::wait(&mut self.drive, &mut { self.now }).unwrap();
                self.shard.handle_completion(self.now, Bay(0), completion);
            }
            was_hung |= self.is_hung();
        }
        was_hung
    }

    fn is_hung(&mut self) -> bool {
        self.shard.report().drives[0].state == DriveState::Hung
    }
}

fn of_writes(delay: Duration) -> impl Fn(&Operation) -> Duration {
    move |it| if matches!(it, Operation::Write { .. }) { delay } else { Duration::ZERO }
}

#[test]
fn an_idle_drive_that_hangs_only_on_writes_or_only_on_reads_is_given_up_within_a_second() {
    for (idle, writes_hang) in (3000..3250).step_by(10).flat_map(|it| [(it, true), (it, false)]) {
        let mut rig = Rig::idle_for(idle);
        let hangs = |it: &Operation| matches!(it, Operation::Write { .. }) == writes_hang;
        let delay = |it: &Operation| if hangs(it) { FOR_EVER } else { Duration::ZERO };
        assert!(rig.pass(870, delay), "it passes for a sound drive");
        rig.pass(10_000, delay);
        assert!(rig.is_hung());
        rig.delayed.iter_mut().for_each(|(due, _)| *due = Time(0));
        rig.pass(300, |_| Duration::ZERO);
        assert!(!rig.is_hung());
    }
}

#[test]
fn an_idle_drive_that_fails_every_write_is_given_up_until_it_takes_one() {
    let mut rig = Rig::idle_for(3000);
    rig.drive.set_faults(Faults { write_error: 1.0, ..Faults::default() });
    assert!(rig.pass(870, |_| Duration::ZERO));
    rig.pass(10_000, |_| Duration::ZERO);
    rig.drive.set_faults(Faults::default());
    rig.pass(300, |_| Duration::ZERO);
    assert!(!rig.is_hung() && rig.shard.store(Bay(0)).is_some());
}

#[test]
fn a_drive_whose_reads_fail_as_it_opens_is_opened_when_they_work_again() {
    for good_reads in 0..12 {
        let (mut drive, mut shard, mut now) = (formatted(1), new_shard(), Time(0));
        shard.add_drive("erratic".into(), BLOCKS, Default::default());
        for turn in 0..1000 {
            now = now + Duration::from_millis(TURN_MILLIS);
            shard.advance(now);
            answer_claims(&mut shard, now, None);
            while let Some((bay, request)) = shard.poll_io() {
                let fails = turn < 500 && drive.counters().reads >= good_reads;
                drive.set_faults(Faults { read_error: f64::from(fails), ..Faults::default() });
                drive.submit(now, request);
                shard.handle_completion(
                    now,
                    bay,
                    blocking::wait(&mut drive, &mut { now }).unwrap(),
                );
            }
        }
        assert!(drive.counters().read_errors > 0 && shard.store(Bay(0)).is_some(), "{good_reads}");
    }
}

#[test]
fn slow_writes_or_a_sector_that_takes_none_are_no_hang() {
    let mut rig = Rig::idle_for(3000);
    for millis in [400, 800, 1200, 1600] {
        assert!(!rig.pass(10_000, of_writes(Duration::from_millis(millis))));
    }
    let mut rig = Rig::idle_for(3000);
    rig.pass(200, of_writes(FOR_EVER));
    assert_eq!(rig.delayed.len(), 1);
    assert!(!rig.pass(10_000, |_| Duration::ZERO));
}

#[test]
fn an_idle_drive_is_written_five_times_a_second_in_one_block_that_holds_nothing() {
    let mut rig = Rig::idle_for(3000);
    let before = rig.drive.counters();
    rig.pass(10_000, |_| Duration::ZERO);
    let after = rig.drive.counters();
    assert_eq!((after.barriers, after.fua_writes), (before.barriers, before.fua_writes));
    assert_eq!((rig.written.len(), BTreeSet::from_iter(&rig.written).len()), (50, 1));
    assert!(PROBE_ADDRESSES.contains(&rig.written[0]));
}

/// It takes writes into its volatile cache, and would never finish saving them.
#[test]
#[should_panic(expected = "it passes for a sound drive")]
fn known_bug_an_idle_drive_that_hangs_only_on_barriers_passes_its_probes() {
    let delay = |it: &Operation| match it {
        Operation::Barrier | Operation::Write { fua: true, .. } => FOR_EVER,
        _ => Duration::ZERO,
    };
    assert!(Rig::idle_for(3000).pass(10_000, delay), "it passes for a sound drive");
}
