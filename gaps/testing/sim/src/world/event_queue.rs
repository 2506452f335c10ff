//! Invariant: events leave by time, and those of the same time in the order that they came.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use holdfast_block::Time;

/// The events lie apart from the heap, because they are large and the heap moves its entries.
pub struct EventQueue<E> {
    order: BinaryHeap<Reverse<(Time, u32, u32)>>,
    events: Vec<Option<E>>,
    free: Vec<u32>,
    pushed: u32,
}

impl<E> Default for EventQueue<E> {
    fn default() -> Self {
        Self { order: BinaryHeap::new(), events: Vec::new(), free: Vec::new(), pushed: 0 }
    }
}

impl<E> EventQueue<E> {
    pub fn push(&mut self, at: Time, event: E) {
        let place = self.free.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() as u32 - 1
        });
        self.events[place as usize] = Some(event);
        self.pushed += 1;
        self.order.push(Reverse((at, self.pushed, place)));
    }

    pub fn pop_by(&mut self, end: Time) -> Option<(Time, E)> {
        self.order.peek().filter(|Reverse((at, ..))| *at <= end)?;
        let Reverse((at, _, place)) = self.order.pop()?;
        self.free.push(place);
        Some((at, self.events[place as usize].take()?))
    }
}
