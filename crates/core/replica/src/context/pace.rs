//! How background work yields to guests. journal/pacing-background-work.md has the measurements.
//!
//! Invariant: a drive that guests are using fetches one small piece at a time, so that is all that
//! a commit can find in its way. Each step ends only when it is durable, so the drive's own speed
//! sets the rate. Only a step that writes next to nothing ends sooner. Over a congested path, any
//! drive fetches one small piece in every other round trip.

use std::sync::Arc;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_wire::stream::MAX_WRITE_BLOCKS;

/// Objects under way at once. While one is fetching, the rest share a barrier.
const PULLS: usize = 8;
const BUSY_FETCH_BLOCKS: u16 = 16;
const BUSY_MERGES: usize = 2;
const IDLE_MERGES: usize = 8;
const BUSY_FOR: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Pace {
    pulls: Slots,
    fetches: Slots,
    merges: Slots,
    busy_until: Time,
    /// Until then, nothing more is fetched over a congested path.
    yielding_until: Time,
}

#[derive(Default)]
struct Slots(Arc<()>);

/// Leave to do some background work. Dropping it gives it back.
pub struct Slot {
    _taken: Arc<()>,
}

impl Slots {
    fn try_take(&self, limit: usize) -> Option<Slot> {
        (Arc::strong_count(&self.0) <= limit).then(|| Slot { _taken: Arc::clone(&self.0) })
    }
}

impl Pace {
    pub fn note_guest(&mut self, now: Time) {
        self.busy_until = now + BUSY_FOR;
    }

    pub fn is_busy(&self, now: Time) -> bool {
        now < self.busy_until
    }

    pub fn try_pull(&self) -> Option<Slot> {
        self.pulls.try_take(PULLS)
    }

    /// Also says for how many blocks of data it may ask. `congestion` is the round trip to the
    /// source, if that is long.
    pub fn try_fetch(&mut self, now: Time, congestion: Option<Duration>) -> Option<(Slot, u16)> {
        if congestion.is_some() && now < self.yielding_until {
            return None;
        }
        let is_careful = self.is_busy(now) || congestion.is_some();
        let (limit, blocks) =
            if is_careful { (1, BUSY_FETCH_BLOCKS) } else { (PULLS, MAX_WRITE_BLOCKS) };
        let turn = self.fetches.try_take(limit)?;
        if let Some(round_trip) = congestion {
            self.yielding_until = now + round_trip * 2;
        }
        Some((turn, blocks))
    }

    pub fn try_merge(&self, now: Time) -> Option<Slot> {
        self.merges.try_take(if self.is_busy(now) { BUSY_MERGES } else { IDLE_MERGES })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_congested_path_carries_one_small_fetch_in_every_other_round_trip() {
        let (mut pace, round_trip) = (Pace::default(), Duration::from_millis(40));
        let mut blocks = |now, congestion| pace.try_fetch(now, congestion).map(|(_, it)| it);
        assert_eq!(blocks(Time(0), Some(round_trip)), Some(BUSY_FETCH_BLOCKS));
        assert_eq!(blocks(Time(0) + round_trip, Some(round_trip)), None);
        assert_eq!(blocks(Time(0) + round_trip, None), Some(MAX_WRITE_BLOCKS), "another source");
        assert_eq!(blocks(Time(0) + round_trip * 2, Some(round_trip)), Some(BUSY_FETCH_BLOCKS));
    }
}
