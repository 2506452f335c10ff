use holdfast_block::{Epoch, Extent, GroupId, LayerId, Version, VolumeId};
use holdfast_map::{Claim, GatewayId};
use holdfast_wire::Message;
use holdfast_wire::peer::{Gap, Holder, Lineage};

use super::*;
use crate::context::fixture::{A, B, C, Fixture, record};
use crate::copy::saved_fences;

const EPOCH: Epoch = Epoch { config: 2, round: 1 };
const TOP: ObjectKey = ObjectKey { volume: VolumeId(1), index: 0, layer: LayerId(1) };

fn zero(version: Version) -> Block {
    Block { version, content: Content::Zero }
}

/// A read of one block of a snapshot with two layers. The test plays the store and the repair.
struct Rig {
    it: Fixture,
    reads: Reads,
    sequencer: Sequencer,
    lease: Lease,
    damage: Damage,
}

impl Rig {
    fn reading() -> Self {
        let mut it = Fixture::new(record(&[A, B, C], &[]));
        let fence = Fence { sealed_below: LayerId(2), ..Fence::default() };
        saved_fences::set(&mut it.cx(), TOP.volume, Some(fence), None).unwrap();
        let sequencer = Sequencer::read_only(it.shared.now, EPOCH, Lineage::default());
        let mut lease = Lease::default();
        lease.of_managers.confirmed = Some(it.shared.now);
        let mut rig =
            Self { it, reads: Reads::default(), sequencer, lease, damage: Damage::default() };

        let lane = LaneId { gateway: GatewayId(1), index: 0 };
        let stream =
            StreamId { group: GroupId(0), volume: TOP.volume, claim: Claim::default(), number: 1 };
        let extent = Extent { object: TOP, first: 0, count: 1 };
        let read = Read {
            id: 1,
            extent,
            below: Layers::up_to(LayerId(0)),
            with_data: true,
            heavy: false,
            looks_ahead: false,
        };
        let read = GuestRead::new(
            lane,
            stream,
            Right::SealedLayers { shape: 0, permitted: 0, size_bytes: u64::MAX, attest: false },
            read,
        );
        rig.with(|reads, cx, judges, _| reads.add(cx, judges, read));
        rig
    }

    fn with(&mut self, step: impl FnOnce(&mut Reads, &mut Context, &mut Judges, &mut Damage)) {
        let (streams, fences) = (&mut Streams::default(), &Fences::default());
        let judges =
            &mut Judges { sequencer: &mut self.sequencer, lease: &mut self.lease, streams, fences };
        step(&mut self.reads, &mut self.it.cx(), judges, &mut self.damage);
    }

    fn store_finds(&mut self, block: Block) {
        let id = *self.reads.in_store.keys().next().expect("the read is in the store");
        let lost_in = Layers::default().with(TOP.layer);
        self.with(|reads, cx, judges, damage| {
            reads.handle_blocks(cx, judges, id, vec![block], (&lost_in, BlockSet::EMPTY), damage)
        });
    }

    fn repair_fetches(&mut self, block: Block) {
        self.reads.handle_fetched(TOP, &[(0, block)]);
        self.damage.conclude(TOP, BlockSet::ALL, BlockSet::EMPTY, &[], &[]);
        self.with(|reads, cx, judges, damage| reads.advance(cx, judges, damage));
    }

    fn volume_is_deleted(&mut self) {
        let fence = Fence { holder: Holder::Nobody(Gap::of(TOP.volume)), ..Fence::default() };
        saved_fences::set(&mut self.it.cx(), TOP.volume, Some(fence), None).unwrap();
    }

    fn answer(&mut self) -> Option<Result<Vec<Block>, Closure>> {
        let mut outgoing = self.it.shared.post.outgoing.drain(..);
        outgoing.find_map(|it| match it.message {
            Message::ToLane(to) => match to.reply {
                Reply::Blocks { blocks, .. } => Some(Ok(blocks)),
                Reply::Closed(closure) => Some(Err(closure)),
                _ => None,
            },
            _ => None,
        })
    }
}

#[test]
fn a_repair_answers_a_waiting_read_with_the_write_that_it_met() {
    let mut rig = Rig::reading();
    rig.store_finds(Block { version: EPOCH.at(3), content: Content::Lost });
    rig.repair_fetches(zero(EPOCH.at(3)));
    assert_eq!(rig.answer(), Some(Ok(vec![zero(EPOCH.at(3))])));
}

/// A marker's version is only a bound. The truth may be that its layer has no such block.
#[test]
fn a_block_that_a_repair_finds_absent_is_sought_in_the_layers_beneath() {
    for bound in [EPOCH.at(3), Version::ZERO] {
        let mut rig = Rig::reading();
        rig.store_finds(Block { version: bound, content: Content::Lost });
        rig.repair_fetches(Block::ABSENT);
        assert_eq!(rig.answer(), None);
        rig.store_finds(zero(EPOCH.at(1)));
        assert_eq!(rig.answer(), Some(Ok(vec![zero(EPOCH.at(1))])));
    }
}

#[test]
fn a_read_that_a_delete_overtakes_returns_no_zeros() {
    let mut rig = Rig::reading();
    rig.store_finds(Block { version: EPOCH.at(3), content: Content::Lost });
    rig.volume_is_deleted();
    rig.repair_fetches(Block::ABSENT);
    assert_eq!(rig.answer(), Some(Err(Closure::Deleted)));
}

/// The gateway has given up its stream by the time that the repair fails.
#[test]
fn a_repeated_read_does_not_begin_again_the_repair_that_it_waited_for() {
    let lost = Block { version: EPOCH.at(3), content: Content::Lost };
    for (pauses, is_answered) in [(0, true), (4, false)] {
        let mut rig = Rig::reading();
        let (repeat, _) = rig.reads.in_store.values().next().unwrap();
        let first =
            GuestRead::new(repeat.lane, repeat.stream, Right::OpenStream, repeat.read.clone());
        let read = GuestRead { tried: first.blocks(), ..first };
        rig.reads.for_repair.push(Damaged { read, blocks: vec![lost.clone()], objects: vec![TOP] });
        rig.damage.conclude(TOP, BlockSet::ALL, BlockSet::ALL, &[], &[]);
        rig.with(|reads, cx, judges, damage| reads.advance(cx, judges, damage));
        rig.it.pass(rig.it.shared.timing.patience() * pauses);
        rig.store_finds(lost.clone());
        assert_eq!(rig.answer(), is_answered.then(|| Ok(vec![lost.clone()])));
        assert_eq!(rig.damage.is_repairing(TOP), !is_answered);
    }
}

#[test]
fn a_read_does_not_wait_for_the_repair_of_its_objects_other_blocks() {
    let lost = Block { version: EPOCH.at(3), content: Content::Lost };
    let (own, other) = (BlockSet::range(0..1), BlockSet::range(1..2));
    let mut rig = Rig::reading();
    rig.store_finds(lost.clone());
    rig.damage.suspect(TOP, other);
    rig.with(|reads, cx, judges, damage| reads.advance(cx, judges, damage));
    assert!(rig.reads.in_store.is_empty(), "it did not wait for its own block");

    rig.damage.conclude(TOP, own, own, &[], &[]);
    rig.with(|reads, cx, judges, damage| reads.advance(cx, judges, damage));
    rig.store_finds(lost.clone());
    assert_eq!(rig.answer(), Some(Ok(vec![lost])));
}
