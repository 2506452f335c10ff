//! Proofs that a flattening gateway has copied just what a clone's parents hold, and all of it.
//!
//! The copies lie beneath the clone's snapshots, which other tenants may read. So the gateway only
//! carries them. A parent's primary signs an [`Attestation`] of what it has read, the clone's primary
//! writes nothing else and signs a [`CopyReceipt`], and managers let the parents go only for those.
//!
//! Invariant: a receipt passes a block only if the parents hold nothing there, or its copy is durable.
//! Sealed layers do not change, so an attestation stays true. A receipt does until the copies are
//! dropped, so it names the clone's shape when that last happened.

use std::ops::Range;

use holdfast_block::{
    BLOCK_BYTES, Block, Content, Extent, GroupId, Layers, OBJECT_BLOCKS, OBJECT_BYTES, ObjectKey,
    VolumeId,
};
use holdfast_format::Since;
use serde::{Deserialize, Serialize};

use crate::{PermitKey, Source, Stripe, Tag};

const BLOCKS: u64 = OBJECT_BLOCKS as u64;

/// A primary's word for what consecutive blocks of a snapshot hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    first: u16,
    findings: Vec<Finding>,
    /// Its group has none of so many objects after this one.
    empty_after: u32,
    tag: Tag,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Finding {
    Absent,
    Zero,
    /// A digest. A checksum would not do, since a hypervisor can forge those.
    Data(Tag),
    /// No drive has it any more.
    Lost,
    GivenUp,
    /// It is damaged, and some drive may yet supply it. Or else nobody has attested to it.
    Unknown,
}

impl Finding {
    /// Zeros need no copy: layer 0 is the bottom.
    fn is_empty(self) -> bool {
        matches!(self, Self::Absent | Self::Zero)
    }
}

impl Attestation {
    /// Whether every block is either there or past hoping for.
    pub fn is_conclusive(&self) -> bool {
        !self.findings.contains(&Finding::Unknown)
    }

    fn finding(&self, index: u16) -> Finding {
        let found = index.checked_sub(self.first).and_then(|at| self.findings.get(usize::from(at)));
        found.copied().unwrap_or(Finding::Unknown)
    }
}

/// A primary's word that its group has durably copied its share of a clone's parents, up to a block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyReceipt {
    /// As [`Scope::copies_since`](crate::Scope::copies_since).
    pub since: u64,
    pub up_to: u64,
    pub tag: Tag,
    /// Of the key that made the tag. Only tags of one edition can be summed.
    pub edition: Since<4, u32>,
}

impl CopyReceipt {
    /// As `up_to`, for the whole share.
    pub const ALL: u64 = u64::MAX;
}

/// Goes with each write that copies a part of one object.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyProof {
    /// One from each parent that had to be asked, nearest first.
    pub attestations: Vec<Attestation>,
    /// The group's latest, which a new primary knows nothing of.
    pub receipt: Option<CopyReceipt>,
}

/// A write whose proof holds.
pub struct ProvenCopy {
    /// For a write without data: the blocks that the parents have lost.
    pub markers: Vec<(u16, Content)>,
    /// By the proof's receipt.
    copied_before: u64,
    /// The volume's blocks in which there is nothing to copy but this write.
    pub span: Range<u64>,
}

impl ProvenCopy {
    /// How far the copying has got with this write, if it had got to `up_to` without it.
    pub fn extend(&self, up_to: u64) -> u64 {
        let up_to = up_to.max(self.copied_before);
        if self.span.contains(&up_to) { self.span.end } else { up_to }
    }
}

/// How many objects a clone of these has to copy.
pub fn objects_to_copy(parents: &[Source]) -> u64 {
    parents.first().map_or(0, |it| it.size_bytes.div_ceil(OBJECT_BYTES as u64))
}

impl PermitKey {
    /// `is_final` says that no drive is left to ask for the blocks that are damaged.
    pub fn attest(
        &self,
        (group, extent, below): (GroupId, Extent, &Layers),
        blocks: &[Block],
        is_final: bool,
        empty_after: u32,
    ) -> Attestation {
        let finding = |block: &Block| match &block.content {
            Content::Absent => Finding::Absent,
            Content::Zero => Finding::Zero,
            Content::Data { bytes, .. } if bytes.len() == BLOCK_BYTES => {
                Finding::Data(self.digest(bytes))
            }
            Content::Lost if is_final => Finding::Lost,
            Content::GivenUp => Finding::GivenUp,
            Content::Data { .. } | Content::Lost => Finding::Unknown,
        };
        let (first, findings): (_, Vec<_>) = (extent.first, blocks.iter().map(finding).collect());
        let tag =
            self.tag("attestation", &(group, extent.object, below, first, &findings, empty_after));
        Attestation { first, findings, empty_after, tag }
    }

    /// Any other group of the parent, or fewer of its layers, would truly lack the blocks.
    fn has_attested(&self, parent: &Source, index: u32, attestation: &Attestation) -> bool {
        let Attestation { first, findings, empty_after, tag } = attestation;
        let layer = parent.layers.highest().unwrap_or_default();
        let object = ObjectKey { volume: parent.volume, layer, index };
        let said = (parent.group_of(index), object, &parent.layers, first, findings, empty_after);
        self.has_tagged("attestation", &said, *tag)
    }

