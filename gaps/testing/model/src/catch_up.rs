//! A copy that catches up while its group serves (docs/design/protocol.md), checked in every
//! interleaving at small bounds. The other models take that for granted.
//!
//! Invariant: this model shares no code with the implementation, so it judges the rules themselves.
//!
//! The drives that writes wait for act as one source, whose last writes a power cut may undo. The
//! joiner's drive loses nothing, which is the hard case: it keeps whatever it was wrong to record.

use stateright::{Model, Property};

use crate::Verdict;
use crate::steps::require;

const BLOCKS: usize = 2;

/// Writes are numbered from 1 through all epochs, and no number is used twice.
type Version = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A sync ends only once the joiner has been sent all that its source had when it answered.
    AwaitTheSourcesHead,
    /// The joiner is sent an operation only once that is saved.
    SendOnlyWhatIsSaved,
    /// It begins to pull only once all the operations from before it joined are saved.
    BeginOnlyOnceSaved,
    /// It pulls no block whose write it has yet to be sent.
    PullOnlyWhatHasPassed,
}

#[derive(Clone, Debug)]
pub struct CatchUp {
    pub writes: u8,
    pub cuts: u8,
    /// A rule to leave out, to show that it is needed.
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Write {
        block: usize,
    },
    Save,
    Invite,
    /// The primary sends nothing more, but the joiner does not know, and goes on pulling.
    Dismiss,
    Send,
    /// The joiner hears what is settled.
    Confirm,
    Pull {
        block: usize,
    },
    Finish,
    /// Undoes the writes that are not saved, and ends the epoch.
    Cut,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The source's history: each write's version and block.
    log: Vec<(Version, usize)>,
    /// How many of those are saved.
    saved: usize,
    /// The joiner's blocks, and the floor of its next sync.
    blocks: [Version; BLOCKS],
    settled: Version,
    following: Option<Following>,
    writes: u8,
    cuts: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Following {
    /// How much of the log lies behind the joiner, and how much did when it joined.
    held: usize,
    after: usize,
    told_settled: Version,
    is_dismissed: bool,
    is_pulled: [bool; BLOCKS],
    /// The length of the log at the source's last answer.
    source_head: usize,
}

impl State {
    fn version(&self, writes: usize) -> Version {
        self.log[..writes].last().map_or(0, |&(version, _)| version)
    }

    fn block_as_of(&self, block: usize, limit: Version) -> Version {
        let writes = self.log.iter().filter(|&&(version, it)| it == block && version <= limit);
        writes.map(|&(version, _)| version).max().unwrap_or(0)
    }

    fn holds_nothing_unsaved(&self) -> bool {
        let is_saved = |&own| own == 0 || self.log[..self.saved].iter().any(|it| it.0 == own);
        self.blocks.iter().all(is_saved)
    }

    /// A block that is newer than the floor is compared by the next sync. Any other must be right.
    fn holds_all_that_it_calls_settled(&self) -> bool {
        let mut blocks = self.blocks.into_iter().enumerate();
        blocks.all(|(at, own)| own > self.settled || own == self.block_as_of(at, self.settled))
    }
}

impl CatchUp {
    /// Visits every state within the bounds, or stops at the first violation.
    pub fn check(self, threads: usize) -> Verdict<Step> {
        crate::search(self, threads)
    }

    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Write { block } => {
                require(state.writes < self.writes)?;
                state.writes += 1;
                state.log.push((state.writes, block));
            }
            Step::Save => state.saved = state.log.len().min(state.saved + 1),
            Step::Invite => {
                let after = state.log.len();
                state.following = Some(Following { held: after, after, ..Following::default() });
            }
            Step::Cut => {
                require(state.cuts < self.cuts)?;
                state.log.truncate(state.saved);
                (state.following, state.cuts) = (None, state.cuts + 1);
            }
            _ => state.following = Some(self.follow(state, state.following?, step)?),
        }
        Some(())
    }

    fn follow(&self, state: &mut State, mut it: Following, step: Step) -> Option<Following> {
        require(it.after <= state.saved || !self.obeys(Rule::BeginOnlyOnceSaved))?;
        match step {
            Step::Dismiss => it.is_dismissed = true,
            Step::Send => {
                require(it.held < state.saved || !self.obeys(Rule::SendOnlyWhatIsSaved))?;
                let &(version, block) = state.log.get(it.held).filter(|_| !it.is_dismissed)?;
                (state.blocks[block], it.held) = (version, it.held + 1);
            }
            Step::Confirm if !it.is_dismissed => {
                it.told_settled = state.version(state.saved.min(it.held));
            }
            Step::Pull { block } => {
                let theirs = state.block_as_of(block, Version::MAX);
                let may_differ = theirs.max(state.blocks[block]) > state.settled;
                let has_passed =
                    theirs <= state.version(it.held) || !self.obeys(Rule::PullOnlyWhatHasPassed);
                if may_differ && has_passed {
                    state.blocks[block] = theirs;
                }
                (it.is_pulled[block], it.source_head) = (true, state.log.len());
            }
            Step::Finish => {
                require(it.is_pulled == [true; BLOCKS])?;
                require(it.held >= it.source_head || !self.obeys(Rule::AwaitTheSourcesHead))?;
                state.settled = state.settled.max(it.told_settled);
            }
            _ => return None,
        }
        Some(it)
    }
}

impl Model for CatchUp {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Save, Invite, Dismiss, Send, Confirm, Finish, Cut]);
        steps.extend((0..BLOCKS).flat_map(|block| [Write { block }, Pull { block }]));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a copy holds all that it calls settled", |_, state: &State| {
                state.holds_all_that_it_calls_settled()
            }),
            Property::always("a joiner holds nothing unsaved", |_, state: &State| {
                state.holds_nothing_unsaved()
            }),
            Property::sometimes("a copy catches up after a cut", |_, state: &State| {
                state.cuts > 0 && state.settled == state.writes && state.log.len() > 1
            }),
        ]
    }
}
