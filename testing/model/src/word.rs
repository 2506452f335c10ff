//! When one group's word speaks for another on the same shards (the gateway's README), checked in every
//! interleaving at small bounds.
//!
//! Invariant: this model shares no code with the implementation, so it judges the rules themselves.
//!
//! Two groups have copies on two shards, each in one epoch, and a third shard may join the first group.
//! A lane asks questions, which stand for both writes and checks. Time is left out: word is dated from
//! its question, so it is false just if the group was already out when that was sent.

use stateright::{Model, Property};

use crate::Verdict;
use crate::steps::require;

const GROUPS: usize = 2;
const SHARDS: usize = 3;
const QUESTIONS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A shard's stint ends when one of its copies stops following.
    StintEndsWithACopy,
    /// A primary's ends when it shuts a gateway out.
    StintEndsWithAFence,
    /// And when writes begin to wait for another copy within the epoch.
    StintEndsWithAJoin,
    /// An answer has only stints that were given after its question.
    StintsFollowTheQuestion,
    /// A group needs word of each of its shards.
    EveryShardCounts,
}

#[derive(Clone, Debug)]
pub struct Word {
    /// A rule to leave out, to show that it is needed.
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Stop { group: usize, shard: usize },
    Fence { group: usize },
    Join,
    Ask { group: usize },
    Acknowledge { question: usize, shard: usize },
    Answer { question: usize },
    Deliver { question: usize },
}

type Stints = [Option<u8>; SHARDS];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Question {
    group: usize,
    /// For each group, as it was sent.
    was_out: [bool; GROUPS],
    stints: Stints,
    is_answered: bool,
    is_delivered: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    stints: [u8; SHARDS],
    has_stopped: [[bool; SHARDS]; GROUPS],
    is_fenced: [bool; GROUPS],
    has_joined: bool,
    questions: [Option<Question>; QUESTIONS],
    /// Those that each group last gave the lane.
    known: [Stints; GROUPS],
}

impl State {
    fn awaits(&self, group: usize, shard: usize) -> bool {
        shard < 2 || group == 0 && self.has_joined
    }

    fn is_out(&self, group: usize) -> bool {
        self.is_fenced[group] || self.has_stopped[group].contains(&true)
    }
}

impl Word {
    /// Visits every state within the bounds, or stops at the first violation.
    pub fn check(self, threads: usize) -> Verdict<Step> {
        crate::search(self, threads)
    }

    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// The question that the lane's word of the group is dated from, which is the oldest of its shards'.
    fn word_of(&self, state: &State, group: usize) -> Option<Question> {
        let known = state.known[group].iter().enumerate().filter(|(_, stint)| stint.is_some());
        let heard = known.map(|(shard, stint)| {
            state
                .questions
                .iter()
                .rposition(|it| it.is_some_and(|it| it.is_delivered && it.stints[shard] == *stint))
        });
        let dated = if self.obeys(Rule::EveryShardCounts) { heard.min() } else { heard.max() };
        state.questions[dated??]
    }

    /// Group 0 is led by shard 0, and group 1 by shard 1.
    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Stop { group, shard } => {
                require(state.awaits(group, shard) && !state.is_out(group))?;
                state.has_stopped[group][shard] = true;
                state.stints[shard] += u8::from(self.obeys(Rule::StintEndsWithACopy));
            }
            Step::Fence { group } => {
                require(!state.is_out(group))?;
                state.is_fenced[group] = true;
                state.stints[group] += u8::from(self.obeys(Rule::StintEndsWithAFence));
            }
            Step::Join => {
                // It waits until the primary owes no answer.
                let is_owed = |it: &Question| it.group == 0 && !it.is_answered;
                require(!state.has_joined && !state.questions.iter().flatten().any(is_owed))?;
                state.has_joined = true;
                state.stints[0] += u8::from(self.obeys(Rule::StintEndsWithAJoin));
            }
            Step::Ask { group } => {
                let was_out = [0, 1].map(|it| state.is_out(it));
                let (stints, is_answered, is_delivered) = ([None; SHARDS], false, false);
                *state.questions.iter_mut().find(|it| it.is_none())? =
                    Some(Question { group, was_out, stints, is_answered, is_delivered });
            }
            Step::Acknowledge { question, shard } => {
                let Question { group, stints, is_answered, .. } = state.questions[question]?;
                require(state.awaits(group, shard) && !state.has_stopped[group][shard])?;
                require(stints[shard].is_none() && !is_answered)?;
                let stale = state.known[group][shard]
                    .filter(|_| !self.obeys(Rule::StintsFollowTheQuestion));
                state.questions[question].as_mut()?.stints[shard] =
                    stale.or(Some(state.stints[shard]));
            }
            Step::Answer { question } => {
                let Question { group, stints, is_answered, .. } = state.questions[question]?;
                let has_all = (0..SHARDS).all(|it| stints[it].is_some() == state.awaits(group, it));
                require(has_all && !is_answered && !state.is_fenced[group])?;
                state.questions[question].as_mut()?.is_answered = true;
            }
            Step::Deliver { question } => {
                let question = state.questions[question].as_mut()?;
                require(question.is_answered && !question.is_delivered)?;
                (question.is_delivered, state.known[question.group]) = (true, question.stints);
            }
        }
        Some(())
    }
}

impl Model for Word {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.push(Step::Join);
        for group in 0..GROUPS {
            steps.extend([Step::Fence { group }, Step::Ask { group }]);
            steps.extend((0..SHARDS).map(|shard| Step::Stop { group, shard }));
        }
        for question in 0..QUESTIONS {
            steps.extend([Step::Answer { question }, Step::Deliver { question }]);
            steps.extend((0..SHARDS).map(|shard| Step::Acknowledge { question, shard }));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no group has word from after it went out", |model: &Self, state| {
                (0..GROUPS)
                    .all(|group| model.word_of(state, group).is_none_or(|it| !it.was_out[group]))
            }),
            Property::sometimes("one group has another's word", |model: &Self, state| {
                model.word_of(state, 0).is_some_and(|it| it.group == 1)
            }),
        ]
    }
}
