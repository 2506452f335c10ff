//! When the journal starts a batch, a barrier or a seal. Getting these wrong costs commits time or
//! the drive work, which no check of the store's contents can see.
//!
//! Invariant: a request completes, and time passes, only when the test says so.

use std::time::Duration;

use holdfast_drive::{Completion, Operation, Request, blocking};
use holdfast_store::Tuning;

use crate::campaign::{FUA_SEEDS, SHADOWS};
use crate::rig::Rig;
use crate::workload::{object, write};

/// On a drive of this size, a batch of fewer than eight blocks counts as small.
const BLOCKS: u64 = 32 << 10;

struct ByHand {
    rig: Rig,
    held: Vec<Request>,
    writes: u64,
}

fn is_barrier(operation: &Operation) -> bool {
    matches!(operation, Operation::Barrier)
}

fn has_fua(operation: &Operation) -> bool {
    matches!(operation, Operation::Write { fua: true, .. })
}

fn is_superblock(operation: &Operation) -> bool {
    matches!(operation, Operation::Write { block: 0 | 1, .. })
}

impl ByHand {
    fn new() -> Self {
        Self::from_seed(1)
    }

    fn with_fua() -> Self {
        Self::from_seed(FUA_SEEDS.start)
    }

    fn from_seed(seed: u64) -> Self {
        let rig = Rig::formatted(seed, BLOCKS, Tuning::for_drive(BLOCKS));
        let mut it = Self { rig, held: Vec::new(), writes: 0 };
        it.pass(Duration::ZERO);
        assert!(it.held.is_empty(), "a store with nothing to do uses its drive");
        it
    }

    fn places(&mut self) -> Vec<Vec<u64>> {
        let store = self.rig.store();
        store.proof().places(store.layout())
    }

    fn pass(&mut self, span: Duration) {
        self.rig.now = self.rig.now + span;
        let now = self.rig.now;
        self.held.extend(std::iter::from_fn(|| self.rig.store().poll_io(now)));
    }

    /// Submits a write, and returns how many journal blocks that sent to the drive.
    fn write(&mut self, blocks: u16) -> u64 {
        let before = self.journal_blocks();
        self.writes += 1;
        self.rig.submit(write(object(0), 0, blocks, self.writes)).unwrap();
        self.pass(Duration::ZERO);
        self.journal_blocks() - before
    }

    /// Completes the requests that are `wanted`, and any such that they lead to.
    fn complete(&mut self, wanted: impl Fn(&Operation) -> bool) {
        while let Some(position) = self.held.iter().position(|it| wanted(&it.operation)) {
            let Request { tag, operation } = self.held.remove(position);
            let now = self.rig.now;
            let buffer = blocking::execute(&mut self.rig.drive, &mut now.clone(), operation);
            let completion = Completion { tag, buffer: buffer.unwrap(), result: Ok(()) };
            self.rig.store().handle_completion(now, completion);
            self.pass(Duration::ZERO);
        }
    }

    fn holds(&self, wanted: impl Fn(&Operation) -> bool) -> bool {
        self.held.iter().any(|it| wanted(&it.operation))
    }

    fn journal_blocks(&mut self) -> u64 {
        self.rig.store().stats().journal_blocks
    }

    /// Commits a write, and runs a checkpoint until its first superblock is on its way.
    fn late_in_a_checkpoint() -> Self {
        let mut it = Self::new();
        it.write(1);
        it.rig.store().request_checkpoint();
        for _ in 0..500 {
            it.complete(|operation| !is_superblock(operation));
            it.pass(Duration::from_micros(50));
        }
        assert!(it.holds(is_superblock));
        it
    }

    fn finish_everything_within(&mut self, milliseconds: u32) {
        for _ in 0..milliseconds {
            self.complete(|_| true);
            self.pass(Duration::from_millis(1));
        }
    }
}

