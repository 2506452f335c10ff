//! A manager's word, which a gateway shows to servers, of what it may do with one volume.
//!
//! Invariant: only managers and servers have the key, and a server needs nothing else to judge a
//! permit, so it works while managers are away. A permit ends when managers raise the volume's fence
//! in its groups. docs/operating/security.md explains that.
//!
//! A new authority brings a new key. The oldest key that is not retired signs, since every holder that
//! is still trusted has that one. All that are not retired are accepted, since news of a retirement takes time.

use std::fmt;

use hmac::{Hmac, KeyInit, Mac};
use holdfast_block::{GroupId, LayerId, Layers, OBJECT_BYTES, ObjectKey, VolumeId};
use holdfast_format::{Release, Since};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use crate::{GatewayId, MapVersion, ReceiptKey, Source};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permit {
    pub gateway: GatewayId,
    pub volume: VolumeId,
    pub groups: Vec<GroupId>,
    pub right: Right,
    /// The other ends of the volume's migration, to which servers will relay.
    pub peers: Vec<GatewayId>,
    /// Of the map that gave it. Drives that take writes under it can then expose an older map.
    pub map_version: Option<MapVersion>,
}

impl Permit {
    pub fn stripe_in(&self, group: GroupId) -> Option<Stripe> {
        let place = self.groups.iter().position(|&id| id == group)?;
        Some(Stripe { place, among: self.groups.len() })
    }
}

/// One group's share of a volume's objects. Without it, every group could be given all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stripe {
    place: usize,
    among: usize,
}

impl Stripe {
    pub fn has(self, object_index: u32) -> bool {
        (object_index as usize).checked_rem(self.among) == Some(self.place)
    }

    pub(crate) fn first_object(self) -> u64 {
        self.place as u64
    }

    /// Its next object, beyond the `skipped` objects of the volume that follow this one.
    pub(crate) fn object_after(self, object_index: u32, skipped: u32) -> u64 {
        u64::from(object_index) + (u64::from(skipped) + 1).next_multiple_of(self.among as u64)
    }

    /// Whether one of the parent's groups has all the objects beneath it.
    pub(crate) fn lies_on_one_group_of(self, parent: &Source) -> bool {
        self.among.is_multiple_of(parent.groups.len())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Right {
    /// To open streams in this generation, and so to fence out every earlier one. It holds until
    /// a later generation opens, or managers end this one.
    Attachment { generation: u64, scope: Scope },
    /// To follow the volume's groups, and ask its owner.
    Visit,
    /// To read the sealed layers beneath a clone. It outlasts `shape`, unless the snapshot that is
    /// deleted has been cloned: managers then end all such permits, and renew those still needed.
    /// It is good only with a [`Pass`](crate::Pass) from the clone, which was in `clone_shape`.
    /// Attestations cost a server much, so only a clone that `is_flattening` gets them.
    Parent {
        layers: Layers,
        size_bytes: u64,
        shape: u64,
        clone: VolumeId,
        clone_shape: u64,
        is_flattening: bool,
    },
    /// To read a snapshot until the volume's shape changes, and see where others differ from it.
    Export { layers: Layers, shape: u64 },
}

impl Right {
    /// In which a right to read sealed layers was given.
    pub fn shape(&self) -> Option<u64> {
        match *self {
            Self::Parent { shape, .. } | Self::Export { shape, .. } => Some(shape),
            Self::Attachment { .. } | Self::Visit => None,
        }
    }
}

/// Where an attachment may read and write. It bounds the space that a hypervisor can take, and hides
/// the snapshots that a rollback has left behind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    pub size_bytes: u64,
    /// The writing layer, and those that show through it. They only grow during one attachment.
    pub layers: Layers,
    /// A clone's. Its layer 0 is kept for copies of them.
    pub parents: Vec<Source>,
    /// It is flattening the clone, and so may write those copies although layer 0 is sealed. As with
    /// [`Right::Parent`], that holds until permits from this shape of the volume are ended.
    pub underlay_shape: Option<u64>,
    /// The clone's shape when it had last dropped those copies. Nothing that was copied before counts.
    pub copies_since: u64,
    /// The first start of the gateway's tenure. An earlier one may be a twin that is still running.
    pub tenure: u64,
    /// Those of `layers` whose home is another body. They may be named in a read, but take no guest's write.
    pub elsewhere: Since<4, Layers>,
}

impl Scope {
    pub fn covers(&self, object: ObjectKey, is_underlay: bool) -> bool {
        u64::from(object.index) * (OBJECT_BYTES as u64) < self.size_bytes
            && self.layers.contains(object.layer)
            && (is_underlay || !self.elsewhere.contains(object.layer))
            && match object.layer {
                LayerId(0) => is_underlay || self.parents.is_empty(),
                _ => !is_underlay,
            }
    }

