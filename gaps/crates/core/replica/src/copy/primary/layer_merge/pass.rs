//! Which objects a merge works on next. Invariant: a pass that moves blocks has objects of one layer only.

use std::collections::VecDeque;

use holdfast_block::{LayerId, ObjectKey, VolumeId};
use holdfast_wire::control::LayerMerge;

/// One walk over the volume's objects.
#[derive(Default)]
pub struct Pass {
    /// The layer being moved down. The first pass of a merge only finds the lowest.
    pub layer: Option<LayerId>,
    pub next_layer: Option<LayerId>,
    pub listed_through: Option<ObjectKey>,
    pub is_listed: bool,
    pub objects: VecDeque<ObjectKey>,
}

impl Pass {
    pub fn take_page(
        &mut self,
        merge: &LayerMerge,
        volume: VolumeId,
        objects: &[ObjectKey],
        more: bool,
    ) {
        self.listed_through = objects.last().copied();
        self.is_listed = !more || objects.last().is_none_or(|last| last.volume != volume);
        let is_concerned =
            |it: &&ObjectKey| it.volume == volume && merge.layers().contains(it.layer);
        for &object in objects.iter().filter(is_concerned) {
            if !matches!(merge, LayerMerge::Merge(_)) || Some(object.layer) == self.layer {
                self.objects.push_back(object);
            } else if Some(object.layer) > self.layer.or(merge.layers().lowest()) {
                self.next_layer =
                    Some(self.next_layer.map_or(object.layer, |it| it.min(object.layer)));
            }
        }
    }
}
