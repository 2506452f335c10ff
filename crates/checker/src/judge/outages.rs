//! Promise 5: what may succeed while too few copies are reachable.
//!
//! Invariant: no write sent during an outage succeeds before it ends. Nor does a flush, except
//! while the gateway cannot yet have reason to doubt. Whether such an early flush had something
//! to save cannot be seen from outside; if it did and lied, promise 1 shows it after a cut.

use std::collections::VecDeque;

use super::{Finding, Limits};
use crate::history::Op;
use crate::{History, Promise, Request, Verdict};

pub(super) fn judge(history: &History, limits: &Limits, verdict: &mut Verdict) {
    for outage in &history.outages {
        let began = outage.began.time();
        let mut stuck_writes = VecDeque::<&Op>::new();
        let during = history.ops().skip_while(|(_, op)| op.sent.step < outage.began.step);
        for (id, op) in during.take_while(|(_, op)| op.sent.step < outage.ended) {
            let forbidden = match op.request {
                Request::Write { extent, .. } | Request::Zero { extent, .. }
                    if outage.scope.touches(extent) =>
                {
                    stuck_writes.push_back(op);
                    true
                }
                Request::Flush => {
                    while stuck_writes.front().is_some_and(|w| history.deadline(w) < op.sent.step) {
                        stuck_writes.pop_front();
                    }
                    let since = |time| op.sent.time().saturating_sub(time);
                    since(began) > limits.silence
                        || stuck_writes.front().is_some_and(|write| {
                            history.guest(write) == history.guest(op)
                                && since(write.sent.time()) > limits.unanswered
                        })
                }
                _ => continue,
            };
            verdict.counts.sent_during_outages += 1;
            if forbidden && op.success().is_some_and(|at| at.step < outage.ended) {
                let explanation = format!(
                    "{} succeeded, though too few copies had been reachable since {began:.6?}",
                    history.describe(id)
                );
                let offset = op.request.extent().map(|extent| extent.offset);
                Finding { promise: Promise::NoFalseSuccess, explanation }
                    .report(history, offset, verdict);
            }
        }
    }
}
