//! The groups that wait for a review. Reports put every irregular group here each second, which in a large
//! fleet can be faster than a busy manager takes them out.
//!
//! Invariant: no group is passed over for ever, and those that cannot serve get half of the turns.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use holdfast_block::GroupId;

#[derive(Default)]
pub struct Agenda {
    stalled: Rota,
    others: Rota,
    is_stalled_ones_turn: bool,
}

/// Goes round its groups in the order of their numbers.
#[derive(Default)]
struct Rota {
    groups: BTreeSet<GroupId>,
    last: Option<GroupId>,
}

impl Agenda {
    pub fn add(&mut self, group: GroupId, is_stalled: bool) {
        if is_stalled { &mut self.stalled } else { &mut self.others }.groups.insert(group);
    }

    pub fn remove(&mut self, group: GroupId) {
        self.stalled.groups.remove(&group);
        self.others.groups.remove(&group);
    }

    pub fn is_empty(&self) -> bool {
        self.stalled.groups.is_empty() && self.others.groups.is_empty()
    }

    pub fn pop(&mut self) -> Option<GroupId> {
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
            (0..1000).for_each(|it| agenda.add(GroupId(it), it == 900));
            let batch = BTreeSet::from_iter(std::iter::from_fn(|| agenda.pop()).take(101));
            assert!(batch.len() == 101 && batch.contains(&GroupId(900)));
            reviewed.extend(batch);
        }
        assert_eq!(reviewed.len(), 1000);
    }
}
