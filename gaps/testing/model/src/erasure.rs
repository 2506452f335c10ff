//! When a drive may be erased, and when a marker of loss may replace a block (the replica's README),
//! checked in every interleaving at small bounds.
//!
//! Invariant: this model shares no code with the implementation, so it judges the rules themselves.
//!
//! There is one block, and every write is saved at once on the drives that writes wait for. Votes and
//! unsaved writes are left to the other models. A copy is counted as soon as it has synced.

use stateright::{Model, Property};

use crate::Verdict;
use crate::state::Set;
use crate::steps::require;

/// The last drive is a standby. The one before it is a member that starts empty.
const DRIVES: usize = 5;
const STANDBY: usize = DRIVES - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A marker does not replace a block that is provably right.
    MarkerSparesAProvenBlock,
    /// It does replace any other, which may be stale.
    MarkerReplacesTheRest,
    /// A repair takes a block from a drive that is not counted only if it is provably right.
    RepairNeedsProof,
    /// A restart does not make a copy forget that it has a marker.
    MarkersAreDurable,
    /// A drive is erased only while three copies are counted.
    EraseOnlyBesideThreeCopies,
    /// And only once each of those that has a marker has asked it for the block.
    AskBeforeErasing,
    /// A drive that was dark when it passed that gate must pass it again.
    AskAgainOnReturn,
    /// One counted copy has just been read, so they cannot all have lost the block without knowing.
    VerifyBeforeErasing,
}

