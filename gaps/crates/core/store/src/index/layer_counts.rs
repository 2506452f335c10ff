//! How a volume's blocks are divided among its layers, for operators to see.
//!
//! Layer 0 has no row, and is taken to have whatever the others do not account for. That includes what
//! release 1 wrote, and what was written while the table had no room to spare.
//!
//! Invariant: these rows give way to volumes' own, so nothing is ever refused for their sake.

use std::collections::BTreeMap;

use holdfast_block::LayerId;

use crate::disk::entry::Prefix;
use crate::disk::rows::{LayerBlocks, Row, VolumeRow};
use crate::pages::Table;

pub type LayerName = (Prefix, LayerId);

/// The keys of their rows in the table of volumes.
#[derive(Default)]
pub struct LayerCounts(BTreeMap<LayerName, Prefix>);

impl LayerCounts {
    /// `None` if two rows count the same layer.
    pub fn new(table: &Table<VolumeRow>) -> Option<Self> {
        let mut keys = BTreeMap::new();
        let mut rows = table.iter().filter_map(|row| Some((row.layer()?.0, row.key())));
        rows.all(|(name, key)| keys.insert(name, key).is_none()).then_some(Self(keys))
    }

    pub fn get(&self, table: &Table<VolumeRow>, name: LayerName) -> LayerBlocks {
        self.0
            .get(&name)
            .and_then(|&key| table.get(key)?.layer())
            .map(|it| it.1)
            .unwrap_or_default()
    }

    /// Ascending.
    pub fn layers_of(&self, owner: Prefix) -> impl Iterator<Item = LayerName> {
        self.0.range((owner, LayerId(0))..=(owner, LayerId(u32::MAX))).map(|(&name, _)| name)
    }

    /// `new_key` is asked if the layer needs a row and has none.
    pub fn set(
        &mut self,
        table: &mut Table<VolumeRow>,
        name: LayerName,
        blocks: LayerBlocks,
        new_key: impl FnOnce() -> Option<Prefix>,
    ) {
        if blocks == LayerBlocks::default() {
            self.remove(table, name);
        } else if let Some(key) = self.0.get(&name).copied().or_else(new_key) {
            self.0.insert(name, key);
            table.put(VolumeRow::of_a_layer(key, name, blocks));
        }
    }

    pub fn remove(&mut self, table: &mut Table<VolumeRow>, name: LayerName) {
        self.0.remove(&name).into_iter().for_each(|key| table.remove(key));
    }

    pub fn give_up_a_row(&mut self, table: &mut Table<VolumeRow>) {
        self.0.pop_first().into_iter().for_each(|(_, key)| table.remove(key));
    }
}
