use holdfast_block::Epoch;

use super::*;
use crate::commit::rig::Rig;
use crate::context::fixture::{A, B, C, record};
use crate::copy::metadata;

/// The new guest's claim came with a dead guest's last writes, and the old copy has neither. If it read
/// those now, and both copies died, an idle witness would let the old copy go on without them.
#[test]
fn beside_a_witness_an_unsaved_claim_opens_nothing_before_the_first_operation_is_saved() {
    let (mut rig, volume) = (Rig::new(&[A, B]), VolumeId(1));
    let version = Epoch { config: 1, round: 1 }.at(9);
    let fence = holdfast_wire::peer::Fence { version, ..Default::default() };
    saved_fences::set(&mut rig.it.cx(), volume, Some(fence), None).unwrap();
    assert!(Fences::at_start(&rig.it.cx()).is_durable(&rig.sequencer, volume));

    rig.it.route.record = record(&[A, B], &[crate::context::fixture::W]);
    let fences = Fences::at_start(&rig.it.cx());
    rig.append();
    assert!(!fences.is_durable(&rig.sequencer, volume));
    rig.save();
    assert!(fences.is_durable(&rig.sequencer, volume));
}

/// The dropped copy, or the relieved witness, lacks that claim. It could later show that it was never saved.
#[test]
fn nor_does_one_that_a_drive_which_has_been_left_out_may_lack() {
    for (counted, opens) in [(&[A, B][..], false), (&[A, B, C], true)] {
        let (mut rig, volume) = (Rig::new(counted), VolumeId(1));
        let version = Epoch { config: 1, round: 1 }.at(9);
        let fence = holdfast_wire::peer::Fence { version, ..Default::default() };
        saved_fences::set(&mut rig.it.cx(), volume, Some(fence), None).unwrap();
        rig.it.cx().submit(metadata::nothing(), Some(version)).unwrap();
        assert_eq!(Fences::at_start(&rig.it.cx()).is_durable(&rig.sequencer, volume), opens);
    }
}