#[derive(Clone, Debug)]
pub struct Erasure {
    pub writes: u8,
    /// How many times the block may go bad on some drive. Two is the most that three copies survive.
    pub rots: u8,
    /// A rule to leave out, to show that it is needed.
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Write,
    /// It is no longer counted, and the standby becomes the witness.
    Drop {
        drive: usize,
    },
    RelieveWitness,
    Rot {
        drive: usize,
    },
    Sync {
        drive: usize,
        source: usize,
    },
    Repair {
        drive: usize,
        source: usize,
    },
    Restart {
        drive: usize,
    },
    Erase {
        drive: usize,
    },
    /// It passes the gate while it is dark, and hears of that later.
    LetGo {
        drive: usize,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Drive {
    /// Of the write that made the block, counted from 1. Of a marker, it is a bound on that.
    version: u8,
    is_lost: bool,
    /// It has noticed that, and remembers.
    knows: bool,
    /// The drives that it has asked for the block since.
    asked: Set,
    settled: u8,
}

impl Drive {
    fn proves(&self, bound: u8) -> bool {
        !self.is_lost && (self.version == bound || (self.version < bound && bound <= self.settled))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    drives: [Drive; DRIVES],
    counted: Set,
    has_witness: bool,
    /// The drives that may erase themselves when they return, whatever has happened since.
    released: Set,
    /// A drive has been erased that had a block which all the counted copies lacked.
    has_wasted_a_block: bool,
    saved: u8,
    rots: u8,
    /// The drives that the last write was saved on, less the times that it has gone bad since.
    margin: i8,
}

impl Erasure {
    /// Visits every state within the bounds, or stops at the first violation.
    pub fn check(self, threads: usize) -> Verdict<Step> {
        crate::search(self, threads)
    }

    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        let State { drives, counted, has_witness, released, saved, rots, margin, .. } = state;
        match step {
            Step::Write => {
                require(*saved <= self.writes)?;
                *saved += 1;
                let written = Drive { version: *saved, settled: *saved, ..Drive::default() };
                counted.iter().for_each(|drive| drives[drive] = written);
                if *has_witness {
                    drives[STANDBY] = Drive { settled: 0, ..written };
                }
                *margin = (counted.len() as i8 + i8::from(*has_witness)).min(3);
            }
            Step::Drop { drive } => {
                require(counted.has(drive) && counted.len() > 1)?;
                counted.put(drive, false);
                *has_witness = counted.len() < 3;
            }
            Step::RelieveWitness => *has_witness = false,
            Step::Rot { drive } => {
                require(*rots < self.rots && !drives[drive].is_lost)?;
                (drives[drive].is_lost, *rots, *margin) = (true, *rots + 1, *margin - 1);
            }
            Step::Sync { drive, source } => {
                require(drive != STANDBY && !counted.has(drive) && counted.has(source))?;
                let (theirs, own) = (drives[source], &mut drives[drive]);
                let is_spared = match own.proves(theirs.version) {
                    true => self.obeys(Rule::MarkerSparesAProvenBlock),
                    false => !self.obeys(Rule::MarkerReplacesTheRest),
                };
                // It compares versions, so it does not notice that its own data has gone bad.
                let is_unread = own.is_lost && !own.knows && own.version == theirs.version;
                if !(is_unread || (theirs.is_lost && is_spared)) {
                    *own = Drive { knows: theirs.is_lost, asked: Set::default(), ..theirs };
                }
                own.settled = *saved;
                counted.put(drive, true);
                released.put(drive, false);
                *has_witness &= counted.len() < 3;
            }
            Step::Repair { drive, source } => {
                let (theirs, own) = (drives[source], &mut drives[drive]);
                require(counted.has(drive) && own.is_lost)?;
                let is_believed = counted.has(source) || !self.obeys(Rule::RepairNeedsProof);
                own.knows = true;
                own.asked.put(source, true);
                if theirs.proves(own.version) || (is_believed && !theirs.is_lost) {
                    *own =
                        Drive { version: theirs.version, settled: own.settled, ..Drive::default() };
                }
            }
            Step::Restart { drive } => {
                drives[drive].asked = Set::default();
                drives[drive].knows &= self.obeys(Rule::MarkersAreDurable);
            }
            Step::Erase { drive } | Step::LetGo { drive } => {
                let needs = |it: usize| drives[it].knows && !drives[it].asked.has(drive);
                require(!(counted.has(drive) || (drive == STANDBY && *has_witness)))?;
                if !released.has(drive) {
                    require(counted.len() >= 3 || !self.obeys(Rule::EraseOnlyBesideThreeCopies))?;
                    require(!counted.iter().any(needs) || !self.obeys(Rule::AskBeforeErasing))?;
                    let is_read = |it: usize| drives[it].knows || !drives[it].is_lost;
                    require(counted.iter().any(is_read) || !self.obeys(Rule::VerifyBeforeErasing))?;
                }
                let is_late = step == Step::LetGo { drive };
                released.put(drive, is_late && !self.obeys(Rule::AskAgainOnReturn));
                if !is_late {
                    let lacks =
                        |it: usize| drives[it].is_lost && drives[drive].proves(drives[it].version);
                    state.has_wasted_a_block |= counted.iter().all(lacks);
                    drives[drive] = Drive::default();
                }
            }
        }
        // Nothing reads the rest, so forgetting it lets more states merge.
        for (drive, it) in drives.iter_mut().enumerate() {
            it.asked = Set(if counted.has(drive) { it.asked.0 & !counted.0 } else { 0 });
        }
        Some(())
    }
}

impl Model for Erasure {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let counted = Set::of(|_| true);
        let whole = Drive { version: 1, settled: 1, ..Drive::default() };
        let drives =
            std::array::from_fn(|it| if counted.has(it) { whole } else { Drive::default() });
        vec![State {
            drives,
            counted,
            has_witness: false,
            released: Set::default(),
            has_wasted_a_block: false,
            saved: 1,
            rots: 0,
            margin: 3,
        }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Write, RelieveWitness]);
        for drive in 0..DRIVES {
            steps.extend([Drop { drive }, Rot { drive }, Restart { drive }, Erase { drive }]);
            steps.extend((drive != STANDBY).then_some(LetGo { drive }));
            let pulls = |source| [Sync { drive, source }, Repair { drive, source }];
            steps.extend((0..DRIVES).flat_map(pulls));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, step)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no counted copy is stale", |_, state: &State| {
                let mut copies = state.counted.iter().map(|drive| state.drives[drive]);
                copies.all(|it| it.is_lost || it.version == state.saved)
            }),
            Property::always("only damage destroys a saved block", |_, state: &State| {
                let is_good = |it: &Drive| !it.is_lost && it.version == state.saved;
                (state.margin <= 0 || state.drives.iter().any(is_good)) && !state.has_wasted_a_block
            }),
            Property::sometimes("every counted copy has lost the block", |_, state: &State| {
                let is_lost = |drive: usize| state.drives[drive].is_lost;
                state.margin > 0 && state.counted.len() >= 3 && state.counted.iter().all(is_lost)
            }),
        ]
    }
}
