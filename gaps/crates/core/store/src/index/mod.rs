//! What the store holds.
//!
//! Invariant: the present state is the tree, under the frozen overlay, under the active one, under the tails. Only
//! the running checkpoint changes the tree, and only by moving the frozen overlay into it, so when
//! that is empty the tree is, with the saved tails, an exact cut of the journal. Applying a change never reads the tree.

mod layer_counts;
mod metadata;
mod overlay;
mod tails;
mod volumes;

use std::collections::BTreeSet;

use holdfast_block::{BlockSet, Extent, GroupId, Layers, ObjectKey, Version};
pub use metadata::Metadata;
pub use overlay::Overlay;
pub use tails::{Pending, Tails};
pub use volumes::Volumes;

use crate::Unsettled;
use crate::disk::entry::{Entry, ObjectId, Prefix, growth_bytes};
use crate::disk::node::Tree;
use crate::disk::record::{Action, Record};
use crate::disk::slot::{Marker, Slot};
use crate::tree::{Lookup, entries};

pub struct Index {
    /// Its nodes are all on the drive, though not durable until the running checkpoint is.
    pub tree: Tree,
    /// What the running checkpoint has still to fold into the tree.
    pub frozen: Overlay,
    /// Everything since the newest checkpoint's cut.
    pub active: Overlay,
    pub tails: Tails,
    pub volumes: Volumes,
    pub metadata: Metadata,
    pub starts: u64,
    /// Those that have been applied, other than to metadata.
    pub object_changes: u64,
}

impl Index {
    pub fn apply(&mut self, record: &Record) {
        match *record {
            Record::Entry { group, head, ref action } => {
                self.act(group, head, action, None, Version::MAX)
            }
            Record::Starts(starts) => self.starts = starts,
            Record::Unsettled { group, head, ref action, terms } => {
                self.tails.settle(group, terms.settled, &mut self.active);
                self.act(group, head, action, Some(terms), Version::MAX);
            }
            Record::Beneath { group, ref action, newer_than } => {
                self.act(group, None, action, None, newer_than)
            }
            Record::Settle { group, through } => self.settle(group, through),
            Record::TakeBack { group, object, block, after } => {
                let Some(object) = self.id(group, object) else { return };
                let blocks = BlockSet::range(block.into()..u16::from(block) + 1);
                // It may divide a run of markers.
                self.active.growth_bytes += growth_bytes(blocks, 0, 0);
                self.tails.remove(
                    (group, object),
                    blocks,
                    |it| it.can_go_back_to(after),
                    &mut self.active,
                );
            }
        }
    }

    fn settle(&mut self, group: GroupId, through: Version) {
        self.object_changes += 1;
        self.tails.settle(group, through, &mut self.active);
    }

    pub fn settle_all(&mut self) {
        self.tails.groups().into_iter().for_each(|group| self.settle(group, Version::MAX));
    }

    /// With `unsettled`, a write, a trim or a restore joins the group's tail. Otherwise it replaces what
    /// the tail has of its blocks, up to the version `replaced`.
    fn act(
        &mut self,
        group: GroupId,
        head: Option<Version>,
        action: &Action,
        unsettled: Option<Unsettled>,
        replaced: Version,
    ) {
        self.object_changes += u64::from(!matches!(action, Action::Metadata { .. }));
        match action {
            Action::Restore { blocks, .. } if blocks.is_empty() => {}
            Action::Write { extent: Extent { object: key, .. }, .. }
            | Action::Zero { extent: Extent { object: key, .. }, .. }
            | Action::Restore { object: key, .. } => {
                let object = self.id_or_new(group, *key);
                let (entries, growth_bytes) = (entries_of(object, action), action.growth_bytes());
                if let Some(Unsettled { complete_through, .. }) = unsettled {
                    let newest = || entries.iter().map(|it| it.slot.version).max();
                    let (volume, version) = (key.volume, head.or_else(newest).unwrap_or_default());
                    let change = Pending {
                        volume,
                        object,
                        version,
                        complete_through,
                        entries,
                        growth_bytes,
                    };
                    self.tails.push(group, change);
                } else {
                    self.active.growth_bytes += growth_bytes;
                    self.replace(group, object, &entries, replaced);
                }
            }
            Action::Erase { object } => {
                if let Some(object) = self.id(group, *object) {
                    let whole = Entry { object, first: 0, last: u8::MAX, slot: Slot::ABSENT };
                    self.replace(group, object, &[whole], replaced);
                }
            }
            Action::Delete { volume } => {
                self.tails.delete(group, Some(*volume), &mut self.active);
                self.volumes.delete(group, *volume);
            }
            Action::Metadata { name, value } => {
                self.metadata.set(group, *name, value.as_deref());
                self.active.weight += 1;
            }
            Action::DropGroup => {
                self.tails.delete(group, None, &mut self.active);
                self.volumes.drop_group(group);
                self.metadata.drop_group(group);
            }
        }
        if let Some(head) = head {
            self.metadata.set_head(group, head);
        }
    }

