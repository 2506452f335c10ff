//! What a copy keeps beneath its unsettled writes (the replica's README), checked in every
//! interleaving at small bounds.
//!
//! Invariant: this model shares no code with the implementation, so it judges the rules themselves.
//!
//! There is one copy and one block. The copy gets writes as operations, of which it may miss some, or
//! by a sync. Then a history goes on without its last writes, and it must tell what the block is there.
//! It may also become a witness, which answers only for the writes after its delta's base.

use stateright::{Model, Property};

use crate::Verdict;
use crate::steps::require;

const WRITES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The block beneath a write is kept until that write is settled.
    KeepWhatLiesBeneath,
    /// An operation keeps nothing on a copy that has missed an earlier one.
    OnlyIfComplete,
    /// A block that came by a sync is taken back only for as far as the copy was whole before.
    SyncsNoteTheirGap,
    /// The writes that lie over a witness's gap are final once it claims to have filled that gap.
    GapsAreFilledForGood,
    /// And it claims that only when they are settled.
    FillingWaitsUntilSettled,
}

#[derive(Clone, Debug)]
pub struct Undo {
    /// A rule to leave out, to show that it is needed.
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Apply,
    Miss,
    Pull,
    Seal,
    /// With a delta from the last write, which is settled.
    Witness,
    /// Its pulls for the gap are done. They pass over a block that a write has touched.
    Fetch,
    /// If the group cannot serve without it, it cannot wait, and gives up the blocks beneath.
    FillGap {
        is_awaited: bool,
    },
    Settle(usize),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Whether each write is to the block, or elsewhere.
    writes: [bool; WRITES],
    /// How many the group has numbered, and through which the copy holds them all.
    numbered: usize,
    intact: usize,
    settled: usize,
    /// A witness may lack the writes up to here.
    base: usize,
    /// How many writes were numbered when its pulls for those were done.
    fetched_at: Option<usize>,
    /// The number of the write that made the block, beneath the tail.
    beneath: usize,
    /// Each write's number, and the latest base for which it may be taken back.
    tail: Vec<(usize, usize)>,
    /// Since it last became a witness.
    has_missed_any: bool,
}

impl State {
    fn block_after(&self, length: usize) -> usize {
        self.writes[..length].iter().rposition(|&it| it).map_or(0, |at| at + 1)
    }

    /// `None` is a marker of loss.
    fn block_as_of(&self, base: usize) -> Option<usize> {
        let stays = |&&(write, limit): &&(usize, usize)| write <= base || base > limit;
        Some(self.tail.iter().rfind(stays).map_or(self.beneath, |it| it.0)).filter(|&it| it <= base)
    }

    /// What a successor makes of it, whose old copy has the block as of the delta's base.
    fn block_for_a_successor(&self, reached: usize) -> Option<usize> {
        let is_its_own = |write| write > self.base || self.base == 0;
        self.block_as_of(reached)
            .map(|it| if is_its_own(it) { it } else { self.block_after(self.base) })
    }

    fn settle(&mut self, through: usize) {
        self.settled = through;
        self.finalise(through);
    }

    fn finalise(&mut self, through: usize) {
        while self.tail.first().is_some_and(|it| it.0 <= through) {
            self.beneath = self.tail.remove(0).0;
        }
    }

    fn is_current(&self) -> bool {
        self.tail.last().map_or(self.beneath, |it| it.0) == self.block_after(self.numbered)
    }

    fn set_block(&mut self, limit: Option<usize>) {
        let write = self.block_after(self.numbered);
        match limit {
            Some(limit) => self.tail.push((write, limit)),
            None => (self.beneath, self.tail) = (write, Vec::new()),
        }
    }
}

impl Undo {
    /// Visits every state within the bounds, or stops at the first violation.
    pub fn check(self, threads: usize) -> Verdict<Step> {
        crate::search(self, threads)
    }

    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        let keeps = self.obeys(Rule::KeepWhatLiesBeneath);
        match step {
            Step::Apply => {
                let is_complete = state.intact == state.numbered;
                let is_to_the_block = *state.writes.get(state.numbered)?;
                state.numbered += 1;
                state.intact += usize::from(is_complete);
                if is_to_the_block {
                    let keeps = keeps && (is_complete || !self.obeys(Rule::OnlyIfComplete));
                    state.set_block(keeps.then_some(WRITES));
                }
            }
            Step::Miss => {
                require(state.numbered < WRITES)?;
                (state.numbered, state.has_missed_any) = (state.numbered + 1, true);
            }
            Step::Pull => {
                require(!state.is_current())?;
                let limit = if self.obeys(Rule::SyncsNoteTheirGap) { state.intact } else { WRITES };
                state.set_block(keeps.then_some(limit));
            }
            Step::Seal => {
                require(state.is_current() && state.base == 0)?;
                state.intact = state.numbered;
            }
            Step::Witness => {
                let base = state.numbered;
                (state.base, state.intact, state.fetched_at) = (base, base, None);
                state.has_missed_any = false;
                state.settle(base);
            }
            Step::Fetch => {
                require(state.base > 0 && state.intact == state.numbered)?;
                if !state.is_current() {
                    state.set_block(None);
                }
                state.fetched_at = state.fetched_at.or(Some(state.numbered));
            }
            Step::FillGap { is_awaited } => {
                let at = state.fetched_at.take()?;
                require(
                    at <= state.settled
                        || is_awaited
                        || !self.obeys(Rule::FillingWaitsUntilSettled),
                )?;
                state.has_missed_any |= is_awaited;
                if self.obeys(Rule::GapsAreFilledForGood) {
                    state.finalise(at);
                }
                state.base = 0;
            }
            Step::Settle(through) => {
                require((state.settled..=state.intact).contains(&through))?;
                state.settle(through);
            }
        }
        Some(())
    }
}

impl Model for Undo {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let state = |bits: usize| State {
            writes: std::array::from_fn(|at| bits >> at & 1 == 1),
            numbered: 0,
            intact: 0,
            settled: 0,
            base: 0,
            fetched_at: None,
            beneath: 0,
            tail: Vec::new(),
            has_missed_any: false,
        };
        (0..1 << WRITES).map(state).collect()
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Apply, Step::Miss, Step::Pull, Step::Seal, Step::Witness, Step::Fetch]);
        steps.extend([false, true].map(|is_awaited| Step::FillGap { is_awaited }));
        steps.extend((1..=WRITES).map(Step::Settle));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no stale block is uncovered", |_, state: &State| {
                let is_right = |base| {
                    state.block_for_a_successor(base).is_none_or(|it| it == state.block_after(base))
                };
                (state.base..=state.intact).all(is_right)
            }),
            Property::always("a copy that has missed nothing loses nothing", |_, state: &State| {
                let mut bases = state.settled..=state.intact;
                state.has_missed_any || bases.all(|base| state.block_as_of(base).is_some())
            }),
        ]
    }
}