    /// Permits may arrive out of order, and a late one must not refuse what is on its way.
    pub fn widen(&mut self, other: &Self) {
        self.size_bytes = self.size_bytes.max(other.size_bytes);
        self.layers = Layers::union([&self.layers, &other.layers].into_iter());
        *self.elsewhere = Layers::union([&*self.elsewhere, &*other.elsewhere].into_iter());
        for (own, other) in self.parents.iter_mut().zip(&other.parents) {
            if other.volume > own.volume {
                own.clone_from(other);
            }
        }
        self.underlay_shape = self.underlay_shape.max(other.underlay_shape);
        self.copies_since = self.copies_since.max(other.copies_since);
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag([u8; 16]);

/// One tag that stands for many. It takes all of them to make it.
impl std::iter::Sum for Tag {
    fn sum<I: Iterator<Item = Self>>(tags: I) -> Self {
        Self(tags.fold(0, |sum, tag| sum ^ u128::from_le_bytes(tag.0)).to_le_bytes())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed {
    pub permit: Permit,
    tag: Tag,
}

/// Lets a gateway prove that the map has had this version. Without such proof, any gateway could
/// stop the managers by claiming that the map is old.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapReceipt {
    pub version: MapVersion,
    tag: Tag,
}

#[derive(Clone)]
pub struct PermitKey(Vec<Edition>);

#[derive(Clone)]
struct Edition {
    mac: Hmac<Sha256>,
    /// The serials of the authorities under which it was the newest.
    authorities: Vec<u64>,
    is_retired: bool,
}

impl PermitKey {
    /// One that is never retired.
    pub fn new(secret: [u8; 32]) -> Self {
        Self::of_editions([(secret, Vec::new())])
    }

    /// Oldest first, each with the serials of its authorities.
    pub fn of_editions(editions: impl IntoIterator<Item = ([u8; 32], Vec<u64>)>) -> Self {
        let editions = editions.into_iter().map(|(secret, authorities)| Edition {
            mac: Hmac::new_from_slice(&secret).expect("HMAC takes a key of any length"),
            authorities,
            is_retired: false,
        });
        let key = Self(editions.collect());
        assert!(!key.0.is_empty(), "a key has a first edition");
        key
    }

    /// Retires each edition whose authorities have all been revoked.
    pub fn retire(&mut self, is_revoked: impl Fn(u64) -> bool) {
        for it in self.0.iter_mut().filter(|it| !it.authorities.is_empty()) {
            it.is_retired |= it.authorities.iter().all(|&serial| is_revoked(serial));
        }
    }

    /// The number of the edition that signs. `None` if this process has yet to be given it.
    pub fn edition(&self) -> Option<u32> {
        Some(self.0.iter().position(|it| !it.is_retired)? as u32)
    }

    fn accepted(&self) -> impl Iterator<Item = &Hmac<Sha256>> {
        self.0.iter().filter(|it| !it.is_retired).map(|it| &it.mac)
    }

    /// If all are retired, nobody accepts what it signs.
    fn signer(&self) -> &Hmac<Sha256> {
        self.accepted().next().unwrap_or(&self.0[0].mac)
    }

    pub fn sign(&self, permit: Permit) -> Signed {
        Signed { tag: self.tag("permit", &permit), permit }
    }

    pub fn verify<'a>(&self, Signed { permit, tag }: &'a Signed) -> Option<&'a Permit> {
        self.has_tagged("permit", permit, *tag).then_some(permit)
    }

    pub fn receipt(&self, version: MapVersion) -> MapReceipt {
        MapReceipt { version, tag: self.tag("map version", &version) }
    }

    pub fn has_given(&self, MapReceipt { version, tag }: MapReceipt) -> bool {
        self.has_tagged("map version", &version, tag)
    }

    pub fn for_saved_receipts(&self) -> ReceiptKey {
        let derive = |key| tag_of(mac(key, "saved receipts", &())).0;
        ReceiptKey::new(&derive(self.signer()), self.accepted().map(derive))
    }

    pub(crate) fn tag(&self, purpose: &str, value: &impl Serialize) -> Tag {
        tag_of(mac(self.signer(), purpose, value))
    }

    pub(crate) fn has_tagged(&self, purpose: &str, value: &impl Serialize, tag: Tag) -> bool {
        self.accepted().any(|key| mac(key, purpose, value).verify_truncated_left(&tag.0).is_ok())
    }

    pub(crate) fn digest(&self, block: &[u8]) -> Tag {
        tag_of(mac(self.signer(), "block", &()).chain_update(block))
    }
}

/// Tags are stored, and are checked by other builds, so the bytes must not depend on the build.
fn mac(key: &Hmac<Sha256>, purpose: &str, value: &impl Serialize) -> Hmac<Sha256> {
    let (release, bytes) = Release::earliest_for(&(purpose, value));
    // One release's bytes can be another value's in the next. No purpose's bytes begin with 0.
    let prefix = if release == Release::ONE { &[][..] } else { &[0, release.number()] };
    key.clone().chain_update(prefix).chain_update(bytes)
}

fn tag_of(mac: Hmac<Sha256>) -> Tag {
    Tag(*mac.finalize().into_bytes().first_chunk().expect("SHA-256 is longer"))
}

impl fmt::Debug for PermitKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("PermitKey(secret)")
    }
}

