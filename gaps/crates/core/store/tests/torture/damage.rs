//! Promise 4: every block of a drive is damaged in turn, in every way that drives damage blocks.
//!
//! Invariant: one bad block costs at most that block, never the drive.

use std::time::Duration;

use holdfast_block::{Block, Content, Extent, Payload, Time, VolumeId};
use holdfast_drive::sim::{Faults, Image};
use holdfast_drive::{Drive, blocking};
use holdfast_store::{Change, Entry, Failure, Tuning};
use rand::Rng;

use crate::campaign::{Tally, campaign};
use crate::model::{Cell, Damage, Place, State, Step, Value, pattern};
use crate::rig::{Rig, SMALL};
use crate::workload::{GROUP, Workload, change, object, payload, write};

#[derive(Clone, Copy, Debug)]
enum Harm {
    FlippedBit,
    Zeroed,
    Garbage,
    Unreadable,
    /// What a lost write leaves: the block's previous contents.
    Stale,
    /// What a misdirected write leaves: a neighbour's contents.
    Neighbour,
}

const HARMS: [Harm; 6] =
    [Harm::FlippedBit, Harm::Zeroed, Harm::Garbage, Harm::Unreadable, Harm::Stale, Harm::Neighbour];

/// Above the low water of the smallest store, with a few writes to spare.
const AMPLE_BLOCKS: u64 = 110;

/// A quiet store with some history, and for each block what it held before its last write.
fn used_store(seed: u64) -> (Rig, Image) {
    let mut rig = Rig::small(seed);
    let mut work = Workload::new(seed, rig.store().space().capacity);
    let (mut seen, mut previous) = (rig.drive.image().clone(), Image::blank(SMALL));
    let mut note_writes = |rig: &Rig| {
        for block in (0..SMALL).filter(|n| seen.block(*n) != rig.drive.image().block(*n)) {
            previous.set_block(block, seen.block(block));
        }
        seen = rig.drive.image().clone();
    };
    for _ in 0..200 {
        work.run(&mut rig, 10);
        note_writes(&rig);
    }
    let mut rest = |rig: &mut Rig, until: Time| {
        rig.run_until(|rig| {
            note_writes(rig);
            rig.now >= until && rig.drive.in_flight().count() == 0
        });
    };
    rest(&mut rig, Time(u64::MAX));
    if seed.is_multiple_of(2) {
        // A store that is short of room checkpoints at once, and would leave no journal to damage.
        let others = rig.store().groups().into_iter().filter(|&group| group != GROUP);
        let drops = others.map(|group| Entry { group, change: Change::DropGroup, head: None });
        let delete = change(Change::Delete { volume: VolumeId(0) }, 10_000);
        for step in [delete].into_iter().chain(drops.map(Step::Entry)) {
            rig.commit(step);
            rest(&mut rig, Time(u64::MAX));
            if rig.store().space().writable > AMPLE_BLOCKS {
                break;
            }
        }
        // Too short a rest for a checkpoint to empty it.
        let checkpoints = rig.store().stats().checkpoints;
        (1..=4).for_each(|n| rig.commit(write(object(0), n, 2, 10_000 + u64::from(n))));
        let soon = rig.now + Duration::from_millis(50);
        rest(&mut rig, soon);
        while rig.start_one() || rig.complete_one() {}
        assert_eq!(rig.store().stats().checkpoints, checkpoints);
    }
    (rig, previous)
}

#[test]
fn any_one_damaged_block_gives_right_data_or_a_named_loss() {
    let tally = campaign(8, |seed, tally| {
        let (mut source, previous) = used_store(seed);
        source.damage = Damage::Possible;
        let image = source.drive.image().clone();
        for (block, harm) in (0..SMALL).flat_map(|block| HARMS.map(|harm| (block, harm))) {
            let mut harmed = image.clone();
            match harm {
                Harm::Zeroed => harmed.set_block(block, &pattern(0)),
                Harm::Garbage => harmed.set_block(block, &pattern(!block)),
                Harm::Stale => harmed.set_block(block, previous.block(block)),
                Harm::Neighbour => harmed.set_block(block, image.block((block + 1) % SMALL)),
                Harm::FlippedBit | Harm::Unreadable => {}
            }
            let mut rig = source.twin(harmed, block);
            match harm {
                Harm::FlippedBit => rig.drive.rot(block),
                Harm::Unreadable => rig.drive.make_unreadable(block),
                _ if rig.drive.image().block(block) == image.block(block) => continue,
                _ => {}
            }
            let _context = OnPanic(format!("block {block} was {harm:?}"));
            survive(&mut rig, tally);
        }
    });
    tally.require_each(&["harmless", "lost one block", "repaired"]);
}

