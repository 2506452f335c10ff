//! Lets a store recover and tidy up without changing its drive.
//!
//! Invariant: only reads reach the real drive. Writes stay in memory, where later reads find them.

use std::collections::{BTreeMap, VecDeque};
use std::os::fd::BorrowedFd;
use std::sync::Arc;

use holdfast_block::{BLOCK_BYTES, Time};
use holdfast_drive::{Buffer, Completion, Drive, Operation, Request, SyncMethod};

pub struct Untouched<'a> {
    drive: &'a mut dyn Drive,
    /// Neighbours that are alike share their memory, since a recovery may write 1 GiB of fillers.
    written: BTreeMap<u64, Arc<[u8; BLOCK_BYTES]>>,
    /// The first block of each read in flight, by tag.
    reads: BTreeMap<u64, u64>,
    completions: VecDeque<Completion>,
}

impl<'a> Untouched<'a> {
    pub fn new(drive: &'a mut dyn Drive) -> Self {
        Self {
            drive,
            written: BTreeMap::new(),
            reads: BTreeMap::new(),
            completions: VecDeque::new(),
        }
    }
}

impl Drive for Untouched<'_> {
    fn blocks(&self) -> u64 {
        self.drive.blocks()
    }

    fn sync_methods(&self) -> &'static [SyncMethod] {
        self.drive.sync_methods()
    }

    fn submit(&mut self, now: Time, Request { tag, operation }: Request) {
        let buffer = match operation {
            Operation::Read { block, .. } => {
                self.reads.insert(tag, block);
                return self.drive.submit(now, Request { tag, operation });
            }
            Operation::Write { block, buffer, .. } => {
                let runs = buffer.as_chunks().0.chunk_by(|one, next| one == next);
                let blocks = runs.flat_map(|run| std::iter::repeat_n(Arc::new(run[0]), run.len()));
                self.written.extend((block..).zip(blocks));
                buffer
            }
            Operation::Barrier | Operation::Discard { .. } => Buffer::default(),
        };
        self.completions.push_back(Completion { tag, buffer, result: Ok(()) });
    }

    fn kick(&mut self) {
        self.drive.kick();
    }

    fn poll(&mut self, now: Time) -> Option<Completion> {
        self.completions.pop_front().or_else(|| {
            let mut read = self.drive.poll(now)?;
            let first = self.reads.remove(&read.tag).expect("only reads are passed on");
            let end = first.saturating_add(read.buffer.blocks() as u64);
            let mut covered = 0;
            for (address, block) in self.written.range(first..end) {
                *read.buffer.block_mut((address - first) as usize) = **block;
                covered += 1;
            }
            if covered == end - first {
                read.result = Ok(());
            }
            Some(read)
        })
    }

    fn wake_fd(&self) -> Option<BorrowedFd<'_>> {
        self.drive.wake_fd()
    }

    fn wake_at(&self) -> Option<Time> {
        self.drive.wake_at()
    }
}
