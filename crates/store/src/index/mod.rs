//! What the store holds, as far as memory knows.
//!
//! Invariant: the present state is the directory and its maps, under the frozen overlay, under the
//! active one. Only the running checkpoint changes the directory, and only by moving the frozen
//! overlay into it, so when that is empty the directory is an exact cut of the journal.

mod layers;
mod map_cache;
mod notes;
mod overlay;
mod page_tree;
mod search;
mod table;

use holdfast_block::{Extent, GroupId, Version};
use layers::Layer;
pub use layers::Whereabouts;
pub use map_cache::MapCache;
pub use notes::Notes;
pub use overlay::{Overlay, Patch, Scope};
pub use page_tree::{PageRef, PageSet, PageTree};
pub use table::Table;

use crate::disk::map::{MAP_SLOTS, MAPS_PER_OBJECT, Marker, Slot, map_of};
use crate::disk::record::{Action, Record};
use crate::disk::rows::{GRAVEYARD, Name, ObjectRow, Row};
use overlay::Tally;

pub struct Index {
    pub directory: Table<ObjectRow>,
    /// What the running checkpoint has still to fold.
    pub frozen: Overlay,
    /// Everything since the newest checkpoint's cut.
    pub active: Overlay,
    pub notes: Notes,
    pub starts: u64,
    pub cache: MapCache,
    /// Replay sets no room aside until its end, when it can search the directory in order.
    pub is_replaying: bool,
}

/// Which of an object's maps a change needs a block for.
pub type MapsNeeded = [bool; MAPS_PER_OBJECT];

/// What a change would add to the store besides its data.
#[derive(Clone, Copy, Default)]
pub struct Growth {
    pub objects: u64,
    pub maps: u64,
}

impl Index {
    pub fn apply(&mut self, record: &Record) {
        let (group, head, action) = match record {
            Record::Entry { group, head, action } => (*group, *head, action),
            Record::Starts(starts) => return self.starts = *starts,
        };
        match action {
            Action::Write { extent: Extent { object, .. }, .. }
            | Action::Restore { object, .. } => {
                let mut needed = MapsNeeded::default();
                action.for_each_slot(|_, index, _| needed[map_of(index)] = true);
                if needed.contains(&true) {
                    let (patch, tally) = self.patch(Name { group, object: *object }, needed);
                    action.for_each_slot(|_, index, slot| tally.set(patch, index, slot));
                }
            }
            Action::Zero { extent, version } => self.zero(group, *extent, *version),
            Action::Erase { object } => self.erase(Name { group, object: *object }),
            Action::Delete { volume } => {
                self.active.delete(Scope { group, volume: Some(*volume) });
            }
            Action::Note { name, value } => {
                self.notes.set_note(group, *name, value.as_deref());
                self.active.notes.insert((group, Some(*name)));
                self.active.tally.weight += 1;
            }
            Action::DropGroup => {
                self.active.delete(Scope::whole(group));
                let names = self.notes.among(group, 0..=u64::MAX).map(|(name, _)| Some(name));
                self.active.notes.extend(names.chain([None]).map(|name| (group, name)));
                self.notes.drop_group(group);
            }
        }
        if let Some(head) = head {
            self.notes.set_head(group, head);
            self.active.notes.insert((group, None));
        }
    }

    pub fn end_replay(&mut self) {
        self.is_replaying = false;
        let mut patches = std::mem::take(&mut self.active.patches);
        for (name, patch) in &mut patches {
            let row = self.row(*name);
            patch.adds_object = row.is_none();
            patch.adds_map = std::array::from_fn(|half| {
                !patch.slots_in(half).is_empty() && !row.is_some_and(|row| row.has_stored(half))
            });
            self.active.tally.added_objects += u64::from(patch.adds_object);
            self.active.tally.added_maps += patch.added_maps();
        }
        self.active.patches = patches;
    }

    /// The object's row, unless a pending deletion hides it.
    pub fn row(&self, name: Name) -> Option<&ObjectRow> {
        if self.is_deleted(name) { None } else { self.directory.get(name) }
    }

    /// The object's pending changes, newest first.
    fn patches(&self, name: Name) -> [Option<&Patch>; 2] {
        let frozen = self.frozen.patches.get(&name).filter(|_| !self.active.deletes(name));
        [self.active.patches.get(&name), frozen]
    }

