//! An operator's decisions for groups that cannot restart by themselves: to trust the one copy that
//! survived, or to give their data up.
//!
//! Invariant: trusting a survivor marks nothing as lost, and accepting a loss marks all that cannot
//! be proven. A loss is refused for any group that could serve again without it.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{BLOCK_BYTES, DriveId, GroupId, Version};
use holdfast_map::{AcceptedLoss, GroupRecord, VolumeSpec};
use holdfast_wire::control::{CopyState, DriveState, Stall};

use super::placement::{Placer, Placers, racks};
use super::{Step, affected, erasure};
use crate::api::{AcceptLoss, Affected, DriveCondition, Duty, Error, ErrorKind};
use crate::fleet::View;
use crate::mirror::{Edit, Record};
use crate::wording::some;

/// They go in one transaction, which etcd limits.
const GROUPS_AT_ONCE: usize = 32;
/// A drive has 24 KB for each route that it saves.
const MOST_GROWN: usize = 1000;

/// Why a group cannot prove that it has every saved write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// This drive is still there and may have the proof, although the group cannot use it now.
    Awaits(DriveId),
    /// This copy has every saved write, or this witness has together with an old copy, unless a drive
    /// was restored from an image.
    Survivor(DriveId),
    /// No copy that answers has them all.
    Lost,
}

/// `None` if the group serves, or will without an operator's decision.
pub fn doubt(view: View, group: &GroupRecord) -> Option<Doubt> {
    let members = || group.members.iter().map(|member| member.drive);
    let keeps_watch = |drive| {
        group.awaits(drive) || !group.witnesses.is_empty() && !is_left_alone(view, group, drive)
    };
    let (survivor, unheard) = match view.stall(group.id) {
        // An open vote is given to old and empty copies too.
        Some(Stall::TooFewVotes { voters, missing, .. }) => match voters[..] {
            [survivor] if !group.open_vote => (Some(survivor), &missing[..]),
            _ => (None, &missing[..]),
        },
        Some(&Stall::NewestIsDamaged { intact }) => (Some(intact), &[][..]),
        Some(Stall::BehindGateway { .. }) => (None, &[][..]),
        // Such a member keeps watch, and will say so if it finds no way to go on.
        _ if members().any(|drive| keeps_watch(drive) && view.is_up(drive)) => {
            return None;
        }
        _ => (None, &[][..]),
    };
    let may_return = |&drive: &DriveId| match view.condition(drive) {
        // It takes part in the vote that follows an accepted loss, and may have what the group lacks.
        DriveCondition::Up if group.behind.is_some() && is_left_alone(view, group, drive) => false,
        DriveCondition::Up if is_left_alone(view, group, drive) => survivor.is_none(),
        DriveCondition::Up => unheard.contains(&drive) || has_yet_to_answer(view, group, drive),
        DriveCondition::Starting | DriveCondition::Hung => true,
        DriveCondition::Failed => restart_may_cure(view, drive),
        DriveCondition::Silent | DriveCondition::Replaced => false,
    };
    // Together with a witness, any member may be able to take the counted copies' place.
    let is_there = |drive| view.is_up(drive) || may_return(&drive);
    // One that has been replaced or relieved holds what the next drive has yet to fetch.
    let earlier = || group.pure_standbys().filter(|&it| group.may_hold_blocks(it));
    let has_witness = group.witnesses().chain(earlier()).any(is_there);
    let may_join = survivor.is_none() && members().any(is_there) && has_witness;
    // A witness can also prove a survivor, or repair it, but is no use alone.
    let witnesses = group.witnesses().filter(|_| survivor.is_some() || may_join);
    let witnesses = witnesses.chain(earlier().filter(|_| may_join));
    let members = members().filter(|_| group.has_one_whole_copy() || may_join);
    let awaited =
        group.counted().chain(witnesses).chain(members).find(may_return).map(Doubt::Awaits);
    Some(awaited.or(survivor.map(Doubt::Survivor)).unwrap_or(Doubt::Lost))
}

