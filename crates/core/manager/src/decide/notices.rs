//! Draining, removing and servicing drives, servers and racks.
//!
//! Invariant: a drain or removal of working drives is refused unless what stays can hold three copies of
//! everything, nothing is removed while a group relies on it, a removal gives up no block unless it is told
//! to, and only one rack at a time has anything in maintenance. A call that ends a drain or a maintenance leaves none on any drive of its place.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::DriveId;

use super::placement::{self, FULLEST, racks};
use super::rebuild::has_work_waiting;
use super::{Step, erasure, loss, slots, tokens};
use crate::COPIES;
use crate::api::{DriveCondition, Duty, Error, ErrorKind, Place};
use crate::fleet::View;
use crate::mirror::{Edit, Limper, Mirror, Notices, Record, Scope, Window};

const LONGEST_MAINTENANCE: Duration = Duration::from_secs(7 * 24 * 3600);
/// A manager that has only just started has yet to hear from drives that are well.
const DEAD_AFTER: Duration = Duration::from_secs(3);

type Outcome = Result<Step<Place>, Error>;

pub fn drain(view: View, place: &Place) -> Outcome {
    let scope = slots::find(view, place)?;
    drain_or_end_waits(view, &scope, || holds_up_a_merge(view, &scope))
}

/// The consent is to the waits of the moment, so nothing of it outlasts them.
pub fn give_up(view: View, place: &Place) -> Outcome {
    let scope = slots::find(view, place)?;
    let drives = || view.map.drives_in(&scope);
    match loss::give_up_tails(view, drives())? {
        Some(edit) => Ok(Step::Edit(edit)),
        None if drives().all(|it| erasure::is_given_up(view, it)) => Ok(Step::Done(scope.place())),
        None => drain_or_end_waits(view, &scope, || true),
    }
}

fn drain_or_end_waits(view: View, scope: &Scope, is_awaited: impl Fn() -> bool) -> Outcome {
    let drives = || view.map.drives_in(scope);
    match draining(view, scope) {
        // Its copies have nowhere to go, so only the wait for them ends.
        Err(_) if drives().all(|drive| is_dead(view, drive)) && is_awaited() => {
            Ok(change(view.map, scope, |it| it.drained_while_away.extend(drives())))
        }
        notices => notices.map(|notices| change(view.map, scope, |it| *it = notices)),
    }
}

/// Or a flattening, or did so until a drain ended that.
fn holds_up_a_merge(view: View, scope: &Scope) -> bool {
    let mut groups = view.map.drives_in(scope).flat_map(|drive| view.map.groups_on(drive));
    groups.any(|id| has_work_waiting(view, &view.map.groups[&id]))
        || view.map.notices.drained_while_away.iter().any(|&it| view.map.covers(scope, it))
}

fn draining(view: View, scope: &Scope) -> Result<Notices, Error> {
    let mut notices = view.map.notices.clone();
    if notices.draining.insert(scope.clone()) {
        check_room_elsewhere(view, scope)?;
    }
    Ok(notices)
}

/// Begins a drain, at whose end the managers remove the place.
pub fn begin_removal(view: View, place: &Place) -> Result<Step<Scope>, Error> {
    let (map, scope) = (view.map, slots::find_to_remove(view, place)?);
    let is_noted = map.notices.draining.contains(&scope);
    if !is_noted && map.drives_in(&scope).all(|it| map.duty(it) == Duty::Removed) {
        return Ok(Step::Done(scope));
    }
    let mut notices = draining(view, &scope)?;
    notices.removing.extend(notices.draining.get(&scope).cloned());
    Ok(save(map, notices).map_or(Step::Done(scope), Step::Edit))
}

fn is_dead(view: View, drive: DriveId) -> bool {
    !view.is_up(drive) && view.is_overdue(drive, DEAD_AFTER)
}

/// Also lets back what has limped there, and undoes the removal of the whole place. A part that was removed by itself stays so: it may
/// have been switched off a moment ago, and still look fit to be given copies.
pub fn undrain(view: View, place: &Place) -> Outcome {
    let (map, scope) = (view.map, slots::find(view, place)?);
    check_no_wider_notice(map, &scope, map.notices.draining.iter(), "being drained")?;
    Ok(change(map, &scope, |notices| {
        notices.draining.retain(|other| !includes(map, &scope, other));
        notices.drained_while_away.retain(|&drive| !map.covers(&scope, drive));
        forget_limps(map, &scope, notices);
        if map.drives_in(&scope).all(|drive| notices.removed.contains(&drive)) {
            notices.removed.retain(|&drive| !map.covers(&scope, drive));
        }
    }))
}

