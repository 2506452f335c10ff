//! How much a stream may have on its way. journal/overload.md has the reasons.
//!
//! Whatever the cluster cannot carry must wait somewhere. In the network it would delay pings and
//! acknowledgements too, until healthy servers looked dead, so it is made to wait in the gateway.
//!
//! Invariant: the window shrinks only when requests take far longer than the quickest recent one,
//! and one request may always go. A flood's window shrinks at half the delay that others' does.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_wire::stream::WINDOW_BLOCKS;

/// Hundreds of ordinary commits, yet well under the silence for which a server is dropped.
const MOST_QUEUEING: Duration = Duration::from_millis(100);
/// The quickest request is remembered for one or two of these.
const PERIOD: Duration = Duration::from_secs(5);

pub struct Window {
    blocks: u32,
    /// Requests that were sent before this say nothing about the present size.
    shrunk_at: Time,
    /// It creeps up once in each round trip.
    round_began: Time,
    /// The least time that a request took in the last period, and so far in this one.
    quickest: [Option<Duration>; 2],
    period_ends: Time,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            blocks: WINDOW_BLOCKS,
            shrunk_at: Time(0),
            round_began: Time(0),
            quickest: [None; 2],
            period_ends: Time(0),
        }
    }
}

impl Window {
    pub fn has_room(&self, in_flight: u32, blocks: u32) -> bool {
        in_flight == 0 || in_flight + blocks <= self.blocks
    }

    /// A request for `blocks` has been answered. It was among `in_flight`.
    pub fn note_answer(
        &mut self,
        (sent_at, now): (Time, Time),
        blocks: u32,
        in_flight: u32,
        is_flood: bool,
    ) {
        let took = now - sent_at;
        let queueing = took - self.note_quickest(now, took);
        self.note_waiting((sent_at, now), in_flight, is_flood);
        // As in TCP, it doubles in a round trip while there is hardly a queue, and then creeps up,
        // so that streams which share a queue come to have equal windows.
        let is_new_round = sent_at >= self.round_began;
        if is_new_round || queueing <= most_queueing(is_flood) / 4 {
            self.blocks = (self.blocks + blocks).min(WINDOW_BLOCKS);
        }
        if is_new_round {
            self.round_began = now;
        }
    }

    /// A request has waited until now. An answer may be much later still, so this does not wait for it.
    pub fn note_waiting(&mut self, (sent_at, now): (Time, Time), in_flight: u32, is_flood: bool) {
        let Some(quickest) = self.quickest.into_iter().flatten().min() else { return };
        if now - sent_at > quickest + most_queueing(is_flood) && sent_at >= self.shrunk_at {
            self.blocks = (self.blocks.min(in_flight) / 2).max(1);
            (self.shrunk_at, self.round_began) = (now, now);
        }
    }

    /// The stream starts afresh, perhaps after a failover. What was on its way may go again at once.
    pub fn reopen(&mut self, in_flight: u32) {
        self.blocks = self.blocks.max(in_flight);
    }

    /// Returns the quickest that is remembered.
    fn note_quickest(&mut self, now: Time, took: Duration) -> Duration {
        if now >= self.period_ends {
            (self.quickest, self.period_ends) = ([self.quickest[1], None], now + PERIOD);
        }
        let latest = self.quickest[1].map_or(took, |quickest| quickest.min(took));
        self.quickest[1] = Some(latest);
        self.quickest[0].map_or(latest, |earlier| earlier.min(latest))
    }
}

fn most_queueing(is_flood: bool) -> Duration {
    if is_flood { MOST_QUEUEING / 2 } else { MOST_QUEUEING }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Answers a whole window of single blocks after `millis`, and returns the size of the next.
    fn round(window: &mut Window, now: &mut Time, millis: u64, is_flood: bool) -> u32 {
        let (sent_at, sent) = (*now, window.blocks);
        *now = sent_at + Duration::from_millis(millis);
        (1..=sent).rev().for_each(|left| window.note_answer((sent_at, *now), 1, left, is_flood));
        window.blocks
    }

    #[test]
    fn a_queue_halves_it_once_in_a_round_trip_and_a_floods_first() {
        for (is_flood, after_a_short_queue) in [(false, WINDOW_BLOCKS), (true, WINDOW_BLOCKS / 2)] {
            let (window, now) = (&mut Window::default(), &mut Time(1));
            assert_eq!(round(window, now, 1, is_flood), WINDOW_BLOCKS);
            assert_eq!(round(window, now, 80, is_flood), after_a_short_queue);
            assert_eq!(round(window, now, 200, is_flood), after_a_short_queue / 2);
            assert_eq!(round(window, now, 1, is_flood), after_a_short_queue);
        }
    }

    #[test]
    fn a_cluster_that_is_slow_at_any_depth_keeps_the_whole_window() {
        let (window, now) = (&mut Window::default(), &mut Time(1));
        assert!((0..50).all(|_| round(window, now, 300, false) == WINDOW_BLOCKS));
    }
}
