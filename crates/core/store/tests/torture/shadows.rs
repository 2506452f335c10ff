//! With shadows a commit takes one flush, and a reported write is still never taken for a torn one.

use holdfast_block::{BLOCK_BYTES, GroupId};
use holdfast_drive::sim::{Image, UNREADABLE};
use holdfast_drive::{SyncMethod, blocking};
use holdfast_format::Release;
use holdfast_store::{Identify, OpenError, Proof, SEAL_ADDRESSES, Tuning};
use rand::Rng;

use crate::campaign::{CLEAN, FUA_SEEDS, SHADOWS, Tally, campaign_from};
use crate::model::{Damage, Value, pattern};
use crate::rig::{Rig, SMALL};
use crate::workload::{GROUP, Workload, object, pick, write};

const GARBAGE: [u8; BLOCK_BYTES] = [0xa5; BLOCK_BYTES];
/// More than a small drive's places hold.
const LARGE: u16 = 8;

/// The power has gone at the very moment that an overwrite was reported.
struct LastWrite {
    rig: Rig,
    before: Image,
    record: u64,
    data: u64,
    /// Its shadow, or its seal if it was large.
    proof: Vec<u64>,
}

impl LastWrite {
    fn new(seed: u64, blocks: u16) -> Self {
        let mut rig = Rig::small(seed);
        // So that longer and shorter shadows and seals have been in both places.
        for stamp in 1..3 + seed % 4 {
            rig.commit(write(
                object(0),
                0,
                [3, LARGE, 1][((seed / 4 + stamp) % 3) as usize],
                stamp,
            ));
        }
        rig.settle();
        let before = rig.drive.image().clone();
        rig.commit(write(object(0), 0, blocks, 9));
        let (layout, places) = (rig.store().layout().clone(), places(&mut rig));
        rig.power_cut();
        let image = rig.drive.image();
        let is_new = |at: &u64| image.block(*at) != before.block(*at);
        let record = layout.journal.clone().find(is_new).unwrap();
        let proof = places.into_iter().filter(is_new).collect();
        let Value::Data { stamp } = rig.history.current.cell((GROUP, object(0)), 0).value else {
            panic!("the block was written")
        };
        let data = (0..SMALL).find(|&at| *image.block(at) == pattern(stamp)).unwrap();
        Self { rig, before, record, data, proof }
    }

    fn reopened(&self, blocks: &[u64], contents: &[u8; BLOCK_BYTES]) -> Rig {
        let mut image = self.rig.drive.image().clone();
        blocks.iter().for_each(|&block| image.set_block(block, contents));
        self.opened_on(image)
    }

    fn opened_on(&self, image: Image) -> Rig {
        let mut twin = self.rig.twin(image, 0);
        twin.damage = Damage::Possible;
        twin.open(false).unwrap();
        twin
    }

    fn harms(&self, block: u64) -> [[u8; BLOCK_BYTES]; 4] {
        [GARBAGE, UNREADABLE, [0; BLOCK_BYTES], *self.before.block(block)]
    }
}

fn places(rig: &mut Rig) -> Vec<u64> {
    let store = rig.store();
    assert!(store.proof().has_shadows());
    store.proof().places(store.layout()).concat()
}

fn has_doubts(rig: &mut Rig) -> bool {
    [GROUP, GroupId(77)].map(|it| rig.store().dropped(it)) != [0, 0]
}

