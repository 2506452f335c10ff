//! Telling a reader how far off the volume's next object is, so that it can pass over empty space.
//!
//! Invariant: every block that is passed over would have been read as absent.

use holdfast_block::{OBJECT_BYTES, ObjectKey, Version};
use holdfast_wire::stream::Read;

use crate::context::Context;

/// What the store has listed after a read's object.
pub struct Listing<'a> {
    /// The copy's head then.
    pub began: Version,
    pub objects: &'a [ObjectKey],
    pub more: bool,
}

impl Listing<'_> {
    /// `merged` is from the volume's fence. The reader sees nothing beyond `size_bytes`.
    pub fn empty_after(&self, cx: &Context, read: &Read, merged: Version, size_bytes: u64) -> u32 {
        let own = read.extent.object;
        // A listing goes up through the layers, and a merge moves blocks down.
        let may_have_moved = merged > self.began && cx.local.store.head(cx.group()) != self.began;
        if may_have_moved || cx.route.record.loss_of(own.volume).is_some() {
            return 0;
        }
        let is_seen = |it: &&ObjectKey| it.layer == own.layer || read.below.contains(it.layer);
        let next = self.objects.iter().find(is_seen).or(self.objects.last().filter(|_| self.more));
        let is_within = |it: &&ObjectKey| {
            it.volume == own.volume && u64::from(it.index) * (OBJECT_BYTES as u64) < size_bytes
        };
        next.filter(is_within).map_or(u32::MAX, |it| it.index - own.index - 1)
    }
}

#[cfg(test)]
mod tests {
    use holdfast_block::{Block, Content, Epoch, Extent, LayerId, Layers, VolumeId};
    use holdfast_map::AcceptedLoss;
    use holdfast_store::Change;

    use super::*;
    use crate::context::fixture::{A, B, C, Fixture, record};
    use crate::context::{Found, Purpose};
    use crate::copy::metadata;

    fn object(volume: u64, index: u32, layer: u32) -> ObjectKey {
        ObjectKey { volume: VolumeId(volume), index, layer: LayerId(layer) }
    }

    /// For a read of object 10 in layers 0 and 2.
    fn empty_after(it: &mut Fixture, objects: &[ObjectKey], more: bool, merged: Version) -> u32 {
        let extent = Extent { object: object(1, 10, 2), first: 0, count: 1 };
        let below = Layers::up_to(LayerId(0));
        let read = Read { id: 1, extent, below, with_data: false, heavy: true, looks_ahead: true };
        let listing = Listing { began: Version::ZERO, objects, more };
        listing.empty_after(&it.cx(), &read, merged, 1 << 30)
    }

    #[test]
    fn a_look_ahead_ends_at_the_next_object_that_the_reader_sees_or_that_was_not_listed() {
        let mut it = Fixture::new(record(&[A, B, C], &[]));
        let mut of = |objects: &[_], more| empty_after(&mut it, objects, more, Version::ZERO);
        assert_eq!(of(&[object(1, 20, 1), object(1, 30, 0), object(1, 40, 2)], true), 19);
        assert_eq!(of(&[object(1, 20, 1)], true), 9);
        assert_eq!(of(&[object(1, 20, 1)], false), u32::MAX);
        assert_eq!(of(&[object(2, 0, 0)], true), u32::MAX);
        assert_eq!(of(&[object(1, 1024, 2)], true), u32::MAX);
    }

    /// A discard that passed over it would leave those blocks as errors.
    #[test]
    fn a_look_ahead_finds_an_object_that_has_only_markers_of_no_version() {
        let (mut it, marked) = (Fixture::new(record(&[A, B, C], &[])), object(1, 20, 0));
        let blocks = vec![(0, Block { version: Version::ZERO, content: Content::Lost })];
        it.cx().submit(Change::Restore { object: marked, blocks }, None).unwrap();
        it.local.list_next(it.route.record.id, object(1, 10, 0), Purpose::Scrub);
        let [(_, Found::Objects { objects, .. })] = &it.found()[..] else { panic!("no listing") };
        assert_eq!(objects, &[marked]);
    }

    #[test]
    fn a_look_ahead_says_nothing_beside_a_merge_or_after_an_accepted_loss() {
        let mut it = Fixture::new(record(&[A, B, C], &[]));
        assert_eq!(empty_after(&mut it, &[], false, Version::MAX), u32::MAX);
        it.cx().submit(metadata::nothing(), Some(Epoch { config: 1, round: 1 }.at(1))).unwrap();
        assert_eq!(empty_after(&mut it, &[], false, Version::MAX), 0);

        let (last_volume, grown) = (VolumeId(1), Vec::new());
        it.route.record.lost =
            Some(AcceptedLoss { last_volume, believed_from: 2, permits_from: 7, grown });
        assert_eq!(empty_after(&mut it, &[], false, Version::ZERO), 0);
    }
}
