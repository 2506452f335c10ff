//! A power cut can leave the blocks that were being written unreadable. Those are torn writes like
//! any other. An unreadable block that a later entry vouches for is damage, and must show as such.
//!
//! Invariant: the first three tests ruin only blocks that no barrier had covered.

use holdfast_block::BLOCK_BYTES;
use holdfast_drive::sim::{Faults, Image, UNREADABLE};
use holdfast_drive::{Buffer, Completion, Drive, DriveError, Operation, Request, blocking};
use holdfast_store::{Failure, OpenError, PROBE_ADDRESSES};

use crate::model::{Damage, Step, Value, pattern};
use crate::rig::{Rig, SMALL};
use crate::workload::{GROUP, object, write};

fn ruin(mut image: Image, blocks: impl IntoIterator<Item = u64>) -> Image {
    blocks.into_iter().for_each(|block| image.set_block(block, &UNREADABLE));
    image
}

/// The drive after a cut that leaves every unflushed block unreadable.
fn after_the_worst_cut(rig: &Rig) -> Rig {
    let volatile = rig.drive.volatile();
    rig.twin(ruin(volatile.image_keeping(|_| true), volatile.addresses()), 0)
}

fn address_of(image: &Image, block: &[u8; BLOCK_BYTES]) -> u64 {
    (0..SMALL).find(|at| image.block(*at) == block).expect("the block was written")
}

#[test]
fn an_unflushed_overwrite_that_is_unreadable_leaves_the_saved_block() {
    let mut rig = Rig::small(1);
    rig.commit(write(object(0), 0, 1, 1));
    rig.submit(write(object(0), 0, 1, 2)).unwrap();
    while rig.start_one() {}
    let volatile = rig.drive.volatile();
    assert_eq!(volatile.addresses().len(), 2, "a commit is its data and a journal block");
    for block in volatile.addresses() {
        let mut twin = rig.twin(ruin(volatile.image_keeping(|_| true), [block]), block);
        twin.open(false).expect("a torn write is no loss");
        assert_eq!(twin.verify(), 1, "only the overwrite is gone");
    }
}

#[test]
fn a_cut_anywhere_in_a_commit_or_a_checkpoint_may_ruin_all_that_is_unflushed() {
    for seed in 0..20 {
        let mut rig = Rig::small(seed);
        for stamp in 1..=3 {
            rig.submit(write(object(0), 0, 2, stamp)).unwrap();
            rig.run_until(|rig| {
                while rig.start_one() {}
                let mut twin = after_the_worst_cut(rig);
                twin.open(false).expect("an honest drive always opens");
                twin.verify();
                false
            });
        }
        assert!(rig.store().stats().checkpoints >= 3);
    }
}

/// What one cut has ruined must not add up, with what later ones ruin, to look like a loss.
#[test]
fn cut_after_cut_during_recoveries_may_ruin_all_that_is_unflushed() {
    fn cut_everywhere(mut rig: Rig, cuts_left: u32) {
        let mut recovery = rig.recovery(false);
        loop {
            while let Some(request) = recovery.poll_io() {
                rig.drive.submit(rig.now, request);
            }
            if cuts_left > 0 && !rig.drive.volatile().addresses().is_empty() {
                cut_everywhere(after_the_worst_cut(&rig), cuts_left - 1);
            }
            let Some(completion) = blocking::wait(&mut rig.drive, &mut rig.now) else { break };
            recovery.handle_completion(completion);
        }
        recovery.poll_done().unwrap().expect("an honest drive always opens");
    }
    let mut rig = Rig::small(1);
    rig.commit(write(object(0), 0, 1, 1));
    cut_everywhere(after_the_worst_cut(&rig), 4);
}

/// A block that was written three times, with a seal after that and no checkpoint.
fn overwrite_with_seal() -> Rig {
    let mut rig = Rig::small(1);
    (1..=3).for_each(|stamp| rig.commit(write(object(0), 0, 1, stamp)));
    while rig.start_one() || rig.complete_one() {}
    assert_eq!((rig.store().stats().journal_blocks, rig.store().stats().checkpoints), (3, 0));
    rig
}

