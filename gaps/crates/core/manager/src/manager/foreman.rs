//! Has the manager take the next step of each job that is ready for one.
//!
//! Invariant: each step is a call like an operator's, so it waits for a current map, the other managers and
//! fresh reports as that would. Nothing here need survive: every manager does the same.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::{Time, VolumeId};

use crate::api::{CallId, JobRequest, Request};
use crate::decide::jobs::{self, JobId};
use crate::fleet::View;

/// Callers count from 0, and so never get this far.
const FIRST_CALL: CallId = 1 << 63;
const CALLS_AT_ONCE: usize = 64;
const ERRANDS_PERIOD: Duration = Duration::from_millis(10);
const REMOVALS_PERIOD: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Foreman {
    errands_at: Time,
    removals_at: Time,
    /// So that jobs which are stuck cannot take every turn.
    next_volume: VolumeId,
    calls_made: u64,
    unanswered: BTreeMap<JobId, CallId>,
}

impl Foreman {
    pub fn plan(&mut self, view: View) -> Vec<(CallId, Request)> {
        let mut calls = Vec::new();
        if view.now < self.errands_at {
            return calls;
        }
        self.errands_at = view.now + ERRANDS_PERIOD;
        let removals = (view.now >= self.removals_at).then(|| {
            self.removals_at = view.now + REMOVALS_PERIOD;
            jobs::due_removals(view)
        });
        for job in
            removals.into_iter().flatten().chain(jobs::due_errands(view.map, self.next_volume))
        {
            if self.unanswered.len() == CALLS_AT_ONCE {
                break;
            } else if !self.unanswered.contains_key(&job) {
                let call = FIRST_CALL + self.calls_made;
                self.calls_made += 1;
                self.next_volume = job.volume().unwrap_or(self.next_volume);
                calls.push((call, Request::Job(JobRequest::Advance { id: job.to_string() })));
                self.unanswered.insert(job, call);
            }
        }
        calls
    }

    /// Says whether the call was one of its own.
    pub fn handle_answer(&mut self, call: CallId) -> bool {
        self.unanswered.extract_if(.., |_, own| *own == call).count() > 0
    }
}
