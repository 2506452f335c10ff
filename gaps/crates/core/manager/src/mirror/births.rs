//! Finding the volume that a request has made, whatever has become of it.
//!
//! Invariant: only a request for the same project, or an administrator's for none, can find it. So no project's
//! tokens bear on another's.

use std::collections::BTreeSet;

use holdfast_block::VolumeId;
use serde::{Deserialize, Serialize};

use super::{Mirror, ProjectRecord, VolumeRecord, shuffle};
use crate::api::DEFAULT_PROJECT;

/// A digest of a creation's stamp and its project.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Birth(u64);

impl Birth {
    pub fn of(project: &str, stamp: u64) -> Self {
        Self(shuffle(stamp, ProjectRecord::slot(project)))
    }
}

impl VolumeRecord {
    /// To be recorded when it leaves its project.
    pub fn birth(&self) -> Birth {
        self.births()[0]
    }

    /// Its true one, and as if it had been made where it is now. A clone's request need not name a project.
    pub(super) fn births(&self) -> [Birth; 2] {
        let here = Birth::of(&self.tenancy.project, self.token);
        [self.history.birth.unwrap_or(here), here]
    }
}

impl Mirror {
    pub fn births_in_any_project(&self, stamp: u64) -> BTreeSet<Birth> {
        let names = self.projects.values().map(|it| it.name.as_str()).chain([DEFAULT_PROJECT]);
        names.map(|it| Birth::of(it, stamp)).collect()
    }

    pub fn volume_born(&self, birth: Birth) -> Option<&VolumeRecord> {
        let mut found = self.volumes_by_birth.range((birth, VolumeId(0))..=(birth, VolumeId::MAX));
        self.volumes.get(&found.next()?.1)
    }

    /// Among those that are being erased, and the latest that have been.
    pub fn purged_volume_born(&self, births: &BTreeSet<Birth>) -> Option<VolumeId> {
        let erasing = self.purges.iter().map(|(&id, it)| (id, *it.birth));
        let erased = self.deleted.values().flatten().map(|it| (it.volume, *it.birth));
        erasing.chain(erased).find(|it| it.1.is_some_and(|it| births.contains(&it))).map(|it| it.0)
    }
}
