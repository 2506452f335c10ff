//! The groups that wait for a review. Reports put every irregular group here each second, which in a large
//! fleet can be faster than a busy manager takes them out.
//!
//! Invariant: no group is passed over for ever, and those that cannot serve get half of the turns. Those that
//! serve, and are as their last review found them, get only a few, however many they are.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use holdfast_block::GroupId;
use rustc_hash::FxHashMap;

/// In each period of reviews.
const REPEATS_AT_ONCE: usize = 100;

#[derive(Default)]
pub struct Agenda {
    stalled: Rota,
    others: Rota,
    is_stalled_ones_turn: bool,
    repeats: Rota,
    repeats_left: usize,
    /// The config in which each group was last found to need nothing.
    content: FxHashMap<GroupId, u32>,
}

/// Goes round its groups in the order of their numbers.
#[derive(Default)]
struct Rota {
    groups: BTreeSet<GroupId>,
    last: Option<GroupId>,
}

impl Agenda {
    pub fn add(&mut self, group: GroupId, config: u32, is_stalled: bool) {
        let is_repeat = self.content.get(&group) == Some(&config);
        let serving = if is_repeat { &mut self.repeats } else { &mut self.others };
        if is_stalled { &mut self.stalled } else { serving }.groups.insert(group);
    }

    pub fn note_review(&mut self, group: GroupId, config: u32, needs_nothing: bool) {
        match needs_nothing {
            true => self.content.insert(group, config),
            false => self.content.remove(&group),
        };
    }

    /// Any group may need something now.
    pub fn forget_reviews(&mut self) {
        self.content.clear();
    }

    pub fn begin_period(&mut self) {
        self.repeats_left = REPEATS_AT_ONCE;
    }

    pub fn remove(&mut self, group: GroupId) {
        self.stalled.groups.remove(&group);
        self.others.groups.remove(&group);
        self.repeats.groups.remove(&group);
    }

    /// But for repeats, which wait for the next period.
    pub fn is_empty(&self) -> bool {
        self.stalled.groups.is_empty() && self.others.groups.is_empty()
    }

    pub fn pop(&mut self) -> Option<GroupId> {
        if self.repeats_left > 0
            && let Some(group) = self.repeats.step()
        {
            self.repeats_left -= 1;
            self.remove(group);
            return Some(group);
        }
        self.is_stalled_ones_turn ^= true;
        let rotas = match self.is_stalled_ones_turn {
            true => [&mut self.stalled, &mut self.others],
            false => [&mut self.others, &mut self.stalled],
        };
        let group = rotas.into_iter().find_map(Rota::step)?;
        self.remove(group);
        Some(group)
    }
}

impl Rota {
    fn step(&mut self) -> Option<GroupId> {
        let later = self.groups.range((self.last.map_or(Unbounded, Excluded), Unbounded));
        self.last = later.chain(&self.groups).next().copied();
        self.last
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stalled_group_goes_before_thousands_and_every_other_has_its_turn() {
        let (mut agenda, mut reviewed) = (Agenda::default(), BTreeSet::new());
        for _ in 0..10 {
            (0..1000).for_each(|it| agenda.add(GroupId(it), 1, it == 900));
            let batch = BTreeSet::from_iter(std::iter::from_fn(|| agenda.pop()).take(101));
            assert!(batch.len() == 101 && batch.contains(&GroupId(900)));
            reviewed.extend(batch);
        }
        assert_eq!(reviewed.len(), 1000);
    }

    #[test]
    fn groups_that_needed_nothing_get_as_many_reviews_however_many_they_are() {
        for groups in [200, 8000] {
            let mut agenda = Agenda::default();
            (0..groups).for_each(|it| agenda.note_review(GroupId(it), 1, true));
            (0..groups).for_each(|it| agenda.add(GroupId(it), 1 + u32::from(it == 150), it == 160));
            agenda.begin_period();
            let batch = BTreeSet::from_iter(std::iter::from_fn(|| agenda.pop()).map(|it| it.0));
            assert!(batch.len() == REPEATS_AT_ONCE + 2 && batch.is_superset(&[150, 160].into()));
        }
    }
}
