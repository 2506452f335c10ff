//! What the kernel has measured of one connection's way through the network, and the waits that follow from it.
//! journal/sharing-packets.md has the measurements.
//!
//! Invariant: every wait is in proportion to the path's own delays. Between neighbours on a calm
//! network, no message waits at all, and an acknowledgement waits for a millisecond.

use std::os::fd::AsRawFd;
use std::time::Duration;

use holdfast_block::Time;

use super::{short_timer, socket};

const SHORTEST_ACK_DELAY: Duration = Duration::from_millis(1);
/// Linux acknowledges by itself after 40 ms.
const LONGEST_ACK_DELAY: Duration = Duration::from_millis(20);
/// In round trips. A write's answer takes two, and then its flush may follow.
const ACK_DELAY: u32 = 8;
/// A packet follows the last on its connection after this part of the time that is lost in queues.
/// Both ends' pauses count as such time, so more than a half would feed on itself.
const GAP_DIVISOR: u32 = 2;
/// A timer would cost more than so short a pause could save.
pub(super) const SHORTEST_GAP: Duration = Duration::from_micros(200);
const LONGEST_GAP: Duration = Duration::from_millis(20);

pub(super) struct Path {
    measured_at: Time,
    least: Duration,
    /// It includes the peer's delays of acknowledgements, so it can only show that a path is quick.
    smoothed: Duration,
    /// How long an acknowledgement may wait for a message that would carry it for free. Both ends
    /// go by the least round trip, and so nearly agree.
    pub ack_delay: Duration,
}

impl Default for Path {
    fn default() -> Self {
        let (least, smoothed) = Default::default();
        Self { measured_at: Time(0), least, smoothed, ack_delay: SHORTEST_ACK_DELAY }
    }
}

impl Path {
    /// Asks the kernel, unless that was done `within` this span.
    pub fn measure(&mut self, now: Time, within: Duration, socket: &impl AsRawFd) {
        if now - self.measured_at < within {
            return;
        }
        self.measured_at = now;
        let Some(info) = socket::info(socket) else { return };
        let [least, smoothed] =
            [info.tcpi_min_rtt, info.tcpi_rtt].map(|it| Duration::from_micros(it.into()));
        self.smoothed = smoothed;holdfast_block::trial::note("tcp_least", least);holdfast_block::trial::note("tcp_smoothed", smoothed);
        if std::mem::replace(&mut self.least, least) != least {
            let wanted = (least * ACK_DELAY).clamp(SHORTEST_ACK_DELAY, LONGEST_ACK_DELAY);
            self.ack_delay = short_timer::allow_for(socket, wanted);
        }
    }

    /// As if the kernel had measured that, once and for all.
    #[cfg(test)]
    pub fn with_round_trip(smoothed: Duration) -> Self {
        Self { measured_at: Time(u64::MAX), smoothed, ..Self::default() }
    }

    /// The least time between two packets, if answers usually take this long.
    pub fn gap(&self, usual_round_trip: Duration) -> Duration {
        // Some answers, such as liveness proofs, take two round trips on the calmest network.
        let queued = usual_round_trip.min(self.smoothed).saturating_sub(self.least * 2);
        Some(queued / (GAP_DIVISOR + holdfast_block::trial::knob(0)))
            .filter(|&it| it >= SHORTEST_GAP)
            .unwrap_or_default()
            .min(LONGEST_GAP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gap_micros(least: u64, smoothed: u64, usual: u64) -> u128 {
        let [least, smoothed, usual] = [least, smoothed, usual].map(Duration::from_micros);
        Path { least, smoothed, ..Path::default() }.gap(usual).as_micros()
    }

    #[test]
    fn packets_are_spaced_only_where_they_queue() {
        assert_eq!(gap_micros(50, 1000, 300), 0, "a calm network");
        assert_eq!(gap_micros(2000, 9000, 4000), 0, "a long, calm one");
        assert_eq!(gap_micros(50, 300, 90_000), 0, "a calm path, beside others");
        assert_eq!(gap_micros(2000, 20_000, 13_000), 4500);
        assert_eq!(gap_micros(2000, 900_000, 900_000), 20_000);
    }
}