    /// `None` unless the write has just what shows through the parents. `extent` must be valid.
    pub fn prove_copy(
        &self,
        (group, stripe): (GroupId, Stripe),
        (parents, since): (&[Source], u64),
        (extent, data): (Extent, Option<&[u8]>),
        CopyProof { attestations, receipt }: &CopyProof,
    ) -> Option<ProvenCopy> {
        let Extent { object, first, count } = extent;
        let receipt = receipt.filter(|it| it.since == since);
        let mut attested = parents.iter().zip(attestations);
        if !attested.all(|(parent, it)| self.has_attested(parent, object.index, it))
            || receipt.is_some_and(|it| !self.has_receipted(group, object.volume, it))
        {
            return None;
        }
        let shown = |index| {
            let finding = |it: &Attestation| it.finding(index);
            let mut all =
                (0..parents.len()).map(|at| attestations.get(at).map_or(Finding::Unknown, finding));
            all.find(|&it| it != Finding::Absent).unwrap_or(Finding::Absent)
        };
        let mut markers = Vec::new();
        for (nth, index) in extent.indices().enumerate() {
            let block = data.map(|data| data.chunks_exact(BLOCK_BYTES).nth(nth));
            match (shown(index), block) {
                (Finding::Data(digest), Some(Some(block))) if self.digest(block) == digest => {}
                (Finding::Absent | Finding::Zero, None) => {}
                (Finding::Lost, None) => markers.push((index, Content::Lost)),
                (Finding::GivenUp, None) => markers.push((index, Content::GivenUp)),
                _ => return None,
            }
        }
        let needs_copy = |&index: &u16| !shown(index).is_empty();
        let start = object.volume_block((0..first).rfind(needs_copy).map_or(0, |index| index + 1));
        let empty_after = parents.iter().enumerate().map(|(at, parent)| {
            let attestation = attestations.get(at).filter(|_| stripe.lies_on_one_group_of(parent));
            attestation.map_or(0, |it| it.empty_after)
        });
        let next_object = stripe.object_after(object.index, empty_after.min().unwrap_or(0));
        let end = match (first + count..OBJECT_BLOCKS).find(needs_copy) {
            Some(index) => object.volume_block(index),
            None if next_object < objects_to_copy(parents) => next_object * BLOCKS,
            None => CopyReceipt::ALL,
        };
        let copied_before = receipt.map_or(stripe.first_object() * BLOCKS, |it| it.up_to);
        Some(ProvenCopy { markers, copied_before, span: start..end })
    }

    pub fn copy_receipt(
        &self,
        group: GroupId,
        (clone, since): (VolumeId, u64),
        up_to: u64,
    ) -> CopyReceipt {
        let tag = self.tag("copy receipt", &(group, clone, since, up_to));
        CopyReceipt { since, up_to, tag, edition: self.edition().unwrap_or(0).into() }
    }

    fn has_receipted(&self, group: GroupId, clone: VolumeId, receipt: CopyReceipt) -> bool {
        self.has_tagged("copy receipt", &(group, clone, receipt.since, receipt.up_to), receipt.tag)
    }

    /// The sum of the last receipts of all the clone's groups that have anything to copy.
    pub fn all_copied(
        &self,
        clone: (VolumeId, u64),
        groups: &[GroupId],
        parents: &[Source],
    ) -> Tag {
        let groups = groups.iter().take(objects_to_copy(parents) as usize);
        groups.map(|&group| self.copy_receipt(group, clone, CopyReceipt::ALL).tag).sum()
    }
}

#[cfg(test)]
mod tests {
    use holdfast_block::LayerId;

    use super::*;

    /// The object that the first of a clone's four groups must copy after its first. Each parent has so
    /// many groups, and attests to so many empty objects, which the gateway then raises by `forged`.
    fn next_object(parents: &[(u32, u32)], forged: u32) -> Option<u64> {
        let (key, layers) = (PermitKey::new([1; 32]), Layers::up_to(LayerId(0)));
        let extent = Extent { object: ObjectKey::default(), first: 0, count: OBJECT_BLOCKS };
        let blocks = vec![Block::ABSENT; OBJECT_BLOCKS.into()];
        let parent = |&(groups, empty_after): &(u32, u32)| {
            let (volume, groups) = (extent.object.volume, (0..groups).map(GroupId).collect());
            let mut said = key.attest((GroupId(0), extent, &layers), &blocks, true, empty_after);
            said.empty_after += forged;
            (Source { volume, size_bytes: 1 << 30, groups, layers: layers.clone(), shape: 0 }, said)
        };
        let (parents, attestations): (Vec<_>, _) = parents.iter().map(parent).unzip();
        let (right, groups) = (crate::Right::Visit, (0..4).map(GroupId).collect());
        let (gateway, volume) = (crate::GatewayId(1), extent.object.volume);
        let permit =
            crate::Permit { gateway, volume, groups, right, peers: Vec::new(), map_version: None };
        let place = (GroupId(0), permit.stripe_in(GroupId(0))?);
        let proof = CopyProof { attestations, receipt: None };
        Some(key.prove_copy(place, (&parents, 0), (extent, None), &proof)?.span.end / BLOCKS)
    }

    #[test]
    fn a_receipt_passes_only_the_objects_that_every_parent_is_shown_to_lack() {
        assert_eq!(
            [0, 3, 4, 99, 100].map(|it| next_object(&[(4, it)], 0)),
            [4, 4, 8, 100, 104].map(Some)
        );
        assert_eq!(next_object(&[(4, 99), (2, 7)], 0), Some(8));
        assert_eq!(next_object(&[(3, 99)], 0), Some(4), "object 4 is in another of its groups");
        assert_eq!(next_object(&[(4, 3)], 1), None);
    }
}
