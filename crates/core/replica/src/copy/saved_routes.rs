//! The route that a copy last acted on, from which a lost map gets the group's record back.
//!
//! Invariant: it is journaled before anything that the copy does in that config, so a copy that has
//! activated an epoch can say who its members were. A route takes several rows, and the last one's
//! are removed only behind all of the next one's, so a cut leaves at least one route whole.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use holdfast_block::GroupId;
use holdfast_map::{GroupRecord, Route};
use holdfast_store::{Change, Entry, MAX_METADATA_BYTES, Refusal, Store};

use super::metadata::{self, PARTS_PER_CONFIG, ROUTE};

const NAMES: RangeInclusive<u64> = ROUTE..=ROUTE + (PARTS_PER_CONFIG << 32);

pub fn load(store: &Store, group: GroupId) -> Option<Route> {
    let mut by_edition = BTreeMap::<u64, Vec<u8>>::new();
    for (name, bytes) in store.metadata_among(group, NAMES) {
        by_edition.entry(name / PARTS_PER_CONFIG).or_default().extend_from_slice(bytes);
    }
    by_edition.values().rev().find_map(|bytes| metadata::decode(bytes))
}

/// How many rows of metadata the copy's route needs.
pub fn count(store: &Store, group: GroupId) -> usize {
    load(store, group).map_or(0, |route| {
        metadata::encode(store.release(), &route).len().div_ceil(MAX_METADATA_BYTES)
    })
}

/// A standby keeps none unless it is a witness, because the group does not depend on it.
pub fn save(store: &mut Store, route: &Route) -> Result<(), Refusal> {
    let (record, me) = (&route.record, store.identity().drive);
    let (group, edition) = (record.id, |it: &GroupRecord| (it.config, it.advice));
    if load(store, group).is_some_and(|known| edition(&known.record) == edition(record)) {
        return Ok(());
    }
    let is_kept = record.member(me).is_some() || record.awaits(me);
    let bytes = if is_kept { metadata::encode(store.release(), route) } else { Bytes::new() };
    let first = ROUTE + u64::from(record.edition()) * PARTS_PER_CONFIG;
    let changes = replacing(store.metadata_among(group, NAMES).map(|it| it.0), first, &bytes);
    changes.into_iter().try_for_each(|(name, value)| {
        store
            .submit(Entry { group, change: Change::Metadata { name, value }, head: None })
            .map(drop)
    })
}

/// The changes, in order, that leave only the rows of `bytes`. What a cut left under the same names
/// goes first, since it may be in another release's encoding.
fn replacing(
    names: impl Iterator<Item = u64>,
    first: u64,
    bytes: &[u8],
) -> Vec<(u64, Option<Bytes>)> {
    let is_left_over = |(name, _): &(u64, _)| (first..first + PARTS_PER_CONFIG).contains(name);
    let (left_over, old): (Vec<_>, Vec<_>) = names.map(|it| (it, None)).partition(is_left_over);
    let parts = bytes.chunks(MAX_METADATA_BYTES).map(Bytes::copy_from_slice);
    left_over.into_iter().rev().chain((first..).zip(parts.map(Some))).chain(old).collect()
}

#[test]
fn no_cut_leaves_parts_of_two_encodings() {
    let changes = replacing([0, 256, 257].into_iter(), 256, &[1; 100]);
    let order = Vec::from_iter(changes.iter().map(|(name, value)| (*name, value.is_some())));
    assert_eq!(order, [(257, false), (256, false), (256, true), (257, true), (0, false)]);
}