struct OnPanic(String);

impl Drop for OnPanic {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.0);
        }
    }
}

fn survive(rig: &mut Rig, tally: &mut Tally) {
    rig.open(false).expect("one bad block must not cost the drive");
    let found = rig.verify_whole();
    let lost = losses(&rig.history.current, &found);
    assert!(lost.len() <= 1, "one bad block cost {lost:?}");
    tally.hit(["harmless", "lost one block"][lost.len()]);
    if !lost.is_empty() {
        tally.add("repaired", repair(rig, &found));
    }
}

/// The truth about each block that was found lost.
fn losses(truth: &State, found: &State) -> Vec<(Place, u16, Cell)> {
    let wrong = found.cells().filter(|(place, index, cell)| truth.cell(*place, *index) != *cell);
    wrong.map(|(place, index, _)| (place, index, truth.cell(place, index))).collect()
}

/// Does what another copy would: restores the lost blocks. After that nothing is excused, even
/// through a power cut. False if the store is too full to take them.
fn repair(rig: &mut Rig, found: &State) -> bool {
    let lost = losses(&rig.history.current, found);
    let (group, object) = lost[0].0;
    let blocks = lost.iter().map(|&(_, index, Cell { version, value })| {
        let content = match value {
            Value::Absent => Content::Absent,
            Value::Zero => Content::Zero,
            Value::Lost => Content::Lost,
            Value::GivenUp => Content::GivenUp,
            Value::Data { stamp } => {
                let extent = Extent { object, first: index, count: 1 };
                let Payload { checksums, bytes } = payload(extent, |_| stamp);
                Content::Data { checksum: checksums[0], bytes }
            }
        };
        (index, Block { version, content })
    });
    let change = Change::Restore { object, blocks: blocks.collect() };
    if rig.submit(Step::Entry(Entry { group, change, head: None })).is_err() {
        return false;
    }
    rig.run_until(|rig| rig.history.unacknowledged() == 0);
    rig.power_cut();
    rig.open(false).unwrap();
    assert_eq!(rig.verify_whole(), rig.history.current);
    rig.audit();
    true
}

/// Harms blocks of the data area between spells of work. False if that took both copies of a node
/// that the store then needed, which is the only way in which it may fail.
fn harm_while_running(
    rig: &mut Rig,
    work: &mut Workload,
    spells: u32,
    blocks_in_each: u32,
) -> bool {
    rig.damage = Damage::Possible;
    let (data, mut harmed) = (rig.store().layout().data.clone(), Vec::new());
    for _ in 0..spells {
        work.run(rig, 3000 / spells);
        for _ in 0..blocks_in_each {
            let block = work.random.random_range(data.clone());
            harmed.push(block);
            match work.random.random_ratio(1, 4) {
                true => rig.drive.make_unreadable(block),
                false => rig.drive.rot(block),
            }
        }
    }
    rig.settle();
    if rig.failure.is_none() {
        rig.try_survey();
    }
    match &rig.failure {
        Some(Failure::LostNode { blocks } | Failure::Unreadable { blocks }) => {
            assert!(blocks.iter().all(|block| harmed.contains(block)), "{:?}", rig.failure);
        }
        other => assert_eq!(*other, None),
    }
    rig.failure.is_none()
}

/// Damage met by a running store: by its readers, its checkpoints and its compaction.
#[test]
fn rot_under_a_running_store_is_never_served() {
    let tally = campaign(1000, |seed, tally| {
        let mut rig = Rig::varied(seed);
        let mut work = Workload::new(seed, rig.store().space().capacity);
        if !harm_while_running(&mut rig, &mut work, 20, 1) {
            return;
        }
        rig.expect_current();
        tally.add("damaged objects", rig.damaged.len() as u64);
        if rig.audit().lost_nodes == 0 {
            rig.power_cut();
            rig.open(false).expect("damaged data must not cost the drive");
            rig.verify_whole();
            tally.hit("stores that survived");
        }
    });
    tally.require_each(&["damaged objects"]);
    tally.require("stores that survived", 1000);
}

