//! The quorums of docs/design/old-maps.md, while the cluster grows and shrinks, drives fail and return,
//! etcd is copied, restored and forked, and the map is rebuilt.
//!
//! Invariant: with one etcd, a confirmed map has every change that was done. With two, the changes to
//! volumes and to the electorate that were done all lie in one history.
//!
//! A map is the set of changes that it has, and a drive remembers the last map that it obeyed. Each
//! drive has one vote. A move of a copy is no step, since it changes no vote: [`Rule::NoteElections`]
//! shows what would happen if it did. Nor is a drive's failure, since any drive may seem to have failed at
//! any step, and work at the next. One manager stands for the one that any two majorities of them share.

use stateright::{Model, Property};

use crate::Verdict;

const DRIVES: usize = 4;
const MOST_CHANGES: usize = 3;
/// Some add to others, some take away, two share no drive, and two give a tie to opposite halves.
const ELECTORATES: [Electorate; 6] = [
    Electorate::of(0b0011),
    Electorate::of(0b0111),
    Electorate::of(0b1111),
    Electorate::of(0b1100),
    Electorate { voters: 0b1111, casting_vote: 0b0001 },
    Electorate { voters: 0b1111, casting_vote: 0b1000 },
];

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
    /// So does a rebuild, of the electorate that it finds.
    RebuildByMajority,
    /// So does a change to a volume.
    ChangeByMajority,
    /// A drive that has failed counts as absent until it is voted out.
    CountFailedDrives,
    /// Half may change the electorate only with the testimony of most managers.
    ManagersBreakTies,
    /// They must be asked after that half has noted the change.
    TestifyAfterNoting,
}

#[derive(Clone, Debug)]
pub struct Quorums {
    pub changes: u8,
    /// If not, the map can be rebuilt. Both at once make too many states.
    pub forks: bool,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Electorate {
    voters: Set,
    casting_vote: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    Volume,
    /// As for a lone survivor.
    Announcement,
    Electorate(Electorate),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Map {
    changes: Set,
    electorate: Electorate,
    /// The last change, until it is done.
    intent: Option<Change>,
    has_testimony: bool,
    is_confirmed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    etcds: [Option<Map>; 2],
    backup: Option<Map>,
    obeyed: [Set; DRIVES],
    /// The last map that the manager has acted on since it started.
    acted_on: Set,
    /// The first electorate, and those that changes have saved in the catalogs.
    saved: [Option<Electorate>; MOST_CHANGES + 1],
    changes_begun: u8,
    /// The changes in every map in which a change has been done.
    done: Set,
    /// The last map in which a volume or the electorate has been changed.
    commands: Set,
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
    Testify {
        etcd: usize,
    },
    Finish {
        etcd: usize,
        failed: Set,
    },
    Confirm {
        etcd: usize,
    },
    /// It forgets what it has acted on, and has this etcd's map confirmed.
    RestartManager {
        etcd: usize,
    },
    Copy,
    /// Into the second etcd, this is a fork.
    Restore {
        etcd: usize,
    },
    /// Drives that know more than this one are dark.
    Rebuild {
        newest: usize,
    },
}

fn contains(map: Set, other: Set) -> bool {
    other & !map == 0
}

/// 0 for the first map, and otherwise one more than the number of its last change.
fn last_of(changes: Set) -> usize {
    (Set::BITS - changes.leading_zeros()) as usize
}

impl Electorate {
    const fn of(voters: Set) -> Self {
        Self { voters, casting_vote: 0 }
    }

    fn is_met_by(self, drives: Set, needs_majority: bool) -> bool {
        let votes =
            |it: Set| 2 * (it & self.voters).count_ones() + (it & self.casting_vote).count_ones();
        votes(drives) >= votes(!drives) + u32::from(needs_majority)
    }
}

impl Map {
    fn new(changes: Set, electorate: Electorate) -> Self {
        Self { changes, electorate, intent: None, has_testimony: false, is_confirmed: true }
    }

    /// Its own, and the next if there is one.
    fn electorates(self) -> impl Iterator<Item = Electorate> {
        let next = match self.intent {
            Some(Change::Electorate(next)) => Some(next),
            _ => None,
        };
        [self.electorate].into_iter().chain(next)
    }
}

impl State {
    fn drives(&self, keep: impl Fn(Set) -> bool) -> Set {
        (0..DRIVES).filter(|&drive| keep(self.obeyed[drive])).map(|drive| 1 << drive).sum()
    }
}

impl Quorums {
    pub fn check(self, threads: usize) -> Verdict<Step> {
        assert!(usize::from(self.changes) <= MOST_CHANGES);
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
                let is_news = change != Change::Electorate(map.electorate);
                (before.changes_begun < self.changes && is_news).then_some(())?;
                let changes = map.changes | 1 << before.changes_begun;
                state.etcds[etcd] = Some(Map { changes, intent: Some(change), ..map });
                state.changes_begun += 1;
            }
            Step::Note { etcd, drive } => {
                let map =
                    confirmed(etcd).filter(|it| contains(it.changes, before.obeyed[drive]))?;
                state.obeyed[drive] = map.changes;
            }
            Step::Testify { etcd } => {
                before.etcds[1]?;
                let map = confirmed(etcd).filter(|it| contains(it.changes, before.acted_on))?;
                let is_due =
                    self.is_noted(state, map, 0, false) || !self.obeys(Rule::TestifyAfterNoting);
                (matches!(map.intent?, Change::Electorate(_)) && is_due).then_some(())?;
                state.acted_on = map.changes;
                state.etcds[etcd] = Some(Map { has_testimony: true, ..map });
            }
            Step::Finish { etcd, failed } => {
                state.etcds[etcd] = Some(self.finish(state, confirmed(etcd)?, failed)?)
            }
            Step::Confirm { etcd } => {
                state.etcds[etcd].as_mut()?.is_confirmed |=
                    self.confirms(&before, before.etcds[etcd]?);
            }

            Step::RestartManager { etcd } => {
                let map = confirmed(etcd).filter(|it| !contains(it.changes, before.acted_on))?;
                self.confirms(state, map).then_some(())?;
                state.acted_on = map.changes;
            }
            Step::Copy if before.backup.is_none() => {
                let forgotten = |it| Map { is_confirmed: false, has_testimony: false, ..it };
                state.backup = before.etcds[0].map(forgotten);
            }
            Step::Copy => return None,
            Step::Restore { etcd } => {
                (before.etcds[1].is_none() && (etcd == 0 || self.forks)).then_some(())?;
                state.etcds[etcd] = Some(before.backup?);
            }
            Step::Rebuild { newest } => {
                let changes = before.obeyed[newest];
                let mut known = (0..=MOST_CHANGES).filter(|it| (changes << 1 | 1) >> it & 1 == 1);
                let electorate = known.rfind(|&it| before.saved[it].is_some())?;
                let electorate = before.saved[electorate]?;
                let heard = before.drives(|it| contains(changes, it));
                let is_enough = electorate.is_met_by(heard, self.obeys(Rule::RebuildByMajority));
                (!self.forks && is_enough).then_some(())?;
                state.etcds[0] = Some(Map::new(changes, electorate));
            }
        }
        Some(())
    }

