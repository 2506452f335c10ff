//! The host that flattens a clone can change nothing that the clone's snapshots show.

use holdfast_block::{Block, Content, Extent, LayerId, OBJECT_BLOCKS, Version};
use holdfast_map::{Attestation, CopyProof, CopyReceipt, Source, Tag};
use holdfast_wire::control::Parents;
use holdfast_wire::stream::{ParentRelation, Read, Write};

use super::old_permits::{REFUSED, first_block};
use super::*;
use crate::cluster::permit_key;

/// `image@public` holds 1s in its blocks 0 and 2, over the 9s of an older snapshot. The hostile
/// gateway is to flatten a clone of it, and another tenant reads a snapshot of that clone.
pub(super) struct Scene {
    pub it: Intruder,
    clone: VolumeId,
    neighbour: VolumeId,
    pub own: Signed,
    pub to_parent: Signed,
    parent: Source,
    /// The latest of each of the clone's groups.
    receipts: BTreeMap<GroupId, CopyReceipt>,
}

impl Scene {
    pub fn new(mut it: Intruder) -> Self {
        let image = it.cluster.create("image", HONEST);
        for (byte, name) in [(9, "image@old"), (1, "image@public")] {
            for offset in [0, 2 * BLOCK_BYTES as u64] {
                let data = vec![byte; BLOCK_BYTES].into();
                it.honest_guest_does(image, guest::Request::Write { offset, data, fua: true });
            }
            it.snapshot(name);
        }
        let clone = it.clone_to("image@public", "clone", HONEST);
        it.snapshot("clone@a");
        let neighbour = it.clone_to("clone@a", "neighbour", HONEST);
        it.attach("clone", HOSTILE);
        it.order(api::Request::Flatten { name: "clone".into() });
        let (own, to_parent) = (it.newest_permit(clone), it.newest_permit(image));
        let Right::Attachment { scope, .. } = &own.permit.right else { panic!("{own:?}") };
        let parent = scope.parents[0].clone();
        Self { it, clone, neighbour, own, to_parent, parent, receipts: BTreeMap::new() }
    }

    /// Of all the first object, or of the second, which is empty.
    fn whole(&self, index: u32) -> Read {
        let mut extent = Extent { count: OBJECT_BLOCKS, ..first_block(self.parent.volume, 1) };
        extent.object.index = index;
        Read {
            id: 1,
            extent,
            below: self.parent.layers.clone(),
            with_data: true,
            heavy: false,
            looks_ahead: false,
        }
    }

    fn attestation(&mut self, stripe: usize, read: Read) -> Attestation {
        match self.it.read_sealed_in(stripe, &self.to_parent, read, true) {
            Reply::Blocks { attestation: Some(it), .. } => *it,
            other => panic!("{other:?}"),
        }
    }

    fn write(&self, (index, first): (u32, u16), byte: Option<u8>, said: Attestation) -> Write {
        let mut extent = Extent { first, ..first_block(self.clone, 0) };
        extent.object.index = index;
        let data = |byte| vec![byte; BLOCK_BYTES].into();
        let payload = byte.map(|it| Payload::checksummed(&self.it.cluster.key, extent, data(it)));
        let receipt = self.receipts.get(&self.own.permit.groups[index as usize]).copied();
        let proof = Some(Box::new(CopyProof { attestations: vec![said], receipt }));
        let parent_relation = ParentRelation::CopyUp;
        Write { extent, payload, parent_relation, proof, ..self.it.writing(self.clone, 0) }
    }

    /// Of the block with 1s or of the hole after it, with a proof that is short.
    pub fn short_copy(&mut self, first: u16) -> Write {
        let whole = self.whole(0);
        let said =
            self.attestation(0, Read { extent: Extent { count: 2, ..whole.extent }, ..whole });
        self.write((0, first), (first == 0).then_some(1), said)
    }

    fn true_copy(&mut self, place @ (index, _): (u32, u16)) -> Write {
        let said = self.attestation(index as usize, self.whole(index));
        self.write(place, (index == 0).then_some(1), said)
    }

    /// Says whether it was written.
    fn send(&mut self, write: Write) -> bool {
        let stripe = write.extent.object.index as usize;
        let request = |epoch| Request::Write(Write { epoch, ..write });
        match self.it.on_a_stream_in(stripe, &self.own, request) {
            Reply::Copied(receipt) => self.receipts.insert(self.own.permit.groups[stripe], receipt),
            Reply::NoSpace { .. } => return false,
            other => panic!("{other:?}"),
        };
        true
    }

