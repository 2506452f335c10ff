//! Adds a member in place of one that is gone, and removes the surplus afterwards.
//!
//! Invariant: a new member is uncounted. A counted one is removed only from a group that says it
//! serves in this very config with three others counted, in three racks. The primary never is.

use std::collections::BTreeSet;

use holdfast_block::DriveId;
use holdfast_map::{GroupRecord, Member};
use holdfast_plant::planted;
use holdfast_wire::control::Stall;

use super::placement::Placer;
use crate::api::DriveCondition;
use crate::fleet::View;
use crate::{COPIES, Config};

/// Beyond this, a replacement that is gone in its turn makes way for the next.
const MOST_MEMBERS: usize = 2 * COPIES;

/// Whether the record is as it should be when nothing is wrong.
pub fn is_regular(view: View, group: &GroupRecord) -> bool {
    group.members.len() == COPIES && racks(view, group.counted()).len() == COPIES
}

/// The group's next record, if a manager should change it. `placer` is built on first need.
pub fn review<'a>(
    view: View<'a>,
    config: &Config,
    group: &GroupRecord,
    placer: &mut Option<Placer<'a>>,
) -> Option<GroupRecord> {
    let mut next = GroupRecord { config: group.config + 1, ..group.clone() };
    if let Some(position) = surplus(view, group) {
        // The newest member takes its place, and with it the turn to lead.
        let Member { drive, .. } = next.members.swap_remove(position);
        tracing::info!(group = %group.id, %drive, "removing a surplus member");
        return Some(next);
    }

    let (gone, kept): (Vec<Member>, Vec<Member>) =
        group.members.iter().partition(|member| is_written_off(view, config, group, member));
    let taken = racks(view, kept.iter().map(|member| member.drive));
    if taken.len() >= COPIES || !group.counted().any(|drive| view.is_up(drive)) {
        return None;
    }
    if next.members.len() >= MOST_MEMBERS {
        let evicted = gone.iter().rfind(|member| member.counted_since.is_none())?;
        next.members.retain(|member| member != evicted);
    }
    let placer = placer.get_or_insert_with(|| Placer::new(view, |_| true));
    let heir = (gone.iter())
        .filter_map(|member| placer.candidate(view.bay(member.drive)?.drive?))
        .find(|heir| !taken.contains(heir.rack));
    let chosen = heir.or_else(|| placer.best_outside(&taken))?;
    placer.take(chosen);
    tracing::info!(group = %group.id, drive = %chosen.drive, "adding a member to rebuild onto");
    next.members.push(Member { drive: chosen.drive, counted_since: None });
    Some(next)
}

/// The position of the member that the group can best do without.
fn surplus(view: View, group: &GroupRecord) -> Option<usize> {
    if !view.is_serving(group) && !planted("surplus-removed-before-serving") {
        return None;
    }
    let is_spare = |spare: &Member| {
        let others = group.counted().filter(|&drive| drive != spare.drive && view.is_up(drive));
        spare.drive != group.primary && racks(view, others).len() >= COPIES
    };
    let spares = group.members.iter().enumerate().filter(|(_, member)| is_spare(member));
    let worst = spares.max_by_key(|(_, m)| (!view.is_up(m.drive), m.counted_since.is_none()));
    worst.map(|(position, _)| position)
}

fn is_written_off(view: View, config: &Config, group: &GroupRecord, member: &Member) -> bool {
    match view.condition(member.drive) {
        DriveCondition::Up => false,
        DriveCondition::Failed | DriveCondition::Replaced => true,
        // This manager may be the one that is cut off, so the group must miss the drive too.
        DriveCondition::Silent | DriveCondition::Starting | DriveCondition::Hung => {
            let absent = view.absent_for(member.drive);
            match view.stall(group.id) {
                Some(Stall::NoSecondCopy { missing }) if missing.contains(&member.drive) => {
                    absent >= config.urgent_grace.min(config.rebuild_grace)
                }
                _ => member.counted_since.is_none() && absent >= config.rebuild_grace,
            }
        }
    }
}

pub fn racks<'a>(view: View<'a>, drives: impl Iterator<Item = DriveId>) -> BTreeSet<&'a str> {
    drives.map(|drive| view.map.rack(drive)).collect()
}
