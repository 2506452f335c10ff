//! Promise 5: what may succeed while too few copies are reachable.
//!
//! Invariant: no write sent during an outage succeeds before it ends. Nor does a flush, beyond
//! a message's time in flight. If only a part of the volume is out, the gateway may take a moment
//! to doubt it; if a flush then lies about a write to that part, promise 1 shows it after a cut.

use std::collections::VecDeque;

use super::{Finding, Limits};
use crate::history::{Moment, Op, Step};
use crate::{History, Promise, Request, Scope, Verdict};

pub(super) fn judge(history: &History, limits: &Limits, verdict: &mut Verdict) {
    if history.outages.is_empty() {
        return;
    }
    let each = history.ops().flat_map(|(id, op)| op.sendings().map(move |sending| (sending, id)));
    let mut sendings: Vec<_> = each.collect();
    sendings.sort_by_key(|((sent, _), _)| sent.step);
    for outage in &history.outages {
        let began = outage.began.time();
        // Each with when it was sent, and until when it went unanswered.
        let mut stuck_writes = VecDeque::<(&Op, Moment, Step)>::new();
        let before = |step| sendings.partition_point(|((sent, _), _)| sent.step < step);
        for &(sending, id) in &sendings[before(outage.began.step)..before(outage.ended)] {
            let op = history.op(id);
            let forbidden = match op.request {
                Request::Write { extent, .. } | Request::Zero { extent, .. }
                    if outage.scope.touches(extent) =>
                {
                    stuck_writes.push_back((op, sending.0, history.end_of_sending(op, sending)));
                    true
                }
                Request::Flush if matches!(outage.scope, Scope::Volume) => {
                    op.sent.time().saturating_sub(began) > limits.in_flight
                }
                Request::Flush => {
                    while stuck_writes.front().is_some_and(|&(.., end)| end < op.sent.step) {
                        stuck_writes.pop_front();
                    }
                    let since = |time| op.sent.time().saturating_sub(time);
                    since(began) > limits.silence
                        || stuck_writes.front().is_some_and(|(write, sent, _)| {
                            // In a migration one guest is two processes, on two gateways.
                            write.connection == op.connection
                                && since(sent.time()) > limits.unanswered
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
