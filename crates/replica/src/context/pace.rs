//! How background work yields to guests. journal/pacing-background-work.md has the measurements.
//!
//! Invariant: a drive that guests are using fetches one small piece at a time, so that is all that
//! a commit can find in its way. Each step ends only when it is durable, so the drive's own speed
//! sets the rate. Only a step that writes next to nothing ends sooner.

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

    /// Also says for how many blocks of data it may ask.
    pub fn try_fetch(&self, now: Time) -> Option<(Slot, u16)> {
        let (limit, blocks) =
            if self.is_busy(now) { (1, BUSY_FETCH_BLOCKS) } else { (PULLS, MAX_WRITE_BLOCKS) };
        Some((self.fetches.try_take(limit)?, blocks))
    }

    pub fn try_merge(&self, now: Time) -> Option<Slot> {
        self.merges.try_take(if self.is_busy(now) { BUSY_MERGES } else { IDLE_MERGES })
    }
}
