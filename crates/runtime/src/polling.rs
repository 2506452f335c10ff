//! When a thread should keep looking for work instead of going to sleep.
//!
//! Invariant: it looks only while work has lately come at short intervals, and only while the
//! machine has cores to spare. So an idle process never spins, and a crowded one takes nobody's
//! turn. journal/polling.md has the measurements.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use holdfast_block::Time;

/// More than the answers to one round of heartbeats, so that those cannot pass for load.
const WAITS_AVERAGED: u32 = 16;
/// In units of the limit. It lets spinning resume after a few dozen requests, however long the lull.
const LONGEST_WAIT_COUNTED: u32 = 8;
const COUNT_RUNNABLE_EVERY: Duration = Duration::from_millis(10);

pub(crate) struct Polling {
    limit: Duration,
    mean_wait: Duration,
    cores: usize,
    load: Option<File>,
    has_spare_cores: bool,
    counted_at: Time,
}

impl Polling {
    /// Spins for at most `limit` before each sleep.
    pub fn new(limit: Duration) -> Self {
        Self {
            limit,
            mean_wait: limit.saturating_mul(LONGEST_WAIT_COUNTED),
            cores: std::thread::available_parallelism().map_or(1, usize::from),
            load: File::open("/proc/loadavg").ok(),
            has_spare_cores: false,
            counted_at: Time(0),
        }
    }

    /// For how long a wait that begins now should spin, if at all.
    pub fn allowance(&mut self, now: Time) -> Option<Duration> {
        if !self.is_busy() {
            return None;
        }
        if now - self.counted_at >= COUNT_RUNNABLE_EVERY {
            self.counted_at = now;
            self.has_spare_cores = self.runnable().is_some_and(|it| leaves_room(it, self.cores));
        }
        self.has_spare_cores.then_some(self.limit)
    }

    pub fn record_wait(&mut self, waited: Duration) {
        let waited = waited.min(self.limit.saturating_mul(LONGEST_WAIT_COUNTED));
        self.mean_wait = self.mean_wait - self.mean_wait / WAITS_AVERAGED + waited / WAITS_AVERAGED;
    }

    fn is_busy(&self) -> bool {
        self.mean_wait < self.limit
    }

    /// The threads that want a core at this instant on the whole machine, this one included.
    fn runnable(&self) -> Option<usize> {
        let mut line = [0; 128];
        let length = self.load.as_ref()?.read_at(&mut line, 0).ok()?;
        let field = str::from_utf8(&line[..length]).ok()?.split(' ').nth(3)?;
        field.split_once('/')?.0.parse().ok()
    }
}

fn leaves_room(runnable: usize, cores: usize) -> bool {
    runnable + 2 + cores / 8 <= cores
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Duration = Duration::from_millis(1);

    #[test]
    fn load_starts_it_and_heartbeats_do_not_keep_it_going() {
        let mut polling = Polling::new(LIMIT);
        (0..100).for_each(|_| polling.record_wait(LIMIT / 2));
        assert!(polling.is_busy());
        for round in 0..100 {
            (0..2).for_each(|_| polling.record_wait(LIMIT * 25));
            (0..8).for_each(|_| polling.record_wait(Duration::ZERO));
            assert!(round < 3 || !polling.is_busy());
        }
    }

    #[test]
    fn it_is_off_when_told_so_and_on_small_or_crowded_machines() {
        let mut polling = Polling::new(Duration::ZERO);
        polling.record_wait(Duration::ZERO);
        assert!(!polling.is_busy());
        assert!(polling.runnable().is_some_and(|count| count >= 1));
        assert!(!leaves_room(1, 2) && !leaves_room(30, 32) && leaves_room(16, 32));
    }
}
