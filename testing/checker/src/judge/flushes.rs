//! Which writes are saved.
//!
//! Invariant: a write is saved by a successful flush that its guest sent, on any connection, after
//! the write had succeeded; or by its own success, if it had FUA or the volume is write-through.

use crate::{History, OpId, Request};

pub(super) struct Flushes<'a> {
    history: &'a History,
    /// Each guest's successful flushes, in the order sent.
    by_guest: Vec<Vec<OpId>>,
}

impl<'a> Flushes<'a> {
    pub fn new(history: &'a History) -> Self {
        let mut by_guest = vec![Vec::new(); history.guest_deaths.len() + 1];
        for (id, op) in history.ops() {
            if op.request == Request::Flush && op.success().is_some() {
                by_guest[history.guest(op) as usize].push(id);
            }
        }
        Self { history, by_guest }
    }

    /// The first request whose success saved `write`: a flush, or the write itself.
    pub fn saver(&self, write: OpId) -> Option<OpId> {
        let op = self.history.op(write);
        let acknowledged = op.success()?.step;
        if self.history.needs_no_flush(op) {
            return Some(write);
        }
        let flushes = &self.by_guest[self.history.guest(op) as usize];
        let later = flushes.partition_point(|&id| self.history.op(id).sent.step < acknowledged);
        flushes.get(later).copied()
    }
}
