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

/// 256 MiB.
const BLOCKS: u64 = 64 << 10;
/// Computing takes no simulated time. Unpaced, a million writes would arrive each second, and
/// compaction would rightly stand aside.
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
        let config = SimConfig { latency: Latency::DATACENTER_NVME, ..SimConfig::default() };
        let (mut drive, mut now) = (SimDrive::new(BLOCKS, config), Default::default());
        blocking::run(&mut drive, &mut now, Format::new(BLOCKS, identity(1)).unwrap()).unwrap();
        let recovery = Recovery::new(BLOCKS, OpenOptions::default());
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
            while let Some(request) = self.store.poll_io(self.now) {
                self.drive.submit(self.now, request);
            }
            match blocking::wait(&mut self.drive, &mut self.now) {
                Some(completion) => self.store.handle_completion(self.now, completion),
                None => {
                    self.now = self.store.wake_at().unwrap_or(next_due).min(next_due).max(self.now)
                }
            }
        }
    }
}

#[test]
fn a_lone_commit_is_two_writes_and_one_barrier() {
    let mut bare = Bare::new();
    bare.commit([(0, 0, 1)].into_iter());
    let before = bare.store.stats();
    bare.commit([(9, 7, 1)].into_iter());
    let spent = |count: fn(&Stats) -> u64| count(&bare.store.stats()) - count(&before);
    assert_eq!(spent(Stats::device_blocks), 2);
    assert_eq!((spent(|stats| stats.barriers), spent(|stats| stats.read_blocks)), (1, 0));
}

#[test]
fn uniform_writes_at_80_percent_full_stay_within_budget_and_in_long_runs() {
    let (mut bare, mut random) = (Bare::new(), Random::seed_from_u64(1));
    let blocks = bare.store.space().capacity * 80 / 100;
    let objects = (blocks / u64::from(OBJECT_BLOCKS)) as u32;
    (0..objects).for_each(|index| bare.commit([(index, 0, OBJECT_BLOCKS)].into_iter()));
    let mut anywhere =
        || (random.random_range(0..objects), random.random_range(0..OBJECT_BLOCKS), 1);
    let mut overwrite = |bare: &mut Bare| {
        (0..2 * blocks / 64).for_each(|_| bare.commit((0..64).map(|_| anywhere())));
        bare.store.stats()
    };
    let (before, after) = (overwrite(&mut bare), overwrite(&mut bare));
    let per_write = |count: fn(&Stats) -> u64| {
        (count(&after) - count(&before)) as f64 / (after.guest_blocks - before.guest_blocks) as f64
    };
    let (written, requests) = (per_write(Stats::device_blocks), per_write(|s| s.write_requests));
    println!("{written:.2} blocks and {requests:.2} requests for each write");
    assert!(written <= 3.5, "{written} device bytes for each guest byte");
    // Filling holes takes about 0.5.
    assert!(requests <= 0.35, "{requests} requests for each write: compaction is not keeping up");
}
