//! How slowly most servers answer, and so how long the lane waits before it asks after any one.
//!
//! Invariant: only answers count, so dead servers never make it wait. Each question is traffic, and at a
//! fixed rate for each late group they would keep a full network full for ever.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::ServerId;

use crate::config::Timing;

/// An answer is late after so many of most servers' round trips, and so many of a slower one's.
const USUAL_MARGIN: u32 = 4;
const OWN_MARGIN: u32 = 2;
/// A full network can stop one connection for so many times as long as makes an answer late.
const STALL_MARGIN: u32 = 4;
/// One machine that is later than this, while most are not, is at fault and not merely busy.
const LONGEST_LONE_DELAY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Lag {
    /// When each last echoed a ping, and how long that had taken.
    round_trips: BTreeMap<ServerId, (Time, Duration)>,
    /// Their lower median and their longest, which take a look at every server.
    usual: Duration,
    slowest: Duration,
    good_until: Time,
    /// When the lane last came back from a pause. Echoes of earlier pings may have lain unread.
    resumed: Time,
}

impl Lag {
    pub fn note_own_delay(&mut self, now: Time, delay: Duration) {
        if delay > LONGEST_LONE_DELAY {
            self.resumed = now;
        }
    }

    pub fn note_echo(&mut self, now: Time, server: ServerId, sent: Time, timing: &Timing) {
        if (self.resumed..=now).contains(&sent) {
            self.round_trips.insert(server, (now, (now - sent).min(timing.give_up)));
        }
    }

    fn allowance(&self, round_trip: Duration) -> Duration {
        round_trip.min(self.usual().max(LONGEST_LONE_DELAY)) * OWN_MARGIN
    }

    fn update(&mut self, now: Time, timing: &Timing) {
        if now >= self.good_until {
            self.round_trips.retain(|_, (at, took)| {
                now - *at < timing.silence + *took * USUAL_MARGIN * STALL_MARGIN
            });
            let mut trips = Vec::from_iter(self.round_trips.values().map(|it| it.1));
            self.slowest = trips.iter().copied().max().unwrap_or_default();
            self.usual = match trips.len() {
                ..2 => Duration::ZERO,
                servers => *trips.select_nth_unstable((servers - 1) / 2).1,
            };
            self.good_until = now + timing.doubt / 10;
        }
    }

    pub fn usual(&self) -> Duration {
        self.usual * USUAL_MARGIN
    }

    /// A silence that is shorter than this is no sign that the server has failed.
    pub fn of_server(&mut self, now: Time, server: ServerId, timing: &Timing) -> Duration {
        self.update(now, timing);
        let own = self.round_trips.get(&server).map_or(Duration::ZERO, |it| it.1);
        self.usual().max(self.allowance(own))
    }

    /// The same for a request, which may wait for any server that follows its primary.
    pub fn of_requests(&mut self, now: Time, timing: &Timing) -> Duration {
        self.update(now, timing);
        self.usual() + self.allowance(self.slowest)
    }
}

/// For repeating questions and starting afresh. Flushes are always judged by the timing as it is.
pub fn stretched(timing: &Timing, lag: Duration) -> Timing {
    Timing {
        doubt: timing.doubt.max(lag),
        give_up: timing.give_up.max(lag * STALL_MARGIN),
        ..*timing
    }
}
