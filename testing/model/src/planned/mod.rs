//! Changes that need no peering: advice, members that change within an epoch, and a lead that is handed
//! over with its streams. journal/changing-members-in-an-epoch.md has the design.
//!
//! Invariant: this model shares no code with the implementation, so it judges the rules themselves.
//!
//! It is about races: with a rival's peering, a restart, a late route, an old map, a rebuilt one and a
//! member that runs release 3. As in the main model, a message and its answer are one step, taken at any
//! later time or never. What a change means for seconds, deltas and old images is left to [`crate::witnesses`].

mod map;
mod properties;
mod state;
mod steps;

use stateright::{Model, Property};

pub use self::state::State;
pub use self::steps::Step;
use crate::Verdict;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Advice never changes whom writes wait for.
    AdviceCountsNobody,
    /// A copy that erases itself stops following, although its config has not changed.
    ErasedCopyLeaves,
    /// A copy that is counted votes only once it has taken the change, and not from the swap on.
    VoteComesWithTheChange,
    /// The operations after the change wait for that copy.
    JoinerIsAwaited,
    /// An epoch takes up only the very next config.
    ChangesGoOneByOne,
    /// And takes up no other, nor is handed over, until that change is saved.
    LastChangeIsSaved,
    /// A change waits for the copy that it drops, which so learns of it.
    DroppedCopyHears,
    /// A drive that a rebuild of the map has read takes no record from a change or a handover.
    EmbargoHolds,
    /// A member that runs release 3 ends the epoch. It is not sent the change as an empty operation.
    OldMemberLeaves,
    /// A copy takes a handover only while it still follows the epoch that ends with it.
    HandoverNeedsThePromise,
    /// And only if it has every operation of that epoch.
    HandoverNeedsEveryOperation,
    /// The new primary numbers nothing until every copy has activated its epoch.
    HeirWaitsToWrite,
    /// A stream goes on after the last write that was reported saved, and not after the last that was received.
    UnsavedWritesAreSentAgain,
}

/// How many of each event one run may contain.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub members: usize,
    /// The first so many are counted at the start.
    pub counted: usize,
    pub writes: u8,
    pub swaps: u8,
    pub peerings: u8,
    /// Of one drive. The properties try a cut of them all in every state.
    pub restarts: u8,
    pub advice: u8,
    /// Whether a swap may name another primary.
    pub moves_the_lead: bool,
    pub rebuilds_the_map: bool,
    /// Whether the third member runs release 3, until it restarts.
    pub has_an_old_member: bool,
}

#[derive(Clone, Debug)]
pub struct Planned {
    pub bounds: Bounds,
    /// A rule to leave out, to show that it is needed.
    pub without: Option<Rule>,
}

impl Planned {
    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Visits every state within the bounds, or stops at the first violation.
    pub fn check(self, threads: usize) -> Verdict<Step> {
        crate::search(self, threads)
    }
}

impl Model for Planned {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::serving(&self.bounds)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.candidates(state, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, step)?;
        self.report(&mut next);
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = properties::ALWAYS.map(|(name, holds)| Property::always(name, holds));
        let sometimes = properties::SOMETIMES.map(|(name, holds)| Property::sometimes(name, holds));
        always.into_iter().chain(sometimes).collect()
    }
}