/// Whether it is an old copy that runs, and the group said why it stalls without having heard from it.
/// A stall names as missing only the drives that writes wait for.
fn has_yet_to_answer(view: View, group: &GroupRecord, drive: DriveId) -> bool {
    let Some(Stall::TooFewVotes { voters, outdated, .. }) = view.stall(group.id) else {
        return false;
    };
    let is_old_copy = group.member(drive).is_some_and(|it| it.was_counted) && !group.awaits(drive);
    is_old_copy && voters.is_empty() && !outdated.contains(&drive)
}

/// Such a copy takes no role until an operator lets it, but may be the only old copy that is left.
pub fn is_left_alone(view: View, group: &GroupRecord, drive: DriveId) -> bool {
    view.copy(group, drive) == Some(&CopyState::LeftAlone)
}

/// Whether it is a member that has the write for which the group has stopped. It answers no primary, but wins
/// the vote after an accepted loss.
pub fn is_left_alone_with_the_lost_write(view: View, group: &GroupRecord, drive: DriveId) -> bool {
    let head = view.copy_report(group, drive).map(|it| it.head);
    is_left_alone(view, group, drive)
        && group.member(drive).is_some_and(|it| it.was_counted)
        && group.behind.is_some()
        && head >= group.behind
}

/// Whether the drive failed while it was open, as after one failed flush. All that it had saved is
/// probably still on it. A drive that fails in its recovery is reported without its id.
pub fn restart_may_cure(view: View, drive: DriveId) -> bool {
    view.condition(drive) == DriveCondition::Failed
        && view.bay(drive).is_some_and(|bay| bay.drive == Some(drive))
}

/// Groups that need no such decision, or no longer do, are passed over. One that is refused holds up no
/// other: the refusal comes when they have all been restarted, and says so.
pub fn trust_survivors(view: View, ids: &[GroupId]) -> Result<Step<()>, Error> {
    let groups: BTreeMap<_, _> =
        ids.iter().map(|&id| Ok((id, find(view, id)?))).collect::<Result<_, Error>>()?;
    let (mut trusting, mut refused) = (Vec::new(), Vec::new());
    for (&id, group) in &groups {
        match with_trusted_survivor(view, group) {
            Ok(next) => trusting.extend(next),
            Err(refusal) => refused.push((id, refusal)),
        }
    }
    if !trusting.is_empty() {
        let batch = trusting.into_iter().take(GROUPS_AT_ONCE);
        return Ok(Step::Edit(batch.fold(Edit::default(), |edit, next| {
            tracing::warn!(group = %next.id, drive = ?next.trusted, "an operator trusts a survivor");
            edit.and(view.map.put(Record::Group(next)))
        })));
    }
    // The caller repeats the request for as long as some refusal may pass by itself.
    let first = refused.iter().min_by_key(|(_, it)| it.kind != ErrorKind::Unavailable);
    let Some((_, Error { kind, message, .. })) = first else { return Ok(Step::Done(())) };
    if groups.len() == 1 {
        return Err(kind.because(message));
    }
    let waiting = Vec::from_iter(refused.iter().map(|&(id, _)| id));
    Err(kind.because(format!(
        "{} of the {} groups have been restarted or did not need it, but not {}: {message}",
        groups.len() - waiting.len(),
        groups.len(),
        some("group", &waiting)
    )))
}

