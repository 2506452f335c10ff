//! Moving a volume to a new body: begin, carry, turn, carry again, end, and erase. A cancel turns back, and carries
//! the other way. journal/moving-a-volume.md argues the rules, and testing/model/src/moves checks them.
//!
//! Invariant: a body is left only when the other has every layer, on three copies that serve. Until the turn the
//! guest depends on nothing in the new body, so giving up costs nothing.

use std::collections::BTreeSet;

use holdfast_block::{GroupId, LayerId, VolumeId};
use holdfast_map::{Body, BodyRef, COPIES, NewBody};
use holdfast_wire::control::{Carry, LayerTask};

use super::stripes::{Placer, STRIPES_IN_A_DRIVE, stripes_for};
use super::{Step, checks, layers, lookup, pools, projects, unfinished, usage, volumes};
use crate::api::{Error, ErrorKind};
use crate::fleet::View;
use crate::mirror::{
    Edit, GivenUp, Key, Leftovers, Mirror, Move, PendingLayerTask, ProjectRecord, Record, Saving,
    Stage, VolumeRecord,
};
use crate::{Config, format_size};

/// A time that is further off than this shows that a clock has been set back.
const LONGEST_GRACE_S: u64 = 600;

/// Gives the id of the body that the volume has, or is to have. `begun` remembers the move that this call has planned.
pub fn begin(
    view: View,
    config: &Config,
    (name, pool, tier): (&str, Option<&str>, Option<&str>),
    entropy: u64,
    begun: &mut Option<u64>,
) -> Result<Step<VolumeId>, Error> {
    let map = view.map;
    let volume = lookup::volume(map, name)?;
    if let Some(own) = volume.history.last_move.as_ref().filter(|it| Some(it.id.0) == *begun) {
        return Ok(Step::Done(own.id));
    }
    checks::check_is_release_4(map, "a volume can move")?;
    let will_do = |it: &_| {
        pool.is_none_or(|name| map.pool_name(*it) == name)
            && tier.is_none_or(|tier| map.tier_of(*it) == tier)
    };
    let own = map.pool_of(volume);
    if let Some(moving) = volume.moving() {
        return match moving.given_up.is_none() && will_do(&map.goal_of(volume).unwrap_or(own)) {
            true => Ok(Step::Done(moving.id)),
            false => Err(is_moving(volume)),
        };
    }
    let goal = match will_do(&own) {
        true => own,
        false => pools::choose(view, (pool, tier), volume.holding_gateway(), |_| 0)?,
    };
    let id = volumes::id_after(map.last_volume, entropy)?;
    let mut body = Body { id, groups: place(view.of_pool(goal), config, volume, id) };
    if goal == own && body.groups.len() <= volume.spec.groups.len() {
        return Ok(Step::Done(volume.spec.body_id()));
    }
    // It may have filled its own drives, which get no room back until the end.
    let roomy =
        Vec::from_iter(body.groups.iter().copied().filter(|&it| !view.lacks_headroom(&[it])));
    if roomy.len() > volume.spec.groups.len() {
        body.groups = roomy;
    }
    check_may_leave(map, volume)?;
    check_may_enter(view.of_pool(goal), volume, &body)?;
    let (project, tier) = (map.project_of(volume), map.tier_of(goal));
    if tier != map.tier_of(own) {
        projects::check_tier_quota(map, &project, &tier, volume.spec.size_bytes.into())?;
    }
    let premises = (projects::tally(&project).into_iter().map(|slot| map.put(Record::Tally(slot))))
        .fold(map.guard(Key::Project(ProjectRecord::slot(&project.name))), Edit::and);
    let mut next = volume.clone();
    *next.history.last_move = Some(Box::new(Move {
        id,
        stage: Stage::Planned(body),
        first_round: LayerId(0),
        carried_below: LayerId(0),
        carrying: None,
        sealed_below: LayerId(0),
        sealing: None,
        has_turned: false,
        given_up: None,
    }));
    *begun = Some(id.0);
    // The body is in the map as soon as its id has been drawn. Otherwise a neighbour's gap could cover it.
    let planned = layers::save_without_tasks(map, next).saved(Saving::Afterwards);
    Ok(Step::Edit(planned.and(map.put(Record::LastVolume(id))).and(premises)))
}

