//! Which device or file a store was on when it last enrolled, and what that rested on. Anywhere else it is a duplicate,
//! and its original may have gone on since.
//!
//! Invariant: another medium is recorded only behind the marks of an outdated drive, or after an operator's word.

use holdfast_store::{Change, Entry, Refusal, Store};
use holdfast_wire::control::{Enrolment, Medium, Past};

use crate::copy::metadata::{self, OF_THE_DRIVE};

const MEDIUM: u64 = 2;
/// With the medium that it is of, since release 2 keeps up neither this row nor the next two.
const FOOTING: u64 = 3;
/// The count of starts at which an operator vouched for the store, and whether it had been overtaken by then.
const VOUCHED_AT: u64 = 4;
/// The count at which it stood aside for a later start.
const OVERTAKEN_AT: u64 = 5;

pub fn is_duplicate(store: &Store, found: &Enrolment) -> bool {
    let medium = metadata::load::<Medium>(store, OF_THE_DRIVE, MEDIUM);
    let footing = metadata::load::<(Medium, Medium)>(store, OF_THE_DRIVE, FOOTING);
    let footing = footing.filter(|it| Some(it.1) == medium).map(|it| it.0);
    let is_moved = footing.zip(found.starter.footing).is_some_and(|(a, b)| !a.is(b));
    medium.is_some_and(|it| !it.is(found.medium) || is_moved)
}

pub fn past(store: &Store) -> Past {
    let word = metadata::load::<(u64, bool)>(store, OF_THE_DRIVE, VOUCHED_AT);
    if let Some((_, was_overtaken)) = word.filter(|it| it.0 == store.starts()) {
        // Otherwise a later start may have come after the word.
        if was_overtaken { Past::VouchedFor } else { Past::Unrecorded }
    } else if store.metadata_value(OF_THE_DRIVE, MEDIUM).is_some() {
        Past::Recorded
    } else {
        Past::Unrecorded
    }
}

pub fn record(store: &mut Store, found: &Enrolment) {
    let (release, medium) = (store.release(), found.medium);
    let footing = found.starter.footing.map(|it| metadata::set(release, FOOTING, &(it, medium)));
    for change in footing.into_iter().chain([metadata::set(release, MEDIUM, &medium)]) {
        // A drive that has no row left for its first record must serve all the same. A failed store reports itself.
        let _ = submit(store, change);
    }
}

/// An operator's word that the store is the one to go on with. The next medium then counts as its own.
pub fn forget_medium(store: &mut Store) -> Result<(), Refusal> {
    submit(store, Change::Metadata { name: MEDIUM, value: None })?;
    submit(
        store,
        metadata::set(store.release(), VOUCHED_AT, &(store.starts(), is_overtaken(store))),
    )
}

pub fn note_latest_start(store: &mut Store, known: u64) {
    if known > store.starts() && !is_overtaken(store) {
        // As in `record`.
        let _ = submit(store, metadata::set(store.release(), OVERTAKEN_AT, &store.starts()));
    }
}

fn is_overtaken(store: &Store) -> bool {
    metadata::load(store, OF_THE_DRIVE, OVERTAKEN_AT) == Some(store.starts())
}

fn submit(store: &mut Store, change: Change) -> Result<(), Refusal> {
    store.submit(Entry { group: OF_THE_DRIVE, change, head: None }).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::fixture::{self, A, B, Fixture};

    #[test]
    fn golden_bytes() {
        let names = [MEDIUM, FOOTING, VOUCHED_AT, OVERTAKEN_AT].map(u64::to_le_bytes);
        holdfast_golden::fixed("copy-medium-names", names.as_flattened());
        holdfast_golden::values::<((Medium, Medium), (u64, bool), u64)>("copy-medium");
    }

    #[test]
    fn an_operators_word_overrules_only_a_later_start_that_was_known_before_it() {
        let store = &mut Fixture::new(fixture::record(&[A, B], &[])).local.store;
        forget_medium(store).unwrap();
        note_latest_start(store, 5);
        assert_eq!(past(store), Past::Unrecorded);
        forget_medium(store).unwrap();
        assert_eq!(past(store), Past::VouchedFor);
    }
}
