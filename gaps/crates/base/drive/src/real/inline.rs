//! The engine for files in memory, where a request is a copy and a thread hop would cost more.
//!
//! Invariant: requests run one per `poll`, in the order submitted.

use std::collections::VecDeque;

use holdfast_block::Time;

use super::Target;
use super::syscalls::{self, Syncs};
use crate::{Completion, Drive, Request, Route, SyncMethod};

pub(super) struct Inline {
    drive: Target,
    queue: VecDeque<Request>,
    syncs: Syncs,
}

impl Inline {
    pub fn new(drive: Target) -> Self {
        Self { drive, queue: VecDeque::new(), syncs: Syncs::default() }
    }
}

impl Drive for Inline {
    fn blocks(&self) -> u64 {
        self.drive.blocks
    }

    fn sync_methods(&self) -> &'static [SyncMethod] {
        self.drive.sync_methods
    }

    fn submit(&mut self, _now: Time, request: Request) {
        self.syncs.count(&self.drive, &request.operation);
        self.queue.push_back(request);
    }

    fn poll(&mut self, _now: Time) -> Option<Completion> {
        Some(syscalls::perform(&self.drive, self.queue.pop_front()?))
    }

    fn syncs(&self, route: Route) -> u64 {
        match route {
            Route::Inline => self.syncs.fdatasyncs,
            Route::InlineDsync => self.syncs.dsync_writes,
            _ => 0,
        }
    }

    fn wake_at(&self) -> Option<Time> {
        (!self.queue.is_empty()).then_some(Time(0))
    }
}