#[test]
fn all_space_comes_back_after_much_damage() {
    let tally = campaign(1515, |seed, tally| {
        let mut rig = Rig::varied(seed);
        let room = rig.store().space();
        let mut work = Workload::new(seed, room.capacity);
        if !harm_while_running(&mut rig, &mut work, 10, 20) || rig.audit().lost_nodes > 0 {
            return;
        }
        rig.expect_current();
        tally.add("damaged objects", rig.damaged.len() as u64);
        for group in rig.store().groups() {
            rig.commit(Step::Entry(Entry { group, change: Change::DropGroup, head: None }));
        }
        rig.settle();
        assert_eq!(rig.store().space(), room);
        tally.hit("stores that survived");
    });
    tally.require_each(&["damaged objects"]);
    // So much damage takes both copies of some node from about one store in 200. The limit is one in
    // 101, and there are seeds enough that chance seldom reaches it.
    tally.require("stores that survived", 1500);
}

#[test]
fn a_spell_of_read_errors_is_waited_out() {
    let mut rig = Rig::formatted(1, 4 * SMALL, Tuning::for_drive(4 * SMALL));
    (0..100).for_each(|n| rig.commit(write(object(n), 0, 1, 1 + u64::from(n))));
    rig.settle();
    rig.power_cut();
    rig.open(false).unwrap();
    rig.history.resume_from(&rig.history.current.clone(), rig.damage);
    rig.drive.set_faults(Faults { read_error: 1.0, ..Faults::default() });
    (0..100).for_each(|n| rig.submit(write(object(n), 1, 1, 101 + u64::from(n))).unwrap());
    (0..100)
        .for_each(|n| rig.read((GROUP, object(n)), holdfast_block::BlockSet::range(0..2), true));
    let end = rig.now + std::time::Duration::from_secs(10);
    rig.run_until(|rig| rig.now >= end);
    assert!(rig.failure.is_none() && rig.store().erratic_since().is_some());

    rig.drive.set_faults(Faults::default());
    rig.settle();
    assert!(rig.failure.is_none() && rig.store().erratic_since().is_none());
    rig.kill();
    rig.open(false).unwrap();
    rig.verify();
}

#[test]
fn a_check_of_the_roots_rewrites_every_damaged_page_whatever_else_goes_on() {
    for seed in 0..40 {
        let mut rig = Rig::varied_or_large(seed);
        let mut work = Workload::new(seed, rig.store().space().capacity);
        work.run(&mut rig, 500);
        rig.settle();
        let layout = rig.store().layout().clone();
        (layout.data.end..layout.blocks - 2).for_each(|block| rig.drive.rot(block));
        rig.store().verify_roots();
        work.run(&mut rig, if seed % 2 == 0 { 300 } else { 0 });
        rig.run_until(|rig| !rig.store().is_verifying_roots());
        assert!(!rig.store().is_verifying_roots(), "seed {seed}");

        rig.settle();
        rig.kill();
        let recovery = rig.recovery(false);
        let mut store = blocking::run(&mut rig.drive, &mut rig.now, recovery).unwrap();
        store.start_audit_as_found();
        let audit = loop {
            while let Some(request) = store.poll_io(rig.now) {
                rig.drive.submit(rig.now, request);
            }
            if let Some(audit) = store.poll_audit() {
                break audit;
            }
            let completion = blocking::wait(&mut rig.drive, &mut rig.now).unwrap();
            store.handle_completion(rig.now, completion);
        };
        assert_eq!(audit.damaged_copies, 0, "seed {seed}");
    }
}

#[test]
fn what_a_power_cut_leaves_is_never_called_damage() {
    campaign(300, |seed, _| {
        let mut rig = Rig::varied(seed);
        let mut work = Workload::new(seed, rig.store().space().capacity);
        for _ in 0..5 {
            let actions = work.random.random_range(0..300);
            work.run(&mut rig, actions);
            rig.power_cut();
            rig.open(false).unwrap();
            assert_eq!(rig.store().damage_in_recovery(), 0);
            rig.verify();
        }
    });
}

#[test]
fn compaction_does_not_make_a_wrong_read_last() {
    let mut misreadings = 0;
    for seed in 0..10 {
        let blocks = 4 * SMALL;
        let mut rig = Rig::formatted(
            seed,
            blocks,
            Tuning { free_run_blocks: blocks, ..Tuning::for_drive(blocks) },
        );
        let mut work = Workload::new(seed, rig.store().space().capacity);
        rig.segments_read = Some(0);
        work.run(&mut rig, 3000);
        rig.settle();
        misreadings += rig.segments_read.take().unwrap() / 3;
        rig.power_cut();
        rig.open(false).unwrap();
        assert_eq!(rig.verify_whole(), rig.history.current);
    }
    assert!(misreadings > 10, "{misreadings}");
}
