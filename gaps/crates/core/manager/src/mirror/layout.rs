//! How records lie in etcd's keys. Most have one key each. A volume has a head, which holds all but
//! its snapshots, and pages of snapshots, each named by the top layer of its first.
//!
//! Invariant: every change of a volume writes its head, so the head's revision guards the pages
//! too. Only the pages that differ are written with it, so a snapshot costs the same however many
//! the volume has. Any two neighbouring pages are together more than full, which bounds their number.

use std::collections::BTreeMap;

use holdfast_block::{LayerId, Layers, VolumeId};
use holdfast_format::Release;
use serde::{Deserialize, Serialize};

use super::records::{decode, encode};
use super::{History, Key, Mirror, Record, Snapshot, VolumeRecord};
use crate::etcd::Change;

/// journal/snapshots-in-pages.md has the measurements behind this number.
const SNAPSHOTS_PER_PAGE: usize = 32;

/// The names of one volume's pages, ascending.
pub(super) type PageNames = Vec<LayerId>;

#[derive(Debug, Serialize, Deserialize)]
struct Head {
    /// Without its snapshots or its occupied layers.
    volume: VolumeRecord,
    /// So that a missing page is an error. Otherwise its snapshots' layers would be merged away.
    snapshots: usize,
    /// Where the occupied layers differ from [`usual_layers`].
    unusual_layers: Layers,
}

/// The values that etcd has given for one record. `None` is a key that has been deleted.
#[derive(Default)]
pub(super) struct Parts<'a> {
    /// Absent if etcd gave only pages.
    pub value: Option<Option<&'a [u8]>>,
    pages: BTreeMap<LayerId, Option<&'a [u8]>>,
}

impl<'a> Parts<'a> {
    pub fn add(&mut self, page: Option<LayerId>, value: Option<&'a [u8]>) {
        match page {
            Some(page) => _ = self.pages.insert(page, value),
            None => self.value = Some(value),
        }
    }

    pub fn values(&self) -> impl Iterator<Item = &'a [u8]> {
        self.value.into_iter().chain(self.pages.values().copied()).flatten()
    }

    pub fn is_deletion(&self) -> bool {
        self.value == Some(None)
    }
}

impl Record {
    /// What to write, in one transaction, to an etcd that does not have this record.
    pub fn entries(&self, release: Release) -> Vec<Change> {
        Mirror { active_release: release, ..Mirror::default() }.changes(self.key(), Some(self))
    }
}

/// The record that one of etcd's keys belongs to, and which of its pages the key is, if any.
pub(super) fn locate(key: &str) -> Option<(Key, Option<LayerId>)> {
    Key::parse(key).map(|key| (key, None)).or_else(|| {
        let (head, page) = key.rsplit_once('/')?;
        let head = Key::parse(head).filter(|head| matches!(head, Key::Volume(_)))?;
        Some((head, Some(LayerId(page.parse().ok()?))))
    })
}

impl Mirror {
    /// What etcd must do to replace the record that the mirror has with `record`.
    pub(super) fn changes(&self, key: Key, record: Option<&Record>) -> Vec<Change> {
        let release = self.active_release();
        let (value, snapshots) = match record {
            Some(Record::Volume(it)) => {
                (Some(encode(release, &Head::of(it))), &it.history.snapshots[..])
            }
            other => (other.map(|it| it.encode(release)), &[][..]),
        };
        let mut changes = vec![Change { key: key.to_string(), value }];
        if let Key::Volume(id) = key {
            let old = self.pages(id);
            let new = paginate(snapshots, old.keys().copied());
            let gone = old.keys().filter(|name| !new.contains_key(name)).map(|name| (name, None));
            let changed = new.iter().filter(|&(name, page)| old.get(name) != Some(page));
            let values =
                gone.chain(changed.map(|(name, page)| (name, Some(encode(release, page)))));
            changes.extend(
                values.map(|(name, value)| Change { key: format!("{key}/{}", name.0), value }),
            );
        }
        changes
    }

    /// Whether the mirror has these pages of the record, and no others.
    pub(super) fn has_pages(&self, key: Key, parts: &Parts) -> bool {
        let Key::Volume(id) = key else { return true };
        self.page_names.get(&id).is_some_and(|names| names.iter().eq(parts.pages.keys()))
    }

