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
/// A visitor is like a guest of `holdfast verify`. It has so many requests under way, and first reads all its objects in such pieces.
const VISITORS_DEPTH: usize = 4;
const SCANNED_AT_ONCE: u64 = 256 << 10;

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
    /// How far a visitor has read. Others write only single blocks, and read nothing.
    scanned: Option<u64>,
    /// What it has yet to zero before that.
    to_erase: u64,
    /// When it last got an answer, or began to wait for one.
    served_at: Time,
    /// The longest that it has had none.
    pub longest_stall: Duration,
    pub first_commit_at: Option<Time>,
    pub blocks_written: u64,
}

fn about(span: Duration, dice: &mut Dice) -> Duration {
    span * dice.within(0..=2000) / 1000
}

fn blocks_written_by(request: Request) -> u64 {
    if let Request::Write { extent, .. } = request { extent.length / BLOCK } else { 0 }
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
            scanned: None,
            to_erase: 0,
            served_at: span.start,
            longest_stall: Duration::ZERO,
            first_commit_at: None,
            blocks_written: 0,
        }
    }

    pub fn visiting(self, erases: bool) -> Self {
        Self { scanned: Some(0), to_erase: OBJECTS * OBJECT_BYTES * u64::from(erases), ..self }
    }

    pub fn is_visitor(&self) -> bool {
        self.scanned.is_some()
    }

    /// `None` if a visitor must wait for answers first.
    fn next_request(&mut self, slot: usize, dice: &mut Dice) -> Option<Request> {
        let object = slot as u64 % OBJECTS * OBJECT_BYTES;
        let Some(scanned) = &mut self.scanned else {
            return Some(Request::write(object + slot as u64 / OBJECTS * BLOCK, BLOCK));
        };
        let under_way = || self.slots.iter().flatten().map(|it| it.1);
        let is_scan = |it| matches!(it, Request::Read(it) if it.length == SCANNED_AT_ONCE);
        if under_way().count() >= VISITORS_DEPTH {
            return None;
        }
        if under_way().any(|it| matches!(it, Request::Zero { .. })) {
            return None;
        }
        if self.to_erase > 0 {
            self.to_erase -= SCANNED_AT_ONCE;
            return Some(Request::zero(self.to_erase, SCANNED_AT_ONCE));
        }
        if *scanned < OBJECTS * OBJECT_BYTES {
            *scanned += SCANNED_AT_ONCE;
            return Some(Request::read(*scanned - SCANNED_AT_ONCE, SCANNED_AT_ONCE));
        }
        let length = BLOCK * if dice.chance(0.15) { dice.within(2..=16) } else { 1 };
        let offset = object + dice.within(0..=16) * BLOCK;
        let request = if dice.chance(0.4) { Request::read } else { Request::write };
        (!under_way().any(is_scan)).then(|| request(offset, length))
    }

    pub fn is_idle(&self) -> bool {
        self.to_flush.is_empty() && self.slots.iter().all(Option::is_none)
    }

    pub fn unanswered_blocks(&self) -> u64 {
        self.slots.iter().flatten().map(|it| blocks_written_by(it.1)).sum()
    }

    pub fn act(
        &mut self,
        now: Time,
        guest: &mut Guest,
        lane: &mut Lane,
        dice: &mut Dice,
    ) -> Option<Time> {
        if self.is_idle() {
            self.served_at = now;
        }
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
            if let Some(slot) = places.find(|&it| self.slots[it].is_none())
                && let Some(request) = self.next_request(slot, dice)
            {
                self.slots[slot] = send(slot, request, now);
            }
        }
        if self.flush_at <= now && self.is_idle() && !self.is_visitor() {
            self.flush_at = now + about(FLUSH_EVERY, dice);
            self.slots[PLACES] = send(PLACES, Request::Flush, now);
        }
        Some(if self.is_idle() && !self.is_visitor() {
            self.commit_at.min(self.flush_at)
        } else {
            self.commit_at
        })
    }

    pub fn handle(&mut self, now: Time, guest: &mut Guest, done: Completion) {
        let slot = done.tag as usize;
        let (op, request, began) = self.slots[slot].take().expect("answered only once");
        guest.record(now, op, done);
        guest.longest_wait = guest.longest_wait.max(now - began);
        let stall = now - std::mem::replace(&mut self.served_at, now);
        self.longest_stall = self.longest_stall.max(stall);
        self.blocks_written += blocks_written_by(request);
        if matches!(request, Request::Write { .. }) {
            self.to_flush.insert((slot, began));
        } else if slot < PLACES && request == Request::Flush {
            self.first_commit_at.get_or_insert(now);
            self.commit_waits.push(now - began);
        }
    }
}
