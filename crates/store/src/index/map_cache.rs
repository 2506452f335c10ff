//! Recently used maps, so that most reads need one request and not two.
//!
//! Invariant: a map is found by its address and checksum together, so an entry left over from an
//! earlier use of the address can never be taken for the present one.

use std::collections::VecDeque;

use bytes::Bytes;
use holdfast_block::Checksum;
use rustc_hash::FxHashMap;

use crate::disk::rows::StoredMap;

struct Cached {
    checksum: Checksum,
    map: Bytes,
    /// Spares it from eviction once.
    used: bool,
}

pub struct MapCache {
    maps: FxHashMap<u64, Cached>,
    /// Addresses, oldest first. Some have been forgotten since.
    ages: VecDeque<u64>,
    capacity: usize,
}

impl MapCache {
    pub fn new(capacity: usize) -> Self {
        Self { maps: FxHashMap::default(), ages: VecDeque::new(), capacity }
    }

    pub fn get(&mut self, StoredMap { address, checksum, .. }: StoredMap) -> Option<&Bytes> {
        let cached = self.maps.get_mut(&address).filter(|cached| cached.checksum == checksum)?;
        cached.used = true;
        Some(&cached.map)
    }

    /// `map` must not be part of a larger buffer, which it would keep alive.
    pub fn insert(&mut self, StoredMap { address, checksum, .. }: StoredMap, map: Bytes) {
        while (self.maps.len() >= self.capacity || self.ages.len() >= 4 * self.capacity)
            && let Some(oldest) = self.ages.pop_front()
        {
            match self.maps.get_mut(&oldest) {
                Some(cached) if cached.used => {
                    cached.used = false;
                    self.ages.push_back(oldest);
                }
                _ => _ = self.maps.remove(&oldest),
            }
        }
        if self.maps.insert(address, Cached { checksum, map, used: false }).is_none() {
            self.ages.push_back(address);
        }
    }

    pub fn forget(&mut self, address: u64) {
        self.maps.remove(&address);
    }
}
