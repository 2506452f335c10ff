//! A place where packets wait for their turn on a wire.
//!
//! Invariant: it serves in order of arrival, and drops what arrives while it is full.

use std::time::Duration;

use holdfast_block::Time;

/// What one queue carries. A packet takes as long as the tighter of the two rates demands.
#[derive(Clone, Copy, Debug, serde::Serialize)]
pub struct Capacity {
    pub megabits: u64,
    pub packets: u64,
    /// The longest that it keeps a packet waiting.
    pub depth: Duration,
}

pub struct Queue {
    capacity: Capacity,
    free_at: Time,
}

impl Capacity {
    pub fn time_for(self, packets: u64, bytes: u64) -> Duration {
        let for_packets = packets * 1_000_000_000 / self.packets;
        Duration::from_nanos(for_packets.max(bytes * 8000 / self.megabits))
    }
}

impl Queue {
    pub fn new(capacity: Capacity) -> Self {
        Self { capacity, free_at: Time(0) }
    }

    pub fn delay(&self, now: Time) -> Duration {
        self.free_at - now
    }

    pub fn is_full(&self, now: Time) -> bool {
        self.delay(now) >= self.capacity.depth
    }

    /// Returns when the last of them has passed.
    pub fn pass(&mut self, now: Time, packets: u64, bytes: u64) -> Time {
        self.free_at = self.free_at.max(now) + self.capacity.time_for(packets, bytes);
        self.free_at
    }
}
