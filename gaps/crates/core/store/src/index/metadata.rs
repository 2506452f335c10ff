//! Each group's head and named values.
//!
//! Invariant: `groups` is the present, and `saved` is the cut of the newest checkpoint. A group
//! with neither a head nor a value has no entry. Tails are saved only in rows that are free at the cut,
//! so they take none from the caller.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use holdfast_block::{GroupId, Version};

use crate::MAX_METADATA_BYTES;
use crate::disk::rows::{MetadataKey, MetadataRow, Name, Row};
use crate::pages::Table;

#[derive(Default)]
struct Group {
    head: Version,
    /// Its head is among the changed rows already.
    has_new_head: bool,
    values: BTreeMap<u64, Bytes>,
}

pub struct Metadata {
    groups: BTreeMap<GroupId, Group>,
    /// Heads and values together.
    count: u64,
    /// What differs between the present and `saved`.
    changed: BTreeSet<MetadataKey>,
    /// The rows of `saved` that hold tails.
    tail_rows: Vec<MetadataKey>,
    pub saved: Table<MetadataRow>,
}

impl Metadata {
    pub fn new(saved: Table<MetadataRow>) -> Self {
        let mut groups = BTreeMap::<GroupId, Group>::new();
        let mut tail_rows = Vec::new();
        for row in saved.iter() {
            match row.key() {
                (id, Name::Head) => groups.entry(id).or_default().head = row.head(),
                (id, Name::Value(name)) => {
                    groups.entry(id).or_default().values.insert(name, row.value());
                }
                key @ (_, Name::Tail(_)) => tail_rows.push(key),
            }
        }
        let count = saved.len() - tail_rows.len() as u64;
        Self { groups, count, changed: BTreeSet::new(), tail_rows, saved }
    }

    pub fn saved_tails(&self) -> BTreeMap<GroupId, Vec<u8>> {
        let mut tails = BTreeMap::<_, Vec<u8>>::new();
        for row in self.tail_rows.iter().filter_map(|&key| self.saved.get(key)) {
            tails.entry(row.key().0).or_default().extend(row.value());
        }
        tails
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
        let mut is_listed = false;
        self.edit(group, |group| {
            group.head = head;
            is_listed = std::mem::replace(&mut group.has_new_head, true);
        });
        if !is_listed {
            self.changed.insert((group, Name::Head));
        }
    }

    pub fn set(&mut self, group: GroupId, name: u64, value: Option<&[u8]>) {
        self.changed.insert((group, Name::Value(name)));
        self.edit(group, |group| match value {
            // A copy, so that a value does not keep a whole network buffer alive.
            Some(value) => _ = group.values.insert(name, Bytes::copy_from_slice(value)),
            None => _ = group.values.remove(&name),
        });
    }

    pub fn drop_group(&mut self, group: GroupId) {
        let names = self.groups.get(&group).into_iter().flat_map(|group| group.values.keys());
        let names = names.map(|&name| Name::Value(name)).chain([Name::Head]);
        self.changed.extend(names.map(|name| (group, name)));
        self.edit(group, |group| *group = Group::default());
    }

    /// The rows that would make `saved` equal the present, in the order to apply them backwards:
    /// removals last, so that the table never outgrows its limit on the way.
    pub fn cut(&mut self, tails: &[(GroupId, Vec<u8>)]) -> Vec<(MetadataKey, Option<MetadataRow>)> {
        let mut parts = BTreeMap::new();
        for (group, bytes) in tails {
            let numbered = (0..).zip(bytes.chunks(MAX_METADATA_BYTES));
            parts.extend(numbered.map(|(number, part)| ((*group, Name::Tail(number)), part)));
        }
        self.changed.extend(self.tail_rows.drain(..).chain(parts.keys().copied()));
        self.tail_rows.extend(parts.keys());
        self.groups.values_mut().for_each(|group| group.has_new_head = false);
        let changed = std::mem::take(&mut self.changed).into_iter();
        let row = |key @ (group, name): MetadataKey| match name {
            Name::Value(name) => self.value(group, name).map(|value| MetadataRow::new(key, value)),
            Name::Tail(_) => parts.get(&key).map(|part| MetadataRow::new(key, part)),
            Name::Head => Some(self.head(group))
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
