//! Changes that the journal holds and the tree does not yet.
//!
//! Invariant: each data block that an overlay was given is in exactly one of its entries, or among
//! the superseded.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use crate::disk::entry::{Entry, ObjectId};
use crate::tree::entries;

/// A run of markers is one entry, but may free many blocks. So many of them weigh as much as one.
const MARKERS_PER_WEIGHT: u64 = 16;

#[derive(Default)]
pub struct Overlay {
    /// Each object's entries, ascending.
    pub objects: BTreeMap<ObjectId, SmallVec<[Entry; 1]>>,
    /// Held blocks whose data was replaced before the tree named it.
    pub superseded: Vec<u64>,
    /// The work that a checkpoint will have, in changed blocks.
    pub weight: u64,
    /// The most that folding it can add to the tree's leaves.
    pub growth_bytes: u64,
}

impl Overlay {
    /// Takes in entries of one object, ascending.
    pub fn insert(&mut self, newer: &[Entry]) {
        let (Some(first), Some(last)) = (newer.first(), newer.last()) else { return };
        self.weight +=
            newer.iter().map(|it| 1 + it.block_count() / MARKERS_PER_WEIGHT).sum::<u64>();
        let held = self.objects.entry(first.object).or_default();
        let start = held.partition_point(|entry| entry.last < first.first);
        let end = held.partition_point(|entry| entry.first <= last.last);
        if start == end {
            return held.insert_from_slice(start, newer);
        }
        let merged = entries::merge(&held[start..end], newer, |old| self.superseded.push(old));
        held.drain(start..end);
        held.insert_from_slice(start, &merged);
    }
}
