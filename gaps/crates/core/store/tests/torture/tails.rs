//! Unsettled changes can be taken back, whatever checkpoints and power cuts have come between.
//!
//! Invariant: each block's expected past is kept here, as a list of what it has been since it was last final.

use std::collections::BTreeMap;

use holdfast_block::{Block, Extent, GroupId, ObjectKey, Version, VolumeId};
use holdfast_store::{Change, Entry, Refusal, Tuning, Unsettled};
use rand::{Rng, SeedableRng};

use crate::campaign::campaign;
use crate::model::{Cell, State, Step};
use crate::rig::{Rig, SMALL};
use crate::workload::{GROUP, Random, change, object, settling, version, write};

const BLOCKS: u16 = 6;

/// The last is the present.
type Pasts = BTreeMap<(ObjectKey, u16), Vec<Cell>>;

fn entry(step: Step) -> Entry {
    let Step::Entry(entry) = step else { unreachable!("it is made of a change") };
    entry
}

fn forget_settled(pasts: &mut Pasts, through: Version) {
    for past in pasts.values_mut() {
        past.drain(..past[1..].iter().take_while(|it| it.version <= through).count());
    }
}

/// Lets all become durable, cuts the power in or after a checkpoint, and returns what the store then holds.
fn restart(rig: &mut Rig, random: &mut Random) -> State {
    if random.random_bool(0.7) {
        rig.store().request_checkpoint();
        (0..random.random_range(0..8)).for_each(|_| _ = rig.start_one());
    }
    let starts = rig.store().starts();
    let ticket = rig.store().set_starts(starts).unwrap();
    rig.run_until(|rig| rig.store().durable().covers(ticket));
    let mut turns = random.random_range(0..300);
    rig.run_until(|_| {
        turns -= 1;
        turns < 0
    });
    rig.power_cut();
    rig.open(false).unwrap();
    rig.survey()
}

#[test]
fn what_lies_beneath_an_unsettled_change_is_kept() {
    let tally = campaign(200, |seed, tally| {
        let mut rig = Rig::formatted(seed, 8 * SMALL, Tuning::for_drive(8 * SMALL));
        let (mut random, mut pasts) = (Random::seed_from_u64(seed), Pasts::new());
        let mut settled = 0;
        for sequence in 1..200 {
            let key = ObjectKey { volume: VolumeId(random.random_range(0..3)), ..object(0) };
            let first = random.random_range(0..BLOCKS);
            let extent =
                Extent { object: key, first, count: random.random_range(1..=BLOCKS - first) };
            match random.random_range(0..22) {
                kind @ 0..11 => {
                    let zero = Change::Zero { extent, version: version(sequence) };
                    let step = match kind {
                        0..7 => write(key, first, extent.count, sequence),
                        _ => change(zero, sequence),
                    };
                    let mut alone = State::default();
                    alone.apply(&step);
                    rig.store().submit_unsettled(entry(step), settling(settled)).unwrap();
                    for index in extent.indices() {
                        let past = pasts.entry((key, index)).or_insert(vec![Cell::ABSENT]);
                        past.push(alone.cell((GROUP, key), index));
                    }
                }
                11 => {
                    let blocks = vec![(first, Block::ABSENT)];
                    let step = change(Change::Restore { object: key, blocks }, sequence);
                    rig.store().submit(entry(step)).unwrap();
                    pasts.remove(&(key, first));
                }
                12 if random.random_bool(0.3) => {
                    let step = change(Change::Delete { volume: key.volume }, sequence);
                    rig.store().submit(entry(step)).unwrap();
                    pasts.retain(|place, _| place.0 != key);
                }
                12..14 => {
                    settled = random.random_range(settled..sequence);
                    rig.store().settle(GROUP, version(settled));
                    forget_settled(&mut pasts, version(settled));
                }
                14..18 => {
                    let after = version(random.random_range(0..sequence));
                    for index in extent.indices() {
                        let past = pasts.entry((key, index)).or_insert(vec![Cell::ABSENT]);
                        let kept =
                            1 + past[1..].iter().take_while(|it| it.version <= after).count();
                        let has_changed = rig.store().take_back(GROUP, key, index as u8, after);
                        assert_eq!(has_changed, kept < past.len());
                        tally.add("blocks taken back", has_changed);
                        past.truncate(kept);
                    }
                }
                18..20 => {
                    let as_of = version(random.random_range(0..sequence));
                    let (step, mut alone) =
                        (write(key, first, extent.count, sequence), State::default());
                    alone.apply(&step);
                    rig.store().submit_as_of(GROUP, entry(step).change, as_of).unwrap();
                    for index in extent.indices() {
                        let past = pasts.entry((key, index)).or_insert(vec![Cell::ABSENT]);
                        past.drain(..past[1..].iter().take_while(|it| it.version <= as_of).count());
                        past[0] = alone.cell((GROUP, key), index);
                        tally.add("blocks set beneath a tail", past.len() > 1);
                    }
                }
                _ => {
                    let mut expected = State::default();
                    for (&(key, index), past) in &pasts {
                        expected.set((GROUP, key), [(index, past[past.len() - 1])]);
                    }
                    assert_eq!(restart(&mut rig, &mut random).objects, expected.objects);
                }
            }
        }
        let found = restart(&mut rig, &mut random);
        rig.history.current = found;
        rig.audit();
    });
    tally.require("blocks taken back", 1000);
    tally.require("blocks set beneath a tail", 1000);
}

