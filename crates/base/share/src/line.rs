//! Who is next for a window: start-time fair queueing.
//!
//! Invariant: tenants that keep waiting are served equal costs, however they cut up their work. A
//! newcomer goes to the front, and nobody saves up turns by staying away. Newcomers go by the age of
//! their work, so one that is sent from line to line is not passed for ever. Whatever the prices, a
//! tenant that has not been called for [`LONGEST_WAIT`] goes before all that have.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_block::Time;

const LONGEST_WAIT: Duration = Duration::from_millis(750);

/// A tenant `T` may have several waiters `W`, of which the one with the oldest work is called first.
pub struct Line<T, W> {
    places: BTreeMap<T, Place<W>>,
    /// Every place, by what it has been served.
    order: BTreeSet<(u64, Time, T)>,
    /// Those with waiters, by when they were last called or began to wait.
    waiting: BTreeSet<(Time, T)>,
    /// What the tenant that was called last had been served.
    clock: u64,
}

struct Place<W> {
    served: u64,
    /// Of the work with which it came.
    since: Time,
    waits_from: Time,
    waiters: Vec<(Time, W)>,
}

impl<T, W> Default for Line<T, W> {
    fn default() -> Self {
        Self { places: BTreeMap::new(), order: BTreeSet::new(), waiting: BTreeSet::new(), clock: 0 }
    }
}

impl<T: Copy + Ord, W: Copy + Ord> Line<T, W> {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn has(&self, tenant: T) -> bool {
        self.places.get(&tenant).is_some_and(|it| !it.waiters.is_empty())
    }

    /// Joining twice is the same as once.
    pub fn join(&mut self, now: Time, tenant: T, waiter: W, since: Time) {
        let place = self.places.entry(tenant).or_insert_with(|| {
            self.order.insert((self.clock, since, tenant));
            Place { served: self.clock, since, waits_from: now, waiters: Vec::new() }
        });
        if place.waiters.is_empty() {
            place.waits_from = now;
            self.waiting.insert((now, tenant));
        }
        if place.waiters.iter().all(|it| it.1 != waiter) {
            place.waiters.push((since, waiter));
        }
    }

    /// The waiter leaves the line, and must join again if it has more.
    pub fn call(&mut self, now: Time) -> Option<W> {
        let &(from, longest_waiting) = self.waiting.first()?;
        let tenant = if now - from >= LONGEST_WAIT { longest_waiting } else { self.least_served() };
        let place = self.places.get_mut(&tenant).expect("a waiter has a place");
        let oldest = (0..place.waiters.len()).min_by_key(|&it| place.waiters[it]);
        let (_, waiter) = place.waiters.swap_remove(oldest.expect("it is waiting"));
        self.waiting.remove(&(std::mem::replace(&mut place.waits_from, now), tenant));
        if !place.waiters.is_empty() {
            self.waiting.insert((now, tenant));
        }
        Some(waiter)
    }

    /// Of those that wait. Whoever stands before it loses its place.
    fn least_served(&mut self) -> T {
        loop {
            let &(served, _, tenant) = self.order.first().expect("a waiter has a place");
            self.clock = served;
            if self.has(tenant) {
                return tenant;
            }
            self.order.pop_first();
            self.places.remove(&tenant);
        }
    }

    /// A tenant that has never had to wait is charged nothing.
    pub fn charge(&mut self, tenant: T, cost: u32) {
        if let Some(place) = self.places.get_mut(&tenant) {
            self.order.remove(&(place.served, place.since, tenant));
            place.served += u64::from(cost);
            self.order.insert((place.served, place.since, tenant));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_are_by_cost_and_a_newcomer_goes_first() {
        let (mut line, costs, mut served) = (Line::default(), [4, 19, 67], [0; 3]);
        (0..3).for_each(|tenant| line.join(Time(0), tenant, tenant, Time(0)));
        for _ in 0..1000 {
            let tenant = line.call(Time(0)).unwrap();
            line.charge(tenant, costs[tenant]);
            served[tenant] += costs[tenant];
            line.join(Time(0), tenant, tenant, Time(0));
        }
        assert!(served.iter().all(|it| it.abs_diff(served[0]) <= 67), "{served:?}");
        line.join(Time(0), 9, 9, Time(5));
        assert_eq!(line.call(Time(0)), Some(9));
    }

    #[test]
    fn one_that_has_paid_dearly_still_waits_only_so_long() {
        let mut line = Line::default();
        (0..2).for_each(|tenant| line.join(Time(0), tenant, tenant, Time(0)));
        line.charge(1, 1_000_000);
        let called_after = (0..2000).find(|&millis| {
            let now = Time(0) + Duration::from_millis(millis);
            let tenant = line.call(now).unwrap();
            line.charge(tenant, 1);
            line.join(now, tenant, tenant, now);
            tenant == 1
        });
        assert_eq!(called_after, Some(750));
    }
}
