//! Evens out how many groups each drive leads. No data moves.
//!
//! Invariant: it changes only the order of members. The primary hands over by itself, once the
//! first member is counted and keeping up.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::DriveId;
use holdfast_map::GroupRecord;

use super::{MOST_AT_ONCE, is_calm};
use crate::COPIES;
use crate::fleet::View;

/// A drive should lead a third of its groups, give or take this share of that, or less than one.
const TOLERANCE: f64 = 0.15;

#[derive(Clone, Copy, Default)]
struct Share {
    due: f64,
    excess: f64,
}

impl Share {
    fn is_tolerable(self) -> bool {
        self.excess.abs() <= (self.due * TOLERANCE).max(0.99)
    }
}

pub fn even_out(view: View) -> Vec<GroupRecord> {
    let map = view.map;
    let share = |&drive: &DriveId| {
        let due = map.load(drive) as f64 / COPIES as f64;
        (drive, Share { due, excess: -due })
    };
    let mut shares: BTreeMap<_, _> = map.drives.keys().map(share).collect();
    for group in map.groups.values() {
        shares.entry(group.members[0].drive).or_default().excess += 1.0;
    }
    let uneven = shares.iter().filter(|(_, share)| !share.is_tolerable());
    let concerned: BTreeSet<_> = uneven.flat_map(|(&drive, _)| map.groups_on(drive)).collect();

    let pass_on = |group: &GroupRecord| {
        let share_at = |position: usize| shares[&group.members[position].drive];
        let by_excess = |a: &usize, b: &usize| share_at(*a).excess.total_cmp(&share_at(*b).excess);
        let is_clear = |&at: &usize| !map.leads_beside_a_slow_path(group, group.members[at].drive);
        let heir = (1..group.members.len()).filter(is_clear).min_by(by_excess)?;
        let (giver, taker) = (share_at(0), share_at(heir));
        // Thirds are the finest steps, so this is "more than one" without rounding's doubt.
        let is_better = giver.excess - taker.excess > 1.1;
        let is_wanted = !giver.is_tolerable() || !taker.is_tolerable();
        if !is_better || !is_wanted || group.counted().count() < COPIES || !is_calm(view, group) {
            return None;
        }
        let mut next = GroupRecord { config: group.config + 1, ..group.clone() };
        next.members.swap(0, heir);
        shares.entry(group.members[0].drive).or_default().excess -= 1.0;
        shares.entry(next.members[0].drive).or_default().excess += 1.0;
        Some(next)
    };
    concerned.iter().map(|id| &map.groups[id]).filter_map(pass_on).take(MOST_AT_ONCE).collect()
}