/// The volume has nothing else, so a checkpoint would remove its row, which the saved tail still needs.
#[test]
fn a_change_may_be_taken_back_while_a_checkpoint_saves_it() {
    let mut rig = Rig::small(1);
    rig.store().submit_unsettled(entry(write(object(0), 0, 1, 1)), settling(0)).unwrap();
    rig.store().request_checkpoint();
    rig.run_until(|rig| rig.store().activity().checkpoint);
    assert!(rig.store().take_back(GROUP, object(0), 0, Version::ZERO));
    rig.run_until(|rig| rig.store().stats().checkpoints > 0);
    rig.power_cut();
    rig.open(false).unwrap();
    assert_eq!(rig.survey().data_blocks(), 0);
}

/// Otherwise the drive's other groups would wait for that room for as long as this one is stalled.
#[test]
fn the_room_beneath_a_tail_is_expected_back_only_until_its_group_has_stalled() {
    let (mut rig, mut sequence) = (Rig::small(1), 0);
    while rig.store().space().writable >= 32 {
        sequence += 1;
        let step = write(object(0), 0, 32, sequence);
        rig.store().submit_unsettled(entry(step), settling(0)).unwrap();
    }
    let stalled_at = rig.now;
    rig.run_until(|rig| !rig.store().space().reclaiming);
    assert!(!rig.store().space().reclaiming, "it is expected for ever");
    assert!((1..=4).contains(&(rig.now - stalled_at).as_secs()), "a write takes a while to settle");

    rig.store().settle(GROUP, version(sequence));
    assert!(rig.store().space().reclaiming);
    rig.settle();
    assert_eq!(rig.store().space().used, 32);
}

#[test]
fn a_change_is_not_taken_back_for_more_than_lies_beneath_it() {
    let mut rig = Rig::small(1);
    let terms = Unsettled { complete_through: Some(version(3)), ..settling(0) };
    rig.store().submit_unsettled(entry(write(object(0), 0, 1, 9)), terms).unwrap();
    rig.settle();
    rig.power_cut();
    rig.open(false).unwrap();
    assert!(!rig.store().take_back(GROUP, object(0), 0, version(4)));
    assert!(rig.store().take_back(GROUP, object(0), 0, version(3)));
}

/// The second write is replaced, and the fourth stays on top.
#[test]
fn a_change_that_is_made_beneath_a_tail_outlives_cuts_and_checkpoints() {
    for seed in 0..20 {
        let mut rig = Rig::formatted(seed, 8 * SMALL, Tuning::for_drive(8 * SMALL));
        let mut random = Random::seed_from_u64(seed);
        let written = |sequence| entry(write(object(0), 0, 1, sequence));
        for sequence in [1, 2, 4] {
            rig.store().submit_unsettled(written(sequence), settling(1)).unwrap();
        }
        rig.store().submit_as_of(GROUP, written(3).change, version(3)).unwrap();
        let found = |state: State| state.objects[&(GROUP, object(0))][&0].version;
        assert_eq!(found(restart(&mut rig, &mut random)), version(4));
        assert!(rig.store().take_back(GROUP, object(0), 0, version(1)));
        assert_eq!(found(restart(&mut rig, &mut random)), version(3));
    }
}

/// The drive is nearly full, so the blocks that the change frees are soon used again.
#[test]
fn a_change_beneath_a_tail_is_whole_or_absent_after_a_cut_at_any_moment() {
    let tally = campaign(200, |seed, tally| {
        let (mut rig, mut random) = (Rig::small(seed), Random::seed_from_u64(seed));
        let mut filled = 0;
        while rig.store().space().writable > 48 {
            rig.commit(write(object(filled), 0, 8, 1));
            filled += 1;
        }
        let top = entry(write(object(0), 0, 4, 1000));
        rig.store().submit_unsettled(top, settling(0)).unwrap();
        rig.settle();
        let (mut saved, mut sent) = (1, Vec::new());
        for _ in 0..random.random_range(1..40) {
            let sequence = sent.last().map_or(2, |&(it, _)| it + 1);
            let change = entry(write(object(0), 0, 8, sequence)).change;
            match rig.store().submit_as_of(GROUP, change, version(999)) {
                Ok(ticket) => sent.push((sequence, ticket)),
                Err(refusal) => tally.add("refusals", refusal == Refusal::Full),
            }
            if random.random_bool(0.2) {
                rig.store().request_checkpoint();
            }
            let mut turns = random.random_range(0..12);
            rig.run_until(|_| {
                turns -= 1;
                turns < 0
            });
        }
        let durable = rig.store().durable();
        sent.iter().filter(|it| durable.covers(it.1)).for_each(|it| saved = it.0);
        rig.power_cut();
        rig.open(false).unwrap();
        let versions = |state: State| {
            assert_eq!(state.data_blocks(), u64::from(filled) * 8, "a block is lost");
            Vec::from_iter((0..8).map(|it| state.cell((GROUP, object(0)), it).version.sequence))
        };
        assert_eq!(versions(rig.survey())[..4], [1000; 4]);
        rig.store().take_back_all(GROUP, version(999));
        let found = versions(rig.survey());
        assert!(found[0] >= saved && found == [found[0]; 8], "{found:?}, with {saved} saved");
        tally.add("changes that a cut undid", sent.last().is_some_and(|it| it.0 > found[0]));
    });
    tally.require("refusals", 20);
    tally.require("changes that a cut undid", 20);
}

