//! What recovery must find, and must leave behind for the next one, in corners that mutation testing
//! showed the random histories to miss.
//!
//! Invariant: each test first shows that it has reached its corner.

use std::collections::{BTreeSet, VecDeque};

use holdfast_block::BLOCK_BYTES;
use holdfast_drive::sim::{Faults, Image};
use holdfast_drive::{Completion, Drive, DriveError, Operation, Request, blocking};
use holdfast_store::{Change, Failure, Format, OpenError, Tuning};

use crate::model::{Step, pattern};
use crate::rig::{KEY, Rig, SMALL, identity};
use crate::workload::{GROUP, change, object, version, write};

/// Submits changes that take about a twentieth of a journal block each.
fn submit_metadata(rig: &mut Rig, sequences: std::ops::Range<u64>) {
    for sequence in sequences {
        let value = Some(vec![sequence as u8; 90].into());
        rig.submit(change(Change::Metadata { name: 0, value }, sequence)).unwrap();
    }
}

fn expect_all_that_is_acknowledged_to_be_durable(rig: &mut Rig) {
    rig.run_until(|rig| rig.history.unacknowledged() == 0);
    let mut twin = rig.twin(rig.drive.volatile().image_keeping(|_| false), 0);
    twin.open(false).unwrap();
    twin.verify_whole();
}

#[test]
fn a_frame_may_be_split_anywhere_by_the_end_of_the_ring() {
    let mut rig = Rig::small(1);
    let ring = rig.store().layout().journal.clone();
    let mut splits = BTreeSet::new();
    for frame in 0..200 {
        submit_metadata(&mut rig, 100 * frame + 1..100 * frame + 20 + frame * frame % 59);
        while rig.start_one() {}
        let writes: Vec<_> = rig.drive.in_flight().map(|it| it.range()).collect();
        assert!(!writes.iter().any(|it| it.start < ring.end && it.end > ring.end));
        assert!(!writes.contains(&(ring.start..ring.start)), "an empty write");
        if writes.iter().any(|it| it.start == ring.start) {
            splits
                .extend(writes.iter().filter(|it| it.end == ring.end).map(|it| it.end - it.start));
        }
        expect_all_that_is_acknowledged_to_be_durable(&mut rig);
    }
    assert!(splits.len() >= 2, "frames were split only after {splits:?} blocks");
}

/// The checkpoint saves the frames before its cut, which are then never written. This one follows.
#[test]
fn a_frame_that_waits_just_beyond_a_checkpoints_cut_is_still_written() {
    let mut rig = Rig::small(1);
    submit_metadata(&mut rig, 1..1500);
    while rig.start_one() {}
    assert!(rig.store().activity().checkpoint);
    submit_metadata(&mut rig, 1500..1501);
    while rig.start_one() {}
    assert_eq!(rig.store().stats().journal_blocks, 0);
    expect_all_that_is_acknowledged_to_be_durable(&mut rig);
}

fn slots(rig: &Rig) -> [[[u8; BLOCK_BYTES]; 2]; 2] {
    [0, 1].map(|slot| [slot, SMALL - 2 + slot].map(|at| *rig.drive.image().block(at)))
}

/// Opens the store, and returns the slot that this wrote.
fn open_and_watch(rig: &mut Rig, salvage: bool) -> usize {
    let before = slots(rig);
    rig.open(salvage).unwrap();
    let after = slots(rig);
    let changed: Vec<_> = (0..2).filter(|&slot| before[slot] != after[slot]).collect();
    let [slot] = changed[..] else { panic!("the slots {changed:?} changed") };
    assert!(after[slot][0] == after[slot][1], "the two copies differ");
    slot
}

#[test]
fn each_opening_writes_both_copies_of_the_slot_that_it_does_not_rest_on() {
    let mut rig = Rig::small(1);
    assert_eq!([(); 4].map(|()| open_and_watch(&mut rig, false)), [1, 0, 1, 0]);
}

#[test]
fn a_salvage_outranks_the_superblock_that_was_lost() {
    let mut rig = Rig::small(1);
    let newest = open_and_watch(&mut rig, false);
    rig.commit(write(object(0), 0, 1, 1));
    let mut image = rig.drive.image().clone();
    let places = [newest as u64, SMALL - 2 + newest as u64];
    places.iter().for_each(|&at| image.set_block(at, &pattern(0)));
    let mut twin = rig.twin(image, 0);
    assert!(matches!(twin.open(false), Err(OpenError::HistoryLost { .. })));
    assert_eq!(open_and_watch(&mut twin, true), newest);
    twin.open(false).expect("salvage is needed only once");
}

