//! A lone survivor whose last write may rot (the replica's README), checked in every interleaving.
//!
//! Invariant: this model shares no code with the implementation, so it judges the rules themselves.
//!
//! There is one block. A dead guest's write to it has reached the survivor, and perhaps the two copies
//! that are away. It is saved if it reached both. The survivor's block may rot at any time, and one of
//! the others may be an image from just before the write.

use stateright::{Model, Property};

use crate::Verdict;
use crate::steps::require;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Nobody is dropped until the recruit has had the survivor's tail.
    TailComesFirst,
    /// The recruit takes no marker for a write in that tail.
    RecruitObjects,
    /// The write is taken back only if two copies lack it.
    TwoMustLackIt,
    /// Once the group has gone on, a marker displaces the older block of a copy that returns.
    MarkerDisplaces,
}

#[derive(Clone, Debug)]
pub struct Tails {
    /// A rule to leave out, to show that it is needed.
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Rot,
    TakeTail,
    GoOn,
    Return(usize),
    TakeBack,
    Sync(usize),
    Repair,
    Read,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Block {
    Beneath,
    Written,
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    survivor: Block,
    recruit: Option<Block>,
    others: [Block; 2],
    are_back: [bool; 2],
    is_serving: bool,
    /// The write was saved, or a later guest has read it.
    must_stay: bool,
}

impl State {
    fn blocks_at_hand(&self) -> impl Iterator<Item = Block> {
        let back = (0..2).filter(|&it| self.are_back[it]).map(|it| self.others[it]);
        [self.survivor].into_iter().chain(self.recruit).chain(back)
    }
}

impl Tails {
    /// Visits every state, or stops at the first violation.
    pub fn check(self, threads: usize) -> Verdict<Step> {
        crate::search(self, threads)
    }

    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        use Block::*;
        let is_at_hand = state.blocks_at_hand().any(|it| it == Written);
        match step {
            Step::Rot => state.survivor = require(state.survivor == Written).and(Some(Lost))?,
            Step::TakeTail => {
                require(state.recruit.is_none())?;
                require(is_at_hand || state.is_serving || !self.obeys(Rule::RecruitObjects))?;
                state.recruit = Some(if is_at_hand { Written } else { state.survivor });
            }
            Step::GoOn => {
                require(state.recruit.is_some() || !self.obeys(Rule::TailComesFirst))?;
                state.is_serving = true;
            }
            Step::Return(copy) => state.are_back[copy] = true,
            Step::TakeBack => {
                require(!state.is_serving && !is_at_hand)?;
                let lack_it = state.blocks_at_hand().filter(|&it| it == Beneath).count();
                require(lack_it >= if self.obeys(Rule::TwoMustLackIt) { 2 } else { 1 })?;
                (state.survivor, state.recruit, state.is_serving) = (Beneath, Some(Beneath), true);
            }
            Step::Sync(copy) => {
                require(state.is_serving && state.are_back[copy])?;
                match (state.survivor, state.others[copy]) {
                    (Lost, Written) => {}
                    (Lost, Beneath) if !self.obeys(Rule::MarkerDisplaces) => {
                        state.survivor = Beneath
                    }
                    (block, _) => state.others[copy] = block,
                }
            }
            Step::Repair => {
                require(state.survivor == Lost && is_at_hand)?;
                state.survivor = Written;
            }
            Step::Read => state.must_stay |= state.is_serving && state.survivor == Written,
        }
        Some(())
    }
}

impl Model for Tails {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        use Block::*;
        let state = |(others, must_stay)| State {
            survivor: Written,
            recruit: None,
            others,
            are_back: [false; 2],
            is_serving: false,
            must_stay,
        };
        let unsaved = [([Beneath, Beneath], false), ([Beneath, Written], false)];
        let saved = [([Written, Written], true), ([Beneath, Written], true)];
        unsaved.into_iter().chain(saved).map(state).collect()
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Rot, TakeTail, GoOn, TakeBack, Repair, Read]);
        steps.extend((0..2).flat_map(|copy| [Return(copy), Sync(copy)]));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, step)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no block goes back", |_, state: &State| {
                !(state.must_stay && state.survivor == Block::Beneath)
            }),
            Property::always("one rotten block loses nothing", |_, state: &State| {
                state.are_back != [true; 2] || state.blocks_at_hand().any(|it| it != Block::Lost)
            }),
            Property::sometimes("a rotten write is taken back", |_, state: &State| {
                state.survivor == Block::Beneath
            }),
        ]
    }
}
