//! Counts what writes cost as a drive ages under traffic that never pauses. Run it with
//! `scripts/bench-ageing`.
//!
//! Invariant: these are counts in virtual time, so they are the same on any machine.

use std::fmt::Write;
use std::time::Duration;

use holdfast_block::OBJECT_BLOCKS;
use rand::{Rng, SeedableRng};

use super::aged::mix;
use super::machine::Machine;
use super::{Random, setting};
use crate::Stats;
use crate::disk::layout::SEGMENT_BLOCKS;

const VOLUMES: u64 = 16;
const OBJECT: u64 = OBJECT_BLOCKS as u64;
const PERCENT_FULL: u64 = 85;
const COMMITS_PER_SECOND: f64 = 1700.0;
/// What the virtual disk of journal/store-placement.md charges, in microseconds.
const PER_REQUEST: f64 = 10.0;
const PER_BLOCK: f64 = 1.25;

/// How a database writes.
#[derive(Clone, Copy)]
struct Database {
    /// The log is one part in so many of a volume.
    log_share: u64,
    /// The least and the most that a commit adds to the log.
    record_bytes: (u64, u64),
    /// The log is written in whole pages of this many blocks, so each append repeats a page.
    log_page_blocks: u64,
    /// Pages of 8 KiB that are written in bursts, for each commit.
    pages_per_commit: f64,
}

/// As `holdfast bench --shape database` writes.
const LARGE_COMMITS: Database = Database {
    log_share: 8,
    record_bytes: (8 << 10, 32 << 10),
    log_page_blocks: 1,
    pages_per_commit: 0.25,
};
/// The same while the drive is slow, so that each append carries many transactions.
const BACKLOG: Database =
    Database { record_bytes: (8 << 10, 512 << 10), pages_per_commit: 3.0, ..LARGE_COMMITS };
/// About as PostgreSQL writes under pgbench.
const SMALL_COMMITS: Database = Database {
    log_share: 32,
    record_bytes: (300, 6000),
    log_page_blocks: 2,
    pages_per_commit: 1.0,
};

struct Guests {
    machine: Machine,
    random: Random,
    volume_blocks: u64,
    /// For each volume, the bytes in its log, and the pages that it has yet to write.
    logs: [(u64, f64); VOLUMES as usize],
    report: String,
}

#[test]
#[ignore = "a benchmark, which takes some minutes"]
fn measure() {
    let stories: [fn(&mut Guests); 6] = [
        |it| it.age("large commits", |it| it.commit(LARGE_COMMITS)),
        |it| {
            it.write_as_much_as(2 * VOLUMES, |it| it.commit(LARGE_COMMITS));
            it.write_as_much_as(VOLUMES, |it| it.commit(BACKLOG));
            it.age("large commits after a backlog", |it| it.commit(LARGE_COMMITS));
        },
        |it| it.age("small commits", |it| it.commit(SMALL_COMMITS)),
        |it| it.age("lone writes", |it| it.scatter(1)),
        |it| {
            it.measure("a short flood", VOLUMES / 2, |it| it.scatter(32));
            (1..=4).for_each(|pass| it.stream(pass));
        },
        |it| {
            it.age("a long flood", |it| it.scatter(32));
            (1..=4).for_each(|pass| it.stream(pass));
            it.age("then large commits", |it| it.commit(LARGE_COMMITS));
        },
    ];
    let tell = |story: fn(&mut Guests)| {
        let mut guests = Guests::fill(setting("GIGABYTES", 4) * 1_000_000_000 / 4096);
        story(&mut guests);
        guests.report
    };
    println!("| For each block | Write requests | Blocks written | Moved | Disk µs | % empty |");
    println!("|---|--:|--:|--:|--:|--:|");
    std::thread::scope(|scope| {
        let threads = stories.map(|story| scope.spawn(move || tell(story)));
        threads.into_iter().for_each(|thread| print!("{}", thread.join().unwrap()));
    });
}

impl Guests {
    fn fill(blocks: u64) -> Self {
        let machine = Machine::blank(blocks);
        let data = machine.store.space().capacity * PERCENT_FULL / 100;
        let mut guests = Self {
            machine,
            random: Random::seed_from_u64(1),
            volume_blocks: data / VOLUMES / OBJECT * OBJECT,
            logs: Default::default(),
            report: String::new(),
        };
        (0..VOLUMES).for_each(|volume| guests.write_in_sequence(volume));
        guests
    }

    /// Reports on the first and the last of several periods, each of which writes as much as the
    /// volumes hold.
    fn age(&mut self, name: &str, act: impl Fn(&mut Self)) {
        let periods = setting("PERIODS", 6);
        self.measure(&format!("{name}, period 1"), VOLUMES, &act);
        self.write_as_much_as(VOLUMES * periods.saturating_sub(2), &act);
        self.measure(&format!("{name}, period {periods}"), VOLUMES, &act);
    }

