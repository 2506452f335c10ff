//! Which prefix each volume's objects have in each group, and how much lies under it.
//!
//! Invariant: `live` is the present, and `saved` is the cut of the newest checkpoint. Only what is
//! deleted in `saved` may have its blocks freed, since a crash can still undo a later deletion.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{GroupId, LayerId, VolumeId};

use super::layer_counts::{LayerCounts, LayerName};
use crate::disk::entry::Prefix;
use crate::disk::rows::{LayerBlocks, Row, Usage, VolumeRow};
use crate::pages::Table;

/// More prefixes than a drive's life can use, and far enough from [`Prefix::LIMIT`].
const MAX_SAVED_PREFIX: Prefix = Prefix(Prefix::LIMIT.0 - (1 << 24));

pub struct Volumes {
    live: BTreeMap<(GroupId, VolumeId), Prefix>,
    next_prefix: Prefix,
    /// The rows that were made or deleted since the cut, without their usage.
    changed: BTreeMap<Prefix, VolumeRow>,
    has_new_deletions: bool,
    /// Rows of volumes, saved or not.
    count: u64,
    pub saved: Table<VolumeRow>,
    most_rows: u64,
    layers: LayerCounts,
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
    pub fn new(saved: Table<VolumeRow>, blocks: u64, most_rows: u64) -> Option<Self> {
        let rows: Vec<VolumeRow> = saved.iter().copied().collect();
        let mut volumes = Self {
            live: BTreeMap::new(),
            next_prefix: Prefix(0),
            changed: BTreeMap::new(),
            has_new_deletions: false,
            count: rows.iter().filter(|row| row.layer().is_none()).count() as u64,
            most_rows,
            layers: LayerCounts::new(&saved)?,
            saved,
            graveyard: BTreeSet::new(),
            empty: BTreeSet::new(),
            group_usage: BTreeMap::new(),
            entry_bytes: 0,
        };
        for row in rows {
            if row.key() >= MAX_SAVED_PREFIX {
                return None;
            }
            volumes.next_prefix = Prefix(row.key().0 + 1);
            if row.layer().is_some() {
                continue;
            }
            let (name, usage) = ((row.group(), row.volume()), row.usage());
            let is_plausible = row.volume() <= VolumeId::MAX
                && usage.data_blocks <= blocks
                && usage.entry_bytes <= blocks << 12;
            if !is_plausible || !row.is_deleted() && volumes.live.insert(name, row.key()).is_some()
            {
                return None;
            }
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
        if self.saved.len() >= self.most_rows {
            self.layers.give_up_a_row(&mut self.saved);
        }
        self.put(
            row.with_usage(self.saved.get(row.key()).map(VolumeRow::usage).unwrap_or_default()),
        );
    }

    pub fn change_usage(&mut self, prefix: Prefix, change: impl FnOnce(Usage) -> Usage) {
        // A damaged index may have entries under the key of a layer's row.
        if let Some(&row) = self.saved.get(prefix).filter(|row| row.layer().is_none()) {
            self.put(row.with_usage(change(row.usage())));
        }
    }

    pub fn change_layer(&mut self, name: LayerName, added: LayerBlocks, removed: LayerBlocks) {
        let old = self.layers.get(&self.saved, name);
        let blocks = LayerBlocks {
            data: old.data.saturating_add(added.data).saturating_sub(removed.data),
            covered: old.covered.saturating_add(added.covered).saturating_sub(removed.covered),
        };
        let has_room = self.saved.len() < self.most_rows
            && self.next_prefix.0 < MAX_SAVED_PREFIX.0 / 2
            && !self.is_buried(name.0);
        let next = Prefix(self.next_prefix.0 + 1);
        self.layers.set(&mut self.saved, name, blocks, || {
            has_room.then(|| std::mem::replace(&mut self.next_prefix, next))
        });
    }

    /// Ascending, and only those that hold anything.
    pub fn layers_under(&self, prefix: Prefix) -> impl Iterator<Item = (LayerId, LayerBlocks)> {
        let upper = move || {
            self.layers.layers_of(prefix).map(|name| (name.1, self.layers.get(&self.saved, name)))
        };
        let all = self.saved.get(prefix).map_or(0, |row| row.usage().data_blocks);
        let data = upper().fold(all, |rest, (_, blocks)| rest.saturating_sub(blocks.data));
        (data > 0)
            .then_some((LayerId(0), LayerBlocks { data, covered: data }))
            .into_iter()
            .chain(upper())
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
        for name in Vec::from_iter(self.layers.layers_of(prefix)) {
            self.layers.remove(&mut self.saved, name);
        }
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

#[test]
fn the_counts_of_layers_give_way_to_volumes_and_are_read_back() {
    let mut volumes = Volumes::new(Table::new(3), 1000, 3).unwrap();
    let add = |volumes: &mut Volumes, id| {
        let prefix = volumes.prefix_or_new(GroupId(0), VolumeId(id));
        volumes.cut().into_iter().for_each(|row| volumes.save(row));
        prefix
    };
    let prefix = add(&mut volumes, 1);
    volumes.change_usage(prefix, |_| Usage { entry_bytes: 1, data_blocks: 10 });
    for layer in 1..=3 {
        volumes.change_layer(
            (prefix, LayerId(layer)),
            LayerBlocks { data: 2, covered: 2 },
            LayerBlocks::default(),
        );
    }
    add(&mut volumes, 2);
    let again = Volumes::new(volumes.saved, 1000, 3).unwrap();
    assert_eq!((again.count(), again.saved.len()), (2, 3));
    assert!(again.layers_under(prefix).map(|(layer, it)| (layer.0, it.data)).eq([(0, 8), (2, 2)]));
}