    pub fn copy(&mut self, place: (u32, u16)) -> bool {
        let write = self.true_copy(place);
        self.send(write)
    }

    /// Says whether the managers have let the parents go.
    fn claim_to_be_done(&mut self) -> bool {
        let receipts: Tag = self.receipts.values().map(|it| it.tag).sum();
        for parents in [Parents::Copied(receipts), Parents::Unused] {
            self.it.report(self.clone, LayerId(0), parents);
        }
        let shown = self.it.cluster.call(api::Request::Show { name: "clone".into() });
        matches!(shown, Ok(api::Response::Volume(clone)) if clone.parents.is_empty())
    }

    fn check(&mut self, volume: VolumeId) {
        let read = guest::Request::Read { offset: 0, length: 3 * BLOCK_BYTES as u32 };
        let expected = [1, 0, 1].map(|byte| vec![byte; BLOCK_BYTES]).concat();
        let answer = self.it.honest_guest_does(volume, read);
        assert!(answer == Answer::Data(expected.into()), "another tenant's clone has changed");
    }
}

#[test]
fn a_host_that_flattens_a_clone_cannot_change_that_clones_snapshots() {
    let mut scene = Scene::new(Intruder::new());
    let whole = scene.whole(0);
    let truth = scene.attestation(0, whole.clone());
    let older = Read {
        extent: Extent { count: OBJECT_BLOCKS, ..first_block(scene.parent.volume, 0) },
        below: Default::default(),
        ..whole.clone()
    };
    let of_an_older_snapshot = scene.attestation(0, older);
    let of_another_group = scene.attestation(1, whole.clone());
    let of_another_object = scene.attestation(1, scene.whole(1));
    let of_one_block = Read { extent: Extent { count: 1, ..whole.extent }, ..whole.clone() };
    let of_one_block = scene.attestation(0, of_one_block);
    let without_data = scene.attestation(0, Read { with_data: false, ..whole });
    for (first, byte, said) in [
        (0, Some(6), truth.clone()),
        (1, Some(1), truth.clone()),
        (0, None, truth.clone()),
        (0, Some(6), Attestation::default()),
        (0, Some(9), of_an_older_snapshot),
        (0, None, of_another_group),
        (0, None, of_another_object),
        (2, None, of_one_block),
        (0, None, without_data),
    ] {
        let write = scene.write((0, first), byte, said);
        assert!(!scene.send(write), "{byte:?} went into block {first}");
        scene.check(scene.neighbour);
    }
    let unproven = Write { proof: None, ..scene.write((0, 0), Some(6), truth) };
    assert_eq!(scene.it.try_write(&scene.own, unproven), Err(REFUSED));
    assert!(scene.copy((0, 0)));
    scene.check(scene.neighbour);
}

#[test]
fn a_flattening_ends_only_when_every_block_has_been_copied() {
    let mut scene = Scene::new(Intruder::new());
    assert!(!scene.claim_to_be_done());
    assert!(scene.copy((0, 2)) && scene.copy((1, 0)));
    assert!(!scene.claim_to_be_done(), "block 0 is missing");

    // Nor does another group's receipt, or a false one, get it past that block.
    let [first, second] = [0, 1].map(|stripe| scene.own.permit.groups[stripe]);
    let genuine = scene.receipts[&first];
    for false_receipt in [scene.receipts[&second], CopyReceipt { up_to: 2, ..genuine }] {
        scene.receipts.insert(first, false_receipt);
        assert!(!scene.copy((0, 2)));
    }
    scene.receipts.insert(first, genuine);
    assert!(scene.copy((0, 0)) && scene.copy((0, 2)) && scene.claim_to_be_done());
    let late = scene.it.clone_to("clone@a", "late", HONEST);
    scene.check(late);
}

#[test]
fn the_right_to_write_beneath_a_seal_ends_with_the_flattening() {
    for is_called_off in [false, true] {
        let mut scene = Scene::new(Intruder::new());
        let again = scene.true_copy((0, 0));
        assert!([(0, 0), (0, 2), (1, 0)].into_iter().all(|place| scene.copy(place)));
        if is_called_off {
            scene.it.order(api::Request::CancelFlatten { name: "clone".into() });
        }
        assert_eq!(scene.claim_to_be_done(), !is_called_off);
        assert!(!scene.send(again));
    }
}

