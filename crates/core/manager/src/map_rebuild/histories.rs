//! Telling whether a group's copies have followed two different maps, and which of those served.
//!
//! If an old map was confirmed after all, a group's record can have changed in two ways from one
//! starting point. Its configs then say nothing about which has the saved writes.
//!
//! Invariant: one history is set aside for another only if it is proved to have saved nothing that
//! the other lacks.

use std::collections::BTreeMap;

use holdfast_block::DriveId;
use holdfast_map::{GroupRecord, Route};
use holdfast_wire::catalog::{CopyDescription, DriveDescription};

pub type Copies<'a> = Vec<(DriveId, &'a CopyDescription)>;

/// The drives of each of two histories, both of which may have saved writes of their own.
pub type Fork = [Vec<DriveId>; 2];

pub fn newest_route<'a>(copies: &Copies<'a>) -> Option<&'a Route> {
    let routes = copies.iter().filter_map(|(_, copy)| route_of(copy));
    routes.max_by_key(|route| route.freshness())
}

/// The last config in which the copy was activated or took a write.
pub fn last_served_in(copy: &CopyDescription) -> u32 {
    copy.activated.config.max(copy.head.config())
}

/// The newest route of the history that served. If two may have, it is only the newest of all.
pub fn choose_route<'a>(
    copies: &Copies<'a>,
    heard: &BTreeMap<DriveId, DriveDescription>,
) -> Option<(&'a Route, Option<Fork>)> {
    let newest = newest_route(copies)?;
    let theirs = opposed_to(&newest.record, copies);
    let Some(other) = newest_route(&theirs) else { return Some((newest, None)) };
    let ours = opposed_to(&other.record, copies);
    if is_idle(&other.record, &theirs, copies, heard) {
        Some((newest, None))
    } else if is_idle(&newest.record, &ours, copies, heard) {
        Some((other, None))
    } else {
        Some((newest, Some([ours, theirs].map(|side| side.iter().map(|it| it.0).collect()))))
    }
}

fn route_of(copy: &CopyDescription) -> Option<&Route> {
    copy.route.as_ref().filter(|route| route.record.id == copy.group && route.is_sound())
}

fn opposed_to<'a>(record: &GroupRecord, copies: &Copies<'a>) -> Copies<'a> {
    let is_opposed = |copy| route_of(copy).is_some_and(|own| own.record.has_parted_from(record));
    copies.iter().copied().filter(|&(_, copy)| is_opposed(copy)).collect()
}

/// Whether the history that `side` follows last served together with a drive that has since followed
/// the other. All that it saved is then from before they parted.
fn is_idle(
    record: &GroupRecord,
    side: &Copies,
    copies: &Copies,
    heard: &BTreeMap<DriveId, DriveDescription>,
) -> bool {
    // Only a counted copy is sure to know of the last time that the group served.
    let counted = side.iter().filter(|(drive, _)| record.counts(*drive));
    let last = counted.map(|(_, copy)| last_served_in(copy)).max().unwrap_or(record.config).max(1);
    // Copies are activated under a record that is unannounced, but it has not served since its last drop.
    // That does not hold for a later record, which a full drive may have had no room to note.
    let last_drop =
        record.past_terms.first().filter(|_| record.unannounced && last <= record.config);
    let last = last_drop.map_or(last, |term| last.min(term.until.saturating_sub(1).max(1)));
    record.terms_in(last).any(|term| match copies.iter().find(|it| it.0 == term.drive) {
        Some((_, copy)) => route_of(copy).is_some_and(|own| {
            own.record.has_parted_from(record)
                && own.record.has_term(term, last.min(own.record.config))
        }),
        // Only the other history can have had a counted copy erased.
        None => record.counts(term.drive) && heard.contains_key(&term.drive),
    })
}
