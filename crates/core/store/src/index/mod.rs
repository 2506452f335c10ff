//! What the store holds.
//!
//! Invariant: the present state is the tree, under the frozen overlay, under the active one. Only
//! the running checkpoint changes the tree, and only by moving the frozen overlay into it, so when
//! that is empty the tree is an exact cut of the journal. Applying a change never reads the tree.

mod metadata;
mod overlay;
mod volumes;

use std::collections::BTreeSet;

use holdfast_block::{BlockSet, Extent, GroupId, Layers, ObjectKey, Version};
pub use metadata::Metadata;
pub use overlay::Overlay;
use smallvec::SmallVec;
pub use volumes::Volumes;

use crate::disk::entry::{Entry, ObjectId, Prefix};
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
    pub volumes: Volumes,
    pub metadata: Metadata,
    pub starts: u64,
    /// Those that have been applied, other than to metadata.
    pub object_changes: u64,
}

impl Index {
    pub fn apply(&mut self, record: &Record) {
        let (group, head, action) = match record {
            Record::Entry { group, head, action } => (*group, *head, action),
            Record::Starts(starts) => return self.starts = *starts,
        };
        self.object_changes += u64::from(!matches!(action, Action::Metadata { .. }));
        self.active.growth_bytes += action.growth_bytes();
        match action {
            Action::Restore { blocks, .. } if blocks.is_empty() => {}
            Action::Write { extent: Extent { object, .. }, .. }
            | Action::Restore { object, .. } => self.set_slots(group, *object, action),
            Action::Zero { extent, version } => {
                let object = self.id_or_new(group, extent.object);
                let (first, last) = (extent.first as u8, (extent.indices().end - 1) as u8);
                let slot = Slot::marked(Marker::Zero, *version);
                self.active.insert(&[Entry { object, first, last, slot }]);
            }
            Action::Erase { object } => {
                let whole = |object| Entry { object, first: 0, last: u8::MAX, slot: Slot::ABSENT };
                self.active.insert(self.id(group, *object).map(whole).as_slice());
            }
            Action::Delete { volume } => self.volumes.delete(group, *volume),
            Action::Metadata { name, value } => {
                self.metadata.set(group, *name, value.as_deref());
                self.active.weight += 1;
            }
            Action::DropGroup => {
                self.volumes.drop_group(group);
                self.metadata.drop_group(group);
            }
        }
        if let Some(head) = head {
            self.metadata.set_head(group, head);
        }
    }

    /// `None` if the group holds nothing of the object's volume.
    pub fn id(&self, group: GroupId, object: ObjectKey) -> Option<ObjectId> {
        self.volumes.prefix(group, object.volume).map(|prefix| id_under(prefix, object))
    }

    /// Starts a lookup of the blocks as they are now, in the object's layer and in `others`.
    pub fn look_up(&self, object: ObjectId, others: &Layers, blocks: BlockSet) -> Lookup {
        let mut lookup = Lookup::new(object, others, blocks, self.tree.root);
        for overlay in [&self.active, &self.frozen] {
            overlay
                .objects
                .range(lookup.objects())
                .for_each(|(_, entries)| lookup.take_in(entries));
        }
        lookup
    }

    /// The first of `objects` with an entry newer than `version` in either overlay.
    pub fn first_newer_in_overlays(
        &self,
        mut objects: std::ops::Range<ObjectId>,
        version: Version,
    ) -> Option<ObjectId> {
        let end = objects.end;
        let is_newer =
            |entries: &SmallVec<[Entry; 1]>| entries.iter().any(|it| it.slot.version > version);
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
    }

    fn id_or_new(&mut self, group: GroupId, object: ObjectKey) -> ObjectId {
        id_under(self.volumes.prefix_or_new(group, object.volume), object)
    }

    fn set_slots(&mut self, group: GroupId, object: ObjectKey, action: &Action) {
        let (object, mut newer) = (self.id_or_new(group, object), Vec::new());
        action.for_each_slot(|_, index, slot| {
            entries::push(
                &mut newer,
                Entry { object, first: index as u8, last: index as u8, slot },
            );
        });
        self.active.insert(&newer);
    }
}

pub fn id_under(prefix: Prefix, object: ObjectKey) -> ObjectId {
    ObjectId { prefix, index: object.index, layer: object.layer }
}
