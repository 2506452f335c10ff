//! The map's large collections, which count how many of their records are read.
//!
//! Invariant: every way to read a record is counted. So a test can show that some work does not grow with the fleet.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::{Index, RangeBounds};

pub struct Table<K, V> {
    records: BTreeMap<K, V>,
    reads: Cell<u64>,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { records: BTreeMap::new(), reads: Cell::new(0) }
    }
}

impl<K: Ord, V> Table<K, V> {
    pub fn reads(&self) -> u64 {
        self.reads.get()
    }

    fn count(&self) {
        self.reads.set(self.reads.get() + 1);
    }

    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.count();
        self.records.get(key)
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn last_key_value(&self) -> Option<(&K, &V)> {
        self.count();
        self.records.last_key_value()
    }

    pub fn range<R: RangeBounds<K>>(
        &self,
        keys: R,
    ) -> impl DoubleEndedIterator<Item = (&K, &V)> + Clone + use<'_, K, V, R> {
        self.records.range(keys).inspect(|_| self.count())
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&K, &V)> + Clone {
        self.records.iter().inspect(|_| self.count())
    }

    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &K> + Clone {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> + Clone {
        self.iter().map(|(_, record)| record)
    }

    pub fn into_values(self) -> impl Iterator<Item = V> {
        self.records.into_values()
    }

    pub(super) fn insert(&mut self, key: K, record: V) -> Option<V> {
        self.records.insert(key, record)
    }

    pub(super) fn remove(&mut self, key: &K) -> Option<V> {
        self.records.remove(key)
    }
}

impl<K: Ord, V> Index<&K> for Table<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the map has the record")
    }
}
