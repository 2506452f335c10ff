//! Volumes and snapshots that have been deleted, and whose data is still kept.
//!
//! Invariant: each stays in the map under a name that no request can give. So it is saved, rebuilt and read
//! by its clones as any other is, and its own name is free.

use std::fmt;
use std::str::FromStr;

use holdfast_block::{LayerId, VolumeId};
use holdfast_format::Since;
use serde::{Deserialize, Serialize};

use super::{History, Mirror, Snapshot, VolumeRecord};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trashed {
    /// The one that it gets back.
    pub name: String,
    /// In seconds since 1970.
    pub deleted_at: u64,
    /// 0 once it has been purged. It is then kept only for its clones.
    pub keep_seconds: u64,
    /// How much of that managers have watched pass, and have saved.
    pub kept_seconds: Since<3, u64>,
}

/// Written `v12-0badcafe` for a volume, and `v12-0badcafe@7` for its snapshot with that top layer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TrashId {
    pub volume: VolumeId,
    pub snapshot: Option<LayerId>,
}

impl Trashed {
    pub fn new(name: String, deleted_at: u64, keep_seconds: u64) -> Self {
        Self { name, deleted_at, keep_seconds, kept_seconds: 0.into() }
    }

    pub fn is_purged(&self) -> bool {
        self.keep_seconds == 0
    }
}

impl fmt::Display for TrashId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.volume)?;
        self.snapshot.map_or(Ok(()), |top| write!(f, "@{}", top.0))
    }
}

impl FromStr for TrashId {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (volume, top) = text.split_once('@').map_or((text, None), |(a, b)| (a, Some(b)));
        let snapshot = top.map(|it| it.parse().map(LayerId)).transpose().map_err(drop)?;
        Ok(Self { volume: volume.parse().map_err(drop)?, snapshot })
    }
}

impl VolumeRecord {
    /// As its owner knows it, in the trash or not.
    pub fn own_name(&self) -> &str {
        self.trashed.as_ref().map_or(&self.spec.name, |it| &it.name)
    }

    pub fn trash_ids(&self) -> impl Iterator<Item = TrashId> {
        let snapshots = self.history.snapshots.iter().filter(|it| it.trashed.is_some());
        let parts = self.trashed.iter().map(|_| None).chain(snapshots.map(|it| Some(it.top())));
        parts.map(|snapshot| TrashId { volume: self.spec.id, snapshot })
    }
}

impl Snapshot {
    pub fn own_name(&self) -> &str {
        self.trashed.as_ref().map_or(&self.name, |it| &it.name)
    }
}

impl History {
    /// Those that are not in the trash.
    pub fn live_snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.snapshots.iter().filter(|it| it.trashed.is_none())
    }
}

impl Mirror {
    /// Other than what is kept only for clones.
    pub fn has_trash(&self) -> bool {
        self.trash.iter().rev().any(|&id| self.trashed(id).is_some_and(|it| !it.1.is_purged()))
    }

    pub fn trashed(&self, id: TrashId) -> Option<(&VolumeRecord, &Trashed)> {
        let volume = self.volumes.get(&id.volume)?;
        let trashed = match id.snapshot {
            Some(top) => volume.history.snapshot_at(top)?.trashed.as_deref(),
            None => volume.trashed.as_ref(),
        };
        Some((volume, trashed?))
    }
}
