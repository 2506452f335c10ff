//! The operations that a copy on probation has no credits for yet. The group goes on without it.
//!
//! Invariant: they leave in the order in which they were numbered, with none left out. Once one
//! has not fitted, nothing leaves any more, and the copy must be dismissed.

use std::collections::VecDeque;

use holdfast_wire::peer::{AppendHeader, Operation};

/// 4 MiB. An operation without data counts as one block.
const MOST_BLOCKS: u64 = 1024;

#[derive(Default)]
pub struct Backlog {
    operations: VecDeque<(AppendHeader, Operation)>,
    blocks: u64,
    has_overflowed: bool,
}

impl Backlog {
    pub fn push(&mut self, header: AppendHeader, operation: Operation) {
        self.has_overflowed |= self.blocks >= MOST_BLOCKS;
        if !self.has_overflowed {
            self.blocks += operation.data_blocks().max(1);
            self.operations.push_back((header, operation));
        }
    }

    pub fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    /// The credits that the next to leave needs.
    pub fn next_blocks(&self) -> Option<u64> {
        let (_, operation) = self.operations.front().filter(|_| !self.has_overflowed)?;
        Some(operation.data_blocks())
    }

    pub fn pop(&mut self) -> Option<(AppendHeader, Operation)> {
        assert!(!self.has_overflowed, "an operation would be left out");
        let (header, operation) = self.operations.pop_front()?;
        self.blocks -= operation.data_blocks().max(1);
        Some((header, operation))
    }

    /// The primary's state just before the oldest operation here, which is all that the copy may be
    /// told of.
    pub fn header_before(&self) -> Option<AppendHeader> {
        let &(header, _) = self.operations.front()?;
        Some(AppendHeader { sequence: header.sequence - 1, ..header })
    }
}
