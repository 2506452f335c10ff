//! The judge: one module for each kind of evidence.
//!
//! Invariant: judging takes O(n log n) in the number of blocks that requests touch, however many
//! requests overlap, and as long again for each snapshot. Nothing here
//! searches through possible orders.

mod contents;
mod cuts;
mod flushes;
mod order;
mod outages;
mod places;
mod takeover;

use std::time::Duration;

use crate::history::Outcome;
use crate::{History, Promise, Request, Verdict, Violation};

/// How long after too few copies are reachable a flush may still be sent and succeed. The defaults
/// are the promised figures; add slack where clocks or schedulers need it.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// A message's time in flight: the copies' last word may be on its way as they go.
    pub in_flight: Duration,
    /// If only some of the volume's groups are out, which the flush need not have asked.
    pub silence: Duration,
    /// The same, counted from the sending of a write to them that is still unanswered.
    pub unanswered: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        let [in_flight, silence, unanswered] = [2, 1000, 50].map(Duration::from_millis);
        Self { in_flight, silence, unanswered }
    }
}

impl Limits {
    pub fn with_slack(self, slack: Duration) -> Self {
        self.map(|limit| limit + slack)
    }

    pub fn map(self, change: impl Fn(Duration) -> Duration) -> Self {
        let [in_flight, silence, unanswered] =
            [self.in_flight, self.silence, self.unanswered].map(change);
        Self { in_flight, silence, unanswered }
    }
}

/// A violation that has yet to be told its volume and place.
struct Finding {
    promise: Promise,
    explanation: String,
}

impl Finding {
    fn report(self, history: &History, offset: Option<u64>, verdict: &mut Verdict) {
        let Self { promise, explanation } = self;
        verdict.add(Violation { promise, volume: history.name().to_owned(), offset, explanation });
    }
}

/// Judges one volume's history against all five promises.
pub fn judge(history: &History, limits: &Limits) -> Verdict {
    let mut verdict = Verdict::default();
    let counts = &mut verdict.counts;
    counts.guest_deaths = history.guest_deaths.len() as u64;
    for op in &history.ops[history.inherited.len()..] {
        *match (&op.outcome, op.request) {
            (Outcome::Unanswered | Outcome::Repeated, _) => &mut counts.unanswered,
            (Outcome::Failed(_), _) => &mut counts.failed,
            (_, Request::Read(_)) => &mut counts.reads,
            (_, Request::Flush) => &mut counts.flushes,
            _ => &mut counts.writes,
        } += 1;
        let has_died = u64::from(history.guest(op)) < counts.guest_deaths;
        counts.repeated += u64::from(matches!(op.outcome, Outcome::Repeated));
        counts.orphaned += u64::from(matches!(op.outcome, Outcome::Unanswered) && has_died);
    }
    contents::judge(history, &mut verdict);
    let flushes = flushes::Flushes::new(history);
    places::judge(history, &flushes, &mut verdict);
    cuts::judge(history, &flushes, &mut verdict);
    outages::judge(history, limits, &mut verdict);
    verdict
}
