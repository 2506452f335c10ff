//! Noticing that a group has gone back (journal/marking-a-groups-progress.md).
//!
//! Invariant: this model shares no code with the implementation, so it judges the rules themselves.
//!
//! A group takes a few writes, and now and then its **mark** is raised, away from its drives. Everything but the mark
//! then loses power, and any drive may go back to an earlier image. Two drives start, and later the third.

use stateright::{Model, Property};

use crate::Verdict;
use crate::steps::require;

const WRITES: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The mark is of what all three have saved, and not of one drive's last write.
    MarkOnlyWhatIsSaved,
    /// No epoch begins below the mark.
    PeerAtTheMark,
    /// The group stops when a drive returns that has settled a write which it lacks.
    StopForSettledWrites,
}

#[derive(Clone, Debug)]
pub struct Marks {
    /// A rule to leave out, to show that it is needed.
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Write(usize),
    Settle(usize),
    RaiseMark,
    Cut,
    GoBack(usize),
    Peer,
    ThirdReturns,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Running,
    Dark,
    /// From this write.
    Serving(u8),
    Stopped,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    heads: [u8; 3],
    /// What each drive has recorded as saved on all three.
    settled: [u8; 3],
    saved: u8,
    mark: u8,
    has_gone_back: bool,
    is_third_back: bool,
    phase: Phase,
}

impl State {
    fn serves_below(&self, write: u8) -> bool {
        matches!(self.phase, Phase::Serving(from) if from < write)
    }
}

impl Marks {
    /// Visits every state, or stops at the first violation.
    pub fn check(self, threads: usize) -> Verdict<Step> {
        crate::search(self, threads)
    }

    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn take(&self, it: &mut State, step: Step) -> Option<()> {
        match (step, it.phase) {
            (Step::Write(drive), Phase::Running) => {
                require(it.heads[drive] < WRITES)?;
                it.heads[drive] += 1;
                it.saved = it.heads.into_iter().min()?;
            }
            (Step::Settle(drive), Phase::Running) => it.settled[drive] = it.saved,
            (Step::RaiseMark, Phase::Running) => {
                it.mark =
                    if self.obeys(Rule::MarkOnlyWhatIsSaved) { it.saved } else { it.heads[0] };
            }
            (Step::Cut, Phase::Running) => it.phase = Phase::Dark,
            (Step::GoBack(drive), Phase::Dark) => {
                it.heads[drive] = it.heads[drive].checked_sub(1)?;
                it.settled[drive] = it.settled[drive].min(it.heads[drive]);
                // The cut itself may take unsaved writes.
                it.has_gone_back |= it.heads[drive] < it.saved;
            }
            (Step::Peer, Phase::Dark | Phase::Stopped) => {
                let best = *it.heads[..2 + usize::from(it.is_third_back)].iter().max()?;
                let is_behind = best < it.mark && self.obeys(Rule::PeerAtTheMark);
                it.phase = if is_behind { Phase::Stopped } else { Phase::Serving(best) };
            }
            (Step::ThirdReturns, Phase::Dark | Phase::Serving(_) | Phase::Stopped) => {
                it.is_third_back = true;
                if it.serves_below(it.settled[2]) && self.obeys(Rule::StopForSettledWrites) {
                    it.phase = Phase::Stopped;
                }
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for Marks {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([RaiseMark, Cut, Peer, ThirdReturns]);
        steps.extend((0..3).flat_map(|drive| [Write(drive), Settle(drive), GoBack(drive)]));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, step)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no marked write is missed", |_, it: &State| {
                !it.serves_below(it.mark)
            }),
            Property::always("a cut alone stops nothing", |_, it: &State| {
                it.has_gone_back || it.phase != Phase::Stopped
            }),
            Property::always("no write that is known to be saved is missed", |_, it: &State| {
                !(it.is_third_back && it.serves_below(it.settled[2]))
            }),
            Property::sometimes("a write since the mark is missed", |_, it: &State| {
                it.serves_below(it.saved)
            }),
            Property::sometimes("the third's unsettled write is missed", |_, it: &State| {
                it.is_third_back && it.serves_below(it.saved.min(it.heads[2]))
            }),
        ]
    }
}