    fn measure(&mut self, name: &str, volumes: u64, act: impl Fn(&mut Self)) {
        let before = self.machine.store.stats();
        self.write_as_much_as(volumes, act);
        self.record(name, before);
    }

    fn write_as_much_as(&mut self, volumes: u64, act: impl Fn(&mut Self)) {
        let end = self.machine.store.stats().guest_blocks + volumes * self.volume_blocks;
        while self.machine.store.stats().guest_blocks < end {
            act(self);
        }
    }

    fn stream(&mut self, pass: u32) {
        self.measure(&format!("then a stream, pass {pass}"), 1, |it| it.write_in_sequence(0));
    }

    fn record(&mut self, name: &str, before: Stats) {
        let (after, space) = (self.machine.store.stats(), &self.machine.state().space);
        let written = (after.guest_blocks - before.guest_blocks) as f64;
        let each = |count: fn(&Stats) -> u64| (count(&after) - count(&before)) as f64 / written;
        let micros = PER_REQUEST * each(|it| it.write_requests + it.read_requests)
            + PER_BLOCK * each(|it| it.device_blocks() + it.read_blocks);
        let empty = 100 * SEGMENT_BLOCKS * space.empty_segments();
        _ = writeln!(
            self.report,
            "| {name} | {:.3} | {:.2} | {:.3} | {micros:.2} | {:.1} |",
            each(|it| it.write_requests),
            each(Stats::device_blocks),
            each(|it| it.compaction_blocks),
            empty as f64 / self.machine.store.layout().blocks as f64,
        );
    }

    fn write_in_sequence(&mut self, volume: u64) {
        for first in (0..self.volume_blocks).step_by(OBJECT as usize) {
            self.write(&[(volume * self.volume_blocks + first, OBJECT)]);
            self.wait(Duration::from_millis(2));
        }
    }

    fn scatter(&mut self, batch: u64) {
        let anywhere = |_| (self.random.random_range(0..VOLUMES * self.volume_blocks), 1);
        let writes: Vec<_> = (0..batch).map(anywhere).collect();
        self.write(&writes);
        self.wait_for_the_next_commit();
    }

    /// The busiest volume takes a quarter of the commits. One commit in ten is a lone block.
    fn commit(&mut self, database: Database) {
        let volume = (self.random.random::<f64>().powi(2) * VOLUMES as f64) as u64;
        let (start, log_blocks) =
            (volume * self.volume_blocks, self.volume_blocks / database.log_share);
        let pages = (self.volume_blocks - log_blocks) / 2;
        let page = |random: &mut Random| {
            let rank = (random.random::<f64>().powf(7.2) * pages as f64) as u64;
            start + log_blocks + mix(rank + start) % pages * 2
        };
        let (tail, dirty_pages) = &mut self.logs[volume as usize];
        let record = self.random.random_range(database.record_bytes.0..=database.record_bytes.1);
        let writes: Vec<_> = if *dirty_pages >= 16.0 {
            *dirty_pages -= 16.0;
            (0..16).map(|_| (page(&mut self.random), 2)).collect()
        } else if self.random.random_ratio(1, 10) {
            vec![(page(&mut self.random), 1)]
        } else {
            let page_bytes = database.log_page_blocks * 4096;
            let from = if *tail + record + page_bytes > log_blocks * 4096 { 0 } else { *tail };
            (*tail, *dirty_pages) = (from + record, *dirty_pages + database.pages_per_commit);
            let (first, end) = (from / page_bytes, tail.div_ceil(page_bytes));
            let blocks = database.log_page_blocks;
            vec![(start + first * blocks, (end - first) * blocks)]
        };
        self.write(&writes);
        self.wait_for_the_next_commit();
    }

    /// Submits runs of blocks together, each divided where it crosses into another object.
    fn write(&mut self, runs: &[(u64, u64)]) {
        let pieces = runs.iter().flat_map(|&(first, count)| {
            let split = (first + 1).next_multiple_of(OBJECT).min(first + count);
            [first..split, split..first + count].into_iter().filter(|piece| !piece.is_empty())
        });
        self.machine.write_together(pieces.map(|piece| {
            (piece.start / OBJECT, (piece.start % OBJECT) as u16, piece.count() as u16)
        }));
    }

    fn wait_for_the_next_commit(&mut self) {
        let gap = -(1.0 - self.random.random::<f64>()).ln() / COMMITS_PER_SECOND;
        self.wait(Duration::from_secs_f64(gap));
    }

    fn wait(&mut self, span: Duration) {
        self.machine.run_until(self.machine.now + span);
        self.machine.turns.clear();
    }
}
