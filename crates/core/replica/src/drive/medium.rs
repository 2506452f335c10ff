//! Which device or file a store was on when it last enrolled, and what that rested on. Anywhere else it is a duplicate,
//! and its original may have gone on since.
//!
//! Invariant: another medium is recorded only behind the marks of an outdated drive, or after an operator's word.

use holdfast_store::{Change, Entry, Refusal, Store};
use holdfast_wire::control::{Enrolment, Medium, Past};

use crate::copy::metadata::{self, OF_THE_DRIVE};

const MEDIUM: u64 = 2;
/// Release 2 neither writes nor reads this row, or the next.
const FOOTING: u64 = 3;
/// The count of starts at which an operator vouched for the store.
const VOUCHED_AT: u64 = 4;

pub fn is_duplicate(store: &Store, found: &Enrolment) -> bool {
    let recorded = |name| metadata::load::<Medium>(store, OF_THE_DRIVE, name);
    let is_moved = recorded(FOOTING).zip(found.starter.footing).is_some_and(|(a, b)| !a.is(b));
    recorded(MEDIUM).is_some_and(|it| !it.is(found.medium) || is_moved)
}

pub fn past(store: &Store) -> Past {
    if metadata::load(store, OF_THE_DRIVE, VOUCHED_AT) == Some(store.starts()) {
        Past::VouchedFor
    } else if store.metadata_value(OF_THE_DRIVE, MEDIUM).is_some() {
        Past::Recorded
    } else {
        Past::Unrecorded
    }
}

pub fn record(store: &mut Store, found: &Enrolment) {
    let footing = found.starter.footing.map(|it| (FOOTING, it));
    for (name, medium) in footing.into_iter().chain([(MEDIUM, found.medium)]) {
        // A drive that has no row left for its first record must serve all the same. A failed store reports itself.
        let _ = submit(store, metadata::set(store.release(), name, &medium));
    }
}

/// An operator's word that the store is the one to go on with. The next medium then counts as its own.
pub fn forget_medium(store: &mut Store) -> Result<(), Refusal> {
    submit(store, Change::Metadata { name: MEDIUM, value: None })?;
    submit(store, metadata::set(store.release(), VOUCHED_AT, &store.starts()))
}

fn submit(store: &mut Store, change: Change) -> Result<(), Refusal> {
    store.submit(Entry { group: OF_THE_DRIVE, change, head: None }).map(drop)
}
