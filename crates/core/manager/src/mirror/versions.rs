//! Which versions the map contains. [`holdfast_map::MapVersion`] explains them.
//!
//! Invariant: a version that a map contains is contained by every map that grows out of it, because
//! a writer's record is deleted only together with raising the horizon past it.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_map::{MapVersion, VersionVector, WriterId};

use super::{Edit, Key, Mirror, Record};
use crate::etcd::Revision;

/// A manager uses a few writers in each run, so these cover hundreds of restarts.
const WRITERS_KEPT: usize = 1024;
const FORGOTTEN_AT_ONCE: usize = 32;
/// More than all managers have in use at one time.
const MOST_SENT: usize = 32;
/// Twice as many revisions as can have been made without any surveyed drive hearing of them.
pub const REBUILD_MARGIN: Revision = 1 << 32;

#[derive(Clone, Default)]
pub struct Versions {
    horizon: Revision,
    by_writer: BTreeMap<WriterId, LastChanges>,
    by_age: BTreeSet<MapVersion>,
}

/// A writer's last change, and the revision of the one before.
#[derive(Clone, Copy)]
pub struct LastChanges {
    pub last: MapVersion,
    pub before: Revision,
}

impl LastChanges {
    /// A transaction can be delayed until etcd has gone back, and then land at any revision. The
    /// writer's changes that it seems to have passed are lost all the same.
    pub fn include(self, version: MapVersion) -> bool {
        version == self.last || version.revision <= self.before
    }
}

/// The records that make a rebuilt map the successor of every map that has not gone far beyond
/// `highest_seen`. They are to be written last. `highest_seen` must also cover any map that the
/// etcd holds already.
pub fn successor_of(highest_seen: Revision, entropy: u64) -> [Record; 3] {
    let base = highest_seen + REBUILD_MARGIN;
    // Another rebuild may start from the same drives, if none hears of this one. Its changes are then
    // numbered from about the same base, and this map must not seem to have them.
    let horizon = highest_seen + REBUILD_MARGIN / 2;
    [Record::RevisionBase(base), Record::Horizon(horizon), Record::Writer(WriterId(entropy), 0)]
}

impl Versions {
    pub fn contains(&self, version: MapVersion) -> bool {
        version.revision <= self.horizon
            || self
                .by_writer
                .get(&version.writer.without_count())
                .is_some_and(|it| it.include(version))
    }

    /// Each writer's last change.
    pub fn newest_first(&self) -> impl Iterator<Item = MapVersion> {
        self.by_age.iter().rev().copied()
    }

    /// The writer's last change.
    pub fn of(&self, writer: WriterId) -> Option<MapVersion> {
        self.by_writer.get(&writer.without_count()).map(|it| it.last)
    }

    pub(super) fn record_of(&self, writer: WriterId) -> Record {
        let LastChanges { last, before } = self.by_writer[&writer];
        Record::Writer(last.writer, before)
    }

    pub(super) fn horizon(&self) -> Revision {
        self.horizon
    }

    pub(super) fn set_horizon(&mut self, horizon: Revision) {
        self.horizon = horizon;
    }

    pub(super) fn insert(&mut self, version: MapVersion, before: Revision) {
        self.by_writer
            .insert(version.writer.without_count(), LastChanges { last: version, before });
        self.by_age.insert(version);
    }

    pub(super) fn remove(&mut self, writer: WriterId) {
        if let Some(LastChanges { last, .. }) = self.by_writer.remove(&writer) {
            self.by_age.remove(&last);
        }
    }
}

impl Mirror {
    /// `None` until there are groups. Such a map has nothing to protect, and may be only what a
    /// blank drive made of an emptied etcd, so nobody must remember it.
    pub fn version(&self) -> Option<MapVersion> {
        self.versions.newest_first().next().filter(|_| !self.groups.is_empty())
    }

    /// Enough for those who last reported these versions to see whether this map follows the ones
    /// that they have by now.
    pub fn version_vector(&self, reported: &[MapVersion]) -> VersionVector {
        let Some(newest) = self.version() else { return VersionVector::default() };
        let oldest = reported.iter().copied().min();
        let since = self.versions.newest_first().take_while(|&it| Some(it) >= oldest);
        let named = reported.iter().filter_map(|it| self.versions.of(it.writer));
        let latest: BTreeSet<_> = since.take(MOST_SENT).chain(named).chain([newest]).collect();
        let (horizon, groups) = (self.versions.horizon, self.next_group().0);
        let release = self.active_release();
        VersionVector { horizon, latest: latest.into_iter().collect(), groups, release }
    }

    /// Keeps the writers' records from piling up for ever.
    pub fn forget_idle_writers(&self) -> Option<Edit> {
        let Versions { horizon, by_age, .. } = &self.versions;
        if by_age.len() < WRITERS_KEPT + FORGOTTEN_AT_ONCE {
            return None;
        }
        let idle = || by_age.iter().take(FORGOTTEN_AT_ONCE);
        let horizon = idle().map(|it| it.revision).fold(*horizon, Revision::max);
        let deletes = idle().map(|it| self.delete(Key::of_writer(it.writer)));
        Some(deletes.fold(self.put(Record::Horizon(horizon)), Edit::and))
    }
}