/// If the count came back, a drive that has lost acknowledged changes would vote as if it had not.
#[test]
fn the_count_of_starts_that_a_salvage_reset_is_not_replayed_later() {
    let mut rig = Rig::small(1);
    rig.commit(Step::Starts(7));
    (1..=4).for_each(|stamp| rig.commit(write(object(0), 0, 1, stamp)));
    assert_eq!(rig.store().stats().checkpoints, 0);
    let first = rig.store().layout().journal.start;
    let mut image = rig.drive.image().clone();
    [first + 2, first + 3].into_iter().for_each(|at| image.set_block(at, &pattern(0)));
    let mut twin = rig.twin(image, 0);
    for salvage in [true, false] {
        twin.open(salvage).unwrap();
        assert_eq!(twin.store().starts(), 0);
    }
}

#[test]
fn a_drive_that_has_grown_opens_as_it_was() {
    let mut rig = Rig::small(1);
    rig.commit(write(object(0), 0, 1, 1));
    let mut grown = Image::blank(SMALL + 100);
    (0..SMALL).for_each(|at| grown.set_block(at, rig.drive.image().block(at)));
    let mut twin = rig.twin(grown, 0);
    twin.open(false).unwrap();
    twin.verify_whole();
}

/// As when a file is lengthened on a full file system.
#[test]
fn a_drive_that_has_grown_opens_although_its_new_blocks_cannot_be_written() {
    let mut rig = Rig::small(1);
    rig.commit(write(object(0), 0, 1, 1));
    let mut grown = Image::blank(SMALL + 100);
    (0..SMALL).for_each(|at| grown.set_block(at, rig.drive.image().block(at)));
    let mut twin = rig.twin(grown, 0);
    let (mut recovery, mut refused) = (twin.recovery(false), 0);
    while let Some(Request { tag, operation }) = recovery.poll_io() {
        let outcome = match operation {
            Operation::Write { block: SMALL.., .. } => Err(DriveError::IO),
            operation => blocking::execute(&mut twin.drive, &mut twin.now, operation),
        };
        let result = outcome.as_ref().map(drop).map_err(Clone::clone);
        refused += u32::from(result.is_err());
        recovery.handle_completion(Completion { tag, buffer: outcome.unwrap_or_default(), result });
    }
    assert_eq!((refused, recovery.poll_done().unwrap().err()), (1, None));
}

#[test]
fn a_drive_that_has_grown_opens_from_its_spare_superblocks() {
    let mut rig = Rig::small(1);
    for blocks in [SMALL + 1, SMALL + 2, 3 * SMALL] {
        let mut grown = Image::blank(blocks);
        (0..rig.drive.blocks()).for_each(|at| grown.set_block(at, rig.drive.image().block(at)));
        rig = rig.twin(grown, 0);
        rig.open(false).unwrap();
        rig.verify_whole();
        rig.commit(write(object(0), 0, 1, blocks));
        let mut wiped = rig.drive.image().clone();
        [0, 1].into_iter().for_each(|at| wiped.set_block(at, &[0; BLOCK_BYTES]));
        let mut twin = rig.twin(wiped, 0);
        twin.open(true).unwrap();
        assert_eq!(twin.verify_whole(), rig.history.current);
    }
}

#[test]
fn a_new_store_opens_from_its_very_first_superblock() {
    let mut rig = Rig::on(Image::blank(SMALL), 0);
    blocking::run(&mut rig.drive, &mut rig.now, Format::new(SMALL, identity(1)).unwrap()).unwrap();
    [1, SMALL - 1].into_iter().for_each(|at| rig.drive.rot(at));
    assert_eq!(open_and_watch(&mut rig, false), 1);
}

/// The caller may close the drive at once. The rig checks that nothing is in flight.
#[test]
fn a_recovery_that_fails_waits_for_its_other_requests() {
    let mut rig = Rig::small(1);
    (1..=4).for_each(|stamp| rig.commit(write(object(0), 0, 1, stamp)));
    let first = rig.store().layout().journal.start;
    let mut image = rig.drive.image().clone();
    [first, first + 2].into_iter().for_each(|at| image.set_block(at, &pattern(0)));
    let mut twin = rig.twin(image, 0);
    twin.drive.set_faults(Faults { write_error: 1.0, ..Faults::default() });
    assert!(matches!(twin.open(false), Err(OpenError::Failed(Failure::Write { .. }))));
    assert_eq!(twin.drive.counters().write_errors, 2, "both repairs were under way");
}

/// Were it believed, two blocks of the store would share one block of the drive.
#[test]
fn a_journal_that_gives_one_address_out_twice_is_refused() {
    const SEQUENCE_AT: usize = 24;
    const LENGTH_AT: usize = 48;
    const HEADER_BYTES: usize = 54;
    let mut rig = Rig::small(1);
    rig.commit(write(object(0), 0, 1, 1));
    let (first, mut image) = (rig.store().layout().journal.start, rig.drive.image().clone());
    let mut again = *image.block(first);
    again[SEQUENCE_AT] += 1;
    let checksum = KEY.of_bytes(&again[8..HEADER_BYTES + usize::from(again[LENGTH_AT])]);
    again[..8].copy_from_slice(&checksum.0.to_le_bytes());
    image.set_block(first + 1, &again);
    let outcome = rig.twin(image, 0).open(true);
    assert!(matches!(outcome, Err(OpenError::Failed(Failure::Metadata { .. }))), "{outcome:?}");
}

