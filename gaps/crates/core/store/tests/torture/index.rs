//! The paged index: tall trees, tiny caches, and the sparse patterns that once filled a directory.
//!
//! Invariant: each test first shows that the tree has the shape that it is about.

use std::time::Duration;

use holdfast_block::{Block, BlockSet, Extent, LayerId, OBJECT_BLOCKS, ObjectKey, Version};
use holdfast_store::{Change, Entry, Failure, Refusal, Tuning};
use rand::{Rng, SeedableRng};

use crate::campaign::{Tally, campaign};
use crate::model::{Damage, Step};
use crate::rig::{Rig, SMALL};
use crate::workload::{GROUP, Random, change, object, pick, version, write};

/// Small nodes, so that a few thousand entries make a tree of four levels.
fn tall(seed: u64, cache_bytes: u64) -> Rig {
    const BLOCKS: u64 = 16 * SMALL;
    let tuning = Tuning { node_bytes: 768, cache_bytes, ..Tuning::for_drive(BLOCKS) };
    let eager = Tuning { journal_blocks: 64, checkpoint_blocks: 64, ..tuning };
    Rig::formatted(seed, BLOCKS, Tuning { free_run_blocks: BLOCKS, ..eager })
}

fn erase(object: ObjectKey, sequence: u64) -> Step {
    let blocks = (0..OBJECT_BLOCKS).map(|index| (index, Block::ABSENT)).collect();
    change(Change::Restore { object, blocks }, sequence)
}

/// Mostly markers, which make a large index on a small drive.
struct Scatter {
    random: Random,
    places: u32,
    layers: u32,
    sequence: u64,
}

impl Scatter {
    fn new(seed: u64) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let (places, layers) = pick(&mut random, &[(2, 100), (12, 1), (30, 6), (200, 1)]);
        Self { random, places, layers, sequence: 0 }
    }

    fn object(&mut self) -> ObjectKey {
        let layer = LayerId(self.random.random_range(0..self.layers));
        ObjectKey { layer, ..object(self.random.random_range(0..self.places)) }
    }

    fn change(&mut self, rig: &mut Rig, erasures_in_100: u32) {
        self.sequence += 1;
        let (object, sequence) = (self.object(), self.sequence);
        let count = pick(&mut self.random, &[1, 1, 1, 1, 1, 1, 2, 5]);
        let first = self.random.random_range(0..=OBJECT_BLOCKS - count);
        let extent = Extent { object, first, count };
        let step = match self.random.random_range(0..8) {
            _ if self.random.random_ratio(erasures_in_100, 100) => erase(object, sequence),
            0 => write(object, first, 1, sequence),
            1 => {
                let blocks = extent.indices().map(|index| (index, Block::ABSENT)).collect();
                change(Change::Restore { object, blocks }, sequence)
            }
            _ => change(Change::Zero { extent, version: version(sequence) }, sequence),
        };
        rig.submit(step).expect("the drive is nearly empty");
    }

    fn grow(&mut self, rig: &mut Rig, changes: u32) {
        for _ in 0..changes {
            self.change(rig, 0);
            rig.idle(3);
        }
        rig.run_until(|rig| rig.history.unacknowledged() == 0);
    }

    fn ask(&mut self, rig: &mut Rig) {
        let (object, first) = (self.object(), self.random.random_range(0..OBJECT_BLOCKS));
        let end = (first + pick(&mut self.random, &[1, 1, 20, 256])).min(OBJECT_BLOCKS);
        if self.random.random_ratio(1, 6) {
            let age = pick(&mut self.random, &[5, 500, u64::MAX]);
            return rig.list(GROUP, Some(object), version(self.sequence.saturating_sub(age)), 20);
        }
        let below = (0..object.layer.0).filter(|_| self.random.random_bool(0.8)).map(LayerId);
        rig.read_through((GROUP, object), BlockSet::range(first..end), &below.collect());
    }
}

#[test]
fn a_tall_tree_grows_and_shrinks_through_power_cuts() {
    let tally = campaign(40, grow_and_shrink);
    tally.require_each(&["cuts of a tree of four levels", "cuts while nodes were read"]);
    tally.require_each(&["cuts while nodes were written", "cuts of a split", "cuts of a merge"]);
}

