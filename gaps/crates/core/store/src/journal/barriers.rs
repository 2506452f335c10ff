//! Invariant: a barrier covers what had been written when it was issued, and nothing that finished
//! later. There is no dirty flag: each waiter compares its own number with a watermark.

use super::Mark;
use crate::io::Io;

/// Names the first barrier issued after some moment.
#[derive(Clone, Copy, Debug)]
pub struct BarrierNumber(u64);

/// One at a time: what finishes during one barrier shares the next.
pub struct Barriers {
    in_flight: Option<Mark>,
    durable: Mark,
    completed: u64,
    requested: u64,
}

impl Barriers {
    pub fn new(durable: Mark) -> Self {
        Self { in_flight: None, durable, completed: 0, requested: 0 }
    }

    pub fn durable(&self) -> Mark {
        self.durable
    }

    pub fn in_flight(&self) -> bool {
        self.in_flight.is_some()
    }

    /// Asks for a barrier that covers every write that has completed by now.
    pub fn request(&mut self) -> BarrierNumber {
        self.requested = self.completed + u64::from(self.in_flight()) + 1;
        BarrierNumber(self.requested)
    }

    pub fn has_completed(&self, barrier: BarrierNumber) -> bool {
        self.completed >= barrier.0
    }

    /// Starts a barrier as soon as there is something for it to cover and none is running.
    ///
    /// While a batch `is_landing`, a request waits to share that batch's barrier. One of its own
    /// would just miss the batch, and cost its commits a whole further flush.
    pub fn poll(&mut self, io: &mut Io, written: Mark, is_landing: bool) {
        let is_requested = self.requested > self.completed && !is_landing;
        if !self.in_flight() && (written > self.durable || is_requested) {
            self.in_flight = Some(written);
            io.barrier();
        }
    }

    pub fn finish(&mut self) {
        let covered = self.in_flight.take().expect("a barrier was in flight");
        self.completed += 1;
        self.raise(covered);
    }

    pub fn raise(&mut self, durable: Mark) {
        self.durable = self.durable.max(durable);
    }
}
