//! The orders for a copy that writes do not wait for. Each stays here until it is saved, and then
//! until the copy has credits for it.
//!
//! Invariant: nothing leaves before it is saved, unless writes are to wait for the copy. Otherwise it could not take such a write back, so if a
//! power cut undid it elsewhere, the saved block beneath would be gone from this copy. Operations
//! leave in the order in which they were numbered, with none left out. Once one has not fitted,
//! nothing leaves any more, and the copy must be dismissed.

use std::collections::VecDeque;

use holdfast_wire::peer::{AppendHeader, Follow, Operation};

/// 4 MiB. An operation without data counts as one block.
const MOST_BLOCKS: u64 = 1024;

#[derive(Default)]
pub struct Backlog {
    /// The copy will pull whatever was numbered before this, so it too must wait.
    follow: Option<Follow>,
    operations: VecDeque<(AppendHeader, Operation)>,
    /// Operations up to here are saved.
    saved: u64,
    /// Of those that are saved. The other copies' credits bound the rest.
    blocks: u64,
    /// Writes go on even when it is full.
    is_on_probation: bool,
    has_overflowed: bool,
}

impl Backlog {
    pub(super) fn new(follow: Option<Follow>, is_on_probation: bool) -> Self {
        Self { follow, is_on_probation, ..Self::default() }
    }

    pub(super) fn push(&mut self, header: AppendHeader, operation: Operation) {
        self.has_overflowed |= self.is_on_probation && self.blocks >= MOST_BLOCKS;
        if !self.has_overflowed {
            self.operations.push_back((header, operation));
        }
    }

    /// Must be told of each operation that it has been given, in turn.
    pub(super) fn note_saved(&mut self, sequence: u64) {
        self.saved = sequence;
        let found = self.operations.binary_search_by_key(&sequence, |(header, _)| header.sequence);
        self.blocks += found.map_or(0, |at| self.operations[at].1.data_blocks().max(1));
    }

    pub fn is_saved(&self, sequence: u64) -> bool {
        sequence <= self.saved
    }

    pub fn is_on_probation(&self) -> bool {
        self.is_on_probation
    }

    pub fn holds_writes_back(&self) -> bool {
        !self.is_on_probation && self.blocks >= MOST_BLOCKS
    }

    pub fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    /// Whether the copy has been told to follow.
    pub fn has_begun(&self) -> bool {
        self.follow.is_none()
    }

    pub(super) fn take_follow(&mut self) -> Option<Follow> {
        let may_leave = self.follow.as_ref().is_some_and(|it| self.is_saved(it.after));
        self.follow.take_if(|_| may_leave)
    }

    /// The credits that the next needs, if it may leave.
    pub fn next_blocks(&self) -> Option<u64> {
        let (header, operation) = self.operations.front().filter(|_| !self.has_overflowed)?;
        self.is_saved(header.sequence).then(|| operation.data_blocks())
    }

    /// The credits that all of it needs, saved or not. `None` if it could not all leave.
    pub(super) fn all_blocks(&self) -> Option<u64> {
        let blocks = self.operations.iter().map(|(_, operation)| operation.data_blocks());
        (self.has_begun() && !self.has_overflowed).then(|| blocks.sum())
    }

    pub(super) fn pop(&mut self) -> Option<(AppendHeader, Operation)> {
        assert!(self.has_begun() && !self.has_overflowed, "an operation would be left out");
        let (header, operation) = self.operations.pop_front()?;
        self.blocks = self.blocks.saturating_sub(operation.data_blocks().max(1));
        Some((header, operation))
    }

    /// The primary's state just before the oldest operation here, which is all that the copy may be
    /// told of.
    pub fn header_before(&self) -> Option<AppendHeader> {
        let &(header, _) = self.operations.front()?;
        Some(AppendHeader { sequence: header.sequence - 1, ..header })
    }
}
