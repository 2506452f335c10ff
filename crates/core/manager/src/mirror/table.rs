//! The map's large collections, which count how many of their records are read.
//!
//! Invariant: every way to read a record is counted. So a test can show that some work does not grow with the fleet.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::hash::Hash;
use std::ops::{Index, RangeBounds};
use std::sync::Arc;

use crate::lending::{Lent, LentMap};

#[derive(Clone)]
pub struct Table<K, V> {
    keys: Lent<BTreeSet<K>>,
    records: LentMap<K, Arc<V>>,
    reads: Cell<u64>,
}

impl<K: Clone, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { keys: Lent::default(), records: LentMap::default(), reads: Cell::new(0) }
    }
}

impl<K: Copy + Hash + Ord, V: Clone> Table<K, V> {
    pub fn reads(&self) -> u64 {
        self.reads.get()
    }

    fn count(&self) {
        self.reads.set(self.reads.get() + 1);
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.count();
        self.records.get(key).map(Arc::as_ref)
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn last_key_value(&self) -> Option<(&K, &V)> {
        self.iter().next_back()
    }

    pub fn range<R: RangeBounds<K>>(
        &self,
        keys: R,
    ) -> impl DoubleEndedIterator<Item = (&K, &V)> + Clone + use<'_, K, V, R> {
        self.keys.range(keys).map(|key| (key, &self[key]))
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&K, &V)> + Clone {
        self.keys.iter().map(|key| (key, &self[key]))
    }

    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &K> + Clone {
        self.keys.iter().inspect(|_| self.count())
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> + Clone {
        self.iter().map(|(_, record)| record)
    }

    pub fn into_values(self) -> impl Iterator<Item = V> {
        Vec::from_iter(self.values().cloned()).into_iter()
    }

    pub(super) fn insert(&mut self, key: K, record: V) -> Option<Arc<V>> {
        let old = self.records.insert(key, Arc::new(record));
        if old.is_none() {
            self.keys.insert(key);
        }
        old
    }

    pub(super) fn remove(&mut self, key: &K) -> Option<Arc<V>> {
        self.records.remove(key).inspect(|_| _ = self.keys.remove(key))
    }
}

impl<K: Copy + Hash + Ord, V: Clone> Index<&K> for Table<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the map has the record")
    }
}
