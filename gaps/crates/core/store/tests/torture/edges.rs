//! Corners that random histories do not reach, each suspected from reading the store's code.
//!
//! Invariant: each test first shows that it has reached its corner.

use std::time::Duration;

use holdfast_block::{Extent, GroupId, ObjectKey, VolumeId};
use holdfast_drive::sim::SimDrive;
use holdfast_store::{Change, Entry, OpenError, Refusal, Tuning};

use crate::campaign::campaign;
use crate::model::{Damage, Step, pattern};
use crate::rig::{Rig, SMALL};
use crate::workload::{GROUP, Workload, change, object, version, write};

/// A superblock can name only so many sessions, and only a checkpoint forgets any.
#[test]
fn hundreds_of_lives_too_short_for_a_checkpoint() {
    let tally = campaign(3, |seed, tally| {
        let tuning =
            Tuning { journal_blocks: 400, checkpoint_blocks: 400, ..Tuning::for_drive(SMALL) };
        let mut rig = Rig::formatted(seed, 2 * SMALL, tuning);
        for life in 1..300 {
            let began = rig.now;
            rig.commit(write(object(0), life % 256, 1, life.into()));
            assert!(
                rig.now - began < Duration::from_millis(400),
                "it waited for the store to idle"
            );
            tally.add("commits that needed a checkpoint", rig.store().stats().checkpoints);
            rig.power_cut();
            rig.open(false).unwrap();
            let mut twin = rig.twin(rig.drive.image().clone(), seed);
            twin.open(false).unwrap();
            twin.verify_whole();
            rig.history = twin.history;
        }
    });
    tally.require_each(&["commits that needed a checkpoint"]);
}

/// Changes that find no room in the ring become durable through a checkpoint alone, so its
/// superblock is then the only sign that they ever existed.
#[test]
fn a_lost_superblock_is_not_taken_for_a_torn_one() {
    let mut rig = Rig::small(1);
    for sequence in 1..=1500 {
        let value = Some(vec![sequence as u8; 90].into());
        rig.submit(change(Change::Metadata { name: 0, value }, sequence)).unwrap();
    }
    rig.run_until(|rig| rig.history.unacknowledged() == 0);
    assert_eq!(rig.store().stats().journal_blocks, 0);
    lose_both_copies(&rig, |drive, block| drive.make_unreadable(block));
    // Rot would look like a tear, but the seal speaks of that superblock.
    assert_eq!(rig.store().stats().checkpoints, 1);
    lose_both_copies(&rig, |drive, block| drive.rot(block));
}

fn lose_both_copies(rig: &Rig, harm: impl Fn(&mut SimDrive, u64)) {
    for slot in 0..2 {
        let mut twin = rig.twin(rig.drive.volatile().image_keeping(|_| false), 0);
        [slot, SMALL - 2 + slot].into_iter().for_each(|block| harm(&mut twin.drive, block));
        match twin.open(false) {
            Ok(()) => drop(twin.verify_whole()),
            Err(error) => assert!(matches!(error, OpenError::HistoryLost { .. }), "{error}"),
        }
    }
}

/// A store with acknowledged changes in its journal, whose first MiB is then overwritten.
fn overwritten_front(stamp: u64) -> Rig {
    let mut rig = Rig::small(1);
    rig.commit(Step::Starts(7));
    rig.settle();
    rig.commit(change(Change::Metadata { name: 0, value: Some("acknowledged".into()) }, 1));
    rig.power_cut();
    let mut image = rig.drive.image().clone();
    (0..256).for_each(|block| image.set_block(block, &pattern(stamp)));
    rig.damage = Damage::Possible;
    rig.twin(image, 0)
}

/// `dd if=/dev/zero count=1 bs=1M` takes the journal and leaves the copies at the far end, which
/// describe an older store that looks whole.
#[test]
fn a_drive_wiped_at_the_front_does_not_pass_for_current() {
    let mut rig = overwritten_front(0);
    assert!(matches!(rig.open(false), Err(OpenError::HistoryLost { .. })));
    rig.open(true).unwrap();
    assert_eq!(rig.store().starts(), 0);
    rig.power_cut();
    rig.open(false).expect("salvage is needed only once");
}

/// Few things that take over a drive write to its last blocks.
#[test]
fn a_drive_reused_for_something_else_is_left_alone() {
    let mut rig = overwritten_front(0xEF53);
    assert_eq!(rig.open(true), Err(OpenError::Foreign));
    assert_eq!(rig.drive.counters().writes, 0);
}