/// `None` if the group needs no such decision. A new config makes a stalled group peer again, and until it
/// has, nobody can say whether it needs one.
fn with_trusted_survivor(view: View, group: &GroupRecord) -> Result<Option<GroupRecord>, Error> {
    let id = group.id;
    let has_settled = view.is_serving(group) || view.stall(id).is_some();
    match doubt(view, group) {
        Some(Doubt::Survivor(drive)) if group.trusted != Some(drive) => {
            check_none_is_opening(view, group)?;
            // The stall was reported before it left. It would now be overruled with the others.
            if !view.is_up(drive) {
                return Err(ErrorKind::Conflict.because(format!(
                    "the managers do not hear drive {drive}, which {id} would go on from; bring it back"
                )));
            }
            let (config, trusted) = (group.config + 1, Some(drive));
            let mut next = GroupRecord { config, trusted, ..group.clone() };
            // Its report may be of the last config, but a stalled group's heads stand still.
            let mut copies = view.bay(drive).into_iter().flat_map(|bay| &bay.copies);
            let head = copies.find(|it| it.group == id).map_or(Version::ZERO, |it| it.head);
            // After an accepted loss such a drive is told by its history, but that goes on here.
            let let_go = group.let_go.iter().copied().filter(|&it| !view.is_up(it));
            overrule(view, &mut next, away(view, group).chain(let_go), head)?;
            Ok(Some(next))
        }
        None if group.trusted.is_none() && !has_settled => {
            Err(ErrorKind::Unavailable.because(format!(
                "{id} has yet to say whether it needs a survivor to be trusted; try again, or see \
                 `holdfast status`"
            )))
        }
        None | Some(Doubt::Survivor(_)) => Ok(None),
        Some(Doubt::Awaits(drive)) => Err(awaits(id, drive)),
        Some(Doubt::Lost) => {
            let why = format!("{id} has no counted copy to trust; see `holdfast status`");
            Err(ErrorKind::Conflict.because(why))
        }
    }
}

/// The next batch of groups that are to stop waiting for the last writes on those of the drives that are away.
pub fn give_up_tails(
    view: View,
    drives: impl Iterator<Item = DriveId>,
) -> Result<Option<Edit>, Error> {
    let mut changed = BTreeMap::new();
    for drive in drives.filter(|&drive| !view.is_up(drive)) {
        let waits = |group: &&GroupRecord| {
            // One that has just had another drive given up has yet to say what it still waits for.
            let may_wait = !group.tail_given_up_on.is_empty() && view.stall(group.id).is_none();
            !group.tail_given_up_on.contains(&drive)
                && (awaited_for_tail(view, group).contains(&drive)
                    || (may_wait && !view.is_serving(group) && group.may_hold_blocks(drive)))
        };
        for group in view.map.groups_listing(drive).map(|id| &view.map.groups[&id]).filter(waits) {
            if let Some(opening) = view.opening_anywhere(drive) {
                let why = format!("drive {drive} may be returning. {}", opening.advice());
                return Err(ErrorKind::Unavailable.because(why));
            }
            let next = || GroupRecord { config: group.config + 1, ..group.clone() };
            changed.entry(group.id).or_insert_with(next).tail_given_up_on.insert(drive);
        }
    }
    let batch = changed.into_values().take(GROUPS_AT_ONCE);
    Ok(batch.map(|next| view.map.put(Record::Group(next))).reduce(Edit::and))
}

/// The members and witnesses that nobody can ask whether they have more than those that go on.
fn away(view: View, group: &GroupRecord) -> impl Iterator<Item = DriveId> {
    group.drives().filter(move |&drive| group.may_hold_blocks(drive) && !view.is_up(drive))
}

/// An operator overrules only drives that are known to be away.
fn check_none_is_opening(view: View, group: &GroupRecord) -> Result<(), Error> {
    let mut drives = away(view, group).chain(group.let_go.iter().copied());
    drives.find_map(|drive| view.opening_where_expected(drive)).map_or(Ok(()), |opening| {
        let why = format!("{} lacks a drive that may be returning. {}", group.id, opening.advice());
        Err(ErrorKind::Unavailable.because(why))
    })
}

/// A duplicate or a displaced drive takes no part, so the group would go on without all that it holds.
fn check_none_stands_aside(view: View, group: &GroupRecord) -> Result<(), Error> {
    let mut bays =
        view.reports().flat_map(|(_, it)| it.drives.iter().map(move |bay| (&it.server, bay)));
    let aside = bays.find(|(_, bay)| {
        matches!(bay.state, DriveState::Unopened(_))
            && bay.arrival.is_some_and(|found| away(view, group).any(|it| it == found.drive))
    });
    aside.map_or(Ok(()), |(server, bay)| {
        Err(ErrorKind::Conflict.because(format!(
            "{server}:{} has data of {} that would be given up, since that drive is not believed. To \
             use it, adopt it as `holdfast status` says. To go on without it, take it out of its server",
            bay.slot, group.id
        )))
    })
}

