//! Empties draining drives, and evens out data, groups and primaries among the rest.
//!
//! Invariant: this only begins moves, each by adding a member. `rebuild` ends them, once the group
//! serves with the new copy counted. So no plan, however stale or foolish, lowers redundancy.

mod leads;
mod moves;
mod regroup;
mod scales;

use holdfast_map::GroupRecord;

use self::scales::{Measure, Scales};
use super::copysets::Copysets;
use super::{erasure, founding};
use crate::Config;
use crate::fleet::View;

/// The most pressing thing to do. The records are the groups' next.
pub enum Need {
    Drain(Vec<GroupRecord>),
    Found,
    Even(Vec<GroupRecord>),
    /// Moves are under way, and no more can begin yet.
    Patience,
    Nothing,
}

impl Need {
    /// The lowest stands for a cluster of several pools.
    pub fn urgency(&self) -> u8 {
        match self {
            Self::Found => 0,
            Self::Drain(_) => 1,
            Self::Even(_) => 2,
            Self::Patience => 3,
            Self::Nothing => 4,
        }
    }
}

/// Looks at every group of the view's pool, in a few milliseconds for each ten thousand.
pub fn need(view: View, config: &Config) -> Need {
    let mut scales = Scales::new(view, config.moves_per_drive);
    // A move whose source is kept for a lost block may wait for ever.
    let is_moving = view.groups().any(|group| {
        group.moving.is_some_and(|it| !erasure::is_kept_for_lost_blocks(view, group, it.from))
    });
    let drains = moves::drain(&mut scales);
    if !drains.is_empty() {
        return Need::Drain(drains);
    }
    let onward = regroup::go_on(&mut scales);
    if !onward.is_empty() {
        return Need::Even(onward);
    }
    let mut copysets = Copysets::limited(view, config, view.group_count());
    let mut even_out = |measure| match &mut copysets {
        Some(copysets) => regroup::even_out(&mut scales, copysets, measure),
        None => moves::even_out(&mut scales, measure),
    };
    // New groups are empty. Founded after the data has moved, they fill the gaps that it left;
    // founded before, they would all be on the new drives.
    let by_data = even_out(Measure::Blocks);
    let may_found = view.map.notices.balancer_paused || (by_data.is_empty() && !is_moving);
    if founding::is_due(view, config) {
        if may_found {
            return Need::Found;
        } else if by_data.is_empty() {
            return Need::Patience;
        }
    }
    let mut groups = by_data;
    if groups.is_empty() {
        groups = even_out(Measure::Groups);
    }
    if let Some(copysets) = copysets.as_mut().filter(|_| groups.is_empty()) {
        groups = regroup::dissolve(&mut scales, copysets);
    }
    if groups.is_empty() && !is_moving {
        groups = leads::even_out(view);
    }
    if let Some(copysets) = copysets.filter(|_| groups.is_empty() && !is_moving) {
        groups = leads::spread_supplies(view, copysets.most_groups_between_servers() * 3 / 4);
    }
    match (groups.is_empty(), is_moving) {
        (false, _) => Need::Even(groups),
        (true, true) => Need::Patience,
        (true, false) => Need::Nothing,
    }
}
