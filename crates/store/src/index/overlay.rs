//! Changes that the journal holds and the maps do not yet.
//!
//! Invariant: an overlay's deletions come before its patches. A deletion discards the patches that
//! it covers, so those that remain are later than it.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{GroupId, ObjectKey, Version, VolumeId};
use smallvec::SmallVec;

use crate::disk::map::{MAP_SLOTS, MAPS_PER_OBJECT, Slot, map_of};
use crate::disk::rows::{Name, NoteKey};

/// What zeroing or erasing a whole map weighs, in changed blocks. It is small in memory but frees much.
const FILLED_MAP_WEIGHT: u64 = 8;

/// The objects that a deletion removes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Scope {
    pub group: GroupId,
    pub volume: Option<VolumeId>,
}

impl Scope {
    pub fn whole(group: GroupId) -> Self {
        Self { group, volume: None }
    }

    pub fn first(self) -> Name {
        let object = ObjectKey { volume: self.volume.unwrap_or_default(), ..Default::default() };
        Name { group: self.group, object }
    }

    pub fn covers(self, name: Name) -> bool {
        name.group == self.group && self.volume.is_none_or(|volume| volume == name.object.volume)
    }
}

/// The changes to one object.
#[derive(Default)]
pub struct Patch {
    /// Ascending by index. They lie on top of `fills`.
    slots: SmallVec<[(u8, Slot); 1]>,
    /// For each map, a marker that replaced all of its slots.
    fills: Option<Box<[Option<Slot>; MAPS_PER_OBJECT]>>,
    pub newest: Version,
    /// Whether it sets any marker, in which case folding it may remove a map or the object.
    pub has_markers: bool,
    /// Whether room is set aside for a new directory row, and for each new map.
    pub adds_object: bool,
    pub adds_map: [bool; MAPS_PER_OBJECT],
}

impl Patch {
    pub fn get(&self, index: u16) -> Option<Slot> {
        match self.find(index) {
            Ok(at) => Some(self.slots[at].1),
            Err(_) => self.fill(map_of(index)),
        }
    }

    /// What every slot of a map became, before [`Patch::slots_in`].
    pub fn fill(&self, half: usize) -> Option<Slot> {
        self.fills.as_ref()?[half]
    }

    pub fn slots_in(&self, half: usize) -> &[(u8, Slot)] {
        &self.slots[self.positions_in(half)]
    }

    pub fn touches(&self, half: usize) -> bool {
        self.fill(half).is_some() || !self.slots_in(half).is_empty()
    }

    /// Whether it leaves every block absent.
    pub fn is_erasure(&self) -> bool {
        self.slots.is_empty() && self.fills.as_deref() == Some(&[Some(Slot::absent()); _])
    }

    pub fn added_maps(&self) -> u64 {
        self.adds_map.iter().filter(|adds| **adds).count() as u64
    }

    fn find(&self, index: u16) -> Result<usize, usize> {
        self.slots.binary_search_by_key(&index, |(index, _)| u16::from(*index))
    }

    fn positions_in(&self, half: usize) -> std::ops::Range<usize> {
        let start = |half| self.slots.partition_point(|s| usize::from(s.0) < half * MAP_SLOTS);
        start(half)..start(half + 1)
    }
}

/// What an overlay counts as its patches change.
#[derive(Default)]
pub struct Tally {
    /// Held blocks whose data was replaced before any map named it.
    pub superseded: Vec<u64>,
    /// The work that a checkpoint will have, in changed blocks.
    pub weight: u64,
    pub added_objects: u64,
    pub added_maps: u64,
}

impl Tally {
    pub fn set(&mut self, patch: &mut Patch, index: u16, slot: Slot) {
        self.weight += 1;
        patch.newest = patch.newest.max(slot.version());
        patch.has_markers |= slot.address().is_none();
        match patch.find(index) {
            Ok(at) => {
                self.superseded.extend(std::mem::replace(&mut patch.slots[at].1, slot).address());
            }
            Err(at) => patch.slots.insert(at, (index as u8, slot)),
        }
    }

    pub fn fill(&mut self, patch: &mut Patch, half: usize, marker: Slot) {
        self.weight += FILLED_MAP_WEIGHT;
        patch.newest = patch.newest.max(marker.version());
        patch.has_markers = true;
        patch.fills.get_or_insert_default()[half] = Some(marker);
        let replaced = patch.slots.drain(patch.positions_in(half));
        self.superseded.extend(replaced.filter_map(|(_, slot)| slot.address()));
    }
}

#[derive(Default)]
pub struct Overlay {
    pub deletions: BTreeSet<Scope>,
    pub patches: BTreeMap<Name, Patch>,
    /// The notes and heads that changed.
    pub notes: BTreeSet<NoteKey>,
    pub tally: Tally,
}

impl Overlay {
    pub fn deletes(&self, name: Name) -> bool {
        let is_listed = |volume| self.deletions.contains(&Scope { group: name.group, volume });
        !self.deletions.is_empty() && (is_listed(None) || is_listed(Some(name.object.volume)))
    }

    pub fn delete(&mut self, scope: Scope) {
        let reached = self.patches.range(scope.first()..).map(|(name, _)| *name);
        let names: Vec<Name> = reached.take_while(|name| scope.covers(*name)).collect();
        for name in names {
            let patch = self.patches.remove(&name).expect("it was just seen");
            self.tally.added_objects -= u64::from(patch.adds_object);
            self.tally.added_maps -= patch.added_maps();
            self.tally.superseded.extend(patch.slots.iter().filter_map(|(_, slot)| slot.address()));
        }
        self.deletions.insert(scope);
    }

    /// Whether folding it could free anything.
    pub fn changes_objects(&self) -> bool {
        !self.patches.is_empty() || !self.deletions.is_empty()
    }
}