pub fn remove(view: View, place: &Place, give_up_blocks: bool) -> Outcome {
    let (map, scope) = (view.map, slots::find_to_remove(view, place)?);
    let (copies, _) = erasure::copies_in(view, &scope);
    if copies > 0 {
        let remedy = match map.drives_in(&scope).all(|drive| map.is_leaving(drive)) {
            true => "wait until `holdfast status` says that nothing is left on it",
            false => "drain it first",
        };
        let why = format!("{place} still holds {copies} copies; {remedy}");
        return Err(ErrorKind::Conflict.because(why));
    }
    let is_news = map.drives_in(&scope).any(|drive| map.duty(drive) != Duty::Removed);
    if is_news && !give_up_blocks && erasure::may_have_lost_blocks(view, &scope) {
        return Err(ErrorKind::Conflict.because(format!(
            "every copy on {place} has been replaced, but it may have blocks that the others lack; \
             see `holdfast status`. If they cannot be had, or are not wanted, remove it with \
             --give-up-blocks, or in the API with ?give_up_blocks=true"
        )));
    }
    // Switched off with its vote, it would count as dark, and one more loss could stop the managers.
    // Only a drain takes the vote from one that runs.
    if map.drives_in(&scope).any(|drive| !map.is_leaving(drive) && !is_dead(view, drive)) {
        let why = format!("{place} is empty, but still in service; drain it first");
        return Err(ErrorKind::Conflict.because(why));
    }
    let electorates = [&map.electorate].into_iter().chain(&map.next_electorate);
    let is_emptied =
        |drive| view.is_up(drive) && map.duty(drive) == Duty::Draining && map.load(drive) == 0;
    let mut voters = electorates.flat_map(|it| it.voters()).map(|it| it.drive);
    if voters.any(|drive| map.covers(&scope, drive) && is_emptied(drive)) {
        let why = format!("{place} has yet to hand its votes to the other drives; try again");
        return Err(ErrorKind::Unavailable.because(why));
    }
    // Somebody may have ended its drain, and begun another that counts on it.
    if map.drives_in(&scope).any(|drive| !map.is_leaving(drive)) {
        check_room_elsewhere(view, &scope)?;
    }
    Ok(change(map, &scope, |notices| {
        notices.removed.extend(map.drives_in(&scope));
        forget_limps(map, &scope, notices);
        notices.draining.retain(|other| !includes(map, &scope, other));
        notices.drained_while_away.retain(|&drive| !map.covers(&scope, drive));
        notices.maintenance.retain(|other, _| !includes(map, &scope, other));
    }))
}

pub fn start_maintenance(view: View, place: &Place, window: Window) -> Outcome {
    let (map, scope) = (view.map, slots::find(view, place)?);
    if window.length.is_zero() || window.length > LONGEST_MAINTENANCE {
        let why = "maintenance lasts from a second to a week; for longer, drain it instead";
        return Err(ErrorKind::Invalid.because(why));
    }
    let is_other = |it: (&Scope, &Window)| it.1.token == window.token && it != (&scope, &window);
    if map.notices.maintenance.iter().any(is_other) {
        return Err(tokens::reused(window.token));
    }
    let holding = |scope| racks(view, map.drives_in(scope).filter(|&drive| map.load(drive) > 0));
    let mut others = map.notices.maintenance.keys().filter(|&other| *other != scope);
    if let Some(other) = others.find(|other| holding(other).union(&holding(&scope)).count() > 1) {
        return Err(ErrorKind::Conflict.because(format!(
            "{} is in maintenance in another rack, and a group can spare only one copy; end that \
             first",
            other.place()
        )));
    }
    Ok(change(map, &scope, |notices| _ = notices.maintenance.insert(scope.clone(), window)))
}

pub fn end_maintenance(view: View, place: &Place) -> Outcome {
    let (map, scope) = (view.map, slots::find(view, place)?);
    check_no_wider_notice(map, &scope, map.notices.maintenance.keys(), "in maintenance")?;
    Ok(change(map, &scope, |notices| {
        notices.maintenance.retain(|other, _| !includes(map, &scope, other));
    }))
}

pub fn pause_balancer(map: &Mirror, balancer_paused: bool) -> Step<()> {
    save(map, Notices { balancer_paused, ..map.notices.clone() }).map_or(Step::Done(()), Step::Edit)
}

