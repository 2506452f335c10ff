//! What the store writes, counted on the simulated drive.
//!
//! Invariant: these are counts in simulated time, so they hold on a machine of any speed.

use std::time::Duration;

use holdfast_block::OBJECT_BLOCKS;
use holdfast_drive::sim::{Latency, SimConfig, SimDrive};
use holdfast_drive::{Drive, blocking};
use holdfast_store::{Format, OpenOptions, Recovery, Stats, Store};
use rand::{Rng, SeedableRng};

use crate::model::Step;
use crate::rig::identity;
use crate::workload::{Random, object, write};

/// 128 MiB.
const BLOCKS: u64 = 32 << 10;
/// Computing takes no simulated time. Unpaced, a million writes would arrive each second.
const BATCH_INTERVAL: Duration = Duration::from_millis(1);

/// A store with no model beside it, which would take most of the time.
struct Bare {
    drive: SimDrive,
    store: Store,
    now: holdfast_block::Time,
    sequence: u64,
}

impl Bare {
    fn new() -> Self {
        Self::of(BLOCKS, Latency::DATACENTER_NVME)
    }

    fn of(blocks: u64, latency: Latency) -> Self {
        let config = SimConfig { latency, ..SimConfig::default() };
        let (mut drive, mut now) = (SimDrive::new(blocks, config), Default::default());
        blocking::run(&mut drive, &mut now, Format::new(blocks, identity(1)).unwrap()).unwrap();
        let recovery = Recovery::new(blocks, OpenOptions::default());
        let store = blocking::run(&mut drive, &mut now, recovery).unwrap();
        Self { drive, store, now, sequence: 0 }
    }

    /// Submits the writes together, and runs until they are durable and the next batch is due.
    fn commit(&mut self, writes: impl Iterator<Item = (u32, u16, u16)>) {
        let tickets = writes.map(|(index, first, count)| {
            self.sequence += 1;
            let Step::Entry(entry) = write(object(index), first, count, self.sequence) else {
                unreachable!()
            };
            self.store.submit(entry).unwrap()
        });
        let last = tickets.last().unwrap();
        let next_due = self.now + BATCH_INTERVAL;
        while !self.store.durable().covers(last) || self.now < next_due {
            if !self.turn() {
                self.now = self.store.wake_at().unwrap_or(next_due).min(next_due).max(self.now);
            }
        }
    }

    /// Runs until the store has gone quiet.
    fn rest(&mut self) {
        loop {
            if !self.turn() {
                let Some(at) = self.store.wake_at() else { return };
                self.now = self.now.max(at);
            }
        }
    }

    /// False if no request is in flight.
    fn turn(&mut self) -> bool {
        while let Some(request) = self.store.poll_io(self.now) {
            self.drive.submit(self.now, request);
        }
        let completion = blocking::wait(&mut self.drive, &mut self.now);
        completion.map(|completion| self.store.handle_completion(self.now, completion)).is_some()
    }
}

/// A store at 80% full, whose data has been overwritten twice at random.
struct Aged {
    bare: Bare,
    random: Random,
    objects: u32,
}

/// For each block that guests wrote.
#[derive(Debug)]
struct Cost {
    blocks: f64,
    /// Without seals, which do not depend on where the data goes.
    requests: f64,
    moved: f64,
}

impl Aged {
    fn new() -> Self {
        let mut aged = Self::fresh();
        aged.scatter(2 * (aged.bare.store.space().capacity * 80 / 100), 64);
        aged
    }

    /// Filled in sequence, and not yet overwritten.
    fn fresh() -> Self {
        let bare = Bare::new();
        let blocks = bare.store.space().capacity * 80 / 100;
        let objects = (blocks / u64::from(OBJECT_BLOCKS)) as u32;
        let mut aged = Self { bare, random: Random::seed_from_u64(1), objects };
        aged.stream(objects);
        aged
    }

    fn stream(&mut self, objects: u32) {
        (0..objects).for_each(|index| self.bare.commit([(index, 0, OBJECT_BLOCKS)].into_iter()));
    }

    fn scatter(&mut self, blocks: u64, batch: u64) {
        let Self { bare, random, objects } = self;
        let mut anywhere =
            || (random.random_range(0..*objects), random.random_range(0..OBJECT_BLOCKS), 1);
        (0..blocks / batch).for_each(|_| bare.commit((0..batch).map(|_| anywhere())));
    }

