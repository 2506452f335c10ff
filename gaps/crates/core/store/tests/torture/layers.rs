//! Reads through the layers that snapshots make, and the erasure of whole objects.
//!
//! Invariant: every read is checked against the model's layers as they were at the call.

use holdfast_block::{Block, Extent, LayerId, Layers, OBJECT_BLOCKS, ObjectKey, Version, VolumeId};
use holdfast_store::{Change, Peek, Tuning};
use rand::{Rng, SeedableRng};

use crate::campaign::campaign;
use crate::model::Step;
use crate::rig::Rig;
use crate::workload::{GROUP, Random, change, object, pick, version, write};

fn in_layer(index: u32, layer: u32) -> ObjectKey {
    ObjectKey { layer: LayerId(layer), ..object(index) }
}

fn erase(object: ObjectKey, sequence: u64) -> Step {
    let blocks = (0..OBJECT_BLOCKS).map(|index| (index, Block::ABSENT)).collect();
    change(Change::Restore { object, blocks }, sequence)
}

#[test]
fn each_block_comes_from_the_highest_layer_that_has_it() {
    const LAYERS: u32 = 8;
    campaign(300, |seed, _| {
        let (mut rig, mut random) = (Rig::varied(seed), Random::seed_from_u64(seed));
        for sequence in 1..600 {
            let object = in_layer(random.random_range(0..2), random.random_range(0..LAYERS));
            // Around the ends of the trims of half an object.
            let (first, count) = (random.random_range(120..134), random.random_range(1..4));
            let mut extent = Extent { object, first, count };
            let kind = random.random_range(0..40);
            if kind == 0 {
                extent = Extent { object, first: pick(&mut random, &[0, 128]), count: 128 };
            }
            let step = match kind {
                0..4 => change(Change::Zero { extent, version: version(sequence) }, sequence),
                4..8 => {
                    let blocks = extent.indices().map(|index| (index, Block::ABSENT)).collect();
                    change(Change::Restore { object, blocks }, sequence)
                }
                11 if object.layer == LayerId(0) => {
                    change(Change::Delete { volume: VolumeId(1) }, sequence)
                }
                8..12 => erase(object, sequence),
                _ => write(object, first, count, sequence),
            };
            let _ = rig.submit(step);
            let has = |key: &ObjectKey| rig.history.current.objects.contains_key(&(GROUP, *key));
            let top = (0..=object.layer.0).map(|layer| in_layer(object.index, layer)).rfind(has);
            match rig.store().top_layer(GROUP, object) {
                Peek::Unknown => assert!(!rig.has_whole_index_cached()),
                known => assert_eq!(known, top.map_or(Peek::Nothing, |it| Peek::Layer(it.layer))),
            }
            rig.list(GROUP, None, Version::ZERO, 1000);
            let below: Layers =
                (0..object.layer.0).filter(|_| random.random_bool(0.7)).map(LayerId).collect();
            rig.read_through((GROUP, object), (118..138).collect(), &below);
            rig.idle(random.random_range(0..6));
            if random.random_ratio(1, 100) {
                rig.power_cut();
                rig.open(false).unwrap();
                rig.verify();
            }
        }
        rig.expect_current();
        rig.audit();
    });
}

#[test]
fn a_hundred_sparse_layers_cost_a_read_no_more_requests() {
    const BLOCKS: u64 = 8192;
    let mut rig = Rig::formatted(1, BLOCKS, Tuning::for_drive(BLOCKS));
    rig.commit(write(in_layer(0, 0), 0, OBJECT_BLOCKS, 1));
    for layer in 1..=100 {
        rig.commit(write(in_layer(0, layer), layer as u16, 1, 1 + u64::from(layer)));
    }
    rig.settle();
    rig.power_cut();
    rig.open(false).unwrap();
    rig.history.resume_from(&rig.history.current.clone(), rig.damage);
    rig.settle();
    let below: Layers = (0..101).map(LayerId).collect();
    for index in [0, 50] {
        let before = rig.store().stats().read_blocks;
        rig.read_through((GROUP, in_layer(0, 101)), [index].into_iter().collect(), &below);
        rig.settle();
        assert!(rig.store().stats().read_blocks - before <= 2, "one leaf and the data");
    }
}

#[test]
fn a_full_drive_erases_objects_and_gets_their_room_back() {
    let mut rig = Rig::small(1);
    let room = rig.store().space().writable;
    let mut objects = 0;
    while rig.submit(write(object(objects), 127, 2, u64::from(objects) + 1)).is_ok() {
        rig.settle();
        objects += 1;
    }
    for index in 0..objects + 1000 {
        rig.submit(erase(object(index), 10_000 + u64::from(index))).unwrap();
    }
    rig.settle();
    assert_eq!((rig.store().space().writable, rig.audit().objects), (room, 0));
}
