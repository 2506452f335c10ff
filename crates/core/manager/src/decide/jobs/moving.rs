//! How far a move has got, and what it waits for. Invariant: nothing here decides anything.

use holdfast_block::{GroupId, VolumeId};
use holdfast_map::BodyRef;

use super::progress::Progress;
use crate::api::Copied;
use crate::decide::{lookup, moves, usage};
use crate::fleet::View;
use crate::mirror::{GivenUp, Move, Stage, VolumeRecord};
use crate::wording::some;

pub(super) fn progress(view: View, volume: &VolumeRecord, body: VolumeId) -> Progress {
    match volume.history.last_move.as_deref().filter(|it| it.id == body) {
        Some(moving) if moving.stage != Stage::Over => {
            Progress::Awaits(awaited(view, volume, moving))
        }
        Some(_) => Progress::Ended { is_done: volume.spec.body_id() == body },
        None if volume.spec.body_id() == body => Progress::Ended { is_done: true },
        None => Progress::Unknown,
    }
}

pub fn awaited(view: View, volume: &VolumeRecord, moving: &Move) -> String {
    let gateway = lookup::gateway_name(view.map, volume);
    let to_be_whole = |body| {
        let groups = Vec::from_iter(moves::wanting(view, body));
        (!groups.is_empty())
            .then(|| format!("{} to serve with three copies", some("group", &groups)))
    };
    let next_step = || "the managers' next step to be saved".to_owned();
    let Some((source, goal, below)) = moves::round(volume) else {
        return match &moving.stage {
            Stage::Planned(_) if volume.history.merging.is_some() => {
                "a merge of its layers to finish".into()
            }
            Stage::Ended { .. } if moving.has_turned => to_be_whole(volume.spec.main_body())
                .unwrap_or_else(|| "its gateways to hear that the move has ended".into()),
            Stage::Erasing(left) => {
                format!("{} to free the space that it has left", some("group", &left.groups))
            }
            _ => next_step(),
        };
    };
    let is_stalled = |id: &GroupId| view.map.groups.get(id).is_none_or(|it| !view.is_serving(it));
    let is_damaged = |id: &GroupId| {
        let bay = view.map.groups.get(id).and_then(|it| view.bay(it.primary));
        bay.is_some_and(|it| it.losses.iter().any(|it| (it.group, it.volume) == (*id, source.0)))
    };
    let among = |is_so: &dyn Fn(&GroupId) -> bool| {
        Some(Vec::from_iter(source.1.iter().copied().filter(is_so))).filter(|it| !it.is_empty())
    };
    let pool = view.map.pool_name(view.map.pool_of_group(goal.1[0]));
    if moving.has_turned && moves::has_lost_data(view.map, volume) {
        "nothing: it has lost data, so it stays in both places. Copy what is left to a new volume"
            .into()
    } else if let Some(wanting) = to_be_whole(goal) {
        wanting
    } else if moving.carried_below >= below {
        match moving.has_turned || moves::is_holder_ready(view, volume) {
            true => next_step(),
            false => format!("gateway {gateway} to reach the pool {pool}"),
        }
    } else if let Some(groups) = among(&is_stalled) {
        format!("{} to serve", some("group", &groups))
    } else if volume.history.vacated_below < below {
        format!("gateway {gateway} to save its writes")
    } else if moving.carrying.is_none() {
        "its groups to seal what is to be copied".into()
    } else if view.lacks_headroom(goal.1) {
        format!("its data to be copied to the pool {pool}, which is nearly full")
    } else if let Some(groups) = among(&is_damaged) {
        format!(
            "its data to be copied to the pool {pool}, with damaged blocks in {}",
            some("group", &groups)
        )
    } else {
        format!(
            "its data to be copied {}to the pool {pool}",
            if moving.given_up.is_some() { "back " } else { "" }
        )
    }
}

pub fn copied(view: View, volume: &VolumeRecord) -> Option<Copied> {
    let (source, goal, _) = moves::round(volume)?;
    let held_by = |(body, groups): BodyRef| {
        let layers = groups.iter().flat_map(|&group| view.fleet.ledger.layers_in(group, body));
        usage::bytes(
            layers
                .filter(|it| volume.spec.home_of(it.layer).0 == source.0)
                .map(|it| it.data_blocks)
                .sum(),
        )
    };
    let total_bytes = held_by(source);
    Some(Copied { bytes: held_by(goal).min(total_bytes), total_bytes })
}

pub fn why_given_up(volume: &VolumeRecord) -> Option<&'static str> {
    Some(match volume.history.last_move.as_ref()?.given_up? {
        GivenUp::Cancelled => return None,
        GivenUp::GoalIsFull => {
            "the pool that it was moving to has filled up; add drives to that, and move it again"
        }
        GivenUp::DataIsLost => "one of its groups has lost data",
        GivenUp::Deleted => "the volume was deleted",
        GivenUp::MapWasLost => "the map was rebuilt without the end of the move; move it again",
    })
}
