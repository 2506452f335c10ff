//! The long empty stretches that block status has found in a snapshot, so that the next request need not ask again.
//!
//! Invariant: a stretch answers only the question that found it, and only for a request that lies wholly within it.

use std::collections::VecDeque;
use std::ops::Range;

use holdfast_block::LayerId;

/// A reader needs one for each of its questions.
const MOST_KEPT: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sought {
    Data,
    ChangesSince(LayerId),
}

#[derive(Default)]
pub struct Voids(VecDeque<(Sought, Range<u64>)>);

impl Voids {
    pub fn add(&mut self, sought: Sought, bytes: Range<u64>) {
        if self.0.len() == MOST_KEPT {
            self.0.pop_front();
        }
        self.0.push_back((sought, bytes));
    }

    pub fn cover(&self, sought: Sought, bytes: Range<u64>) -> bool {
        let covers = |void: &Range<u64>| void.start <= bytes.start && bytes.end <= void.end;
        self.0.iter().any(|(it, void)| *it == sought && covers(void))
    }
}
