//! The trash, as operators and platforms see it.
//!
//! Invariant: what is in it is asked for by its id, since several may have had one name.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TrashRequest {
    /// The next in the order of their ids, at most [`super::PAGE_ITEMS`].
    List(TrashListing),
    /// Answered with the volume, also if it is one of its snapshots that is brought back.
    Undelete {
        id: String,
        name: Option<String>,
    },
    Purge {
        id: String,
    },
}

impl TrashRequest {
    pub(crate) fn id(&self) -> Option<crate::mirror::TrashId> {
        match self {
            Self::Undelete { id, .. } | Self::Purge { id } => id.parse().ok(),
            Self::List(_) => None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrashListing {
    pub after: Option<String>,
    pub project: Option<String>,
    pub name: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TrashInfo {
    pub id: String,
    /// A volume's, or `VOLUME@NAME`. What a rollback has replaced is a snapshot.
    pub name: String,
    pub project: String,
    pub size_bytes: u64,
    /// As for a volume or a snapshot.
    pub freeable_bytes: Option<u64>,
    /// In seconds since 1970.
    pub deleted_at: u64,
    /// Likewise. `null` if it has been purged, and is kept only for its clones.
    pub kept_until: Option<u64>,
    /// Its data stays for as long as any clone reads it.
    pub clone_count: usize,
}
