//! Two calls under a live fork, with the network split in any way.
//!
//! Invariant: once a change has been answered under one map, no later call is answered from the other.
//!
//! The first call changes the first map. The second arrives after the first has been answered, at a
//! manager whose etcd lacks that change. [`splits`](crate::splits) has the groups' side of a fork.

use stateright::{Model, Property};

use crate::Verdict;

const MANAGERS: usize = 5;

/// One bit for each manager.
type Set = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A change is answered once most managers have testified that they follow it.
    MostFollow,
    /// They are asked after the drives have noted it.
    FollowAfterNoting,
    /// A call is decided once most managers have testified to nothing that the map lacks.
    MostAgree,
    /// They are asked after the call has arrived.
    AgreeAfterArrival,
    /// A manager that has restarted says nothing until the drives have confirmed its map.
    ConfirmedFirst,
}

#[derive(Clone, Debug)]
pub struct Answers {
    pub without: Option<Rule>,
    pub managers: usize,
}

/// What a manager has acted on since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum ActedOn {
    Nothing,
    #[default]
    TheOldMap,
    TheChange,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    managers: [ActedOn; MANAGERS],
    is_noted: bool,
    followed: Set,
    is_answered: bool,
    agreed: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Follow(usize),
    Restart(usize),
    ConfirmTheOldMap(usize),
    Testify(usize),
    Note,
    Answer,
}

impl Answers {
    pub fn check(self, threads: usize) -> Verdict<Step> {
        crate::search(self, threads)
    }

    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn are_enough(&self, managers: Set, rule: Rule) -> bool {
        managers.count_ones() as usize > if self.obeys(rule) { self.managers / 2 } else { 0 }
    }
}

impl Model for Answers {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Step>) {
        use Step::*;
        let each = |it| [Follow(it), Restart(it), ConfirmTheOldMap(it), Testify(it)];
        actions.extend((0..self.managers).flat_map(each).chain([Note, Answer]));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        match step {
            Step::Follow(it) => next.managers[it] = ActedOn::TheChange,
            Step::Restart(it) => next.managers[it] = ActedOn::Nothing,
            // Any read quorum has a drive that has noted the change.
            Step::ConfirmTheOldMap(it) => {
                (state.managers[it] == ActedOn::Nothing && !state.is_noted).then_some(())?;
                next.managers[it] = ActedOn::TheOldMap;
            }
            Step::Testify(it) => match state.managers[it] {
                ActedOn::TheChange => {
                    (state.is_noted || !self.obeys(Rule::FollowAfterNoting)).then_some(())?;
                    next.followed |= 1 << it;
                }
                ActedOn::Nothing if self.obeys(Rule::ConfirmedFirst) => {}
                ActedOn::Nothing | ActedOn::TheOldMap => {
                    (state.is_answered || !self.obeys(Rule::AgreeAfterArrival)).then_some(())?;
                    next.agreed |= 1 << it;
                }
            },
            Step::Note => next.is_noted |= state.managers.contains(&ActedOn::TheChange),
            Step::Answer => {
                next.is_answered |=
                    state.is_noted && self.are_enough(state.followed, Rule::MostFollow);
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no answer is stale", |model: &Self, state: &State| {
                !(state.is_answered && model.are_enough(state.agreed, Rule::MostAgree))
            }),
            Property::sometimes("a change is answered", |_, state: &State| state.is_answered),
        ]
    }
}
