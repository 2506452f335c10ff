//! The newest revision of the map that a drive has been told of.
//!
//! Invariant: it only rises, and is journaled ahead of anything that those orders cause. So the
//! drives can expose an old map even after every process has restarted.

use holdfast_plant::planted;
use holdfast_store::{Entry, Store};

use super::scrub::NOTES;
use crate::copy::notes;

const MAP_REVISION: u64 = 1;

pub fn revision(store: &Store) -> u64 {
    notes::load(store, NOTES, MAP_REVISION).unwrap_or(0)
}

pub fn note(store: &mut Store, heard: u64) {
    if heard > revision(store) && !planted("drives-forget-the-maps-revision") {
        let change = notes::set(MAP_REVISION, &heard);
        // After a refusal, the next report shows that it is behind.
        let _ = store.submit(Entry { group: NOTES, change, head: None });
    }
}
