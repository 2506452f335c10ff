//! Changes of the set of managers under a live fork, with the network split in any way.
//!
//! Invariant: however often either map changes its council, most managers never vouch for the first map
//! once a command has been answered under the second, nor for a survivor that the second has dropped.
//!
//! The fork is made at the start, perhaps in the middle of a change. [`answers`](crate::answers) and
//! [`splits`](crate::splits) have the details of those two cases, for one council.

use stateright::{Model, Property};

use crate::Verdict;

const MANAGERS: usize = 4;

/// One bit for each manager.
pub type Set = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Managers are counted by the map's council, and not by anybody's own list.
    CountByTheMap,
    /// During a change, most of the old members are needed.
    MostOfTheOld,
    /// And most of the new.
    MostOfTheNew,
    /// A change ends once they follow it, having been asked after the drives noted it.
    FollowAfterNoting,
    /// A survivor's rivals must have been heard since the last change ended.
    HearRivalsAgain,
}

#[derive(Clone, Debug)]
pub struct Councils {
    pub without: Option<Rule>,
    /// What cluster files may list.
    pub lists: Vec<Set>,
}

/// What a manager has acted on since it started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum ActedOn {
    Nothing,
    WhatBothHave,
    Only(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Map {
    members: Set,
    /// The same, unless a change is under way.
    next: Set,
    has_changed: bool,
    /// Some change has been noted, so the other map can no longer be confirmed.
    was_noted: bool,
    /// These two are about its last change.
    is_noted: bool,
    followed: Set,
}

/// Of one copy, under the second map. No drive notes that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Drop {
    None,
    SentBy(Set),
    Endorsed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    managers: [ActedOn; MANAGERS],
    maps: [Map; 2],
    has_command: bool,
    is_answered: bool,
    drop: Drop,
    /// Those that count as having run since the other copies were last heard.
    heard_rivals: Set,
}

/// The first number of each is a map, if it concerns either.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Begin(usize, Set),
    Note(usize),
    End(usize),
    Confirm(usize, usize),
    Testify(usize, usize),
    Restart(usize),
    Command,
    Answer,
    Drop,
    Endorse(usize),
    HearRivals,
}

impl Councils {
    pub fn check(self, threads: usize) -> Verdict<Step> {
        crate::search(self, threads)
    }

    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn everybody(&self) -> Set {
        self.lists.iter().fold(0, |all, list| all | list)
    }

    fn are_most(&self, managers: Set, map: &Map) -> bool {
        let of = |list: Set| 2 * (managers & list).count_ones() > list.count_ones();
        if !self.obeys(Rule::CountByTheMap) {
            return self.lists.iter().any(|&list| of(list));
        }
        (of(map.members) || !self.obeys(Rule::MostOfTheOld))
            && (of(map.next) || !self.obeys(Rule::MostOfTheNew))
    }
}

impl Map {
    fn change(&mut self) {
        (self.has_changed, self.is_noted, self.followed) = (true, false, 0);
    }
}

impl State {
    fn those(&self, is_one: impl Fn(ActedOn) -> bool) -> Set {
        (0..MANAGERS).filter(|&it| is_one(self.managers[it])).map(|it| 1 << it).sum()
    }

    fn able_to_follow(&self, map: usize) -> Set {
        self.those(|it| it == ActedOn::WhatBothHave || it == ActedOn::Only(map))
    }

    fn follow(&mut self, map: usize, manager: usize) -> Option<()> {
        (self.able_to_follow(map) >> manager & 1 == 1).then_some(())?;
        if self.maps[map].has_changed {
            self.managers[manager] = ActedOn::Only(map);
        }
        Some(())
    }

    /// A primary adds up only the words of one council.
    fn change_council(&mut self, map: usize, members: Set, next: Set) {
        (self.maps[map].members, self.maps[map].next) = (members, next);
        self.maps[map].change();
        if let (1, Drop::SentBy(managers)) = (map, &mut self.drop) {
            *managers = 0;
        }
    }
}