/// As for a new volume of its size.
fn place(view: View, config: &Config, volume: &VolumeRecord, id: VolumeId) -> Vec<GroupId> {
    let size_bytes = volume.spec.size_bytes;
    let wanted = (size_bytes, stripes_for(config, view.group_count(), size_bytes));
    let mut placer = placer_for(view, config, volume);
    placer
        .spread(wanted, config)
        .unwrap_or_else(|| placer.place(wanted, volume.holding_gateway(), id.0))
}

/// A volume does not count twice in its own pool. One that is being filled is spread, however thin the pool is.
fn placer_for<'a>(view: View<'a>, config: &Config, volume: &VolumeRecord) -> Placer<'a> {
    let (body, groups) = volume.spec.main_body();
    let is_filling = groups.iter().filter_map(|it| view.map.groups.get(it)).any(|group| {
        let drive = view.map.drives.get(&group.primary);
        drive.is_some_and(|it| takes_much(view, (group.id, body), it.capacity_blocks))
    });
    let mut placer = Placer::new(view, 1, config);
    if is_filling {
        placer.discounted = u64::MAX;
    } else if view.pool == Some(view.map.pool_of(volume)) {
        placer.discounted = volume.spec.size_bytes;
    }
    placer
}

fn takes_much(view: View, (group, body): (GroupId, VolumeId), capacity_blocks: u64) -> bool {
    let blocks: u64 = view.fleet.ledger.layers_in(group, body).map(|it| it.data_blocks).sum();
    blocks > capacity_blocks / STRIPES_IN_A_DRIVE
}

/// The volumes that have grown until one group's share takes much of a drive, and that would now get at least twice
/// as many groups. One whose last move was cancelled is left alone.
pub fn outgrown<'a>(view: View<'a>, config: &Config) -> Vec<&'a VolumeRecord> {
    let (map, mut large) = (view.map, BTreeSet::new());
    for bay in view.reports().flat_map(|(_, report)| &report.drives) {
        let much = bay.capacity_blocks / STRIPES_IN_A_DRIVE;
        for group in bay.copies.iter().filter(|it| it.blocks > much).map(|it| it.group) {
            let is_large = |&body: &_| takes_much(view, (group, body), bay.capacity_blocks);
            large.extend(map.bodies_in(group).filter(is_large));
        }
    }
    let would_spread = |volume: &&VolumeRecord| {
        let last = volume.history.last_move.as_ref();
        let (size_bytes, pool) = (volume.spec.size_bytes, view.of_pool(map.pool_of(volume)));
        volume.trashed.is_none()
            && last
                .is_none_or(|it| it.stage == Stage::Over && it.given_up != Some(GivenUp::Cancelled))
            && placer_for(pool, config, volume)
                .spread((size_bytes, 2 * volume.spec.groups.len() - 1), config)
                .is_some()
    };
    large.into_iter().filter_map(|it| map.volume_with_body(it)).filter(would_spread).collect()
}

fn is_moving(volume: &VolumeRecord) -> Error {
    ErrorKind::Conflict.because(format!(
        "{} is being moved; wait until that is over, or cancel it. See `holdfast job list`",
        volume.own_name()
    ))
}

/// For whatever writes to a sealed layer.
pub fn check_is_still(volume: &VolumeRecord) -> Result<(), Error> {
    volume.moving().map_or(Ok(()), |_| Err(is_moving(volume)))
}

