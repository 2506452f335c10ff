//! How background work yields to guests.
//!
//! Invariant: a drive that guests are using has at most [`BUSY_SLOTS`] background steps under way.
//! Each step is small and ends only when it is durable, so the drive's own speed sets the rate.
//! Only a step that writes next to nothing ends sooner, so that many can share one barrier.

use std::sync::Arc;
use std::time::Duration;

use holdfast_block::Time;

const BUSY_SLOTS: usize = 2;
const IDLE_SLOTS: usize = 8;
const BUSY_FOR: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Pace {
    slots: Arc<()>,
    busy_until: Time,
}

/// Leave to run one background step. Dropping it gives it back.
pub struct Slot {
    _taken: Arc<()>,
}

impl Pace {
    pub fn note_guest(&mut self, now: Time) {
        self.busy_until = now + BUSY_FOR;
    }

    pub fn is_busy(&self, now: Time) -> bool {
        now < self.busy_until
    }

    pub fn try_take(&self, now: Time) -> Option<Slot> {
        let taken = Arc::strong_count(&self.slots) - 1;
        let limit = if self.is_busy(now) { BUSY_SLOTS } else { IDLE_SLOTS };
        (taken < limit).then(|| Slot { _taken: Arc::clone(&self.slots) })
    }
}
