//! The longest of some recent delays, from which we judge how long a silence is abnormal.
//!
//! Invariant: a delay is remembered for at least [`PERIOD`], and for at most twice as long.

use std::time::Duration;

use holdfast_block::Time;

const PERIOD: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Peak {
    period: u64,
    latest: Duration,
    previous: Duration,
}

impl Peak {
    pub fn note(&mut self, now: Time, delay: Duration) {
        let (period, (latest, previous)) = (period_of(now), self.as_of(now));
        *self = Self { period, latest: latest.max(delay), previous };
    }

    pub fn get(&self, now: Time) -> Duration {
        let (latest, previous) = self.as_of(now);
        latest.max(previous)
    }

    fn as_of(&self, now: Time) -> (Duration, Duration) {
        match period_of(now).saturating_sub(self.period) {
            0 => (self.latest, self.previous),
            1 => (Duration::ZERO, self.latest),
            _ => (Duration::ZERO, Duration::ZERO),
        }
    }
}

fn period_of(now: Time) -> u64 {
    now.0 / PERIOD.as_nanos() as u64
}
