//! A write that was reported is never taken for a torn one, and a torn one is never doubted.

use holdfast_block::{BLOCK_BYTES, GroupId};
use holdfast_drive::sim::{Image, UNREADABLE};
use holdfast_store::SEAL_ADDRESSES;

use crate::campaign::campaign_by_method;
use crate::model::{Damage, Value, pattern};
use crate::rig::{Rig, SMALL};
use crate::workload::{GROUP, Workload, object, pick, write};

const GARBAGE: [u8; BLOCK_BYTES] = [0xa5; BLOCK_BYTES];

/// The power has gone at the very moment that an overwrite was reported.
struct LastWrite {
    rig: Rig,
    before: Image,
    record: u64,
    data: u64,
    seal: u64,
}

impl LastWrite {
    fn new(seed: u64) -> Self {
        let mut rig = Rig::small(seed);
        rig.commit(write(object(0), 0, 1, 1));
        // So that the last seal covers one frame in some seeds, and several in others.
        for stamp in 2..2 + seed % 4 {
            rig.submit(write(object(0), 1, 1, stamp)).unwrap();
            while rig.start_one() {}
        }
        let before = rig.drive.image().clone();
        rig.commit(write(object(0), 0, 1, 9));
        let stats = rig.store().stats();
        let record = rig.store().layout().journal.start + stats.journal_blocks - 1;
        let seal = SEAL_ADDRESSES[(stats.seal_blocks as usize - 1) % 2];
        rig.power_cut();
        let Value::Data { stamp } = rig.history.current.cell((GROUP, object(0)), 0).value else {
            panic!("the block was written")
        };
        let data = (0..SMALL).find(|&at| *rig.drive.image().block(at) == pattern(stamp)).unwrap();
        Self { rig, before, record, data, seal }
    }

    fn reopened(&self, blocks: &[u64], contents: &[u8; BLOCK_BYTES]) -> Rig {
        let mut image = self.rig.drive.image().clone();
        blocks.iter().for_each(|&block| image.set_block(block, contents));
        let mut twin = self.rig.twin(image, 0);
        twin.damage = Damage::Possible;
        twin.open(false).unwrap();
        twin
    }

    fn harms(&self, block: u64) -> [[u8; BLOCK_BYTES]; 4] {
        [GARBAGE, UNREADABLE, [0; BLOCK_BYTES], *self.before.block(block)]
    }
}

#[test]
fn a_last_write_whose_data_is_damaged_is_lost_and_uncovers_nothing() {
    campaign_by_method(32, |seed, _| {
        let last = LastWrite::new(seed);
        for contents in last.harms(last.data) {
            let found = last.reopened(&[last.data], &contents).verify_whole();
            assert_eq!(found.cell((GROUP, object(0)), 0).value, Value::Lost);
        }
    });
}

#[test]
fn a_last_write_survives_damage_to_its_record_or_its_seal() {
    campaign_by_method(32, |seed, _| {
        let last = LastWrite::new(seed);
        for block in [last.record, last.seal] {
            for contents in last.harms(block) {
                let mut rig = last.reopened(&[block], &contents);
                assert_eq!(rig.verify_whole(), last.rig.history.current);
                assert_eq!(rig.store().dropped(GROUP), 0);
            }
        }
    });
}

#[test]
fn a_last_write_that_is_damaged_with_its_seal_is_doubted() {
    campaign_by_method(32, |seed, _| {
        let last = LastWrite::new(seed);
        for block in [last.record, last.data] {
            assert!(last.reopened(&[block, last.seal], &GARBAGE).store().dropped(GROUP) > 0);
            let mut rig = last.reopened(&[block, SEAL_ADDRESSES[0], SEAL_ADDRESSES[1]], &GARBAGE);
            assert!(rig.store().dropped(GROUP) > 0 && rig.store().was_sealed());
        }
    });
}

#[test]
fn cuts_alone_leave_no_doubt_even_in_a_recovery() {
    let tallies = campaign_by_method(600, |seed, tally| {
        let mut rig = Rig::small(seed);
        let mut work = Workload::new(seed, rig.store().space().capacity);
        for _ in 0..4 {
            work.run(&mut rig, 40);
            rig.power_cut();
            for _ in 0..2 {
                let events = pick(&mut work.random, &Vec::from_iter(8..48));
                rig.open_within(false, events).transpose().unwrap();
                rig.power_cut();
            }
            rig.open(false).unwrap();
            assert_eq!([GROUP, GroupId(77)].map(|it| rig.store().dropped(it)), [0, 0]);
            tally.add("cuts that took changes", rig.verify() > 0);
        }
    });
    tallies.iter().for_each(|it| it.require_each(&["cuts that took changes"]));
}

#[test]
fn seals_that_land_on_the_front_superblocks_do_not_make_the_drive_foreign() {
    let last = LastWrite::new(0);
    let mut rig = last.reopened(&[0, 1], last.rig.drive.image().block(last.seal));
    assert_eq!(rig.verify_whole(), last.rig.history.current);
}
