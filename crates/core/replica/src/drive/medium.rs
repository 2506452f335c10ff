//! Which device or file a store was on when it last enrolled. On any other it is a duplicate, and its original
//! may have gone on since.
//!
//! Invariant: another medium is recorded only behind the marks of an outdated drive, or after an operator's word.

use holdfast_store::{Change, Entry, Refusal, Store};
use holdfast_wire::control::Medium;

use crate::copy::metadata::{self, OF_THE_DRIVE};

const MEDIUM: u64 = 2;

pub fn is_duplicate(store: &Store, found_on: Medium) -> bool {
    metadata::load::<Medium>(store, OF_THE_DRIVE, MEDIUM).is_some_and(|it| !it.is(found_on))
}

pub fn record(store: &mut Store, medium: Medium) {
    let change = metadata::set(store.release(), MEDIUM, &medium);
    // A drive that has no row left for its first record must serve all the same. A failed store reports itself.
    let _ = store.submit(Entry { group: OF_THE_DRIVE, change, head: None });
}

/// An operator's word that the store has all that its original had. The next medium then counts as its own.
pub fn forget_medium(store: &mut Store) -> Result<(), Refusal> {
    let change = Change::Metadata { name: MEDIUM, value: None };
    store.submit(Entry { group: OF_THE_DRIVE, change, head: None }).map(drop)
}
