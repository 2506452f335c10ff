//! Collections that can be lent to another thread while their owner goes on changing them.
//!
//! Invariant: a clone copies no contents, and never changes. The owner copies what it writes while a clone is alive.

use std::hash::{BuildHasher, Hash};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use rustc_hash::{FxBuildHasher, FxHashMap};

const SHEETS: usize = 128;

/// It is copied whole by the first write. That suits what is small, or seldom written.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Lent<T>(Arc<T>);

impl<T> From<T> for Lent<T> {
    fn from(value: T) -> Self {
        Self(Arc::new(value))
    }
}

impl<T> Deref for Lent<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: Clone> DerefMut for Lent<T> {
    fn deref_mut(&mut self) -> &mut T {
        Arc::make_mut(&mut self.0)
    }
}

/// A write copies only the sheet that has its key.
#[derive(Clone)]
pub struct LentMap<K, V>(Box<[Lent<FxHashMap<K, V>>]>);

impl<K: Clone, V: Clone> Default for LentMap<K, V> {
    fn default() -> Self {
        Self(vec![Lent::default(); SHEETS].into())
    }
}

impl<K: Clone + Eq + Hash, V: Clone> LentMap<K, V> {
    /// The sheets themselves go by the hash's lowest and highest bits.
    fn sheet_of(key: &K) -> usize {
        (FxBuildHasher.hash_one(key) >> 16) as usize % SHEETS
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.0[Self::sheet_of(key)].get(key)
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.0[Self::sheet_of(&key)].insert(key, value)
    }

    pub fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        self.0[Self::sheet_of(&key)].entry(key).or_default()
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.0[Self::sheet_of(key)].remove(key)
    }

    /// In no order.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.0.iter().flat_map(|sheet| sheet.iter())
    }

    /// In no order.
    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }
}

#[test]
fn a_clone_stays_as_it_was_and_a_write_copies_one_sheet() {
    let mut map = LentMap::default();
    (0..10_000u32).for_each(|key| _ = map.insert(key, Arc::new(key)));
    let lent = map.clone();
    map.insert(7, Arc::new(0));
    assert_eq!([&map, &lent].map(|it| **it.get(&7).unwrap()), [0, 7]);
    let copied = map.iter().filter(|(_, value)| Arc::strong_count(value) > 1).count();
    assert!((1..200).contains(&copied), "{copied}");
}
