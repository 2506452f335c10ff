//! Keeping a slow drive's queue of reads short. A drive serves in order of arrival, so behind a long one
//! its writes and probes would wait until it counted as hung.
//!
//! Invariant: a read is held only while others are in the drive, so a completion always comes to let it go.

use std::collections::VecDeque;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_drive::{Operation, Request};

/// A drive that has taken so long over a request has its reads limited for a while.
const SLOW: Duration = Duration::from_millis(50);
const LIMITED_FOR: Duration = Duration::from_secs(60);
/// It then gets so many at once, and as many more as it has finished in the last [`QUEUE`].
const LEAST: usize = 8;
const QUEUE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct ReadGate {
    limited_until: Time,
    /// The tags of those that it has let through under the limit, and when such reads have ended.
    in_drive: Vec<u64>,
    finished: VecDeque<Time>,
    held: VecDeque<Request>,
}

impl ReadGate {
    pub fn note_oldest_request(&mut self, now: Time, age: Duration) {
        if age >= SLOW {
            self.limited_until = now + LIMITED_FOR;
        }
    }

    /// The next of the store's requests that may go to the drive.
    pub fn pass_on(
        &mut self,
        now: Time,
        mut from_store: impl FnMut() -> Option<Request>,
    ) -> Option<Request> {
        if now >= self.limited_until {
            return self.held.pop_front().or_else(from_store);
        }
        while self.finished.pop_front_if(|at| now - *at > QUEUE).is_some() {}
        loop {
            if self.in_drive.len() < LEAST + self.finished.len()
                && let Some(read) = self.held.pop_front()
            {
                self.in_drive.push(read.tag);
                return Some(read);
            }
            let request = from_store()?;
            if !matches!(request.operation, Operation::Read { .. }) {
                return Some(request);
            }
            self.held.push_back(request);
        }
    }

    pub fn note_completion(&mut self, now: Time, tag: u64) {
        if let Some(at) = self.in_drive.iter().position(|&it| it == tag) {
            self.in_drive.swap_remove(at);
            self.finished.push_back(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use holdfast_drive::Buffer;

    use super::*;

    /// The tags of what passes, of 100 reads and then a barrier.
    fn burst(gate: &mut ReadGate) -> Vec<u64> {
        let read = |block| Operation::Read { block, buffer: Buffer::zeroed(1) };
        let operations = (0..100).map(read).chain([Operation::Barrier]);
        let mut store = operations.zip(0..).map(|(operation, tag)| Request { tag, operation });
        from_fn(|| gate.pass_on(Time(0), || store.next())).map(|it| it.tag).collect()
    }

    #[test]
    fn a_quick_drive_gets_every_read_at_once() {
        let mut gate = ReadGate::default();
        gate.note_oldest_request(Time(0), SLOW / 2);
        assert_eq!(burst(&mut gate), Vec::from_iter(0..=100));
    }

    #[test]
    fn a_slow_drive_gets_reads_as_it_finishes_them_and_other_requests_pass() {
        for (pause, expected) in [(QUEUE / 100, 16), (QUEUE * 2, 8)] {
            let mut gate = ReadGate::default();
            gate.note_oldest_request(Time(0), SLOW);
            assert_eq!(burst(&mut gate), Vec::from_iter((0..8).chain([100])));
            (0..8).for_each(|tag| gate.note_completion(Time(0), tag));
            let next = from_fn(|| gate.pass_on(Time(0) + pause, || None)).map(|it| it.tag);
            assert_eq!(Vec::from_iter(next), Vec::from_iter(8..8 + expected));
        }
    }
}