#[test]
fn a_small_commit_takes_one_barrier_and_a_large_one_two() {
    let blocks = 32 << 10;
    let mut rig = Rig::formatted(SHADOWS, blocks, Tuning::for_drive(blocks));
    let mut cost = |(writes, blocks): (u32, u16)| {
        let before = rig.store().stats();
        for n in 0..writes {
            rig.submit(write(object(n), 0, blocks, blocks.into())).unwrap();
        }
        rig.run_until(|rig| rig.history.unacknowledged() == 0);
        let after = rig.store().stats();
        let copied = (after.seal_blocks - before.seal_blocks > 1)
            .then_some(after.seal_blocks - before.seal_blocks);
        rig.settle();
        (
            after.barriers - before.barriers,
            copied.map(|it| 100 * it / u64::from(writes * u32::from(blocks))),
        )
    };
    assert_eq!([(1, 1), (1, 3)].map(&mut cost), [(1, Some(200)), (1, Some(133))]);
    for batch in [(1, 64), (4, 58)] {
        assert!(matches!(cost(batch), (1, Some(105..=110))), "{batch:?}");
    }
    // A stream, and more than a place holds.
    assert_eq!([(2, 64), (1, 256), (4, 63)].map(&mut cost), [(2, None); 3]);
}

#[test]
fn under_load_each_barrier_reports_all_that_came_before_the_last() {
    for (seed, most_frames) in [(SHADOWS, 50), (SHADOWS + FUA_SEEDS.start, 100)] {
        let blocks = 32 << 10;
        let mut rig = Rig::formatted(seed, blocks, Tuning::for_drive(blocks));
        let before = rig.store().stats();
        for stamp in 1..=100 {
            rig.submit(write(object(0), stamp, 1, stamp.into())).unwrap();
            rig.turn();
        }
        rig.run_until(|rig| rig.history.unacknowledged() == 0);
        let after = rig.store().stats();
        let frames = after.journal_blocks - before.journal_blocks;
        assert!(frames <= most_frames && after.barriers - before.barriers <= frames, "{after:?}");
        assert!(after.seal_blocks - before.seal_blocks >= 100 + frames, "a frame had no shadow");
    }
}

#[test]
fn a_last_write_survives_damage_to_its_shadow_or_to_all_the_rest() {
    campaign_from(SHADOWS, 24, |seed, _| {
        let last = LastWrite::new(seed, 1);
        let (record, data) = (last.record, last.data);
        for blocks in [&[record][..], &[data], &[record, data], &last.proof[..1], &last.proof] {
            for contents in last.harms(blocks[0]) {
                let mut rig = last.reopened(blocks, &contents);
                // The shadow is gone now, so what it gave must be in place. The new seals repeat the record.
                rig.power_cut();
                SEAL_ADDRESSES.into_iter().for_each(|it| rig.drive.make_unreadable(it));
                rig.open(false).unwrap();
                assert_eq!(rig.verify_whole(), last.rig.history.current);
                assert!(!has_doubts(&mut rig));
            }
        }
    });
}

#[test]
fn a_large_last_write_is_sealed_as_on_any_drive() {
    campaign_from(SHADOWS, 24, |seed, _| {
        let last = LastWrite::new(seed, LARGE);
        for contents in last.harms(last.data) {
            let found = last.reopened(&[last.data], &contents).verify_whole();
            assert_eq!(found.cell((GROUP, object(0)), 0).value, Value::Lost);
        }
        for block in [last.record, last.proof[0]] {
            for contents in last.harms(block) {
                let found = last.reopened(&[block], &contents).verify_whole();
                assert_eq!(found, last.rig.history.current);
            }
        }
    });
}

#[test]
fn a_last_write_that_rots_with_any_of_its_shadow_or_its_seal_is_doubted() {
    campaign_from(SHADOWS, 24, |seed, _| {
        for last in [1, 2, LARGE].map(|blocks| LastWrite::new(seed, blocks)) {
            let parts = last.proof.chunks(1).chain([&last.proof[..]]);
            for (proof, block) in parts.flat_map(|it| [(it, last.record), (it, last.data)]) {
                for contents in [GARBAGE, UNREADABLE, [0; BLOCK_BYTES]] {
                    let mut rig = last.reopened(&[proof, &[block]].concat(), &contents);
                    assert!(has_doubts(&mut rig) && rig.store().was_sealed());
                }
            }
        }
    });
}

