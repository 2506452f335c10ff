//! Adds a member in place of one that is gone, ends moves, and removes the surplus afterwards.
//!
//! Invariant: a new member is uncounted. A member is removed only from a group that says it serves
//! in this very config, and a counted one only with three others counted, in three racks. The
//! primary never is. A copy that is still being made gives way to guests who need its room, unless
//! the group has only one whole copy. One that was ever counted stays until three others are.

use std::cell::OnceCell;

use holdfast_block::{DriveId, Time};
use holdfast_map::{GroupRecord, Member, Relocation};
use holdfast_wire::control::{CopyState, Headroom, Stall};

use super::outages::Outages;
use super::placement::{Placer, racks};
use super::quorum::Quorum;
use super::standbys::{self, Candidates};
use super::{erasure, limps, loss, rivals};
use crate::api::{DriveCondition, Duty};
use crate::fleet::View;
use crate::{COPIES, Config};

/// Whether it is regular, but for a new copy that a move is making.
pub fn is_whole(view: View, group: &GroupRecord) -> bool {
    let Some(Relocation { from, to }) = group.moving else {
        return view.map.summary(group.id).is_regular;
    };
    group.members.len() == COPIES + 1
        && group.excused.is_empty()
        && (group.has_moved_from(from)
            || racks(view, group.counted().filter(|&drive| drive != to)).len() == COPIES)
}

/// What the reviews of one batch share in one pool. Each part looks at every drive, so it is built on first need.
pub struct Batch<'a> {
    placer: Option<Placer<'a>>,
    standbys: Candidates<'a>,
    outages: Outages<'a>,
    has_write_quorum: OnceCell<bool>,
    managers_run_since: Option<Time>,
}

impl<'a> Batch<'a> {
    pub fn new(view: View<'a>, managers_run_since: Option<Time>) -> Self {
        Self {
            placer: None,
            standbys: Candidates::new(view),
            outages: Outages::new(view),
            has_write_quorum: OnceCell::new(),
            managers_run_since,
        }
    }
}

/// The group's next record, if a manager should change it. `view` is of its pool.
pub fn review<'a>(
    view: View<'a>,
    config: &Config,
    group: &GroupRecord,
    Batch { placer, standbys, outages, has_write_quorum, managers_run_since }: &mut Batch<'a>,
) -> Option<GroupRecord> {
    let mut next = group.clone();
    let (gone, kept): (Vec<Member>, Vec<Member>) = group
        .members
        .iter()
        .partition(|member| is_written_off(view, config, outages, group, member));
    let unwanted = surplus(view, config, group, &gone);
    if let Some(position) = unwanted.or_else(|| without_room(view, group, &kept, placer)) {
        // The newest member takes its place, and with it the turn to lead.
        let Member { drive, .. } = next.members.swap_remove(position);
        assert!(drive != group.primary, "the primary would be removed");
        next.moving.take_if(|moving| moving.involves(drive) || next.members.len() == COPIES);
        tracing::info!(group = %group.id, %drive, "removing a surplus member");
    } else if next.moving.is_some() && !gone.is_empty() {
        // Both ends of the move may be needed now, so it goes on as a rebuild.
        next.moving = None;
    } else {
        // The others could confirm a copy of etcd and go on. A member that was added meanwhile would
        // then have a history of its own, and leave a rebuild of the map in doubt.
        if *has_write_quorum.get_or_init(|| view.has_quorum(Quorum::Write))
            && !rivals::would_be_held(view, group, *managers_run_since)
        {
            find_member(view, &mut next, (&gone, &kept), placer);
        }
        standbys.replace_silent(config, &mut next, group);
    }
    erasure::enforce(view, group, &mut next);
    next.members.iter_mut().for_each(|member| member.rack = view.map.rack_id(member.drive));
    if let Some(&CopyState::Stalled(Stall::BehindGateway { saved, .. })) =
        view.copy(group, group.primary)
    {
        next.behind.get_or_insert(saved);
    }
    // It came back in time to vote, so the group has all that it had.
    next.overruled.retain(|it| !(group.counts(it.drive) && view.is_serving(group)));
    loss::protect_newer_copies(view, group, &mut next);
    next.trusted.take_if(|_| view.is_serving(group));
    next.copies_written_off = !view.is_serving(group)
        && (group.copies_written_off || has_lost_its_copies(view, config, group));
    if view.is_serving(group) {
        next.tail_given_up_on.clear();
    } else if waits_in_vain(view, group) {
        next.tail_given_up_on.extend(loss::awaited_for_tail(view, group));
    }
    next.has_no_old_copy = has_no_old_copy(view, config, group, &next.members);
    let drives = next.members.iter().map(|member| member.drive);
    next.excused = drives.filter(|&drive| view.map.is_in_maintenance(drive)).collect();
    next.on_probation = limps::on_probation(view, &next);
    next.excused.extend(next.on_probation);
    next.excused.extend(standbys::excused(view, &next));
    next.excused.sort_unstable();
    next.primary = lone_survivor(view, group).unwrap_or(next.primary);
    next.forget_strangers();
    limps::avoid_slow_paths(view.map, &mut next);
    (next != *group).then(|| GroupRecord { config: group.config + 1, ..next })
}