fn check_may_leave(map: &Mirror, volume: &VolumeRecord) -> Result<(), Error> {
    unfinished::check_whole(volume)?;
    checks::check_room_for_a_layer(volume)?;
    let history = &volume.history;
    let why = if history.flattening
        || matches!(history.leftovers, Leftovers::Checking | Leftovers::Dropping)
    {
        "it is being flattened; wait until that is over"
    } else if has_lost_data(map, volume) {
        "it has lost data, and nobody knows of which blocks. Copy what is left to a new volume instead"
    } else if !volume.doubts.is_empty() {
        "the map was rebuilt without some of its drives; bring those back, and rebuild it again"
    } else {
        return Ok(());
    };
    Err(ErrorKind::Conflict.because(format!("{} cannot move, because {why}", volume.spec.name)))
}

fn check_may_enter(goal: View, volume: &VolumeRecord, body: &Body) -> Result<(), Error> {
    let pool = goal.map.pool_name(goal.pool.unwrap_or_default());
    let (needed, room) = (usage::used_bytes(goal, volume).unwrap_or(0), usage::room_bytes(goal));
    if body.groups.is_empty() || !is_whole(goal, body.as_ref()) {
        Err(ErrorKind::Unavailable.because(format!(
            "the pool {pool} has too few groups that serve with {COPIES} copies; see `holdfast status`"
        )))
    } else if needed > room || goal.lacks_headroom(&body.groups) {
        Err(ErrorKind::Conflict.because(format!(
            "the pool {pool} is too full to take {}, which holds {}. It has room for {}; add drives to it first",
            volume.spec.name,
            format_size(needed),
            format_size(room)
        )))
    } else {
        Ok(())
    }
}

/// The groups that do not serve with three counted copies.
pub fn wanting<'a>(view: View<'a>, (_, groups): BodyRef<'a>) -> impl Iterator<Item = GroupId> {
    let is_whole = move |id: &GroupId| {
        view.map
            .groups
            .get(id)
            .is_some_and(|it| view.is_serving(it) && it.counted().count() >= COPIES)
    };
    groups.iter().copied().filter(move |id| !is_whole(id))
}

fn is_whole(view: View, body: BodyRef) -> bool {
    wanting(view, body).next().is_none()
}

pub fn has_lost_data(map: &Mirror, volume: &VolumeRecord) -> bool {
    let mut stripes = crate::mirror::stripes_of(volume.spec.all_bodies());
    stripes.any(|(group, body)| map.groups.get(&group).is_some_and(|it| it.loss_of(body).is_some()))
}

/// What is being carried at present: from which body to which, and beneath which layer.
pub fn round(volume: &VolumeRecord) -> Option<(BodyRef<'_>, BodyRef<'_>, LayerId)> {
    let (main, new) = (volume.spec.main_body(), volume.spec.new_body()?);
    Some(match new.until {
        Some(until) => (new.body.as_ref(), main, until),
        None => (main, new.body.as_ref(), new.from.unwrap_or(volume.moving()?.first_round)),
    })
}

/// The move's own layer tasks. `sealing` is what the main body would be told, if it had every layer.
pub fn add_tasks(volume: &mut VolumeRecord, sealing: &LayerTask, ends_permits: bool) {
    let Some((source, goal, below)) = round(volume) else { return };
    let [source, goal] = [source, goal].map(|(id, it)| Body { id, groups: it.to_vec() });
    let (spec, history) = (&volume.spec, &mut volume.history);
    let Some(moving) = history.last_move.as_mut() else { return };
    let pending = |body: &Body, layer_task| {
        Some(PendingLayerTask {
            layer_task: LayerTask { volume: body.id, ..layer_task },
            groups: body.groups.clone(),
        })
    };
    if let Some(NewBody { body, .. }) = spec.second_home()
        && (ends_permits
            || (moving.sealing.is_none() && moving.sealed_below < sealing.sealed_below))
    {
        moving.sealing = pending(body, sealing.clone());
    }
    let sealed_below =
        if source.id == spec.body_id() { history.sealed_below } else { moving.sealed_below };
    if moving.carrying.is_none() && moving.carried_below < below && below <= sealed_below {
        let (from, groups) = (moving.carried_below, goal.groups.clone());
        let carry =
            Some(Box::new(Carry { source, from, groups, may_use_headroom: moving.has_turned }))
                .into();
        moving.carrying =
            pending(&goal, LayerTask { sealed_below: below, carry, ..sealing.clone() });
    }
}