/// A record has room for only so many names, and only those of drives that an operator has removed make
/// way. Any other may come back, even one that has failed or been replaced.
fn overrule(
    view: View,
    next: &mut GroupRecord,
    drives: impl Iterator<Item = DriveId>,
    went_on_from: Version,
) -> Result<(), Error> {
    let drives = Vec::from_iter(drives);
    if next.overrule(&drives, went_on_from) {
        return Ok(());
    }
    next.overruled.retain(|it| view.map.duty(it.drive) != Duty::Removed);
    if next.overrule(&drives, went_on_from) {
        return Ok(());
    }
    let spare = next.overruled.iter().filter(|it| !view.is_left_alone(next.id, it.drive));
    let oldest = spare.take(drives.len()).map(|it| it.drive.to_string());
    Err(ErrorKind::Conflict.because(format!(
        "{} has gone on without {} drives that may return with newer writes, and can keep track of \
         no more. Give some up with `holdfast remove`, and try again. The oldest: {}",
        next.id,
        next.overruled.len(),
        Vec::from_iter(oldest).join(", ")
    )))
}

/// The drives that hold writes which their groups have gone on without.
pub fn left_alone(view: View<'_>) -> impl Iterator<Item = (GroupId, DriveId)> {
    view.reports().flat_map(|(_, report)| &report.drives).flat_map(|bay| {
        let copies = bay.copies.iter().filter(|copy| copy.state == CopyState::LeftAlone);
        copies.filter_map(|copy| Some((copy.group, bay.drive?)))
    })
}

/// Names the members that have found by themselves that the group lacks saved writes, so that they stay
/// left alone once they have been rebuilt elsewhere. The group stops if one can name such a write.
pub fn protect_newer_copies(view: View, group: &GroupRecord, next: &mut GroupRecord) {
    let is_new = |&drive: &DriveId| erasure::is_yet_to_be_named(view, group, drive);
    let mut drives = Vec::from_iter(group.members.iter().map(|it| it.drive).filter(is_new));
    let lacking = drives.iter().filter_map(|&drive| Some(view.bay(drive)?.marks.of(group))).max();
    next.behind = next.behind.or(lacking.filter(|&write| write != Version::ZERO));
    // Such a copy may be the last of all the data that was given up.
    if group.lost.is_some() {
        let old = erasure::let_go(view, group).filter(|(_, copy)| copy.predates_a_loss(group));
        drives.extend(old.map(|(drive, _)| drive).filter(|&it| !group.names_as_overruled(it)));
    }
    let displaced = view.fleet.displaced_copies(group.id).filter(|&it| view.is_up(it));
    drives.extend(displaced.filter(|&it| !group.names_as_overruled(it)));
    // Such a copy may have taken operations of this config before it found out.
    next.config = group.config + 1;
    // If there is no room for their names, the gate keeps them.
    let _ = overrule(view, next, drives.into_iter(), Version::ZERO);
    next.config = group.config;
}

/// Lets those copies be overwritten or erased. It marks nothing as lost, and spares any other that
/// has yet to return.
fn discard_newer(view: View, request: &AcceptLoss) -> Result<Step<Affected>, Error> {
    if request.keep_old_data || request.distrust_survivors {
        return Err(ErrorKind::Invalid.because(
            "discarding newer copies accepts no new loss, so it cannot keep old data or distrust \
             survivors; ask for one thing at a time",
        ));
    }
    let (found, mut changed): (BTreeSet<_>, _) = (left_alone(view).collect(), BTreeMap::new());
    for &id in &request.groups {
        let group = find(view, id)?;
        let mut next = GroupRecord { config: group.config + 1, ..group.clone() };
        next.overruled.retain(|it| !found.contains(&(id, it.drive)));
        // A gateway that was told of those writes stops the group again.
        let discarded = group.overruled.iter().filter(|it| found.contains(&(id, it.drive)));
        let mut copies = discarded.filter_map(|it| view.bay(it.drive)).flat_map(|bay| &bay.copies);
        next.behind.take_if(|write| copies.any(|it| it.group == id && it.head >= *write));
        changed.extend((next.overruled != group.overruled).then_some((id, next)));
    }
    if changed.is_empty() || request.dry_run {
        let groups = request.groups.iter().copied().collect();
        return Ok(Step::Done(affected::by_groups(view.map, &groups)));
    }
    let batch = changed.into_values().take(GROUPS_AT_ONCE);
    Ok(Step::Edit(batch.fold(Edit::default(), |edit, next| {
        tracing::warn!(group = %next.id, "an operator gives up a copy with newer writes");
        edit.and(view.map.put(Record::Group(view.succeed(next))))
    })))
}

