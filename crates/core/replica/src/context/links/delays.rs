//! How late most peers are, and so how long to wait for any one, and between questions.
//!
//! Invariant: every such span grows with the common delay, so the later most peers are, the less is asked of them.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::ShardId;

use super::{Link, Links};
use crate::config::Timing;

/// Times the common delay, for which one connection may be stopped. TCP doubles its wait at each loss in a row.
pub const STALL_MARGIN: u32 = 16;
/// The same for all of a server's connections at once.
const SILENCE_MARGIN: u32 = 4;
/// One slow peer must not raise it.
const FEWEST_FOR_A_MEDIAN: usize = 2;

impl Links {
    pub fn common_delay(&self) -> Duration {
        self.common_delay
    }

    /// How long a peer that is alive may keep anyone waiting. Every such verdict goes by this.
    pub fn long_silence(&self, timing: &Timing) -> Duration {
        (self.common_delay * STALL_MARGIN).clamp(timing.silence, timing.silence * STALL_MARGIN)
    }

    /// Most peers are so late that asking after them would make them later.
    pub fn is_congested(&self, timing: &Timing) -> bool {
        self.long_silence(timing) > timing.silence
    }

    /// How long a peer's server may be heard by nobody.
    pub(super) fn total_silence(&self, timing: &Timing) -> Duration {
        (self.common_delay * SILENCE_MARGIN).clamp(timing.silence, timing.patience())
    }

    /// How long to leave a request that has been unanswered for `waited` before repeating it. Where the
    /// machines are too busy to answer, repeats at a fixed rate would keep them so.
    pub fn repeat_after(&self, first: Duration, waited: Duration, timing: &Timing) -> Duration {
        let for_load = (self.common_delay.max(self.manager_delay) * 2).min(timing.patience());
        first.max((waited / 4).min(timing.silence)).max(for_load)
    }

    /// Between looks at every copy's timers. None of those needs to be much finer than peers are quick.
    pub fn tick_period(&self, timing: &Timing) -> Duration {
        (self.common_delay / 4).clamp(timing.tick(), timing.heartbeat)
    }

    /// The round trip to the shard, if it has just been so long that there must be a queue.
    pub fn congestion(&self, shard: ShardId, now: Time, timing: &Timing) -> Option<Duration> {
        let (measured, round_trip) = self.peers.get(&shard)?.round_trip?;
        let round_trip = round_trip.min(timing.silence);
        (round_trip > timing.tick() && now - measured < round_trip * 4).then_some(round_trip)
    }

    /// The longest that the shard has lately taken to answer, or could be expected to.
    pub fn peak_delay(&self, shard: ShardId, now: Time) -> Duration {
        self.peak_delay_of(self.peers.get(&shard), now)
    }

    fn peak_delay_of(&self, link: Option<&Link>, now: Time) -> Duration {
        let own = self.own_delays.get(now).max(self.common_delay);
        link.map_or(own, |link| link.delays.get(now).max(own))
    }

    pub(super) fn short_silence(&self, link: &Link, now: Time, timing: &Timing) -> Duration {
        timing.short_silence(self.peak_delay_of(Some(link), now))
    }

    /// Returns the median of the peers' delays, and whether most peers are overdue. Those say nothing of
    /// how quickly the rest answer, and are left out if enough remain.
    pub(super) fn survey(&self, now: Time, timing: &Timing) -> (Duration, bool) {
        let connected = self.peers.values().filter(|link| link.is_connected);
        let is_overdue = |link: &Link| link.silence(now) > link.delay(now).max(timing.retry());
        let mut delays = Vec::from_iter(connected.map(|it| (is_overdue(it), it.delay(now))));
        let (all, prompt) = (delays.len(), delays.iter().filter(|it| !it.0).count());
        if prompt >= FEWEST_FOR_A_MEDIAN {
            delays.retain(|it| !it.0);
        }
        let Some(last) = delays.len().checked_sub(1) else { return (Duration::ZERO, false) };
        (delays.select_nth_unstable_by_key(last / 2, |it| it.1).1.1, prompt * 2 < all)
    }
}