#[cfg(test)]
mod tests {
    use holdfast_format::Since;

    use super::*;

    #[test]
    fn an_edition_signs_and_is_accepted_until_all_its_authorities_are_revoked() {
        let editions = [([1; 32], vec![10, 11]), ([2; 32], vec![12])];
        let after = |count: usize, revoked: &[u64]| {
            let mut key = PermitKey::of_editions(editions[..count].to_vec());
            key.retire(|it| revoked.contains(&it));
            key
        };
        let accepts = |judge: &PermitKey, signer: &PermitKey| {
            let (group, saved) = (GroupId(1), holdfast_block::Epoch::ZERO.at(1));
            let receipt = signer.for_saved_receipts().sign(group, saved);
            let is_accepted = judge.has_tagged("test", &7, signer.tag("test", &7));
            assert_eq!(judge.for_saved_receipts().has_signed(group, receipt), is_accepted);
            is_accepted
        };
        let (old, renewed, told) = (after(1, &[10]), after(2, &[10]), after(2, &[10, 11]));
        assert!(accepts(&old, &renewed) && accepts(&renewed, &old) && accepts(&renewed, &told));
        assert!(accepts(&told, &told) && !accepts(&told, &old));
        let left_behind = after(1, &[10, 11]);
        assert!(!accepts(&left_behind, &old));
        assert_eq!([old, told, left_behind].map(|it| it.edition()), [Some(0), Some(1), None]);
    }

    #[test]
    fn a_tag_outlasts_a_new_field_and_covers_it() {
        let key = PermitKey::new([1; 32]);
        let of_release_1 = tag_of(key.signer().clone().chain_update(b"\x04test\x07"));
        assert!(key.has_tagged("test", &(7u8, Since::<2, u8>(0)), of_release_1));
        assert!(!key.has_tagged("test", &(7u8, Since::<2, u8>(1)), of_release_1));
        assert!(!key.has_tagged("test", &Since::<2, u8>(7), of_release_1));
    }
}
