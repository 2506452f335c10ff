//! Looking down through the layers of one place in a volume.
//!
//! Invariant: memory alone tells which layer answers for a block, since each row says which of its
//! blocks are present. A read through any number of layers needs at most one map for each block.

use std::ops::Bound::Included;
use std::ops::RangeInclusive;

use holdfast_block::{LayerId, OBJECT_BLOCKS, ObjectKey};
use holdfast_plant::planted;
use smallvec::SmallVec;

use super::{Index, Patch};
use crate::disk::map::{Marker, Slot, map_of};
use crate::disk::rows::{MapRef, Name, ObjectRow, Row, StoredMap};

/// What memory knows of one object.
#[derive(Clone, Copy)]
pub struct Layer<'a> {
    pub id: LayerId,
    /// Newest first.
    patches: [Option<&'a Patch>; 2],
    row: Option<&'a ObjectRow>,
}

/// Where a block that is present has its slot.
#[derive(Clone, Copy)]
pub enum Whereabouts {
    Known(Slot),
    /// `if_lost` stands for it if the map cannot be read.
    InMap {
        map: StoredMap,
        if_lost: Slot,
    },
}

impl<'a> Layer<'a> {
    pub(super) fn new(
        id: LayerId,
        patches: [Option<&'a Patch>; 2],
        row: Option<&'a ObjectRow>,
    ) -> Self {
        Self { id, patches, row }
    }

    /// `None` if the block is absent from this layer.
    pub fn find(&self, index: u16) -> Option<Whereabouts> {
        let slot = match self.patches.iter().flatten().find_map(|patch| patch.get(index)) {
            Some(slot) => slot,
            None => match self.row?.map(map_of(index)) {
                MapRef::Uniform(slot) => slot,
                MapRef::Stored(map) if map.has(index) => {
                    return Some(Whereabouts::InMap { map, if_lost: self.row?.lost_slot() });
                }
                MapRef::Stored(_) => return None,
            },
        };
        (slot.marker() != Some(Marker::Absent)).then_some(Whereabouts::Known(slot))
    }

    /// Whether every block is absent.
    pub fn is_erased(&self) -> bool {
        match self.patches.iter().flatten().next() {
            Some(newest) if newest.is_erasure() => true,
            Some(newest) if !newest.has_markers || planted("emptied-object-listed") => false,
            Some(_) => (0..OBJECT_BLOCKS).all(|index| self.find(index).is_none()),
            None => self.row.is_none(),
        }
    }
}

impl Index {
    /// The objects at `place` whose layers are within `ids`, ascending.
    pub fn layers(&self, place: Name, ids: RangeInclusive<LayerId>) -> SmallVec<[Layer<'_>; 4]> {
        let at = |layer| Name { object: ObjectKey { layer, ..place.object }, ..place };
        let names = at(*ids.start())..=at(*ids.end());
        let rows = self.directory.iter_from(Included(*names.start())).map(|row| (row.key(), row));
        let mut layers: SmallVec<[Layer; 4]> = rows
            .take_while(|(name, _)| name <= names.end())
            .filter(|(name, _)| !self.is_deleted(*name))
            .map(|(name, row)| Layer { id: name.object.layer, patches: [None; 2], row: Some(row) })
            .collect();
        for (age, overlay) in [&self.active, &self.frozen].into_iter().enumerate() {
            for (name, patch) in overlay.patches.range(names.clone()) {
                if age > 0 && self.active.deletes(*name) {
                    continue;
                }
                let id = name.object.layer;
                let at = layers.binary_search_by_key(&id, |layer| layer.id).unwrap_or_else(|at| {
                    layers.insert(at, Layer { id, patches: [None; 2], row: None });
                    at
                });
                layers[at].patches[age] = Some(patch);
            }
        }
        layers
    }
}
