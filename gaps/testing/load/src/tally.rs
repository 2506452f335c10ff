//! One thread's measurements.
//!
//! Invariant: a wait counts if its work was due inside the window, however late it ends. A rate
//! counts only what ended inside the window.

use std::ops::Range;

use crate::report::{Interval, Waits};
use crate::{Nanos, Workload, nanos};

/// Waits in microseconds, each kept to within 1%.
#[derive(Clone)]
pub struct Histogram(hdrhistogram::Histogram<u64>);

impl Default for Histogram {
    fn default() -> Self {
        Self(hdrhistogram::Histogram::new(2).expect("two digits are a valid precision"))
    }
}

impl Histogram {
    fn record(&mut self, wait: Nanos) {
        self.0.record(wait / 1000).expect("the histogram grows to fit");
    }

    pub fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows to fit");
    }

    fn buckets(&self) -> Vec<(u64, u64)> {
        self.0.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value())).collect()
    }

    pub fn summary(&self) -> Waits {
        let [p50_us, p99_us, p999_us] =
            [0.5, 0.99, 0.999].map(|part| self.0.value_at_quantile(part));
        Waits { count: self.0.len(), p50_us, p99_us, p999_us, max_us: self.0.max() }
    }
}

#[derive(Clone, Default)]
struct Slice {
    commit_waits: Histogram,
    commits_ended: u64,
}

pub struct Tally {
    window: Range<Nanos>,
    interval: Nanos,
    slices: Vec<Slice>,
    pub read_waits: Histogram,
    pub clean_flush_waits: Histogram,
    pub lateness: Histogram,
    pub longest_stall: Nanos,
    pub abandoned_commits: u64,
    pub writes: u64,
    pub written_bytes: u64,
}

impl Tally {
    pub fn new(workload: &Workload) -> Self {
        let interval = nanos(workload.interval);
        Self {
            window: workload.window(),
            interval,
            slices: vec![Slice::default(); nanos(workload.duration).div_ceil(interval) as usize],
            read_waits: Histogram::default(),
            clean_flush_waits: Histogram::default(),
            lateness: Histogram::default(),
            longest_stall: 0,
            abandoned_commits: 0,
            writes: 0,
            written_bytes: 0,
        }
    }

    fn slice(&mut self, at: Nanos) -> Option<&mut Slice> {
        let Range { start, end } = self.window;
        (start..end)
            .contains(&at)
            .then(|| &mut self.slices[((at - start) / self.interval) as usize])
    }

    fn commit_waited(&mut self, due: Nanos, now: Nanos, of_volume: &mut Histogram) {
        if let Some(slice) = self.slice(due) {
            slice.commit_waits.record(now - due);
            of_volume.record(now - due);
        }
    }

    pub fn committed(&mut self, due: Nanos, now: Nanos, of_volume: &mut Histogram) {
        self.commit_waited(due, now, of_volume);
        if let Some(slice) = self.slice(now) {
            slice.commits_ended += 1;
        }
    }

    pub fn abandoned(&mut self, due: Nanos, now: Nanos, of_volume: &mut Histogram) {
        self.commit_waited(due, now, of_volume);
        self.abandoned_commits += u64::from(self.window.contains(&due));
    }

    pub fn started(&mut self, due: Nanos, late_by: Nanos) {
        if self.window.contains(&due) {
            self.lateness.record(late_by);
        }
    }

    pub fn read(&mut self, due: Nanos, now: Nanos) {
        if self.window.contains(&due) {
            self.read_waits.record(now - due);
        }
    }

    pub fn flushed_clean(&mut self, due: Nanos, now: Nanos) {
        if self.window.contains(&due) {
            self.clean_flush_waits.record(now - due);
        }
    }

    pub fn wrote(&mut self, now: Nanos, bytes: usize) {
        if self.window.contains(&now) {
            self.writes += 1;
            self.written_bytes += bytes as u64;
        }
    }

    pub fn answered(&mut self, since: Nanos, now: Nanos) {
        if now >= self.window.start {
            self.longest_stall = self.longest_stall.max(now - since);
        }
    }

    pub fn add(&mut self, other: &Self) {
        for (ours, theirs) in self.slices.iter_mut().zip(&other.slices) {
            ours.commit_waits.add(&theirs.commit_waits);
            ours.commits_ended += theirs.commits_ended;
        }
        self.read_waits.add(&other.read_waits);
        self.clean_flush_waits.add(&other.clean_flush_waits);
        self.lateness.add(&other.lateness);
        self.longest_stall = self.longest_stall.max(other.longest_stall);
        self.abandoned_commits += other.abandoned_commits;
        self.writes += other.writes;
        self.written_bytes += other.written_bytes;
    }

    pub fn commit_waits(&self) -> Waits {
        let mut all = Histogram::default();
        self.slices.iter().for_each(|slice| all.add(&slice.commit_waits));
        all.summary()
    }

    pub fn series(&self) -> Vec<Interval> {
        let point = |(index, slice): (usize, &Slice)| Interval {
            start_s: (index as u64 * self.interval) as f64 / 1e9,
            commits_ended: slice.commits_ended,
            commit: slice.commit_waits.summary(),
            histogram_us: slice.commit_waits.buckets(),
        };
        self.slices.iter().enumerate().map(point).collect()
    }
}