/// A copy that could answer reads, were it the primary. It does not propose that itself, because it
/// cannot tell the others' silence from its own isolation.
fn lone_survivor(view: View, group: &GroupRecord) -> Option<DriveId> {
    match view.stall(group.id)? {
        &Stall::NoSecondCopy { survivor, .. } if !view.is_up(group.primary) => {
            Some(survivor).filter(|&drive| group.counts(drive) && view.is_up(drive))
        }
        _ => None,
    }
}

/// Whether an old copy and a witness could go on, and no counted copy is worth waiting for any more.
/// The group must miss them too, because this manager may be the one that is cut off.
fn has_lost_its_copies(view: View, config: &Config, group: &GroupRecord) -> bool {
    let Some(Stall::TooFewVotes { voters, outdated, missing }) = view.stall(group.id) else {
        return false;
    };
    let is_gone = |drive| match (view.condition(drive), view.map.duty(drive)) {
        _ if view.may_be_opening_at_home(drive) => false,
        (DriveCondition::Failed | DriveCondition::Replaced, _) => true,
        (DriveCondition::Up, _) | (_, Duty::Maintenance) => false,
        _ => view.absent_for(drive) >= config.rebuild_grace,
    };
    voters.iter().any(|&latest| !group.counts(latest))
        && group
            .counted()
            .all(|it| outdated.contains(&it) || (missing.contains(&it) && is_gone(it)))
}

/// No grace period ends this wait: a copy that returned after it would be overwritten.
fn waits_in_vain(view: View, group: &GroupRecord) -> bool {
    let missing = loss::awaited_for_tail(view, group);
    let is_away = |drive| !view.is_up(drive) && view.opening_anywhere(drive).is_none();
    let only_doubts = matches!(view.stall(group.id), Some(Stall::TailInDoubt { .. }));
    // One that has failed to open may only be late.
    let is_gone = |drive| {
        erasure::is_given_up(view, drive)
            || group.tail_given_up_on.contains(&drive)
            || (only_doubts && is_away(drive) && has_new_drive_in_its_slot(view, drive))
    };
    !missing.is_empty() && missing.iter().copied().all(is_gone)
}

/// Only an operator formats a drive. But any drive may just have taken a late one's name as the server
/// booted, and its count of starts is the last boot's until it is up. So every slot there must be accounted for.
fn has_new_drive_in_its_slot(view: View, drive: DriveId) -> bool {
    let other = view.bay(drive).and_then(|bay| bay.drive);
    let other = other.filter(|&it| it != drive && view.is_up(it));
    other.and_then(|it| view.map.drives.get(&it)).is_some_and(|record| {
        let starts = view.map.drives.get(&drive).map_or(0, |it| it.starts);
        // Release 2's records do not say which drive one has replaced.
        let is_new = record.replaces.contains(&(drive, starts)) || record.starts == 1;
        is_new && view.bays(record.shard.server).all(|bay| bay.drive.is_some())
    })
}

/// A change of the record pauses the group, so this is first said when some work is waiting for it.
fn has_no_old_copy(view: View, config: &Config, group: &GroupRecord, next: &[Member]) -> bool {
    let is_gone = |drive| {
        let is_long_away = !view.is_up(drive) && view.absent_for(drive) >= config.rebuild_grace;
        erasure::is_given_up(view, drive)
            || (is_long_away
                && (view.map.is_leaving(drive)
                    || view.map.notices.drained_while_away.contains(&drive))
                && view.opening_anywhere(drive).is_none())
    };
    // It may return after all, so merges wait for its rebuild, unless that needs the room which they free.
    // It stays a member, so they make no loss final.
    let is_being_filled = |it: &Member| {
        !it.was_counted && view.is_up(it.drive) && view.headroom(it.drive) == Headroom::Enough
    };
    let seems_gone = |drive| {
        matches!(view.condition(drive), DriveCondition::Failed | DriveCondition::Replaced)
            && !loss::restart_may_cure(view, drive)
            && (group.has_no_old_copy || !next.iter().any(is_being_filled))
    };
    // Without a witness it is the only third copy, and it cannot catch up until a merge has made room.
    let awaits_room = |drive| {
        group.witnesses.is_empty() && view.is_up(drive) && view.headroom(drive) != Headroom::Enough
    };
    let mut old = group.members.iter().filter(|it| it.was_counted && it.counted_since.is_none());
    group.relies_on_uncounted()
        && old.all(|it| is_gone(it.drive) || seems_gone(it.drive) || awaits_room(it.drive))
        && (group.has_no_old_copy || has_work_waiting(view, group))
}

