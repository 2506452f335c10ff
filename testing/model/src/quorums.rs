//! The quorums of docs/design/old-maps.md, while the cluster grows and shrinks, and etcd is copied,
//! restored and forked.
//!
//! Invariant: with one etcd, a confirmed map has every change that was done. With two, the changes to
//! volumes that were done all lie in one history.
//!
//! A map is the set of changes that it has, and a drive remembers the last map that it obeyed. Each
//! drive has one vote. A move of a copy is no step, since it changes no vote: [`Rule::NoteElections`]
//! shows what would happen if it did. Drives that are gone, and rebuilds, are left to the simulator.

use stateright::{Model, Property};

use crate::Verdict;

const DRIVES: usize = 4;
/// Some add to others, some take away, and two share no drive. All fifteen hold too, but take minutes.
const ELECTORATES: [Set; 4] = [0b0011, 0b0111, 0b1111, 0b1100];

/// One bit for each drive, or for each change.
type Set = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The electorate changes only once the old one has noted that.
    NoteElections,
    /// While it is being changed, the new one must confirm the map too.
    BothConfirm,
    /// A confirmation needs more than half.
    ConfirmByMajority,
    /// So does a change to a volume or to the electorate.
    ChangeByMajority,
}

#[derive(Clone, Debug)]
pub struct Quorums {
    pub changes: u8,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    Volume,
    /// As for a lone survivor.
    Announcement,
    Electorate(Set),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Map {
    changes: Set,
    electorate: Set,
    /// The last change, until it is done.
    intent: Option<Change>,
    is_confirmed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    etcds: [Option<Map>; 2],
    backup: Option<Map>,
    obeyed: [Set; DRIVES],
    changes_begun: u8,
    /// The changes in every map in which a change has been done.
    done: Set,
    /// The last map in which a change to a volume has been done.
    volumes: Set,
    has_undone_a_command: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Begin {
        etcd: usize,
        change: Change,
    },
    Note {
        etcd: usize,
        drive: usize,
    },
    Finish {
        etcd: usize,
    },
    Confirm {
        etcd: usize,
    },
    Copy,
    /// Into the second etcd, this is a fork.
    Restore {
        etcd: usize,
    },
}

fn contains(map: Set, other: Set) -> bool {
    other & !map == 0
}

fn is_quorum(drives: Set, electorate: Set, needs_majority: bool) -> bool {
    2 * (drives & electorate).count_ones() >= electorate.count_ones() + u32::from(needs_majority)
}

impl State {
    fn drives(&self, keep: impl Fn(Set) -> bool) -> Set {
        (0..DRIVES).filter(|&drive| keep(self.obeyed[drive])).map(|drive| 1 << drive).sum()
    }
}

impl Quorums {
    pub fn check(self, threads: usize) -> Verdict<Step> {
        crate::search(self, threads)
    }

    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        let before = *state;
        let confirmed = |etcd: usize| before.etcds[etcd].filter(|map| map.is_confirmed);
        match step {
            Step::Begin { etcd, change } => {
                let map = confirmed(etcd).filter(|it| it.intent.is_none())?;
                (before.changes_begun < self.changes).then_some(())?;
                let changes = map.changes | 1 << before.changes_begun;
                state.etcds[etcd] = Some(Map { changes, intent: Some(change), ..map });
                state.changes_begun += 1;
            }
            Step::Note { etcd, drive } => {
                let map =
                    confirmed(etcd).filter(|it| contains(it.changes, before.obeyed[drive]))?;
                state.obeyed[drive] = map.changes;
            }
            Step::Finish { etcd } => {
                state.etcds[etcd] = Some(self.finish(state, confirmed(etcd)?)?)
            }
            // Drives that know better may be dark.
            Step::Confirm { etcd } => {
                let map = state.etcds[etcd].as_mut()?;
                let content = before.drives(|obeyed| contains(map.changes, obeyed));
                let confirms = |of| is_quorum(content, of, self.obeys(Rule::ConfirmByMajority));
                let next_confirms = match map.intent {
                    Some(Change::Electorate(next)) if self.obeys(Rule::BothConfirm) => {
                        confirms(next)
                    }
                    _ => true,
                };
                map.is_confirmed |= confirms(map.electorate) && next_confirms;
            }
            Step::Copy if before.backup.is_none() => state.backup = before.etcds[0],
            Step::Copy => return None,
            Step::Restore { etcd } => {
                before.etcds[1].is_none().then_some(())?;
                state.etcds[etcd] = Some(Map { is_confirmed: false, ..before.backup? });
            }
        }
        Some(())
    }

    fn finish(&self, state: &mut State, mut map: Map) -> Option<Map> {
        let (change, noted) = (map.intent.take()?, state.drives(|obeyed| obeyed == map.changes));
        let needs_majority = change != Change::Announcement && self.obeys(Rule::ChangeByMajority);
        let has_noted = |electorate| is_quorum(noted, electorate, needs_majority);
        if let Change::Electorate(next) = change {
            let is_noted = has_noted(map.electorate) && has_noted(next);
            map.electorate = next;
            return (is_noted || !self.obeys(Rule::NoteElections)).then_some(map);
        }
        state.done |= map.changes;
        if change == Change::Volume {
            state.has_undone_a_command |=
                !contains(map.changes, state.volumes) && !contains(state.volumes, map.changes);
            state.volumes = state.volumes.max(map.changes);
        }
        has_noted(map.electorate).then_some(map)
    }
}

impl Model for Quorums {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let state = |electorate| State {
            etcds: [Some(Map { changes: 0, electorate, intent: None, is_confirmed: true }), None],
            backup: None,
            obeyed: [0; DRIVES],
            changes_begun: 0,
            done: 0,
            volumes: 0,
            has_undone_a_command: false,
        };
        [0b0011, 0b0111, 0b1111].map(state).into()
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.push(Copy);
        for etcd in 0..2 {
            let elections = ELECTORATES.map(Change::Electorate).into_iter();
            let changes = elections.chain([Change::Volume, Change::Announcement]);
            steps.extend(changes.map(|change| Begin { etcd, change }));
            steps.extend((0..DRIVES).map(|drive| Note { etcd, drive }));
            steps.extend([Finish { etcd }, Confirm { etcd }, Restore { etcd }]);
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, step)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no old map is confirmed", |_, state: &State| match state.etcds {
                [Some(map), None] => !map.is_confirmed || contains(map.changes, state.done),
                _ => true,
            }),
            Property::always("no fork undoes a command", |_, state: &State| {
                !state.has_undone_a_command
            }),
            Property::sometimes("a fork finishes a command", |_, state: &State| {
                let has_it =
                    |it: Option<Map>| it.is_some_and(|it| contains(it.changes, state.volumes));
                has_it(state.etcds[1]) && !has_it(state.etcds[0])
            }),
        ]
    }
}
