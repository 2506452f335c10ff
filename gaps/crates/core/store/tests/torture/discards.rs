//! What the store tells its drive of freed space. That a discard never harms data is shown by the
//! other tests, since the small drives that they use discard all the time.
//!
//! Invariant: no commit waits for a discard, whatever the drive does with it.

use std::ops::Range;
use std::time::Duration;

use holdfast_block::{OBJECT_BLOCKS, Time};
use holdfast_drive::{Buffer, Completion, Drive, DriveError, Operation, Request};
use holdfast_store::{Change, Entry, Tuning};

use crate::model::Step;
use crate::rig::{Rig, SMALL};
use crate::workload::{object, write};

/// 128 MiB, which is large enough to be paced as a real drive is.
const BLOCKS: u64 = 32 << 10;

/// A store whose discards stay with the test.
struct Watched {
    rig: Rig,
    held: Option<Request>,
    /// Blocks that may not be written.
    forbidden: Range<u64>,
    writes: u64,
}

impl Watched {
    fn new(blocks: u64) -> Self {
        let rig = Rig::formatted(1, blocks, Tuning::for_drive(blocks));
        Self { rig, held: None, forbidden: 0..0, writes: 0 }
    }

    /// Runs until the store waits for nothing but a discard.
    fn settle(&mut self) {
        loop {
            let now = self.rig.now;
            while let Some(request) = self.rig.store().poll_io(now) {
                self.route(request);
            }
            if !self.rig.complete_one() {
                let Some(at) = self.rig.store().wake_at() else { return };
                self.rig.now = now.max(at);
            }
        }
    }

    fn route(&mut self, request: Request) {
        let range = request.operation.range();
        if matches!(request.operation, Operation::Discard { .. }) {
            self.forbidden = range;
            assert!(self.held.replace(request).is_none(), "two discards were in flight");
        } else {
            let overlaps = range.start < self.forbidden.end && self.forbidden.start < range.end;
            assert!(!overlaps, "{range:?} raced the discard of {:?}", self.forbidden);
            self.rig.drive.submit(self.rig.now, request);
        }
    }

    /// Completes the discard, if there is one, and returns its blocks.
    fn answer(&mut self, result: Result<(), DriveError>) -> Option<Range<u64>> {
        let Request { tag, operation } = self.held.take()?;
        if result != Err(DriveError::IO) {
            self.forbidden = 0..0;
        }
        let (now, completion) =
            (self.rig.now, Completion { tag, buffer: Buffer::default(), result });
        self.rig.store().handle_completion(now, completion);
        self.settle();
        Some(operation.range())
    }

    /// Lets every discard succeed, until the store is quiet.
    fn discards(&mut self) -> Vec<Range<u64>> {
        self.settle();
        std::iter::from_fn(|| self.answer(Ok(()))).collect()
    }

    /// Commits new data until the store takes no more, and returns how many blocks that was.
    fn fill(&mut self) -> u64 {
        let before = self.writes;
        while let writable @ 1.. = self.rig.store().space().writable {
            let (index, first) = (self.writes / 256, (self.writes % 256) as u16);
            let count = writable.min((OBJECT_BLOCKS - first).into());
            self.writes += count;
            self.rig.submit(write(object(index as u32), first, count as u16, self.writes)).unwrap();
            self.settle();
            assert_eq!(self.rig.history.unacknowledged(), 0, "a commit waited for a discard");
        }
        self.writes - before
    }

    fn delete_everything(&mut self) {
        for group in self.rig.store().groups() {
            let entry = Entry { group, change: Change::DropGroup, head: None };
            self.rig.submit(Step::Entry(entry)).unwrap();
        }
    }
}

fn blocks_in(discards: &[Range<u64>]) -> u64 {
    discards.iter().map(|range| range.end - range.start).sum()
}

#[test]
fn a_start_discards_all_free_space_once_and_a_deletion_what_it_freed() {
    let mut it = Watched::new(BLOCKS);
    let data = it.rig.store().layout().data.clone();
    assert_eq!(blocks_in(&it.discards()), data.end - data.start);

    let written = it.fill();
    it.discards();
    it.delete_everything();
    let discards = it.discards();
    let blocks = blocks_in(&discards);
    assert!((written * 95 / 100..=written * 110 / 100).contains(&blocks), "{blocks} of {written}");
    assert!(blocks / discards.len() as u64 >= 256, "discards average under 1 MiB: {discards:?}");
    it.rig.audit();
}

#[test]
fn a_drive_spends_under_a_hundredth_of_its_time_on_discards() {
    let (mut it, took) = (Watched::new(BLOCKS), Duration::from_millis(5));
    it.settle();
    let began = it.rig.now;
    assert!(began >= Time(0) + Duration::from_secs(5), "a start had to share its drive");
    for _ in 0..10 {
        it.rig.now = it.rig.now + took;
        it.answer(Ok(())).unwrap();
    }
    assert!(it.rig.now - began > 10 * took * 100);
}

#[test]
fn a_store_fills_as_far_as_ever_beside_a_discard_that_hangs_or_fails() {
    for blocks in [SMALL, 8 * SMALL, BLOCKS] {
        let [refused, hung, failed] = [Some(DriveError::CannotDiscard), None, Some(DriveError::IO)]
            .map(|error| {
                let mut it = Watched::new(blocks);
                it.settle();
                assert!(it.held.is_some());
                if let Some(error) = error {
                    it.answer(Err(error));
                }
                let written = it.fill();
                it.delete_everything();
                it.settle();
                (written, it.fill(), it.held.is_some())
            });
        assert!(!refused.2 && !failed.2, "a drive that had refused a discard was sent another");
        assert_eq!([(hung.0, hung.1), (failed.0, failed.1)], [(refused.0, refused.1); 2]);
    }
}
