//! The drives that could be serving a group under another etcd, beyond a split in the network.
//!
//! Invariant: a drive stops being a rival only if the group is known to have served without it, or an
//! operator has given it up. The crate's README has the argument.

use holdfast_block::{DriveId, Time};
use holdfast_map::GroupRecord;

use crate::fleet::View;

/// Those that the group has left behind. All who were waited for in a config that served know of the
/// drops before it.
pub fn left_behind(view: View, group: &GroupRecord) -> Vec<DriveId> {
    let served_in = view.served_in(&view.map.groups[&group.id]);
    let terms = group.past_terms.iter().filter(|term| term.until > served_in);
    let dropped = terms.map(|term| term.drive);
    dropped.filter(|&it| !group.awaits(it) && !view.is_written_off(it)).collect()
}

pub fn has_operators_word(group: &GroupRecord) -> bool {
    group.open_vote || group.trusted.is_some()
}

/// Whether all of them have been heard in reports that were written after `since`.
pub fn were_heard(view: View, rivals: &[DriveId], since: Option<Time>) -> bool {
    since.is_some_and(|since| rivals.iter().all(|&it| view.fleet.was_up_after(it, since)))
}

/// Whether the group could not go on without its silent drives, because most managers cannot testify. It
/// is then better off as it is: a survivor answers reads, and the others can do without it if they return.
pub fn would_be_held(view: View, group: &GroupRecord, managers_run_since: Option<Time>) -> bool {
    let silent = of(view, group, |it| view.is_up(it));
    could_fail_over(group, &silent) && !were_heard(view, &silent, managers_run_since)
}

/// Those that the group has left behind or still waits for, apart from any that are on this side.
pub fn of(view: View, group: &GroupRecord, is_here: impl Fn(DriveId) -> bool) -> Vec<DriveId> {
    let mut rivals = left_behind(view, group);
    rivals.extend(group.awaited().filter(|&it| !view.is_written_off(it)));
    rivals.retain(|&it| !is_here(it));
    rivals
}

pub fn could_fail_over(group: &GroupRecord, rivals: &[DriveId]) -> bool {
    group.suffices(rivals) && !has_operators_word(group)
}
