//! What guests have done and how long they waited, for operators to look at.
//!
//! Invariant: nothing is ever decided from these figures, so any of them may be lost or repeated.

use std::time::Duration;

use holdfast_block::VolumeId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::slow_commits::SlowCommit;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Counts {
    pub reads: u64,
    pub writes: u64,
    pub flushes: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    pub errors: u64,
}

impl Counts {
    pub fn combine(self, other: Self, each: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            reads: each(self.reads, other.reads),
            writes: each(self.writes, other.writes),
            flushes: each(self.flushes, other.flushes),
            read_bytes: each(self.read_bytes, other.read_bytes),
            written_bytes: each(self.written_bytes, other.written_bytes),
            errors: each(self.errors, other.errors),
        }
    }

    pub fn plus(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add)
    }

    pub fn requests(&self) -> u64 {
        self.reads.saturating_add(self.writes)
    }
}

/// A histogram that is small enough to keep for every volume and to send every second.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    buckets: Vec<u64>,
    micros: u64,
}

impl Waits {
    pub const BUCKETS_PER_DOUBLING: usize = 4;
    /// From 16 µs to about a minute. The last also takes all that is longer.
    pub const BUCKETS: usize = 22 * Self::BUCKETS_PER_DOUBLING;
    const SHORTEST_LOG2: u32 = 4;

    pub fn record(&mut self, wait: Duration) {
        let micros = u64::try_from(wait.as_micros()).unwrap_or(u64::MAX);
        let clamped = micros.max(1 << Self::SHORTEST_LOG2);
        let doublings = clamped.ilog2() - Self::SHORTEST_LOG2;
        let quarter = (clamped >> (clamped.ilog2() - 2)) & 3;
        let bucket = doublings as usize * Self::BUCKETS_PER_DOUBLING + quarter as usize;
        self.add_to(bucket.min(Self::BUCKETS - 1), 1);
        self.micros = self.micros.saturating_add(micros);
    }

    fn add_to(&mut self, bucket: usize, count: u64) {
        if self.buckets.len() <= bucket {
            self.buckets.resize(bucket + 1, 0);
        }
        self.buckets[bucket] = self.buckets[bucket].saturating_add(count);
    }

    pub fn add(&mut self, other: &Self) {
        for (bucket, &count) in other.buckets.iter().enumerate().take(Self::BUCKETS) {
            self.add_to(bucket, count);
        }
        self.micros = self.micros.saturating_add(other.micros);
    }

    /// Whether `record` and `add` could have made it.
    pub fn is_sound(&self) -> bool {
        self.buckets.len() <= Self::BUCKETS
    }

    pub fn clear(&mut self) {
        self.buckets.clear();
        self.micros = 0;
    }

    pub fn count(&self) -> u64 {
        self.buckets.iter().fold(0, |sum, &count| sum.saturating_add(count))
    }

    pub fn sum(&self) -> Duration {
        Duration::from_micros(self.micros)
    }

    /// Every bucket's upper bound and count, the shortest first.
    pub fn buckets(&self) -> impl Iterator<Item = (Duration, u64)> {
        (0..Self::BUCKETS).map(|bucket| {
            let (doublings, quarter) = (bucket as u32 / 4, bucket as u64 % 4);
            let bound = (5 + quarter) << (doublings + Self::SHORTEST_LOG2 - 2);
            (Duration::from_micros(bound), self.buckets.get(bucket).copied().unwrap_or(0))
        })
    }

    /// Never too low, and at most a quarter too high.
    pub fn quantile(&self, share: f64) -> Option<Duration> {
        let (rank, mut seen) = ((self.count() as f64 * share).ceil().max(1.0) as u64, 0u64);
        self.buckets().find_map(|(bound, count)| {
            seen = seen.saturating_add(count);
            (seen >= rank).then_some(bound)
        })
    }
}

/// One lane's last second.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub per_second: Counts,
    pub commits_per_second: u64,
    pub commits: Waits,
    /// The few volumes that are stalled longest, or else make the most requests.
    pub busiest: Vec<VolumeTraffic>,
    /// Each volume's slowest, if that is among its slowest of late.
    pub slow_commits: Vec<(VolumeId, SlowCommit)>,
}

impl Traffic {
    pub const MOST_BUSIEST: usize = 10;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeTraffic {
    pub volume: VolumeId,
    pub per_second: Counts,
    pub commit_p99: Option<Duration>,
    /// How long it has had requests and no answer, if that is long enough to be noticed.
    pub stalled_for: Option<Duration>,
}

impl VolumeTraffic {
    /// The higher, the more an operator wants to see it.
    pub fn interest(&self) -> impl Ord + use<> {
        (self.stalled_for, self.per_second.requests(), self.volume)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_is_at_most_a_quarter_too_high() {
        for micros in (16..40_000_000).step_by(9973).chain(16..100) {
            let (mut waits, wait) = (Waits::default(), Duration::from_micros(micros));
            waits.record(wait);
            let shown = waits.quantile(0.99).unwrap();
            assert!(wait <= shown && shown <= wait * 5 / 4, "{wait:?} shows as {shown:?}");
        }
    }

    #[test]
    fn the_tail_shows_in_a_sum() {
        let (mut quick, mut slow) = (Waits::default(), Waits::default());
        assert_eq!(quick.quantile(0.5), None);
        (0..98).for_each(|_| quick.record(Duration::ZERO));
        (0..2).for_each(|_| slow.record(Duration::MAX));
        quick.add(&slow);
        assert_eq!(quick.quantile(0.98), Some(Duration::from_micros(20)));
        assert!(quick.quantile(0.99) > Some(Duration::from_secs(60)));
    }
}
