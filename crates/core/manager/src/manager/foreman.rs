//! Has the manager take the next step of each job that is ready for one, and spread the volumes that have outgrown
//! their groups.
//!
//! Invariant: each step is a call like an operator's, so it waits for a current map, the other managers and
//! fresh reports as that would. Nothing here need survive: every manager does the same.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::{Time, VolumeId};
use holdfast_format::Release;
use holdfast_map::VolumeSpec;

use crate::Config;
use crate::api::{CallId, JobRequest, NewJob, Request};
use crate::decide::jobs::{self, Aim, JobId};
use crate::decide::moves;
use crate::fleet::View;

/// Callers count from 0, and so never get this far.
const FIRST_CALL: CallId = 1 << 63;
const CALLS_AT_ONCE: usize = 64;
const ERRANDS_PERIOD: Duration = Duration::from_millis(10);
const REMOVALS_PERIOD: Duration = Duration::from_millis(500);
const SPREADING_PERIOD: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Foreman {
    errands_at: Time,
    removals_at: Time,
    spreading_at: Time,
    /// So that jobs which are stuck cannot take every turn.
    next_volume: VolumeId,
    calls_made: u64,
    unanswered: BTreeMap<JobId, CallId>,
}

impl Foreman {
    pub fn plan(&mut self, view: View, config: &Config) -> Vec<(CallId, Request)> {
        let mut calls = Vec::new();
        if view.now < self.errands_at {
            return calls;
        }
        self.errands_at = view.now + ERRANDS_PERIOD;
        let removals = (view.now >= self.removals_at).then(|| {
            self.removals_at = view.now + REMOVALS_PERIOD;
            jobs::due_removals(view)
        });
        let errands = jobs::due_errands(view.map, self.next_volume);
        let due = removals.into_iter().flatten().chain(errands).chain(jobs::due_moves(view));
        let steps = due.map(|job| (JobRequest::Advance { id: job.to_string() }, job));
        for (request, job) in steps.chain(self.spreadings(view, config)) {
            if self.unanswered.len() == CALLS_AT_ONCE {
                break;
            } else if !self.unanswered.contains_key(&job) {
                let call = FIRST_CALL + self.calls_made;
                self.calls_made += 1;
                self.next_volume = job.volume().unwrap_or(self.next_volume);
                calls.push((call, Request::Job(request)));
                self.unanswered.insert(job, call);
            }
        }
        calls
    }

    /// Each is known by the body that it would leave, until it has begun.
    fn spreadings(&mut self, view: View, config: &Config) -> Vec<(JobRequest, JobId)> {
        let may_spread =
            view.map.active_release() >= Release::FOUR && !view.map.notices.balancer_paused;
        if view.now < self.spreading_at || !may_spread {
            return Vec::new();
        }
        self.spreading_at = view.now + SPREADING_PERIOD;
        let begin = |spec: &VolumeSpec| {
            let (volume, job) = (spec.name.clone(), NewJob::Move { pool: None, tier: None });
            (JobRequest::Begin { volume, job }, JobId::Volume(spec.id, Aim::Move(spec.body_id())))
        };
        moves::outgrown(view, config).into_iter().map(|it| begin(&it.spec)).collect()
    }

    /// Says whether the call was one of its own.
    pub fn handle_answer(&mut self, call: CallId) -> bool {
        self.unanswered.extract_if(.., |_, own| *own == call).count() > 0
    }
}