#[test]
fn unreadable_data_that_is_vouched_for_is_lost_and_uncovers_nothing() {
    let rig = overwrite_with_seal();
    let image = rig.drive.image().clone();
    let Value::Data { stamp } = rig.history.current.cell((GROUP, object(0)), 0).value else {
        panic!("the block was written")
    };
    let newest = address_of(&image, &pattern(stamp));
    let mut twin = rig.twin(ruin(image, [newest]), 0);
    twin.damage = Damage::Possible;
    twin.open(false).unwrap();
    assert_eq!(twin.verify_whole().cell((GROUP, object(0)), 0).value, Value::Lost);
}

#[test]
fn unreadable_journal_blocks_that_are_vouched_for_are_rebuilt_or_reported() {
    let mut rig = overwrite_with_seal();
    let first = rig.store().layout().journal.start;
    let mut twin = rig.twin(ruin(rig.drive.image().clone(), [first + 1]), 0);
    twin.open(false).unwrap();
    assert_eq!(twin.verify_whole(), rig.history.current);
    assert_ne!(twin.drive.image().block(first + 1), &UNREADABLE);

    let mut twin = rig.twin(ruin(rig.drive.image().clone(), [first, first + 1]), 0);
    let what = format!("the journal at block {first}");
    assert_eq!(twin.open(false), Err(OpenError::HistoryLost { what }));
}

#[test]
fn a_drive_that_fails_every_read_for_a_while_loses_nothing() {
    let mut rig = overwrite_with_seal();
    rig.power_cut();
    let mut recovery = rig.recovery(true);
    let outcome = loop {
        if recovery.is_replaying() {
            rig.drive.set_faults(Faults { read_error: 1.0, ..Faults::default() });
        }
        while let Some(request) = recovery.poll_io() {
            rig.drive.submit(rig.now, request);
        }
        match blocking::wait(&mut rig.drive, &mut rig.now) {
            Some(completion) => recovery.handle_completion(completion),
            None => break recovery.poll_done().unwrap(),
        }
    };
    assert_eq!(outcome.err(), Some(Failure::ErraticReads.into()));
    rig.drive.set_faults(Faults::default());
    rig.open(false).unwrap();
    assert_eq!(rig.verify_whole(), rig.history.current);
}

#[test]
fn a_recovery_amid_read_errors_salvages_nothing() {
    let mut original = overwrite_with_seal();
    original.commit(Step::Starts(7));
    original.settle();
    for seed in 0..300 {
        let mut rig = original.twin(original.drive.image().clone(), seed);
        let mut recovery = rig.recovery(true);
        rig.drive.set_faults(Faults { read_error: 0.85, ..Faults::default() });
        let outcome = loop {
            while let Some(request) = recovery.poll_io() {
                if (PROBE_ADDRESSES.end..rig.drive.blocks() - 2)
                    .contains(&request.operation.range().start)
                {
                    rig.drive.set_faults(Faults::default());
                }
                rig.drive.submit(rig.now, request);
            }
            match blocking::wait(&mut rig.drive, &mut rig.now) {
                Some(completion) => recovery.handle_completion(completion),
                None => break recovery.poll_done().unwrap(),
            }
        };
        let starts = outcome.map(|store| store.starts());
        assert!([Ok(7), Err(Failure::ErraticReads.into())].contains(&starts), "{starts:?}");
    }
}

#[test]
fn a_read_error_is_not_believed_until_its_control_has_returned() {
    let mut rig = overwrite_with_seal();
    let (mut recovery, mut controls) = (rig.recovery(true), Vec::new());
    let failed = |tag| Completion { tag, buffer: Buffer::default(), result: Err(DriveError::IO) };
    let mut has_failed = false;
    loop {
        while let Some(Request { tag, operation }) = recovery.poll_io() {
            if !recovery.is_replaying() && !has_failed {
                rig.drive.submit(rig.now, Request { tag, operation });
                recovery.handle_completion(blocking::wait(&mut rig.drive, &mut rig.now).unwrap());
                continue;
            }
            assert!(matches!(operation, Operation::Read { .. }), "it has given the journal up");
            match (PROBE_ADDRESSES.end..rig.drive.blocks() - 2).contains(&operation.range().start) {
                true => recovery.handle_completion(failed(tag)),
                false => controls.push(tag),
            }
        }
        if controls.is_empty() {
            break;
        }
        has_failed = true;
        controls.drain(..).for_each(|tag| recovery.handle_completion(failed(tag)));
    }
    assert_eq!(recovery.poll_done().unwrap().err(), Some(Failure::ErraticReads.into()));
}
