//! A database's write-ahead log, under group commit.
//!
//! Invariant: one append is outstanding at a time, and it starts at the block in which the last
//! one ended. Transactions that come meanwhile share the next.

use std::collections::VecDeque;
use std::ops::Range;

use crate::Nanos;

const BLOCK: u64 = 4096;
const LONGEST_APPEND: u64 = 1 << 20;

pub struct Log {
    region: Range<u64>,
    tail: u64,
    /// When each transaction was due, and the bytes that it adds.
    waiting: VecDeque<(Nanos, u64)>,
    appending: Vec<Nanos>,
}

impl Log {
    /// The region is made of whole blocks, and holds the longest commit.
    pub fn new(region: Range<u64>) -> Self {
        Self { tail: region.start, region, waiting: VecDeque::new(), appending: Vec::new() }
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn add(&mut self, due: Nanos, bytes: u64) {
        self.waiting.push_back((due, bytes));
    }

    /// The offset and length to write, if an append can start.
    pub fn start_append(&mut self) -> Option<(u64, u32)> {
        if !self.appending.is_empty() || self.waiting.is_empty() {
            return None;
        }
        let (mut total, longest) = (0, LONGEST_APPEND.min(self.region.end - self.region.start));
        while let Some((due, bytes)) =
            self.waiting.pop_front_if(|(_, bytes)| total + *bytes + 2 * BLOCK <= longest)
        {
            self.appending.push(due);
            total += bytes;
        }
        if self.tail + total > self.region.end {
            self.tail = self.region.start;
        }
        let offset = self.tail - self.tail % BLOCK;
        self.tail += total;
        Some((offset, (self.tail.next_multiple_of(BLOCK) - offset) as u32))
    }

    /// The append has been flushed. Gives the due times of the transactions that it carried.
    pub fn finish_append(&mut self) -> impl Iterator<Item = Nanos> {
        self.appending.drain(..)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn appends_rewrite_their_last_block_and_share_a_commit() {
        let mut log = Log::new(1 << 20..3 << 20);
        log.add(1, 9000);
        assert_eq!(log.start_append(), Some((1 << 20, 12288)));
        log.add(2, 9000);
        log.add(3, 9000);
        assert_eq!(log.start_append(), None);
        assert_eq!(log.finish_append().collect::<Vec<_>>(), [1]);
        assert_eq!(log.start_append(), Some(((1 << 20) + 8192, 20480)));
        assert_eq!(log.finish_append().collect::<Vec<_>>(), [2, 3]);
    }
}
