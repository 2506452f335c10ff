//! The engine for files in memory, where a request is a copy and a thread hop would cost more.
//!
//! Invariant: requests run one per `poll`, in the order submitted.

use std::collections::VecDeque;

use holdfast_block::Time;

use super::syscalls;
use crate::access::Locked;
use crate::{Completion, Drive, Request, Route};

pub(super) struct Inline {
    drive: Locked,
    queue: VecDeque<Request>,
    syncs: u64,
}

impl Inline {
    pub fn new(drive: Locked) -> Self {
        Self { drive, queue: VecDeque::new(), syncs: 0 }
    }
}

impl Drive for Inline {
    fn blocks(&self) -> u64 {
        self.drive.blocks
    }

    fn submit(&mut self, _now: Time, request: Request) {
        self.syncs += u64::from(request.operation.syncs());
        self.queue.push_back(request);
    }

    fn poll(&mut self, _now: Time) -> Option<Completion> {
        Some(syscalls::perform(&self.drive, self.queue.pop_front()?))
    }

    fn syncs(&self, route: Route) -> u64 {
        if route == Route::Inline { self.syncs } else { 0 }
    }

    fn wake_at(&self) -> Option<Time> {
        (!self.queue.is_empty()).then_some(Time(0))
    }
}
