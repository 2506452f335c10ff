//! One group under a live fork, with the network split in any way.
//!
//! Invariant: the group serves with changed members under at most one of the two maps. Once it has
//! served without a copy, that copy gets no new lease under the other map.
//!
//! The maps begin alike, and each changes the group once. If one drive is dropped and two copies are kept,
//! that is an ordinary failover, and waits only to be endorsed. Any other change is announced, as a lone survivor's is.
//! Whoever has heard of one side's change follows only that side, but a manager forgets this when it
//! restarts. [`quorums`](crate::quorums) has the other drives, of which this keeps only which sides they
//! have given a quorum.

use stateright::{Model, Property};

use crate::Verdict;

/// The most of each. A group has four copies in the middle of a move.
const DRIVES: usize = 4;
const MANAGERS: usize = 4;

/// One bit for each drive.
type Set = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A failover needs most managers to have sent it.
    FailoverIsEndorsed,
    /// A read quorum of drives will not do in their place.
    OnlyManagersEndorse,
    /// To leave two silent copies behind, a survivor needs the testimony of half of the managers.
    ManagersTestify,
    /// None of those may have restarted since the two drives were heard.
    NoneHasRestarted,
    /// To leave less behind, it needs most managers.
    BreakTies,
    /// A read quorum of drives will not do in their place either.
    OnlyManagersBreakTies,
    /// It needs that to leave two behind as well, since two of four could do the same.
    PairsBreakTies,
    /// Managers are asked after the announcement.
    TestifyAfterAnnouncing,
    /// A lease must be granted by most managers.
    MostManagersLease,
    /// If the other copies could fail over, a manager must have heard them since it started.
    LeaseNeedsRivalsHeard,
    /// To have heard one of them is not enough.
    LeaseNeedsEveryRival,
}

#[derive(Clone, Debug)]
pub struct Splits {
    pub without: Option<Rule>,
    /// Whether only one side can have a write quorum, as with a fixed casting vote.
    pub has_no_ties: bool,
    pub managers: usize,
    pub has_four_copies: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Side {
    /// 0 until the group has been changed.
    kept: Set,
    has_write_quorum: bool,
    has_read_quorum: bool,
    /// The managers that have restarted since one of the drives was last heard.
    forgetful: Set,
    /// The managers that have sent the failover to its primary.
    endorsed: Set,
    /// The managers that have testified.
    testified: Set,
    may_serve: bool,
    has_served: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    awaited: Set,
    /// The others are standbys.
    copies: Set,
    sides: [Side; 2],
    drives: [Option<usize>; DRIVES],
    managers: [Option<usize>; MANAGERS],
    /// The managers that give the first drive no lease, since they have not heard its rivals.
    wary: Set,
    /// Those that have given it one under the first map, since the group served under the second.
    leased: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Change { manager: usize, kept: Set },
    Follow { manager: usize },
    Restart { manager: usize },
    Testify { manager: usize },
    Endorse { manager: usize },
    Note { drive: usize },
    Announce { to_a_read_quorum: bool },
    Release,
    Serve,
    Lease { manager: usize },
}

impl State {
    fn following(&self, on: usize) -> Set {
        (0..DRIVES).map(|it| Set::from(self.drives[it] == Some(on)) << it).sum()
    }

    /// Drops what can no longer matter, which leaves far fewer states.
    fn tidy(&mut self) {
        for side in &mut self.sides {
            if side.may_serve {
                (side.testified, side.endorsed) = (0, 0);
            }
            if side.may_serve || self.copies == 0b011 || (self.copies & !side.kept).count_ones() < 2
            {
                side.forgetful = 0;
            }
        }
    }
}

impl Splits {
    pub fn check(self, threads: usize) -> Verdict<(usize, Step)> {
        crate::search(self, threads)
    }

    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Of two, neither can be spared.
    fn spares_a_manager(&self, state: &State) -> bool {
        self.managers < 3 || state.managers[self.managers - 1].is_none()
    }

