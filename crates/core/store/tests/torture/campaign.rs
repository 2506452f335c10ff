//! Runs many seeds on all cores, and counts what they reached.
//!
//! Invariant: a campaign that never reached something it requires fails.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

const MOST_THREADS: usize = 16;

#[derive(Default)]
pub struct Tally(BTreeMap<&'static str, u64>);

impl Tally {
    pub fn add(&mut self, what: &'static str, count: impl Into<u64>) {
        *self.0.entry(what).or_default() += count.into();
    }

    pub fn hit(&mut self, what: &'static str) {
        self.add(what, true);
    }

    pub fn count(&self, what: &str) -> u64 {
        self.0.get(what).copied().unwrap_or(0)
    }

    pub fn require(&self, what: &str, least: u64) {
        let count = self.count(what);
        assert!(chosen_seeds().is_some() || count >= least, "{what}: {count}, not {least} or more");
    }

    pub fn require_each(&self, each: &[&str]) {
        each.iter().for_each(|what| self.require(what, 1));
    }
}

fn chosen_seeds() -> Option<Range<u64>> {
    let text = std::env::var("HOLDFAST_SEEDS").ok()?;
    let number = |text: &str| text.parse().expect("HOLDFAST_SEEDS is N or A..B");
    Some(match text.split_once("..") {
        Some((first, end)) => number(first)..number(end),
        None => number(&text)..number(&text) + 1,
    })
}

/// Runs `case` for each seed below `seeds`, and stops at the first failure.
pub fn campaign(seeds: u64, case: impl Fn(u64, &mut Tally) + Sync) -> Tally {
    let seeds = chosen_seeds().unwrap_or(0..seeds);
    let (next, failed) = (AtomicU64::new(seeds.start), AtomicU64::new(u64::MAX));
    let total = Mutex::new(Tally::default());
    let work = || {
        let mut tally = Tally::default();
        while failed.load(Ordering::Relaxed) == u64::MAX {
            let seed = next.fetch_add(1, Ordering::Relaxed);
            if seed >= seeds.end {
                break;
            }
            if catch_unwind(AssertUnwindSafe(|| case(seed, &mut tally))).is_err() {
                failed.fetch_min(seed, Ordering::Relaxed);
            }
        }
        let mut total = total.lock().unwrap();
        tally.0.into_iter().for_each(|(what, count)| total.add(what, count));
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));

    let (seed, total) = (failed.into_inner(), total.into_inner().unwrap());
    assert!(
        seed == u64::MAX,
        "seed {seed} failed. Replay it with\n  HOLDFAST_SEEDS={seed} cargo test --release \
         -p holdfast-store --test torture {}",
        std::thread::current().name().unwrap_or_default()
    );
    total.0.iter().for_each(|(what, count)| println!("{count:>12}  {what}"));
    total
}