#[test]
fn receipts_for_copies_that_have_been_dropped_prove_nothing() {
    let mut scene = Scene::new(Intruder::new());
    assert!([(0, 0), (0, 2), (1, 0)].into_iter().all(|place| scene.copy(place)));
    scene.it.order(api::Request::CancelFlatten { name: "clone".into() });
    scene.it.order(api::Request::Flatten { name: "clone".into() });
    scene.own = scene.it.newest_permit(scene.clone);
    scene.to_parent = scene.it.newest_permit(scene.parent.volume);
    assert!(!scene.claim_to_be_done());
    // Nor do they earn new ones that would pass over the first block.
    assert!(scene.copy((0, 2)) && scene.copy((1, 0)) && !scene.claim_to_be_done());
    assert!(scene.copy((0, 0)) && scene.copy((0, 2)) && scene.claim_to_be_done());
    let late = scene.it.clone_to("clone@a", "late", HONEST);
    scene.check(late);
}

/// What lay there would be in the clone's snapshots until a flattening wrote over it.
#[test]
fn a_new_clones_host_cannot_write_in_the_layer_that_is_kept_for_flattening() {
    let mut it = Intruder::new();
    it.snapshot("victim@public");
    let clone = it.clone_to("victim@public", "clone", HOSTILE);
    let permit = it.newest_permit(clone);
    assert_eq!(it.try_write(&permit, it.writing(clone, 0)), Err(REFUSED));
    assert_eq!(it.try_write(&permit, it.writing(clone, 1)), Ok(()));
}

/// A flattening starts over when its gateway restarts, and the parent may have lost a block meanwhile.
#[test]
fn a_marker_of_loss_does_not_replace_the_copy_that_an_earlier_try_made() {
    let mut scene = Scene::new(Intruder::new());
    assert!(scene.copy((0, 0)));
    let read = scene.whole(0);
    let lost = [Block { version: Version::ZERO, content: Content::Lost }];
    let said =
        permit_key().attest((scene.parent.groups[0], read.extent, &read.below), &lost, true, 0);
    let marker = scene.write((0, 0), None, said);
    assert!(scene.send(marker));
    scene.check(scene.neighbour);
}

#[test]
fn a_flattened_clones_host_cannot_go_on_reading_the_parents_snapshot() {
    let mut scene = Scene::new(Intruder::new());
    assert!([(0, 0), (0, 2), (1, 0)].into_iter().all(|place| scene.copy(place)));
    for expected in [Ok(9), Err(REFUSED)] {
        let pass = scene.it.new_pass(&scene.to_parent, &scene.own).expect("it has the clone");
        assert_eq!(scene.it.read_parent(&scene.to_parent, Some(pass)), expected);
        assert!(scene.claim_to_be_done());
    }
}

/// Each parent is asked about every object, even beyond its own end.
#[test]
fn a_clone_is_flattened_through_parents_of_different_sizes() {
    let mut it = Intruder::new();
    let image = it.cluster.create("image", HONEST);
    it.honest_guest_writes(image, 1);
    it.snapshot("image@a");
    let middle = it.clone_to("image@a", "middle", HONEST);
    let last = 2 * VOLUME_BYTES;
    it.order(api::Request::Resize { name: "middle".into(), size_bytes: last + BLOCK_BYTES as u64 });
    let data = vec![2; 512].into();
    it.honest_guest_does(middle, guest::Request::Write { offset: last, data, fua: true });
    it.snapshot("middle@a");
    let clone = it.clone_to("middle@a", "clone", HONEST);
    it.order(api::Request::Flatten { name: "clone".into() });
    let shown = it.cluster.call(api::Request::Show { name: "clone".into() });
    assert!(matches!(shown, Ok(api::Response::Volume(clone)) if clone.parents.is_empty()));
    for (offset, byte) in [(0, 1), (VOLUME_BYTES, 0), (last, 2)] {
        let answer = it.honest_guest_does(clone, guest::Request::Read { offset, length: 512 });
        assert!(answer == Answer::Data(vec![byte; 512].into()));
    }
}
