//! Each group's head and named values.
//!
//! Invariant: `groups` is the present, and `saved` is the cut of the newest checkpoint. A group
//! with neither a head nor a value has no entry.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use holdfast_block::{GroupId, Version};

use crate::disk::rows::{MetadataKey, MetadataRow, Row};
use crate::pages::Table;

#[derive(Default)]
struct Group {
    head: Version,
    values: BTreeMap<u64, Bytes>,
}

pub struct Metadata {
    groups: BTreeMap<GroupId, Group>,
    /// Heads and values together.
    count: u64,
    /// What differs between the present and `saved`.
    changed: BTreeSet<MetadataKey>,
    pub saved: Table<MetadataRow>,
}

impl Metadata {
    pub fn new(saved: Table<MetadataRow>) -> Self {
        let mut groups = BTreeMap::<GroupId, Group>::new();
        for row in saved.iter() {
            let (group, name) = row.key();
            let group = groups.entry(group).or_default();
            match name {
                Some(name) => _ = group.values.insert(name, row.value()),
                None => group.head = row.head(),
            }
        }
        Self { groups, count: saved.len(), changed: BTreeSet::new(), saved }
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.groups.keys().copied()
    }

    pub fn has_group(&self, group: GroupId) -> bool {
        self.groups.contains_key(&group)
    }

    pub fn head(&self, group: GroupId) -> Version {
        self.groups.get(&group).map_or(Version::ZERO, |group| group.head)
    }

    pub fn value(&self, group: GroupId, name: u64) -> Option<&Bytes> {
        self.groups.get(&group)?.values.get(&name)
    }

    pub fn among(
        &self,
        group: GroupId,
        names: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = (u64, &Bytes)> {
        let values = self.groups.get(&group).map(|group| group.values.range(names));
        let values = values.into_iter().flatten();
        values.map(|(name, value)| (*name, value))
    }

    pub fn set_head(&mut self, group: GroupId, head: Version) {
        self.changed.insert((group, None));
        self.edit(group, |group| group.head = head);
    }

    pub fn set(&mut self, group: GroupId, name: u64, value: Option<&[u8]>) {
        self.changed.insert((group, Some(name)));
        self.edit(group, |group| match value {
            // A copy, so that a value does not keep a whole network buffer alive.
            Some(value) => _ = group.values.insert(name, Bytes::copy_from_slice(value)),
            None => _ = group.values.remove(&name),
        });
    }

    pub fn drop_group(&mut self, group: GroupId) {
        let names = self.groups.get(&group).into_iter().flat_map(|group| group.values.keys());
        self.changed.extend(names.map(|name| Some(*name)).chain([None]).map(|name| (group, name)));
        self.edit(group, |group| *group = Group::default());
    }

    /// The rows that would make `saved` equal the present, in the order to apply them backwards:
    /// removals last, so that the table never outgrows its limit on the way.
    pub fn cut(&mut self) -> Vec<(MetadataKey, Option<MetadataRow>)> {
        let changed = std::mem::take(&mut self.changed).into_iter();
        let row = |key @ (group, name): MetadataKey| match name {
            Some(name) => self.value(group, name).map(|value| MetadataRow::new(key, value)),
            None => Some(self.head(group))
                .filter(|head| *head != Version::ZERO)
                .map(|head| MetadataRow::of_head(group, head)),
        };
        let mut rows: Vec<_> = changed.map(|key| (key, row(key))).collect();
        rows.sort_by_key(|(_, row)| row.is_none());
        rows
    }

    fn edit(&mut self, id: GroupId, change: impl FnOnce(&mut Group)) {
        let rows =
            |group: &Group| group.values.len() as u64 + u64::from(group.head != Version::ZERO);
        let group = self.groups.entry(id).or_default();
        self.count -= rows(group);
        change(group);
        self.count += rows(group);
        if rows(group) == 0 {
            self.groups.remove(&id);
        }
    }
}