fn grow_and_shrink(seed: u64, tally: &mut Tally) {
    let mut scatter = Scatter::new(seed);
    let mut rig = tall(seed, pick(&mut scatter.random, &[0, 10_000, 1 << 20]));
    let empty = rig.store().space();
    scatter.grow(&mut rig, 2000);
    for life in 0..24 {
        let aim = scatter.random.random_range(0..4);
        for action in 0..2000 {
            let before = rig.store().stats();
            match scatter.random.random_range(0..10) {
                0..3 => scatter.change(&mut rig, if life < 12 { 0 } else { 20 }),
                3 => scatter.ask(&mut rig),
                _ => rig.idle(2),
            }
            let (now, stats) = (rig.store().activity(), rig.store().stats());
            let moments = [
                ("cuts while nodes were read", now.reading_index),
                ("cuts while nodes were written", now.writing_index),
                ("cuts of a split", stats.node_splits > before.node_splits),
                ("cuts of a merge", stats.node_merges > before.node_merges),
            ];
            if action > 300 && moments[aim].1 && scatter.random.random_ratio(1, 2) {
                tally.hit(moments[aim].0);
                tally.add("cuts of a tree of four levels", now.index_levels >= 4);
                break;
            }
        }
        rig.power_cut();
        rig.open(false).unwrap();
        rig.verify();
        if life % 4 == 0 {
            rig.audit();
        }
    }
    for (_, object) in rig.history.current.objects.keys().copied().collect::<Vec<_>>() {
        rig.submit(erase(object, scatter.sequence)).unwrap();
        rig.idle(5);
    }
    rig.settle();
    assert_eq!((rig.store().space(), rig.audit().index_blocks), (empty, 0), "space leaked");
}

/// With a directory of fixed size, this was refused when the drive was 6% full.
#[test]
fn blocks_that_are_alone_in_their_object_and_layer_fill_most_of_a_drive() {
    const BLOCKS: u64 = 64 << 10;
    let mut rig = Rig::formatted(1, BLOCKS, Tuning::for_drive(BLOCKS));
    let mut random = Random::seed_from_u64(1);
    let mut written = 0;
    while written < BLOCKS * 75 / 100 {
        let layer = LayerId((written * 1000 / BLOCKS) as u32);
        let object = ObjectKey { layer, ..object(random.random_range(0..500_000)) };
        written += 1;
        let step = write(object, random.random_range(0..OBJECT_BLOCKS), 1, written);
        assert_eq!(rig.submit(step), Ok(()), "after {written} of {BLOCKS} blocks");
        rig.idle(2);
    }
    rig.run_until(|rig| rig.history.unacknowledged() == 0);
    rig.audit();
}

#[test]
fn a_commit_reads_nothing_and_a_cold_read_takes_three_requests() {
    let (mut rig, mut scatter) = (tall(1, 1 << 20), Scatter::new(1));
    (scatter.places, scatter.layers) = (3, 1000);
    rig.commit(write(object(1), 0, OBJECT_BLOCKS, 1));
    scatter.grow(&mut rig, 6000);
    rig.settle();
    assert!(rig.store().activity().index_levels >= 4);
    let (top, below) =
        (ObjectKey { layer: LayerId(1000), ..object(1) }, (0..1000).map(LayerId).collect());
    for index in (0..OBJECT_BLOCKS).step_by(5) {
        let mut cold = rig.twin(rig.drive.image().clone(), 0);
        cold.open(false).unwrap();
        cold.history.resume_from(&rig.history.current, Damage::None);
        cold.settle();
        let requests_for = |cold: &mut Rig, work: &dyn Fn(&mut Rig)| {
            let before = cold.store().stats().read_requests;
            work(cold);
            cold.store().stats().read_requests - before
        };
        let read = |cold: &mut Rig| {
            cold.read_through((GROUP, top), BlockSet::range(index..index + 1), &below);
            cold.settle();
        };
        assert!(requests_for(&mut cold, &read) <= 3, "two nodes and the data");
        assert!(requests_for(&mut cold, &read) <= 1, "the data");
        let commit = |cold: &mut Rig| cold.commit(write(object(2), index, 1, 10_000));
        assert_eq!(requests_for(&mut cold, &commit), 0);
    }
}

/// A store whose index is only on the drive, and the blocks of each of its nodes.
fn cold_store(seed: u64) -> (Rig, Vec<[u64; 2]>) {
    let (mut rig, mut scatter) = (tall(seed, 0), Scatter::new(seed));
    scatter.grow(&mut rig, 1200);
    rig.settle();
    rig.store().request_checkpoint();
    rig.settle();
    let nodes = rig.index_nodes();
    assert!(nodes.len() > 10);
    (rig, nodes)
}