    /// Drives that know better may be dark.
    fn confirms(&self, state: &State, map: Map) -> bool {
        let content = state.drives(|obeyed| contains(map.changes, obeyed));
        let mut electorates =
            map.electorates().take(1 + usize::from(self.obeys(Rule::BothConfirm)));
        electorates.all(|it| it.is_met_by(content, self.obeys(Rule::ConfirmByMajority)))
    }

    fn is_noted(&self, state: &State, map: Map, failed: Set, needs_majority: bool) -> bool {
        let noted = state.drives(|obeyed| obeyed == map.changes) & !failed;
        let left_out = if self.obeys(Rule::CountFailedDrives) { 0 } else { failed };
        let counted = |it: Electorate| Electorate { voters: it.voters & !left_out, ..it };
        noted != 0 && map.electorates().all(|it| counted(it).is_met_by(noted, needs_majority))
    }

    fn finish(&self, state: &mut State, map: Map, failed: Set) -> Option<Map> {
        let needs_majority = match map.intent? {
            Change::Announcement => false,
            Change::Volume => self.obeys(Rule::ChangeByMajority),
            // Until there is a fork, the managers testify to anything.
            Change::Electorate(_) => {
                state.etcds[1].is_some()
                    && !map.has_testimony
                    && self.obeys(Rule::ManagersBreakTies)
            }
        };
        let is_noted = self.is_noted(state, map, failed, needs_majority);
        if map.intent? != Change::Announcement && self.forks {
            state.has_undone_a_command |=
                !contains(map.changes, state.commands) && !contains(state.commands, map.changes);
            state.commands = state.commands.max(map.changes);
        }
        if let Change::Electorate(next) = map.intent? {
            state.saved[last_of(map.changes)] = Some(next).filter(|_| !self.forks);
            let is_noted = is_noted || !self.obeys(Rule::NoteElections);
            return is_noted.then_some(Map::new(map.changes, next));
        }
        state.done |= if self.forks { 0 } else { map.changes };
        is_noted.then_some(Map::new(map.changes, map.electorate))
    }
}

impl Model for Quorums {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let state = |electorate| State {
            etcds: [Some(Map::new(0, electorate)), None],
            backup: None,
            obeyed: [0; DRIVES],
            acted_on: 0,
            saved: std::array::from_fn(|it| (it == 0).then_some(electorate)),
            changes_begun: 0,
            done: 0,
            commands: 0,
            has_undone_a_command: false,
        };
        [0b0011, 0b0111, 0b1111].map(Electorate::of).map(state).into()
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.push(Copy);
        steps.extend((0..DRIVES).map(|newest| Rebuild { newest }));
        // While they count as absent, it makes no difference which have failed.
        let failures = if self.obeys(Rule::CountFailedDrives) { 1 } else { 1 << DRIVES };
        for etcd in 0..2 {
            let elections = ELECTORATES.map(Change::Electorate).into_iter();
            let changes = elections.chain(
                [Change::Volume].into_iter().chain((!self.forks).then_some(Change::Announcement)),
            );
            steps.extend(changes.map(|change| Begin { etcd, change }));
            steps.extend((0..DRIVES).map(|drive| Note { etcd, drive }));
            steps.extend((0..failures).map(|failed| Finish { etcd, failed }));
            steps.extend([
                Testify { etcd },
                Confirm { etcd },
                RestartManager { etcd },
                Restore { etcd },
            ]);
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
                    |it: Option<Map>| it.is_some_and(|it| contains(it.changes, state.commands));
                has_it(state.etcds[1]) && !has_it(state.etcds[0])
            }),
            Property::sometimes("half make themselves a majority", |_, state: &State| {
                let Some(map) = state.etcds[0].filter(|it| it.intent.is_none()) else {
                    return false;
                };
                state.saved[0] == Some(Electorate::of(0b1111))
                    && map.electorate.casting_vote != 0
                    && state.drives(|obeyed| obeyed != 0).count_ones() == 2
            }),
        ]
    }
}
