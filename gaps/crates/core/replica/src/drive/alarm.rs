//! Notices that another process has begun to use this same device. That takes an adoption or a format while
//! this server runs, or a clone that starts while no manager hears this server.
//!
//! Invariant: only a whole mark that has been written since ours raises it. A damaged one costs nothing.

use holdfast_block::Time;
use holdfast_drive::{Completion, Request};
use holdfast_store::Mark;

/// Beyond those of a store and of probes.
pub const MARK_TAG: u64 = u64::MAX;

pub struct Alarm {
    own: Mark,
    /// What ours was to overwrite. A drive that loses the write still shows it.
    found: Option<Mark>,
    /// `None` while a reading is in flight.
    read_at: Option<Time>,
    pub is_raised: bool,
}

impl Alarm {
    pub fn new(now: Time, own: Mark, found: Option<Mark>) -> Self {
        Self { own, found, read_at: Some(now + Mark::READ_EVERY), is_raised: false }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.read_at
    }

    pub fn poll_io(&mut self, now: Time) -> Option<Request> {
        self.read_at.take_if(|at| *at <= now)?;
        Some(Request { tag: MARK_TAG, operation: Mark::read() })
    }

    pub fn handle_completion(&mut self, now: Time, completion: &Completion) {
        self.read_at = Some(now + Mark::READ_EVERY);
        let is_news = |mark: Mark| mark.place != self.own.place && Some(mark) != self.found;
        self.is_raised |= mark_in(completion).is_some_and(is_news);
    }
}

pub fn mark_in(read: &Completion) -> Option<Mark> {
    Mark::decode(&read.buffer).filter(|_| read.result.is_ok())
}
