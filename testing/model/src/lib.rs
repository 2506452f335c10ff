//! The group protocol of docs/design/protocol.md, checked in every interleaving at small bounds.
//!
//! Invariant: the model shares no code with the implementation, so it judges the rules themselves.
//! The simulator judges the code.
//!
//! There are three copies of one block, one gateway and one record in etcd. A message and its
//! answer are one step, taken at any later time or never, which covers delay, loss and silence.
//! A message from a process that has since died needs no step of its own, because it could as well
//! have arrived just before the death. Leases, fences, room and damage are left to the simulator,
//! and [`witnesses`], [`catch_up`], [`erasure`], [`proofs`], [`tails`], [`undo`], [`quorums`], [`splits`], [`starts`], [`answers`] and [`councils`] to
//! models of their own. So is [`attachments`], which alone takes some of its steps from the product.
//! [`word`] judges what a flush may borrow from other groups.
//! [`seals`] and [`shadows`] judge a drive's last write, [`marks`] a group that has gone back, and
//! [`planned`] changes of members and of the lead that need no peering.
//! [`pools`] and [`moves`] judge two designs that are not built.

pub mod answers;
pub mod attachments;
pub mod catch_up;
pub mod councils;
pub mod erasure;
pub mod marks;
pub mod moves;
mod peering;
pub mod planned;
pub mod pools;
pub mod proofs;
mod properties;
pub mod quorums;
mod rules;
pub mod seals;
pub mod shadows;
pub mod splits;
pub mod starts;
mod state;
mod steps;
pub mod tails;
pub mod undo;
pub mod witnesses;
pub mod word;
mod writing;

use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model, Property};

pub use rules::{Bounds, Rule, Start};
pub use state::State;
pub use steps::Step;

#[derive(Clone, Debug)]
pub struct Protocol {
    pub bounds: Bounds,
    /// A rule to leave out, to show that it is needed.
    pub without: Option<Rule>,
}

#[derive(Debug)]
pub struct Verdict<S = Step> {
    pub states: usize,
    /// A broken property, and a way to break it.
    pub violation: Option<(&'static str, Vec<S>)>,
    /// The situations of interest that some run got into.
    pub reached: Vec<&'static str>,
}

impl Protocol {
    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Visits every state within the bounds, or stops at the first violation.
    pub fn check(self, threads: usize) -> Verdict {
        search(self, threads)
    }
}

fn search<M>(model: M, threads: usize) -> Verdict<M::Action>
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Hash + PartialEq + Send + Sync,
    M::Action: Clone + PartialEq,
{
    let (always, sometimes): (Vec<_>, Vec<_>) =
        model.properties().into_iter().partition(|it| it.expectation == Expectation::Always);
    let checker = model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_bfs().join();
    let found = |name| checker.discovery(name).map(|path| (name, path.into_actions()));
    Verdict {
        states: checker.unique_state_count(),
        violation: always.iter().find_map(|property| found(property.name)),
        reached: sometimes.iter().filter_map(|property| Some(found(property.name)?.0)).collect(),
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(&self.bounds)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.candidates(state, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, step)?;
        next.forget_what_cannot_matter(&self.bounds);
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = properties::ALWAYS.map(|(name, holds)| Property::always(name, holds));
        let sometimes = properties::SOMETIMES.map(|(name, holds)| Property::sometimes(name, holds));
        always.into_iter().chain(sometimes).collect()
    }
}
