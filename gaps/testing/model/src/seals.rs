//! Telling a rotten last write from a torn one (journal/sealing-the-last-write.md).
//!
//! Invariant: this model shares no code with the implementation, so it judges the rules themselves.
//!
//! One write goes to three drives. On each, its **frame** is its data and its record, and its **seal** is a later
//! block which says that the frame was whole. A cut leaves whatever is being written absent, whole or garbled.
//! Any whole block may then rot, and one drive may have lost either block without a trace. The third drive starts late.

use stateright::{Model, Property};

use crate::Verdict;
use crate::steps::require;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A drive reports the write only once its seal is durable.
    ReportAfterSeal,
    /// Nothing that could be taken for the seal is written until the frame is durable.
    SealHasItsOwnPlace,
    /// A bad frame with a garbled seal may have been saved.
    GarbledSealIsDoubted,
    /// A bad frame with no seal was not.
    UnsealedIsNotDoubted,
    /// One drive's doubt is enough to wait, whatever the other says.
    OneDoubtIsEnough,
}

#[derive(Clone, Debug)]
pub struct Seals {
    /// Rules to leave out, to show that they are needed.
    pub without: Vec<Rule>,
    /// How many of one drive's two blocks may be damaged or lost, unless it loses both without a trace.
    pub harms_per_drive: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Block {
    Absent,
    Writing,
    Whole,
    Garbled,
}

const FRAME: usize = 0;
const SEAL: usize = 1;

/// With a drive, and which of its two blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Begin(usize, usize),
    End(usize, usize, Block),
    Report,
    Cut,
    Rot(usize, usize),
    Vanish(usize, usize),
    /// With so many drives.
    Peer(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Running,
    Dark,
    AwaitsThird,
    ReadsWritten,
    ReadsOlder,
    ReadsError,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Recovered {
    Has,
    HasLost,
    Doubts,
    Lacks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    drives: [[Block; 2]; 3],
    harms: [u8; 3],
    liar: Option<usize>,
    is_saved: bool,
    phase: Phase,
}

impl Seals {
    /// Visits every state, or stops at the first violation.
    pub fn check(self, threads: usize) -> Verdict<Step> {
        crate::search(self, threads)
    }

    fn obeys(&self, rule: Rule) -> bool {
        !self.without.contains(&rule)
    }

    fn recover(&self, blocks: [Block; 2]) -> Recovered {
        use Block::*;
        match blocks {
            [Whole, _] => Recovered::Has,
            [_, Whole] => Recovered::HasLost,
            [_, Garbled] if self.obeys(Rule::GarbledSealIsDoubted) => Recovered::Doubts,
            [Garbled, _] if !self.obeys(Rule::UnsealedIsNotDoubted) => Recovered::Doubts,
            _ => Recovered::Lacks,
        }
    }

    fn peer(&self, drives: &[[Block; 2]]) -> Phase {
        let count = |what| drives.iter().filter(|&&it| self.recover(it) == what).count();
        let (doubts, are_all) = (count(Recovered::Doubts), drives.len() == 3);
        let is_doubted = match self.obeys(Rule::OneDoubtIsEnough) {
            true => doubts > 0,
            false => doubts == drives.len() && !are_all,
        };
        match is_doubted || count(Recovered::HasLost) > 0 {
            _ if count(Recovered::Has) > 0 => Phase::ReadsWritten,
            true if are_all => Phase::ReadsError,
            true => Phase::AwaitsThird,
            false => Phase::ReadsOlder,
        }
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        use Block::*;
        let (is_running, is_dark) = (state.phase == Phase::Running, state.phase == Phase::Dark);
        match step {
            Step::Begin(drive, block) => {
                let is_early = block == SEAL && state.drives[drive][FRAME] != Whole;
                require(is_running && state.drives[drive][block] == Absent)?;
                require(!is_early || !self.obeys(Rule::SealHasItsOwnPlace))?;
                state.drives[drive][block] = Writing;
            }
            Step::End(drive, block, outcome) => {
                require(state.drives[drive][block] == Writing && (is_dark || outcome == Whole))?;
                // What was written too early is the next frame, and says so if it is whole.
                require(block == FRAME || outcome != Whole || state.drives[drive][FRAME] == Whole)?;
                state.drives[drive][block] = outcome;
            }
            Step::Report => {
                let last = if self.obeys(Rule::ReportAfterSeal) { SEAL } else { FRAME };
                require(is_running && state.drives.iter().all(|it| it[last] == Whole))?;
                state.is_saved = true;
            }
            Step::Rot(drive, block) | Step::Vanish(drive, block) => {
                require(is_dark && state.drives[drive][block] == Whole)?;
                let vanishes = matches!(step, Step::Vanish(..));
                require(!vanishes || *state.liar.get_or_insert(drive) == drive)?;
                state.drives[drive][block] = if vanishes { Absent } else { Garbled };
                state.harms[drive] += 1;
                require(
                    state.harms[drive] <= self.harms_per_drive
                        || state.drives[drive] == [Absent; 2],
                )?;
            }
            Step::Cut => state.phase = require(is_running).and(Some(Phase::Dark))?,
            Step::Peer(count) => {
                require(is_dark || state.phase == Phase::AwaitsThird)?;
                require(!state.drives.as_flattened().contains(&Writing))?;
                state.phase = self.peer(&state.drives[..count]);
            }
        }
        Some(())
    }
}

impl Model for Seals {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let drives = [[Block::Absent; 2]; 3];
        vec![State { drives, harms: [0; 3], liar: None, is_saved: false, phase: Phase::Running }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Report, Cut, Peer(2), Peer(3)]);
        for (drive, block) in (0..3).flat_map(|drive| [(drive, FRAME), (drive, SEAL)]) {
            steps.extend([Begin(drive, block), Rot(drive, block), Vanish(drive, block)]);
            steps.extend(
                [Block::Absent, Block::Whole, Block::Garbled].map(|it| End(drive, block, it)),
            );
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, step)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no saved block goes back", |_, it: &State| {
                !(it.is_saved && it.phase == Phase::ReadsOlder)
            }),
            Property::always("a cut alone loses no block", |_, it: &State| {
                !(it.harms == [0; 3] && it.phase == Phase::ReadsError)
            }),
            Property::sometimes("a cut alone makes it wait", |_, it: &State| {
                it.harms == [0; 3] && it.phase == Phase::AwaitsThird
            }),
            Property::sometimes("a saved block is an error", |_, it: &State| {
                it.is_saved && it.phase == Phase::ReadsError
            }),
        ]
    }
}
