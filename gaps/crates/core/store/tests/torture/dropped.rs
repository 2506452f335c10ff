//! Without seals, recovery reports each change that it drops, unless that cannot have been durable.

use holdfast_block::{BLOCK_BYTES, GroupId};
use holdfast_drive::sim::UNREADABLE;
use holdfast_store::{SEAL_ADDRESSES, Tuning};

use crate::model::Step;
use crate::rig::{Rig, SMALL};
use crate::workload::{GROUP, object, write};

const GARBAGE: [u8; BLOCK_BYTES] = [0xa5; BLOCK_BYTES];
const ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];
const ANY: u64 = u64::MAX;

/// Starts a commit, and returns the addresses of its journal block and its data.
fn start_commit(rig: &mut Rig) -> [u64; 2] {
    rig.submit(write(object(0), 0, 1, 1 << 20)).unwrap();
    while rig.start_one() {}
    let mut addresses = Vec::from_iter(rig.drive.volatile().addresses());
    addresses.sort_unstable();
    addresses.try_into().unwrap()
}

/// The seals' places hold zeros, as release 2 leaves them.
fn reopened(rig: &Rig, blocks: &[u64], contents: &[u8; BLOCK_BYTES]) -> Rig {
    let mut image = rig.drive.volatile().image_keeping(|_| true);
    blocks.iter().for_each(|&block| image.set_block(block, contents));
    SEAL_ADDRESSES.iter().for_each(|&block| image.set_block(block, &ZEROS));
    let mut twin = rig.twin(image, 0);
    twin.open(false).unwrap();
    twin
}

fn dropped(rig: &mut Rig) -> [u64; 2] {
    [GROUP, GroupId(77)].map(|group| rig.store().dropped(group))
}

#[test]
fn a_damaged_last_frame_is_reported_and_an_unwritten_one_is_not() {
    let mut rig = Rig::small(1);
    let before = rig.drive.image().clone();
    let [record, data] = start_commit(&mut rig);
    for contents in [GARBAGE, UNREADABLE, ZEROS] {
        assert_eq!(dropped(&mut reopened(&rig, &[data], &contents)), [1, 0]);
        assert_eq!(dropped(&mut reopened(&rig, &[record], &contents)), [ANY, ANY]);
    }
    assert_eq!(dropped(&mut reopened(&rig, &[record], before.block(record))), [0, 0]);
    assert_eq!(dropped(&mut reopened(&rig, &[], &ZEROS)), [0, 0]);
}

#[test]
fn after_the_rings_first_lap_zeros_are_damage() {
    let mut rig = Rig::small(1);
    for stamp in 1..=rig.store().layout().tuning.journal_blocks {
        rig.commit(write(object(0), 0, 1, stamp));
        rig.settle();
    }
    let before = rig.drive.image().clone();
    let [record, _] = start_commit(&mut rig);
    assert_eq!(dropped(&mut reopened(&rig, &[record], before.block(record))), [0, 0]);
    assert_eq!(dropped(&mut reopened(&rig, &[record], &ZEROS)), [ANY, ANY]);
}

/// So it is on a young drive of release 1, and after a cut in a format.
#[test]
fn a_ring_of_zeros_is_doubted_once_and_filled_to_its_end() {
    let tuning = Tuning { journal_blocks: 5000, ..Tuning::for_drive(SMALL) };
    let mut rig = Rig::formatted(1, 300 * SMALL, tuning);
    let ring = Vec::from_iter(rig.store().layout().journal.clone());
    let has_zeros = |rig: &Rig| ring.iter().any(|&block| *rig.drive.image().block(block) == ZEROS);
    assert!(!has_zeros(&rig));
    let mut rig = reopened(&rig, &ring, &ZEROS);
    assert_eq!(dropped(&mut rig), [ANY, ANY]);
    assert!(!has_zeros(&rig));
}

#[test]
fn the_filling_of_a_long_ring_can_be_cut_again_and_again() {
    let tuning = Tuning { journal_blocks: 5000, ..Tuning::for_drive(SMALL) };
    let mut half_filled = 0;
    for seed in 0..4 {
        let mut rig = Rig::formatted(seed, 300 * SMALL, tuning);
        let ring = rig.store().layout().journal.clone();
        let filler = *rig.drive.image().block(ring.end - 1);
        (1..9).for_each(|stamp| rig.commit(write(object(0), stamp as u16, 1, stamp)));
        rig.power_cut();
        // A filler is whole if its header is.
        let holding = |rig: &Rig, contents: [u8; BLOCK_BYTES]| {
            Vec::from_iter(
                ring.clone().filter(|&it| rig.drive.image().block(it)[..54] == contents[..54]),
            )
        };
        let (unused, mut image) = (holding(&rig, filler), rig.drive.image().clone());
        unused.iter().chain(&SEAL_ADDRESSES).for_each(|&block| image.set_block(block, &ZEROS));
        rig.drive.restore(image);
        let mut events = 1;
        while rig.open_within(false, events).map(Result::unwrap).is_none() {
            rig.power_cut();
            half_filled += usize::from((1..unused.len()).contains(&holding(&rig, ZEROS).len()));
            events += 1 + events / 16;
        }
        assert_eq!((rig.verify(), dropped(&mut rig)), (0, [ANY, ANY]));
        assert_eq!(holding(&rig, filler), unused);
    }
    assert!(half_filled >= 4, "only {half_filled} cuts fell among the fillers");
}

/// The whole ring is garbled here, as on a drive that has had another use.
#[test]
fn what_was_dropped_is_reported_until_a_start_is_counted() {
    let mut rig = Rig::small(1);
    let ring = Vec::from_iter(rig.store().layout().journal.clone());
    let mut rig = reopened(&reopened(&rig, &ring, &GARBAGE), &[], &ZEROS);
    assert_eq!(dropped(&mut rig), [ANY, ANY]);
    rig.verify();
    rig.commit(Step::Starts(1));
    assert_eq!(dropped(&mut reopened(&rig, &[], &ZEROS)), [0, 0]);
}

/// A doubt outlives the start that found it, and so must its cause.
#[test]
fn what_an_unsealed_session_lost_never_passes_for_damage_and_a_later_loss_does() {
    let mut rig = Rig::on(crate::golden::drive_of_release_1(), 1);
    for is_counted in [false, false, true, true, false] {
        rig.open(false).unwrap();
        assert!(!rig.store().was_sealed());
        if is_counted {
            let starts = rig.store().starts();
            rig.commit(Step::Starts(starts + 1));
        }
        rig.power_cut();
        rig.history = Default::default();
    }
    rig.open(false).unwrap();
    rig.settle();
    let starts = rig.store().starts();
    rig.submit(Step::Starts(starts + 1)).unwrap();
    while rig.start_one() {}
    let ring = rig.store().layout().journal.clone();
    let frame =
        Vec::from_iter(rig.drive.volatile().addresses().into_iter().filter(|it| ring.contains(it)));
    let mut rig = reopened(&rig, &frame, &GARBAGE);
    for _ in 0..2 {
        assert!(dropped(&mut rig) == [ANY, ANY] && rig.store().was_sealed());
        rig = reopened(&rig, &[], &ZEROS);
    }
}