    /// A database's traffic, a commit at a time. An eighth of the objects are a log, whose appends
    /// each begin with the last one's last block. One commit in four is a page from anywhere else.
    fn run_database(&mut self, commits: u64) {
        let Self { bare, random, objects } = self;
        let (log_objects, mut index, mut tail) = (*objects / 8, 0, 0);
        for _ in 0..commits {
            if random.random_ratio(1, 4) {
                let page = random.random_range(0..OBJECT_BLOCKS / 2);
                let write = (random.random_range(log_objects..*objects), 2 * page, 2);
                bare.commit([write].into_iter());
                continue;
            }
            let count = random.random_range(3..=9);
            if tail + count > OBJECT_BLOCKS {
                (index, tail) = ((index + 1) % log_objects, 0);
            }
            bare.commit([(index, tail, count)].into_iter());
            tail += count - 1;
        }
    }

    fn cost_of(&mut self, work: impl FnOnce(&mut Self)) -> Cost {
        let before = self.bare.store.stats();
        work(self);
        let after = self.bare.store.stats();
        let per_write = |count: fn(&Stats) -> u64| {
            (count(&after) - count(&before)) as f64
                / (after.guest_blocks - before.guest_blocks) as f64
        };
        let cost = Cost {
            blocks: per_write(Stats::device_blocks),
            requests: per_write(|stats| stats.write_requests - stats.seal_blocks),
            moved: per_write(|stats| stats.compaction_blocks),
        };
        println!("{cost:.2?}");
        cost
    }
}

#[test]
fn a_lone_commit_is_three_writes_and_two_barriers() {
    let mut bare = Bare::new();
    bare.commit([(0, 0, 1)].into_iter());
    let before = bare.store.stats();
    bare.commit([(9, 7, 1)].into_iter());
    let spent = |count: fn(&Stats) -> u64| count(&bare.store.stats()) - count(&before);
    assert_eq!(spent(Stats::device_blocks), 3);
    assert_eq!((spent(|stats| stats.barriers), spent(|stats| stats.read_blocks)), (2, 0));
}

#[test]
fn small_writes_without_a_pause_fill_the_longest_holes_and_move_nothing() {
    let cost = Aged::new().cost_of(|aged| aged.scatter(BLOCKS, 64));
    assert!(cost.moved == 0.0 && cost.blocks <= 1.5 && cost.requests <= 0.56, "{cost:?}");
}

#[test]
fn a_rest_makes_long_runs_for_the_next_burst_and_lone_writes_leave_them() {
    let mut aged = Aged::new();
    let cycle = aged.cost_of(|aged| {
        aged.bare.rest();
        let lone = aged.cost_of(|aged| aged.scatter(BLOCKS / 4, 1));
        let burst = aged.cost_of(|aged| aged.scatter(BLOCKS / 10, 64));
        assert!(lone.moved == 0.0 && burst.requests <= 0.2, "{lone:?}, {burst:?}");
    });
    assert!(cycle.blocks <= 3.5, "{cycle:?}");
}

#[test]
fn large_writes_get_their_long_runs_back() {
    let mut aged = Aged::new();
    let objects = aged.objects / 8;
    (0..4).for_each(|_| aged.stream(objects));
    let cost = aged.cost_of(|aged| aged.stream(objects));
    assert!(cost.blocks <= 1.5 && cost.requests <= 0.15, "{cost:?}");
}

#[test]
fn a_database_that_never_pauses_costs_as_little_in_the_end_as_at_first() {
    let mut aged = Aged::fresh();
    let first = aged.cost_of(|aged| aged.run_database(BLOCKS / 8));
    aged.run_database(2 * BLOCKS);
    let last = aged.cost_of(|aged| aged.run_database(BLOCKS / 8));
    assert!(last.moved == 0.0 && last.requests <= 1.1 * first.requests, "{first:?}, {last:?}");
}

#[test]
fn a_stream_straight_after_a_flood_finds_long_runs() {
    let mut aged = Aged::fresh();
    aged.scatter(BLOCKS * 3 / 4, 64);
    let objects = aged.objects / 16;
    let cost = aged.cost_of(|aged| (0..4).for_each(|_| aged.stream(objects)));
    assert!(cost.blocks <= 1.25 && cost.requests <= 0.1, "{cost:?}");
}

/// The simulator's drives are this small, and its power cuts have to land in compaction.
#[test]
fn compaction_goes_on_in_a_tiny_drive_whose_checkpoints_are_always_late() {
    for latency in [Latency::DATACENTER_NVME, Latency::CONSUMER_NVME, Latency::HDD] {
        let bare = Bare::of(2048, latency);
        let mut aged = Aged { bare, random: Random::seed_from_u64(1), objects: 3 };
        aged.scatter(4096, 32);
        let moved = [(); 10].map(|()| aged.cost_of(|aged| aged.scatter(1024, 32)).moved);
        assert!(!moved.contains(&0.0) && moved.iter().sum::<f64>() >= 1.0, "{moved:?}");
    }
}