#[test]
fn behind_another_batch_small_writes_gather_and_at_most_three_batches_are_writing() {
    let mut it = ByHand::new();
    assert_eq!([1, 1, 6, 1, 9, 8].map(|blocks| it.write(blocks)), [1, 0, 0, 1, 1, 0]);
    it.complete(|operation| !is_barrier(operation));
    assert_eq!(it.journal_blocks(), 4);
}

#[test]
fn however_slow_barriers_are_each_has_one_frame_and_a_write_waits_for_at_most_three() {
    for micros in [10, 500, 2000, 20_000] {
        let mut it = ByHand::new();
        let before = (it.rig.store().stats(), it.rig.drive.counters().writes);
        // Bursts, and gaps in which only a seal's barrier runs.
        let arrivals = [1, 3, 0, 3, 3, 3, 3, 3, 3, 3, 3, 3, 0, 3, 0, 0, 0];
        for (round, &writes) in arrivals.iter().enumerate() {
            for _ in 0..writes {
                it.write(1);
                it.complete(|operation| !is_barrier(operation));
            }
            it.pass(Duration::from_micros(micros));
            it.complete(is_barrier);
            it.complete(|operation| !is_barrier(operation));
            it.rig.start_one();
            let of_the_last_two: usize = arrivals[round.saturating_sub(1)..=round].iter().sum();
            assert!(it.rig.history.unacknowledged() <= of_the_last_two, "in round {round}");
        }
        let (after, bursts) = (it.rig.store().stats(), 12);
        assert_eq!(after.journal_blocks - before.0.journal_blocks, bursts);
        assert_eq!(after.seal_blocks - before.0.seal_blocks, bursts);
        let requests = it.rig.drive.counters().writes - before.1;
        assert!(
            requests < 4 * bursts,
            "{requests}, where a burst's data, frame and seal take one each"
        );
    }
}

#[test]
fn with_fua_a_small_write_does_not_wait_for_a_checkpoints_barrier() {
    let mut it = ByHand::with_fua();
    it.write(1);
    it.rig.store().request_checkpoint();
    for _ in 0..500 {
        it.complete(|operation| !is_barrier(operation));
        it.pass(Duration::from_micros(50));
    }
    assert!(it.holds(is_barrier));
    assert_eq!(it.write(1), 1);
}

#[test]
fn a_checkpoint_shares_the_barrier_of_a_batch_that_is_landing() {
    let mut it = ByHand::late_in_a_checkpoint();
    it.write(1);
    it.complete(is_superblock);
    for _ in 0..20 {
        it.pass(Duration::from_millis(1));
        assert!(!it.holds(is_barrier));
    }
    it.complete(|operation| !is_barrier(operation));
    assert!(it.holds(is_barrier));
}

#[test]
fn with_fua_a_lone_commit_is_two_writes_side_by_side_and_a_seal_and_no_barrier() {
    let mut it = ByHand::with_fua();
    it.write(1);
    assert!(it.held.len() == 2 && it.held.iter().all(|it| has_fua(&it.operation)));
    it.complete(has_fua);
    it.rig.start_one();
    assert_eq!((it.rig.history.unacknowledged(), it.held.len()), (0, 0));
}

/// On a busy drive some batch is always landing, and with FUA none of them brings a barrier.
#[test]
fn with_fua_a_checkpoint_waits_for_no_later_batch() {
    let mut it = ByHand::with_fua();
    it.write(1);
    it.complete(has_fua);
    it.rig.store().request_checkpoint();
    it.pass(Duration::ZERO);
    it.write(1);
    for _ in 0..500 {
        it.complete(|operation| !has_fua(operation));
        it.pass(Duration::from_micros(50));
    }
    assert!(it.holds(has_fua));
    assert_eq!(it.rig.store().stats().checkpoints, 1);
    it.rig.start_one();
    assert_eq!(it.rig.history.unacknowledged(), 1, "a barrier vouched for the later batch");
}

