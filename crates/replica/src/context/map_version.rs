//! The newest version of the cluster map that a drive has heard of.
//!
//! Invariant: it only rises, and is journaled ahead of anything that is done on that map's word. So
//! the drives can expose an old map even after every process has restarted.

use holdfast_map::{MapVersion, VersionVector};
use holdfast_plant::planted;
use holdfast_store::{Entry, Store};

use super::Local;
use crate::copy::notes::{self, OF_THE_DRIVE};

const MAP_VERSION: u64 = 1;

pub fn stored_map_version(store: &Store) -> Option<MapVersion> {
    notes::load(store, OF_THE_DRIVE, MAP_VERSION)
}

impl Local {
    /// Whether a manager with this map may be obeyed. One that is only a moment behind another is
    /// ignored too. That costs nothing, because the other has already said whatever it has to say.
    #[must_use]
    pub fn admit_map(&mut self, versions: &VersionVector) -> bool {
        if planted("drives-obey-any-map") {
            return true;
        }
        let follows = versions.follows(self.map_version);
        if follows {
            self.note_map_version(versions.newest());
        }
        follows
    }

    pub fn note_map_version(&mut self, heard: Option<MapVersion>) {
        if planted("drives-forget-the-maps-version") {
            return;
        }
        let Some(version) = heard.filter(|_| heard > self.map_version) else { return };
        let change = notes::set(MAP_VERSION, &version);
        // After a refusal, the next report shows that it is behind.
        if self.store.submit(Entry { group: OF_THE_DRIVE, change, head: None }).is_ok() {
            self.map_version = heard;
        }
    }
}
