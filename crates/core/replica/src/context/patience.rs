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
    pub fn allow_for(&mut self, now: Time, delay: Duration, timing: &Timing) {
        if self.lasts(now) {
            self.span = (delay * ROUND_TRIPS).clamp(self.span, timing.patience() * LONGEST);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patience_grows_with_delays_up_to_a_limit_and_only_while_it_lasts() {
        let (timing, at) = (Timing::default(), |millis| Time(0) + Duration::from_millis(millis));
        for (seen_at, delay, end) in
            [(9, 5, 1800), (9, 50, 5000), (9, 900, 14_400), (1800, 50, 1800)]
        {
            let mut patience = Patience::begin(at(0), &timing);
            patience.allow_for(at(seen_at), Duration::from_millis(delay), &timing);
            patience.allow_for(at(seen_at), Duration::ZERO, &timing);
            assert!(patience.lasts(at(end - 1)) && !patience.lasts(at(end)));
        }
    }
}
