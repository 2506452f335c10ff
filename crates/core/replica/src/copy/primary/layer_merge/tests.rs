use std::time::Duration;

use holdfast_block::{LayerId, VolumeId};
use holdfast_wire::peer::{Body, Order, Reserve, Room};

use super::*;
use crate::commit::rig::{EARLIER, Rig, trim_of};
use crate::context::fixture::{A, B};

#[test]
fn a_merge_takes_room_for_a_whole_object_or_for_none_of_it() {
    let mut rig = Rig::new(&[A, B]);
    rig.hear(A, |ack| ack.credits = 1000);
    let data =
        holdfast_block::Content::Data { checksum: Default::default(), bytes: Default::default() };
    let mut blocks: VecDeque<_> = (0..200).map(|index| (index, data.clone())).collect();
    let object = trim_of(1, 0, 0, 1).extent.object;
    let mut step = |rig: &mut Rig, left, credits, replacing| {
        let reserve = Some(Reserve { size: 400, for_a_merge: 256, left, groups: 1 });
        rig.hear(B, |ack| (ack.room, ack.reserve, ack.credits) = (Room::Full, reserve, credits));
        let before = blocks.len();
        copy_some(&mut rig.it.cx(), &mut rig.sequencer, object, &mut blocks, replacing);
        before - blocks.len()
    };
    let none = holdfast_block::BlockSet::EMPTY;
    assert_eq!(step(&mut rig, 100, 64, none), 0, "it took room for a part");
    assert_eq!((step(&mut rig, 300, 64, none), rig.wanted(B)), (0, 200));
    assert_eq!(step(&mut rig, 100, 200, none), 64);

    // What replaces other blocks gives its room back, and so goes a little at a time.
    assert_eq!(step(&mut rig, 4, 70, none), 0);
    assert_eq!(step(&mut rig, 4, 70, (100..110).collect()), 6);
    assert_eq!(step(&mut rig, 4, 76, (100..110).collect()), 4);
}

/// An earlier epoch took the room, and moved so many of the object's 20 blocks before it ended.
#[test]
fn an_object_that_was_moved_and_not_pruned_needs_no_room_for_a_second_copy() {
    use holdfast_wire::control::{LayerMerge, LayerTask};
    for (moved, is_finished) in [(0, false), (18, true), (20, true)] {
        let mut rig = Rig::new(&[A, B]);
        for extent in [trim_of(1, 0, 0, moved).extent, trim_of(1, 1, 0, 20).extent] {
            let data = vec![7; usize::from(extent.count) * holdfast_block::BLOCK_BYTES].into();
            let key = &rig.it.local.store.identity().key;
            let payload = holdfast_block::Payload::checksummed(key, extent, data);
            let write = holdfast_store::Change::Write { extent, version: EARLIER.at(1), payload };
            (extent.count > 0).then(|| rig.it.cx().submit(write, None).unwrap());
        }
        let merge = Some(LayerMerge::Merge([LayerId(0), LayerId(1)].into_iter().collect()));
        let (volume, ended, sealed_below) = (VolumeId(1), Default::default(), LayerId(2));
        let task =
            LayerTask { volume, shape: 1, ended, sealed_below, merge, carry: Default::default() };
        let mut merger = LayerMerger::start(task).unwrap();
        let (mut fences, mut damage) = (Default::default(), Damage::default());
        let has_finished = (0..50).any(|_| {
            for drive in [A, B] {
                let credits = rig.spent(drive) + 10;
                let reserve = Some(Reserve { size: 400, for_a_merge: 256, left: 0, groups: 1 });
                rig.hear(drive, |ack| {
                    (ack.room, ack.reserve, ack.credits) = (Room::Full, reserve, credits);
                    ack.room_for_fences = holdfast_wire::peer::FenceRoom::Plenty;
                });
            }
            rig.save();
            for (purpose, found) in rig.it.found() {
                let crate::context::Purpose::LayerMerger { id } = purpose else { continue };
                merger.handle_found(&rig.it.cx(), id, found, &mut damage);
            }
            merger.advance(&mut rig.it.cx(), &mut rig.sequencer, &mut fences, &damage)
        });
        assert_eq!(has_finished, is_finished, "after {moved} blocks");
    }
}

/// Each of 100 objects has one block in each of two layers, and a barrier takes 4 ms.
#[test]
fn a_merge_moves_many_objects_in_a_barrier_and_prunes_each_only_after_it() {
    use holdfast_wire::control::{LayerMerge, LayerTask};
    let mut rig = Rig::new(&[A, B]);
    for (index, layer) in (0..100).flat_map(|index| [(index, 1), (index, 2)]) {
        let object = ObjectKey { volume: VolumeId(1), index, layer: LayerId(layer) };
        let extent = holdfast_block::Extent { object, first: 0, count: 1 };
        let data = vec![7; holdfast_block::BLOCK_BYTES].into();
        let key = &rig.it.local.store.identity().key;
        let payload = holdfast_block::Payload::checksummed(key, extent, data);
        let write = holdfast_store::Change::Write { extent, version: EARLIER.at(1), payload };
        rig.it.cx().submit(write, None).unwrap();
    }
    let merge = Some(LayerMerge::Merge((0..3).map(LayerId).collect()));
    let (volume, ended, sealed_below) = (VolumeId(1), Default::default(), LayerId(3));
    let task =
        LayerTask { volume, shape: 1, ended, sealed_below, merge, carry: Default::default() };
    let mut merger = LayerMerger::start(task).unwrap();
    let (mut fences, mut damage) = (Default::default(), Damage::default());
    let (mut moved, mut pruned, mut pruned_in) = (std::collections::BTreeMap::new(), 0, None);
    let barriers = (0..500).position(|barrier| {
        rig.it.pass(Duration::from_millis(4));
        rig.it.local.pace.note_guest(rig.it.shared.now);
        for drive in [A, B] {
            let plenty = holdfast_wire::peer::FenceRoom::Plenty;
            rig.hear(drive, |ack| (ack.credits, ack.room_for_fences) = (1000, plenty));
        }
        rig.save();
        let is_finished = (0..200).any(|_| {
            for (purpose, found) in rig.it.found() {
                let crate::context::Purpose::LayerMerger { id } = purpose else { continue };
                merger.handle_found(&rig.it.cx(), id, found, &mut damage);
            }
            merger.advance(&mut rig.it.cx(), &mut rig.sequencer, &mut fences, &damage)
        });
        for (_, body) in rig.it.sent().into_iter().filter(|it| it.0 == B) {
            let Body::Order { order: Order::Append { operation, .. }, .. } = body else { continue };
            if let Operation::Set { object, .. } = operation {
                assert_eq!(moved.insert(object.index, barrier), None, "two layers move at once");
                assert!(pruned >= 100 || pruned + moved.len() <= 100, "the next pass has begun");
            } else if let Operation::Prune { object } = operation {
                assert!(moved.remove(&object.index).is_some_and(|it| it < barrier));
                (pruned, pruned_in) = (pruned + 1, Some(barrier));
            } else {
                assert!(pruned_in < Some(barrier), "it ends before its prunes are durable");
            }
        }
        is_finished
    });
    assert!(pruned == 200 && barriers.is_some_and(|it| it < 30), "{pruned} in {barriers:?}");
}