/// Volumes, heads, metadata and markers take room although they carry no data.
#[test]
fn floods_without_data_are_refused_before_anything_overflows() {
    let floods: [fn(u32) -> (GroupId, Change); 5] = [
        |n| {
            let object = ObjectKey { volume: VolumeId(n.into()), ..object(0) };
            (GroupId(1), zero(Extent { object, first: 0, count: 1 }))
        },
        |n| (GroupId(n), Change::Metadata { name: 0, value: None }),
        |n| (GroupId(1), Change::Metadata { name: n.into(), value: Some(vec![1; 96].into()) }),
        |n| (GroupId(1), zero(Extent { object: object(n), first: 0, count: 256 })),
        |n| (GroupId(1), zero(Extent { object: object(n), first: 127, count: 2 })),
    ];
    fn zero(extent: Extent) -> Change {
        Change::Zero { extent, version: version(1) }
    }
    campaign(20, |seed, _| {
        let (mut rig, flood) = (Rig::small(seed), floods[seed as usize % floods.len()]);
        let refused = (0..100_000).any(|n| {
            let (group, change) = flood(n);
            let entry = Entry { group, change, head: Some(version(1)) };
            rig.idle(seed as u32 / 5 * 5);
            match rig.store().submit(entry.clone()) {
                Ok(ticket) => rig.history.push(ticket, Step::Entry(entry)),
                Err(refusal) => return refusal == Refusal::Full,
            }
            false
        });
        assert!(refused);
        rig.settle();
        rig.power_cut();
        rig.open(false).unwrap();
        rig.verify_whole();
        rig.commit(Step::Entry(Entry { group: GroupId(1), change: Change::DropGroup, head: None }));
        rig.audit();
        rig.commit(write(object(0), 0, 1, 2));
    });
}

/// An absurdly long journal pushes all data beyond 2^32 blocks, which is 17.6 TB.
#[test]
fn addresses_beyond_32_bits() {
    let tuning = Tuning { journal_blocks: 1 << 32, ..Tuning::for_drive(SMALL) };
    let mut rig = Rig::formatted(1, (1 << 32) + (1 << 23), tuning);
    assert!(rig.store().layout().data.start > 1 << 32);
    let mut work = Workload::new(1, 500);
    for _ in 0..2 {
        work.run(&mut rig, 2000);
        rig.power_cut();
        rig.open(false).unwrap();
        rig.verify();
    }
    assert!(rig.audit().data_blocks > 0);
}

/// Recovery reads the journal in windows, several at once, and the small drives fit in one.
#[test]
fn a_long_journal_and_a_large_index_are_read_whole() {
    const BLOCKS: u64 = 1 << 24;
    const OBJECTS: u32 = 300_000;
    const COMMITS: u32 = 10_000;
    let mut rig = Rig::formatted(1, BLOCKS, Tuning::for_drive(BLOCKS));
    let zero = |rig: &mut Rig, index: u32| {
        let extent = Extent { object: object(index), first: 0, count: 256 };
        let version = version(1 + u64::from(index));
        let change = Change::Zero { extent, version };
        rig.store().submit(Entry { group: GROUP, change, head: Some(version) }).unwrap()
    };
    (0..OBJECTS).for_each(|index| _ = zero(&mut rig, index));
    rig.settle();
    let checkpoints = rig.store().stats().checkpoints;
    for index in OBJECTS..OBJECTS + COMMITS {
        let ticket = zero(&mut rig, index);
        rig.run_until(|rig| rig.store().durable().covers(ticket));
    }
    assert_eq!(rig.store().stats().checkpoints, checkpoints, "the commits left the journal");
    rig.power_cut();
    rig.open(false).unwrap();
    assert_eq!(rig.store().head(GROUP), version(u64::from(OBJECTS + COMMITS)));
    assert!(rig.list_all(GROUP).into_iter().eq((0..OBJECTS + COMMITS).map(object)));
}

/// A deletion that finds the ring full is still not durable when the running checkpoint is.
#[test]
fn a_checkpoint_frees_nothing_for_a_deletion_after_its_cut() {
    let mut rig = Rig::small(1);
    rig.commit(write(object(0), 0, 4, 1));
    rig.settle();
    rig.submit(write(object(0), 4, 1, 2)).unwrap();
    for sequence in 3..1500 {
        let value = Some(vec![sequence as u8; 90].into());
        rig.submit(change(Change::Metadata { name: 0, value }, sequence)).unwrap();
    }
    let checkpoints = rig.store().stats().checkpoints;
    rig.run_until(|rig| rig.store().activity().checkpoint);
    rig.submit(change(Change::Delete { volume: VolumeId(1) }, 1500)).unwrap();
    while rig.store().stats().checkpoints == checkpoints {
        let _ = rig.start_one() || rig.complete_one();
    }
    let mut twin = rig.twin(rig.drive.volatile().image_keeping(|_| false), 0);
    twin.open(false).unwrap();
    assert_eq!(twin.verify(), 1, "the deletion alone was to be lost");
}
