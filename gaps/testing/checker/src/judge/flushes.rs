//! Which writes are saved.
//!
//! Invariant: a write is saved by a successful flush that its guest sent, on any connection, after
//! the write had succeeded; or by its own success, if it had FUA or the volume is write-through.

use crate::pattern::Seen;
use crate::{History, OpId, Request, SECTOR};

impl History {
    /// Whether the last write to the sector at `offset` is known to have died with its guest: it was
    /// acknowledged but never saved, and later guests have read that sector and never found it.
    pub fn died_unsaved(&self, offset: u64) -> bool {
        let sector = offset / SECTOR;
        let here = || self.ops().filter(|(_, op)| op.covers(sector));
        let Some((id, write)) = here().filter(|(_, op)| op.request.modifies()).last() else {
            return false;
        };
        let mut found = here()
            .filter(|(_, op)| !op.runs().is_empty() && self.guest(op) > self.guest(write))
            .map(|(_, read)| read.seen(sector))
            .peekable();
        matches!(write.request, Request::Write { .. })
            && write.success().is_some()
            && Flushes::new(self).saver(id).is_none()
            && found.peek().is_some()
            && found.all(|seen| seen != Seen::Write(id))
    }
}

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
