//! All that can happen next, and the steps of the world outside the protocol.
//!
//! Invariant: a step that returns `None` is not possible in that state.

use crate::state::{COPIES, Image, Record, Replica, Set, State};
use crate::{Protocol, Rule};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Starts an epoch, under the record in etcd or under the one that the primary knew.
    Begin {
        primary: usize,
        round: u8,
        fetch: bool,
    },
    Promise {
        primary: usize,
        copy: usize,
    },
    Choose {
        primary: usize,
    },
    Sync {
        primary: usize,
        copy: usize,
    },
    Activate {
        primary: usize,
        copy: usize,
    },
    CatchUp {
        primary: usize,
        copy: usize,
    },
    Propose {
        primary: usize,
        counted: Set,
    },
    Swap,
    /// A proposal that changes nothing, made against the first record, arrives at last.
    SwapStale,
    Open {
        primary: usize,
    },
    /// A new gateway opens the stream, and its guest reads the block.
    OpenAnew {
        primary: usize,
    },
    Write,
    Replicate {
        primary: usize,
        copy: usize,
    },
    Flush {
        copy: usize,
    },
    ReportDurable,
    Cut {
        copies: Set,
    },
    Freeze {
        copy: usize,
    },
    Wipe {
        copy: usize,
    },
}

pub(crate) fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Protocol {
    pub(crate) fn candidates(&self, state: &State, steps: &mut Vec<Step>) {
        let sets = || (1..=Set::ALL.0).map(Set);
        // With no peering left, a cut or a swap could only stop things, as silence does.
        let can_peer = state.peerings < self.bounds.peerings;
        steps.extend([Step::Write, Step::ReportDurable, Step::Swap, Step::SwapStale]);
        if state.cuts < self.bounds.cuts && can_peer {
            steps.extend(sets().filter(|set| set.len() != 2).map(|copies| Step::Cut { copies }));
            if self.bounds.bad_drive && !state.drive_went_bad {
                steps.extend(
                    (0..COPIES).flat_map(|copy| [Step::Freeze { copy }, Step::Wipe { copy }]),
                );
            }
        }
        for primary in 0..COPIES {
            steps.push(Step::Flush { copy: primary });
            if can_peer {
                for round in 1..=state.peerings + 2 {
                    steps.extend([false, true].map(|fetch| Step::Begin { primary, round, fetch }));
                }
            }
            if state.swaps < self.bounds.swaps && can_peer {
                let sound = sets().filter(|set| set.len() >= 2 && set.has(primary));
                steps.extend(sound.map(|counted| Step::Propose { primary, counted }));
            }
            let Some(term) = &state.copies[primary].term else { continue };
            steps.push(if term.serving {
                Step::Open { primary }
            } else {
                Step::Choose { primary }
            });
            if term.serving && self.bounds.guest_dies {
                steps.push(Step::OpenAnew { primary });
            }
            for copy in 0..COPIES {
                steps.push(Step::Promise { primary, copy });
                steps.extend(if term.serving {
                    [Step::Replicate { primary, copy }, Step::CatchUp { primary, copy }]
                } else {
                    [Step::Sync { primary, copy }, Step::Activate { primary, copy }]
                });
            }
        }
    }

    pub(crate) fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Begin { primary, round, fetch } => self.begin(state, primary, round, fetch),
            Step::Promise { primary, copy } => self.promise(state, primary, copy),
            Step::Choose { primary } => self.choose(state, primary),
            Step::Sync { primary, copy } => self.sync(state, primary, copy),
            Step::Activate { primary, copy } => self.activate(state, primary, copy),
            Step::CatchUp { primary, copy } => self.catch_up(state, primary, copy),
            Step::Propose { primary, counted } => self.propose(state, primary, counted),
            Step::Swap => self.swap(state),
            Step::SwapStale => self.swap_stale(state),
            Step::Open { primary } => self.open(state, primary),
            Step::OpenAnew { primary } => self.open_anew(state, primary),
            Step::Write => self.write(state),
            Step::Replicate { primary, copy } => self.replicate(state, primary, copy),
            Step::Flush { copy } => self.flush(state, copy),
            Step::ReportDurable => self.report_durable(state),
            Step::Cut { copies } => {
                self.cut(state, copies);
                Some(())
            }
            Step::Freeze { copy } => {
                state.drive_went_bad = true;
                state.copies[copy].frozen = true;
                Some(())
            }
            Step::Wipe { copy } => {
                state.drive_went_bad = true;
                state.copies[copy].disk = Image::default();
                self.cut(state, Set::of(|other| other == copy));
                Some(())
            }
        }
    }

    pub(crate) fn swap(&self, state: &mut State) -> Option<()> {
        state.etcd = state.proposed.take()?;
        state.swaps += 1;
        Some(())
    }

    fn swap_stale(&self, state: &mut State) -> Option<()> {
        require(state.etcd.config > 1 && !self.obeys(Rule::CompareAndSwap))?;
        state.etcd = Record { config: 2, ..State::new(&self.bounds).etcd };
        Some(())
    }

    fn cut(&self, state: &mut State, copies: Set) {
        state.cuts += 1;
        let record = match self.obeys(Rule::FetchRecordOnStart) {
            true => state.etcd,
            false => State::new(&self.bounds).etcd,
        };
        for copy in copies.iter() {
            let disk = state.copies[copy].disk;
            state.copies[copy] = Replica { cache: disk, disk, record, ..Replica::default() };
            for term in state.copies.iter_mut().filter_map(|other| other.term.as_mut()) {
                term.same_incarnation.put(copy, false);
            }
        }
    }
}
