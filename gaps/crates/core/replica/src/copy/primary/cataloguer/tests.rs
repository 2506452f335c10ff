use super::*;
use crate::commit::rig::{EARLIER, Rig};
use crate::context::fixture::{A, B};

#[test]
fn a_catalog_entry_is_reported_saved_only_once_its_block_is_durable_everywhere() {
    let (mut rig, mut cataloguer) = (Rig::new(&[A, B]), Cataloguer::default());
    let entry = Entry { subject: Subject::Record(1), version: 1, bytes: vec![7].into() };
    let mut damage = Damage::default();
    cataloguer.add(&entry);
    cataloguer.advance(&mut rig.it.cx(), &mut rig.sequencer, &damage);
    cataloguer.handle_blocks(&[], &mut damage);
    for (drive, durable, is_saved) in [(A, 0, false), (A, 1, false), (B, 0, false), (B, 1, true)] {
        cataloguer.advance(&mut rig.it.cx(), &mut rig.sequencer, &damage);
        rig.ack(drive, 1, durable);
        cataloguer.advance(&mut rig.it.cx(), &mut rig.sequencer, &damage);
        assert_eq!(rig.it.shared.post.saved.len(), usize::from(is_saved));
    }
}

#[test]
fn a_catalog_of_an_unknown_version_is_never_written_to() {
    let (mut rig, mut cataloguer) = (Rig::new(&[A, B]), Cataloguer::default());
    let mut damage = Damage::default();
    let bytes = vec![crate::CATALOG_FORMAT + 1; 4096].into();
    let content = holdfast_block::Content::Data { checksum: holdfast_block::Checksum(0), bytes };
    let blocks =
        [holdfast_block::Block { version: EARLIER.at(1), content }, holdfast_block::Block::ABSENT];
    for _ in 0..2 {
        cataloguer.add(&Entry { subject: Subject::Record(1), version: 1, bytes: vec![7].into() });
        cataloguer.overwrite(0);
        cataloguer.advance(&mut rig.it.cx(), &mut rig.sequencer, &damage);
        cataloguer.handle_blocks(&blocks, &mut damage);
        cataloguer.advance(&mut rig.it.cx(), &mut rig.sequencer, &damage);
        assert!(rig.sequencer.last() == 0 && !cataloguer.is_waiting());
    }
}
