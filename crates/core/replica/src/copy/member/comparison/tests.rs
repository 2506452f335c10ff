use holdfast_block::{Epoch, Extent, LayerId, OBJECT_BLOCKS};
use holdfast_store::Change;
use holdfast_wire::peer::Body;

use super::*;
use crate::context::Found;
use crate::context::fixture::{A, B, C, Fixture, record};
use crate::copy::member::Damage;

const EPOCH: Epoch = Epoch { config: 2, round: 1 };
const OBJECT: ObjectKey = ObjectKey { volume: VolumeId(1), index: 1, layer: LayerId(0) };

/// This copy has applied five operations, of which the third wrote the object's first two blocks.
struct Rig {
    it: Fixture,
    comparison: Comparison,
    found: Disagreements,
}

impl Rig {
    /// The other copy has applied `held` operations, and has these versions of the first blocks.
    fn answered(first: &[Option<Version>], held: u64) -> Self {
        let mut it = Fixture::new(record(&[A, B, C], &[]));
        let extent = Extent { object: OBJECT, first: 0, count: 2 };
        it.cx().submit(Change::Zero { extent, version: EPOCH.at(3) }, None).unwrap();
        let comparison = Comparison::start(&mut it.cx(), OBJECT).unwrap();
        let mut rig = Self { it, comparison, found: Disagreements::default() };
        assert!(!rig.is_finished_at(5));
        let asked = rig.it.sent();
        let at_least_as_far = SourceKind::Whole { at_least: 5 };
        assert!(
            matches!(&asked[..], [(B, Body::Pull { source, .. })] if *source == at_least_as_far)
        );
        for (_, found) in rig.it.found() {
            let Found::Blocks { blocks, .. } = found else { panic!("it lists nothing") };
            rig.comparison.handle_own_blocks(&blocks);
        }
        let mut versions = first.to_vec();
        versions.resize(OBJECT_BLOCKS.into(), Some(Version::ZERO));
        let answer = Pulled::Versions { versions, as_of: EPOCH.at(held) };
        rig.comparison.handle_pulled(&rig.it.cx(), Some(answer));
        rig
    }

    fn is_finished_at(&mut self, held: u64) -> bool {
        self.comparison.advance(
            &mut self.it.cx(),
            Position { epoch: EPOCH, held, changes: 0 },
            &mut self.found,
        )
    }

    fn disputed(&self) -> Vec<u64> {
        self.found.blocks().map(|(_, block)| block - OBJECT.volume_block(0)).collect()
    }
}

#[test]
fn a_write_that_one_copy_lacks_is_in_dispute_until_it_is_overwritten() {
    let (same, older, newer) = [3, 1, 4].map(|sequence| Some(EPOCH.at(sequence))).into();
    let mut rig = Rig::answered(&[same, older, newer], 5);
    assert!(rig.is_finished_at(5));
    assert_eq!(rig.disputed(), [1, 2]);
    rig.found.overwritten(OBJECT, BlockSet::range(0..2));
    assert_eq!(rig.disputed(), [2]);
}

#[test]
fn a_restart_does_not_forget_that_copies_disagree() {
    let (same, older, newer) = [3, 1, 4].map(|sequence| Some(EPOCH.at(sequence))).into();
    let mut rig = Rig::answered(&[same, older, newer], 5);
    assert!(rig.is_finished_at(5));
    for left in [&[1, 2][..], &[]] {
        let mut damage = Damage::load(&rig.it.cx());
        if left.is_empty() {
            damage.disagreements.overwritten(OBJECT, BlockSet::ALL);
        } else {
            damage.disagreements = std::mem::take(&mut rig.found);
        }
        damage.save(&mut rig.it.cx());
        rig.found = Damage::load(&rig.it.cx()).disagreements;
        assert_eq!(rig.disputed(), left);
    }
}

#[test]
fn neither_damage_nor_an_operation_on_its_way_is_a_disagreement() {
    let mut rig = Rig::answered(&[None, Some(Version::ZERO)], 6);
    assert!(!rig.is_finished_at(5));
    rig.comparison.touch(OBJECT, BlockSet::range(1..2));
    assert!(rig.is_finished_at(6));
    assert!(rig.disputed().is_empty());
}

#[test]
fn the_scrub_does_not_wait_long_for_a_group_that_has_stalled() {
    let mut rig = Rig::answered(&[], 6);
    assert!(!rig.is_finished_at(5) && !rig.comparison.is_stuck);
    rig.it.pass(rig.it.shared.timing.patience() * 2);
    assert!(!rig.is_finished_at(5) && rig.comparison.is_stuck);
}

#[test]
fn an_object_waits_for_a_change_of_primary_but_not_for_a_stall() {
    let (mut it, mut next) = (Fixture::new(record(&[A, B, C], &[])), NextComparison::None);
    let patience = it.shared.timing.patience();
    next.want(&mut it.cx(), OBJECT);
    it.pass(patience / 2);
    next.advance(&mut it.cx(), |_, _| false);
    assert!(next.is_wanted());
    next.advance(&mut it.cx(), |_, object| object == OBJECT);
    assert_eq!((next.is_wanted(), it.cx().local.counters.uncompared_objects), (false, 0));

    next.want(&mut it.cx(), OBJECT);
    it.pass(patience);
    for skipped in 1..=2 {
        next.advance(&mut it.cx(), |_, _| false);
        assert_eq!((next.is_wanted(), it.cx().local.counters.uncompared_objects), (false, skipped));
        next.want(&mut it.cx(), OBJECT);
    }
}
