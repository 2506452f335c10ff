//! Runs many seeds on all cores, and counts what they reached.
//!
//! Invariant: a campaign that never reached something it requires fails.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use holdfast_drive::SyncMethod;
use holdfast_drive::sim::Cut;

const MOST_THREADS: usize = 16;
/// With these seeds the store commits with FUA.
pub const FUA_SEEDS: Range<u64> = 1_000_000_000..2_000_000_000;

/// Added to a seed, these give its drive clean cuts and its store shadows.
pub const CLEAN: u64 = 10_000_000_000;
pub const SHADOWS: u64 = 2 * CLEAN;

pub fn sync_method_of(seed: u64) -> SyncMethod {
    if FUA_SEEDS.contains(&(seed % CLEAN)) && seed < 2 * SHADOWS {
        SyncMethod::Fua
    } else {
        SyncMethod::Barrier
    }
}

pub fn cut_of(seed: u64) -> Cut {
    if matches!(seed / CLEAN, 1 | 3) { Cut::Clean } else { Cut::Dirty }
}

pub fn has_shadows(seed: u64) -> bool {
    seed / SHADOWS == 1
}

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

/// Runs `case` for each seed below `seeds`, which commit with barriers, and then for half as many
/// that commit with FUA. Stops at the first failure, and returns what the first kind reached.
pub fn campaign(seeds: u64, case: impl Fn(u64, &mut Tally) + Sync) -> Tally {
    let [with_barriers, _] = campaign_by_method(seeds, case);
    with_barriers
}

/// The same, but it also returns what the seeds with FUA reached.
pub fn campaign_by_method(seeds: u64, case: impl Fn(u64, &mut Tally) + Sync) -> [Tally; 2] {
    campaign_from(0, seeds, case)
}

/// The same for another kind of drive: [`CLEAN`], [`SHADOWS`] or their sum.
pub fn campaign_from(kind: u64, seeds: u64, case: impl Fn(u64, &mut Tally) + Sync) -> [Tally; 2] {
    let count = if chosen_seeds().is_some() { 0 } else { seeds.div_ceil(2) };
    [
        run(chosen_seeds().unwrap_or(kind..kind + seeds), &case),
        run(kind + FUA_SEEDS.start..kind + FUA_SEEDS.start + count, &case),
    ]
}

fn run(seeds: Range<u64>, case: impl Fn(u64, &mut Tally) + Sync) -> Tally {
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
