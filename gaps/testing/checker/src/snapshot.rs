//! Snapshots: when each was taken, and what its readers found.
//!
//! Invariant: an [`Image`] keeps the first thing that was read from each sector. Any later read
//! that disagrees with it is a violation, whichever of the two was wrong.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::history::{NEVER, Step};
use crate::pattern::{self, Stamp};
use crate::{Extent, History, Promise, SECTOR};

/// So that a snapshot that is wrong all over, and read many times, stays small.
const MOST_FLAWS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SnapshotId(usize);

/// What is known of a snapshot's contents.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Image {
    /// By sector. `None` stands for zeros.
    pub(crate) sectors: BTreeMap<u64, Option<Stamp>>,
}

impl Image {
    /// `None` if that sector has not been read.
    pub fn has_data_at(&self, offset: u64) -> Option<bool> {
        self.sectors.get(&(offset / SECTOR)).map(Option::is_some)
    }

    pub fn covers(&self, extent: Extent) -> bool {
        self.sectors.range(extent.sectors()).count() as u64 == extent.length / SECTOR
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub name: String,
    pub asked: Step,
    pub confirmed: Step,
    pub image: Image,
    pub reads: u64,
    pub comparisons: u64,
    /// What was wrong at a glance, and in which sector.
    pub flaws: Vec<(Promise, u64, String)>,
}

impl Snapshot {
    fn note(&mut self, promise: Promise, sector: u64, what: String) {
        if self.flaws.len() < MOST_FLAWS {
            self.flaws.push((promise, sector, what));
        }
    }
}

impl History {
    /// Call this before asking for the snapshot.
    pub fn snapshot_asked(&mut self, name: impl Into<String>) -> SnapshotId {
        let asked = self.step();
        self.snapshots.push(Snapshot {
            name: name.into(),
            asked,
            confirmed: NEVER,
            image: Image::default(),
            reads: 0,
            comparisons: 0,
            flaws: Vec::new(),
        });
        SnapshotId(self.snapshots.len() - 1)
    }

    /// Call this once the snapshot is known to be ready. Only the first call counts.
    pub fn snapshot_confirmed(&mut self, id: SnapshotId) {
        let step = self.step();
        let confirmed = &mut self.snapshots[id.0].confirmed;
        *confirmed = step.min(*confirmed);
    }

    /// A read of the snapshot succeeded.
    pub fn snapshot_returned(&mut self, id: SnapshotId, offset: u64, data: &[u8]) {
        let snapshot = &mut self.snapshots[id.0];
        assert!(snapshot.confirmed != NEVER, "only a confirmed snapshot can be read");
        snapshot.reads += 1;
        for (bytes, sector) in data.chunks_exact(SECTOR as usize).zip(offset / SECTOR..) {
            let now = match pattern::stamp(bytes) {
                Ok(None) => None,
                Ok(Some((stamp, place))) if place == sector => Some(stamp),
                Ok(Some((_, place))) => {
                    let what = format!("holds data from byte {}", place.saturating_mul(SECTOR));
                    return snapshot.note(Promise::WholeBlocks, sector, what);
                }
                Err(pattern::Garbage) => {
                    let what = "holds bytes that nobody wrote".to_owned();
                    return snapshot.note(Promise::NoSilentCorruption, sector, what);
                }
            };
            let first = *snapshot.image.sectors.entry(sector).or_insert(now);
            if first != now {
                let what = format!("changed from {} to {}", describe(first), describe(now));
                return snapshot.note(Promise::FreshReads, sector, what);
            }
        }
    }

    /// A dirty bitmap said that the snapshot and `other` are the same throughout `clean`. It is
    /// judged wherever both have been read. A bitmap may call anything dirty.
    pub fn snapshot_matched(&mut self, id: SnapshotId, other: &Image, clean: Extent) {
        let snapshot = &mut self.snapshots[id.0];
        snapshot.comparisons += 1;
        let changed = snapshot.image.sectors.range(clean.sectors()).find_map(|(sector, &own)| {
            let theirs = *other.sectors.get(sector)?;
            (own != theirs).then_some((*sector, own, theirs))
        });
        if let Some((sector, own, theirs)) = changed {
            let (own, theirs) = (describe(own), describe(theirs));
            let what = format!("holds {own} and its baseline {theirs}, yet the bitmap is clean");
            snapshot.note(Promise::NoSilentCorruption, sector, what);
        }
    }

    pub fn image(&self, id: SnapshotId) -> &Image {
        &self.snapshots[id.0].image
    }
}

fn describe(contents: Option<Stamp>) -> String {
    contents.map_or("zeros".to_owned(), |stamp| format!("the data of #{}", stamp.write.0))
}