/// Ends any maintenance whose time is up, and notes the return of drives that were drained as dead.
pub fn expire(view: View) -> Option<Edit> {
    let is_over = |window: &Window| view.time_left(window).is_zero();
    let ended = view.map.notices.maintenance.iter().find(|(_, window)| is_over(window));
    if ended.is_none() && !view.map.notices.drained_while_away.iter().any(|&it| view.is_up(it)) {
        return None;
    }
    let mut notices = view.map.notices.clone();
    notices.drained_while_away.retain(|&drive| !view.is_up(drive));
    if let Some((scope, _)) = ended {
        tracing::warn!("the maintenance of {} has run out", scope.place());
        notices.maintenance.remove(scope);
    }
    save(view.map, notices)
}

fn change(map: &Mirror, scope: &Scope, change: impl FnOnce(&mut Notices)) -> Step<Place> {
    let mut notices = map.notices.clone();
    change(&mut notices);
    save(map, notices).map_or(Step::Done(scope.place()), Step::Edit)
}

fn save(map: &Mirror, mut notices: Notices) -> Option<Edit> {
    notices.removing.retain(|it| notices.draining.contains(it));
    (notices != map.notices).then(|| map.put(Record::Notices(notices)))
}

fn forget_limps(map: &Mirror, scope: &Scope, notices: &mut Notices) {
    notices.limps.retain(|&limper, _| {
        matches!(limper, Limper::Path { .. })
            || map.drives_of(limper).any(|it| !map.covers(scope, it))
    });
}

fn includes(map: &Mirror, outer: &Scope, inner: &Scope) -> bool {
    map.drives_in(inner).all(|drive| map.covers(outer, drive))
}

fn check_no_wider_notice<'a>(
    map: &Mirror,
    scope: &Scope,
    mut notices: impl Iterator<Item = &'a Scope>,
    state: &str,
) -> Result<(), Error> {
    let overlaps = |other: &Scope| map.drives_in(scope).any(|drive| map.covers(other, drive));
    let Some(wider) = notices.find(|it| overlaps(it) && !includes(map, scope, it)) else {
        return Ok(());
    };
    let (place, wider) = (scope.place(), wider.place());
    Err(ErrorKind::Conflict.because(format!(
        "{place} is {state} as a part of {wider}, so nothing has changed; end that for all of {wider}"
    )))
}

/// Even an empty drive may be needed: it may be all that its rack has to rebuild onto.
///
/// What is dead is rebuilt in any case, as far as there is room, and draining it only ends the wait.
/// So that is refused only if three racks could not be had even with those that are merely silent.
fn check_room_elsewhere(view: View, scope: &Scope) -> Result<(), Error> {
    let has_some = |pool: &View| pool.drives().any(|it| view.map.covers(scope, it.0));
    // Once there are groups, a pool that has none needs no drives.
    let is_used = |pool: &View| pool.group_count() > 0 || view.map.groups.is_empty();
    view.pools().filter(has_some).filter(is_used).try_for_each(|it| check_room_in_pool(it, scope))
}

fn check_room_in_pool(view: View, scope: &Scope) -> Result<(), Error> {
    let (map, mut capacities) = (view.map, BTreeMap::<&str, f64>::new());
    let leaves = |drive| map.is_leaving(drive) || map.covers(scope, drive);
    let is_dead =
        map.drives_in(scope).filter(|&it| view.may_include(it)).all(|drive| is_dead(view, drive));
    for (drive, record) in view.drives() {
        // One that is away may turn out to have been replaced by another that is draining.
        let may_return =
            is_dead && map.load(drive) > 0 && view.condition(drive) == DriveCondition::Silent;
        if (view.is_up(drive) || may_return) && !leaves(drive) {
            *capacities.entry(&record.rack).or_default() += record.capacity_blocks as f64;
        }
    }
    let refuse = |why: String| {
        let (place, in_pool) = (scope.place(), view.in_pool());
        Err(ErrorKind::Conflict
            .because(format!("without {place} {why}{in_pool}; add drives first")))
    };
    if capacities.len() < COPIES {
        let left = capacities.len();
        return refuse(format!("only {left} racks would have working drives, for {COPIES} copies"));
    }
    let one_copy = placement::group_sizes(view).iter().sum::<f64>();
    let levels = placement::levels(&capacities, one_copy * COPIES as f64, one_copy);
    match levels.into_iter().find(|&(_, level)| level > FULLEST && !is_dead) {
        Some((rack, level)) => {
            refuse(format!("the drives of rack {rack} would be {:.0}% full", level * 100.0))
        }
        None => Ok(()),
    }
}