#[test]
fn a_scrub_replaces_the_bad_copy_of_every_node() {
    campaign(20, |seed, _| {
        let (mut rig, nodes) = cold_store(seed);
        let mut random = Random::seed_from_u64(seed);
        for copies in &nodes {
            assert!(copies[0].abs_diff(copies[1]) >= 64, "{copies:?} could share one fault");
            match (pick(&mut random, copies), random.random()) {
                (block, true) => rig.drive.rot(block),
                (block, false) => rig.drive.make_unreadable(block),
            }
        }
        assert_eq!(rig.audit().damaged_copies, nodes.len() as u64);
        for (group, object) in rig.history.current.objects.keys().copied().collect::<Vec<_>>() {
            rig.store().verify_index(group, object);
            rig.idle(random.random_range(0..30));
        }
        rig.settle();
        rig.expect_current();
        assert_eq!(rig.audit().damaged_copies, 0);
    });
}

#[test]
fn a_node_that_has_lost_both_copies_stops_the_store_before_it_answers() {
    campaign(40, |seed, _| {
        let (mut rig, nodes) = cold_store(seed);
        let blocks = nodes[seed as usize * 7 % nodes.len()];
        blocks.into_iter().for_each(|block| rig.drive.rot(block));
        rig.damage = Damage::Possible;
        rig.kill();
        rig.open(false).unwrap();
        rig.history.resume_from(&rig.history.current.clone(), Damage::None);
        rig.list(GROUP, None, Version::ZERO, 1000);
        for place in rig.history.current.objects.keys().copied().collect::<Vec<_>>() {
            rig.read(place, BlockSet::ALL, true);
        }
        rig.settle();
        assert_eq!(rig.failure, Some(Failure::LostNode { blocks }));
        assert!(rig.damaged.is_empty(), "what the node hid was answered for");
        let entry = Entry { group: GROUP, change: Change::DropGroup, head: None };
        assert_eq!(rig.submit(Step::Entry(entry)), Err(Refusal::Failed));
    });
}

/// A scrub saves its place every so often, so a store may never be wholly at rest.
#[test]
fn overwritten_blocks_come_back_though_metadata_goes_on_changing() {
    let mut rig = Rig::formatted(1, 4 * SMALL, Tuning::for_drive(4 * SMALL));
    (0..2).for_each(|n| rig.commit(write(object(n), 0, OBJECT_BLOCKS, 1)));
    rig.settle();
    rig.commit(write(object(0), 7, 1, 2));
    for sequence in 3..200 {
        rig.commit(change(Change::Metadata { name: 0, value: None }, sequence));
        rig.now = rig.now + Duration::from_millis(50);
    }
    assert_eq!(rig.store().space().used, 2 * u64::from(OBJECT_BLOCKS));
}

/// Compaction's sweep visits every node, and would otherwise rewrite the whole index.
#[test]
fn a_pass_rewrites_no_node_that_it_leaves_as_it_was() {
    const BLOCKS: u64 = 32 * SMALL;
    let mut rig = Rig::formatted(1, BLOCKS, Tuning::for_drive(BLOCKS));
    (0..4).for_each(|n| rig.commit(write(object(2 * n), 0, OBJECT_BLOCKS, 1)));
    rig.settle();
    let before = rig.store().stats();
    rig.commit(erase(object(3), 2));
    rig.run_until(|rig| rig.store().activity().compaction);
    let (after, activity) = (rig.store().stats(), rig.store().activity());
    assert!(activity.index_levels > 1 && !activity.compaction, "{activity:?}");
    assert!(after.checkpoints > before.checkpoints);
    assert_eq!(after.index_blocks, before.index_blocks);
}

#[test]
fn a_drain_and_a_search_for_recent_changes_pass_by_the_nodes_that_have_none() {
    const BLOCKS: u64 = 32 * SMALL;
    let mut rig = Rig::formatted(1, BLOCKS, Tuning { cache_bytes: 0, ..Tuning::for_drive(BLOCKS) });
    (0..12).for_each(|n| rig.commit(write(object(n), 0, OBJECT_BLOCKS, 1)));
    rig.settle();
    let before = rig.store().stats().read_requests;
    rig.list(GROUP, None, version(1), 100);
    assert!(!rig.store().activity().reading_index);

    rig.commit(write(object(5), 7, 1, 2));
    rig.settle();
    assert!(rig.store().activity().index_nodes > 12);
    assert!(
        rig.store().stats().read_requests - before <= 3,
        "only the root and one leaf are needed"
    );
}
