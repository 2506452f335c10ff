//! A guest that does not wait for one commit before it begins the next, as `holdfast bench` does not.
//!
//! Invariant: work comes due at its own rate, whatever the answers. What finds the guest full is left out.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_checker::{BLOCK, OpId, Request};
use holdfast_gateway::{Completion, Lane};

use super::guests::{Guest, OBJECT_BYTES, PLACES};
use crate::dice::Dice;

/// A clean volume flushes so often.
const FLUSH_EVERY: Duration = Duration::from_millis(5);
const OBJECTS: u64 = 4;

pub struct Surge {
    /// Between commits, on average.
    gap: Duration,
    pub until: Time,
    commit_at: Time,
    flush_at: Time,
    /// For each place, its commit's present request, and when the commit began. The last is for a clean flush.
    pub slots: [Option<(OpId, Request, Time)>; PLACES + 1],
    /// The places whose writes have been answered, and not yet followed by a flush.
    to_flush: BTreeSet<(usize, Time)>,
    pub commit_waits: Vec<Duration>,
}

fn about(span: Duration, dice: &mut Dice) -> Duration {
    span * dice.within(0..=2000) / 1000
}

impl Surge {
    pub fn new(gap: Duration, span: std::ops::Range<Time>, dice: &mut Dice) -> Self {
        Self {
            gap,
            until: span.end,
            commit_at: span.start + about(gap, dice) / 2,
            flush_at: span.start + about(FLUSH_EVERY, dice),
            slots: [None; _],
            to_flush: BTreeSet::new(),
            commit_waits: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.to_flush.is_empty() && self.slots.iter().all(Option::is_none)
    }

    pub fn unanswered_writes(&self) -> usize {
        self.slots.iter().flatten().filter(|it| it.1.modifies()).count()
    }

    pub fn act(
        &mut self,
        now: Time,
        guest: &mut Guest,
        lane: &mut Lane,
        dice: &mut Dice,
    ) -> Option<Time> {
        let mut send = |slot: usize, request, began| {
            Some((guest.send(now, lane, slot as u64, request), request, began))
        };
        while let Some((slot, began)) = self.to_flush.pop_first() {
            self.slots[slot] = send(slot, Request::Flush, began);
        }
        if now >= self.until {
            return None;
        }
        while self.commit_at <= now {
            self.commit_at = self.commit_at + about(self.gap, dice);
            let first = dice.below(PLACES);
            let mut places = (first..PLACES).chain(0..first);
            if let Some(slot) = places.find(|&it| self.slots[it].is_none()) {
                let offset = slot as u64 % OBJECTS * OBJECT_BYTES + slot as u64 / OBJECTS * BLOCK;
                self.slots[slot] = send(slot, Request::write(offset, BLOCK), now);
            }
        }
        if self.flush_at <= now && self.is_idle() {
            self.flush_at = now + about(FLUSH_EVERY, dice);
            self.slots[PLACES] = send(PLACES, Request::Flush, now);
        }
        Some(if self.is_idle() { self.commit_at.min(self.flush_at) } else { self.commit_at })
    }

    pub fn handle(&mut self, now: Time, guest: &mut Guest, done: Completion) {
        let slot = done.tag as usize;
        let (op, request, began) = self.slots[slot].take().expect("answered only once");
        guest.record(now, op, done);
        guest.longest_wait = guest.longest_wait.max(now - began);
        if request.modifies() {
            self.to_flush.insert((slot, began));
        } else if slot < PLACES {
            self.commit_waits.push(now - began);
        }
    }
}