#[test]
fn a_checkpoints_barrier_brings_no_seal_for_a_frame_that_is_being_written() {
    let mut it = ByHand::with_fua();
    it.write(1);
    it.complete(has_fua);
    it.rig.store().request_checkpoint();
    it.pass(Duration::ZERO);
    it.write(1);
    let frame: Vec<_>;
    (frame, it.held) =
        std::mem::take(&mut it.held).into_iter().partition(|it| has_fua(&it.operation));
    let before = it.rig.store().stats();
    it.finish_everything_within(50);
    it.rig.start_one();
    let after = it.rig.store().stats();
    assert!(frame.len() == 2 && after.barriers > before.barriers && after.checkpoints == 1);
    assert_eq!((after.seal_blocks, it.rig.history.unacknowledged()), (before.seal_blocks, 1));
    it.held.extend(frame);
    it.finish_everything_within(1);
    it.rig.start_one();
    assert_eq!(it.rig.history.unacknowledged(), 0);
}

#[test]
fn a_seal_shares_the_next_batchs_barrier() {
    let mut it = ByHand::new();
    for _ in 0..2 {
        it.write(8);
        it.complete(|operation| !is_barrier(operation));
    }
    it.complete(is_barrier);
    assert_eq!(it.rig.store().stats().barriers, 1, "a barrier has missed the seal");
    it.complete(|_| true);
    it.rig.start_one();
    assert_eq!((it.rig.history.unacknowledged(), it.rig.store().stats().barriers), (0, 3));
}

#[test]
fn a_frame_is_reported_only_with_its_shadow_and_its_shadow_only_with_it() {
    for is_shadow_first in [false, true] {
        let mut it = ByHand::from_seed(SHADOWS + FUA_SEEDS.start);
        let place = it.places()[0][0];
        it.write(1);
        it.complete(|operation| (operation.range().start == place) == is_shadow_first);
        it.rig.start_one();
        assert_eq!(it.rig.history.unacknowledged(), 1);
        it.complete(has_fua);
        it.rig.start_one();
        assert_eq!((it.rig.history.unacknowledged(), it.held.len()), (0, 0));
    }
}

#[test]
fn with_fua_shadows_overlap_in_all_places_but_one_and_are_reported_in_order() {
    let mut it = ByHand::from_seed(SHADOWS + FUA_SEEDS.start);
    let first = it.places()[0][0];
    assert_eq!(Vec::from_iter((0..9).map(|_| it.write(1))), [1, 1, 1, 1, 1, 1, 1, 0, 0]);
    it.complete(|operation| operation.range().start != first);
    it.rig.start_one();
    assert_eq!((it.rig.history.unacknowledged(), it.held.len()), (9, 1));
    it.complete(has_fua);
    it.rig.start_one();
    assert_eq!(it.rig.history.unacknowledged(), 0);
}

#[test]
fn no_shadow_follows_a_batch_in_flight_that_has_none() {
    let mut it = ByHand::from_seed(SHADOWS + FUA_SEEDS.start);
    let before = it.rig.store().stats().seal_blocks;
    assert_eq!([it.write(100), it.write(1)], [1, 0]);
    assert_eq!(it.rig.store().stats().seal_blocks, before);
    it.complete(has_fua);
    it.rig.start_one();
    assert_eq!(
        (it.rig.history.unacknowledged(), it.rig.store().stats().seal_blocks),
        (0, before + 2)
    );
}

/// Other tests aim their power cuts by these reports.
#[test]
fn the_store_says_when_its_journal_wraps() {
    let mut it = ByHand::new();
    let ring = it.rig.store().layout().journal.clone();
    let length = ring.end - ring.start;
    for sequence in 0..2 * length + 9 {
        assert_eq!(it.write(1), 1);
        let starts_a_lap = sequence > 0 && sequence.is_multiple_of(length);
        assert_eq!(it.rig.store().activity().journal_wrapping, starts_a_lap, "at {sequence}");
        assert_eq!(it.rig.store().stats().journal_wraps, (sequence + 1) / length);
        it.finish_everything_within(2);
        assert!(!it.rig.store().activity().journal_wrapping);
    }
}