impl Model for Councils {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let all = self.everybody();
        let pairs = self.lists.iter().flat_map(|&a| self.lists.iter().map(move |&b| (a, b)));
        let start = |(members, next)| State {
            managers: [ActedOn::WhatBothHave; MANAGERS],
            maps: [Map { members, next, is_noted: true, followed: all, ..Map::default() }; 2],
            has_command: false,
            is_answered: false,
            drop: Drop::None,
            heard_rivals: all,
        };
        pairs.map(start).collect()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Step>) {
        use Step::*;
        actions.extend([Command, Answer, Drop, HearRivals, Note(0), Note(1), End(0), End(1)]);
        actions.extend(self.lists.iter().flat_map(|&list| [Begin(0, list), Begin(1, list)]));
        for it in (0..MANAGERS).filter(|it| self.everybody() >> it & 1 == 1) {
            actions.extend([Restart(it), Endorse(it)]);
            actions.extend([Confirm(0, it), Confirm(1, it), Testify(0, it), Testify(1, it)]);
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        match step {
            Step::Begin(map, list) => {
                let it = &state.maps[map];
                (it.members == it.next && it.members != list).then_some(())?;
                next.change_council(map, it.members, list);
            }
            Step::Note(map) => {
                next.maps[map].is_noted = true;
                next.maps[map].was_noted = state.maps[map].has_changed;
            }
            Step::End(map) => {
                let it = &state.maps[map];
                (it.members != it.next && self.are_most(it.followed, it)).then_some(())?;
                next.change_council(map, it.next, it.next);
                if map == 0 && self.obeys(Rule::HearRivalsAgain) {
                    next.heard_rivals = 0;
                }
            }
            // Any read quorum has a drive that has noted the other's change.
            Step::Confirm(map, it) => {
                let is_possible = !state.maps[1 - map].was_noted;
                (state.managers[it] == ActedOn::Nothing && is_possible).then_some(())?;
                next.managers[it] = ActedOn::WhatBothHave;
                next.follow(map, it)?;
            }
            Step::Testify(map, it) => {
                (state.maps[map].is_noted || !self.obeys(Rule::FollowAfterNoting)).then_some(())?;
                next.follow(map, it)?;
                next.maps[map].followed |= 1 << it;
                let Map { members, next: successors, followed, .. } = next.maps[map];
                // Keeping only what can matter makes for far fewer states.
                (members != successors || (map == 1 && state.has_command)).then_some(())?;
                if self.are_most(followed, &state.maps[map]) {
                    next.maps[map].followed = self.everybody();
                }
            }
            Step::Restart(it) => {
                next.managers[it] = ActedOn::Nothing;
                next.heard_rivals &= !(1 << it);
            }
            Step::Command => {
                (state.drop == Drop::None).then_some(())?;
                (next.has_command, next.heard_rivals) = (true, 0);
                next.maps[1].change();
            }
            Step::Answer => {
                let it = &state.maps[1];
                next.is_answered |=
                    state.has_command && it.is_noted && self.are_most(it.followed, it);
            }
            Step::Drop => {
                (state.drop == Drop::None && !state.has_command).then_some(())?;
                next.maps[1].has_changed = true;
                next.drop = Drop::SentBy(0);
            }
            Step::Endorse(it) => {
                let Drop::SentBy(before) = state.drop else { return None };
                next.follow(1, it)?;
                let by = before | 1 << it;
                let is_enough = self.are_most(by, &state.maps[1]);
                next.drop = if is_enough { Drop::Endorsed } else { Drop::SentBy(by) };
            }
            Step::HearRivals => {
                (state.drop == Drop::None && !state.has_command).then_some(())?;
                next.heard_rivals = state.those(|it| it != ActedOn::Nothing) & self.everybody();
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no answer is stale", |model: &Self, it: &State| {
                !(it.is_answered && model.are_most(it.able_to_follow(0), &it.maps[0]))
            }),
            Property::always("no dropped copy survives", |model: &Self, it: &State| {
                let helpers = it.able_to_follow(0) & it.heard_rivals;
                !(it.drop == Drop::Endorsed && model.are_most(helpers, &it.maps[0]))
            }),
            Property::sometimes("another council answers", |_, it: &State| {
                let [first, second] = it.maps;
                let is_another = ![first.members, first.next].contains(&second.members);
                is_another && it.is_answered
            }),
        ]
    }
}
