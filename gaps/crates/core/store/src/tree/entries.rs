//! Operations on sorted lists of entries.
//!
//! Invariant: every list, given or returned, is ascending, and no entry in it overlaps another.

use std::ops::Range;

use crate::disk::entry::{Entry, Key};
use crate::disk::node::short_prefix;

/// The positions of the entries that have any of `keys`.
pub fn within(entries: &[Entry], keys: &Range<Key>) -> Range<usize> {
    let start = entries.partition_point(|entry| entry.last_key() < keys.start);
    start..start + short_prefix(&entries[start..], |entry| entry.first_key() < keys.end)
}

/// Adds an entry at the end, as part of the last one if they are one run of markers.
pub fn push(entries: &mut Vec<Entry>, entry: Entry) {
    match entries.last_mut() {
        Some(last)
            if entry.follows(last) && entry.slot == last.slot && entry.slot.address().is_none() =>
        {
            last.last = entry.last;
        }
        _ => entries.push(entry),
    }
}

/// Lays `newer` over `older`, and tells `replaced` the address of each data block that it covers.
pub fn merge(older: &[Entry], newer: &[Entry], mut replaced: impl FnMut(u64)) -> Vec<Entry> {
    let mut merged = Vec::with_capacity(older.len() + newer.len());
    let mut older = older.iter().copied();
    let mut next_old = older.next();
    for new in newer {
        while let Some(old) = next_old.filter(|old| old.first_key() <= new.last_key()) {
            if old.last_key() < new.first_key() {
                push(&mut merged, old);
            } else {
                old.slot.address().into_iter().for_each(&mut replaced);
                if old.first < new.first {
                    push(&mut merged, Entry { last: new.first - 1, ..old });
                }
                if old.last > new.last {
                    next_old = Some(Entry { first: new.last + 1, ..old });
                    break;
                }
            }
            next_old = older.next();
        }
        push(&mut merged, *new);
    }
    next_old.into_iter().chain(older).for_each(|old| push(&mut merged, old));
    merged
}

/// Makes one list for the keys below the first of `cuts`, and one from each of them on. A run of
/// markers that reaches across a cut is divided.
pub fn cut(entries: &[Entry], cuts: impl Iterator<Item = Key>) -> Vec<Vec<Entry>> {
    let mut lists = Vec::with_capacity(cuts.size_hint().0 + 1);
    let mut entries = entries.iter().copied();
    let mut next = entries.next();
    for cut in cuts {
        let mut list = Vec::new();
        while let Some(entry) = next.filter(|entry| entry.first_key() < cut) {
            if entry.last_key() < cut {
                list.push(entry);
                next = entries.next();
            } else {
                list.push(Entry { last: cut.block - 1, ..entry });
                next = Some(Entry { first: cut.block, ..entry });
            }
        }
        lists.push(list);
    }
    lists.push(next.into_iter().chain(entries).collect());
    lists
}
