//! Quorums for each pool, as journal/pools.md plans them, while etcd is copied, restored and forked.
//! The product does not have pools yet.
//!
//! Invariant: a change is noted by the same electorates that must confirm a map before anyone acts on
//! what it changes. So a pool can go on while all the others are dark.
//!
//! As in [`crate::quorums`], which has the changes of an electorate, a map is the set of changes that it
//! has, and a drive remembers the last map that it obeyed. One pool has most of the fleet's votes.

use stateright::{Model, Property};

use crate::Verdict;
use crate::steps::require;

const DRIVES: usize = 5;
const MOST_CHANGES: usize = 4;
pub const LARGE: Set = 0b00111;
const SMALL: Set = 0b11000;
const FLEET: Set = LARGE | SMALL;
const ELECTORATES: [Set; 3] = [LARGE, SMALL, FLEET];

/// One bit for each drive, or for each change.
type Set = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Pools have quorums of their own. Without this, everything goes by the fleet's.
    EachPoolVotes,
    /// A manager acts on a pool's records only once that very pool has confirmed the map.
    ConfirmEachPool,
    /// A lone survivor is announced to its own pool. Half of the fleet need not include any of that.
    AnnounceInThePool,
    /// A lane uses its start only in the pools to which it has been announced.
    StartInEachPool,
    /// A change to a volume is noted by its own pool.
    NoteInThePool,
    /// The turn of a move is noted by the pool that the volume leaves, and not by the one that it enters.
    NoteWhereItWas,
    /// Names, ids and quotas span the pools, so they keep the fleet's quorums.
    FleetKeepsNames,
}

#[derive(Clone, Debug)]
pub struct Pools {
    pub changes: u8,
    /// Drives that never answer.
    pub dark: Set,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    /// A group of this pool leaves two drives behind.
    Survivor(Set),
    /// A lane starts, and opens streams in this pool.
    Start(Set),
    /// The volume is attached, or turns. This pool then takes its writes.
    Volume(Set),
    /// Another volume is created in this pool.
    Name(Set),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Map {
    changes: Set,
    /// The pool that takes the volume's writes.
    volume: Set,
    /// One bit for each of [`ELECTORATES`].
    confirmed_by: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The second began as a copy of the first.
    etcds: [Option<Map>; 2],
    /// The first is gone, so the second is a restored one and no fork.
    is_restored: bool,
    obeyed: [Set; DRIVES],
    /// Each change that has taken effect, with the map in which it did.
    done: [Option<(Change, Set)>; MOST_CHANGES],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// It takes effect once these drives have noted it. A change that too few have noted only makes
    /// them refuse more, so it is left out.
    Change {
        etcd: usize,
        change: Change,
        noted_by: Set,
    },
    /// By the drives that are content with the map. Those that know better may be silent.
    Confirm {
        electorate: usize,
    },
    Copy,
    /// The first etcd is lost before anyone has acted on the second.
    Restore,
}

fn contains(map: Set, other: Set) -> bool {
    other & !map == 0
}

fn is_quorum(drives: Set, electorate: Set, needs_majority: bool) -> bool {
    2 * (drives & electorate).count_ones() >= electorate.count_ones() + u32::from(needs_majority)
}

impl Change {
    fn is_like(self, other: Self) -> bool {
        matches!((self, other), (Self::Volume(_), Self::Volume(_)) | (Self::Name(_), Self::Name(_)))
            || self == other
    }

    /// Two of these in two histories could not both be kept.
    fn is_a_command(self) -> bool {
        matches!(self, Self::Volume(_) | Self::Name(_))
    }
}

impl State {
    fn done(&self) -> impl Iterator<Item = (Change, Set)> {
        self.done.into_iter().flatten()
    }

    fn content_with(&self, map: Map) -> Set {
        (0..DRIVES).filter(|&it| contains(map.changes, self.obeyed[it])).map(|it| 1 << it).sum()
    }
}

impl Pools {
    pub fn check(self, threads: usize) -> Verdict<Step> {
        assert!(usize::from(self.changes) <= MOST_CHANGES);
        crate::search(self, threads)
    }

    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Those that have a say in the change.
    fn electorates(&self, map: Map, change: Change) -> impl Iterator<Item = Set> + Clone + use<> {
        let (pools, has_fleet) = match change {
            _ if !self.obeys(Rule::EachPoolVotes) => (0, true),
            Change::Survivor(pool) | Change::Start(pool) => (pool, false),
            Change::Volume(_) => (map.volume, false),
            Change::Name(pool) => (pool, self.obeys(Rule::FleetKeepsNames)),
        };
        let has_a_say = move |&it: &Set| if it == FLEET { has_fleet } else { contains(pools, it) };
        ELECTORATES.into_iter().filter(has_a_say)
    }

    fn may_act(&self, map: Map, change: Change) -> bool {
        let has_confirmed = |electorate| {
            (0..).zip(ELECTORATES).any(|(bit, it)| {
                map.confirmed_by >> bit & 1 == 1
                    && (it == electorate || !self.obeys(Rule::ConfirmEachPool))
            })
        };
        self.electorates(map, change).all(has_confirmed)
    }

