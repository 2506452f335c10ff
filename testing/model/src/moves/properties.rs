//! What must hold in every state, and what some run must get into.

use super::state::{
    ABSENT, BODIES, FIRST, GARBLED, GATEWAYS, Homes, NEW, OLD, Phase, State, topmost,
};
use super::{BodyStep, Decision, GatewayStep, Moves, Step};

type Condition = (&'static str, fn(&Moves, &State) -> bool);

pub const ALWAYS: [Condition; 8] = [
    ("only a delete ends a volume, and for good", |_, state| {
        (state.map.phase == Phase::Deleted) == state.was_deleted
    }),
    ("saved stays saved", |_, state| {
        state.was_deleted || is_as_new(on_the_drives(state, state.map.homes), state.saved)
    }),
    ("reads are fresh", |model, state| {
        // Force discards the first gateway's unsaved writes, but not the second's.
        let least = |id: usize| state.gateways[id..].iter().map(|it| it.acknowledged).max();
        (0..GATEWAYS).all(|id| {
            let least = state.saved.max(least(id).unwrap_or(ABSENT));
            model.read_volume(state, id).is_none_or(|block| is_as_new(block, least))
        })
    }),
    ("snapshots never change", |model, state| {
        snapshots(state).all(|(writing, block)| {
            let read = |in_new| model.read(state, Homes { writing, in_new }, |_| true);
            read(state.map.homes.in_new) == Some(block)
                && read(state.born_in_new).is_none_or(|it| it == block)
        })
    }),
    ("a body is erased only when the other has everything", |_, state| {
        let has_everything = |body| {
            let homes = state.map.homes.all_in(body);
            let is_there = |(writing, it)| on_the_drives(state, Homes { writing, ..homes }) == it;
            is_as_new(on_the_drives(state, homes), state.saved) && snapshots(state).all(is_there)
        };
        state.was_deleted
            || (0..BODIES).all(|it| !state.bodies[1 - it].is_erased || has_everything(it))
    }),
    ("each layer has one owner", |model, state| {
        let homes = state.map.homes;
        let writers = (0..GATEWAYS).filter(|&id| model.may_serve(state, id));
        writers.filter_map(|id| state.gateways[id].grant).all(|grant| {
            grant.writing <= homes.writing && grant.writing_body() == homes.of(grant.writing)
        })
    }),
    ("with room, the move can finish", |model, state| {
        let mut state = *state;
        state.bodies[NEW].is_full = false;
        state.map.phase != Phase::Moving { goal: NEW as u8 }
            || ends_in(model, state, Decision::Turn, NEW)
    }),
    ("without room, it can be cancelled", |model, state| {
        let mut state = *state;
        state.bodies[NEW].is_full = true;
        !matches!(state.map.phase, Phase::Moving { .. })
            || ends_in(model, state, Decision::Cancel, OLD)
    }),
];

pub const SOMETIMES: [Condition; 3] = [
    ("a write to the old body is carried to the new", |_, state| {
        state.bodies[OLD].is_erased && has_carried_a_write(state, NEW, !state.born_in_new)
    }),
    ("a write to the new body is carried back", |_, state| {
        state.bodies[NEW].is_erased && has_carried_a_write(state, OLD, state.born_in_new)
    }),
    ("a guest writes to the new body while it retains a write to the old", |_, state| {
        state.gateways.iter().any(|gateway| {
            let retains = |layers: u8| {
                (0..)
                    .zip(gateway.retained)
                    .any(|(layer, it)| it != ABSENT && layers >> layer & 1 == 1)
            };
            retains(state.born_in_new) && retains(!state.born_in_new)
        })
    }),
];

fn is_as_new(block: u8, least: u8) -> bool {
    block != GARBLED && block >= least
}

/// What would be found after a power cut that took the hypervisors too.
fn on_the_drives(state: &State, homes: Homes) -> u8 {
    topmost(0..=homes.writing, |it| state.bodies[homes.of(it)].durable.blocks[usize::from(it)])
}

/// The top layer of each that is ready, and what it must have.
fn snapshots(state: &State) -> impl Iterator<Item = (u8, u8)> {
    let first = (state.map.snapshots & 1 == 1).then_some((0, FIRST));
    let second = state.map.second_snapshot().zip(state.second_snapshot);
    first.into_iter().chain(second).filter(|_| !state.was_deleted)
}

fn has_carried_a_write(state: &State, body: usize, layers: u8) -> bool {
    let mut blocks = (0..).zip(state.bodies[body].durable.blocks);
    !state.was_deleted && blocks.any(|(layer, block)| block > FIRST && layers >> layer & 1 == 1)
}

/// Whether the move ends there and the other body is erased, if there are no more faults and a
/// deposed gateway does nothing to help.
fn ends_in(model: &Moves, mut state: State, decision: Decision, goal: usize) -> bool {
    use {BodyStep::*, GatewayStep::*};
    let holder = |step| Step::Gateway(state.map.holder.into(), step);
    let vacating = |body| [holder(Open(body)), Step::Body(body, Save), holder(Release(body))];
    let first =
        [Decision::PrepareToTurn, decision].map(Step::Manager).into_iter().chain([holder(Hear)]);
    let first = first.chain([vacating(OLD), vacating(NEW)].into_iter().flatten());
    for step in first.chain([Step::Body(1 - goal, Seal)]) {
        model.take(&mut state, step);
    }
    loop {
        model.take(&mut state, Step::Body(goal, Copy));
        if model.take(&mut state, Step::Body(goal, Carry)).is_none() {
            break;
        }
    }
    for step in [Step::Body(goal, Save), Step::Manager(Decision::End), Step::Body(1 - goal, Erase)]
    {
        model.take(&mut state, step);
    }
    state.map.phase == Phase::Ended { goal: goal as u8 } && state.bodies[1 - goal].is_erased
}
