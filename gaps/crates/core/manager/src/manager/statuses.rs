//! Calls for `status`, which alone looks at the whole map.
//!
//! Invariant: those that wait together share one look, and it is not begun in the midst of a failover.

use std::time::Duration;

use holdfast_block::Time;

use super::Manager;
use crate::api::{CallId, Response};
use crate::fleet::View;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Statuses {
    /// Each with when its reports must have been written, and whether the map has been found current for it.
    waiting: Vec<(CallId, Option<Time>, bool)>,
    put_off_at: Time,
}

impl Statuses {
    pub fn add(&mut self, id: CallId, since: Option<Time>, is_current: bool) {
        self.waiting.push((id, since, is_current));
    }

    pub fn wake_at(&self) -> Option<Time> {
        (!self.waiting.is_empty()).then(|| self.put_off_at + ASK_AGAIN_AFTER)
    }
}

impl Manager {
    pub(super) fn answer_statuses(&mut self, now: Time) {
        if self.is_failing_over(now) {
            self.statuses.put_off_at = now;
            return;
        }
        let mut waiting = std::mem::take(&mut self.statuses.waiting);
        waiting.sort_unstable_by_key(|&(_, since, is_current)| (since, is_current));
        for alike in waiting.chunk_by(|a, b| (a.1, a.2) == (b.1, b.2)) {
            let (_, since, is_current) = alike[0];
            let view = View { since, ..self.view(now) };
            let status = Box::new(self.diagnose(view, is_current && self.session.has_map()));
            self.responses
                .extend(alike.iter().map(|it| (it.0, Ok(Response::Status(status.clone())))));
        }
    }
}
