//! What a copy's head proves about a block that the group has lost (the replica's README), checked in
//! every interleaving at small bounds.
//!
//! Invariant: this model shares no code with the implementation, so it judges the rules themselves.
//!
//! There is one copy and one block. The copy has not heard that any write is settled. While it is
//! counted, attempts at peering begin to sync it from histories that may be shorter than its own. Then
//! one history goes on without it, and it returns.

use stateright::{Model, Property};

use crate::Verdict;
use crate::steps::require;

const WRITES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A whole copy holds every write up to its head.
    HeadIsAProof,
    /// Before a sync takes a write back, the copy records where its history and its source's part.
    NoteWhatIsTakenBack,
    /// It records the same before it takes operations while it is not whole, since those move its head.
    NoteBeforeTheHeadMoves,
}

#[derive(Clone, Debug)]
pub struct Proofs {
    /// A rule to leave out, to show that it is needed.
    pub without: Option<Rule>,
}

/// A history is the first `length` of the writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    BeginSync { length: usize },
    Pull,
    Seal,
    GoOnWithoutIt { length: usize },
    TakeOperation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Whether each write is to the block, or elsewhere.
    writes: [bool; WRITES],
    /// The number of the write that made the copy's block.
    block: usize,
    head: usize,
    /// `None` while the head speaks for itself.
    intact_through: Option<usize>,
    source: Option<usize>,
    chosen: Option<usize>,
    /// The copy has had these writes, and no sync has set out to undo any of them.
    undisturbed: usize,
}

impl State {
    fn block_after(&self, length: usize) -> usize {
        self.writes[..length].iter().rposition(|&it| it).map_or(0, |at| at + 1)
    }

    /// The versions that a marker can have: the block's own, or a later one as a bound on it.
    fn bounds(&self) -> impl Iterator<Item = usize> + use<> {
        self.chosen.map(|length| self.block_after(length)..=length).into_iter().flatten()
    }
}

impl Proofs {
    /// Visits every state within the bounds, or stops at the first violation.
    pub fn check(self, threads: usize) -> Verdict<Step> {
        crate::search(self, threads)
    }

    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn proves(&self, state: &State, bound: usize) -> bool {
        let through = state.intact_through.unwrap_or(state.head);
        state.block == bound
            || (state.block < bound && bound <= through && self.obeys(Rule::HeadIsAProof))
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::BeginSync { length } => {
                require(state.chosen.is_none_or(|chosen| chosen == length))?;
                let through = state.intact_through.unwrap_or(state.head);
                if (length < through && self.obeys(Rule::NoteWhatIsTakenBack))
                    || (state.chosen.is_some() && self.obeys(Rule::NoteBeforeTheHeadMoves))
                {
                    state.intact_through = Some(through.min(length));
                }
                (state.source, state.undisturbed) = (Some(length), state.undisturbed.min(length));
            }
            Step::Pull => state.block = state.block_after(state.source?),
            Step::Seal => {
                let length = state.source.take()?;
                require(state.chosen.is_none() && state.block == state.block_after(length))?;
                (state.head, state.undisturbed, state.intact_through) = (length, length, None);
            }
            Step::GoOnWithoutIt { length } => {
                require(state.chosen.is_none())?;
                (state.chosen, state.source) = (Some(length), None);
            }
            Step::TakeOperation => {
                state.head = state.chosen.and(state.source).and(Some(WRITES + 1))?
            }
        }
        Some(())
    }
}

impl Model for Proofs {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut states = Vec::new();
        for (bits, head) in (0..1 << WRITES).flat_map(|it| (0..=WRITES).map(move |at| (it, at))) {
            let writes = std::array::from_fn(|at| bits >> at & 1 == 1);
            let (intact_through, source, chosen) = (None, None, None);
            let state =
                State { writes, block: 0, head, intact_through, source, chosen, undisturbed: head };
            states.push(State { block: state.block_after(head), ..state });
        }
        states
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Pull, Seal, TakeOperation]);
        steps.extend(
            (0..=WRITES).flat_map(|length| [BeginSync { length }, GoOnWithoutIt { length }]),
        );
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, step)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no stale block is proven", |model: &Self, state: &State| {
                let is_right = |bound| state.block == state.block_after(bound);
                state.bounds().all(|bound| is_right(bound) || !model.proves(state, bound))
            }),
            Property::always("a good block is proven", |model: &Self, state: &State| {
                let is_good = |&bound: &usize| {
                    bound <= state.undisturbed && state.block == state.block_after(bound)
                };
                state.bounds().filter(is_good).all(|bound| model.proves(state, bound))
            }),
        ]
    }
}
