//! What a guest may still do after its volume was taken from it.
//!
//! Invariant: once a later guest has used a sector, no earlier guest's new write to it succeeds;
//! once a later guest has written it, no earlier guest's new read returns what it replaced.

use super::Finding;
use crate::pattern::Seen;
use crate::{History, OpId, Promise, Request};

/// `ops` are the requests that cover `sector`, in the order sent.
pub(super) fn judge(history: &History, ops: &[OpId], sector: u64) -> Result<(), Finding> {
    let mut newest_guest = 0;
    for (position, &id) in ops.iter().enumerate() {
        let op = history.op(id);
        let guest = history.guest(op);
        newest_guest = newest_guest.max(guest);
        if guest == newest_guest || op.success().is_none() {
            continue;
        }
        let mut successors = ops[..position].iter().copied().filter(|&other| {
            let other = history.op(other);
            history.guest(other) > guest && other.success().is_some_and(|at| at.step < op.sent.step)
        });
        let (promise, what, successor) = if op.request.modifies() {
            (Promise::NoFalseSuccess, "succeeded", successors.next())
        } else if shows_later_guest(history, ops, id, sector) {
            continue;
        } else {
            let write = successors.find(|&other| history.op(other).request.modifies());
            (Promise::FreshReads, "returned old data", write)
        };
        if let Some(successor) = successor {
            let explanation = format!(
                "{} {what}, though a new guest had taken the volume over and completed {}",
                history.describe(id),
                history.describe(successor),
            );
            return Err(Finding { promise, explanation });
        }
    }
    Ok(())
}

/// Whether `read` may have returned what a later guest than its own wrote.
pub(super) fn shows_later_guest(history: &History, ops: &[OpId], read: OpId, sector: u64) -> bool {
    let read = history.op(read);
    let (guest, end) = (history.guest(read), history.deadline(read));
    if history.guest_deaths.get(guest as usize).is_none_or(|&death| death > end) {
        return false;
    }
    let seen = read.seen(sector);
    ops.iter().any(|&id| {
        let op = history.op(id);
        let source = match op.request {
            Request::Zero { .. } => seen == Seen::Zeros,
            _ => seen == Seen::Write(id),
        };
        source && history.guest(op) > guest && op.sent.step < end
    })
}
