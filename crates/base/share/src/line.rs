//! Who is next for a window: start-time fair queueing.
//!
//! Invariant: tenants that keep waiting are served equal costs, however they cut up their work. A
//! newcomer goes to the front, and nobody saves up turns by staying away. Newcomers go by the age of
//! their work, so one that is sent from line to line is not passed for ever.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::Time;

/// A tenant `T` may have several waiters `W`, of which the one with the oldest work is called first.
pub struct Line<T, W> {
    places: BTreeMap<T, Place<W>>,
    /// Every place, by what it has been served. Tenants of equal costs advance in step, so many may be level with
    /// a newcomer. Those that have had a turn then go after it.
    order: BTreeSet<(u64, bool, Time, T)>,
    /// What the tenant that was called last had been served.
    clock: u64,
    waiters: usize,
}

struct Place<W> {
    served: u64,
    has_had_a_turn: bool,
    /// Of the work with which it came.
    since: Time,
    waiters: Vec<(Time, W)>,
}

impl<T, W> Default for Line<T, W> {
    fn default() -> Self {
        Self { places: BTreeMap::new(), order: BTreeSet::new(), clock: 0, waiters: 0 }
    }
}

impl<T: Copy + Ord, W: Copy + Ord> Line<T, W> {
    pub fn is_empty(&self) -> bool {
        self.waiters == 0
    }

    pub fn has(&self, tenant: T) -> bool {
        self.places.get(&tenant).is_some_and(|it| !it.waiters.is_empty())
    }

    /// Joining twice is the same as once.
    pub fn join(&mut self, tenant: T, waiter: W, since: Time) {
        let place = self.places.entry(tenant).or_insert_with(|| {
            self.order.insert((self.clock, false, since, tenant));
            Place { served: self.clock, has_had_a_turn: false, since, waiters: Vec::new() }
        });
        if place.waiters.iter().all(|it| it.1 != waiter) {
            place.waiters.push((since, waiter));
            self.waiters += 1;
        }
    }

    /// The waiter leaves the line, and must join again if it has more.
    pub fn call(&mut self) -> Option<W> {
        while !self.is_empty() {
            let &(served, _, _, tenant) = self.order.first().expect("a waiter has a place");
            self.clock = served;
            let waiters = &mut self.places.get_mut(&tenant).expect("it is in order").waiters;
            if let Some(oldest) = (0..waiters.len()).min_by_key(|&it| waiters[it]) {
                self.waiters -= 1;
                return Some(waiters.swap_remove(oldest).1);
            }
            self.order.pop_first();
            self.places.remove(&tenant);
        }
        None
    }

    /// A tenant that has never had to wait is charged nothing.
    pub fn charge(&mut self, tenant: T, cost: u32) {
        if let Some(place) = self.places.get_mut(&tenant) {
            self.order.remove(&(place.served, place.has_had_a_turn, place.since, tenant));
            (place.served, place.has_had_a_turn) = (place.served + u64::from(cost), true);
            self.order.insert((place.served, true, place.since, tenant));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_are_by_cost_and_a_newcomer_goes_first() {
        let (mut line, costs, mut served) = (Line::default(), [4, 19, 67], [0; 3]);
        (0..3).for_each(|tenant| line.join(tenant, tenant, Time(0)));
        for _ in 0..1000 {
            let tenant = line.call().unwrap();
            line.charge(tenant, costs[tenant]);
            served[tenant] += costs[tenant];
            line.join(tenant, tenant, Time(0));
        }
        assert!(served.iter().all(|it| it.abs_diff(served[0]) <= 67), "{served:?}");
        line.join(9, 9, Time(5));
        assert_eq!(line.call(), Some(9));
    }

    #[test]
    fn a_newcomer_goes_before_tenants_that_advance_in_step() {
        let mut line = Line::default();
        (0..100).for_each(|tenant| line.join(tenant, tenant, Time(0)));
        for _ in 0..110 {
            let tenant = line.call().unwrap();
            line.charge(tenant, 4);
            line.join(tenant, tenant, Time(0));
        }
        line.join(100, 100, Time(5));
        assert_eq!(line.call(), Some(100));
    }
}