#[test]
fn one_old_sector_shows_a_tear_and_one_new_sector_seals_the_frame_before() {
    campaign_from(SHADOWS, 12, |seed, _| {
        let last = LastWrite::new(seed, 1);
        let mut image = last.rig.drive.image().clone();
        let mut torn = *image.block(last.proof[1]);
        torn[3584..].copy_from_slice(&last.before.block(last.proof[1])[3584..]);
        image.set_block(last.proof[1], &torn);
        image.set_block(last.data, &GARBAGE);
        assert!(!has_doubts(&mut last.opened_on(image)));

        let mut next = last.opened_on(last.rig.drive.image().clone());
        next.verify();
        next.commit(write(object(1), 0, 1, 10));
        let Value::Data { stamp } = next.history.current.cell((GROUP, object(1)), 0).value else {
            panic!("the block was written")
        };
        let (before, expected) = (next.drive.image().clone(), next.history.clone());
        next.commit(write(object(2), 0, 1, 11));
        let layout = next.store().layout().clone();
        let [first, second] = [0, 1].map(|n| next.store().proof().places(&layout)[n][0]);
        let (mut image, mut landed) = (before.clone(), *before.block(second));
        landed[..512].copy_from_slice(&next.drive.image().block(second)[..512]);
        image.set_block(second, &landed);
        let data = (0..SMALL).find(|&at| *before.block(at) == pattern(stamp)).unwrap();
        [first, data].into_iter().for_each(|block| image.set_block(block, &GARBAGE));
        next.history = expected;
        let mut rig = next.twin(image, 0);
        rig.open(false).unwrap();
        assert_eq!(rig.verify_whole().cell((GROUP, object(1)), 0).value, Value::Lost);
    });
}

/// No stamp says that any of them is durable, so each rests on its own shadow.
#[test]
fn overlapping_writes_each_survive_rot_or_are_doubted() {
    let mut rig = Rig::small(SHADOWS + FUA_SEEDS.start);
    let (layout, before) = (rig.store().layout().clone(), rig.drive.image().clone());
    for n in 0..3 {
        rig.submit(write(object(n), 0, 1, u64::from(n) + 1)).unwrap();
        while rig.start_one() {}
    }
    rig.run_until(|rig| rig.history.unacknowledged() == 0);
    let places = rig.store().proof().places(&layout);
    rig.power_cut();
    let image = rig.drive.image().clone();
    let written = (0..SMALL).filter(|&at| image.block(at) != before.block(at));
    let originals = Vec::from_iter(written.filter(|at| !places.concat().contains(at)));
    assert_eq!(originals.len(), 6);
    for also in [&[][..], &places[0], &places[1], &places[2]] {
        let mut image = image.clone();
        originals.iter().chain(also).for_each(|&at| image.set_block(at, &GARBAGE));
        let mut twin = rig.twin(image, 0);
        twin.open(false).unwrap();
        match also {
            [] => assert_eq!(twin.verify_whole(), rig.history.current),
            // The next shadow repeats its record, but not its data.
            _ => assert!(has_doubts(&mut twin)),
        }
    }
}

fn cut_and_count_doubts(seed: u64, tally: &mut Tally) {
    let mut rig = Rig::small(seed);
    let mut work = Workload::new(seed, rig.store().space().capacity);
    for _ in 0..4 {
        work.run(&mut rig, 40);
        rig.power_cut();
        for _ in 0..2 {
            let events = work.random.random_range(8..64);
            rig.sync_method = pick(
                &mut work.random,
                &[rig.sync_method, rig.sync_method, SyncMethod::Fua, SyncMethod::Barrier],
            );
            rig.tears_cleanly =
                pick(&mut work.random, &[None, Some(true), Some(true), Some(false)]);
            let outcome = rig.open_within(false, events).transpose();
            assert!(matches!(outcome, Ok(_) | Err(OpenError::NoShadows)), "{outcome:?}");
            rig.power_cut();
        }
        rig.tears_cleanly = None;
        rig.open(false).unwrap();
        tally.add("doubts", has_doubts(&mut rig));
        tally.add("returns to seals", rig.store().proof() == Proof::SealsAfterGarbage);
        tally.add("lives with shadows", rig.store().proof().has_shadows());
        tally.add("cuts that took changes", rig.verify() > 0);
        if has_doubts(&mut rig) {
            return;
        }
    }
}