    fn is_noted(&self, map: Map, change: Change, drives: Set) -> bool {
        let is_met = |electorate| is_quorum(drives, electorate, change.is_a_command());
        match change {
            Change::Survivor(_) if !self.obeys(Rule::AnnounceInThePool) => is_met(FLEET),
            Change::Start(_) if !self.obeys(Rule::StartInEachPool) => {
                is_met(LARGE) || is_met(SMALL)
            }
            Change::Volume(_) if !self.obeys(Rule::NoteInThePool) => is_met(FLEET),
            Change::Volume(pool) if !self.obeys(Rule::NoteWhereItWas) => is_met(pool),
            _ => self.electorates(map, change).all(is_met),
        }
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Change { etcd, change, noted_by } => {
                let (mut map, number) = (state.etcds[etcd]?, state.done().count());
                require(number < usize::from(self.changes) && self.may_act(map, change))?;
                require(contains(state.content_with(map), noted_by))?;
                map.changes |= 1 << number;
                if let Change::Volume(pool) = change {
                    map.volume = pool;
                }
                for drive in (0..DRIVES).filter(|it| noted_by >> it & 1 == 1) {
                    state.obeyed[drive] = map.changes;
                }
                (state.etcds[etcd], state.done[number]) = (Some(map), Some((change, map.changes)));
            }
            Step::Confirm { electorate } => {
                let content = state.content_with(state.etcds[1]?) & !self.dark;
                require(is_quorum(content, ELECTORATES[electorate], true))?;
                state.etcds[1].as_mut()?.confirmed_by |= 1 << electorate;
            }
            Step::Copy => {
                require(state.etcds[1].is_none())?;
                state.etcds[1] = Some(Map { confirmed_by: 0, ..state.etcds[0]? });
            }
            Step::Restore => {
                require(state.etcds[1]?.confirmed_by == 0)?;
                (state.etcds[0], state.is_restored) = (None, true);
            }
        }
        // The drives of one pool are alike.
        let (large, small) = state.obeyed.split_at_mut(LARGE.count_ones() as usize);
        large.sort_unstable();
        small.sort_unstable();
        Some(())
    }
}

impl Model for Pools {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let state = |pool| State {
            etcds: [Some(Map { changes: 0, volume: pool, confirmed_by: !0 }), None],
            is_restored: false,
            obeyed: [0; DRIVES],
            done: [None; MOST_CHANGES],
        };
        [LARGE, SMALL].map(state).into()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Change::*;
        steps.extend([Step::Copy, Step::Restore]);
        steps.extend((0..ELECTORATES.len()).map(|electorate| Step::Confirm { electorate }));
        if state.done().count() == usize::from(self.changes) {
            return;
        }
        for (etcd, map) in (0..).zip(state.etcds).filter_map(|(etcd, it)| Some((etcd, it?))) {
            let changes = |pool| [Survivor(pool), Start(pool), Volume(pool), Name(pool)];
            for change in [LARGE, SMALL].into_iter().flat_map(changes) {
                // More drives than are needed would only refuse more.
                let is_enough = |drives| self.is_noted(map, change, drives);
                let is_least = |set: Set| {
                    (0..DRIVES).all(|it| set >> it & 1 == 0 || !is_enough(set ^ 1 << it))
                };
                let sets =
                    (1..=FLEET).filter(|&it| it & self.dark == 0 && is_enough(it) && is_least(it));
                steps.extend(sets.map(|noted_by| Step::Change { etcd, change, noted_by }));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, step)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("nobody acts on an old record", |model: &Self, state: &State| {
                let Some(map) = state.etcds[1].filter(|_| state.is_restored) else { return true };
                state
                    .done()
                    .all(|(it, then)| contains(map.changes, then) || !model.may_act(map, it))
            }),
            Property::always("no fork undoes a command", |_, state: &State| {
                state.done().filter(|it| it.0.is_a_command()).all(|(change, then)| {
                    let mut others = state.done().filter(|it| it.0.is_like(change));
                    others.all(|it| contains(then, it.1) || contains(it.1, then))
                })
            }),
            Property::sometimes(
                "the small pool's guests go on under a restored map",
                |model: &Self, state: &State| {
                    let attach = Change::Volume(SMALL);
                    let needs = [Change::Survivor(SMALL), Change::Start(SMALL), attach];
                    let is_done = |need: &Change| state.done().any(|it| it.0 == *need);
                    let can_go_on = |map| needs.iter().all(|&it| model.may_act(map, it));
                    state.is_restored
                        && state.etcds[1].is_some_and(can_go_on)
                        && needs.iter().all(is_done)
                },
            ),
            Property::sometimes("two pools go on in two histories", |_, state: &State| {
                let is_apart = |a: Set, b: Set| !contains(a, b) && !contains(b, a);
                state.is_restored && state.done().any(|a| state.done().any(|b| is_apart(a.1, b.1)))
            }),
        ]
    }
}