    /// For a manager that starts on the first map. It hears no drive that follows the second.
    fn is_wary_of_leasing(&self, state: &State) -> bool {
        let unheard = state.following(1) & state.awaited & !1;
        let too_many = if self.obeys(Rule::LeaseNeedsEveryRival) { 1 } else { 2 };
        self.obeys(Rule::LeaseNeedsRivalsHeard)
            && (state.copies & !1).count_ones() > 1
            && unheard.count_ones() >= too_many
    }

    fn take(&self, state: &mut State, on: usize, step: Step) -> Option<()> {
        let (before, other) = (*state, state.sides[1 - on]);
        let is_free = |it: Option<usize>| (it != Some(1 - on)).then_some(());
        let noted = before.following(on);
        let side = &mut state.sides[on];
        let is_failover = (side.kept & before.copies).count_ones() > 1
            && (before.awaited & !side.kept).count_ones() == 1;
        if !matches!(step, Step::Change { .. } | Step::Restart { .. } | Step::Lease { .. }) {
            (side.kept != 0).then_some(())?;
        }
        match step {
            Step::Change { manager, kept } => {
                is_free(before.managers[manager])?;
                (side.kept == 0 && kept & !before.awaited == 0 && kept != before.awaited)
                    .then_some(())?;
                side.kept = kept;
                state.managers[manager] = Some(on);
            }
            Step::Follow { manager } => {
                is_free(before.managers[manager])?;
                state.managers[manager] = Some(on);
            }
            // Its read quorum would show it the other side's announcement.
            Step::Restart { manager } => {
                (!other.has_write_quorum).then_some(())?;
                let is_alike = side.kept == 0 && other.kept == 0;
                state.managers[manager] = (!is_alike).then_some(on);
                // A testimony that was given earlier is of the process that has ended. Every drive that
                // has not heard of the other side reports at once. Fewer, or later, would release less.
                for (on, side) in state.sides.iter_mut().enumerate() {
                    let is_unheard = before.following(1 - on) & before.awaited != 0;
                    side.forgetful |= (Set::from(is_unheard) << manager) & !side.testified;
                }
                let is_wary = on == 0 && self.is_wary_of_leasing(&before);
                state.wary = state.wary & !(1 << manager) | Set::from(is_wary) << manager;
            }
            Step::Testify { manager } => {
                let is_due = side.has_write_quorum || !self.obeys(Rule::TestifyAfterAnnouncing);
                (is_due && !is_failover && before.managers[manager] == Some(on)).then_some(())?;
                side.testified |= 1 << manager;
            }
            Step::Endorse { manager } => {
                let has_arrived = is_failover && side.kept & noted != 0;
                (has_arrived && before.managers[manager] == Some(on)).then_some(())?;
                side.endorsed |= 1 << manager;
            }
            // From a manager, or from another drive.
            Step::Note { drive } => {
                is_free(before.drives[drive])?;
                (noted != 0 || before.managers.contains(&Some(on))).then_some(())?;
                state.drives[drive] = Some(on);
            }
            Step::Announce { to_a_read_quorum } => {
                let needs_more = to_a_read_quorum || self.has_no_ties;
                (!(other.has_read_quorum || (needs_more && other.has_write_quorum)))
                    .then_some(())?;
                side.has_write_quorum = true;
                side.has_read_quorum |= needs_more;
            }
            Step::Release if is_failover => {
                side.may_serve |= 2 * side.endorsed.count_ones() as usize > self.managers
                    || (side.has_read_quorum && !self.obeys(Rule::OnlyManagersEndorse))
                    || !self.obeys(Rule::FailoverIsEndorsed);
            }
            Step::Release => {
                let silent = before.awaited & !side.kept & !noted;
                let has_a_majority = 2 * side.testified.count_ones() as usize > self.managers
                    || (side.has_read_quorum && !self.obeys(Rule::OnlyManagersBreakTies));
                let forgetful = if self.obeys(Rule::NoneHasRestarted) { side.forgetful } else { 0 };
                let half_remember =
                    2 * (side.testified & !forgetful).count_ones() as usize >= self.managers;
                let is_safe = match (silent & before.copies).count_ones() {
                    _ if silent == 0 => true,
                    0 | 1 => has_a_majority || !self.obeys(Rule::BreakTies),
                    _ => {
                        (half_remember || !self.obeys(Rule::ManagersTestify))
                            && (has_a_majority || !self.obeys(Rule::PairsBreakTies))
                    }
                };
                side.may_serve |= side.has_write_quorum && is_safe;
            }
            Step::Serve => side.has_served |= side.may_serve && side.kept & !noted == 0,
            // The new epoch waits out any lease that was asked for before it began.
            Step::Lease { manager } => {
                is_free(before.managers[manager]).and(is_free(before.drives[0]))?;
                (on == 0 && other.has_served && before.wary & 1 << manager == 0).then_some(())?;
                state.leased |= 1 << manager;
            }
        }
        Some(())
    }
}

impl Model for Splits {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let shapes: &[_] = match self.has_four_copies {
            true => &[(0b1111, 0b1111)],
            false => &[(0b111, 0b111), (0b111, 0b011), (0b011, 0b011)],
        };
        shapes
            .iter()
            .map(|&(awaited, copies)| State { awaited, copies, ..State::default() })
            .collect()
    }