/// The step that is due.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Next {
    Carry,
    PrepareToTurn,
    Turn,
    End,
    Erase,
    GiveUp(GivenUp),
}

pub fn due(view: View, volume: &VolumeRecord) -> Option<Next> {
    let (moving, spec) = (volume.moving()?, &volume.spec);
    let is_free_to_stop = !moving.has_turned && moving.given_up.is_none();
    match &moving.stage {
        _ if is_free_to_stop && volume.trashed.is_some() => Some(Next::GiveUp(GivenUp::Deleted)),
        _ if is_free_to_stop && has_lost_data(view.map, volume) => {
            Some(Next::GiveUp(GivenUp::DataIsLost))
        }
        Stage::Planned(_) => volume.history.merging.is_none().then_some(Next::Carry),
        Stage::Turning => is_whole(view, round(volume)?.1).then_some(Next::Turn),
        Stage::Carrying => {
            let (source, goal, below) = round(volume)?;
            let is_carried = moving.carried_below >= below;
            if moving.has_turned {
                return (is_carried && is_whole(view, goal) && !has_lost_data(view.map, volume))
                    .then_some(Next::End);
            } else if view.lacks_headroom(goal.1) {
                return Some(Next::GiveUp(GivenUp::GoalIsFull));
            }
            // A source that is filling up has no room for all that the guest overwrites meanwhile.
            let is_spreading = view.map.goal_of(volume) == Some(view.map.pool_of(volume));
            let is_time = is_carried || is_spreading || view.lacks_headroom(source.1);
            (is_time && is_whole(view, goal) && is_holder_ready(view, volume))
                .then_some(Next::PrepareToTurn)
        }
        Stage::Ended { .. } if !moving.has_turned => Some(Next::Erase),
        Stage::Ended { kept_until, .. } => {
            let has_waited =
                !(1..=LONGEST_GRACE_S).contains(&kept_until.saturating_sub(view.fleet.unix_time));
            (is_whole(view, spec.main_body()) && (has_waited || have_readers_heard(view, volume)))
                .then_some(Next::Erase)
        }
        Stage::Erasing(_) | Stage::Over => None,
    }
}

/// Its streams to the new body are open, so the turn keeps no guest waiting.
pub fn is_holder_ready(view: View, volume: &VolumeRecord) -> bool {
    let report = view.map.lane_of(volume).and_then(|it| view.lane(it)?.get(&volume.spec.id));
    let is_ready = report.is_some_and(|it| {
        it.generation == volume.generation && *it.has_opened == volume.moving().map(|it| it.id)
    });
    !volume.is_attached() || is_ready
}

fn have_readers_heard(view: View, volume: &VolumeRecord) -> bool {
    let clones =
        volume.history.snapshots.iter().flat_map(|it| lookup::clones_of(view.map, (volume, it)));
    let served = clones.chain([volume]).flat_map(VolumeRecord::served);
    let mut lanes = served.filter_map(|(gateway, id)| view.map.lane_at(gateway, id));
    lanes.all(|lane| view.fleet.grants_known_to(lane) >= view.map.grants_changed(lane))
}

