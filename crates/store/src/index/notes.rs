//! Each group's head and notes.
//!
//! Invariant: `groups` is the present, and `saved` is the cut of the newest checkpoint. A group
//! with neither a head nor a note has no entry.

use std::collections::BTreeMap;
use std::ops::Bound::Unbounded;
use std::ops::RangeInclusive;

use bytes::Bytes;
use holdfast_block::{GroupId, Version};

use super::Table;
use crate::disk::rows::{NoteKey, NoteRow, Row};

#[derive(Default)]
struct Group {
    head: Version,
    notes: BTreeMap<u64, Bytes>,
}

pub struct Notes {
    groups: BTreeMap<GroupId, Group>,
    /// Heads and notes together.
    count: u64,
    pub saved: Table<NoteRow>,
}

impl Notes {
    pub fn new(saved: Table<NoteRow>) -> Self {
        let mut groups = BTreeMap::<GroupId, Group>::new();
        for row in saved.iter_from(Unbounded) {
            let (group, name) = row.key();
            let group = groups.entry(group).or_default();
            match name {
                Some(name) => _ = group.notes.insert(name, row.value()),
                None => group.head = row.head(),
            }
        }
        Self { groups, count: saved.len(), saved }
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.groups.keys().copied()
    }

    pub fn head(&self, group: GroupId) -> Version {
        self.groups.get(&group).map_or(Version::ZERO, |group| group.head)
    }

    pub fn note(&self, group: GroupId, name: u64) -> Option<&Bytes> {
        self.groups.get(&group)?.notes.get(&name)
    }

    pub fn among(
        &self,
        group: GroupId,
        names: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = (u64, &Bytes)> {
        let notes = self.groups.get(&group).map(|group| group.notes.range(names));
        let notes = notes.into_iter().flatten();
        notes.map(|(name, value)| (*name, value))
    }

    pub fn set_head(&mut self, group: GroupId, head: Version) {
        self.edit(group, |group| group.head = head);
    }

    pub fn set_note(&mut self, group: GroupId, name: u64, value: Option<&[u8]>) {
        self.edit(group, |group| match value {
            // A copy, so that a note does not keep a whole network buffer alive.
            Some(value) => _ = group.notes.insert(name, Bytes::copy_from_slice(value)),
            None => _ = group.notes.remove(&name),
        });
    }

    pub fn drop_group(&mut self, group: GroupId) {
        self.edit(group, |group| *group = Group::default());
    }

    /// The rows that would make `saved` equal the present, in the order to apply them backwards:
    /// removals last, so that the table never outgrows its limit on the way.
    pub fn cut(&self, changed: impl Iterator<Item = NoteKey>) -> Vec<(NoteKey, Option<NoteRow>)> {
        let row = |key @ (group, name): NoteKey| match name {
            Some(name) => self.note(group, name).map(|value| NoteRow::new(key, value)),
            None => Some(self.head(group))
                .filter(|head| *head != Version::ZERO)
                .map(|head| NoteRow::of_head(group, head)),
        };
        let mut rows: Vec<_> = changed.map(|key| (key, row(key))).collect();
        rows.sort_by_key(|(_, row)| row.is_none());
        rows
    }

    fn edit(&mut self, id: GroupId, change: impl FnOnce(&mut Group)) {
        let rows =
            |group: &Group| group.notes.len() as u64 + u64::from(group.head != Version::ZERO);
        let group = self.groups.entry(id).or_default();
        self.count -= rows(group);
        change(group);
        self.count += rows(group);
        if rows(group) == 0 {
            self.groups.remove(&id);
        }
    }
}
