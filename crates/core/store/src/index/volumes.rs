//! Which prefix each volume's objects have in each group, and how much lies under it.
//!
//! Invariant: `live` is the present, and `saved` is the cut of the newest checkpoint. Only what is
//! deleted in `saved` may have its blocks freed, since a crash can still undo a later deletion.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{GroupId, VolumeId};

use crate::disk::entry::Prefix;
use crate::disk::rows::{Row, Usage, VolumeRow};
use crate::pages::Table;

/// More prefixes than a drive's life can use, and far enough from [`Prefix::LIMIT`].
const MAX_SAVED_PREFIX: Prefix = Prefix(Prefix::LIMIT.0 - (1 << 24));

pub struct Volumes {
    live: BTreeMap<(GroupId, VolumeId), Prefix>,
    next_prefix: Prefix,
    /// The rows that were made or deleted since the cut, without their usage.
    changed: BTreeMap<Prefix, VolumeRow>,
    has_new_deletions: bool,
    /// Rows, saved or not.
    count: u64,
    pub saved: Table<VolumeRow>,
    /// Saved rows that are deleted and still have entries.
    graveyard: BTreeSet<Prefix>,
    /// Saved rows that have none.
    empty: BTreeSet<Prefix>,
    /// The sum of each group's saved rows that are not deleted.
    group_usage: BTreeMap<GroupId, Usage>,
    /// Of all saved rows.
    pub entry_bytes: u64,
}

impl Volumes {
    /// `None` if the rows cannot be true of a drive of so many `blocks`.
    pub fn new(saved: Table<VolumeRow>, blocks: u64) -> Option<Self> {
        let rows: Vec<VolumeRow> = saved.iter().copied().collect();
        let mut volumes = Self {
            live: BTreeMap::new(),
            next_prefix: Prefix(0),
            changed: BTreeMap::new(),
            has_new_deletions: false,
            count: saved.len(),
            saved,
            graveyard: BTreeSet::new(),
            empty: BTreeSet::new(),
            group_usage: BTreeMap::new(),
            entry_bytes: 0,
        };
        for row in rows {
            let (name, usage) = ((row.group(), row.volume()), row.usage());
            let is_plausible = row.key() < MAX_SAVED_PREFIX
                && row.volume() <= VolumeId::MAX
                && usage.data_blocks <= blocks
                && usage.entry_bytes <= blocks << 12;
            if !is_plausible || !row.is_deleted() && volumes.live.insert(name, row.key()).is_some()
            {
                return None;
            }
            volumes.next_prefix = Prefix(row.key().0 + 1);
            volumes.enter(&row);
        }
        Some(volumes)
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn prefix(&self, group: GroupId, volume: VolumeId) -> Option<Prefix> {
        self.live.get(&(group, volume)).copied()
    }

    /// The group's volumes from `first` on, ascending.
    pub fn of(&self, group: GroupId, first: VolumeId) -> impl Iterator<Item = (VolumeId, Prefix)> {
        let from = self.live.range((group, first)..);
        from.take_while(move |((owner, _), _)| *owner == group).map(|((_, id), it)| (*id, *it))
    }

    /// Ascending, and once for each volume.
    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.live.keys().map(|(group, _)| *group)
    }

    pub fn usage_of(&self, group: GroupId) -> Usage {
        self.group_usage.get(&group).copied().unwrap_or_default()
    }

    pub fn prefix_or_new(&mut self, group: GroupId, volume: VolumeId) -> Prefix {
        *self.live.entry((group, volume)).or_insert_with(|| {
            let prefix = self.next_prefix;
            self.next_prefix.0 += 1;
            self.count += 1;
            self.changed.insert(prefix, VolumeRow::new(prefix, group, volume, false));
            prefix
        })
    }

    pub fn delete(&mut self, group: GroupId, volume: VolumeId) {
        if let Some(prefix) = self.live.remove(&(group, volume)) {
            self.changed.insert(prefix, VolumeRow::new(prefix, group, volume, true));
            self.has_new_deletions = true;
        }
    }

    pub fn drop_group(&mut self, group: GroupId) {
        let volumes: Vec<_> = self.of(group, VolumeId(0)).collect();
        volumes.into_iter().for_each(|(volume, _)| self.delete(group, volume));
    }

    /// Whether deleted volumes still hold blocks.
    pub fn has_graves(&self) -> bool {
        self.has_new_deletions || !self.graveyard.is_empty()
    }

    pub fn first_grave(&self) -> Option<Prefix> {
        self.graveyard.first().copied()
    }

    /// Whether the tree's entries under this prefix are to be dropped.
    pub fn is_buried(&self, prefix: Prefix) -> bool {
        self.saved.get(prefix).is_none_or(VolumeRow::is_deleted)
    }

    /// The rows to [`Volumes::save`], which will make `saved` equal the present.
    pub fn cut(&mut self) -> Vec<VolumeRow> {
        self.has_new_deletions = false;
        std::mem::take(&mut self.changed).into_values().collect()
    }

    pub fn save(&mut self, row: VolumeRow) {
        self.put(
            row.with_usage(self.saved.get(row.key()).map(VolumeRow::usage).unwrap_or_default()),
        );
    }

    pub fn change_usage(&mut self, prefix: Prefix, change: impl FnOnce(Usage) -> Usage) {
        if let Some(&row) = self.saved.get(prefix) {
            self.put(row.with_usage(change(row.usage())));
        }
    }

    pub fn empty_rows(&self) -> Vec<Prefix> {
        self.empty.iter().copied().collect()
    }

    /// Removes a row with nothing under its prefix, unless the next checkpoint has a use for it.
    pub fn remove_empty(&mut self, prefix: Prefix) {
        let row = *self.saved.get(prefix).expect("it is a saved row");
        assert_eq!(row.usage().entry_bytes, 0, "a volume's row was removed from under its entries");
        if self.changed.contains_key(&prefix) {
            return;
        }
        if !row.is_deleted() {
            self.live.remove(&(row.group(), row.volume()));
        }
        self.leave(&row);
        self.saved.remove(prefix);
        self.count -= 1;
    }

    fn put(&mut self, row: VolumeRow) {
        if let Some(&old) = self.saved.get(row.key()) {
            self.leave(&old);
        }
        self.enter(&row);
        self.saved.put(row);
    }

    /// Adds a row to the sets and sums that are derived from `saved`.
    fn enter(&mut self, row: &VolumeRow) {
        match (row.usage().entry_bytes, row.is_deleted()) {
            (0, _) => _ = self.empty.insert(row.key()),
            (_, true) => _ = self.graveyard.insert(row.key()),
            _ => {}
        }
        self.entry_bytes = self.entry_bytes.saturating_add(row.usage().entry_bytes);
        if !row.is_deleted() {
            self.set_usage(row.group(), self.usage_of(row.group()).plus(row.usage()));
        }
    }

    fn leave(&mut self, row: &VolumeRow) {
        self.empty.remove(&row.key());
        self.graveyard.remove(&row.key());
        self.entry_bytes = self.entry_bytes.saturating_sub(row.usage().entry_bytes);
        if !row.is_deleted() {
            self.set_usage(row.group(), self.usage_of(row.group()).minus(row.usage()));
        }
    }

    fn set_usage(&mut self, group: GroupId, usage: Usage) {
        match usage == Usage::default() {
            true => self.group_usage.remove(&group),
            false => self.group_usage.insert(group, usage),
        };
    }
}
