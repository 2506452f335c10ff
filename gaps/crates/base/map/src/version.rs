//! Versions of the cluster map, by which anyone can tell whether one map grew out of another.
//!
//! etcd's revision cannot tell that, because an old copy of etcd catches up with any revision as
//! soon as enough is written to it. So every transaction of a manager also records its *writer*, a
//! random id, and a map remembers the last revision at which each writer changed it.
//!
//! Invariant: a writer only ever writes to an etcd that has its earlier changes, and the changes
//! that its manager had seen. And no version is sent to etcd twice, so it cannot land in two of them.
//! So a map that contains a version has all that led up to it.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Drawn at random by a manager, and never used for two transactions at once.
///
/// In a version, its top bits count the writer's transactions. A revision alone would not tell two of
/// those apart, since one that is delayed until etcd has gone back can land at another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriterId(#[serde(with = "holdfast_format::fixint::le")] pub u64);

impl WriterId {
    const ONE_TRANSACTION: u64 = 1 << 48;
    const MOST_ATTEMPTS: u16 = 8;
    const SPARE: u64 = 1 << 47;

    /// One that has made no transaction, and is nobody's spare.
    pub fn drawn(entropy: u64) -> Self {
        Self(entropy % Self::SPARE)
    }

    /// Signs this writer's transaction when that is sent again. Its count also tells the attempts apart.
    /// At most one of those lands in any etcd, so none of a spare's versions follows another.
    pub fn spare(self, attempt: u16) -> Self {
        assert!(attempt < Self::MOST_ATTEMPTS, "two attempts would share a version");
        let count =
            self.0 / Self::ONE_TRANSACTION * u64::from(Self::MOST_ATTEMPTS) + u64::from(attempt);
        Self(self.without_count().0 | Self::SPARE | count.wrapping_mul(Self::ONE_TRANSACTION))
    }

    fn can_follow(self, earlier: Self) -> bool {
        self.without_count() == earlier.without_count() && self.0 & Self::SPARE == 0
    }

    pub fn without_count(self) -> Self {
        Self(self.0 % Self::ONE_TRANSACTION)
    }

    pub fn counting_one_more(self) -> Self {
        Self(self.0.wrapping_add(Self::ONE_TRANSACTION))
    }
}

/// The map as one transaction left it. Of two versions of one map, the greater is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MapVersion {
    pub revision: u64,
    pub writer: WriterId,
}

impl MapVersion {
    /// A version that no map has. A rebuild of the map tells it to each drive that it reads.
    pub const fn embargo(revision: u64) -> Self {
        Self { revision, writer: WriterId(0) }
    }
}

impl fmt::Display for MapVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "revision {} (writer {:x})", self.revision, self.writer.0)
    }
}

/// What a map contains, or as much of that as one receiver needs. The default contains nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionVector {
    /// Every version up to this revision counts as contained. It is raised when long-idle writers
    /// are forgotten, and by a rebuild of the map.
    pub horizon: u64,
    /// The last change of each of some writers, always including the map's last change.
    pub latest: Vec<MapVersion>,
    /// How many groups the map has. They are numbered from 0.
    pub groups: u32,
    /// The active one, at which whoever obeys this map writes.
    pub release: holdfast_format::Release,
}

impl VersionVector {
    pub fn contains(&self, version: MapVersion) -> bool {
        let follows = |it: &MapVersion| {
            *it == version
                || (it.writer.can_follow(version.writer) && it.revision > version.revision)
        };
        version.revision <= self.horizon || self.latest.iter().any(follows)
    }

    /// Whether someone who has seen `seen` may obey this map. If not, the map is behind or a fork.
    pub fn follows(&self, seen: Option<MapVersion>) -> bool {
        seen.is_none_or(|seen| self.contains(seen))
    }

    pub fn newest(&self) -> Option<MapVersion> {
        self.latest.iter().copied().max()
    }
}

/// What a drive knows of the map. A map must contain both versions before the drive obeys it.
///
/// They are kept apart because the drive cannot tell whether a version that a primary passes on grew
/// out of its own. If it is a fork's, it must not wipe out the evidence of the other side.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownVersions {
    /// The highest that it has heard of, from a manager, a peer or a permit.
    pub newest: Option<MapVersion>,
    /// Of the last map that it obeyed.
    pub obeyed: Option<MapVersion>,
    /// The revision of the last announcement that it took. Its routes are at least that new.
    pub announcement: u64,
    /// How many groups the last map that it obeyed had. From this a rebuild of the map learns of
    /// groups that lie wholly on drives which it cannot hear.
    pub groups: u32,
}

impl KnownVersions {
    pub fn iter(self) -> impl Iterator<Item = MapVersion> {
        self.newest.into_iter().chain(self.obeyed.filter(|_| self.obeyed != self.newest))
    }

    /// Given from when the drive hears of one until it hears of the rebuilt map.
    pub fn embargo(self) -> Option<MapVersion> {
        self.newest.filter(|&it| it == MapVersion::embargo(it.revision) && self.obeyed != Some(it))
    }

    /// What is known once someone other than a manager has passed on a version.
    pub fn hearing(self, heard: Option<MapVersion>) -> Self {
        let newest = self.newest.max(heard);
        Self { newest, ..self }
    }

    /// What is known once this map has been obeyed. `None` if it must not be.
    pub fn obeying(self, map: &VersionVector) -> Option<Self> {
        let newest = self.newest.max(map.newest());
        self.iter().all(|seen| map.contains(seen)).then_some(Self {
            newest,
            obeyed: newest,
            groups: map.groups,
            ..self
        })
    }
}
