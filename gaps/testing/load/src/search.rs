//! Finding the peak. Invariant: the rate that it names was run, and met the bound.

use std::time::Duration;

use crate::Report;

/// The search stops when the rates that passed and failed are this close.
const RESOLUTION: f64 = 1.05;
/// It gives up after halving the first rate this many times.
const HALVINGS: i32 = 6;

#[derive(Clone, Copy, Debug)]
pub struct Bound {
    pub p99: Duration,
    /// Whether each volume must meet it, rather than all commits together.
    pub per_volume: bool,
}

impl Bound {
    pub fn is_met_by(&self, report: &Report) -> bool {
        let waits = if self.per_volume { report.worst_volume.commit } else { report.commit };
        waits.count > 0
            && report.abandoned_commits == 0
            && Duration::from_micros(waits.p99_us) <= self.p99
    }
}

/// Doubles or halves the rate until one trial passes and another fails, then bisects. A trial
/// gives `Some` if it passed, and the highest one's is returned.
pub fn highest_rate<T, E>(
    first: f64,
    mut trial: impl FnMut(f64) -> Result<Option<T>, E>,
) -> Result<Option<T>, E> {
    let (mut best, mut passed, mut failed) = (None, None, None);
    let mut rate = first;
    loop {
        match trial(rate)? {
            Some(outcome) => (best, passed) = (Some(outcome), Some(rate)),
            None => failed = Some(rate),
        }
        rate = match (passed, failed) {
            (Some(low), Some(high)) if high / low > RESOLUTION => f64::sqrt(low * high),
            (Some(_), None) => rate * 2.0,
            (None, _) if rate > first / 2f64.powi(HALVINGS) => rate / 2.0,
            _ => return Ok(best),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn search(limit: f64) -> Option<f64> {
        highest_rate(1000.0, |rate| Ok::<_, ()>((rate <= limit).then_some(rate))).unwrap()
    }

    #[test]
    fn it_ends_just_under_the_limit_from_either_side() {
        for limit in [20.0, 999.0, 1000.0, 123_456.0] {
            assert!((limit / RESOLUTION..=limit).contains(&search(limit).unwrap()), "{limit}");
        }
        assert_eq!(search(1.0), None);
    }
}