/// Replay reads 2,048 blocks at a time, and must keep the drive busy to start within its budget.
#[test]
fn a_long_journal_is_read_three_windows_ahead_and_an_empty_one_only_once() {
    for (commits, windows) in [(0, 1), (5000, 3)] {
        let large = Tuning {
            journal_blocks: 16 << 10,
            checkpoint_blocks: 16 << 10,
            ..Tuning::for_drive(SMALL)
        };
        let mut rig = Rig::formatted(1, 300 * SMALL, large);
        for sequence in 1..=commits {
            submit_metadata(&mut rig, sequence..sequence + 1);
            rig.run_until(|rig| rig.history.unacknowledged() == 0);
        }
        assert_eq!(rig.store().stats().checkpoints, 0);
        rig.kill();
        // In order, so that each window has arrived before the next begins to.
        let (mut recovery, mut queue, mut most) = (rig.recovery(false), VecDeque::new(), 0);
        while recovery.poll_done().map(Result::unwrap).is_none() {
            queue.extend(std::iter::from_fn(|| recovery.poll_io()));
            most = most.max(queue.iter().map(|it| it.operation.range().count()).sum());
            rig.drive.submit(rig.now, queue.pop_front().unwrap());
            recovery.handle_completion(blocking::wait(&mut rig.drive, &mut rig.now).unwrap());
        }
        assert_eq!(most, windows * 2048);
    }
}

#[test]
fn a_page_is_taken_from_its_second_copy_and_named_if_both_are_damaged() {
    let mut rig = Rig::small(1);
    submit_metadata(&mut rig, 77..78);
    rig.settle();
    let journal = rig.store().layout().journal.clone();
    let mut image = rig.drive.image().clone();
    let holds_note = |at: &u64| image.block(*at).windows(90).any(|it| it == [77; 90]);
    let copies = Vec::from_iter((0..SMALL).filter(|at| !journal.contains(at)).filter(holds_note));
    let (front, back): (Vec<u64>, Vec<u64>) = copies.iter().partition(|at| **at < journal.start);

    front.iter().for_each(|&at| image.set_block(at, &pattern(1)));
    let mut twin = rig.twin(image.clone(), 0);
    twin.open(false).unwrap();
    twin.verify_whole();
    back.iter().for_each(|&at| image.set_block(at, &pattern(1)));
    let outcome = rig.twin(image, 0).open_within(true, 10_000).expect("recovery gives up");
    assert!(matches!(outcome, Err(OpenError::Failed(Failure::Metadata { .. }))), "{outcome:?}");
}

/// Opens the store as a server does, but the drive answers its `nth` read with `filler`. `None` if
/// recovery makes no such read.
fn open_with_a_wrong_read(rig: &mut Rig, nth: usize, filler: u8) -> Option<holdfast_store::Store> {
    let (mut recovery, mut reads) = (rig.recovery(true), Vec::new());
    let mut is_answered = false;
    loop {
        while let Some(request) = recovery.poll_io() {
            let is_read = matches!(request.operation, Operation::Read { .. });
            reads.extend(is_read.then_some(request.tag));
            rig.drive.submit(rig.now, request);
        }
        if let Some(opened) = recovery.poll_done() {
            return is_answered.then_some(opened.unwrap());
        }
        let mut completion = blocking::wait(&mut rig.drive, &mut rig.now).unwrap();
        if !is_answered && reads.get(nth) == Some(&completion.tag) {
            completion.buffer.fill(filler);
            is_answered = true;
        }
        recovery.handle_completion(completion);
    }
}

/// The medium is sound. Each of recovery's reads in turn is the one that goes wrong.
#[test]
fn one_wrong_answer_to_any_read_changes_nothing_that_recovery_finds() {
    const BLOCKS: u64 = 64 * SMALL;
    for commits in [1, 2, 100] {
        let mut rig = Rig::formatted(1, BLOCKS, Tuning::for_drive(BLOCKS));
        rig.commit(Step::Starts(7));
        rig.settle();
        for sequence in 1..=commits {
            rig.commit(write(object(0), sequence as u16, 1, sequence));
        }
        let image = rig.drive.volatile().image_keeping(|_| false);
        for filler in [0, 0xAB] {
            let open = |nth| open_with_a_wrong_read(&mut rig.twin(image.clone(), 0), nth, filler);
            let found = |store: holdfast_store::Store| (store.starts(), store.head(GROUP));
            let outcomes: Vec<_> = (0..).map_while(open).map(found).collect();
            assert!(outcomes.len() > 4, "recovery made only {} reads", outcomes.len());
            assert_eq!(outcomes, vec![(7, version(commits)); outcomes.len()]);
        }
    }
}