    fn actions(&self, _: &State, actions: &mut Vec<(usize, Step)>) {
        use Step::*;
        let mut steps = vec![Release, Serve];
        steps.extend([false, true].map(|to_a_read_quorum| Announce { to_a_read_quorum }));
        for manager in 0..self.managers {
            steps.extend([Follow { manager }, Restart { manager }]);
            steps.extend([Testify { manager }, Endorse { manager }, Lease { manager }]);
        }
        steps.extend((0..3 + usize::from(self.has_four_copies)).map(|drive| Note { drive }));
        // Any other changes are these under other names.
        let (first, second): (&[_], &[_]) = match self.has_four_copies {
            true => (&[0b0001, 0b0011, 0b0111], &[0b1000, 0b1100, 0b1110]),
            false => (&[0b001, 0b011], &[0b010, 0b110]),
        };
        actions.extend(first.iter().map(|&kept| (0, Change { manager: 0, kept })));
        for manager in 0..2 {
            actions.extend(second.iter().map(|&kept| (1, Change { manager, kept })));
        }
        actions.extend(steps.into_iter().flat_map(|step| [(0, step), (1, step)]));
    }

    fn next_state(&self, state: &State, (on, step): (usize, Step)) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, on, step)?;
        next.tidy();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the group has one history", |_, state: &State| {
                !state.sides.iter().all(|side| side.has_served)
            }),
            Property::always("no read is stale", |model: &Self, state: &State| {
                let needed = match model.obeys(Rule::MostManagersLease) {
                    true => model.managers / 2 + 1,
                    false => 1,
                };
                (state.leased.count_ones() as usize) < needed
            }),
            Property::sometimes(
                "a survivor goes on without two and a manager",
                |model: &Self, state: &State| {
                    let Side { kept, has_served, .. } = state.sides[0];
                    has_served
                        && kept == 0b001
                        && model.spares_a_manager(state)
                        && state.copies != 0b011
                        && state.drives[1..] == [None; DRIVES - 1]
                },
            ),
            Property::sometimes(
                "a failover is made without a manager",
                |model: &Self, state: &State| {
                    let Side { kept, has_served, .. } = state.sides[0];
                    has_served
                        && kept == state.copies >> 1
                        && kept != 0b001
                        && model.spares_a_manager(state)
                },
            ),
        ]
    }
}