    fn pages(&self, id: VolumeId) -> BTreeMap<LayerId, &[Snapshot]> {
        let snapshots = self.volumes.get(&id).map_or(&[][..], |it| &it.history.snapshots);
        let names = self.page_names.get(&id).into_iter().flatten().copied();
        split(snapshots, names).into_iter().map(|page| (page[0].top(), page)).collect()
    }

    /// Puts a volume together. If `parts` are only what one revision changed, the other pages are
    /// the mirror's. `None` if they do not make a whole volume.
    pub(super) fn assemble(
        &self,
        id: VolumeId,
        parts: &Parts,
        are_all: bool,
    ) -> Option<(VolumeRecord, PageNames)> {
        let kept = self.pages(id).into_iter().filter(|_| !are_all);
        let mut pages: BTreeMap<_, _> = (kept.filter(|(name, _)| !parts.pages.contains_key(name)))
            .map(|(name, page)| (name, page.to_vec()))
            .collect();
        for (&name, value) in &parts.pages {
            if let Some(value) = value {
                pages.insert(name, read_page(name, value)?);
            }
        }
        let Head { mut volume, snapshots: count, unusual_layers } = decode(parts.value??)?;
        let names = pages.keys().copied().collect();
        let mut snapshots = Vec::with_capacity(pages.values().map(Vec::len).sum());
        snapshots.extend(pages.into_values().flatten());
        let is_whole = volume.spec.id == id
            && snapshots.len() == count
            && snapshots.is_sorted_by(|a, b| a.top() < b.top());
        volume.history.occupied = usual_layers(&snapshots).differences(&unusual_layers);
        volume.history.snapshots = snapshots;
        is_whole.then_some((volume, names))
    }
}

impl Head {
    fn of(volume: &VolumeRecord) -> Self {
        let mut volume = volume.clone();
        let History { snapshots, occupied, .. } = &mut volume.history;
        let (snapshots, occupied) = (std::mem::take(snapshots), std::mem::take(occupied));
        assert!(snapshots.is_sorted_by(|a, b| a.top() < b.top()), "pages are found by top layer");
        let unusual_layers = usual_layers(&snapshots).differences(&occupied);
        Self { volume, snapshots: snapshots.len(), unusual_layers }
    }
}

/// A merge keeps the lowest of its layers. So, but for rollbacks and for merges that are still to be
/// done, the occupied layers are the first one and those that follow a snapshot.
fn usual_layers(snapshots: &[Snapshot]) -> Layers {
    let following = snapshots.iter().map(|it| LayerId(it.top().0.saturating_add(1)));
    [LayerId(0)].into_iter().chain(following).collect()
}

fn read_page(name: LayerId, value: &[u8]) -> Option<Vec<Snapshot>> {
    decode::<Vec<Snapshot>>(value).filter(|page| page.first().is_some_and(|it| it.top() == name))
}

/// Cuts the snapshots before each of these layers. No piece is empty.
fn split(mut snapshots: &[Snapshot], cuts: impl Iterator<Item = LayerId>) -> Vec<&[Snapshot]> {
    let mut pieces = Vec::new();
    for cut in cuts {
        let (piece, rest) = snapshots.split_at(snapshots.partition_point(|it| it.top() < cut));
        pieces.push(piece);
        snapshots = rest;
    }
    pieces.push(snapshots);
    pieces.retain(|piece| !piece.is_empty());
    pieces
}

/// Keeps the old pages' bounds, except where a page has overflowed or fits beside its neighbour.
fn paginate(
    snapshots: &[Snapshot],
    old_names: impl Iterator<Item = LayerId>,
) -> BTreeMap<LayerId, &[Snapshot]> {
    let pieces = split(snapshots, old_names);
    let mut lengths: Vec<usize> = Vec::new();
    for piece in pieces.into_iter().flat_map(|piece| piece.chunks(SNAPSHOTS_PER_PAGE)) {
        match lengths.last_mut().filter(|last| **last + piece.len() <= SNAPSHOTS_PER_PAGE) {
            Some(last) => *last += piece.len(),
            None => lengths.push(piece.len()),
        }
    }
    let mut rest = snapshots;
    let pages = lengths.into_iter().filter_map(|length| rest.split_off(..length));
    pages.map(|page| (page[0].top(), page)).collect()
}

#[cfg(test)]
mod tests {
    use holdfast_golden::values;

    use super::*;

    #[test]
    fn golden_bytes() {
        values::<Record>("map-record");
        values::<Head>("map-volume-head");
        values::<Vec<Snapshot>>("map-snapshots");
    }
}