/// Whether a merge, a move or a flattening waits for a copy that is out.
pub fn has_work_waiting(view: View, group: &GroupRecord) -> bool {
    let mut volumes = view.map.volumes_in(group.id).filter_map(|id| view.map.volumes.get(&id));
    (!group.may_merge()
        && view.map.layer_tasks_in(group.id).any(|it| it.merge.is_some() || it.carry.is_some()))
        || (!group.may_flatten() && volumes.any(|it| it.history.flattening))
}

/// A drive that was let go comes first if it may have a lost block. Otherwise it comes last, for when
/// its own old copy leaves no room for a new one.
fn find_member<'a>(
    view: View<'a>,
    next: &mut GroupRecord,
    members @ (_, kept): (&[Member], &[Member]),
    placer: &mut Option<Placer<'a>>,
) {
    if (erasure::is_damaged(view, next) && erasure::take_back(view, next, |_| true))
        || add_member(view, next, members, placer).is_some()
    {
        return;
    }
    let taken = racks(view, kept.iter().map(|member| member.drive));
    if taken.len() < COPIES && view.is_serving(next) {
        erasure::take_back(view, next, |drive| {
            !taken.contains(view.map.rack(drive)) && view.map.duty(drive) == Duty::InService
        });
    }
}

fn add_member<'a>(
    view: View<'a>,
    group: &mut GroupRecord,
    (gone, kept): (&[Member], &[Member]),
    placer: &mut Option<Placer<'a>>,
) -> Option<()> {
    let taken = racks(view, kept.iter().map(|member| member.drive));
    if taken.len() >= COPIES || !group.counted().any(|drive| view.is_up(drive)) {
        return None;
    }
    let evicted = match group.members.len() {
        ..erasure::MOST_MEMBERS => None,
        _ => Some(gone.iter().rfind(|member| {
            !group.awaits(member.drive) && erasure::may_unlist(view, group, member.drive)
        })?),
    };
    let placer = placer.get_or_insert_with(|| Placer::new(view, |_| true));
    let heir = (gone.iter())
        .filter_map(|member| placer.candidate(view.bay(member.drive)?.drive?))
        .filter(|heir| group.member(heir.drive).is_none())
        .find(|heir| !taken.contains(heir.rack) && !view.map.is_leaving(heir.drive));
    // A replacement drive is to hold what the old one did, unless that fits only elsewhere. And a
    // group that cannot serve for want of a second copy takes any drive, whose server then guards
    // the room that guests need.
    let is_stalled = matches!(view.stall(group.id), Some(Stall::NoSecondCopy { .. }));
    let chosen = (heir.filter(|heir| placer.has_room(heir.drive, group.id)))
        .or_else(|| placer.best_with_room(&taken, group.id))
        .or(heir)
        .or_else(|| placer.any_outside(&taken, group.id).filter(|_| is_stalled))?;
    // A copy that limps is better than one on a drive that is no fitter.
    let only_limps = group.on_probation.is_some() && gone.iter().all(|it| view.is_up(it.drive));
    let is_fitter = view.map.duty(chosen.drive) == Duty::InService;
    if (only_limps && !is_fitter) || group.member(chosen.drive).is_some() {
        return None;
    }
    placer.take_for(chosen, group.id);
    tracing::info!(group = %group.id, drive = %chosen.drive, "adding a member to rebuild onto");
    group.members.retain(|member| Some(member) != evicted);
    group.members.push(view.map.newcomer(chosen.drive));
    Some(())
}

