//! How long a drive that has just started waits for the others, before its groups go on without them.
//!
//! Invariant: it lasts longer the busier the machines are, but never begins again. Where a whole site starts
//! without enough processor time, each copy that is dropped for being slow makes all the others slower.

use std::time::Duration;

use holdfast_block::Time;

use crate::config::Timing;

/// A server's handshakes and peerings take about so many turns of its peers.
const ROUND_TRIPS: u32 = 100;
/// Times the usual patience. It leaves half of the 30 s in which a site's guests must be served.
const LONGEST: u32 = 8;

#[derive(Clone, Copy, Default)]
pub struct Patience {
    began: Time,
    span: Duration,
}

impl Patience {
    pub fn begin(now: Time, timing: &Timing) -> Self {
        Self { began: now, span: timing.patience() }
    }

    pub fn lasts(self, now: Time) -> bool {
        now < self.began + self.span
    }

    /// `delay` is how late most peers, or this thread, have lately been.
    pub fn allow_for(&mut self, delay: Duration, timing: &Timing) {
        self.span = (delay * ROUND_TRIPS).clamp(self.span, timing.patience() * LONGEST);
    }

    /// All the drive's groups serve, so a silence from now on is a new failure.
    pub fn end_allowance(&mut self, timing: &Timing) {
        self.span = timing.patience();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patience_grows_with_delays_up_to_a_limit_until_all_groups_serve() {
        let (timing, at) = (Timing::default(), |millis| Time(0) + Duration::from_millis(millis));
        for (delay, end) in [(5, 1800), (50, 5000), (900, 14_400)] {
            let mut patience = Patience::begin(at(0), &timing);
            patience.allow_for(Duration::from_millis(delay), &timing);
            patience.allow_for(Duration::ZERO, &timing);
            assert!(patience.lasts(at(end - 1)) && !patience.lasts(at(end)));
            patience.end_allowance(&timing);
            assert!(patience.lasts(at(1799)) && !patience.lasts(at(1800)));
        }
    }
}