/// `first_configs` remembers the config in which this request found each group.
pub fn accept(
    view: View,
    request: &AcceptLoss,
    first_configs: &mut BTreeMap<GroupId, u32>,
) -> Result<Step<Affected>, Error> {
    if request.discard_newer {
        return discard_newer(view, request);
    }
    let mut pending = BTreeMap::new();
    for &id in &request.groups {
        let group = find(view, id)?;
        if group.history_from <= *first_configs.entry(id).or_insert(group.config) {
            check_is_lost(view, group, request)?;
            check_none_stands_aside(view, group)?;
            check_none_is_opening(view, group)?;
            pending.insert(id, group);
        }
    }
    if pending.is_empty() || request.dry_run {
        let groups = request.groups.iter().copied().collect();
        return Ok(Step::Done(affected::by_groups(view.map, &groups)));
    }
    let (mut edit, mut placers) = (Edit::default(), Placers::default());
    for group in pending.into_values().take(GROUPS_AT_ONCE) {
        let next = after_loss(view, group, request.keep_old_data, placers.of(view, *group.pool))?;
        tracing::warn!(group = %group.id, loss = ?next.lost, "an operator is accepting a loss");
        edit = edit.and(view.map.put(Record::Group(next)));
    }
    Ok(Step::Edit(edit))
}

fn check_is_lost(view: View, group: &GroupRecord, request: &AcceptLoss) -> Result<(), Error> {
    let id = group.id;
    // Any new config makes a stalled group peer again, and a manager may just have added a member.
    let is_peering =
        |it| view.is_up(it) && matches!(view.copy(group, it), None | Some(CopyState::Peering));
    let why = match doubt(view, group) {
        Some(Doubt::Lost) => return Ok(()),
        Some(Doubt::Survivor(_)) if request.distrust_survivors => return Ok(()),
        Some(Doubt::Awaits(drive)) => return Err(awaits(id, drive)),
        Some(Doubt::Survivor(drive)) => format!(
            "{id} has lost nothing, unless drive {drive} was restored from an image. Run \
             `holdfast trust-survivor {id}`, or add --distrust-survivors if it was"
        ),
        None if !view.is_serving(group) && group.members.iter().any(|it| is_peering(it.drive)) => {
            return Err(ErrorKind::Unavailable.because(format!(
                "{id} has yet to say whether it has lost its history; try again, or see `holdfast status`"
            )));
        }
        None => format!(
            "{id} has not lost its history, so there is no loss to accept; see `holdfast status`"
        ),
    };
    Err(ErrorKind::Conflict.because(why))
}

