//! What a run asks of the server. Invariant: with the seed, it fixes when all work is due.

use std::str::FromStr;
use std::time::Duration;

use serde::Serialize;

use crate::{Error, Nanos, nanos};

/// The exponent of Zipf's law for volumes and for pages. Of 16 volumes, the busiest gets a
/// quarter of the work; of 512 MiB, the busiest 1% gets half.
pub const SKEW: f64 = 0.9;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Shape {
    /// A commit is a 4 KiB write and a flush, to any block of any volume alike.
    Uniform,
    /// The same, with a few volumes and blocks far busier than the rest.
    Skewed,
    /// Skewed log appends under group commit, small writes, checkpoint bursts and page reads.
    Database,
}

impl FromStr for Shape {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "uniform" => Ok(Self::Uniform),
            "skewed" => Ok(Self::Skewed),
            "database" => Ok(Self::Database),
            _ => Err("the shapes are uniform, skewed and database"),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Workload {
    pub shape: Shape,
    /// Commits due per second, over all volumes.
    pub rate: f64,
    pub reads_per_commit: f64,
    /// How often per second each volume flushes, if it has nothing unflushed at that moment.
    pub clean_flush_rate: f64,
    /// The most that a volume has outstanding. Work due beyond it waits, with its clock running.
    pub depth: usize,
    pub warmup: Duration,
    pub duration: Duration,
    /// The width of one point of the time series.
    pub interval: Duration,
    pub seed: u64,
}

impl Workload {
    pub fn check(&self) -> Result<(), Error> {
        let problem = if !(0.01..=1e8).contains(&self.rate) {
            "the rate must be between 0.01 and 100,000,000 commits a second"
        } else if !(0.0..=1e3).contains(&self.reads_per_commit) {
            "there must be between 0 and 1,000 reads for each commit"
        } else if !(0.0..=1e6).contains(&self.clean_flush_rate) {
            "there must be between 0 and 1,000,000 clean flushes a second"
        } else if !(1..=1024).contains(&self.depth) {
            "the depth must be between 1 and 1,024"
        } else if self.duration.is_zero() || self.duration.max(self.warmup).as_secs() > 365 * 86400
        {
            "a run must last more than no time and less than a year"
        } else if self.duration.div_duration_f64(self.interval) > 10_000.0 {
            "the time series would have over 10,000 points; choose a longer interval"
        } else {
            return Ok(());
        };
        Err(Error::Settings(problem))
    }

    /// Each volume's part of the rate, busiest first.
    pub(crate) fn shares(&self, volumes: usize) -> Vec<f64> {
        let skew = if self.shape == Shape::Uniform { 0.0 } else { SKEW };
        let weights = (1..=volumes).map(|rank| (rank as f64).powf(-skew));
        let total: f64 = weights.clone().sum();
        weights.map(|weight| weight / total).collect()
    }

    /// The part of the run that is measured.
    pub(crate) fn window(&self) -> std::ops::Range<Nanos> {
        nanos(self.warmup)..nanos(self.warmup + self.duration)
    }
}