#[test]
fn clean_cuts_leave_no_doubt_even_in_a_recovery_or_a_switch() {
    for tally in campaign_from(SHADOWS + CLEAN, 600, cut_and_count_doubts) {
        tally.require_each(&["cuts that took changes", "lives with shadows"]);
        assert_eq!([tally.count("doubts"), tally.count("returns to seals")], [0, 0]);
    }
}

#[test]
fn a_wrong_declaration_costs_doubts_but_no_data() {
    for tally in campaign_from(SHADOWS, 600, cut_and_count_doubts) {
        tally.require_each(&["cuts that took changes", "doubts", "returns to seals"]);
    }
}

#[test]
fn a_drive_keeps_its_shadows_until_it_is_told_otherwise_or_garbles_one() {
    let mut rig = Rig::small(SHADOWS + CLEAN);
    let (with_shadows, place) = (rig.store().space(), places(&mut rig)[5]);
    let mut reopened = |tears_cleanly, is_garbled| {
        rig.power_cut();
        if is_garbled {
            rig.drive.rot(place);
        }
        rig.tears_cleanly = tears_cleanly;
        rig.open(false).unwrap();
        rig.audit();
        let given_back = rig.store().space().capacity - with_shadows.capacity;
        assert_eq!(rig.store().space().writable > with_shadows.writable, given_back > 0);
        (rig.store().proof(), given_back)
    };
    let shadows = reopened(None, false);
    assert!(matches!(shadows, (Proof::Shadows { .. }, 0)));
    assert_eq!(reopened(None, true), (Proof::SealsAfterGarbage, 16));
    assert_eq!(reopened(None, false), (Proof::SealsAfterGarbage, 16));
    assert!(matches!(reopened(Some(true), false), (Proof::Shadows { .. }, 0)));
    assert_eq!(reopened(Some(false), false), (Proof::Seals, 16));
}

#[test]
fn a_drive_without_room_is_refused_and_unchanged() {
    let mut full = Rig::small(SHADOWS);
    full.kill();
    full.tears_cleanly = Some(false);
    full.open(false).unwrap();
    for block in 0.. {
        if full.store().space().writable == 0 {
            break;
        }
        full.commit(write(object(block / 256), (block % 256) as u16, 1, u64::from(block) + 1));
        full.settle();
    }
    full.power_cut();
    let before = full.drive.image().clone();
    full.tears_cleanly = Some(true);
    assert!(matches!(full.open(false), Err(OpenError::NoShadows)));
    assert!(*full.drive.image() == before);
}

#[test]
fn shadows_raise_the_format_only_while_they_last_and_never_the_release() {
    let mut rig = Rig::small(0);
    let mut reopened = |tears_cleanly, active| {
        rig.store().raise_release(active);
        rig.commit(write(object(0), 0, 1, 1));
        rig.store().request_checkpoint();
        rig.settle();
        rig.kill();
        rig.tears_cleanly = tears_cleanly;
        rig.open(false).unwrap();
        rig.verify();
        rig.kill();
        let label = blocking::run(&mut rig.drive, &mut rig.now, Identify::new(SMALL, None));
        rig.open(false).unwrap();
        rig.verify();
        (label.unwrap().format, rig.store().release())
    };
    assert_eq!(reopened(Some(true), Release::THREE), (13, Release::THREE));
    assert_eq!(reopened(None, Release::THREE), (13, Release::THREE));
    assert_eq!(reopened(Some(false), Release::THREE), (12, Release::THREE));
    assert_eq!(reopened(Some(true), Release::THREE), (13, Release::THREE));
    assert_eq!(reopened(None, Release::FOUR), (13, Release::FOUR));
    assert_eq!(reopened(Some(false), Release::FOUR), (13, Release::FOUR));
}