    /// For good, so the tail's changes up to `through` have nothing left to say of those blocks.
    fn replace(&mut self, group: GroupId, object: ObjectId, entries: &[Entry], through: Version) {
        let blocks = entries.iter().fold(BlockSet::EMPTY, |all, it| all.union(it.blocks()));
        self.tails.remove((group, object), blocks, |it| it.version <= through, &mut self.active);
        self.active.insert(entries);
    }

    /// `None` if the group holds nothing of the object's volume.
    pub fn id(&self, group: GroupId, object: ObjectKey) -> Option<ObjectId> {
        self.volumes.prefix(group, object.volume).map(|prefix| id_under(prefix, object))
    }

    /// Starts a lookup of the blocks as they are now, in the object's layer and in `others`.
    pub fn look_up(
        &self,
        group: GroupId,
        object: ObjectId,
        others: &Layers,
        blocks: BlockSet,
    ) -> Lookup {
        self.look_up_as_of(group, object, others, blocks, Version::MAX)
    }

    /// The same, as they would be if they were taken back to `version`.
    pub fn look_up_as_of(
        &self,
        group: GroupId,
        object: ObjectId,
        others: &Layers,
        blocks: BlockSet,
        version: Version,
    ) -> Lookup {
        let mut lookup = Lookup::new(object, others, blocks, self.tree.root);
        let is_here = |it: &&Pending| it.object.place() == object.place();
        for change in self.tails.of(group).rev().filter(is_here) {
            if change.can_go_back_to(version) {
                continue;
            }
            lookup.take_in(&change.entries);
        }
        for overlay in [&self.active, &self.frozen] {
            overlay
                .objects
                .range(lookup.objects())
                .for_each(|(_, entries)| lookup.take_in(entries));
        }
        lookup
    }

    /// The first of `objects` with an entry newer than `version` in either overlay, or in the group's tail.
    pub fn first_newer_in_overlays(
        &self,
        group: GroupId,
        mut objects: std::ops::Range<ObjectId>,
        version: Option<Version>,
    ) -> Option<ObjectId> {
        let end = objects.end;
        let is_newer = |entries: &[Entry]| entries.iter().any(|it| Some(it.slot.version) > version);
        for change in self.tails.of(group) {
            if objects.contains(&change.object) && is_newer(&change.entries) {
                objects.end = change.object;
            }
        }
        for overlay in [&self.active, &self.frozen] {
            let first = overlay.objects.range(objects.clone()).find(|(_, it)| is_newer(it));
            objects.end = first.map_or(objects.end, |(object, _)| *object);
        }
        (objects.end < end).then_some(objects.end)
    }

    /// Every group with a head, a value or a volume, ascending.
    pub fn groups(&self) -> Vec<GroupId> {
        let groups: BTreeSet<_> = self.metadata.groups().chain(self.volumes.groups()).collect();
        groups.into_iter().collect()
    }

    /// An estimate.
    pub fn objects(&self) -> u64 {
        self.tree.totals.objects + (self.frozen.objects.len() + self.active.objects.len()) as u64
    }

    /// Whether changes under `prefix` wait for the next checkpoint.
    pub fn has_changes_under(&self, prefix: Prefix) -> bool {
        let keys = prefix.keys();
        self.active.objects.range(keys.start.object..keys.end.object).next().is_some()
            || self.tails.may_name(prefix)
    }

    fn id_or_new(&mut self, group: GroupId, object: ObjectKey) -> ObjectId {
        id_under(self.volumes.prefix_or_new(group, object.volume), object)
    }
}

/// Those that a write, a trim or a restore makes.
fn entries_of(object: ObjectId, action: &Action) -> Vec<Entry> {
    if let Action::Zero { extent, version } = action {
        let (first, last) = (extent.first as u8, (extent.indices().end - 1) as u8);
        return vec![Entry { object, first, last, slot: Slot::marked(Marker::Zero, *version) }];
    }
    let mut made = Vec::new();
    action.for_each_slot(|_, index, slot| {
        entries::push(&mut made, Entry { object, first: index as u8, last: index as u8, slot });
    });
    made
}

pub fn id_under(prefix: Prefix, object: ObjectKey) -> ObjectId {
    ObjectId { prefix, index: object.index, layer: object.layer }
}