pub fn advance(view: View, config: &Config, volume: &VolumeRecord) -> Option<Edit> {
    let (map, mut next) = (view.map, volume.clone());
    let mut moving = next.history.last_move.take()?;
    let leave_layer = |next: &mut VolumeRecord| {
        layers::start_layer(map, next, layers::live(volume));
        next.spec.layer
    };
    moving.stage = match (due(view, volume)?, moving.stage) {
        (Next::GiveUp(why), _) => return Some(layers::save(map, given_up(map, volume, why))),
        // Whichever copy has the seal of this layer has also finished every merge.
        (Next::Carry, Stage::Planned(body)) => {
            moving.first_round = leave_layer(&mut next);
            next.spec.bodies.new = Some(Box::new(NewBody { body, from: None, until: None }));
            Stage::Carrying
        }
        (Next::PrepareToTurn, _) => Stage::Turning,
        (Next::Turn, _) => {
            let from = leave_layer(&mut next);
            next.spec.bodies.new.as_mut()?.from = Some(from);
            (moving.has_turned, moving.carrying) = (true, None);
            Stage::Carrying
        }
        (Next::End, _) => {
            let NewBody { body: mut left, until, .. } = *next.spec.bodies.new.take()?;
            if until.is_none() {
                std::mem::swap(&mut next.spec.groups, &mut left.groups);
                left.id = next.spec.bodies.main.replace(left.id).unwrap_or(next.spec.id);
                // So its clones and exports are sent new grants.
                next.history.end_permits_of_this_shape();
            }
            moving.sealing = None;
            Stage::Ended { left, kept_until: view.fleet.unix_time + config.move_grace.as_secs() }
        }
        (Next::Erase, Stage::Ended { left, .. }) => Stage::Erasing(left),
        _ => unreachable!("each of those is due in one stage"),
    };
    *next.history.last_move = Some(moving);
    Some(layers::save(map, next))
}

pub fn cancel(map: &Mirror, volume: &VolumeRecord) -> Result<Step<()>, Error> {
    let name = volume.own_name();
    let why = match volume.moving() {
        None | Some(Move { given_up: Some(_), .. }) => return Ok(Step::Done(())),
        Some(Move { stage: Stage::Ended { .. } | Stage::Erasing(_), .. }) => {
            "has moved already; move it back if need be"
        }
        Some(it) if it.has_turned && has_lost_data(map, volume) => {
            "has lost data, so neither place can be given up"
        }
        Some(_) => {
            checks::check_room_for_a_layer(volume)?;
            return Ok(Step::Edit(layers::save(map, given_up(map, volume, GivenUp::Cancelled))));
        }
    };
    Err(ErrorKind::Conflict.because(format!("{name} {why}")))
}

fn given_up(map: &Mirror, volume: &VolumeRecord, why: GivenUp) -> VolumeRecord {
    let Some(from) = volume.spec.second_home().and_then(|it| it.from) else {
        return abandoned(volume, why);
    };
    let mut next = volume.clone();
    layers::start_layer(map, &mut next, layers::live(volume));
    let until = Some(next.spec.layer);
    next.spec.bodies.new.iter_mut().for_each(|it| it.until = until);
    for moving in next.history.last_move.iter_mut() {
        (moving.given_up, moving.carried_below, moving.carrying) = (Some(why), from, None);
    }
    next
}

/// For a move that has not turned.
pub fn abandoned(volume: &VolumeRecord, why: GivenUp) -> VolumeRecord {
    assert!(volume.spec.second_home().is_none(), "what was written to the new body would be lost");
    let mut next = volume.clone();
    if let Some((moving, left)) = next.history.last_move.as_mut().zip(volume.other_body().cloned())
    {
        (moving.stage, next.spec.bodies.new) = (Stage::Ended { left, kept_until: 0 }, None);
        (moving.given_up, moving.carrying) = (Some(why), None);
    }
    next
}

/// Strikes a group from those that still hold the body that a move has left.
pub fn erased(map: &Mirror, volume: &VolumeRecord, body: VolumeId, group: GroupId) -> Option<Edit> {
    let mut left =
        volume.being_erased().filter(|it| it.id == body && it.groups.contains(&group))?.clone();
    let remembered = volumes::remember_delete(map, left.as_ref(), None);
    left.groups.retain(|&it| it != group);
    let (mut next, is_last) = (volume.clone(), left.groups.is_empty());
    next.history.last_move.as_mut()?.stage =
        if is_last { Stage::Over } else { Stage::Erasing(left) };
    let edit = if is_last {
        layers::save(map, next)
    } else {
        layers::save_without_tasks(map, next).saved(Saving::Never)
    };
    Some(edit.and(remembered))
}
