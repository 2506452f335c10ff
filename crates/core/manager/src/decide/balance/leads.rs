//! Evens out how many groups each drive leads, and would lead if a server were lost. No data moves.
//!
//! Invariant: it changes only the order of members. The primary hands over by itself, once the
//! first member is counted and keeping up.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_map::{GroupRecord, ServerId};
use rustc_hash::FxHashMap;

use super::scales::is_calm;
use crate::COPIES;
use crate::decide::placement::MOST_AT_ONCE;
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
    let share = |(drive, _)| {
        let due = map.load(drive) as f64 / COPIES as f64;
        (drive, Share { due, excess: -due })
    };
    let mut shares: BTreeMap<_, _> = view.drives().map(share).collect();
    for group in view.groups() {
        shares.entry(group.members[0].drive).or_default().excess += 1.0;
    }
    // Until a deleted pool's drives have been emptied.
    if view.groups().any(|it| !view.has_all_members_of(it)) {
        return Vec::new();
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
    let groups = concerned.iter().map(|id| &map.groups[id]).filter(|it| view.includes(*it.pool));
    groups.filter_map(pass_on).take(MOST_AT_ONCE).collect()
}

/// A lost server's copies are pulled from their groups' primaries. Rebuilds, and the dissolving of
/// copysets, can leave two servers with so many groups in common that one's link could not supply
/// them in time. While it would supply `most` or more, those groups' third members become the next to lead.
///
/// Every change lowers the sum of the squares of the supplies, and none changes who leads now.
pub fn spread_supplies(view: View, most: usize) -> Vec<GroupRecord> {
    let servers = |group: &GroupRecord| -> Option<[ServerId; COPIES]> {
        let [a, b, c] = group.members[..] else { return None };
        let [a, b, c] = [a, b, c].map(|it| Some(view.map.drives.get(&it.drive)?.shard.server));
        Some([a?, b?, c?])
    };
    // By the lost server, and then the one that supplies.
    let mut supplies = FxHashMap::<_, usize>::default();
    for [first, second, third] in view.groups().filter_map(servers) {
        for pair in [(first, second), (second, first), (third, first)] {
            *supplies.entry(pair).or_default() += 1;
        }
    }
    let pass_on = |group: &GroupRecord| {
        let [first, second, third] = servers(group)?;
        let (giver, taker) =
            (supplies[&(first, second)], *supplies.entry((first, third)).or_default());
        if giver < most || giver <= taker + 1 || !is_calm(view, group) {
            return None;
        }
        supplies.extend([((first, second), giver - 1), ((first, third), taker + 1)]);
        let mut next = GroupRecord { config: group.config + 1, ..group.clone() };
        next.members.swap(1, 2);
        Some(next)
    };
    view.groups().filter_map(pass_on).take(MOST_AT_ONCE).collect()
}
