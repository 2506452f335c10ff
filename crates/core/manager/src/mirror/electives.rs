//! Tells the changes of groups that nobody's data or service depends on.
//!
//! Invariant: it goes by the two records alone, so every manager counts the same changes, whoever made them.

use holdfast_map::GroupRecord;

/// Whether it begins or ends a probation, rebuilds a copy that only limps, begins a move, moves the lead, counts a copy
/// again for which a witness has stood in, or renames the standbys of a group that needs none.
pub fn is_elective(old: &GroupRecord, new: &GroupRecord) -> bool {
    let drives = |group: &GroupRecord| Vec::from_iter(group.members.iter().map(|it| it.drive));
    if new.members.iter().any(|it| old.member(it.drive).is_none()) {
        return old.on_probation.is_some() || (old.moving.is_none() && new.moving.is_some());
    }
    let is_handed_back = old.primary != new.primary
        && new.primary == new.members[0].drive
        && old.counted().eq(new.counted());
    let is_counted_again = !old.witnesses.is_empty()
        && old.members.len() == crate::COPIES
        && new.counted().count() == crate::COPIES;
    is_handed_back
        || is_counted_again
        || old.on_probation != new.on_probation
        || (old.members.len() == new.members.len() && drives(old) != drives(new))
        || (old.standbys != new.standbys && new.is_counted_in_three_racks())
}