    /// False exactly if every block of the object is absent. Copies compare lists of their objects
    /// to find those that were pruned, so one that was emptied block by block must not be listed.
    pub fn may_hold(&self, name: Name) -> bool {
        let patches = self.patches(name);
        let is_plain = patches.iter().flatten().next().is_some_and(|newest| !newest.has_markers);
        is_plain || !Layer::new(name.object.layer, patches, self.row(name)).is_erased()
    }

    /// What neither exists nor is already on its way to existing.
    pub fn growth(&self, name: Name, needed: MapsNeeded) -> Growth {
        let (row, patches) = (self.row(name), self.patches(name));
        let has_map = |half: usize| {
            row.is_some_and(|row| row.has_stored(half))
                || patches.iter().flatten().any(|patch| patch.adds_map[half])
        };
        Growth {
            objects: (row.is_none() && patches.iter().all(Option::is_none)).into(),
            maps: (0..MAPS_PER_OBJECT).filter(|half| needed[*half] && !has_map(*half)).count()
                as u64,
        }
    }

    /// Whether deleted objects still hold blocks.
    pub fn has_graves(&self) -> bool {
        self.directory.last().is_some_and(|row| row.key().group == GRAVEYARD)
    }

    /// Directory rows in use, or set aside for the overlays.
    pub fn objects(&self) -> u64 {
        self.directory.len() + self.frozen.tally.added_objects + self.active.tally.added_objects
    }

    fn is_deleted(&self, name: Name) -> bool {
        name.group == GRAVEYARD || self.active.deletes(name) || self.frozen.deletes(name)
    }

    fn erase(&mut self, name: Name) {
        if self.may_hold(name) {
            let (patch, tally) = self.patch(name, MapsNeeded::default());
            (0..MAPS_PER_OBJECT).for_each(|half| tally.fill(patch, half, Slot::absent()));
        }
    }

    fn zero(&mut self, group: GroupId, extent: Extent, version: Version) {
        let name = Name { group, object: extent.object };
        let (patch, tally) = self.patch(name, maps_to_zero(extent));
        for half in 0..MAPS_PER_OBJECT {
            let (indices, slot) = (indices_in(extent, half), Slot::marked(Marker::Zero, version));
            if indices.len() == MAP_SLOTS {
                tally.fill(patch, half, slot);
            } else {
                indices.for_each(|index| tally.set(patch, index, slot));
            }
        }
    }

    /// The object's active patch, with room set aside for whatever will not surely exist by the
    /// time it is folded.
    fn patch(&mut self, name: Name, needed: MapsNeeded) -> (&mut Patch, &mut Tally) {
        let hidden = self.is_deleted(name);
        let Overlay { patches, tally, .. } = &mut self.active;
        let mut is_new = false;
        let patch = patches.entry(name).or_insert_with(|| {
            is_new = true;
            Patch::default()
        });
        let unsettled: MapsNeeded = std::array::from_fn(|half| {
            needed[half] && !patch.adds_map[half] && patch.slots_in(half).is_empty()
        });
        if !self.is_replaying && (is_new || unsettled.contains(&true)) {
            let may_shrink = self.frozen.patches.get(&name).is_some_and(|patch| patch.has_markers);
            let lasting = self.directory.get(name).filter(|_| !hidden && !may_shrink);
            if is_new && lasting.is_none() {
                patch.adds_object = true;
                tally.added_objects += 1;
            }
            for half in (0..MAPS_PER_OBJECT).filter(|half| unsettled[*half]) {
                patch.adds_map[half] = !lasting.is_some_and(|row| row.has_stored(half));
                tally.added_maps += u64::from(patch.adds_map[half]);
            }
        }
        (patch, tally)
    }
}

pub fn maps_to_write(extent: Extent) -> MapsNeeded {
    std::array::from_fn(|half| !indices_in(extent, half).is_empty())
}

/// A map that is zeroed whole needs no block.
pub fn maps_to_zero(extent: Extent) -> MapsNeeded {
    std::array::from_fn(|half| (1..MAP_SLOTS).contains(&indices_in(extent, half).len()))
}

fn indices_in(extent: Extent, half: usize) -> std::ops::Range<u16> {
    let start = (half * MAP_SLOTS) as u16;
    extent.first.max(start)..extent.indices().end.min(start + MAP_SLOTS as u16)
}