/// The position of an unfinished new copy whose drive has run short of room. It is given up if it
/// can be made elsewhere, or if that drive's guests would otherwise be refused.
fn without_room<'a>(
    view: View<'a>,
    group: &GroupRecord,
    kept: &[Member],
    placer: &mut Option<Placer<'a>>,
) -> Option<usize> {
    // A lone survivor's successor may need whatever any other member holds.
    if group.members.len() <= COPIES || !view.is_serving(group) || group.has_one_whole_copy() {
        return None;
    }
    let is_heir = |drive| {
        let mut others = group.members.iter().filter(|other| other.drive != drive);
        others.any(|other| view.bay(other.drive).is_some_and(|bay| bay.drive == Some(drive)))
    };
    let mut fits_elsewhere = |member: &Member| {
        let others = kept.iter().filter(|other| *other != member);
        let taken = racks(view, others.map(|other| other.drive));
        let placer = placer.get_or_insert_with(|| Placer::new(view, |_| true));
        placer.best_with_room(&taken, group.id).is_some()
    };
    group.members.iter().position(|member| match (view.headroom(member.drive), group.moving) {
        (Headroom::Enough, _) => false,
        _ if member.was_counted || !erasure::may_unlist(view, group, member.drive) => false,
        (_, Some(moving)) => moving.to == member.drive,
        // A replacement drive would only be chosen again.
        (Headroom::Critical, None) if !is_heir(member.drive) => true,
        (_, None) => fits_elsewhere(member),
    })
}

/// The position of the member that the group can best do without.
fn surplus(view: View, config: &Config, group: &GroupRecord, gone: &[Member]) -> Option<usize> {
    if !view.is_serving(group) {
        return None;
    }
    let leaves_enough = |spare: &Member| {
        let others = group.counted().filter(|&drive| drive != spare.drive && view.is_up(drive));
        racks(view, others).len() >= COPIES
    };
    let is_spare = |spare: &Member| match group.moving {
        _ if spare.drive == group.primary => false,
        Some(Relocation { from, .. }) if spare.drive == from => leaves_enough(spare),
        Some(Relocation { to, .. }) if spare.drive == to => {
            spare.counted_since.is_none() && !is_welcome(view, config, to) && leaves_enough(spare)
        }
        Some(_) => gone.contains(spare) && leaves_enough(spare),
        None => leaves_enough(spare),
    };
    let spares = group.members.iter().enumerate().filter(|(_, member)| is_spare(member));
    let spares = spares.filter(|(_, member)| erasure::may_unlist(view, group, member.drive));
    let worst = spares.max_by_key(|(_, member)| {
        let drive = member.drive;
        (!view.is_up(drive), member.counted_since.is_none(), view.map.is_leaving(drive))
    });
    worst.map(|(position, _)| position)
}

/// Whether a move to it should go on. Nothing is at stake, so it is not waited for long.
fn is_welcome(view: View, config: &Config, drive: DriveId) -> bool {
    (view.is_up(drive) || view.absent_for(drive) < config.urgent_grace)
        && view.map.duty(drive) == Duty::InService
}

fn is_written_off(
    view: View,
    config: &Config,
    outages: &Outages,
    group: &GroupRecord,
    member: &Member,
) -> bool {
    match view.condition(member.drive) {
        DriveCondition::Up => {
            limps::is_given_up(view, config, group, member.drive)
                || view.copy(group, member.drive) == Some(&CopyState::LeftAlone)
                || has_no_room_to_return(view, group, member)
        }
        // Devices can change names at a boot, so what is in its slot may be a neighbour.
        DriveCondition::Failed | DriveCondition::Replaced
            if !view.may_be_opening_at_home(member.drive) =>
        {
            true
        }
        // This manager may be the one that is cut off, so the group must miss the drive too.
        _ => {
            let absent = view.absent_for(member.drive);
            let soon = absent >= config.urgent_grace.min(config.rebuild_grace);
            match (view.stall(group.id), view.map.duty(member.drive)) {
                (Some(Stall::NoSecondCopy { missing, .. }), duty)
                    if missing.contains(&member.drive) =>
                {
                    let is_given_up = matches!(duty, Duty::Draining | Duty::Removed);
                    soon && (is_given_up || !outages.may_bring_back(config, member.drive, missing))
                }
                _ if member.counted_since.is_some() => false,
                (_, Duty::Maintenance) => false,
                (_, Duty::Draining | Duty::Removed) => soon,
                _ => view.is_overdue(member.drive, config.rebuild_grace),
            }
        }
    }
}

/// A copy that was whole is back on a drive that has filled up meanwhile. It stops catching
/// up, to leave room for guests, so the group would stay on two copies for ever.
fn has_no_room_to_return(view: View, group: &GroupRecord, member: &Member) -> bool {
    let drive = member.drive;
    member.was_counted
        && group.moving.is_none()
        && !group.awaits(drive)
        && !group.excused.contains(&drive)
        && view.headroom(drive) != Headroom::Enough
        && view.headroom(group.primary) == Headroom::Enough
}