fn after_loss<'a>(
    view: View<'a>,
    group: &GroupRecord,
    keep_old_data: bool,
    placer: &mut Placer<'a>,
) -> Result<GroupRecord, Error> {
    let id = group.id;
    let drives = group.members.iter().map(|member| member.drive);
    let mut survivors: Vec<_> = drives.filter(|&drive| view.is_up(drive)).collect();
    // The first will lead, and a primary always hears itself, so the best copy goes first.
    survivors.sort_by_key(|&drive| !group.counts(drive));

    let mut padded = view.map.skip_missed_configs(group.clone());
    while !padded.suffices(&survivors) {
        let taken = racks(view, survivors.iter().copied());
        let chosen = placer.any_outside(&taken, id).ok_or_else(|| {
            ErrorKind::Conflict.because(format!(
                "{id} needs working drives in two racks; start or replace one, then try again"
            ))
        })?;
        placer.take_for(chosen, id);
        padded.members.push(view.map.newcomer(chosen.drive));
        survivors.push(chosen.drive);
    }
    let next = padded.after_accepting_loss(&survivors);
    let mut next = next.map_err(|why| ErrorKind::Conflict.because(format!("{id}: {why}")))?;
    let has_never_served = group.is_new();
    if has_never_served {
        return Ok(next);
    }
    overrule(view, &mut next, away(view, group), Version::ZERO)?;
    // Configs count from 1, so believing all of them leaves out only the blocks that are absent.
    let believed_from = if keep_old_data { 1 } else { next.config };
    let loss = AcceptedLoss {
        last_volume: view.map.last_volume,
        believed_from,
        permits_from: view.map.version().map_or(0, |version| version.revision),
        grown: Vec::new(),
    };
    next.lost = Some(group.lost.iter().fold(loss, AcceptedLoss::and));
    Ok(next)
}

/// What must come before a volume grows: each of its groups that has lost data learns where the volume
/// ended, since beyond that an absent block is no lost one. `None` once they all serve with that knowledge.
pub fn bound_losses(view: View, volume: &VolumeSpec) -> Result<Option<Edit>, Error> {
    let groups = crate::mirror::stripes_of(volume.homes());
    let groups = groups.filter_map(|(id, body)| Some((view.map.groups.get(&id)?, body)));
    let (mut edits, mut unsettled) = (Vec::new(), None);
    let mut bounded = BTreeSet::new();
    for (group, body, loss) in groups.filter_map(|(it, body)| Some((it, body, it.loss_of(body)?))) {
        // A group that has both of its bodies takes two edits.
        if loss.grown.iter().any(|&(grown, _)| grown == body) || !bounded.insert(group.id) {
            unsettled = unsettled.or((!view.is_serving(group)).then_some(group.id));
            continue;
        }
        let mut loss = loss.clone();
        loss.grown.retain(|(id, _)| view.map.volume_with_body(*id).is_some());
        if loss.grown.len() >= MOST_GROWN {
            return Err(ErrorKind::Conflict.because(format!(
                "{MOST_GROWN} volumes have grown since {} lost data, and it can keep track of no \
                 more. Copy {} to a larger volume instead",
                group.id, volume.name
            )));
        }
        loss.grown.push((body, volume.size_bytes / BLOCK_BYTES as u64));
        let next = GroupRecord { config: group.config + 1, lost: Some(loss), ..group.clone() };
        edits.push(view.map.put(Record::Group(view.succeed(next))));
    }
    match (edits.into_iter().take(GROUPS_AT_ONCE).reduce(Edit::and), unsettled) {
        (None, Some(id)) => Err(ErrorKind::Unavailable.because(format!(
            "{} can grow only while {id} serves, because that has lost data; see `holdfast status`",
            volume.name
        ))),
        (edit, _) => Ok(edit),
    }
}

fn find(view: View<'_>, id: GroupId) -> Result<&GroupRecord, Error> {
    view.map.groups.get(&id).ok_or_else(|| {
        ErrorKind::NotFound.because(format!("there is no group {id}; see `holdfast status`"))
    })
}

fn awaits(group: GroupId, drive: DriveId) -> Error {
    ErrorKind::Conflict.because(format!(
        "drive {drive} of {group} is still there, and may bring the data back; `holdfast status` \
         says how. If it cannot, take it out of its server first"
    ))
}

/// The drives without which the group does not go on, since they may have its last writes or the blocks beneath.
pub fn awaited_for_tail<'a>(view: View<'a>, group: &GroupRecord) -> &'a [DriveId] {
    match view.stall(group.id) {
        Some(Stall::SurvivorIsDamaged { missing, .. } | Stall::TailInDoubt { missing }) => missing,
        _ => &[],
    }
}