#[test]
fn a_full_drive_keeps_what_lies_beneath_an_unsettled_write() {
    let mut rig = Rig::small(1);
    let mut sequence = 1;
    while rig.store().space().writable > 16 {
        rig.submit(write(object(sequence as u32), 0, 8, sequence)).unwrap();
        rig.settle();
        sequence += 1;
    }
    rig.store().submit_unsettled(entry(write(object(1), 0, 1, sequence)), settling(0)).unwrap();
    rig.settle();
    assert!(rig.store().take_back(GROUP, object(1), 0, version(1)), "the block beneath is gone");
}

fn use_up_rows(rig: &mut Rig) {
    while let name @ 1.. = rig.store().metadata_free() {
        rig.commit(change(Change::Metadata { name, value: Some(Default::default()) }, 1));
    }
}

/// The tail takes two blocks of the spill.
fn with_a_spill() -> Rig {
    let mut rig = Rig::formatted(1, 2 * SMALL, Tuning::for_drive(2 * SMALL));
    rig.commit(write(object(0), 0, 255, 1));
    use_up_rows(&mut rig);
    rig.store().submit_unsettled(entry(write(object(0), 0, 255, 2)), settling(1)).unwrap();
    rig.settle();
    rig
}

#[test]
fn a_drive_without_free_rows_keeps_what_lies_beneath_a_long_tail() {
    let mut rig = with_a_spill();
    assert!(rig.store().take_back(GROUP, object(0), 0, version(1)), "the block beneath is gone");
    rig.power_cut();
    rig.open(false).unwrap();
    rig.store().take_back_all(GROUP, version(1));
    let found = rig.survey();
    assert!((0..255).all(|index| found.cell((GROUP, object(0)), index).version == version(1)));
    assert_eq!(found.data_blocks(), 255);
    rig.history = Default::default();
    rig.history.current = found;
    rig.audit();
}

#[test]
fn no_one_damaged_block_costs_a_drive_its_spill() {
    let source = with_a_spill();
    for block in source.drive.image().written() {
        let mut rig = source.twin(source.drive.image().clone(), block);
        rig.drive.rot(block);
        rig.open(false).unwrap();
        assert_eq!(rig.store().unsettled(GROUP).count(), 255, "without block {block}");
    }
}

/// A trim has no data, so it is the change that brings the least room with it.
#[test]
fn a_drive_that_is_full_of_unsettled_trims_has_room_for_their_spill() {
    let mut rig = Rig::formatted(1, 16 * SMALL, Tuning::for_drive(16 * SMALL));
    use_up_rows(&mut rig);
    let mut trims = 0;
    for group in (1..).map(GroupId) {
        let mut trim = |index| {
            let (extent, version) =
                (Extent { object: object(index), first: 0, count: 9 }, Version::MAX);
            let entry = Entry { group, change: Change::Zero { extent, version }, head: None };
            let terms = Unsettled { complete_through: Some(version), ..settling(0) };
            rig.store().submit_unsettled(entry, terms).is_ok()
        };
        let accepted = (0..4000).take_while(|index| trim(u32::MAX - 1 - index)).count();
        trims += accepted;
        rig.store().request_checkpoint();
        rig.settle();
        if accepted == 0 {
            break;
        }
    }
    rig.power_cut();
    rig.open(false).unwrap();
    rig.history = Default::default();
    let groups = rig.store().groups();
    assert_eq!(groups.iter().map(|&it| rig.store().unsettled(it).count()).sum::<usize>(), trims);
    for group in groups {
        rig.store().settle(group, Version::MAX);
    }
    rig.audit();
}

/// Nothing else then calls for the checkpoint that frees the spill.
#[test]
fn a_spill_is_freed_once_its_changes_have_been_taken_back() {
    let mut rig = Rig::small(1);
    use_up_rows(&mut rig);
    for index in 0..200 {
        let extent = Extent { object: object(index), first: 0, count: 1 };
        let trim = change(Change::Zero { extent, version: version(2) }, 2);
        rig.store().submit_unsettled(entry(trim), settling(1)).unwrap();
    }
    rig.settle();
    assert_eq!(rig.store().take_back_all(GROUP, version(1)).len(), 200);
    rig.audit();
}
